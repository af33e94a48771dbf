package packet

import "bytes"

// MatchesUDPChecksum reports whether the checksum of datagram, which was parsed from f, is valid for payload in place of its own. It is
// false if the datagram has no checksum, is cut or fragmented, or has another length.
func (f *Frame) MatchesUDPChecksum(datagram *Packet, payload []byte) bool {
	offset := bytes.LastIndex(f.Data, datagram.Payload)
	if offset < UDPHeaderSize || datagram.CutLength > 0 || len(payload) != len(datagram.Payload) || f.Data[offset-2]|f.Data[offset-1] == 0 {
		return false
	}
	sum := int64(UDP) + int64(UDPHeaderSize+len(payload))
	for _, part := range [...][]byte{
		datagram.Source.Addr().AsSlice(), datagram.Destination.Addr().AsSlice(), f.Data[offset-UDPHeaderSize : offset], payload,
	} {
		for index, value := range part {
			sum += int64(value) << (8 * (1 - index%2))
		}
	}
	return sum%0xffff == 0
}
