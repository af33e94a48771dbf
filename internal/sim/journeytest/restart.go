package journeytest

// RestartServer makes the next datagram of the server of c have the sequence number 1.
func (c *Connection) RestartServer() { c.sequences[Server] = 1 }
