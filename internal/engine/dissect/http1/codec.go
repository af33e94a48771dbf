// Package http1 decodes HTTP/1.0 and HTTP/1.1.
package http1

import (
	"slices"
	"strings"

	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// Codec implements dissect.Codec. The CallID of a message is the client's port and the sequence number of the request.
type Codec struct {
	dissect.Environment
	described     *protocol.Protocol
	hasJSONFields bool
}

// NewCodec returns the codec of described.
func NewCodec(described *protocol.Protocol, environment dissect.Environment) *Codec {
	hasJSONField := func(message protocol.Message) bool {
		return slices.ContainsFunc(message.Fields, func(field protocol.Field) bool { return field.JSON != "" })
	}
	return &Codec{environment, described, slices.ContainsFunc(described.Messages, hasJSONField)}
}

// GetTraits implements dissect.Codec.
func (c *Codec) GetTraits() dissect.Traits {
	return dissect.Traits{JudgeSender: judgeSender, HasRoles: true, HasTurns: true, HasBodies: true, MinMessageSize: len("HTTP/1.1 200\n\n")}
}

// NewMachine implements dissect.Codec.
func (c *Codec) NewMachine() dissect.Machine { return &machine{Codec: c} }

// matchRequestLine returns the described call whose request line starts payload, or nil.
func (c *Codec) matchRequestLine(payload []byte) *protocol.Message {
	var request head
	if request.parseStartLine(payload, true) == 0 {
		return nil
	}
	message, _ := c.described.MatchRequest(string(request.method), string(request.target))
	return message
}

// RecognizePayload implements dissect.Recognizer. On another port, the path must be specific enough to exclude another service.
func (c *Codec) RecognizePayload(payload []byte, isOnPort bool) bool {
	message := c.matchRequestLine(payload)
	isLiteral := func(segment string) bool { return segment != "" && segment[0] != '{' }
	return message != nil && (isOnPort || slices.ContainsFunc(strings.Split(message.Path, "/"), isLiteral))
}

// NameUnknownComponent implements dissect.Recognizer.
func (c *Codec) NameUnknownComponent(payload []byte, destination wire.Endpoint) string {
	if c.matchRequestLine(payload) == nil {
		return ""
	}
	return c.DescribePort(destination)
}

// DescribeWrongOption implements dissect.Recognizer.
func (c *Codec) DescribeWrongOption([]byte) string { return "" }

// IsCutHarmless implements dissect.Recognizer.
func (c *Codec) IsCutHarmless([]byte, int) bool { return false }
