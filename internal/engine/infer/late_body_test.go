package infer

import (
	"testing"
	"time"

	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/wire"
)

func TestHiddenCallDuringABodyExcludesItsTimeout(t *testing.T) {
	newEvent := func(kind wire.Kind, at time.Duration, isOutbound bool) *wire.Event {
		event := &wire.Event{}
		event.Kind, event.Time, event.Outbound = kind, int64(at), isOutbound
		return event
	}
	call := move{event: newEvent(wire.KindCall, 0, true), reply: newEvent(wire.KindReply, 2*time.Millisecond, false)}
	failure := move{event: newEvent(wire.KindReply, 83*time.Millisecond, true)}
	call.reply.BodyDelay, failure.event.Failure = int64(200*time.Millisecond), true
	call.instruction = &program.Instruction{Operation: program.Call}
	hiddenCall := move{action: lattice.Transmit, instruction: &program.Instruction{Operation: program.Call}}
	hiddenFailure := move{action: lattice.Transmit, instruction: &program.Instruction{Operation: program.Reply, Failure: true}}
	for name, test := range map[string]struct {
		moves    []move
		expected bool
	}{
		"no hidden step":         {[]move{call, failure}, true},
		"earlier hidden call":    {[]move{hiddenCall, call, failure}, true},
		"earlier hidden failure": {[]move{hiddenCall, hiddenFailure, call, failure}, false},
		"later hidden call":      {[]move{call, hiddenCall, failure}, false},
		"later hidden failure":   {[]move{call, hiddenCall, hiddenFailure, failure}, false},
	} {
		if actual := failsWithinBody(test.moves, &call); actual != test.expected {
			t.Errorf("%s: failsWithinBody is %v, expected %v", name, actual, test.expected)
		}
	}
}
