package protocol

import (
	"slices"

	"kilntrace/internal/model/wire"
)

func (r *resolver) resolveOpaque(p *Protocol, path string) messageResolver {
	r.Require(p.Transport == wire.TCP, path+".transport", "codec opaque requires transport tcp")
	return func(message *Message, messagePath string) {
		isFirst := message.Kind != wire.KindEvent && p.FindMessageOfKind(message.Kind) == message
		r.Require(isFirst && len(p.Messages) == 2, messagePath, "protocol %q: codec opaque needs exactly one call and one reply", p.Name)
		r.Require(message.ID == nil && message.SCIProtocol == nil && message.Method == "" && message.Path == "" &&
			len(message.Status)+len(message.Fields) == 0 && !message.Failure,
			messagePath, "message %q: codec opaque reads no content, so a message has only name and kind", message.Name)
	}
}

// KeepsReplyOrder reports whether the replies on a connection of p are in the order of their calls.
func (p *Protocol) KeepsReplyOrder() bool { return p.Codec == HTTP1 || p.Codec == Opaque }

// FindMessageOfKind returns the first message of p with kind, or nil.
func (p *Protocol) FindMessageOfKind(kind wire.Kind) *Message {
	if index := slices.IndexFunc(p.Messages, func(message Message) bool { return message.Kind == kind }); index >= 0 {
		return &p.Messages[index]
	}
	return nil
}

// IsOpaque reports whether flow is of an opaque protocol.
func (d *Description) IsOpaque(flow wire.Flow) bool {
	index := d.FindProtocol(flow)
	return index >= 0 && d.Protocols[index].Codec == Opaque
}
