package packet

import "encoding/binary"

// PortHash is a hash of the source and the destination port of a flow. Address translation leaves it unchanged, and it
// is the same in every process.
type PortHash uint16

// HashPorts returns the PortHash of a flow from the port source to the port destination.
func HashPorts(source, destination uint16) PortHash {
	const multiplier = 0x9e3779b1
	return PortHash((uint32(source)<<16 | uint32(destination)) * multiplier >> 16)
}

// Ports holds the transport and the ports of a frame.
type Ports struct {
	Protocol            Protocol // 0 if the frame holds neither TCP nor UDP
	Source, Destination uint16
}

// FindPorts returns the ports of the Packet that a Parser yields for f. It may also return ports for a malformed frame.
// isKnown is false for an IP fragment, whose packet depends on other frames.
func (f *Frame) FindPorts() (ports Ports, isKnown bool) {
	if offset, found := f.FindIPHeader(); found && len(f.Data) >= offset+IPv4HeaderSize+UDPHeaderSize {
		ip, order := f.Data[offset:][:IPv4HeaderSize+UDPHeaderSize], binary.BigEndian
		ports = Ports{Protocol(ip[9]), order.Uint16(ip[IPv4HeaderSize:]), order.Uint16(ip[IPv4HeaderSize+2:])}
		isPlainIPv4 := ip[0] == 0x45 && order.Uint16(ip[6:])&0x3fff == 0
		if isPlainIPv4 && (ports.Protocol == TCP || ports.Protocol == UDP && !isTunnelPort(ports.Destination)) {
			return ports, true
		}
	}
	return f.parsePorts()
}

func (f *Frame) parsePorts() (ports Ports, isKnown bool) {
	var parser Parser
	var parsed Packet
	if parser.Parse(f, &parsed) {
		ports = Ports{parsed.Protocol, parsed.Source.Port(), parsed.Destination.Port()}
	}
	return ports, parser.DatagramNumber == 0
}
