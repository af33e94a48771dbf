package score

import (
	"strings"
	"testing"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/truth"
)

// newOutageTruth returns a request that is refused because its Move never left for the dead host b:
//
//	0 SetRoute -> 1 (Lock) -> 2 Move, not sent
//	           -> 3 Refused
func newOutageTruth() *truth.File {
	file := newTruth()
	steps := append(file.Traces[0].Steps[:3], file.Traces[0].Steps[7])
	steps[2].Label, steps[2].NotSent, steps[2].TimedOut, steps[2].Faults = truth.Lost, true, true, []int{0}
	steps[3].Cause = new(2)
	file.Traces[0].Steps, file.Queries[0].Selected[0].Step = steps, 3
	file.Header.Faults = []truth.Fault{{Kind: truth.HostUnreachable, Hosts: []string{"b"}, Start: 100, End: new(int64(200))}}
	return file
}

func TestOutageMetrics(t *testing.T) {
	addMissing := func(host string, start, end trace.Time) func(*truth.Step, *trace.Gap, *trace.Answer) {
		return func(_ *truth.Step, _ *trace.Gap, answer *trace.Answer) {
			answer.Status, answer.Missing = trace.Partial, []trace.Missing{{Host: host, Start: start, End: end}}
		}
	}
	for name, test := range map[string]struct {
		edit                  func(cause *truth.Step, gap *trace.Gap, answer *trace.Answer)
		cause, host, complete int
	}{
		"right":          {func(*truth.Step, *trace.Gap, *trace.Answer) {}, 1, 1, 1},
		"other type":     {func(_ *truth.Step, gap *trace.Gap, _ *trace.Answer) { gap.Type = "Read" }, 0, 1, 1},
		"other path":     {func(_ *truth.Step, gap *trace.Gap, _ *trace.Answer) { gap.Parent = new("0") }, 0, 1, 1},
		"capture loss":   {func(_ *truth.Step, gap *trace.Gap, _ *trace.Answer) { gap.Reason = "capture_loss" }, 0, 1, 1},
		"sent, and lost": {func(cause *truth.Step, _ *trace.Gap, _ *trace.Answer) { cause.NotSent = false }, 0, 1, 1},
		"other blocked host": {
			func(_ *truth.Step, gap *trace.Gap, _ *trace.Answer) { gap.Blocked = &trace.Blocked{Host: "a"} }, 1, 0, 1,
		},
		"caller blamed": {func(_ *truth.Step, _ *trace.Gap, answer *trace.Answer) {
			refusal := findStep(answer, "Refused")
			refusal.Cause, refusal.FromHost = refusal.ID, "a"
		}, 0, 0, 1},
		"dead host missing":          {addMissing("b", 90, 210), 1, 1, 1},
		"healthy host missing":       {addMissing("a", 90, 210), 1, 1, 0},
		"missing after the recovery": {addMissing("b", 300, 400), 1, 1, 0},
	} {
		file := newOutageTruth()
		answer := &trace.Answer{Status: trace.Complete, Traces: []trace.Trace{newRightTrace(file.Traces[0])}}
		gap := &answer.Traces[0].Gaps[0]
		gap.Reason, gap.Type, gap.ToHost = trace.NotSent, "Move", "b"
		test.edit(&file.Traces[0].Steps[2], gap, answer)
		var scorer Scorer
		if err := scorer.AddAnswers(file, "queries.jsonl", strings.NewReader(encodeAnswer(t, answer)), "answers"); err != nil {
			t.Fatal(err)
		}
		for metric, count := range map[string]int{StatedCause: test.cause, FaultyHost: test.host, CompleteExceptDead: test.complete} {
			if actual := scorer.Report.Metrics[metric]; actual != (Ratio{count, 1}) {
				t.Errorf("%s: %s is %v, expected %d of 1", name, metric, actual, count)
			}
		}
	}
}
