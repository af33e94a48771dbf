package journeytest

import (
	"time"

	"kilntrace/internal/packets/packet"
)

// RefuseAtFirewall adds a SYN to server, which a firewall answers with an RST in the server's name.
func (s *Site) RefuseAtFirewall(at time.Duration, server Host) {
	c := s.newConnection(server)
	c.TransmitControl(at, Client, packet.SYN, SenderTap)
	c.sequences[Client]++
	c.TransmitControl(at+2*Transit, Server, packet.RST|packet.ACK, ReceiverTap)
}

// RejectNextSYN gives the client's tap an ICMP error for a SYN of the next connection to server.
func (s *Site) RejectNextSYN(at time.Duration, server Host) {
	s.newConnection(server).Reject(at)
	s.connectionCount--
}
