//go:build !linux

package api

import "syscall"

// limitRetransmission does nothing, since TCP_USER_TIMEOUT is specific to Linux.
func limitRetransmission(_, _ string, _ syscall.RawConn) error { return nil }
