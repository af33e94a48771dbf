package protocol

import (
	"slices"
	"strconv"

	"kilntrace/internal/model/wire"
)

// Load derives the Messages, Methods and Schemas of a grpc protocol from its .proto files, so a model does not need those.

// GRPCStatuses holds the name of each status code, which is that of its reply.
var GRPCStatuses = []string{
	"OK", "Cancelled", "Unknown", "InvalidArgument", "DeadlineExceeded", "NotFound", "AlreadyExists", "PermissionDenied", "ResourceExhausted",
	"FailedPrecondition", "Aborted", "OutOfRange", "Unimplemented", "Internal", "Unavailable", "DataLoss", "Unauthenticated",
}

// GRPCError is the name of a failure reply whose status the capture does not show.
const GRPCError = "Error"

// Method is an RPC of a grpc protocol.
type Method struct {
	Path     string  `json:"path"` // such as /routes.Planner/SetRoute
	Call     int     `json:"call"` // index into Protocol.Messages
	Request  Payload `json:"request"`
	Response Payload `json:"response"`
	// Clients and Servers hold the classes that the model shows to call and to handle it.
	Clients []string `json:"clients,omitempty"`
	Servers []string `json:"servers,omitempty"`
}

// Payload is what one side of a Method sends.
type Payload struct {
	Schema   int  `json:"schema"`  // index into Protocol.Schemas
	Message  int  `json:"message"` // index into Protocol.Messages of the call, the reply or the event that has its fields
	IsStream bool `json:"stream,omitempty"`
}

// Schema is a protobuf message type.
type Schema struct {
	Fields []SchemaField `json:"fields,omitempty"`
}

// SchemaField is a field of a Schema.
type SchemaField struct {
	Number     int32  `json:"number"`
	Kind       string `json:"kind"`             // as protoreflect.Kind spells it
	Schema     int    `json:"schema,omitempty"` // of a message
	IsRepeated bool   `json:"repeated,omitempty"`
	// HasPresence says that an omitted value is absent. Otherwise it is zero.
	HasPresence bool `json:"presence,omitempty"`
}

func (r *resolver) resolveGRPC(p *Protocol, path string) messageResolver {
	r.Require(p.Transport == wire.TCP, path+".transport", "codec grpc requires transport tcp")
	isSchema := func(index int) bool { return index >= 0 && index < len(p.Schemas) }
	isMessage := func(index int) bool { return index >= 0 && index < len(p.Messages) }
	for _, method := range p.Methods {
		r.Require(isMessage(method.Call) && isMessage(method.Request.Message) && isMessage(method.Response.Message) &&
			isSchema(method.Request.Schema) && isSchema(method.Response.Schema), path, "method %q has an index out of range", method.Path)
	}
	for _, schema := range p.Schemas {
		for _, field := range schema.Fields {
			r.Require(isSchema(field.Schema), path, "field %d of a schema has an index out of range", field.Number)
		}
	}
	for _, name := range append(slices.Clone(GRPCStatuses), GRPCError) {
		r.Require(p.HasType(name), path, "protocol %q lacks the reply %s", p.Name, name)
	}
	return func(message *Message, _ string) {
		message.IsWildcard, message.IsStreamed = message.Name == GRPCError, message.Kind == wire.KindEvent
	}
}

// FindMessage returns the first message of p with name, or nil.
func (p *Protocol) FindMessage(name string) *Message {
	if index := slices.IndexFunc(p.Messages, func(message Message) bool { return message.Name == name }); index >= 0 {
		return &p.Messages[index]
	}
	return nil
}

// ParseGRPCStatus returns the index into GRPCStatuses of the decimal code in text.
func ParseGRPCStatus(text string) (code int, valid bool) {
	number, err := strconv.ParseUint(text, 10, 8)
	return int(number), err == nil && int(number) < len(GRPCStatuses)
}

// WithUsage returns a copy of d whose methods have the sorted classes that clients and servers hold by call type. They tell
// which methods are probable on a port, if a capture lacks the name of one.
func (d *Description) WithUsage(clients, servers map[string][]string) *Description {
	copied := &Description{Protocols: slices.Clone(d.Protocols), types: d.types}
	for i := range copied.Protocols {
		p := &copied.Protocols[i]
		p.Methods = slices.Clone(p.Methods)
		for j := range p.Methods {
			name := p.Messages[p.Methods[j].Call].Name
			p.Methods[j].Clients = slices.Compact(slices.Sorted(slices.Values(clients[name])))
			p.Methods[j].Servers = slices.Compact(slices.Sorted(slices.Values(servers[name])))
		}
	}
	return copied
}
