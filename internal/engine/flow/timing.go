package flow

import "time"

// What the wire layer assumes about the timers of a TCP stack, and about the process behind it.
const (
	// MaxFirstTimeout bounds the time before a first retransmission. Each later one takes at most twice as long as the last.
	MaxFirstTimeout = int64(4 * time.Second)
	// MaxBackoff is the longest time between two retransmissions or window probes: the largest timeout of Linux.
	MaxBackoff = int64(125 * time.Second)
	// MaxOutage is how long Linux retransmits a segment before it closes the connection.
	MaxOutage = int64(1000 * time.Second)
	// RetransmissionBurst is how long a sender takes to retransmit its outstanding segments after an outage.
	RetransmissionBurst = int64(10 * time.Millisecond)
	// MaxProcessReaction is how soon a process that waits for nothing else writes, after its connection is established or a call has arrived.
	MaxProcessReaction = int64(50 * time.Millisecond)
)
