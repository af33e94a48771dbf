package api

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// limitRetransmission returns a net.Dialer.Control that applies timeout to unacknowledged data, which
// suspends keep-alive probes.
func limitRetransmission(timeout time.Duration) func(_, _ string, connection syscall.RawConn) error {
	return func(_, _ string, connection syscall.RawConn) error {
		return connection.Control(func(socket uintptr) {
			// Without the option, the caller's longer timeouts still apply.
			_ = unix.SetsockoptInt(int(socket), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
		})
	}
}
