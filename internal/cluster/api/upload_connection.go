package api

import (
	"context"
	"net"
	"sync/atomic"
	"time"
)

// UploadConnection is a connection of an Uploader. It alone has its local port while it is open.
type UploadConnection struct {
	net.Conn
	closeTime atomic.Pointer[time.Time]
}

func dialUpload(ctx context.Context, network, address string) (net.Conn, error) {
	socket, err := uploadDialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &UploadConnection{Conn: socket}, nil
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
