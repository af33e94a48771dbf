// Package opaque derives calls and replies from the direction, size and time of TCP segments, for any protocol in which a client
// sends requests and a server answers them.
package opaque

import (
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// Codec implements dissect.Codec. The CallID of a message is the client's port and the sequence number of the call.
type Codec struct {
	dissect.Environment
	described           *protocol.Protocol
	callType, replyType wire.TypeIndex
}

// NewCodec returns the codec of described.
func NewCodec(described *protocol.Protocol, environment dissect.Environment) *Codec {
	return &Codec{environment, described, described.FindMessageOfKind(wire.KindCall).Type, described.FindMessageOfKind(wire.KindReply).Type}
}

// GetTraits implements dissect.Codec.
func (c *Codec) GetTraits() dissect.Traits {
	return dissect.Traits{HasRoles: true, HasTurns: true, HasBodies: true, BacksOff: true, MinMessageSize: 1}
}

// NewMachine implements dissect.Codec.
func (c *Codec) NewMachine() dissect.Machine { return &machine{Codec: c} }

// RecognizePayload implements dissect.Recognizer. Only the port identifies the protocol.
func (c *Codec) RecognizePayload(_ []byte, isOnPort bool) bool { return isOnPort }

// NameUnknownComponent implements dissect.Recognizer.
func (c *Codec) NameUnknownComponent(_ []byte, destination wire.Endpoint) string {
	if !c.described.PortRanges.Contains(destination.Port()) {
		return ""
	}
	return c.DescribePort(destination)
}

// DescribeWrongOption implements dissect.Recognizer.
func (c *Codec) DescribeWrongOption([]byte) string { return "" }

// IsCutHarmless implements dissect.Recognizer.
func (c *Codec) IsCutHarmless([]byte, int) bool { return true }
