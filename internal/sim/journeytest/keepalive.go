package journeytest

import (
	"time"

	"kilntrace/internal/packets/packet"
)

// SendKeepAlive sends a keep-alive probe of the client with size bytes, which is 0 or 1. answerTaps hold its acknowledgement.
func (c *Connection) SendKeepAlive(at time.Duration, size int, answerTaps Taps) {
	c.sequences[Client]--
	c.transmitSegment(at, Client, packet.ACK, make([]byte, size), BothTaps)
	c.sequences[Client]++
	c.TransmitControl(at+2*Transit, Server, packet.ACK, answerTaps)
}
