package lattice

import (
	"cmp"
	"math"
	"slices"

	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// token is the content of a slot. 0 is unassigned, a positive token stands for one value, and a negative
// one is an unknown value that a hidden message drew from the distribution -token.
type token int32

// directLimit is the value from which tokens are hashes.
const directLimit = 1 << 30

func makeToken(value *wire.Value) token {
	switch {
	case !value.Present:
		return 0
	case value.Number < directLimit-1:
		return token(value.Number + 1)
	}
	return token(value.Number*0x9e3779b97f4a7c15>>34 | directLimit)
}

// valueFilter is a Bloom filter of the values in a message's fields. It rejects most events without reading them.
type valueFilter uint64

func hashValue(field int, value token) valueFilter {
	return 1 << ((uint32(value) + uint32(field)<<24) * 0x9e3779b1 >> 26)
}

// makeValueFilter returns the filter of a message's fields. An absent field agrees with any value.
func makeValueFilter(fields []token) (filter valueFilter) {
	for field, value := range fields {
		if value == 0 {
			return math.MaxUint64
		}
		filter |= hashValue(field, value)
	}
	return cmp.Or(filter, math.MaxUint64)
}

// getField returns the value of a field, which is 0 if fields lacks it.
func getField(fields []token, field int) token {
	if uint(field) >= uint(len(fields)) {
		return 0
	}
	return fields[field]
}

// scoreFields returns the log likelihood of an event's fields in a state, relative to their frequency.
func (b *Builder) scoreFields(r *registers, bindings []program.Binding, event *Event) logspace.Score {
	ratio := 1.0
	fields := b.Window.getTokens(&event.Message)
	for index := range bindings {
		binding := &bindings[index]
		actual := getField(fields, binding.Field)
		if actual == 0 {
			continue
		}
		switch expected, matchProbability := r.predictField(binding); {
		case expected == 0:
			if binding.Dependent != nil {
				ratio *= b.weighDependent(r, binding, event, actual)
			}
		case expected == actual:
			ratio *= float64(1 - matchProbability + matchProbability/b.Window.estimateFrequency(event.Type, binding.Field, actual))
		case expected > 0:
			ratio *= float64(1 - matchProbability)
		default:
			distribution, number := &b.Window.Library.ValueDistributions[-expected], uint64(actual-1)
			if actual >= directLimit {
				number = event.Source.Fields[binding.Field].Number
			}
			ratio *= float64(distribution.WeighValue(number, b.Window.estimateFrequency(event.Type, binding.Field, actual)))
		}
	}
	return logspace.Log(ratio)
}

// weighDependent is the likelihood ratio of the first value of a variable, given another variable that it determines.
func (b *Builder) weighDependent(r *registers, binding *program.Binding, event *Event, actual token) float64 {
	known := r.slots[binding.Dependent.Slot]
	value, found := binding.Dependent.Lookup[uint64(actual-1)]
	switch {
	case known <= 0 || !found:
		return 1
	case known != makeToken(&wire.Value{Number: value, Present: true}):
		return 1 - lookupMatchProbability
	}
	return float64(1 - lookupMatchProbability + lookupMatchProbability/b.Window.estimateFrequency(event.Type, binding.Field, actual))
}

// predictField returns what is known about a field that is about to be sent.
func (r *registers) predictField(binding *program.Binding) (expected token, matchProbability float32) {
	if binding.Slot != program.NoSlot && !binding.Fresh && r.slots[binding.Slot] != 0 {
		return r.slots[binding.Slot], binding.MatchProbability
	}
	if binding.KeySlot != program.NoSlot && r.slots[binding.KeySlot] > 0 {
		if value, found := binding.Lookup[uint64(r.slots[binding.KeySlot]-1)]; found {
			return makeToken(&wire.Value{Number: value, Present: true}), lookupMatchProbability
		}
	}
	return token(-binding.Source), 0
}

// assignFields stores the fields of a wire message in their slots.
func (r *registers) assignFields(bindings []program.Binding, fields []token) {
	for index := range bindings {
		binding := &bindings[index]
		if value := getField(fields, binding.Field); binding.Slot != program.NoSlot && value != 0 {
			r.slots[binding.Slot] = value
		}
	}
}

// assignUnknownFields is assignFields for a message whose content no tap shows.
func (r *registers) assignUnknownFields(bindings []program.Binding) {
	for index := range bindings {
		if slot := bindings[index].Slot; slot != program.NoSlot && slot < program.LocalSlots {
			r.slots[slot] = -program.AnyValue
		}
	}
}

// scoreEcho returns the log likelihood ratio of the trace-wide values in a received reply.
func (b *Builder) scoreEcho(r *registers, bindings []program.Binding, call, reply *Event) logspace.Score {
	var score logspace.Score
	for index := range bindings {
		binding := &bindings[index]
		if binding.Slot < program.LocalSlots || r.slots[binding.Slot] <= 0 {
			continue
		}
		switch actual := getField(b.Window.getTokens(&reply.Message), binding.Field); {
		case actual == 0 || slices.Contains(b.Window.getTokens(&call.Message), actual):
		case actual == r.slots[binding.Slot]:
			score -= logspace.Log(float64(b.Window.estimateFrequency(reply.Type, binding.Field, actual)))
		default:
			score += logspace.Log(1 - echoMatchProbability)
		}
	}
	return score
}

// passFields moves the fields of a hidden message from the sender's slots to the receiver's.
func passFields(sender *registers, sent []program.Binding, receiver *registers, received []program.Binding) {
	for index := range sent {
		binding := &sent[index]
		value := token(-binding.Source)
		if binding.Slot != program.NoSlot {
			if !binding.Fresh && sender.slots[binding.Slot] != 0 {
				value = sender.slots[binding.Slot]
			}
			sender.slots[binding.Slot] = value
		}
		for other := range received {
			target := &received[other]
			if target.Field == binding.Field && target.Slot != program.NoSlot && (value > 0 || target.Slot < program.LocalSlots) {
				receiver.slots[target.Slot] = value
			}
		}
	}
}

// returnFields gives the sender of a hidden message the values that its receiver has since observed.
func returnFields(sender *registers, sent []program.Binding, receiver *registers, received []program.Binding) {
	copy(sender.slots[program.LocalSlots:], receiver.slots[program.LocalSlots:])
	for index := range sent {
		binding := &sent[index]
		if binding.Slot == program.NoSlot || sender.slots[binding.Slot] > 0 {
			continue
		}
		for other := range received {
			source := &received[other]
			if source.Field == binding.Field && source.Slot != program.NoSlot && receiver.slots[source.Slot] > 0 {
				sender.slots[binding.Slot] = receiver.slots[source.Slot]
			}
		}
	}
}

// scoreDestination returns the log likelihood of a receiver, relative to a uniform choice among peerCount.
func (r *registers) scoreDestination(binding *program.Binding, to deployment.ComponentIndex, peerCount int) logspace.Score {
	if binding.Slot == program.NoSlot || binding.Fresh || r.slots[binding.Slot] <= 0 || to == deployment.UnknownComponent {
		return 0
	}
	ratio := 1 - binding.MatchProbability
	if r.slots[binding.Slot] == token(to+1) {
		ratio += float32(binding.MatchProbability * float32(peerCount))
	}
	return logspace.Log(float64(ratio))
}

func (r *registers) assignDestination(binding *program.Binding, to deployment.ComponentIndex) {
	if binding.Slot != program.NoSlot {
		r.slots[binding.Slot] = token(to + 1)
	}
}

// Association is an instance of a function from a variable to the receiver or a field of a stream's
// messages. Key is 0 if there is none, or if it could add no evidence.
type Association struct {
	Stream     int32
	Key, Value token
}

func (r *registers) findAssociation(at *sendInstruction, to deployment.ComponentIndex, fields []token) Association {
	associate := func(slot program.Slot, value token) Association {
		if slot == program.NoSlot || r.slots[slot] <= 0 || value <= 0 || slices.Contains(fields, r.slots[slot]) {
			return Association{}
		}
		return Association{int32(at.targets.Stream), r.slots[slot], value}
	}
	for index := range at.instruction.Bindings {
		if binding := &at.instruction.Bindings[index]; binding.KeySlot != program.NoSlot && binding.Field < len(fields) {
			if expected, _ := r.predictField(binding); expected <= 0 {
				return associate(binding.KeySlot, fields[binding.Field])
			}
		}
	}
	return associate(at.instruction.Destination.KeySlot, token(to+1))
}
