package protocol

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/interval"
	"kilntrace/internal/model/wire"
)

// resolver validates a Description, normalizes letter case and fills in the derived fields.
type resolver struct {
	input.Validator
	description *Description
	typeByName  map[string]wire.TypeIndex
}

func resolveDescription(description *Description) *input.Validator {
	r := &resolver{description: description, typeByName: map[string]wire.TypeIndex{}}
	r.Require(len(description.Protocols) > 0, "$.protocols", "protocols is empty")
	for i := range description.Protocols {
		r.resolveProtocol(&description.Protocols[i], description.Protocols[:i], fmt.Sprintf("$.protocols[%d]", i))
	}
	return &r.Validator
}

func (r *resolver) resolveProtocol(p *Protocol, earlier []Protocol, path string) {
	var valid bool
	var err error
	p.Codec, p.TransportName = strings.ToLower(p.Codec), strings.ToLower(p.TransportName)
	p.Transport, valid = wire.ParseTransport(p.TransportName)
	p.PortRanges, err = interval.ParseRanges(p.Ports, interval.Range{First: 1, Last: 65535})
	r.Require(p.Name != "", path, "protocol has no name")
	r.Require(valid, path+".transport", "transport %q of protocol %q is not tcp or udp", p.TransportName, p.Name)
	r.Require(len(p.Ports) > 0, path, "protocol %q has no ports", p.Name)
	r.Require(err == nil, path+".ports", "port %v", err)
	r.Require(len(p.Messages) > 0, path, "protocol %q has no messages", p.Name)
	for _, other := range earlier {
		sharesPort := other.Transport == p.Transport && slices.ContainsFunc(p.PortRanges, other.PortRanges.Overlaps)
		r.Require(other.Name != p.Name, path, "duplicate protocol name %q", p.Name)
		r.Require(!sharesPort, path+".ports", "ports of protocol %q overlap those of protocol %q", p.Name, other.Name)
	}
	resolveEncoding := r.resolveCodec(p, path)
	for i := 0; i < len(p.Messages) && r.Err() == nil; i++ {
		message := &p.Messages[i]
		messagePath := fmt.Sprintf("%s.messages[%d]", path, i)
		r.resolveKind(message, messagePath)
		resolveEncoding(message, messagePath)
		r.resolveType(message, p.Codec == HTTP1, messagePath)
	}
}

// messageResolver validates the codec-specific keys of the message at path.
type messageResolver func(message *Message, path string)

// resolveCodec validates the codec-specific keys of p. It returns nil if the codec is unknown.
func (r *resolver) resolveCodec(p *Protocol, path string) messageResolver {
	resolveKeys := map[string]func(*Protocol, string) messageResolver{
		Binary: r.resolveBinary,
		GRPC:   r.resolveGRPC,
		HTTP1:  r.resolveHTTP1,
		Opaque: r.resolveOpaque,
		RaSTA:  r.resolveRaSTA,
	}[p.Codec]
	if !r.Require(resolveKeys != nil, path+".codec", "codec %q of protocol %q is not binary, grpc, http1, opaque or rasta", p.Codec, p.Name) {
		return nil
	}
	r.Require(p.Codec == Binary || p.ByteOrder == "" && p.Magic == nil && p.HeaderSize == 0 && p.Header == nil,
		path, "protocol %q: byte_order, magic, header_size and header apply only to codec binary", p.Name)
	r.Require(p.Codec == RaSTA || p.CheckCode == "" && p.SafetyCodeSize == nil && p.TypeByteOrder == "",
		path, "protocol %q: check_code, safety_code_size and type_byte_order apply only to codec rasta", p.Name)
	r.Require(p.Codec == GRPC || len(p.ProtoFiles)+len(p.ImportPaths) == 0,
		path, "protocol %q: proto_files and import_paths apply only to codec grpc", p.Name)
	return resolveKeys(p, path)
}

func (r *resolver) resolveKind(message *Message, path string) {
	message.KindName = strings.ToLower(message.KindName)
	err := message.Kind.UnmarshalText([]byte(message.KindName))
	r.Require(message.Name != "", path, "message has no name")
	r.Require(err == nil && message.Kind != wire.UnknownKind && message.Kind != wire.KindTimer,
		path+".kind", "kind %q of message %q is not call, reply or event", message.KindName, message.Name)
}

// resolveType merges message into the type with its name. If allText is set, every field is text.
func (r *resolver) resolveType(message *Message, allText bool, path string) {
	index, exists := r.typeByName[message.Name]
	if !exists {
		index = wire.TypeIndex(len(r.description.types))
		r.typeByName[message.Name] = index
		r.description.types = append(r.description.types, wire.Type{
			Name: message.Name, Kind: message.Kind, Failure: message.Failure, IsWildcard: message.IsWildcard, IsStreamed: message.IsStreamed,
		})
	}
	message.Type = index
	messageType := &r.description.types[index]
	r.Require(messageType.Kind == message.Kind && messageType.Failure == message.Failure,
		path, "message %q differs in kind or failure from an earlier message with that name", message.Name)
	names := map[string]bool{}
	for i := range message.Fields {
		field := &message.Fields[i]
		fieldPath := formatFieldPath(path, i)
		r.Require(field.Name != "", fieldPath, "a field of message %q has no name", message.Name)
		r.Require(!names[field.Name], fieldPath, "duplicate field %q in message %q", field.Name, message.Name)
		names[field.Name] = true
		described := r.describeField(field, allText, fieldPath)
		field.Index = messageType.FindField(field.Name)
		if field.Index < 0 {
			field.Index = len(messageType.Fields)
			messageType.Fields = append(messageType.Fields, described)
		}
		r.Require(areFieldsEqual(messageType.Fields[field.Index], described),
			fieldPath, "field %q differs in type or values from that of an earlier message %q", field.Name, message.Name)
	}
}

func formatFieldPath(messagePath string, index int) string {
	return fmt.Sprintf("%s.fields[%d]", messagePath, index)
}

func areFieldsEqual(a, b wire.Field) bool {
	return a.Signed == b.Signed && a.Text == b.Text && maps.Equal(a.ValueNames, b.ValueNames) &&
		slices.Equal(a.FailureValues, b.FailureValues)
}

func (r *resolver) describeField(field *Field, isText bool, path string) wire.Field {
	described := wire.Field{Name: field.Name, Signed: field.Signed, Text: isText || field.String}
	if len(field.Values) > 0 {
		r.Require(!described.Text, path, "text field %q cannot have values", field.Name)
		described.ValueNames = map[uint64]string{}
	}
	names := map[string]bool{}
	for _, key := range slices.Sorted(maps.Keys(field.Values)) {
		number, valid := wire.ParseInteger(key)
		name := field.Values[key]
		r.Require(valid && described.ValueNames[number] == "", path,
			"key %q in the values of field %q is not a distinct integer", key, field.Name)
		r.Require(name != "" && !names[strings.ToLower(name)], path, "value name %q of field %q is empty or duplicate", name, field.Name)
		described.ValueNames[number], names[strings.ToLower(name)] = name, true
	}
	for _, text := range field.FailureValues {
		value, err := described.ParseValue(text)
		r.Require(err == nil, path, "failure_values: %v", err)
		described.FailureValues = append(described.FailureValues, value.Number)
	}
	return described
}
