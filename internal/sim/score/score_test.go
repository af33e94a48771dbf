package score

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"kilntrace/internal/base/input"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/truth"
)

func addAnswer(t *testing.T, scorer *Scorer, file *truth.File, answer *trace.Answer) *Report {
	t.Helper()
	if err := scorer.AddAnswers(file, "queries.jsonl", strings.NewReader(encodeAnswer(t, answer)), "answers"); err != nil {
		t.Fatal(err)
	}
	return &scorer.Report
}

// addLinks links the true cause to trace 1, and the stated one to statedTrace.
func addLinks(answer *trace.Answer, file *truth.File, kind string, relation trace.Relation, statedTrace int) {
	file.Traces[0].Steps[3].Link = &truth.Link{Kind: kind, Steps: []truth.StepRef{{Trace: 1, Step: 1}}}
	request := trace.NewReference(&newRightTrace(file.Traces[statedTrace]).Steps[0])
	findStep(answer, "Stuck").Links = []trace.Link{{Relation: relation, Confidence: 1, Request: &request}}
}

func TestMetrics(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*trace.Answer, *truth.File)
		expected map[string]Ratio
	}{
		"right answer": {func(*trace.Answer, *truth.File) {}, map[string]Ratio{
			Exact: {1, 1}, ExactUnambiguous: {1, 1}, ExactQueries: {1, 1}, Complete: {1, 1}, ParentLink: {6, 6}, RequestLink: {2, 2},
			HiddenPrecision: {2, 2}, HiddenRecall: {2, 2}, RootCause: {1, 1}, StatedCause: {1, 1}, TraceCause: {1, 1},
			StatedOrigin: {1, 1}, ConfidentCauses: {1, 1}, ConfidentCausesWrong: {0, 1},
			Confident: {1, 1}, ConfidentTracesWrong: {0, 1}, ConfidentSteps: {8, 8}, ConfidentStepsWrong: {0, 8},
		}},
		"children are unordered": {
			func(a *trace.Answer, _ *truth.File) { slices.Reverse(a.Traces[0].Steps[6:]) },
			map[string]Ratio{Exact: {1, 1}},
		},
		"wrong parent off the path": {func(a *trace.Answer, _ *truth.File) { findStep(a, "Audit").Parent = new("1") }, map[string]Ratio{
			Exact:                {0, 1},
			ParentLink:           {5, 6},
			RequestLink:          {1, 2},
			RootCause:            {1, 1},
			ConfidentTracesWrong: {1, 1},
			ConfidentStepsWrong:  {1, 8},
		}},
		"unsure wrong parent on the path": {
			func(a *trace.Answer, _ *truth.File) {
				findStep(a, "Move").Parent = new("0")
				findStep(a, "Move").Confidence = 0.5
				a.Traces[0].Confidence = 0.5
			},
			map[string]Ratio{
				RootCause:            {0, 1},
				Confident:            {0, 1},
				ConfidentTracesWrong: {},
				ConfidentSteps:       {7, 8},
				ConfidentStepsWrong:  {0, 7},
			},
		},
		"wrong stated cause": {
			func(a *trace.Answer, _ *truth.File) { findStep(a, "Refused").Cause, a.Traces[0].Cause.Step = "6", "6" },
			map[string]Ratio{
				RootCause:            {1, 1},
				StatedCause:          {0, 1},
				StatedOrigin:         {0, 1},
				TraceCause:           {0, 1},
				ConfidentCausesWrong: {1, 1},
			},
		},
		"right origin by a wrong path": {func(a *trace.Answer, _ *truth.File) { findStep(a, "Move").Parent = new("0") },
			map[string]Ratio{StatedCause: {0, 1}, StatedOrigin: {1, 1}, ConfidentCauses: {1, 1}, ConfidentCausesWrong: {1, 1}}},
		"unsure wrong cause": {func(a *trace.Answer, _ *truth.File) {
			findStep(a, "Refused").Cause, findStep(a, "Refused").CauseConfidence = "6", 0.989
		}, map[string]Ratio{StatedCause: {0, 1}, ConfidentCauses: {0, 1}, ConfidentCausesWrong: {}}},
		"right lock holder": {func(a *trace.Answer, f *truth.File) { addLinks(a, f, truth.LockLink, "held_by", 1) },
			map[string]Ratio{LockHolder: {1, 1}, ConfidentLinksWrong: {0, 1}, SharedCall: {}}},
		"wrong lock holder": {func(a *trace.Answer, f *truth.File) { addLinks(a, f, truth.LockLink, "held_by", 0) },
			map[string]Ratio{LockHolder: {0, 1}, ConfidentLinksWrong: {1, 1}, StatedCause: {1, 1}}},
		"follower without its leader": {func(a *trace.Answer, f *truth.File) { addLinks(a, f, truth.SharedLink, "held_by", 1) },
			map[string]Ratio{SharedCall: {0, 1}, ConfidentLinksWrong: {1, 1}, StatedCause: {0, 1}}},
		"origin among the candidates": {func(a *trace.Answer, _ *truth.File) {
			refused := findStep(a, "Refused")
			refused.Cause = "6"
			refused.CauseCandidates = []trace.Candidate{{Reference: trace.NewReference(findStep(a, "Stuck"))}}
		}, map[string]Ratio{StatedOrigin: {0, 1}, CandidateOrigin: {1, 1}}},
		"switch of a component of the trace": {func(_ *trace.Answer, f *truth.File) {
			f.Header.Moves = []truth.Move{{Component: "lock", Host: "b"}}
		},
			map[string]Ratio{StatedCause: {1, 1}, StatedCauseOutsideSwitch: {}}},
		"later switch": {func(_ *trace.Answer, f *truth.File) {
			f.Header.Moves = []truth.Move{{Component: "lock", Host: "b", Time: 1e9}}
		},
			map[string]Ratio{StatedCauseOutsideSwitch: {1, 1}}},
		"repeated hidden step": {func(a *trace.Answer, _ *truth.File) {
			repeated := *findStep(a, "Lock")
			repeated.ID = "repeated"
			a.Traces[0].Steps = append(a.Traces[0].Steps, repeated)
		}, map[string]Ratio{Exact: {0, 1}, HiddenPrecision: {2, 3}, HiddenRecall: {2, 2}}},
		"unselected trace": {func(a *trace.Answer, f *truth.File) { a.Traces = append(a.Traces, newRightTrace(f.Traces[1])) },
			map[string]Ratio{Exact: {1, 1}, ExactQueries: {0, 1}, HiddenPrecision: {2, 4}, ConfidentTracesWrong: {0, 2}}},
		"optional trace": {func(a *trace.Answer, f *truth.File) {
			a.Traces = append(a.Traces, newRightTrace(f.Traces[1]))
			f.Queries[0].Optional = []truth.StepRef{{Trace: 1}}
		}, map[string]Ratio{ExactQueries: {1, 1}, HiddenPrecision: {2, 2}, Confident: {1, 1}}},
		"link outside the truth": {func(a *trace.Answer, _ *truth.File) {
			unknown := *findStep(newRightAnswer(), "Move")
			unknown.Parent, unknown.Wire.Sequence = nil, 999
			a.Traces = append(a.Traces, trace.Trace{ID: "other", Steps: []trace.Step{unknown}})
		}, map[string]Ratio{ConfidentStepsWrong: {0, 8}}},
		"ambiguous trace": {func(_ *trace.Answer, f *truth.File) { f.Traces[0].Ambiguity = []string{"timing"} },
			map[string]Ratio{Exact: {1, 1}, ExactUnambiguous: {}}},
		"refusal": {
			func(a *trace.Answer, _ *truth.File) { *a = trace.Answer{Status: trace.Refused, Reason: "overload"} },
			map[string]Ratio{
				Complete:        {0, 1},
				Exact:           {0, 1},
				ParentLink:      {0, 6},
				HiddenRecall:    {0, 2},
				RootCause:       {0, 1},
				ConfidentCauses: {0, 1},
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			answer := newRightAnswer()
			file := newTruth()
			test.change(answer, file)
			report := addAnswer(t, &Scorer{}, file, answer)
			for metric, expected := range test.expected {
				if report.Metrics[metric] != expected || report.ViolationCount > 0 {
					t.Fatalf("expected %s %v and no violation, got\n%v", metric, expected, report)
				}
			}
		})
	}
}

func TestViolations(t *testing.T) {
	deleteGap := func(index int) func(*trace.Answer) {
		return func(a *trace.Answer) { a.Traces[0].Gaps = slices.Delete(a.Traces[0].Gaps, index, index+1) }
	}
	for expected, changes := range map[string][]func(*trace.Answer){
		CrossHostInferred: {func(a *trace.Answer) { findStep(a, "Lock").To = "point" }},
		ObservedNotCaptured: {
			func(a *trace.Answer) { findStep(a, "Move").Wire = nil },
			func(a *trace.Answer) { findStep(a, "Move").Evidence = nil },
			func(a *trace.Answer) { findStep(a, "Move").Wire.Sequence = 4 }, // that of the lost call
			func(a *trace.Answer) { findStep(a, "Move").Kind = "event" },
		},
		MissingRule: {
			func(a *trace.Answer) { findStep(a, "Move").Rule = "" },
			func(a *trace.Answer) { findStep(a, "Lock").Rule = "unmodeled" },
		},
		SendNotBeforeReceive: {
			func(a *trace.Answer) { findStep(a, "State").ReceiveTime = findStep(a, "State").SendTime },
			func(a *trace.Answer) { findStep(a, "State").ReceiveTime = 0 },
			func(a *trace.Answer) { findStep(a, "Lock").Kind = "timer" },
		},
		ChildBeforeParent: {
			func(a *trace.Answer) { slices.Reverse(a.Traces[0].Steps[:2]) },
			func(a *trace.Answer) { findStep(a, "State").SendTime = findStep(a, "Lock").SendTime },
			func(a *trace.Answer) { findStep(a, "Move").After = []string{"7"} },
		},
		MessageInTwoTraces: {func(a *trace.Answer) {
			a.Traces = append(a.Traces, trace.Trace{ID: "other", Steps: a.Traces[0].Steps[:1]})
		}},
		MalformedAnswer: {
			func(a *trace.Answer) { a.Status = "done" },
			func(a *trace.Answer) { a.Status = trace.Partial },
			func(a *trace.Answer) { a.Status, a.Reason = trace.Refused, "overload" },
			func(a *trace.Answer) { a.Missing = []trace.Missing{{Host: "a"}} },
			func(a *trace.Answer) { findStep(a, "Lock").Label = "guessed" },
			func(a *trace.Answer) { findStep(a, "Lock").From, findStep(a, "Lock").To = "x", "x" },
			func(a *trace.Answer) { markPartial(a).Steps[1].ID = "0" },
			func(a *trace.Answer) { markPartial(a).Steps[1].Parent = new("absent") },
			func(a *trace.Answer) { markPartial(a).Steps[1].Parent = new("2") },
		},
		SelectedAbsent:  {func(a *trace.Answer) { a.Traces = nil }},
		LossNotReported: {deleteGap(0), deleteGap(2), func(a *trace.Answer) { findStep(a, "State").Parent = new("1") }},
	} {
		for index, change := range changes {
			answer := newRightAnswer()
			change(answer)
			violations := addAnswer(t, &Scorer{}, newTruth(), answer).Violations
			if !slices.Equal(slices.Collect(maps.Keys(violations)), []string{expected}) {
				t.Errorf("change %d: expected only %s, got %v", index, expected, violations)
			}
		}
	}
}

func TestConnectionAttemptMustBeCapturedAndUnique(t *testing.T) {
	for _, test := range []struct {
		sequences []uint64
		expected  []string
	}{
		{[]uint64{500}, nil},
		{[]uint64{501}, []string{ObservedNotCaptured}},
		{[]uint64{500, 500}, []string{MessageInTwoTraces}},
	} {
		answer := newRightAnswer()
		for index, sequence := range test.sequences {
			attempt := *findStep(answer, "Move")
			attempt.ID = fmt.Sprint("attempt", index)
			attempt.Wire = &trace.Wire{
				Transport:   "tcp",
				Source:      "lock",
				Destination: "point",
				Sequence:    sequence,
				Ordinal:     connectionErrorOrdinal,
			}
			answer.Traces[0].Steps = append(answer.Traces[0].Steps, attempt)
		}
		violations := addAnswer(t, &Scorer{}, newTruth(), answer).Violations
		if !slices.Equal(slices.Collect(maps.Keys(violations)), test.expected) {
			t.Errorf("SYN sequences %v: expected %v, got %v", test.sequences, test.expected, violations)
		}
	}
}

// markPartial excuses the absence of the selected message.
func markPartial(answer *trace.Answer) *trace.Trace {
	answer.Status, answer.Missing = trace.Partial, []trace.Missing{{Host: "a"}}
	return &answer.Traces[0]
}

func TestViolationsAcrossAnswers(t *testing.T) {
	for expected, change := range map[string]func(*trace.Trace){
		TraceDiffers:       func(second *trace.Trace) { second.Confidence = 0.5 },
		MessageInTwoTraces: func(second *trace.Trace) { second.ID = "other" },
	} {
		scorer := &Scorer{}
		second := newRightAnswer()
		change(&second.Traces[0])
		addAnswer(t, scorer, newTruth(), newRightAnswer())
		if violations := addAnswer(t, scorer, newTruth(), second).Violations; len(violations) != 1 || violations[expected].Count == 0 {
			t.Errorf("expected only %s, got %v", expected, violations)
		}
	}
}

func TestDetailsAndCalibrationShowTheWrongLink(t *testing.T) {
	var details strings.Builder
	answer := newRightAnswer()
	findStep(answer, "Audit").Parent, findStep(answer, "Audit").Confidence = new("1"), 0.75
	var merged Report
	merged.Merge(addAnswer(t, &Scorer{Details: &details}, newTruth(), answer))
	lines := strings.Split(strings.TrimSpace(details.String()), "\n")
	if len(lines) != 3 || !strings.HasPrefix(lines[1], "  - Audit") ||
		!strings.Contains(lines[2], "(inferred Lock route>lock)") || !strings.Contains(lines[2], "0.7500") {
		t.Errorf("unexpected details:\n%v", &details)
	}
	if expected := (Bin{0.7, 0.75, Ratio{0, 1}}); !slices.Contains(merged.StepCalibration[:], expected) {
		t.Errorf("expected the bin %v in %v", expected, merged.StepCalibration)
	}
}

func TestWrongCausesShowBothPaths(t *testing.T) {
	var wrongCauses strings.Builder
	answer := newRightAnswer()
	findStep(answer, "Refused").Cause = "6"
	addAnswer(t, &Scorer{WrongCauses: &wrongCauses}, newTruth(), answer)
	lines := strings.Split(strings.TrimSpace(wrongCauses.String()), "\n")
	if len(lines) != 3 || !strings.HasPrefix(lines[0], "wrong-origin at confidence 1.0000") ||
		!strings.HasPrefix(lines[1], "  - cause Stuck") || !strings.HasPrefix(lines[2], "  + cause (inferred Blocked") {
		t.Errorf("unexpected list:\n%v", &wrongCauses)
	}
}

func TestBadAnswerFilesAreInputErrors(t *testing.T) {
	line := encodeAnswer(t, newRightAnswer())
	for text, expected := range map[string]string{"": "has 0 answers", line + line: "has 2 answers", "\n{": "answers:2"} {
		err := new(Scorer).AddAnswers(newTruth(), "queries.jsonl", strings.NewReader(text), "answers")
		if !input.IsError(err) || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an input error with %q, got %v", expected, err)
		}
	}
}

func FuzzAddAnswers(f *testing.F) {
	f.Add(encodeAnswer(f, newRightAnswer()))
	f.Add(strings.ReplaceAll(encodeAnswer(f, newRightAnswer()), `"inferred"`, `"lost"`))
	f.Fuzz(func(t *testing.T, text string) {
		scorer := Scorer{Details: &strings.Builder{}}
		if err := scorer.AddAnswers(newTruth(), "queries.jsonl", strings.NewReader(text), "answers"); err != nil && !input.IsError(err) {
			t.Errorf("expected an input error, got %v", err)
		}
	})
}

func TestTraceWithAnUnexpandedStepKeepsTheChecksOfItsReadTap(t *testing.T) {
	newAnswer := func() *trace.Answer {
		answer := newRightAnswer()
		findStep(answer, "Move").Unexpanded = true
		return answer
	}
	for missingTap, expected := range map[string][]string{"a": {LossNotReported}, "b": nil} { // a has the caller of Move
		file, answer := newTruth(), newAnswer()
		file.Traces[0].Steps[3].MissedBy = []string{missingTap}
		findStep(answer, "Stuck").ToHost = "a"
		answer.Traces[0].Gaps = answer.Traces[0].Gaps[1:]
		violations := addAnswer(t, &Scorer{CauseOnly: true}, file, answer).Violations
		if !slices.Equal(slices.Collect(maps.Keys(violations)), expected) {
			t.Errorf("without the gap of tap %s: expected %v, got %v", missingTap, expected, violations)
		}
	}
	scorer, changed := &Scorer{CauseOnly: true}, newAnswer()
	changed.Traces[0].Confidence = 0.5
	addAnswer(t, scorer, newTruth(), newRightAnswer())
	if violations := addAnswer(t, scorer, newTruth(), newAnswer()).Violations; len(violations) > 0 {
		t.Errorf("after the whole trace: expected no violation, got %v", violations)
	}
	if violations := addAnswer(t, scorer, newTruth(), changed).Violations; violations[TraceDiffers].Count == 0 {
		t.Errorf("expected %s, got %v", TraceDiffers, violations)
	}
}
