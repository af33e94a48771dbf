package segment

import (
	"errors"
	"fmt"
	"math"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/packet"
)

const (
	// MaxSize is the size limit of an encoded segment, in bytes.
	MaxSize = 4 << 20
	// MaxDecodedSize is the limit of the sum of MeasurePacket over the packets of a segment.
	MaxDecodedSize = 3 << 20
	// MaxHostLength is the length limit of a host name, in bytes.
	MaxHostLength = 255

	// packetOverhead bounds both the memory and the encoded size of a packet apart from its data.
	packetOverhead = 48
)

// ErrMalformed is wrapped by every error of this package.
var ErrMalformed = errors.New("malformed segment")

func newMalformedError(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...))
}

// MeasurePacket returns how much of MaxDecodedSize frame uses.
func MeasurePacket(frame *packet.Frame) int { return len(frame.Data) + packetOverhead }

// Encode returns the segment that holds packets, which must be sorted by time and lie in header.Range.
// It ignores header.PacketCount and header.Hash. Equal arguments give equal bytes.
func Encode(header Header, packets []packet.Frame) ([]byte, error) {
	return encodeSegment(header, packets, true)
}

// EncodeUncompressed is Encode without the compression of the columns, which takes about half of its time.
func EncodeUncompressed(header Header, packets []packet.Frame) ([]byte, error) {
	return encodeSegment(header, packets, false)
}

func encodeSegment(header Header, packets []packet.Frame, compresses bool) ([]byte, error) {
	header.PacketCount = uint32(len(packets))
	if err := errors.Join(header.validateFields(), validatePackets(&header, packets)); err != nil {
		return nil, err
	}
	encoded := appendHeader(nil, &header)
	if len(packets) > 0 {
		encoded = appendBody(encoded, header.Range.Start, packets, compresses)
	}
	return setHash(encoded), nil
}

// Decode verifies a segment and returns its content, which does not alias encoded.
// Whatever the input, it allocates at most a small multiple of MaxDecodedSize.
func Decode(encoded []byte) (Header, []packet.Frame, error) {
	part, err := NewPart(encoded, timeline.Range{End: math.MaxInt64})
	if err != nil {
		return part.Header, nil, err
	}
	frames, err := Parts{part}.ReadFrames()
	return part.Header, frames, err
}

// Verify returns the error that Decode would, without reconstructing the packets.
func Verify(encoded []byte) error {
	part, err := NewPart(encoded, timeline.Range{})
	if err != nil {
		return err
	}
	return part.decodeBody(nil, (*decoder).checkFrameSizes)
}

func newTimeError(index int, time int64, expected timeline.Range) error {
	return newMalformedError("packet %d has time %d, expected one in [%d, %d)", index, time, expected.Start, expected.End)
}

func validatePackets(header *Header, packets []packet.Frame) error {
	remaining, decodedSize := header.Range, 0
	for index := range packets {
		frame := &packets[index]
		if !remaining.Contains(frame.Time) {
			return newTimeError(index, frame.Time, remaining)
		}
		remaining.Start = frame.Time
		decodedSize += MeasurePacket(frame)
	}
	if decodedSize > MaxDecodedSize {
		return newMalformedError("decoded size %d exceeds the limit of %d bytes", decodedSize, MaxDecodedSize)
	}
	return nil
}
