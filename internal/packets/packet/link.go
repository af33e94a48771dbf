package packet

import "encoding/binary"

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

// The EtherTypes of IP and of VLAN tags.
const (
	EtherTypeIPv4       = 0x0800
	EtherTypeIPv6       = 0x86dd
	EtherTypeVLAN       = 0x8100
	EtherTypeQinQ       = 0x88a8
	etherTypeLegacyQinQ = 0x9100

	noEtherType = -1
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

// FindIPHeader returns the offset of the outermost IP header in f.Data.
func (f *Frame) FindIPHeader() (offset int, found bool) {
	offset, reason := findIPHeader(f.LinkType, layer{f.Data, len(f.Data)})
	return offset, reason == notSkipped
}

func findIPHeader(linkType LinkType, frame layer) (int, SkipReason) {
	headerSize, etherTypeOffset, supported := linkType.getLayout()
	if !supported {
		return 0, UnsupportedLink
	}
	for {
		if len(frame.data) < headerSize {
			return 0, frame.explainShortHeader(headerSize)
		}
		if etherTypeOffset == noEtherType {
			return headerSize, notSkipped
		}
		switch binary.BigEndian.Uint16(frame.data[etherTypeOffset:]) {
		case EtherTypeIPv4, EtherTypeIPv6:
			return headerSize, notSkipped
		case EtherTypeVLAN, EtherTypeQinQ, etherTypeLegacyQinQ:
			headerSize, etherTypeOffset = headerSize+4, headerSize+2
		default:
			return 0, NotIP
		}
	}
}

func (p *Parser) parseLink(linkType LinkType, frame layer, result *Packet) SkipReason {
	offset, reason := findIPHeader(linkType, frame)
	if reason != notSkipped {
		return reason
	}
	return p.parseIP(frame.skipHeader(offset), result)
}
