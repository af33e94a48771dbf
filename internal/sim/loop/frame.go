package loop

import "encoding/binary"

// Offsets in the simulator's frames: Ethernet, IPv4 without options, and TCP without options or UDP.
const (
	ipLengthOffset          = 16
	ipProtocolOffset        = 23
	ipAddressesOffset       = 26
	transportOffset         = 34
	TCPSequenceOffset       = transportOffset + 4
	TCPAcknowledgmentOffset = transportOffset + 8
	tcpChecksumOffset       = transportOffset + 16
	TCPPayloadOffset        = transportOffset + 20
	udpChecksumOffset       = transportOffset + 6
	UDPPayloadOffset        = transportOffset + 8

	ethernetHeaderSize = 14
	udpProtocol        = 17
)

// Field is a counter in a frame. If a message spans two segments, each may hold a part of the field.
type Field struct {
	Counter      uint32 // index into Manifest.Strides
	Value        uint32 // in iteration 0
	Offset       uint16 // in the frame
	Size         uint8  // of the bytes in this frame
	Shift        uint8  // the number of less significant bytes that the frame lacks
	LittleEndian bool
}

// Clip returns the part of f, which starts at offset, that lies from start to end. It may have Size 0.
func (f Field) Clip(offset, start, end int) Field {
	before, after := max(0, start-offset), max(0, offset+int(f.Size)-end)
	f.Offset = uint16(offset + before)
	f.Size = uint8(max(0, int(f.Size)-before-after))
	f.Shift = uint8(after)
	if f.LittleEndian {
		f.Shift = uint8(before)
	}
	return f
}

func (f Field) writeValue(frame []byte, value uint32) {
	value >>= 8 * f.Shift
	for i := range int(f.Size) {
		index := int(f.Size) - 1 - i
		if f.LittleEndian {
			index = i
		}
		frame[int(f.Offset)+index] = byte(value >> (8 * i))
	}
}

// updateChecksum recomputes the TCP or UDP checksum.
func updateChecksum(frame []byte) {
	protocol, offset := frame[ipProtocolOffset], tcpChecksumOffset
	if protocol == udpProtocol {
		offset = udpChecksumOffset
	}
	clear(frame[offset : offset+2])
	end := ethernetHeaderSize + int(binary.BigEndian.Uint16(frame[ipLengthOffset:]))
	sum := uint32(protocol) + uint32(end-transportOffset)
	words := frame[ipAddressesOffset:end]
	for ; len(words) >= 2; words = words[2:] {
		sum += uint32(binary.BigEndian.Uint16(words))
	}
	if len(words) > 0 {
		sum += uint32(words[0]) << 8
	}
	for sum > 0xffff {
		sum = sum&0xffff + sum>>16
	}
	if protocol == udpProtocol && sum == 0xffff {
		sum = 0 // in UDP, a checksum of 0 means none
	}
	binary.BigEndian.PutUint16(frame[offset:], ^uint16(sum))
}
