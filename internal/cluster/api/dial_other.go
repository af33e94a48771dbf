//go:build !linux

package api

import (
	"syscall"
	"time"
)

// limitRetransmission returns no net.Dialer.Control, since TCP_USER_TIMEOUT is specific to Linux.
func limitRetransmission(time.Duration) func(_, _ string, _ syscall.RawConn) error { return nil }
