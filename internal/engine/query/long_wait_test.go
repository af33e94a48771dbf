package query_test

import (
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	. "kilntrace/internal/sim/journeytest"
)

func TestUncapturedStartOfALongWaitIsNamed(t *testing.T) {
	for hasHole, expected := range map[bool]string{false: "complete", true: "partial not_captured"} {
		site := NewSite(t, BinaryTCP, 2*millisecond, 100*second)
		for _, rule := range site.Model.Rules {
			for step := range model.WalkSteps(rule.Steps) {
				if step.Message == "GetTrain" {
					step.Delay = model.Histogram{model.HistogramBin(int64(15 * second)): 400}
				}
			}
		}
		inner := site.Connect(49*second, Timetable)
		inner.Send(50*second, Client, Message{Type: "GetTrain"}, BothTaps)
		inner.Send(50002*millisecond, Server, Message{Type: "Ok"}, BothTaps)
		if hasHole {
			site.RemoveRange(Gateway, 34*second, 36*second, timeline.NotCaptured)
		}
		checkStatus(t, site.Explain(50*second, 51*second, trace.Query{}), expected)
	}
}
