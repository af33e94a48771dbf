package memnet

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

// defaultUserTimeout is how long Linux retransmits without TCP_USER_TIMEOUT.
const defaultUserTimeout = 15 * time.Minute

// flight is one write, or a FIN if data is nil.
type flight struct {
	data   []byte
	sentAt time.Time
}

// connection is one end of a TCP connection.
type connection struct {
	machine     *Machine
	client      *Machine // the one that has opened it
	address     net.Addr
	peer        *connection
	userTimeout time.Duration

	mutex    sync.Mutex
	changed  sync.Cond
	unsent   []flight // sendFlights runs while there are any
	received bytes.Buffer
	hasFIN   bool
	isClosed bool
	failure  error // of a reset or a timeout
	deadline time.Time
}

func newConnection(machine *Machine, address net.Addr) *connection {
	c := &connection{machine: machine, address: address}
	c.changed.L = &c.mutex
	return c
}

// updateState calls change under the mutex, and wakes a reader.
func (c *connection) updateState(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
	c.changed.Broadcast()
}

func (c *connection) Read(buffer []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for {
		switch {
		case c.isClosed:
			return 0, net.ErrClosed
		case !c.deadline.IsZero() && !time.Now().Before(c.deadline):
			return 0, os.ErrDeadlineExceeded
		case c.received.Len() > 0:
			return c.received.Read(buffer)
		case c.hasFIN:
			return 0, io.EOF
		case c.failure != nil:
			return 0, c.failure
		case c.deadline.IsZero():
			c.changed.Wait()
		default:
			timer := time.AfterFunc(time.Until(c.deadline), func() { c.updateState(func() {}) })
			c.changed.Wait()
			timer.Stop()
		}
	}
}

func (c *connection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return 0, net.ErrClosed
	} else if c.failure != nil {
		return 0, c.failure
	} else if len(data) > 0 {
		c.enqueueFlight(slices.Clone(data))
	}
	return len(data), nil
}

func (c *connection) Close() error {
	c.updateState(func() {
		if !c.isClosed && c.failure == nil {
			c.enqueueFlight(nil)
		}
		c.isClosed = true
	})
	return nil
}

// enqueueFlight requires the mutex.
func (c *connection) enqueueFlight(data []byte) {
	if c.unsent = append(c.unsent, flight{data, time.Now()}); len(c.unsent) == 1 {
		go c.sendFlights(c.unsent[0])
	}
}

// sendFlights delivers next, and then the rest of unsent in order.
func (c *connection) sendFlights(next flight) {
	for hasNext := true; hasNext; {
		failure := c.deliverFlight(next)
		c.updateState(func() {
			if c.unsent = c.unsent[1:]; failure != nil {
				c.unsent, c.failure = nil, &net.OpError{Op: "write", Net: "tcp", Err: failure}
			}
			if hasNext = len(c.unsent) > 0; hasNext {
				next = c.unsent[0]
			}
		})
	}
}

func (c *connection) deliverFlight(next flight) (failure error) {
	ctx, cancel := context.WithTimeout(context.Background(), cmp.Or(c.userTimeout, defaultUserTimeout))
	defer cancel()
	if !c.machine.network.transmitFlight(ctx, c.machine, c.peer.machine, c.client, len(next.data), next.sentAt, dataTimeout) {
		return syscall.ETIMEDOUT
	}
	c.peer.machine.receiveBytes(len(next.data))
	c.peer.updateState(func() {
		if c.peer.isClosed || c.peer.failure != nil {
			failure = syscall.ECONNRESET
		} else {
			c.peer.received.Write(next.data)
			c.peer.hasFIN = next.data == nil
		}
	})
	return failure
}

func (c *connection) LocalAddr() net.Addr                  { return c.address }
func (c *connection) RemoteAddr() net.Addr                 { return c.peer.address }
func (c *connection) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }

// SetWriteDeadline has no effect, since a write never blocks.
func (c *connection) SetWriteDeadline(time.Time) error { return nil }

func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.updateState(func() { c.deadline = deadline })
	return nil
}
