package decode

import (
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

const (
	// sFlowPort receives samples of other packets, which look like an encapsulation.
	sFlowPort = 6343
	// maxEncapsulationSize is the largest offset at which an inner IP header is searched.
	maxEncapsulationSize = 128
)

const encapsulationCause = "its application packets lie inside an unsupported encapsulation; capture on an interface behind the tunnel or tag"

// diagnoseSkippedFrames returns the causes among the frames that yielded no packet.
func (s *tableSurvey) diagnoseSkippedFrames() (causes []string) {
	if s.isEncapsulated {
		causes = append(causes, encapsulationCause)
	}
	return causes
}

// containsOwnPacket reports whether data holds, at any offset, a packet of a described protocol between the host and a peer.
func (s *tableSurvey) containsOwnPacket(data []byte) bool {
	const plainIPv4Header, ipv6Version = 0x45, 6
	for offset := 0; offset <= min(maxEncapsulationSize, len(data)-packet.IPv4HeaderSize-packet.UDPHeaderSize); offset++ {
		inner := data[offset:]
		if !(inner[0] == plainIPv4Header && isTransport(inner[9]) || inner[0]>>4 == ipv6Version && isTransport(inner[6])) {
			continue
		}
		var parser packet.Parser
		var parsed packet.Packet
		if !parser.Parse(&packet.Frame{Data: inner, LinkType: packet.LinkRaw}, &parsed) {
			continue
		}
		protocolIndex := s.description.FindProtocolByPorts(wire.Transport(parsed.Protocol), parsed.Source.Port(), parsed.Destination.Port())
		if protocolIndex >= 0 && s.routeFlow(s.host, parsed.Flow, protocolIndex, nil).kind == peerRoute {
			return true
		}
	}
	return false
}

func isTransport(number byte) bool {
	return packet.Protocol(number) == packet.TCP || packet.Protocol(number) == packet.UDP
}
