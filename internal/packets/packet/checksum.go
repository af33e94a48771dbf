package packet

import (
	"bytes"
	"encoding/binary"
)

// MatchesUDPChecksum reports whether the checksum of datagram, which was parsed from f, is valid for payload in place of its own. It is
// false if the datagram has no checksum, is cut or fragmented, or has another length.
func (f *Frame) MatchesUDPChecksum(datagram *Packet, payload []byte) bool {
	return f.VerifyUDPChecksum(datagram, payload) == ChecksumValid
}

// VerifyUDPChecksum is MatchesUDPChecksum, but tells an invalid checksum from an unknown one.
func (f *Frame) VerifyUDPChecksum(datagram *Packet, payload []byte) ChecksumState {
	offset := bytes.LastIndex(f.Data, datagram.Payload)
	if offset < UDPHeaderSize || datagram.CutLength > 0 || len(payload) != len(datagram.Payload) {
		return ChecksumUnknown
	}
	return datagram.verifyChecksum(binary.BigEndian.Uint16(f.Data[offset-2:]), f.Data[offset-UDPHeaderSize:offset], payload)
}

// ChecksumState is the result of verifying a transport checksum.
type ChecksumState uint8

const (
	// ChecksumUnknown is the state of a cut or fragmented packet, and of a checksum that is 0 or that offload has left unfinished.
	ChecksumUnknown ChecksumState = iota
	ChecksumValid
	ChecksumInvalid
)

// VerifyTCPChecksum returns the state of the checksum of segment, which was parsed from f.
func (f *Frame) VerifyTCPChecksum(segment *Packet) ChecksumState {
	var prefix [8]byte
	binary.BigEndian.PutUint16(prefix[0:], segment.Source.Port())
	binary.BigEndian.PutUint16(prefix[2:], segment.Destination.Port())
	binary.BigEndian.PutUint32(prefix[4:], segment.Sequence)
	offset := bytes.Index(f.Data, prefix[:])
	if offset < 0 || offset+TCPHeaderSize > len(f.Data) || segment.CutLength+segment.SlicedLength > 0 {
		return ChecksumUnknown
	}
	data := f.Data[offset:]
	headerSize := int(data[12]>>4) * 4
	if headerSize > len(data) || !bytes.HasPrefix(data[headerSize:], segment.Payload) {
		return ChecksumUnknown
	}
	return segment.verifyChecksum(binary.BigEndian.Uint16(data[16:]), data[:headerSize], segment.Payload)
}

// verifyChecksum returns the state of checksum, which is part of the transport header of p, for payload.
func (p *Packet) verifyChecksum(checksum uint16, header, payload []byte) ChecksumState {
	pseudoHeaderSum := p.sumPseudoHeader(len(header))
	switch {
	case checksum == 0 || (int64(checksum)-pseudoHeaderSum)%0xffff == 0:
		return ChecksumUnknown
	case (pseudoHeaderSum+sumWords(header)+sumWords(payload))%0xffff == 0:
		return ChecksumValid
	}
	return ChecksumInvalid
}

// sumPseudoHeader returns the sum of the pseudo-header of p, whose transport header has headerSize bytes.
func (p *Packet) sumPseudoHeader(headerSize int) int64 {
	return sumWords(p.Source.Addr().AsSlice()) + sumWords(p.Destination.Addr().AsSlice()) + int64(p.Protocol) + int64(headerSize+len(p.Payload))
}

// sumWords returns the sum of the big-endian 16-bit words of data, padded with a zero byte.
func sumWords(data []byte) (sum int64) {
	for index, value := range data {
		sum += int64(value) << (8 * (1 - index%2))
	}
	return sum
}
