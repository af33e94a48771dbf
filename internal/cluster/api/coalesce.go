package api

import (
	"io"
	"net"
	"sync"
)

// maxCoalescedSize is the size, in bytes, at which held writes are sent.
const maxCoalescedSize = 256 << 10

// coalescingConnection lies below TLS, which writes each record of 16 KiB with a system call of its own. Between
// holdWrites and releaseWrites it joins them.
type coalescingConnection struct {
	net.Conn
	mutex     sync.Mutex // TLS also writes alerts and key updates while it reads
	isHolding bool
	held      []byte
}

func (c *coalescingConnection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isHolding {
		return c.Conn.Write(data)
	}
	c.held = append(c.held, data...)
	if len(c.held) < maxCoalescedSize {
		return len(data), nil
	}
	return len(data), c.sendHeld()
}

func (c *coalescingConnection) holdWrites() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isHolding = true
}

func (c *coalescingConnection) releaseWrites() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isHolding = false
	return c.sendHeld()
}

// sendHeld requires c.mutex.
func (c *coalescingConnection) sendHeld() error {
	if len(c.held) == 0 {
		return nil
	}
	_, err := c.Conn.Write(c.held)
	c.held = c.held[:0]
	return err
}

// coalescedStream is a TLS stream over transport. One goroutine writes at a time.
type coalescedStream struct {
	io.ReadWriteCloser
	transport *coalescingConnection
}

func (s coalescedStream) Write(data []byte) (int, error) {
	s.transport.holdWrites()
	size, writeErr := s.ReadWriteCloser.Write(data)
	if err := s.transport.releaseWrites(); err != nil {
		return 0, err
	}
	return size, writeErr
}

// Close closes the transport first. The alert of TLS would otherwise wait for a write that a silent peer has blocked.
func (s coalescedStream) Close() error {
	err := s.transport.Close()
	_ = s.ReadWriteCloser.Close() // fails, since the transport is closed
	return err
}
