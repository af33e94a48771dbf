package journeytest

import "time"

// ConnectPorts is Connect with the given ports of the client and the server.
func (s *Site) ConnectPorts(at time.Duration, server Host, clientPort, serverPort uint16) *Connection {
	c := s.newConnection(server)
	c.ports = [2]uint16{clientPort, serverPort}
	return c.addHandshake(at)
}
