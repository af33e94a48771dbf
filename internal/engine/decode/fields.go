package decode

import (
	"bytes"
	"encoding/binary"
	"math/bits"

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
	return headerField{
		wordOffset:     wordOffset,
		mask:           1<<(8*field.Size) - 1,
		shift:          uint8(8 * lowerByteCount),
		isLittleEndian: isLittleEndian,
	}
}

// readValue returns the value of f in header, or 0 if the protocol lacks the field.
func (f *headerField) readValue(header []byte) uint64 {
	var value uint64
	if len(header) >= wordSize {
		value = binary.LittleEndian.Uint64(header[f.wordOffset:])
	} else {
		for i, next := range header {
			value |= uint64(next) << (8 * i)
		}
	}
	if !f.isLittleEndian {
		value = bits.ReverseBytes64(value)
	}
	return value >> (f.shift % 64) & f.mask
}

// messageLayout is a protocol.Message with fields at fixed offsets, compiled for decoding.
type messageLayout struct {
	typeIndex  wire.TypeIndex
	kind       wire.Kind
	isFailure  bool       // whatever its values
	valueCount int        // of its type
	failing    *wire.Type // its type, if a value can make it a failure
	fields     []fixedField
}

// fixedField is a compiled protocol.Field.
type fixedField struct {
	integer    headerField
	start, end int    // of its bytes
	index      int    // into wire.Type.Fields
	signBit    uint64 // 0 if it is unsigned
	isText     bool
}

func newMessageLayout(message *protocol.Message, described *wire.Type, isLittleEndian bool) *messageLayout {
	layout := &messageLayout{typeIndex: message.Type, kind: message.Kind, isFailure: described.Failure, valueCount: len(described.Fields)}
	for _, field := range message.Fields {
		if len(field.FailureValues) > 0 {
			layout.failing = described
		}
		layout.fields = append(layout.fields, newFixedField(&field, isLittleEndian))
	}
	return layout
}

func newFixedField(field *protocol.Field, isLittleEndian bool) fixedField {
	compiled := fixedField{start: *field.Offset, end: *field.Offset + field.Size, index: field.Index, isText: field.String}
	if field.String {
		return compiled
	}
	compiled.integer = newHeaderField(protocol.HeaderField{Offset: *field.Offset, Size: field.Size}, isLittleEndian)
	if field.Bits != nil {
		compiled.integer.shift += uint8(field.Bits.Offset)
		compiled.integer.mask = 1<<field.Bits.Size - 1
	}
	if field.Signed {
		compiled.signBit = compiled.integer.mask>>1 + 1
	}
	return compiled
}

// readMessage gives event the type of layout, and the values of the fields that lie within data.
func (c *connectionDecoder) readMessage(event *wire.Event, layout *messageLayout, data []byte) {
	event.Kind = layout.kind
	event.Type, event.Failure = layout.typeIndex, layout.isFailure
	layout.readFields(event, c.allocateValues(layout.valueCount), data)
	clearLostContent(event)
}

// clearLostContent removes the type and the fields of event if it is Lost, and records whether they show a failure.
func clearLostContent(event *wire.Event) {
	if event.Origin != wire.Lost {
		return
	}
	if event.Failure {
		event.MarkLostFailure(event.Type)
	}
	event.Type, event.Failure, event.Fields = wire.UnknownType, false, nil
}

// readFields gives event values, which are absent, as its fields, and sets those that lie within data.
func (layout *messageLayout) readFields(event *wire.Event, values []wire.Value, data []byte) {
	for i := range layout.fields {
		field := &layout.fields[i]
		switch value := &values[field.index]; {
		case field.end > len(data):
		case field.isText:
			text, _, _ := bytes.Cut(data[field.start:field.end], []byte{0})
			*value = wire.NewTextValue(string(bytes.TrimRight(text, " ")))
		default:
			value.Number = (field.integer.readValue(data) ^ field.signBit) - field.signBit
			value.Present = true
		}
	}
	event.Fields = values
	if layout.failing != nil {
		event.Failure = layout.failing.IsFailure(values)
	}
}
