package journeytest

import "encoding/binary"

// SetChecksum computes the TCP or UDP checksum of frame, an argument of Site.Alter. It is otherwise 0.
func SetChecksum(frame []byte) {
	const protocolOffset, addressOffset, transportOffset = 23, 26, 34
	checksumOffset := transportOffset + 6
	if frame[protocolOffset] == tcpProtocol {
		checksumOffset = transportOffset + 16
	}
	sum := int(frame[protocolOffset]) + len(frame) - transportOffset
	for index, value := range frame[addressOffset:] {
		sum += int(value) << (8 * (1 - index%2))
	}
	binary.BigEndian.PutUint16(frame[checksumOffset:], ^uint16(sum%0xffff))
}
