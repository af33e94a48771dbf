package segment

import (
	"encoding/binary"

	"kilntrace/internal/packets/packet"
)

const (
	maxTemplateSize = 255
	// minEthernetSize is the size to which Ethernet pads a frame, without its checksum.
	minEthernetSize = 60

	tcpSequenceOffset        = 4
	tcpAcknowledgementOffset = 8
	tcpFlagsOffset           = 13
	tcpWindowOffset          = 14
	tcpChecksumOffset        = 16
	tcpTimestampOffset       = 24
	tcpEchoOffset            = 28
	tcpTimestampPrefix       = 0x0101080a // two no-operations, then the option's kind and length
	udpLengthOffset          = 4
	udpChecksumOffset        = 6
	ipv4LengthOffset         = 2
	ipv4IDOffset             = 4
	ipv4ChecksumOffset       = 10
	ipv6LengthOffset         = 4
)

// layout locates the outermost IP header and the TCP or UDP header directly after it.
type layout struct {
	linkType                              packet.LinkType
	ipOffset, transportOffset, headerSize uint8
	isIPv4, isTCP, hasTimestamps          bool
}

// findLayout fails for frames that are stored whole: those with IP options, extension headers, fragments
// or another transport. It reads no field that a template clears.
func findLayout(frame *packet.Frame) (result layout, found bool) {
	data := frame.Data[:min(len(frame.Data), maxTemplateSize)]
	ipOffset, found := frame.FindIPHeader()
	if !found || len(data) < ipOffset+packet.IPv4HeaderSize {
		return result, false
	}
	var protocol packet.Protocol
	var transportOffset int
	switch ip := data[ipOffset:]; {
	case ip[0] == 0x45 && binary.BigEndian.Uint16(ip[6:])&0x3fff == 0:
		protocol = packet.Protocol(ip[9])
		transportOffset = ipOffset + packet.IPv4HeaderSize
		result.isIPv4 = true
	case ip[0]>>4 == 6:
		protocol, transportOffset = packet.Protocol(ip[6]), ipOffset+packet.IPv6HeaderSize
	}
	transportSize := packet.UDPHeaderSize
	if protocol == packet.TCP && len(data) >= transportOffset+packet.TCPHeaderSize {
		transportSize, result.isTCP = max(int(data[transportOffset+12]>>4)*4, packet.TCPHeaderSize), true
	}
	if !result.isTCP && protocol != packet.UDP || len(data) < transportOffset+transportSize {
		return result, false
	}
	result.hasTimestamps = transportSize >= tcpEchoOffset+4 &&
		binary.BigEndian.Uint32(data[transportOffset+packet.TCPHeaderSize:]) == tcpTimestampPrefix
	result.linkType, result.ipOffset = frame.LinkType, uint8(ipOffset)
	result.transportOffset = uint8(transportOffset)
	result.headerSize = uint8(transportOffset + transportSize)
	return result, true
}

// findPayloadEnd returns where the IP packet ends in data, if it is whole and its length fields agree.
func (l *layout) findPayloadEnd(data []byte) (end int, found bool) {
	if ip := data[l.ipOffset:]; l.isIPv4 {
		end = int(l.ipOffset) + int(binary.BigEndian.Uint16(ip[ipv4LengthOffset:]))
	} else {
		end = int(l.transportOffset) + int(binary.BigEndian.Uint16(ip[ipv6LengthOffset:]))
	}
	lengthsAgree := l.isTCP || int(binary.BigEndian.Uint16(data[l.transportOffset:][udpLengthOffset:])) == end-int(l.transportOffset)
	return end, lengthsAgree && int(l.headerSize) <= end && end <= len(data)
}

// writeLengths sets the length fields for a transport header and payload of transportSize bytes.
func (l *layout) writeLengths(data []byte, transportSize int) {
	if ip := data[l.ipOffset:]; l.isIPv4 {
		binary.BigEndian.PutUint16(ip[ipv4LengthOffset:], uint16(packet.IPv4HeaderSize+transportSize))
	} else {
		binary.BigEndian.PutUint16(ip[ipv6LengthOffset:], uint16(transportSize))
	}
	if !l.isTCP {
		binary.BigEndian.PutUint16(data[l.transportOffset:][udpLengthOffset:], uint16(transportSize))
	}
}

// getAddressOffset returns the offset of the two addresses, which end where the transport header starts.
func (l *layout) getAddressOffset() int {
	if l.isIPv4 {
		return int(l.transportOffset) - 2*4
	}
	return int(l.transportOffset) - 2*16
}

func (l *layout) getChecksumOffset() int {
	if l.isTCP {
		return int(l.transportOffset) + tcpChecksumOffset
	}
	return int(l.transportOffset) + udpChecksumOffset
}

// getEndpoints returns the two addresses and the two ports in header.
func (l *layout) getEndpoints(header []byte) []byte {
	return header[l.getAddressOffset() : int(l.transportOffset)+4]
}

// reverseHeader exchanges the source and the destination in header.
func (l *layout) reverseHeader(header []byte) {
	swapHalves(header[l.getAddressOffset():l.transportOffset])
	swapHalves(header[l.transportOffset:][:4])
	if l.linkType == packet.LinkEthernet {
		swapHalves(header[:12])
	}
}

func swapHalves(data []byte) {
	half := len(data) / 2
	for index := range half {
		data[index], data[half+index] = data[half+index], data[index]
	}
}
