package journeytest

import (
	"time"

	"kilntrace/internal/packets/packet"
)

// SendWithLatency sends message in one packet that no separate segment acknowledges, and returns its arrival time.
func (c *Connection) SendWithLatency(at, latency time.Duration, side Side, message Message) time.Duration {
	c.Transmit(at, side, message, SenderTap)
	c.Transmit(at+latency-Transit, side, message, ReceiverTap)
	if c.site.codec == BinaryUDP {
		c.sequences[side]++
	} else {
		c.sequences[side] += uint32(len(c.encodeMessage(side, message)))
	}
	return at + latency
}

// AcknowledgeWithLatency sends an ACK without a payload. On UDP it does nothing.
func (c *Connection) AcknowledgeWithLatency(at, latency time.Duration, side Side) {
	if c.site.codec != BinaryUDP {
		c.TransmitControl(at, side, packet.ACK, SenderTap)
		c.TransmitControl(at+latency-Transit, side, packet.ACK, ReceiverTap)
	}
}
