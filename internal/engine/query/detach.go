package query

import (
	"slices"

	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model/wire"
)

// detachedEvent is an event with storage for what it refers to, so that one allocation usually holds it all.
type detachedEvent struct {
	event  wire.Event
	call   wire.Ref
	fields [2]wire.Value
}

// detachRun gives run its own copies of its events. Otherwise each trace would keep its tiles in memory, which are
// about fifty times its size and which the step limit does not count.
func detachRun(run *infer.Run) {
	for index := range run.Steps {
		step := &run.Steps[index]
		step.Event, step.SharedCause = copyEvent(step.Event), copyEvent(step.SharedCause)
		step.Fields = slices.Clone(step.Fields)
		step.AlternativeOrigins = slices.Clone(step.AlternativeOrigins)
		step.Alternatives = slices.Clone(step.Alternatives)
		for originIndex := range step.AlternativeOrigins {
			step.AlternativeOrigins[originIndex].Event = copyEvent(step.AlternativeOrigins[originIndex].Event)
		}
		for alternative := range step.Alternatives {
			step.Alternatives[alternative].Trigger = copyEvent(step.Alternatives[alternative].Trigger)
		}
	}
}

// copyEvent returns a deep copy of event, which may be nil.
func copyEvent(event *wire.Event) *wire.Event {
	if event == nil {
		return nil
	}
	copied := &detachedEvent{event: *event}
	if event.Call != nil {
		copied.call = *event.Call
		copied.event.Call = &copied.call
	}
	if event.Fields != nil {
		copied.event.Fields = append(copied.fields[:0], event.Fields...)
	}
	return &copied.event
}
