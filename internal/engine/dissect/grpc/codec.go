// Package grpc decodes gRPC over HTTP/2 without TLS.
//
// A call is the HEADERS frame that opens a stream, and its reply the one that ends it. The names of methods and statuses are
// compressed against earlier headers, which the capture of an old connection lacks. identify.go infers them then.
package grpc

import (
	"bytes"
	"strings"

	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// Codec implements dissect.Codec. The CallID of a message is the client's port and the id of its stream.
type Codec struct {
	dissect.Environment
	described     *protocol.Protocol
	methods       []method
	methodsByPath map[string]*method
	statusTypes   []wire.TypeIndex // by code
	errorType     wire.TypeIndex   // of protocol.GRPCError
	hasStreams    bool             // some method streams its requests or its responses
}

// side is the sender of a frame.
type side uint8

const (
	client side = iota
	server
)

// method is a compiled protocol.Method.
type method struct {
	*protocol.Method
	service  string // with its package
	callType wire.TypeIndex
	formats  [2]payloadFormat // by side
}

// payloadFormat is a compiled protocol.Payload.
type payloadFormat struct {
	schema      *schema
	layout      *layout
	messageType wire.TypeIndex
	isStream    bool
}

// NewCodec returns the codec of described.
func NewCodec(described *protocol.Protocol, environment dissect.Environment) *Codec {
	c := &Codec{
		Environment: environment, described: described, methods: make([]method, len(described.Methods)), methodsByPath: map[string]*method{},
		errorType: described.FindMessage(protocol.GRPCError).Type,
	}
	for _, name := range protocol.GRPCStatuses {
		c.statusTypes = append(c.statusTypes, described.FindMessage(name).Type)
	}
	schemas := compileSchemas(described.Schemas)
	for i := range described.Methods {
		source, compiled := &described.Methods[i], &c.methods[i]
		service, _, _ := strings.Cut(strings.TrimPrefix(source.Path, "/"), "/")
		*compiled = method{Method: source, service: service, callType: described.Messages[source.Call].Type}
		for from, payload := range [...]protocol.Payload{source.Request, source.Response} {
			message, root := &described.Messages[payload.Message], &schemas[payload.Schema]
			compiled.formats[from] = payloadFormat{root, newLayout(message, root), message.Type, payload.IsStream}
			c.hasStreams = c.hasStreams || payload.IsStream
		}
		c.methodsByPath[source.Path] = compiled
	}
	return c
}

// GetTraits implements dissect.Codec.
func (c *Codec) GetTraits() dissect.Traits {
	return dissect.Traits{JudgeSender: JudgeSender, HasRoles: true, HasBodies: true, BacksOff: true, MinMessageSize: minMessageSize}
}

// NewMachine implements dissect.Codec.
func (c *Codec) NewMachine() dissect.Machine { return newMachine(c) }

// RecognizePayload implements dissect.Recognizer. Frames do not show whose they are, so only the port identifies the protocol.
func (c *Codec) RecognizePayload(payload []byte, isOnPort bool) bool {
	_, isFrame := parseFrame(payload, 0)
	return isOnPort && (isFrame || bytes.HasPrefix(payload, clientPreface))
}

// JudgeSender is a dissect.SenderJudge. The header block of a request has the method POST, and that of a response has a status.
func JudgeSender(payload []byte) (isClient, isServer bool) {
	var table headerTable
	for f, content, rest, found := cutFrame(payload); found; f, content, rest, found = cutFrame(rest) {
		if f.kind != headersFrame {
			continue
		}
		table.decodeBlock(content) // the block may continue in another frame
		for _, field := range table.fields {
			if isPOST := field.name == methodName && field.value.decodeText() == "POST"; isPOST || field.name == httpStatusName {
				return isPOST, !isPOST
			}
		}
	}
	return bytes.HasPrefix(payload, clientPreface), false
}

// NameUnknownComponent implements dissect.Recognizer.
func (c *Codec) NameUnknownComponent(payload []byte, destination wire.Endpoint) string {
	if !c.RecognizePayload(payload, c.described.PortRanges.Contains(destination.Port())) {
		return ""
	}
	return c.DescribePort(destination)
}

// DescribeWrongOption implements dissect.Recognizer.
func (c *Codec) DescribeWrongOption([]byte) string { return "" }

// IsCutHarmless implements dissect.Recognizer.
func (c *Codec) IsCutHarmless([]byte, int) bool { return false }
