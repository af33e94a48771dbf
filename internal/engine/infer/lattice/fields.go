package lattice

import (
	"cmp"
	"math"

	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// token is the content of a slot. 0 is unassigned, a positive token stands for one value, and a negative
// one is an unknown value that a hidden message drew from the distribution -token.
type token int32

const (
	anyToken token = math.MinInt32
	// directLimit is the value from which tokens are hashes.
	directLimit = 1 << 30
)

func makeToken(value wire.Value) token {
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

// makeValueFilter returns the filter of event. An absent field agrees with any value.
func makeValueFilter(event *wire.Event) (filter valueFilter) {
	for field := range event.Fields {
		if !event.Fields[field].Present {
			return math.MaxUint64
		}
		filter |= hashValue(field, makeToken(event.Fields[field]))
	}
	return cmp.Or(filter, math.MaxUint64)
}

// scoreFields returns the log likelihood of an event's fields in a state, relative to their frequency.
func (b *Builder) scoreFields(r *registers, bindings []program.Binding, event *wire.Event) logspace.Score {
	ratio := 1.0
	for index := range bindings {
		binding := &bindings[index]
		if binding.Field >= len(event.Fields) || !event.Fields[binding.Field].Present {
			continue
		}
		value := event.Fields[binding.Field]
		expected, matchProbability := r.predictField(binding)
		actual := makeToken(value)
		switch {
		case expected == 0:
		case expected == actual:
			ratio *= float64(1 - matchProbability + matchProbability/b.Window.estimateFrequency(event.Type, binding.Field, actual))
		case expected > 0:
			ratio *= float64(1 - matchProbability)
		default:
			distribution := &b.Window.Library.ValueDistributions[-expected]
			ratio *= float64(distribution.Unseen + distribution.Shares[value.Number]/b.Window.estimateFrequency(event.Type, binding.Field, actual))
		}
	}
	return logspace.Log(ratio)
}

// predictField returns what is known about a field that is about to be sent.
func (r *registers) predictField(binding *program.Binding) (expected token, matchProbability float32) {
	if binding.Slot != program.NoSlot && !binding.Fresh && r.slots[binding.Slot] != 0 {
		return r.slots[binding.Slot], binding.MatchProbability
	}
	if binding.KeySlot != program.NoSlot && r.slots[binding.KeySlot] > 0 {
		if value, found := binding.Lookup[uint64(r.slots[binding.KeySlot]-1)]; found {
			return makeToken(wire.Value{Number: value, Present: true}), lookupMatchProbability
		}
	}
	return token(-binding.Source), 0
}

// assignFields stores the fields of a wire message in their slots.
func (r *registers) assignFields(bindings []program.Binding, event *wire.Event) {
	for index := range bindings {
		if binding := &bindings[index]; binding.Slot != program.NoSlot && binding.Field < len(event.Fields) && event.Fields[binding.Field].Present {
			r.slots[binding.Slot] = makeToken(event.Fields[binding.Field])
		}
	}
}

// scoreEcho returns the log likelihood ratio of the trace-wide values in a received reply.
func (b *Builder) scoreEcho(r *registers, bindings []program.Binding, call, reply *wire.Event) logspace.Score {
	var score logspace.Score
	for index := range bindings {
		binding := &bindings[index]
		if binding.Slot < program.LocalSlots || r.slots[binding.Slot] <= 0 || binding.Field >= len(reply.Fields) {
			continue
		}
		actual := makeToken(reply.Fields[binding.Field])
		switch {
		case actual == 0 || carriesToken(call, actual):
		case actual == r.slots[binding.Slot]:
			score -= logspace.Log(float64(b.Window.estimateFrequency(reply.Type, binding.Field, actual)))
		default:
			score += logspace.Log(1 - echoMatchProbability)
		}
	}
	return score
}

func carriesToken(event *wire.Event, value token) bool {
	for _, field := range event.Fields {
		if makeToken(field) == value {
			return true
		}
	}
	return false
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
			if target := &received[other]; target.Field == binding.Field && target.Slot != program.NoSlot && (value > 0 || target.Slot < program.LocalSlots) {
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
			if source := &received[other]; source.Field == binding.Field && source.Slot != program.NoSlot && receiver.slots[source.Slot] > 0 {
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

func (r *registers) findAssociation(at *site, event *wire.Event) Association {
	associate := func(slot program.Slot, value token) Association {
		if slot == program.NoSlot || r.slots[slot] <= 0 || value <= 0 || carriesToken(event, r.slots[slot]) {
			return Association{}
		}
		return Association{int32(at.targets.Stream), r.slots[slot], value}
	}
	for index := range at.instruction.Bindings {
		if binding := &at.instruction.Bindings[index]; binding.KeySlot != program.NoSlot && binding.Field < len(event.Fields) {
			if expected, _ := r.predictField(binding); expected <= 0 {
				return associate(binding.KeySlot, makeToken(event.Fields[binding.Field]))
			}
		}
	}
	return associate(at.instruction.Destination.KeySlot, token(event.To+1))
}
