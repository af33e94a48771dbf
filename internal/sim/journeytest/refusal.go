package journeytest

import (
	"time"

	"kilntrace/internal/packets/packet"
)

// ConnectAfterRefusals is Connect with the same SYN at each of times. The server resets those before the last.
func (s *Site) ConnectAfterRefusals(server Host, times ...time.Duration) *Connection {
	for _, at := range times[:len(times)-1] {
		c := s.newConnection(server)
		s.connectionCount--
		c.SendControl(at, Client, packet.SYN)
		c.sequences[Server] = 0
		c.SendControl(at+2*Transit, Server, packet.RST|packet.ACK)
	}
	return s.Connect(times[len(times)-1], server)
}

// ConnectAfterLostRefusal is Connect at acceptTime, after an equal SYN at refuseTime whose RST the network loses.
func (s *Site) ConnectAfterLostRefusal(refuseTime, acceptTime time.Duration, server Host) *Connection {
	c := s.newConnection(server)
	s.connectionCount--
	c.SendControl(refuseTime, Client, packet.SYN)
	c.sequences[Server] = 0
	c.TransmitControl(refuseTime+2*Transit, Server, packet.RST|packet.ACK, SenderTap)
	return s.Connect(acceptTime, server)
}
