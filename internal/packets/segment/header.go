// Package segment defines the immutable unit of captured data that agents upload and collectors store.
package segment

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"kilntrace/internal/base/timeline"
)

// Header describes a segment. It can be parsed and verified without decompressing the packets.
type Header struct {
	Host        string
	Epoch       uint64         // identifies one run of a spool without a jump in time, or one imported capture
	Sequence    uint64         // +1 per segment of the spool or import
	Range       timeline.Range // starts where the previous segment of the epoch ends
	Uncovered   bool           // Range was not captured (downtime, full spool); there are no packets
	Final       bool           // the epoch ends with this segment
	PacketCount uint32
	DropCount   uint64 // packets that the kernel dropped in Range
	ClockStep   int64  // step of the host's clock detected in Range, in nanoseconds; see GetRepeatedRange
	Hash        [16]byte
}

// GetRepeatedRange returns the time that the host's clock passes a second time after this segment. It is
// empty unless a backward step has ended the epoch.
func (h *Header) GetRepeatedRange() timeline.Range {
	if !h.Final || h.ClockStep >= 0 {
		return timeline.Range{}
	}
	return timeline.Range{Start: h.Range.End + h.ClockStep, End: h.Range.End}
}

const (
	magic         = "KTSG"
	formatVersion = 1

	hashOffset      = len(magic) + 1
	fieldsOffset    = hashOffset + len(Header{}.Hash)
	fixedFieldsSize = 6*8 + 4 + 2

	uncoveredFlag = 1 << 0
	finalFlag     = 1 << 1
)

// ParseHeader returns the header of an encoded segment, after verifying the hash of all its content.
func ParseHeader(encoded []byte) (Header, error) {
	header, _, err := splitSegment(encoded)
	return header, err
}

// ReplaceEpoch returns a copy of an encoded segment with another Header.Epoch.
func ReplaceEpoch(encoded []byte, epoch uint64) ([]byte, error) {
	header, body, err := splitSegment(encoded)
	if err != nil {
		return nil, err
	}
	header.Epoch = epoch
	return setHash(append(appendHeader(make([]byte, 0, len(encoded)), &header), body...)), nil
}

// setHash fills in the hash of encoded, and returns encoded.
func setHash(encoded []byte) []byte {
	hash := computeHash(encoded)
	copy(encoded[hashOffset:], hash[:])
	return encoded
}

// appendHeader appends the header, with a hash of zeros.
func appendHeader(encoded []byte, header *Header) []byte {
	encoded = append(append(encoded, magic...), formatVersion)
	encoded = append(encoded, make([]byte, len(header.Hash))...)
	for _, field := range [...]uint64{
		header.Epoch, header.Sequence, uint64(header.Range.Start), uint64(header.Range.End),
		header.DropCount, uint64(header.ClockStep),
	} {
		encoded = binary.LittleEndian.AppendUint64(encoded, field)
	}
	encoded = binary.LittleEndian.AppendUint32(encoded, header.PacketCount)
	var flags byte
	if header.Uncovered {
		flags |= uncoveredFlag
	}
	if header.Final {
		flags |= finalFlag
	}
	return append(append(encoded, flags, byte(len(header.Host))), header.Host...)
}

// computeHash detects damage, not forgery: whoever can alter a segment can recompute any unkeyed hash.
func computeHash(encoded []byte) [16]byte { return xxh3.Hash128(encoded[fieldsOffset:]).Bytes() }

// splitSegment verifies encoded, and returns its header and its still compressed body.
func splitSegment(encoded []byte) (Header, []byte, error) {
	switch {
	case len(encoded) > MaxSize:
		return Header{}, nil, newMalformedError("size %d exceeds the limit of %d bytes", len(encoded), MaxSize)
	case len(encoded) < fieldsOffset+fixedFieldsSize || string(encoded[:len(magic)]) != magic:
		return Header{}, nil, newMalformedError("%d bytes do not start with a segment header", len(encoded))
	case encoded[len(magic)] != formatVersion:
		return Header{}, nil, newMalformedError("format version is %d, expected %d", encoded[len(magic)], formatVersion)
	case computeHash(encoded) != [16]byte(encoded[hashOffset:]):
		return Header{}, nil, newMalformedError("content does not match hash %x", encoded[hashOffset:fieldsOffset])
	}
	fields, rest := encoded[fieldsOffset:], encoded[fieldsOffset+fixedFieldsSize:]
	flags, hostLength := fields[52], int(fields[53])
	if flags&^(uncoveredFlag|finalFlag) != 0 || hostLength > len(rest) {
		return Header{}, nil, newMalformedError("invalid flags %#x or host length %d", flags, hostLength)
	}
	readField := func(index int) uint64 { return binary.LittleEndian.Uint64(fields[8*index:]) }
	header := Header{
		Host:        string(rest[:hostLength]),
		Epoch:       readField(0),
		Sequence:    readField(1),
		Range:       timeline.Range{Start: int64(readField(2)), End: int64(readField(3))},
		DropCount:   readField(4),
		ClockStep:   int64(readField(5)),
		PacketCount: binary.LittleEndian.Uint32(fields[48:]),
		Uncovered:   flags&uncoveredFlag != 0,
		Final:       flags&finalFlag != 0,
		Hash:        [16]byte(encoded[hashOffset:]),
	}
	return header, rest[hostLength:], header.validateFields()
}

func (h *Header) validateFields() error {
	switch {
	case h.Host == "" || len(h.Host) > MaxHostLength:
		return newMalformedError("host name has %d bytes, expected 1 to %d", len(h.Host), MaxHostLength)
	case h.Range.Start < 0 || h.Range.IsEmpty():
		return newMalformedError("range [%d, %d) is empty or negative", h.Range.Start, h.Range.End)
	case h.PacketCount > MaxDecodedSize/packetOverhead:
		return newMalformedError("packet count %d exceeds the limit of %d", h.PacketCount, MaxDecodedSize/packetOverhead)
	case h.Uncovered && h.PacketCount > 0:
		return newMalformedError("an uncovered range has %d packets", h.PacketCount)
	}
	return nil
}
