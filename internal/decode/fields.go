package decode

import (
	"bytes"
	"strings"

	"kilntrace/internal/protocol"
	"kilntrace/internal/wire"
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
