package collector

import (
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

type recordedConnection struct {
	net.Conn
	isClosed atomic.Bool
}

func (c *recordedConnection) Close() error {
	c.isClosed.Store(true)
	return nil
}

func TestLongestIdleConnectionIsClosedAtTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limiter idleConnections
		connections := make([]recordedConnection, maxIdleLoopbackConnections+2)
		for index := range connections {
			limiter.recordState(&connections[index], http.StateIdle)
			limiter.recordState(&connections[0], http.StateActive)
		}
		synctest.Wait()
		for index := range connections {
			if isClosed := connections[index].isClosed.Load(); isClosed != (index == 1) {
				t.Errorf("connection %d is closed: %t", index, isClosed)
			}
		}
	})
}
