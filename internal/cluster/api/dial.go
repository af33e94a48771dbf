package api

import (
	"net"
	"time"
)

const (
	dialTimeout = 3 * time.Second
	// deadPeerTimeout is how long a user's connection lasts without any packet from the collector's kernel.
	deadPeerTimeout = 4 * time.Second
	// deadStreamTimeout is that limit for a stream. It is short so that a stream which a partition has stalled
	// is replaced, instead of waiting for TCP's backoff. A busy process does not reach it, since its kernel responds.
	deadStreamTimeout = 1200 * time.Millisecond
)

// nodeDialer is for collectors. Their requests have timeouts, and their many idle
// connections should cost no packets.
var nodeDialer = &net.Dialer{Timeout: dialTimeout}

// uploadDialer is nodeDialer for agents. It binds its local port, which Linux then gives to no other connection, so that
// the agent can identify its uploads in its own capture.
var uploadDialer = &net.Dialer{Timeout: dialTimeout, LocalAddr: &net.TCPAddr{}}

// userDialer is for long-running requests. A machine that loses power sends no reset,
// so only TCP's probes distinguish it from a busy one.
var userDialer = &net.Dialer{
	Timeout: dialTimeout,
	KeepAliveConfig: net.KeepAliveConfig{
		Enable: true, Idle: time.Second, Interval: time.Second, Count: int(deadPeerTimeout/time.Second) - 1,
	},
	Control: limitRetransmission(deadPeerTimeout),
}

// streamDialer is for the streams between collectors.
var streamDialer = &net.Dialer{Timeout: deadStreamTimeout, Control: limitRetransmission(deadStreamTimeout)}
