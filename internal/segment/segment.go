package segment

import (
	"errors"
	"fmt"
	"sync"

	"kilntrace/internal/packet"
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
	header.PacketCount = uint32(len(packets))
	if err := errors.Join(header.validate(), validatePackets(&header, packets)); err != nil {
		return nil, err
	}
	encoded := appendHeader(nil, &header)
	if len(packets) > 0 {
		encoded = appendBody(encoded, header.Range.Start, packets)
	}
	hash := computeHash(encoded)
	copy(encoded[hashOffset:], hash[:])
	return encoded, nil
}

// Decode verifies a segment and returns its content, which does not alias encoded.
// Whatever the input, it allocates at most a small multiple of MaxDecodedSize.
func Decode(encoded []byte) (Header, []packet.Frame, error) {
	return decodeInto(encoded, &packetBuffers{})
}

var verificationBuffers = sync.Pool{New: func() any { return &packetBuffers{} }}

// Verify returns the error that Decode would, without allocating the packets.
func Verify(encoded []byte) error {
	buffers := verificationBuffers.Get().(*packetBuffers)
	defer verificationBuffers.Put(buffers)
	_, _, err := decodeInto(encoded, buffers)
	return err
}

func decodeInto(encoded []byte, buffers *packetBuffers) (Header, []packet.Frame, error) {
	header, body, err := splitSegment(encoded)
	if err != nil || header.PacketCount == 0 && len(body) == 0 {
		return header, nil, err
	}
	packets, err := decodeBody(body, header.Range.Start, int(header.PacketCount), buffers)
	if err == nil {
		err = validatePackets(&header, packets)
	}
	if err != nil {
		return header, nil, err
	}
	return header, packets, nil
}

func validatePackets(header *Header, packets []packet.Frame) error {
	previousTime, decodedSize := header.Range.Start, 0
	for index := range packets {
		frame := &packets[index]
		if frame.Time < previousTime || frame.Time >= header.Range.End {
			return newMalformedError("packet %d has time %d, expected one in [%d, %d)", index, frame.Time, previousTime, header.Range.End)
		}
		previousTime = frame.Time
		decodedSize += MeasurePacket(frame)
	}
	if decodedSize > MaxDecodedSize {
		return newMalformedError("decoded size %d exceeds the limit of %d bytes", decodedSize, MaxDecodedSize)
	}
	return nil
}
