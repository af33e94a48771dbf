package score

import (
	"encoding/json"
	"fmt"
	"testing"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/truth"
)

// newTruth returns two equal refused requests, of which the query selects the first one's refusal:
//
//	0 SetRoute -> 1 (Lock) -> 2 Move -> 3 Stuck, the cause, missed by one tap
//	                       -> 4 lost Read -> 5 State
//	                       -> 6 (Blocked)
//	           -> 7 Refused
//	           -> 8 Audit -> 9 lost Done
func newTruth() *truth.File {
	file := &truth.File{
		Header:  truth.Header{ComponentHosts: map[string]string{"desk": "office", "route": "a", "lock": "a", "point": "b"}},
		Queries: []truth.Query{{File: "queries.jsonl", Selected: []truth.StepRef{{Trace: 0, Step: 7}}}},
		Flows: []truth.Flow{{
			Transport:    "tcp",
			Source:       "lock",
			Destination:  "point",
			Sequences:    []uint64{999},
			SYNSequences: []uint64{500},
		}},
	}
	for id := range 2 {
		var steps []truth.Step
		addStep := func(parent int, label, kind, messageType, from, to string) {
			step := truth.Step{Label: label, Kind: kind, Type: messageType, From: from, To: to}
			if parent >= 0 {
				step.Parent = &parent
			}
			if label != truth.Inferred {
				step.Wire = &truth.Wire{Transport: "tcp", Source: from, Destination: to, Sequence: uint64(100*id + len(steps))}
			}
			steps = append(steps, step)
		}
		addStep(-1, truth.Observed, "call", "SetRoute", "desk", "route")
		addStep(0, truth.Inferred, "call", "Lock", "route", "lock")
		addStep(1, truth.Observed, "call", "Move", "lock", "point")
		addStep(2, truth.Observed, "reply", "Stuck", "point", "lock")
		addStep(1, truth.Lost, "call", "Read", "lock", "point")
		addStep(4, truth.Observed, "reply", "State", "point", "lock")
		addStep(1, truth.Inferred, "reply", "Blocked", "lock", "route")
		addStep(0, truth.Observed, "reply", "Refused", "route", "desk")
		addStep(0, truth.Observed, "call", "Audit", "route", "point")
		addStep(8, truth.Lost, "reply", "Done", "point", "route")
		steps[3].Cause = new(3)
		steps[6].Cause = new(3)
		steps[7].Cause = new(3)
		steps[3].MissedBy = []string{"a"}
		file.Traces = append(file.Traces, truth.Trace{ID: id, Steps: steps})
	}
	return file
}

// newRightTrace returns the answer that equals source. A node's id is its index in source.
func newRightTrace(source truth.Trace) trace.Trace {
	right := trace.Trace{ID: fmt.Sprint("trace", source.ID), Confidence: 1, Cause: &trace.Cause{Step: "3"}}
	for index, step := range source.Steps {
		id := fmt.Sprint(index)
		parent := (*string)(nil)
		if step.Parent != nil {
			parent = new(fmt.Sprint(*step.Parent))
		}
		if step.Label == truth.Lost {
			right.Gaps = append(right.Gaps, trace.Gap{ID: id, Parent: parent, From: step.From, To: step.To})
			continue
		}
		answered := trace.Step{
			ID: id, Parent: parent, Label: step.Label, Rule: "rule", Kind: step.Kind, Type: step.Type, From: step.From, To: step.To,
			SendTime: trace.Time(10*index + 1), ReceiveTime: trace.Time(10*index + 5), Confidence: 1,
		}
		if step.Cause != nil {
			answered.Cause = fmt.Sprint(*step.Cause)
			answered.CauseConfidence = 1
		}
		if wire := step.Wire; wire != nil {
			answered.Wire = &trace.Wire{
				Transport:   wire.Transport,
				Source:      wire.Source,
				Destination: wire.Destination,
				Sequence:    wire.Sequence,
			}
			answered.Evidence = []trace.Evidence{{Host: "b"}}
		}
		if len(step.MissedBy) > 0 {
			right.Gaps = append(right.Gaps, trace.Gap{ID: "missed" + id, Step: &id, From: step.From, To: step.To})
		}
		right.Steps = append(right.Steps, answered)
	}
	return right
}

func newRightAnswer() *trace.Answer {
	return &trace.Answer{Status: trace.Complete, Traces: []trace.Trace{newRightTrace(newTruth().Traces[0])}}
}

func findStep(answer *trace.Answer, messageType string) *trace.Step {
	for i, step := range answer.Traces[0].Steps {
		if step.Type == messageType {
			return &answer.Traces[0].Steps[i]
		}
	}
	return nil
}

func encodeAnswer(t testing.TB, answer *trace.Answer) string {
	encoded, err := json.Marshal(answer)
	if err != nil {
		t.Fatal(err)
	}
	return string(encoded) + "\n"
}
