package mismatch

import (
	"testing"
	"time"

	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

func newConstantHistogram(duration time.Duration) (histogram model.Histogram) {
	for range minProfiledDelays {
		histogram.Add(int64(duration))
	}
	return histogram
}

// The times are those of a Node gateway: its spans show 100 µs before each send, and a round trip has 700 µs outside both handlers.
func TestTimeInLibrariesIsNoSignOfAMismatch(t *testing.T) {
	const microsecond = int64(time.Microsecond)
	delay := newConstantHistogram(100 * time.Microsecond)
	finder := Finder{delays: findProfiledDelays(&model.Model{
		RemoteTransit: newConstantHistogram(350 * time.Microsecond),
		Rules: []model.Rule{{Steps: []model.Step{
			{Operation: model.Call, Name: "call", Delay: delay}, {Operation: model.Reply, Name: "reply", Delay: delay},
		}}},
	})}
	for _, test := range []struct {
		callDelay, replyDelay int64 // in microseconds
		isSuspected           bool
	}{{1300, 700, false}, {2300, 700, true}, {1300, 1300, true}} {
		var run infer.Run
		addStep := func(rule string, kind wire.Kind, isOutbound bool, parent int, time int64) {
			step := infer.Step{
				Event: &wire.Event{Message: wire.Message{Time: time, Outbound: isOutbound}}, Rule: rule, Kind: kind, Parent: parent,
				SendTime: time, ReceiveTime: time, Confidence: 1, Cause: infer.NoStep,
			}
			if len(run.Steps) > 0 {
				step.After = []int{len(run.Steps) - 1}
			}
			run.Steps = append(run.Steps, step)
		}
		addStep("trigger", wire.KindCall, false, infer.NoStep, 0)
		addStep("call", wire.KindCall, true, 0, test.callDelay*microsecond)
		addStep("call", wire.KindReply, false, 1, 20_000*microsecond)
		addStep("reply", wire.KindReply, true, 0, (20_000+test.replyDelay)*microsecond)
		if _, isNeeded := finder.SelectTimingTest(&run); isNeeded != test.isSuspected {
			t.Errorf("%+v: the run needs a timing test: %t", test, isNeeded)
		}
	}
}
