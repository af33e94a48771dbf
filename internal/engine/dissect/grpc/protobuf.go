package grpc

import (
	"encoding/hex"
	"math"
	"slices"
	"strconv"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// MaxTextSize is the size in bytes up to which a string or bytes value is a field. Longer ones are content, and no identifiers.
const MaxTextSize = 256

// schema is a compiled protocol.Schema.
type schema struct{ fields []schemaField }

type schemaField struct {
	protocol.SchemaField
	kind     protoreflect.Kind
	wireType protowire.Type
	nested   *schema // of a message
}

func compileSchemas(described []protocol.Schema) []schema {
	kinds := map[string]protoreflect.Kind{}
	for kind := protoreflect.DoubleKind; kind <= protoreflect.Sint64Kind; kind++ {
		kinds[kind.String()] = kind
	}
	schemas := make([]schema, len(described))
	for i := range described {
		for _, source := range described[i].Fields {
			field := schemaField{SchemaField: source, kind: kinds[source.Kind]}
			switch field.kind {
			case protoreflect.MessageKind:
				field.wireType, field.nested = protowire.BytesType, &schemas[source.Schema]
			case protoreflect.StringKind, protoreflect.BytesKind:
				field.wireType = protowire.BytesType
			case protoreflect.Fixed32Kind, protoreflect.Sfixed32Kind, protoreflect.FloatKind:
				field.wireType = protowire.Fixed32Type
			case protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind, protoreflect.DoubleKind:
				field.wireType = protowire.Fixed64Type
			case protoreflect.GroupKind:
				field.wireType = protowire.StartGroupType
			}
			schemas[i].fields = append(schemas[i].fields, field)
		}
	}
	return schemas
}

// findField returns the index of the field with number, or -1.
func (s *schema) findField(number protowire.Number) int {
	if index := int(number) - 1; index >= 0 && index < len(s.fields) && s.fields[index].Number == int32(number) {
		return index
	}
	return slices.IndexFunc(s.fields, func(field schemaField) bool { return field.Number == int32(number) })
}

// record is an encoded field.
type record struct {
	number   protowire.Number
	wireType protowire.Type
	integer  uint64
	data     []byte
}

// cutRecord removes the first field from data. It returns false if that is malformed or cut.
func cutRecord(data []byte) (r record, rest []byte, isValid bool) {
	var size int
	if r.number, r.wireType, size = protowire.ConsumeTag(data); size < 0 {
		return r, nil, false
	}
	switch data = data[size:]; r.wireType {
	case protowire.VarintType:
		r.integer, size = protowire.ConsumeVarint(data)
	case protowire.Fixed64Type:
		r.integer, size = protowire.ConsumeFixed64(data)
	case protowire.Fixed32Type:
		var value uint32
		value, size = protowire.ConsumeFixed32(data)
		r.integer = uint64(value)
	case protowire.BytesType:
		r.data, size = protowire.ConsumeBytes(data)
	default:
		size = protowire.ConsumeFieldValue(r.number, r.wireType, data)
	}
	return r, data[max(size, 0):], size >= 0
}

// shapeFit says how well bytes fit a schema. A greater value is worse.
type shapeFit uint8

const (
	exactFit shapeFit = iota
	// extendedFit has a field that the schema lacks, as a later release may send.
	extendedFit
	noFit
)

// measureFit compares data with s, down to depth more levels. present has a bit for each of the first 64 fields of s that data holds.
func (s *schema) measureFit(data []byte, isCut bool, depth int) (fit shapeFit, present uint64) {
	for fit = exactFit; len(data) > 0 && fit != noFit; {
		r, rest, isValid := cutRecord(data)
		if !isValid && isCut {
			break
		} else if !isValid {
			return noFit, present
		}
		index := s.findField(r.number)
		if data = rest; index < 0 {
			fit = extendedFit
			continue
		}
		switch field := &s.fields[index]; {
		case r.wireType != field.wireType && !(field.IsRepeated && r.wireType == protowire.BytesType),
			field.kind == protoreflect.StringKind && !utf8.Valid(r.data),
			field.kind == protoreflect.BoolKind && r.integer > 1:
			fit = noFit
		case field.nested != nil && depth > 0:
			nestedFit, _ := field.nested.measureFit(r.data, false, depth-1)
			fit = max(fit, nestedFit)
		}
		present |= 1 << index
	}
	return fit, present
}

// layout says which fields of a schema are values of a message type.
type layout struct{ entries []layoutEntry }

type layoutEntry struct {
	*schemaField
	index int     // into wire.Type.Fields, of a scalar
	inner *layout // of a message
}

// newLayout compiles the fields of message, whose payload has the schema root.
func newLayout(message *protocol.Message, root *schema) *layout {
	result := &layout{}
	for _, field := range message.Fields {
		result.addField(root, field.Protobuf[:min(len(field.Protobuf), protocol.MaxProtobufFieldDepth)], field.Index)
	}
	return result
}

// addField adds the scalar at the end of the field numbers of path, unless s has none there.
func (l *layout) addField(s *schema, path []int32, valueIndex int) {
	if len(path) == 0 || s.findField(protowire.Number(path[0])) < 0 {
		return
	}
	field := &s.fields[s.findField(protowire.Number(path[0]))]
	if field.nested == nil {
		l.entries = append(l.entries, layoutEntry{schemaField: field, index: valueIndex})
		return
	}
	index := slices.IndexFunc(l.entries, func(entry layoutEntry) bool { return entry.schemaField == field })
	if index < 0 {
		index, l.entries = len(l.entries), append(l.entries, layoutEntry{schemaField: field, inner: &layout{}})
	}
	l.entries[index].inner.addField(field.nested, path[1:], valueIndex)
}

// readValues sets the values that data holds and, unless it is cut, the zeros that it omits. It returns false if data does not fit l.
func (l *layout) readValues(values []wire.Value, data []byte, isCut bool) bool {
	var present uint64
	for len(data) > 0 {
		r, rest, isValid := cutRecord(data)
		if !isValid {
			return isCut
		}
		data = rest
		for i := range l.entries {
			entry := &l.entries[i]
			switch {
			case entry.Number != int32(r.number):
				continue
			case entry.wireType != r.wireType, entry.inner != nil && !entry.inner.readValues(values, r.data, false):
				return false
			case entry.inner == nil:
				values[entry.index] = convertScalar(entry.kind, r)
			}
			present |= 1 << i
		}
	}
	for i := range l.entries {
		if entry := &l.entries[i]; present&(1<<i) == 0 && !isCut && !entry.HasPresence && entry.inner == nil && !values[entry.index].Present {
			values[entry.index] = convertScalar(entry.kind, record{})
		}
	}
	return true
}

func convertScalar(kind protoreflect.Kind, r record) wire.Value {
	switch {
	case len(r.data) > MaxTextSize:
		return wire.Value{}
	case kind == protoreflect.StringKind:
		return wire.NewTextValue(string(r.data))
	case kind == protoreflect.BytesKind:
		return wire.NewTextValue(hex.EncodeToString(r.data))
	case kind == protoreflect.FloatKind:
		return wire.NewTextValue(strconv.FormatFloat(float64(math.Float32frombits(uint32(r.integer))), 'g', -1, 32))
	case kind == protoreflect.DoubleKind:
		return wire.NewTextValue(strconv.FormatFloat(math.Float64frombits(r.integer), 'g', -1, 64))
	case kind == protoreflect.Sint32Kind || kind == protoreflect.Sint64Kind:
		return wire.NewNumberValue(uint64(protowire.DecodeZigZag(r.integer)))
	case kind == protoreflect.Int32Kind || kind == protoreflect.Sfixed32Kind || kind == protoreflect.EnumKind:
		return wire.NewNumberValue(uint64(int32(r.integer)))
	}
	return wire.NewNumberValue(r.integer)
}
