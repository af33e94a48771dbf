package dissect

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// ReadInteger returns the unsigned integer of at most 8 bytes in data.
func ReadInteger(data []byte, isLittleEndian bool) (number uint64) {
	for i, value := range data {
		if isLittleEndian {
			number |= uint64(value) << (8 * i)
		} else {
			number = number<<8 | uint64(value)
		}
	}
	return number
}

// WordSize is the number of bytes that IntegerField loads at once.
const WordSize = 8

// IntegerField is ReadInteger for one field of every message, compiled to one load, a shift and a mask.
type IntegerField struct {
	wordOffset     int
	mask           uint64
	shift          uint8
	isLittleEndian bool
}

// NewIntegerField compiles field.
func NewIntegerField(field protocol.HeaderField, isLittleEndian bool) IntegerField {
	wordOffset := max(0, field.Offset+field.Size-WordSize)
	lowerByteCount := field.Offset - wordOffset
	if !isLittleEndian {
		lowerByteCount = WordSize - lowerByteCount - field.Size
	}
	return IntegerField{
		wordOffset:     wordOffset,
		mask:           1<<(8*field.Size) - 1,
		shift:          uint8(8 * lowerByteCount),
		isLittleEndian: isLittleEndian,
	}
}

// ReadValue returns the value of f in header, or 0 if the protocol lacks the field.
func (f *IntegerField) ReadValue(header []byte) uint64 {
	var value uint64
	if len(header) >= WordSize {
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

// Layout is a protocol.Message with fields at fixed offsets, compiled for decoding.
type Layout struct {
	Type       wire.TypeIndex
	Kind       wire.Kind
	isFailure  bool       // whatever its values
	ValueCount int        // of its type
	failing    *wire.Type // its type, if a value can make it a failure
	fields     []fixedField
}

// fixedField is a compiled protocol.Field.
type fixedField struct {
	integer    IntegerField
	start, end int    // of its bytes
	index      int    // into wire.Type.Fields
	signBit    uint64 // 0 if it is unsigned
	isText     bool
}

// NewLayout compiles message, whose type is described.
func NewLayout(message *protocol.Message, described *wire.Type, isLittleEndian bool) *Layout {
	layout := &Layout{Type: message.Type, Kind: message.Kind, isFailure: described.Failure, ValueCount: len(described.Fields)}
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
	compiled.integer = NewIntegerField(protocol.HeaderField{Offset: *field.Offset, Size: field.Size}, isLittleEndian)
	if field.Bits != nil {
		compiled.integer.shift += uint8(field.Bits.Offset)
		compiled.integer.mask = 1<<field.Bits.Size - 1
	}
	if field.Signed {
		compiled.signBit = compiled.integer.mask>>1 + 1
	}
	return compiled
}

// isWide reports whether f has more than 256 values.
func (f fixedField) isWide() bool {
	return f.end-f.start > 1 && (f.isText || f.integer.mask > math.MaxUint8)
}

// IsWideField reports whether the field at index of the type has more than 256 values.
func (layout *Layout) IsWideField(index int) bool {
	return slices.ContainsFunc(layout.fields, func(field fixedField) bool { return field.index == index && field.isWide() })
}

// HasWideField reports whether IsWideField holds for any field.
func (layout *Layout) HasWideField() bool {
	return slices.ContainsFunc(layout.fields, fixedField.isWide)
}

// ReadMessage gives event the type of layout, and the values of the fields that lie within data.
func (o *Output) ReadMessage(event *wire.Event, layout *Layout, data []byte) {
	event.Kind = layout.Kind
	event.Type, event.Failure = layout.Type, layout.isFailure
	layout.ReadFields(event, o.AllocateValues(layout.ValueCount), data)
	ClearLostContent(event)
}

// ClearLostContent removes the type and the fields of event if it is Lost, and records whether they show a failure.
func ClearLostContent(event *wire.Event) {
	if event.Origin != wire.Lost {
		return
	}
	if event.Failure {
		event.MarkLostFailure(event.Type)
	}
	event.Type, event.Failure, event.Fields = wire.UnknownType, false, nil
}

// ReadFields gives event values, which are absent, as its fields, and sets those that lie within data.
func (layout *Layout) ReadFields(event *wire.Event, values []wire.Value, data []byte) {
	for i := range layout.fields {
		field := &layout.fields[i]
		switch value := &values[field.index]; {
		case field.end > len(data):
		case field.isText:
			text, _, _ := bytes.Cut(data[field.start:field.end], []byte{0})
			*value = wire.NewTextValue(string(bytes.TrimRight(text, " ")))
		default:
			value.Number = (field.integer.ReadValue(data) ^ field.signBit) - field.signBit
			value.Present = true
		}
	}
	event.Fields = values
	if layout.failing != nil {
		event.Failure = layout.failing.IsFailure(values)
	}
}
