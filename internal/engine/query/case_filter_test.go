package query_test

import (
	"strings"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	. "kilntrace/internal/sim/journeytest"
)

// gateway must send desk an Alarm after each refused GetTrain. The captures have one refusal a second.
func TestFilterOfAMessageThatAFailureRequiresIsNamed(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		hasAlarms, isReceiverDown bool
		expected                  string
	}{{false, false, "partial not_understood"}, {true, false, "complete"}, {false, true, "complete"}} {
		site := NewEditedSite(t, BinaryUDP, 2*millisecond, 100*second, strings.NewReplacer("peers: [timetable]", "peers: [timetable, desk]"))
		site.CaptureOffice()
		for _, rule := range site.Model.Rules {
			for step := range model.WalkSteps(rule.Steps) {
				for index := range step.Cases {
					if handled := &step.Cases[index]; handled.When == "ServerError" {
						alarm := model.Step{Operation: model.Send, Name: "Gateway/PlanJourney/9", To: "Desk", Message: "Alarm", Count: 40, Delay: step.Delay}
						handled.Steps = append([]model.Step{alarm}, handled.Steps...)
					}
				}
			}
		}
		if test.isReceiverDown {
			site.RemoveRange(Office, 20*second, 100*second, timeline.NotCaptured)
		}
		outer, inner := site.Connect(45*second, Gateway), site.Connect(45*second, Timetable)
		for _, journey := range listJourneys(10, second, 0) {
			inner.Send(journey.Time, Client, Message{Type: "GetTrain", CallID: journey.Train}, BothTaps)
			inner.Send(journey.Time+2*millisecond, Server, Message{Type: "ServerError", CallID: journey.Train}, BothTaps)
			if test.hasAlarms {
				outer.Send(journey.Time+3*millisecond, Server, Message{Type: "Alarm"}, BothTaps)
			}
		}
		checkStatus(t, explainWithDeltas(t, site, 55*second, 58*second, trace.Query{Host: "app-1", Type: "Alarm"}), test.expected)
	}
}
