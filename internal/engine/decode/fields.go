package decode

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"strings"

	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// readInteger returns the unsigned integer of at most 8 bytes in data.
func readInteger(data []byte, isLittleEndian bool) (number uint64) {
	for i, value := range data {
		if isLittleEndian {
			number |= uint64(value) << (8 * i)
		} else {
			number = number<<8 | uint64(value)
		}
	}
	return number
}

// wordSize is the number of bytes that headerField loads at once.
const wordSize = 8

// headerField is readInteger for one field of every message, compiled to one load, a shift and a mask.
type headerField struct {
	wordOffset     int
	mask           uint64
	shift          uint8
	isLittleEndian bool
}

func newHeaderField(field protocol.HeaderField, isLittleEndian bool) headerField {
	wordOffset := max(0, field.Offset+field.Size-wordSize)
	lowerByteCount := field.Offset - wordOffset
	if !isLittleEndian {
		lowerByteCount = wordSize - lowerByteCount - field.Size
	}
	return headerField{wordOffset, 1<<(8*field.Size) - 1, uint8(8 * lowerByteCount), isLittleEndian}
}

// readValue returns the value of f in header, or 0 if the protocol lacks the field.
func (f *headerField) readValue(header []byte) uint64 {
	var word [wordSize]byte
	if len(header) >= wordSize {
		word = [wordSize]byte(header[f.wordOffset:])
	} else {
		copy(word[:], header)
	}
	value := binary.LittleEndian.Uint64(word[:])
	if !f.isLittleEndian {
		value = bits.ReverseBytes64(value)
	}
	return value >> (f.shift % 64) & f.mask
}

// readFixedFields returns the values of fields at fixed offsets in data. One beyond data is absent.
func (c *connectionDecoder) readFixedFields(message *protocol.Message, data []byte, isLittleEndian bool) []wire.Value {
	values := c.allocateFields(message)
	for i := range message.Fields {
		if field := &message.Fields[i]; *field.Offset+field.Size <= len(data) {
			values[field.Index] = readFixedField(field, data[*field.Offset:][:field.Size], isLittleEndian)
		}
	}
	return values
}

func readFixedField(field *protocol.Field, data []byte, isLittleEndian bool) wire.Value {
	if field.String {
		text, _, _ := bytes.Cut(data, []byte{0})
		return newTextValue(string(bytes.TrimRight(text, " ")))
	}
	number, width := readInteger(data, isLittleEndian), 8*field.Size
	if field.Bits != nil {
		number, width = number>>field.Bits.Offset, field.Bits.Size
	}
	unused := 64 - width
	if field.Signed {
		return wire.NewNumberValue(uint64(int64(number<<unused) >> unused))
	}
	return wire.NewNumberValue(number << unused >> unused)
}

// newTextValue replaces invalid UTF-8, so that the value is the same after a JSON round trip.
func newTextValue(text string) wire.Value {
	return wire.NewTextValue(strings.ToValidUTF8(text, "\uFFFD"))
}
