package wire

// ConnectionError says how a TCP connection failed a call. Two kinds of Message have one. Neither is an
// application message; both have UnknownType, and the same ID at both taps.
//
//   - A connection attempt is a call that stands for a connection that failed before it carried a request.
//     Its time is that of the first SYN. From or To is unknown if several components are possible.
//   - A connection failure is a reply that stands for the RST, FIN or ICMP error that ended a call or a
//     connection attempt. It has Failure set and pairs with its call like any reply.
type ConnectionError uint8

// The connection errors.
const (
	NoConnectionError ConnectionError = iota
	// ConnectionRefused: an RST answered the SYN.
	ConnectionRefused
	// ConnectionUnreachable: an ICMP error answered the SYN. The callee's tap may hold neither.
	ConnectionUnreachable
	// ConnectionTimeout: nothing answered the SYN, so the attempt has no reply. The callee's tap may lack it.
	ConnectionTimeout
	// ConnectionAborted: the callee closed or reset the connection before it replied.
	ConnectionAborted
)

func (e ConnectionError) String() string {
	return [...]string{"", "connection refused", "host unreachable", "connection timed out", "connection closed without a reply"}[e]
}

// ConnectionErrorOrdinal is a flag of ID.Ordinal that marks a message with a ConnectionError.
const ConnectionErrorOrdinal = 1 << 28

// IsConnectionAttempt reports whether m stands for a connection that failed before it carried a request.
func (m *Message) IsConnectionAttempt() bool {
	return m.ConnectionError != NoConnectionError && m.Kind == KindCall
}

// IsConnectionFailure reports whether m stands for the packet that ended a call without a reply.
func (m *Message) IsConnectionFailure() bool {
	return m.ConnectionError != NoConnectionError && m.Kind == KindReply
}
