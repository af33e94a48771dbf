package tapcheck

import (
	"bytes"
	"fmt"
	"net/netip"

	"kilntrace/internal/engine/route"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

const (
	// sFlowPort receives samples of other packets, which look like an encapsulation.
	sFlowPort = 6343
	// maxEncapsulationSize is the largest offset at which an inner IP header is searched.
	maxEncapsulationSize = 128
)

const encapsulationCause = "its application packets lie inside an unsupported encapsulation; " +
	"capture on an interface behind the tunnel or tag"

// diagnoseSkippedFrames returns the causes among the frames that yielded no packet.
func (s *tableSurvey) diagnoseSkippedFrames() (causes []string) {
	var cutCount int
	for i := range s.table.SkippedFrames {
		frame := &s.table.SkippedFrames[i]
		switch {
		case frame.Reason == packet.CutHeader:
			cutCount++
		case frame.Reason == packet.UnsupportedLink && (len(s.table.Rows) == 0 || s.containsOwnPacket(frame.Data)):
			causes = append(causes,
				fmt.Sprintf("its frames have the unsupported link type %d; capture on an Ethernet interface, or on \"any\"",
					frame.LinkType))
		case frame.Reason == packet.NotIP || frame.Reason == packet.OtherProtocol:
			s.isEncapsulated = s.isEncapsulated || s.containsOwnPacket(frame.Data)
			if !s.hasOwnTraffic && s.isEncrypted(&frame.Frame) {
				causes = append(causes, "its traffic is encrypted by IPsec or MACsec; capture on the interface that carries it decrypted")
			}
		}
	}
	if cutCount >= minUndecodableCount || cutCount > 0 && len(s.table.Rows) == 0 {
		causes = append(causes, cutCause)
	}
	if s.isEncapsulated {
		causes = append(causes, encapsulationCause)
	}
	return causes
}

// isEncrypted reports whether frame is a MACsec frame, or an IPv4 packet with ESP between the host and a peer.
func (s *tableSurvey) isEncrypted(frame *packet.Frame) bool {
	const (
		etherTypeOffset = 12
		etherTypeMACsec = "\x88\xe5"
		protocolESP     = 50
	)
	if frame.LinkType == packet.LinkEthernet &&
		bytes.HasPrefix(frame.Data[min(etherTypeOffset, len(frame.Data)):], []byte(etherTypeMACsec)) {
		return true
	}
	offset, found := frame.FindIPHeader()
	header := frame.Data[offset:]
	if !found || len(header) < packet.IPv4HeaderSize || header[0]>>4 != 4 || header[9] != protocolESP {
		return false
	}
	source := netip.AddrPortFrom(netip.AddrFrom4([4]byte(header[12:])), 0)
	destination := netip.AddrPortFrom(netip.AddrFrom4([4]byte(header[16:])), 0)
	return s.RouteFlow(s.host, packet.Flow{Source: source, Destination: destination}, -1, nil).Kind == route.ToPeer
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
		protocolIndex := s.Description.FindProtocolByPorts(wire.Transport(parsed.Protocol), parsed.Source.Port(), parsed.Destination.Port())
		if protocolIndex >= 0 && s.RouteFlow(s.host, parsed.Flow, protocolIndex, nil).Kind == route.ToPeer {
			return true
		}
	}
	return false
}

func isTransport(number byte) bool {
	return packet.Protocol(number) == packet.TCP || packet.Protocol(number) == packet.UDP
}
