package wiretest

import (
	"slices"
	"strings"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/wiretest/oracle"
)

func readQuickCorpus(t *testing.T) []*Subject {
	subjects, err := ReadSubjects(t.Context(), "testdata/quick.corpus")
	testutil.NoError(t, err)
	return subjects
}

func TestGeneratedVariantsKeepTheProperties(t *testing.T) {
	t.Parallel()
	subjects := readQuickCorpus(t)
	for mode, count := range map[Mode]int{Lossless: 24, Random: 72, Uniform: 24} {
		report := RunCampaign(t.Context(), func(yield func(Case) bool) {
			for c := range GenerateCases(subjects, mode, 0) {
				if c.ComparesInterfaces = c.Seed%7 == 0; !yield(c) {
					return
				}
			}
		}, count)
		if report.FailedCount > 0 {
			t.Errorf("mode %s: %v", mode, report)
		}
		if mode == Uniform && report.AmbiguousShare() >= MaxAmbiguousShare {
			t.Errorf("the share of ambiguous verdicts is %v, expected under %v", report.AmbiguousShare(), MaxAmbiguousShare)
		}
	}
}

// These variants fail with a mutant that the first 72 miss; see journal/restored-checks.md.
func TestVariantsThatDetectFurtherMutantsKeepTheProperties(t *testing.T) {
	t.Parallel()
	subjects := readQuickCorpus(t)
	for mutant, seeds := range map[string][]uint64{"ledger-hole-direction": {185, 293}, "link-ignores-skew": {257, 261}} {
		for _, seed := range seeds {
			if report := RunCampaign(t.Context(), GenerateCases(subjects, Random, seed), 1); report.FailedCount > 0 {
				t.Errorf("the variant for the mutant %s: %v", mutant, report)
			}
		}
	}
}

// The corpus holds executions of a larger campaign whose lossless captures get a wrong answer.
func TestFailingExecutionsKeepTheProperties(t *testing.T) {
	t.Parallel()
	subjects, err := ReadSubjects(t.Context(), "testdata/failing.corpus")
	testutil.NoError(t, err)
	// Each execution has exactly its listed classes of violation, each as often as it is listed.
	knownClasses := map[uint64][]string{
		2: {"http evidence: a tap that holds the message is said to lack it"},
		4: {"http message: captured reply is absent"},
		5: {"rasta outcome: answered call is stated as unanswered (the caller's tap has the reply)", "rasta pair: split trace"},
	}
	for c := range GenerateCases(subjects, Lossless, 0) {
		remaining := c.CheckProperties(t.Context()).Violations
		for _, class := range knownClasses[c.Seed] {
			testutil.ExpectFailure(t, "generated-variants", func(t testing.TB) {
				if index := slices.IndexFunc(remaining, func(violation oracle.Violation) bool { return violation.Class == class }); index >= 0 {
					t.Errorf("seed %d: %v", c.Seed, remaining[index])
					remaining = slices.Delete(remaining, index, index+1)
				}
			})
		}
		for _, violation := range remaining {
			t.Errorf("seed %d: %s: %s", c.Seed, violation.Class, violation.Detail)
		}
	}
}

func TestOracleRejectsAlteredAnswers(t *testing.T) {
	t.Parallel()
	mutations := map[string]func(answer *trace.Answer, call *trace.Step){
		"message: doubled":     func(answer *trace.Answer, _ *trace.Step) { answer.Traces = append(answer.Traces, answer.Traces[0]) },
		"message: captured":    func(answer *trace.Answer, _ *trace.Step) { answer.Traces = answer.Traces[1:] },
		"message: invented":    func(_ *trace.Answer, call *trace.Step) { call.Wire.Sequence += 1 << 20 },
		"message: wrong field": func(_ *trace.Answer, call *trace.Step) { call.Fields["key"] = "1" },
		"outcome":              func(_ *trace.Answer, call *trace.Step) { call.Outcome = trace.Unanswered },
		"delivery":             func(_ *trace.Answer, call *trace.Step) { call.Delivery = trace.NotDelivered },
		"evidence":             func(_ *trace.Answer, call *trace.Step) { call.Evidence[0].CaptureTime++ },
	}
	checkedCount := 0
	for _, subject := range readQuickCorpus(t)[:8] {
		lossless, err := subject.baselines[false]()
		testutil.NoError(t, err)
		if len(lossless.Violations) > 0 || lossless.answer.Traces[0].Cause != nil {
			continue
		}
		for class, mutate := range mutations {
			answer, err := trace.ParseAnswer(lossless.answer.AppendJSON(nil))
			testutil.NoError(t, err)
			steps := answer.Traces[0].Steps
			index := slices.IndexFunc(steps, func(step trace.Step) bool { return step.Kind == trace.KindCall })
			if index < 0 {
				continue
			}
			checkedCount++
			mutate(answer, &steps[index])
			violations := subject.ReviewAnswer(lossless.captures, answer).Violations
			if !slices.ContainsFunc(violations, func(violation oracle.Violation) bool { return strings.HasPrefix(violation.Class, class) }) {
				t.Errorf("execution %d: expected a violation of the class %q, got %v", subject.Plan.Seed, class, violations)
			}
		}
	}
	if checkedCount < 2*len(mutations) {
		t.Errorf("only %d altered answers were checked", checkedCount)
	}
}
