package protocol

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// MaxProtobufFieldCount is the number of fields of a message type. The responses of all methods share those of OK.
	MaxProtobufFieldCount = 64
	// MaxProtobufFieldDepth is the nesting up to which scalars are fields.
	MaxProtobufFieldDepth = 3
)

// grpcNames gives names to the types and the fields of all grpc protocols of a description.
type grpcNames struct {
	owners map[string][]protoreflect.FullName // the methods that each candidate for a name can stand for
	fields map[string]map[string]Field        // by the names of the type and the field
}

func newGRPCNames(methods []protoreflect.MethodDescriptor) *grpcNames {
	names := &grpcNames{owners: map[string][]protoreflect.FullName{}, fields: map[string]map[string]Field{}}
	for _, method := range methods {
		for _, name := range listCallNames(method) {
			if !slices.Contains(names.owners[name], method.FullName()) {
				names.owners[name] = append(names.owners[name], method.FullName())
			}
		}
	}
	return names
}

// listCallNames returns the candidates for the name of method, the shortest first.
func listCallNames(method protoreflect.MethodDescriptor) []string {
	return []string{string(method.Name()), fmt.Sprint(method.Parent().Name(), ".", method.Name()), string(method.FullName())}
}

func (n *grpcNames) getCallName(method protoreflect.MethodDescriptor) string {
	for _, name := range listCallNames(method) {
		if len(n.owners[name]) == 1 && !slices.Contains(GRPCStatuses, name) && name != GRPCError {
			return name
		}
	}
	return string(method.FullName())
}

// addField adds field to message, unless its type is full. If that has another field of its name, qualifier precedes the name.
func (n *grpcNames) addField(message *Message, field Field, qualifier string) {
	if n.fields[message.Name] == nil {
		n.fields[message.Name] = map[string]Field{}
	}
	known := n.fields[message.Name]
	other, exists := known[field.Name]
	if exists && (other.Signed != field.Signed || other.String != field.String || !maps.Equal(other.Values, field.Values)) {
		field.Name = qualifier + "." + field.Name
		_, exists = known[field.Name]
	}
	if exists || len(known) < MaxProtobufFieldCount {
		known[field.Name], message.Fields = field, append(message.Fields, field)
	}
}

// describeMethods sets the Messages, Methods and Schemas of p.
func describeMethods(p *Protocol, methods []protoreflect.MethodDescriptor, names *grpcNames) {
	addMessage := func(name, kind string) int {
		p.Messages = append(p.Messages, Message{Name: name, KindName: kind})
		return len(p.Messages) - 1
	}
	for code, name := range append(slices.Clone(GRPCStatuses), GRPCError) {
		p.Messages[addMessage(name, "reply")].Failure = code > 0
	}
	schemas := map[protoreflect.FullName]int{}
	for _, method := range methods {
		name := names.getCallName(method)
		described := Method{
			Path: fmt.Sprint("/", method.Parent().FullName(), "/", method.Name()), Call: addMessage(name, "call"),
			Request:  Payload{Schema: p.addSchema(method.Input(), schemas), IsStream: method.IsStreamingClient()},
			Response: Payload{Schema: p.addSchema(method.Output(), schemas), IsStream: method.IsStreamingServer()},
		}
		if described.Request.Message = described.Call; described.Request.IsStream {
			described.Request.Message = addMessage(name+".Request", "event")
		}
		if described.Response.IsStream {
			described.Response.Message = addMessage(name+".Response", "event")
		} else {
			described.Response.Message = addMessage(GRPCStatuses[0], "reply")
		}
		p.Methods = append(p.Methods, described)
	}
	for depth := range MaxProtobufFieldDepth { // so that a full type lacks the deepest fields
		for i, method := range methods {
			for side, payload := range []Payload{p.Methods[i].Request, p.Methods[i].Response} {
				budget := MaxProtobufFieldCount * MaxProtobufFieldCount
				visitScalars([]protoreflect.MessageDescriptor{method.Input(), method.Output()}[side], Field{}, depth, &budget, func(field Field) {
					names.addField(&p.Messages[payload.Message], field, p.Messages[p.Methods[i].Call].Name)
				})
			}
		}
	}
}

// addSchema returns the index of message in p.Schemas, to which it adds the types that indexes lacks.
func (p *Protocol) addSchema(message protoreflect.MessageDescriptor, indexes map[protoreflect.FullName]int) int {
	index, exists := indexes[message.FullName()]
	if exists {
		return index
	}
	index = len(p.Schemas)
	indexes[message.FullName()], p.Schemas = index, append(p.Schemas, Schema{})
	for i := range message.Fields().Len() {
		field := message.Fields().Get(i)
		described := SchemaField{
			Number: int32(field.Number()), Kind: field.Kind().String(), IsRepeated: field.Cardinality() == protoreflect.Repeated,
			HasPresence: field.HasPresence(),
		}
		if field.Kind() == protoreflect.MessageKind {
			described.Schema = p.addSchema(field.Message(), indexes)
		}
		p.Schemas[index].Fields = append(p.Schemas[index].Fields, described)
	}
	return index
}

// visitScalars calls visit with the singular scalars that lie depth messages below message, which is the field outer. Each field
// that it passes decrements budget, and it ends at 0.
func visitScalars(message protoreflect.MessageDescriptor, outer Field, depth int, budget *int, visit func(Field)) {
	for i := 0; i < message.Fields().Len() && *budget > 0; i++ {
		*budget--
		source := message.Fields().Get(i)
		field := Field{
			Name: strings.TrimPrefix(outer.Name+"."+string(source.Name()), "."), Protobuf: append(slices.Clone(outer.Protobuf), int32(source.Number())),
		}
		switch {
		case source.Cardinality() == protoreflect.Repeated:
		case depth > 0 && source.Kind() == protoreflect.MessageKind:
			visitScalars(source.Message(), field, depth-1, budget, visit)
		case depth == 0 && source.Message() == nil:
			visit(describeScalar(field, source))
		}
	}
}

// describeScalar returns field with the type of source.
func describeScalar(field Field, source protoreflect.FieldDescriptor) Field {
	switch source.Kind() {
	case protoreflect.BoolKind:
		field.Values = map[string]string{"0": "false", "1": "true"}
	case protoreflect.EnumKind:
		field.Signed, field.Values = true, map[string]string{}
		isUsed := map[string]bool{} // value names must differ in more than their letter case
		for i := range source.Enum().Values().Len() {
			value := source.Enum().Values().Get(i)
			key, name := strconv.Itoa(int(value.Number())), string(value.Name())
			if field.Values[key] == "" && !isUsed[strings.ToLower(name)] {
				field.Values[key], isUsed[strings.ToLower(name)] = name, true
			}
		}
	case protoreflect.StringKind, protoreflect.BytesKind, protoreflect.FloatKind, protoreflect.DoubleKind:
		field.String = true
	case protoreflect.Uint32Kind, protoreflect.Uint64Kind, protoreflect.Fixed32Kind, protoreflect.Fixed64Kind:
	default:
		field.Signed = true
	}
	return field
}
