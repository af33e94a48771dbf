package program

import (
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// A call can fail in a way that no profile shows, and its caller can pass that on with a reply type that its rule lacks, such as
// status 504. Each handler of a call therefore has one more reply, whose type the lattice takes from the captured reply of the run.

const noProtocol = -1

// replyTraits describes a reply type.
type replyTraits struct {
	protocol int // the index of the first protocol that has it, or noProtocol
	// isGeneric: it is a status, or not known as the reply to one type of call only.
	isGeneric bool
}

// HasUnknownType reports whether i is a Handler.UnprofiledReply.
func (i *Instruction) HasUnknownType() bool { return i.Type == wire.UnknownType }

// GetBindings returns the Bindings of a message of messageType that i sends. They hold only for its own type.
func (i *Instruction) GetBindings(messageType wire.TypeIndex) []Binding {
	if messageType != i.Type {
		return nil
	}
	return i.Bindings
}

// addUnprofiledReplies sets Handler.UnprofiledReply.
func (l *Library) addUnprofiledReplies() {
	l.describeReplies()
	for _, handler := range l.ruleHandlers {
		if handler.Kind != wire.KindCall {
			continue
		}
		handler.replyProtocol, handler.genericFailure = noProtocol, wire.UnknownType
		for _, message := range handler.Messages {
			if message.Operation == Reply {
				handler.replyProtocol = max(handler.replyProtocol, l.replies[message.Type].protocol)
			}
		}
		if handler.replyProtocol != noProtocol && !handler.HasFailureReply() {
			handler.genericFailure = l.findGenericFailure(&l.Model.Protocol.Protocols[handler.replyProtocol])
		}
		handler.UnprofiledReply = &Instruction{
			Operation: Reply, Failure: true, Replies: true, IsMined: handler.Mined, Index: len(handler.Messages), Name: handler.Name,
			Type: wire.UnknownType, Delay: l.compileDelay(handler, &model.Step{Operation: model.Reply}),
			Destination: Binding{Slot: NoSlot, KeySlot: NoSlot},
		}
		handler.Messages = append(handler.Messages, handler.UnprofiledReply)
	}
}

// describeReplies fills l.replies.
func (l *Library) describeReplies() {
	l.replies = slices.Repeat([]replyTraits{{protocol: noProtocol}}, len(l.Model.Types))
	if l.Model.Protocol == nil {
		return
	}
	triggers := map[wire.TypeIndex][]wire.TypeIndex{}
	for _, handler := range l.ruleHandlers {
		for _, message := range handler.Messages {
			if message.Operation == Reply && !slices.Contains(triggers[message.Type], handler.Trigger) {
				triggers[message.Type] = append(triggers[message.Type], handler.Trigger)
			}
		}
	}
	for index, described := range slices.Backward(l.Model.Protocol.Protocols) {
		hasStatuses := described.Codec == protocol.HTTP1 || described.Codec == protocol.GRPC
		for _, message := range described.Messages {
			l.replies[message.Type] = replyTraits{index, hasStatuses || len(triggers[message.Type]) != 1}
		}
	}
}

const internalServerErrorStatus = 500 // net/http would bring I/O into the solver

// findGenericFailure returns the type with which described reports a failure of no particular kind, or wire.UnknownType.
func (l *Library) findGenericFailure(described *protocol.Protocol) wire.TypeIndex {
	if described.Codec == protocol.GRPC {
		return l.findType(protocol.GRPCError)
	}
	if reply := described.MatchStatus(internalServerErrorStatus); reply != nil && reply.Failure {
		return reply.Type
	}
	return wire.UnknownType
}

// FindUnprofiledType returns the type of the Handler.UnprofiledReply of a hidden handler, in a run whose captured reply has the
// type captured. It returns wire.UnknownType if the handler has no such reply in that run.
func (l *Library) FindUnprofiledType(handler *Handler, captured wire.TypeIndex) wire.TypeIndex {
	if traits := l.replies[captured]; traits.isGeneric && traits.protocol == handler.replyProtocol {
		return captured
	}
	return handler.genericFailure
}

// FindReply returns an instruction of h that sends replyType, a profiled one if there is any, or nil.
func (h *Handler) FindReply(replyType wire.TypeIndex) (found *Instruction) {
	for _, message := range h.Messages {
		if message.Type == replyType && !message.HasUnknownType() && (found == nil || message.IsProfiled && !found.IsProfiled) {
			found = message
		}
	}
	return found
}

// HasFailureReply reports whether the rule of h has a failure reply.
func (h *Handler) HasFailureReply() bool {
	return slices.ContainsFunc(h.Messages, func(message *Instruction) bool {
		return message.Operation == Reply && message.Failure && !message.HasUnknownType()
	})
}

// estimateUnprofiledDependence is EstimateDependence for a Handler.UnprofiledReply.
func estimateUnprofiledDependence(earlier *EarlierFailure) Dependence {
	if outcome := earlier.Instruction.FindOutcome(earlier.Outcome); outcome != nil && !outcome.IsUnprofiled {
		return Dependence{Strength: knownFailureStrength}
	}
	return Dependence{Strength: 1}
}
