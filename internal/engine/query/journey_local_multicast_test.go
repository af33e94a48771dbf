package query_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	. "kilntrace/internal/sim/journeytest"
)

// explainLocalAlarm returns the trace of train 7, during which gateway multicasts an Alarm for train to the component receiverID.
// Its handler may send one to either of two displays on its own host, and always does if isRequired.
func explainLocalAlarm(t *testing.T, receiverID byte, train int, isRequired bool) trace.Trace {
	const addressOffset, receiverOffset, start = 30, 49, 50100 * millisecond
	site := NewEditedSite(t, BinaryUDP, 2*millisecond, 100*second, strings.NewReplacer("peers: [timetable]", "peers: [timetable, display-4, display-5]",
		"components:\n", "components:\n  - {id: 4, name: display-4, class: Display, host: app-1}\n  - {id: 5, name: display-5, class: Display, host: app-1}\n"))
	for index := range site.Model.Rules {
		if rule := &site.Model.Rules[index]; rule.Trigger == "PlanJourney" && isRequired {
			send := model.Step{Operation: model.Send, Name: rule.Name() + "/alarm", To: "Display", Message: "Alarm", Delay: model.Histogram{model.HistogramBin(1000): 100}}
			rule.Steps = slices.Insert(rule.Steps, 0, send)
		}
	}
	outer, inner, group := site.Connect(0, Gateway), site.Connect(0, Timetable), site.Connect(0, Timetable)
	AddJourneys(outer, inner, Journey{Time: start, Train: 7, ServiceTime: 2 * millisecond})
	site.Alter = func(_ Host, _ time.Duration, frame []byte) {
		copy(frame[addressOffset:], []byte{233, 252, 0, 1})
		frame[receiverOffset] = receiverID
	}
	group.Send(start+GatewayDelay/2, Client, Message{Type: "Alarm", Train: train}, BothTaps)
	return site.Explain(50*second, 51*second, selectTrain(7)).Traces[0]
}

func TestLocalMulticastThatContradictsTheInferredStepIsAMismatch(t *testing.T) {
	t.Parallel()
	isLocalMulticast := func(found trace.Mismatch) bool { return found.Reason == trace.LocalMulticast }
	mismatchCount := 0
	for receiverID, receiver := range map[byte]string{4: "display-4", 5: "display-5"} {
		stated := explainLocalAlarm(t, receiverID, 7, true)
		isRight := slices.ContainsFunc(stated.Steps, func(step trace.Step) bool { return step.Type == "Alarm" && step.To == receiver })
		if hasMismatch := slices.ContainsFunc(stated.Mismatches, isLocalMulticast); hasMismatch == isRight {
			t.Errorf("the datagram goes to %s, and the trace has the steps %+v with the mismatches %+v", receiver, stated.Steps, stated.Mismatches)
		} else if hasMismatch {
			mismatchCount++
		}
	}
	if mismatchCount != 1 {
		t.Errorf("%d traces have a mismatch, expected 1", mismatchCount)
	}
	for train, isExpected := range map[int]bool{7: true, 8: false} {
		if stated := explainLocalAlarm(t, 4, train, false); slices.ContainsFunc(stated.Mismatches, isLocalMulticast) != isExpected {
			t.Errorf("an optional Alarm for train %d gives the mismatches %+v", train, stated.Mismatches)
		}
	}
}
