package packet

import (
	"encoding/binary"
	"net/netip"
)

const (
	protocolHopByHop           Protocol = 0
	protocolICMP               Protocol = 1
	protocolIPv4               Protocol = 4
	protocolIPv6               Protocol = 41
	protocolRouting            Protocol = 43
	protocolFragment           Protocol = 44
	protocolGRE                Protocol = 47
	protocolAuthentication     Protocol = 51
	protocolICMPv6             Protocol = 58
	protocolDestinationOptions Protocol = 60
	protocolEtherIP            Protocol = 97
	protocolMPLS               Protocol = 137
	protocolEthernet           Protocol = 143
)

// The sizes of headers without options.
const (
	IPv4HeaderSize = 20
	IPv6HeaderSize = 40
	TCPHeaderSize  = 20
	UDPHeaderSize  = 8

	etherIPHeaderSize      = 2
	icmpHeaderSize         = 8
	minExtensionHeaderSize = 8
)

func (p *Parser) parseIP(rest layer, result *Packet) SkipReason {
	p.ipHeaderCount++
	result.SlicedLength = 0
	if p.ipHeaderCount > maxIPHeaderCount {
		return Malformed
	}
	if len(rest.data) == 0 {
		return rest.explainShortHeader(IPv4HeaderSize)
	}
	switch rest.data[0] >> 4 {
	case 4:
		return p.parseIPv4(rest, result)
	case 6:
		return p.parseIPv6(rest, result)
	}
	return NotIP
}

func (p *Parser) parseIPv4(rest layer, result *Packet) SkipReason {
	header := rest.data
	headerSize := int(header[0]&0x0f) * 4
	if headerSize < IPv4HeaderSize {
		return Malformed
	}
	if len(header) < headerSize {
		return rest.explainShortHeader(headerSize)
	}
	// Segmentation offload leaves the total length 0.
	if totalLength := int(binary.BigEndian.Uint16(header[2:])); totalLength != 0 {
		if totalLength < headerSize {
			return Malformed
		}
		if totalLength > rest.length && hasValidChecksum(header[:headerSize]) { // and so is not corrupt
			result.SlicedLength = totalLength - rest.length
		}
		p.isSliced = p.isSliced || result.SlicedLength > 0 && !result.Unreachable
		rest = limitIPLength(rest, totalLength, result)
	}
	rest = rest.skipHeader(headerSize)
	protocol, addresses := Protocol(header[9]), header[12:20]
	p.Identification = binary.BigEndian.Uint16(header[4:])
	if fragmentField := binary.BigEndian.Uint16(header[6:]); fragmentField&0x3fff != 0 {
		return p.parseFragment(fragmentHeader{
			protocol: protocol,
			id:       uint32(p.Identification),
			offset:   int(fragmentField&0x1fff) * 8,
			isLast:   fragmentField&0x2000 == 0,
		}, addresses, rest, result)
	}
	return p.parseIPPayload(protocol, addresses, rest, result)
}

func (p *Parser) parseIPv6(rest layer, result *Packet) SkipReason {
	header := rest.data
	if len(header) < IPv6HeaderSize {
		return rest.explainShortHeader(IPv6HeaderSize)
	}
	rest = rest.skipHeader(IPv6HeaderSize)
	// Jumbograms and segmentation offload leave the payload length 0.
	if payloadLength := int(binary.BigEndian.Uint16(header[4:])); payloadLength != 0 {
		result.SlicedLength = max(0, payloadLength-rest.length)
		p.isSliced = p.isSliced || result.SlicedLength > 0 && !result.Unreachable
		rest = limitIPLength(rest, payloadLength, result)
	}
	return p.parseIPPayload(Protocol(header[6]), header[8:40], rest, result)
}

// hasValidChecksum reports whether the checksum of an IPv4 header is right, or was left to the interface.
func hasValidChecksum(header []byte) bool {
	const checksumOffset = 10
	sum := 0
	for offset := 0; offset < len(header); offset += 2 {
		sum += int(binary.BigEndian.Uint16(header[offset:]))
	}
	return sum%0xffff == 0 || binary.BigEndian.Uint16(header[checksumOffset:]) == 0
}

// limitIPLength applies the length field of an IP header. Only a packet that an ICMP error quotes can be
// longer than its frame.
func limitIPLength(rest layer, length int, result *Packet) layer {
	if length > rest.length && !result.Unreachable {
		return rest
	}
	return rest.limitLength(length)
}

// parseIPPayload parses what follows an IP header. addresses is the source address followed by the
// destination address.
func (p *Parser) parseIPPayload(protocol Protocol, addresses []byte, rest layer, result *Packet) SkipReason {
	sourceSuffix, destinationSuffix := addresses[len(addresses)/2-4:], addresses[len(addresses)-4:]
	p.addressSuffixes = uint64(binary.BigEndian.Uint32(sourceSuffix))<<32 | uint64(binary.BigEndian.Uint32(destinationSuffix))
	for {
		switch protocol {
		case TCP:
			return parseTCP(addresses, rest, result)
		case UDP:
			return p.parseUDP(addresses, rest, result)
		case protocolICMP, protocolICMPv6:
			return p.parseICMP(protocol, rest, result)
		case protocolIPv4, protocolIPv6:
			return p.parseIP(rest, result)
		case protocolGRE:
			return p.parseGRE(rest, result)
		case protocolMPLS:
			return p.parseMPLS(rest, result)
		case protocolEthernet:
			return p.parseEtherType(etherTypeEthernet, rest, result)
		case protocolEtherIP:
			return p.parseTunnel(tunnelHeader{size: etherIPHeaderSize, etherType: etherTypeEthernet}, rest, result)
		case protocolFragment:
			return p.parseIPv6Fragment(addresses, rest, result)
		case protocolHopByHop, protocolRouting, protocolDestinationOptions, protocolAuthentication:
			headerSize := getExtensionHeaderSize(protocol, rest.data)
			if len(rest.data) < headerSize {
				return rest.explainShortHeader(headerSize)
			}
			protocol = Protocol(rest.data[0])
			rest = rest.skipHeader(headerSize)
		default:
			return OtherProtocol
		}
	}
}

func getExtensionHeaderSize(protocol Protocol, header []byte) int {
	switch {
	case len(header) < minExtensionHeaderSize:
		return minExtensionHeaderSize
	case protocol == protocolAuthentication:
		return minExtensionHeaderSize + int(header[1])*4
	}
	return minExtensionHeaderSize + int(header[1])*8
}

func (p *Parser) parseIPv6Fragment(addresses []byte, rest layer, result *Packet) SkipReason {
	if len(rest.data) < minExtensionHeaderSize {
		return rest.explainShortHeader(minExtensionHeaderSize)
	}
	p.ipHeaderCount++
	if p.ipHeaderCount > maxIPHeaderCount {
		return Malformed
	}
	fragmentField := binary.BigEndian.Uint16(rest.data[2:])
	return p.parseFragment(fragmentHeader{
		protocol: Protocol(rest.data[0]),
		id:       binary.BigEndian.Uint32(rest.data[4:]),
		offset:   int(fragmentField &^ 7),
		isLast:   fragmentField&1 == 0,
	}, addresses, rest.skipHeader(minExtensionHeaderSize), result)
}

// setFlow fills in result.Flow from the addresses of an IP header and the ports of a transport header.
func setFlow(protocol Protocol, addresses, ports []byte, result *Packet) {
	var source, destination netip.Addr
	if len(addresses) == 8 {
		source, destination = netip.AddrFrom4([4]byte(addresses)), netip.AddrFrom4([4]byte(addresses[4:]))
	} else {
		source = netip.AddrFrom16([16]byte(addresses))
		destination = netip.AddrFrom16([16]byte(addresses[16:]))
	}
	result.Source = netip.AddrPortFrom(source, binary.BigEndian.Uint16(ports))
	result.Destination = netip.AddrPortFrom(destination, binary.BigEndian.Uint16(ports[2:]))
	result.Protocol = protocol
}
