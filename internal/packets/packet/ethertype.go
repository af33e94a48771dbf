package packet

import "encoding/binary"

// The EtherTypes of IP and of the headers that can precede it.
const (
	EtherTypeIPv4 = 0x0800
	EtherTypeIPv6 = 0x86dd
	EtherTypeVLAN = 0x8100
	EtherTypeQinQ = 0x88a8

	etherTypeLegacyQinQ    = 0x9100
	etherTypeLegacyQinQ2   = 0x9200
	etherTypeHSR           = 0x892f // IEC 62439-3. PRP has a trailer instead, which the IP length excludes.
	etherTypeRTag          = 0xf1c1 // IEEE 802.1CB
	etherTypeVNTag         = 0x8926
	etherTypeETag          = 0x893f // IEEE 802.1BR
	etherTypeCiscoMetadata = 0x8909
	etherTypeArista        = 0xd28b // timestamp header
	etherTypeMACsec        = 0x88e5
	etherTypeMPLS          = 0x8847
	etherTypeMPLSMulticast = 0x8848
	etherTypePPPoE         = 0x8864
	etherTypePBB           = 0x88e7 // IEEE 802.1ah
	etherTypeFabricPath    = 0x8903
	etherTypeTRILL         = 0x22f3
	etherTypeEthernet      = 0x6558

	etherTypeARP = 0x0806
	// MaxIEEE8023Length is the largest value of the EtherType field that is the length of an LLC frame.
	MaxIEEE8023Length = 1500
	// SNAPPrefix is the first four bytes of an LLC header that an EtherType follows.
	SNAPPrefix = 0xaaaa0300
)

// EncapsulationEtherTypes lists the EtherTypes, other than those of IP, behind which Parser finds IP.
var EncapsulationEtherTypes = []uint16{
	EtherTypeVLAN, EtherTypeQinQ, etherTypeLegacyQinQ, etherTypeLegacyQinQ2, etherTypeHSR, etherTypeRTag, etherTypeVNTag,
	etherTypeETag, etherTypeCiscoMetadata, etherTypeArista, etherTypeMACsec, etherTypeMPLS, etherTypeMPLSMulticast,
	etherTypePPPoE, etherTypePBB, etherTypeFabricPath, etherTypeTRILL, etherTypeEthernet,
}

const (
	ethernetHeaderSize = 14
	// maxTagCount limits the headers of one frame that are neither IP nor a transport.
	maxTagCount = 32
	// tagPrefixSize is the number of bytes from which measureTag computes a size.
	tagPrefixSize = 4
)

// parseEtherType parses rest, which follows an EtherType field with the value etherType.
func (p *Parser) parseEtherType(etherType uint16, rest layer, result *Packet) SkipReason {
	for ; p.tagCount < maxTagCount; p.tagCount++ {
		switch etherType {
		case EtherTypeIPv4, EtherTypeIPv6:
			return p.parseIP(rest, result)
		case etherTypeMPLS, etherTypeMPLSMulticast:
			return p.parseMPLS(rest, result)
		case etherTypePPPoE:
			return p.parsePPPoE(rest, result)
		case etherTypeARP:
			p.isControlFrame = true
			return NotIP
		}
		var prefix [tagPrefixSize]byte
		copy(prefix[:], rest.data)
		size := measureTag(etherType, prefix)
		if size == 0 {
			return NotIP
		}
		if len(rest.data) < size {
			return rest.explainShortHeader(size)
		}
		if size == vlanTagSize {
			result.Network = result.Network.addIdentifier(uint32(binary.BigEndian.Uint16(prefix[:]) & 0x0fff))
		}
		etherType = binary.BigEndian.Uint16(rest.data[size-2:])
		rest = rest.skipHeader(size)
	}
	return Malformed
}

// measureTag returns the size of the header that starts with prefix, up to and including the EtherType that
// follows it. It returns 0 if etherType announces no such header, or an encrypted one.
func measureTag(etherType uint16, prefix [tagPrefixSize]byte) int {
	switch etherType {
	case EtherTypeVLAN, EtherTypeQinQ, etherTypeLegacyQinQ, etherTypeLegacyQinQ2:
		return vlanTagSize
	case etherTypeHSR, etherTypeRTag, etherTypeVNTag:
		return 6
	case etherTypeETag, etherTypeCiscoMetadata:
		return 8
	case etherTypeArista:
		const format48Bits = 0x20
		if prefix[3]&0xf0 == format48Bits {
			return 12
		}
		return 14
	case etherTypeMACsec:
		const channelFlag, encryptionFlags = 0x20, 0x0c
		if prefix[0]&encryptionFlags != 0 {
			return 0
		}
		if prefix[0]&channelFlag != 0 {
			return 16
		}
		return 8
	case etherTypeEthernet:
		return ethernetHeaderSize
	case etherTypeFabricPath:
		return 2 + ethernetHeaderSize
	case etherTypePBB:
		return 4 + ethernetHeaderSize
	case etherTypeTRILL:
		optionWordCount := int(binary.BigEndian.Uint16(prefix[:]) >> 6 & 0x1f)
		return 6 + 4*optionWordCount + ethernetHeaderSize
	}
	if etherType <= MaxIEEE8023Length && binary.BigEndian.Uint32(prefix[:]) == SNAPPrefix {
		return 8
	}
	return 0
}

// parseMPLS parses a label stack. No field names the payload, so its first four bits decide (RFC 4928).
func (p *Parser) parseMPLS(rest layer, result *Packet) SkipReason {
	const labelSize, controlWordSize = 4, 4
	for isBottom := false; !isBottom; rest = rest.skipHeader(labelSize) {
		if len(rest.data) < labelSize+controlWordSize {
			return rest.explainShortHeader(labelSize + controlWordSize)
		}
		isBottom = rest.data[2]&1 != 0
	}
	p.tagCount++
	if version := rest.data[0] >> 4; version == 4 || version == 6 {
		return p.parseIP(rest, result)
	}
	// An Ethernet pseudowire has an optional control word, which starts with zeros as many MAC addresses do.
	const etherTypeOffset = controlWordSize + ethernetHeaderSize - 2
	if rest.data[0]>>4 == 0 && len(rest.data) >= etherTypeOffset+2 {
		switch binary.BigEndian.Uint16(rest.data[etherTypeOffset:]) {
		case EtherTypeIPv4, EtherTypeIPv6, EtherTypeVLAN, EtherTypeQinQ:
			if binary.BigEndian.Uint16(rest.data[ethernetHeaderSize-2:]) != EtherTypeVLAN {
				rest = rest.skipHeader(controlWordSize)
			}
		}
	}
	return p.parseEtherType(etherTypeEthernet, rest, result)
}

func (p *Parser) parsePPPoE(rest layer, result *Packet) SkipReason {
	const (
		headerSize = 8
		pppIPv4    = 0x21
		pppIPv6    = 0x57
	)
	if len(rest.data) < headerSize {
		return rest.explainShortHeader(headerSize)
	}
	if protocol := binary.BigEndian.Uint16(rest.data[headerSize-2:]); protocol != pppIPv4 && protocol != pppIPv6 {
		return NotIP
	}
	return p.parseIP(rest.skipHeader(headerSize), result)
}
