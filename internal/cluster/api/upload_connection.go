package api

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/timeline"
)

// UploadConnection is a connection of an Uploader. It alone has its local port while it is open.
type UploadConnection struct {
	net.Conn
	DialRange timeline.Range // includes the time of its SYN
	closeTime atomic.Pointer[time.Time]
	prefix    atomic.Pointer[StreamPrefix]
}

// StreamPrefix is the first bytes that a client sends. Those of an upload include the random number of TLS, or the route and the host.
type StreamPrefix [64]byte

// Write implements net.Conn.
func (c *UploadConnection) Write(data []byte) (int, error) {
	if c.prefix.Load() == nil && len(data) >= len(StreamPrefix{}) {
		c.prefix.Store(new(StreamPrefix(data)))
	}
	return c.Conn.Write(data)
}

// HasPrefix reports whether c has begun to send prefix.
func (c *UploadConnection) HasPrefix(prefix StreamPrefix) bool {
	sent := c.prefix.Load()
	return sent != nil && *sent == prefix
}

func (c *Client) dialUpload(ctx context.Context, _, address string) (net.Conn, error) {
	start := time.Now().UnixNano()
	socket, err := c.network.Dial(ctx, uploadDialer, address)
	if err != nil {
		return nil, err
	}
	return &UploadConnection{Conn: socket, DialRange: timeline.Range{Start: start, End: time.Now().UnixNano() + 1}}, nil
}

// Close implements net.Conn.
func (c *UploadConnection) Close() error {
	c.closeTime.CompareAndSwap(nil, new(time.Now()))
	return c.Conn.Close()
}

// GetCloseTime returns the Unix time in nanoseconds from which another connection may have the local port of c, or OpenEnd.
// It follows steps of the clock, so it precedes every later frame.
func (c *UploadConnection) GetCloseTime() int64 {
	closeTime := c.closeTime.Load()
	if closeTime == nil {
		return OpenEnd
	}
	now := time.Now()
	return now.UnixNano() - int64(now.Sub(*closeTime))
}
