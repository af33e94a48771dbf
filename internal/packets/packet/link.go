package packet

import (
	"bytes"
	"encoding/binary"
	"net/netip"
)

// LinkType is a pcap link-layer header type.
type LinkType uint16

// The supported link types.
const (
	LinkNull          LinkType = 0
	LinkEthernet      LinkType = 1
	LinkRawLegacy     LinkType = 12 // DLT_RAW, which some writers store in place of LinkRaw
	LinkRawOpenBSD    LinkType = 14
	LinkRaw           LinkType = 101
	LinkLoop          LinkType = 108
	LinkLinuxCooked   LinkType = 113
	LinkIPv4          LinkType = 228
	LinkIPv6          LinkType = 229
	LinkLinuxCookedV2 LinkType = 276
)

const (
	noEtherType = -1
	vlanTagSize = 4
)

// getLayout returns the size of the link-layer header and the offset of its EtherType, or noEtherType.
func (t LinkType) getLayout() (headerSize, etherTypeOffset int, supported bool) {
	switch t {
	case LinkEthernet:
		return 14, 12, true
	case LinkLinuxCooked:
		return 16, 14, true
	case LinkLinuxCookedV2:
		return 20, 0, true
	case LinkNull, LinkLoop:
		return 4, noEtherType, true
	case LinkRaw, LinkRawLegacy, LinkRawOpenBSD, LinkIPv4, LinkIPv6:
		return 0, noEtherType, true
	}
	return 0, 0, false
}

// IsSupported reports whether Parser reads frames of type t.
func (t LinkType) IsSupported() bool {
	_, _, supported := t.getLayout()
	return supported
}

// FindIPHeader returns the offset of an IP header that follows the link-layer header of f and its VLAN tags.
// The templates of segment format 1 depend on exactly this set of headers.
func (f *Frame) FindIPHeader() (offset int, found bool) {
	headerSize, etherTypeOffset, supported := f.LinkType.getLayout()
	for supported && len(f.Data) >= headerSize {
		if etherTypeOffset == noEtherType {
			return headerSize, true
		}
		switch binary.BigEndian.Uint16(f.Data[etherTypeOffset:]) {
		case EtherTypeIPv4, EtherTypeIPv6:
			return headerSize, true
		case EtherTypeVLAN, EtherTypeQinQ, etherTypeLegacyQinQ:
			headerSize, etherTypeOffset = headerSize+vlanTagSize, headerSize+2
		default:
			return 0, false
		}
	}
	return 0, false
}

func (p *Parser) parseLink(linkType LinkType, frame layer, result *Packet) SkipReason {
	headerSize, etherTypeOffset, supported := linkType.getLayout()
	if !supported {
		return UnsupportedLink
	}
	if len(frame.data) < headerSize {
		return frame.explainShortHeader(headerSize)
	}
	if etherTypeOffset == noEtherType {
		return p.parseIP(frame.skipHeader(headerSize), result)
	}
	return p.parseEtherType(binary.BigEndian.Uint16(frame.data[etherTypeOffset:]), frame.skipHeader(headerSize), result)
}

// isBroadcast reports whether the link header, which must have been captured, shows a broadcast.
func (f *Frame) isBroadcast() bool {
	const broadcastPacketType, cookedV2TypeOffset = 1, 10
	switch f.LinkType {
	case LinkEthernet:
		return string(f.Data[:6]) == "\xff\xff\xff\xff\xff\xff"
	case LinkLinuxCooked:
		return binary.BigEndian.Uint16(f.Data) == broadcastPacketType
	case LinkLinuxCookedV2:
		return f.Data[cookedV2TypeOffset] == broadcastPacketType
	}
	return false
}

// HasEthernetDestination reports whether f has an Ethernet header, and then no tunnel before the IPv4 destination address.
func (f *Frame) HasEthernetDestination(address netip.Addr) bool {
	const maxAddressEnd = 42 // after two VLAN tags
	return f.LinkType == LinkEthernet && bytes.Contains(f.Data[:min(len(f.Data), maxAddressEnd)], address.AsSlice())
}

// IsEthernetUnicast reports whether HasEthernetDestination holds, and that destination is one station.
func (f *Frame) IsEthernetUnicast(address netip.Addr) bool {
	return f.HasEthernetDestination(address) && f.Data[0]&1 == 0
}
