package packet

import (
	"encoding/binary"
	"math/bits"
)

const (
	etherTypeERSPAN   = 0x88be
	etherTypeERSPAN3  = 0x22eb
	etherTypeEthernet = 0x6558

	greHeaderSize      = 4
	greChecksumFlag    = 0x80
	greKeyFlag         = 0x20
	greSequenceFlag    = 0x10
	erspan2HeaderSize  = 8
	erspan3HeaderSize  = 12
	erspan3TrailerSize = 8 // the optional platform subheader

	vxlanPort       = 4789
	vxlanGPEPort    = 4790
	vxlanLinuxPort  = 8472
	vxlanHeaderSize = 8
)

func (p *Parser) parseGRE(rest layer, result *Packet) SkipReason {
	if len(rest.data) < greHeaderSize {
		return rest.explainShortHeader(greHeaderSize)
	}
	flags := rest.data[0]
	headerSize := greHeaderSize + 4*bits.OnesCount8(flags&(greChecksumFlag|greKeyFlag|greSequenceFlag))
	linkType := LinkEthernet
	switch binary.BigEndian.Uint16(rest.data[2:]) {
	case etherTypeEthernet:
	case EtherTypeIPv4, EtherTypeIPv6:
		linkType = LinkRaw
	case etherTypeERSPAN:
		// Type I has no header, and is told from type II by the absent sequence number.
		if flags&greSequenceFlag != 0 {
			headerSize += erspan2HeaderSize
		}
	case etherTypeERSPAN3:
		headerSize += erspan3HeaderSize
		if len(rest.data) >= headerSize && rest.data[headerSize-1]&1 != 0 {
			headerSize += erspan3TrailerSize
		}
	default:
		return OtherProtocol
	}
	if len(rest.data) < headerSize {
		return rest.explainShortHeader(headerSize)
	}
	return p.parseLink(linkType, rest.skipHeader(headerSize), result)
}

// MayBeTunnel reports whether it depends on the payload of a packet of f that Parser yields f itself.
func (f Flow) MayBeTunnel() bool { return f.Protocol == UDP && isVXLANPort(f.Destination.Port()) }

func isVXLANPort(port uint16) bool {
	return port == vxlanPort || port == vxlanGPEPort || port == vxlanLinuxPort
}

// findVXLANPayload returns the link type of the frame inside a VXLAN or VXLAN-GPE datagram.
// It checks the reserved bits too, so that an application that uses one of the ports stays readable.
func findVXLANPayload(destinationPort uint16, payload []byte) (linkType LinkType, found bool) {
	if !isVXLANPort(destinationPort) {
		return 0, false
	}
	const groupPolicyFlag, identifierFlag, nextProtocolFlag = 0x80, 0x08, 0x04
	if len(payload) < vxlanHeaderSize || payload[0]&^(groupPolicyFlag|nextProtocolFlag) != identifierFlag || payload[7] != 0 {
		return 0, false
	}
	const nextIPv4, nextIPv6 = 1, 2
	if payload[0]&nextProtocolFlag != 0 && (payload[3] == nextIPv4 || payload[3] == nextIPv6) {
		return LinkRaw, true
	}
	return LinkEthernet, true
}
