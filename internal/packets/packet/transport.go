package packet

import (
	"encoding/binary"
	"hash/crc32"
)

const (
	icmpUnreachable         = 3
	icmpFragmentationNeeded = 4 // a code of icmpUnreachable; the sender retransmits smaller packets
	icmpv6Unreachable       = 1

	// minQuotedSize is how much of a transport header an ICMP error must quote.
	minQuotedSize = 8
	// hashedQuoteSize is how much of a UDP payload identifies it in an ICMP error.
	hashedQuoteSize = 64
)

func parseTCP(addresses []byte, rest layer, result *Packet) SkipReason {
	header := rest.data
	headerSize := TCPHeaderSize
	if len(header) >= TCPHeaderSize {
		headerSize = int(header[12]>>4) * 4
		result.Acknowledgement = binary.BigEndian.Uint32(header[8:])
		result.Flags = Flags(header[13])
		result.Window = binary.BigEndian.Uint16(header[14:])
	} else if result.Unreachable && len(header) >= minQuotedSize {
		result.Acknowledgement, result.Window, result.Flags = 0, 0, 0
	} else {
		return rest.explainShortHeader(TCPHeaderSize)
	}
	if headerSize < TCPHeaderSize || headerSize > rest.length+result.SlicedLength {
		return Malformed
	}
	if missing := headerSize - rest.length; missing > 0 { // a mirror has cut its options
		rest.length, result.SlicedLength = headerSize, result.SlicedLength-missing
	}
	setFlow(TCP, addresses, header, result)
	result.Sequence = binary.BigEndian.Uint32(header[4:])
	result.HasOptions = headerSize > TCPHeaderSize
	result.Payload = header[min(headerSize, len(header)):]
	result.CutLength = rest.length - headerSize - len(result.Payload)
	return notSkipped
}

func (p *Parser) parseUDP(addresses []byte, rest layer, result *Packet) SkipReason {
	header := rest.data
	if len(header) < UDPHeaderSize {
		return rest.explainShortHeader(UDPHeaderSize)
	}
	// Jumbograms and segmentation offload leave the length 0.
	if length := int(binary.BigEndian.Uint16(header[4:])); length != 0 {
		if length < UDPHeaderSize {
			return Malformed
		}
		rest = rest.limitLength(length)
	}
	rest = rest.skipHeader(UDPHeaderSize)
	if tunnel := readUDPTunnelHeader(binary.BigEndian.Uint16(header[2:]), rest.data); tunnel.etherType != 0 {
		return p.parseTunnel(tunnel, rest, result)
	}
	setFlow(UDP, addresses, header, result)
	result.Sequence = 0
	result.Acknowledgement = 0
	result.Window = 0
	result.Flags = 0
	result.HasOptions = false
	result.Payload, result.CutLength = rest.data, rest.length-len(rest.data)
	if result.Unreachable && len(rest.data) > 0 && len(rest.data) >= min(rest.length, hashedQuoteSize) {
		result.Sequence = HashDatagram(rest.data)
	}
	return notSkipped
}

// HashDatagram returns the Packet.Sequence of an ICMP error that quotes the start of a UDP payload. It is never 0.
func HashDatagram(payload []byte) uint32 {
	return crc32.ChecksumIEEE(payload[:min(len(payload), hashedQuoteSize)]) | 1
}

func (p *Parser) parseICMP(protocol Protocol, rest layer, result *Packet) SkipReason {
	p.isControlFrame = true
	if len(rest.data) < icmpHeaderSize || result.Unreachable {
		return OtherProtocol
	}
	messageType, code := rest.data[0], rest.data[1]
	if protocol == protocolICMPv6 {
		result.Unreachable = messageType == icmpv6Unreachable
	} else {
		result.Unreachable = messageType == icmpUnreachable && code != icmpFragmentationNeeded
	}
	if !result.Unreachable || p.parseIP(rest.skipHeader(icmpHeaderSize), result) != notSkipped {
		return OtherProtocol
	}
	return notSkipped
}
