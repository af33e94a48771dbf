package api

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// limitRetransmission applies deadPeerTimeout to unacknowledged data, which suspends keep-alive probes.
func limitRetransmission(_, _ string, connection syscall.RawConn) error {
	return connection.Control(func(socket uintptr) {
		// Without the option, the transport's ResponseHeaderTimeout still applies.
		_ = unix.SetsockoptInt(int(socket), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(deadPeerTimeout.Milliseconds()))
	})
}
