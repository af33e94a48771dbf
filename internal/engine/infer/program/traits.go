package program

import (
	"slices"

	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// TypeTraits says what a host can do with the wire messages of one type.
type TypeTraits struct {
	// Programs lists those that the type triggers.
	Programs []*Program
	// Streams lists the streams that have the type, in descending order.
	Streams []int32
	// IsActive: a run that receives the type as its trigger, or sends it as its reply, can send a call or an event.
	// Other runs compete for nothing.
	IsActive bool
	// HasBindings: some step binds a field of the type.
	HasBindings bool
}

// GetTraits returns the traits of a type. Those of wire.UnknownType list every stream.
func (h *Host) GetTraits(messageType wire.TypeIndex) *TypeTraits { return &h.traits[messageType+1] }

// FindProgram returns the handler of trigger at component, or nil.
func (h *Host) FindProgram(component deployment.ComponentIndex, trigger wire.TypeIndex) *Program {
	for _, program := range h.GetTraits(trigger).Programs {
		if program.Component == component {
			return program
		}
	}
	return nil
}

// indexTraits completes h.traits, which holds the programs.
func (h *Host) indexTraits() {
	for index, stream := range slices.Backward(h.Streams) {
		for _, traits := range [...]*TypeTraits{h.GetTraits(stream.Type), h.GetTraits(wire.UnknownType)} {
			traits.Streams = append(traits.Streams, int32(index))
		}
	}
	h.GetTraits(wire.UnknownType).IsActive = true
	for _, program := range h.Programs {
		isActive := program.Summary.Streams != 0
		trigger := h.GetTraits(program.Trigger)
		trigger.IsActive = trigger.IsActive || isActive
		program.Silences = [2]delay.Ticks{program.boundSilence(false), program.boundSilence(true)}
		if program.Kind == wire.KindTimer && isActive {
			h.Timers = append(h.Timers, program)
		}
		for _, message := range program.Messages {
			sent := h.GetTraits(message.Type)
			sent.IsActive = sent.IsActive || isActive && message.Operation == Reply
			sent.HasBindings = sent.HasBindings || len(message.Bindings) > 0
			for _, outcome := range message.Outcomes {
				if outcome.Type >= 0 && len(outcome.Bindings) > 0 {
					h.GetTraits(outcome.Type).HasBindings = true
				}
			}
		}
	}
}
