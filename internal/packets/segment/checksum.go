package segment

import (
	"encoding/binary"
	"math/bits"

	"kilntrace/internal/packets/packet"
)

// checksumMode says how a checksum is predicted. A template holds it in the first byte of the checksum field.
type checksumMode uint8

const (
	zeroChecksum    checksumMode = iota // unused or wrong; any other value than 0 is a residual
	fullChecksum                        // as RFC 1071 defines it
	offloadChecksum                     // the sum of the pseudo-header only, as the kernel leaves it for the adapter
)

// sumWords returns the ones' complement sum of initial and the big-endian 16-bit words of data, which has
// at least 8 bytes.
func sumWords(data []byte, initial uint32) uint16 {
	// The sum is independent of byte order and word size (RFC 1071), so it adds little-endian 64-bit words.
	// The last 1 to 8 bytes take one overlapping load, which saves unpredictable branches.
	word := binary.LittleEndian.Uint64(data[len(data)-8:]) >> (uint(-8*len(data)) & 63)
	sum := uint64(bits.ReverseBytes32(initial)) + word>>32 + word&0xffffffff
	for ; len(data) > 8; data = data[8:] {
		word = binary.LittleEndian.Uint64(data)
		sum += word>>32 + word&0xffffffff
	}
	sum += bits.RotateLeft64(sum, 32)
	folded := uint32(sum >> 32)
	return bits.ReverseBytes16(uint16((folded + bits.RotateLeft32(folded, 16)) >> 16))
}

// sumPseudoHeader adds the protocol and the length of the pseudo-header to data[getAddressOffset():end].
// data ends with the payload.
func (l *layout) sumPseudoHeader(data []byte, end int) uint16 {
	protocol := packet.UDP
	if l.isTCP {
		protocol = packet.TCP
	}
	return sumWords(data[l.getAddressOffset():end], uint32(protocol)+uint32(len(data)-int(l.transportOffset)))
}

// predictChecksum returns the transport checksum of data, whose checksum field must be 0.
func (l *layout) predictChecksum(data []byte, mode checksumMode) uint16 {
	switch mode {
	case fullChecksum:
		return ^l.sumPseudoHeader(data, len(data))
	case offloadChecksum:
		return l.sumPseudoHeader(data, int(l.transportOffset))
	}
	return 0
}

// isFullChecksum reports whether checksum is what fullChecksum predicts, given a sum that includes it.
// 0xffff verifies like 0, but is never predicted.
func isFullChecksum(checksum, sum uint16) bool { return sum == 0xffff && checksum != 0xffff }

// classifyChecksum returns the mode of the transport checksum of data, and the residual.
func (l *layout) classifyChecksum(data []byte) (checksumMode, uint16) {
	switch checksum := binary.BigEndian.Uint16(data[l.getChecksumOffset():]); {
	case checksum == l.predictChecksum(data, offloadChecksum):
		return offloadChecksum, 0
	case checksum != 0 && isFullChecksum(checksum, l.sumPseudoHeader(data, len(data))):
		return fullChecksum, 0
	default:
		return zeroChecksum, checksum
	}
}

// classifyIPv4Checksum is classifyChecksum for the IPv4 header at the start of ip.
func classifyIPv4Checksum(ip []byte) (checksumMode, uint16) {
	checksum := binary.BigEndian.Uint16(ip[ipv4ChecksumOffset:])
	if isFullChecksum(checksum, sumWords(ip[:packet.IPv4HeaderSize], 0)) {
		return fullChecksum, 0
	}
	return zeroChecksum, checksum
}
