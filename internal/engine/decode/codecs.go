package decode

import (
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/dissect/binary"
	"kilntrace/internal/engine/dissect/grpc"
	"kilntrace/internal/engine/dissect/http1"
	"kilntrace/internal/engine/dissect/opaque"
	"kilntrace/internal/engine/dissect/rasta"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// newCodec is the only function that names the codecs.
func newCodec(described *protocol.Protocol, environment dissect.Environment) dissect.Codec {
	switch described.Codec {
	case protocol.GRPC:
		return grpc.NewCodec(described, environment)
	case protocol.HTTP1:
		return http1.NewCodec(described, environment)
	case protocol.Opaque:
		return opaque.NewCodec(described, environment)
	case protocol.RaSTA:
		return rasta.NewCodec(described, environment)
	}
	return binary.NewCodec(described, environment)
}

// GetTraits returns the traits of the protocol whose ports match tuple, or the zero value.
func (d *Decoder) GetTraits(tuple wire.Flow) dissect.Traits {
	if index := d.Description.FindProtocol(tuple); index >= 0 {
		return d.Codecs[index].GetTraits()
	}
	return dissect.Traits{}
}

// PairsByOrder reports whether a protocol has no call ids, so that a message's CallID depends on the
// packets of tiles that are not adjacent to its own.
func (d *Decoder) PairsByOrder() bool { return d.pairsByOrder }

// IsSeparable reports whether the recovered segments of connection leave its other messages as DecodeAlone gives them
// without those segments, provided that its flow is not in Tap.ContextFlows. A segment that is dated after its successors
// delays their EffectiveTime.
func (d *Decoder) IsSeparable(connection *flow.Connection) bool {
	return d.Codecs[connection.Protocol].GetTraits().CallIDBits > 0 && !connection.IsMulticast && connection.IsMonotonic(flow.Inbound)
}

// ContainsSequence reports whether datagram, a UDP payload of described, holds the message with the given wire.ID.Sequence.
func ContainsSequence(described *protocol.Protocol, datagram []byte, sequence uint64) bool {
	framing := *described
	framing.Messages = nil
	return newCodec(&framing, dissect.Environment{}).(dissect.NumberedCodec).ContainsSequence(datagram, sequence)
}

// ReadExchangeKey is dissect.KeyedCodec.ReadExchangeKey for described. With any other codec, it returns wire.UnknownKind.
func (d *Decoder) ReadExchangeKey(described *protocol.Protocol, payload []byte) (dissect.ExchangeKey, wire.Kind) {
	for index, codec := range d.Codecs {
		if keyed, isKeyed := codec.(dissect.KeyedCodec); isKeyed && &d.Description.Protocols[index] == described {
			return keyed.ReadExchangeKey(payload)
		}
	}
	return dissect.ExchangeKey{}, wire.UnknownKind
}
