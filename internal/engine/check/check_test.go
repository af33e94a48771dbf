package check

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/engine/trace/tracetest"
	"kilntrace/internal/model/deployment"
)

func TestAnswerReportsEachViolation(t *testing.T) {
	var answer *trace.Answer
	var current *trace.Trace
	var site *deployment.Deployment
	getStep := func(number int) *trace.Step { return &current.Steps[number-1] }
	missing := []trace.Missing{{Host: "ctl-001", Start: 1, End: 2, Reason: "not_flushed"}}
	lostOrLate := []trace.OutcomeCandidate{{Outcome: trace.Answered, Confidence: 0.9}, {Outcome: trace.Unanswered, Confidence: 0.1}}
	// splitEnds moves the receiver's evidence of a step to a new trace, and adds delay to its capture time.
	splitEnds := func(delay trace.Time) {
		step := &current.Steps[slices.IndexFunc(current.Steps, func(step trace.Step) bool { return len(step.Evidence) == 2 })]
		received := *step
		received.Parent = nil
		received.After = nil
		received.Cause = ""
		step.Evidence, received.Evidence = step.Evidence[:1], step.Evidence[1:]
		received.Evidence[0].CaptureTime += delay
		answer.Status = trace.Partial
		answer.Missing = missing
		answer.Traces = append(answer.Traces, trace.Trace{ID: "b", Steps: []trace.Step{received}})
	}
	// moveLock lists lock-01 on desk-01 in the deployment, and states an undeclared placement of component on host.
	moveLock := func(component, host string) {
		index := slices.IndexFunc(site.Components, func(c deployment.Component) bool { return c.Name == "lock-01" })
		site.Components[index].Host = "desk-01"
		current.Placements = []trace.Placement{{Component: component, Host: host, PrimaryHost: "desk-01"}}
	}
	cases := []struct {
		name     string
		expected Kind // empty if the answer stays valid
		mutate   func()
	}{
		{"unchanged", "", func() {}},
		{"refused", "", func() { *answer = trace.Answer{Status: trace.Refused, Reason: "overload"} }},
		{"partial without a tap gap", "", func() {
			answer.Status = trace.Partial
			answer.Missing = missing
			current.Gaps = current.Gaps[:1]
		}},
		{"undelivered leaf", "", func() {
			getStep(5).Delivery = notDelivered
			getStep(5).ReceiveTime = 0
			getStep(5).Evidence = getStep(5).Evidence[:1]
		}},
		{"unexpanded leaf", "", func() { getStep(5).Unexpanded, getStep(5).Evidence = true, getStep(5).Evidence[:1] }},
		{"unexpanded step that both taps show", Malformed, func() { getStep(5).Unexpanded = true }},
		{"unexpanded step with effects", Malformed, func() { getStep(1).Unexpanded = true }},
		{"wrapped sequence number", "", func() { getStep(3).Wire = getStep(1).Wire }},
		{"lost root", "", func() {
			getStep(1).Parent = new("g3")
			current.Gaps = append(current.Gaps, trace.Gap{ID: "g3", Reason: "capture_loss"})
		}},
		{"unknown status", Malformed, func() { answer.Status = "done" }},
		{"complete with missing", Malformed, func() { answer.Missing = missing }},
		{"partial without missing", Malformed, func() { answer.Status = trace.Partial }},
		{"refused with traces", Malformed, func() { answer.Status, answer.Reason = trace.Refused, "overload" }},
		{"duplicate trace id", Malformed, func() { answer.Traces = append(answer.Traces, *current) }},
		{"duplicate step id", Malformed, func() { getStep(5).ID = "s4" }},
		{"unknown parent", Malformed, func() { getStep(2).Parent = new("s99") }},
		{"unknown after", Malformed, func() { getStep(2).After = []string{"s99"} }},
		{"two roots", Malformed, func() { getStep(5).Parent = nil }},
		{"gap cycle", Malformed, func() { current.Gaps[0].Parent = new("g1") }},
		{"gap names an inferred step", Malformed, func() { current.Gaps[1].Step = new("s2") }},
		{"unknown label", Malformed, func() { getStep(1).Label = "guessed" }},
		{"unknown component", Malformed, func() { getStep(2).To = "lock-99" }},
		{"NaN confidence", Malformed, func() { getStep(2).Confidence = math.NaN() }},
		{"cause path skips a step", Malformed, func() { current.Cause.Path = []string{"s1", "s6"} }},
		{"cause is no failure", Malformed, func() { getStep(6).Failure = false }},
		{"lost or late reply", "", func() { getStep(3).OutcomeCandidates = lostOrLate }},
		{"one outcome candidate", Malformed, func() { getStep(3).OutcomeCandidates = lostOrLate[:1] }},
		{"outcome candidates of a reply", Malformed, func() { getStep(4).OutcomeCandidates = lostOrLate }},
		{"outcome is not the first candidate", Malformed, func() { getStep(3).Outcome, getStep(3).OutcomeCandidates = trace.Unanswered, lostOrLate }},
		{"confident cause with outcome candidates", Contradiction, func() { getStep(7).Cause, getStep(3).OutcomeCandidates = "s3", lostOrLate }},
		{"tap loss without a gap", LossNotReported, func() { current.Gaps = current.Gaps[:1] }},
		{"inferred across hosts", CrossHostInferred, func() { getStep(2).To = "point-17" }},
		{"inferred beside a moved component", "", func() { moveLock("lock-01", "ctl-001") }},
		{"placement of another component", CrossHostInferred, func() { moveLock("route-01", "ctl-001") }},
		{"placement on another host", CrossHostInferred, func() { moveLock("lock-01", "desk-01") }},
		{"observed without evidence", ObservedNotCaptured, func() { getStep(1).Evidence = nil }},
		{"empty rule", MissingRule, func() { getStep(1).Rule = "" }},
		{"unmodeled inferred step", MissingRule, func() { getStep(2).Rule = unmodeledRule }},
		{"inferred sender did not receive the parent", Contradiction, func() { getStep(2).From = "lock-01" }},
		{"observed reply to an inferred call", Contradiction, func() { getStep(3).Kind = kindReply }},
		{"two replies", Contradiction, func() {
			current.Steps = append(current.Steps, *getStep(6))
			getStep(8).ID = "s8"
		}},
		{"child of an undelivered message", Contradiction, func() { getStep(1).Delivery, getStep(1).ReceiveTime = notDelivered, 0 }},
		{"zero transit", SendNotBeforeReceive, func() { getStep(3).ReceiveTime = getStep(3).SendTime }},
		{"sent before the parent is received", ChildBeforeParent, func() { getStep(2).SendTime = getStep(1).ReceiveTime - 1 }},
		{"sent before after is received", ChildBeforeParent, func() { getStep(6).SendTime = getStep(4).ReceiveTime - 1 }},
		{"sent before the gap's ancestor", ChildBeforeParent, func() { getStep(5).SendTime = getStep(1).SendTime }},
		{"step cycle", ChildBeforeParent, func() { getStep(1).Parent = new("s2") }},
		{"message in two traces", DuplicateMessage, func() {
			answer.Traces = append(answer.Traces, *current)
			answer.Traces[1].ID = "b"
		}},
		{"each end of a message in its own trace", DuplicateMessage, func() { splitEnds(0) }},
		{"equal sequence numbers a minute apart", "", func() { splitEnds(60e9) }},
	}
	for _, testCase := range cases {
		answer, site = tracetest.NewRefusal()
		current = &answer.Traces[0]
		testCase.mutate()
		err := NewChecker(site).CheckAnswer(answer)
		var actual Kind
		if violation, found := errors.AsType[*Violation](err); found {
			actual = violation.Kind
		}
		if actual != testCase.expected {
			t.Errorf("%s: error is %v, expected kind %q", testCase.name, err, testCase.expected)
		}
	}
}

// BenchmarkCheckAnswer checks 2,000 traces of 150 steps.
func BenchmarkCheckAnswer(b *testing.B) {
	answer, site := tracetest.NewFanout(37, 37)
	for index := 1; index < 2000; index++ {
		other, _ := tracetest.NewFanout(37, 37)
		other.Traces[0].ID = fmt.Sprint(index)
		for _, step := range other.Traces[0].Steps {
			if step.Wire != nil {
				step.Wire.Sequence += uint64(index) * 1000
			}
		}
		answer.Traces = append(answer.Traces, other.Traces[0])
	}
	for b.Loop() {
		if err := NewChecker(site).CheckAnswer(answer); err != nil {
			b.Fatal(err)
		}
	}
}
