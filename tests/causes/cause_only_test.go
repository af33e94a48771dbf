package causes

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/engine/trace/tracetest"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

// Each scenario takes about 4 CPU seconds to simulate, so the default has those in which the expansion differs most.
var (
	causeOnlyScenarios = flag.String("cause-only-scenarios", "storm,real-program,tolerated-failures,controller-death,slow-dependency,field-links,outage-mix",
		"scenarios of TestCauseOnlyStatesTheCausesOfTheWholeTraces, or all")
	causeOnlySeed = flag.Uint64("cause-only-seed", 1, "its seed")
	causeOnlyRate = flag.Float64("cause-only-rate", 100, "its messages per second and host")
)

// describeCause returns what tree states about the failure id, without the ids and times that depend on the size of tree.
func describeCause(tree *trace.Tree, id string) string {
	describePath := func(id string) (text string) {
		for _, node := range tree.ByID[id].Path() {
			if step := node.Step; step != nil {
				text += fmt.Sprintf("/%s>%s %v %s", step.Type, step.To, step.Wire, step.Outcome)
			} else {
				text += fmt.Sprintf("/%s>%s %s", node.Gap.Type, node.Gap.To, node.Gap.Reason)
			}
		}
		return text
	}
	text, failure := describePath(id), tree.ByID[id].Step
	if failure == nil || failure.Cause == "" {
		return text
	}
	text += fmt.Sprintf(" originates in %s at %v", describePath(failure.Cause), failure.CauseConfidence)
	for _, candidate := range failure.CauseCandidates {
		text += fmt.Sprintf(", or in %s>%s %s at %v", candidate.Type, candidate.To, candidate.Trace, candidate.Probability)
	}
	if origin := tree.ByID[failure.Cause].Step; origin != nil {
		if blocked := origin.Blocked; blocked != nil {
			text += fmt.Sprintf(", %s %s %s", blocked.Reason, blocked.Host, blocked.Component)
		}
		for _, link := range origin.Links {
			text += fmt.Sprintf(", %s %s %s>%s at %v", link.Relation, link.Host, link.Target.Type, link.Target.To, link.Confidence)
		}
	}
	return text
}

// listCauses returns the id and the cause of each trace of answer, and the causes of its selected failures, sorted.
func listCauses(answer *trace.Answer) (causes []string, stepCount int) {
	for index := range answer.Traces {
		current := &answer.Traces[index]
		tree := trace.NewTree(current)
		causes, stepCount = append(causes, current.ID), stepCount+len(current.Steps)
		if current.Cause != nil {
			causes = append(causes, current.ID+" "+describeCause(tree, current.Cause.Effect))
		}
		for _, selection := range answer.Selected {
			for position := 0; selection.Trace == current.ID && position < len(selection.Steps); position++ {
				causes = append(causes, current.ID+" selects "+describeCause(tree, selection.Steps[position]))
			}
		}
	}
	slices.Sort(causes)
	return causes, stepCount
}

// checkSendTimes fails t if the order of a trace has moved a send far beyond the time at which its sender's tap captured it.
// Only the whole trace has such an order, so the two kinds of answers would differ.
func checkSendTimes(t *testing.T, answer *trace.Answer) {
	const maxShift = 50 * time.Millisecond
	for _, current := range answer.Traces {
		for _, step := range current.Steps {
			sent := slices.IndexFunc(step.Evidence, func(evidence trace.Evidence) bool { return evidence.Direction == "send" })
			index := slices.IndexFunc(current.Clocks, func(clock trace.Clock) bool { return clock.Host == step.FromHost })
			if sent < 0 || index < 0 {
				continue
			}
			clock := current.Clocks[index]
			shift := time.Duration(int64(step.SendTime-step.Evidence[sent].CaptureTime) - clock.OffsetNS)
			if shift > maxShift+time.Duration(clock.UncertaintyNS) {
				t.Errorf("step %s of trace %s is sent %v after its capture, expected at most %v", step.ID, current.ID, shift, maxShift)
			}
		}
	}
}

// compareCauses simulates 12 hosts with options, and fails t unless both kinds of answers state the same causes. It returns their step counts.
func compareCauses(t *testing.T, options scenario.Options) (wholeCount, causeCount int) {
	options.HostCount, options.QueryCount, options.ProfileMessages = 12, 1, 5000
	w := workloadtest.Simulate(t, options)
	engine := w.NewEngine(t, w.Captures, query.Options{})
	for _, request := range []trace.Query{
		{Start: tracetest.Start + 2e9, End: tracetest.Start + 5e9, Failures: true},
		{Start: tracetest.Start + 1e9, End: tracetest.Start + 2e9, Host: "ctl-001"},
	} {
		whole := workloadtest.Explain(t, engine, request)
		checkSendTimes(t, whole)
		expected, stepCount := listCauses(whole)
		wholeCount += stepCount
		request.CauseOnly = true
		actual, stepCount := listCauses(workloadtest.Explain(t, engine, request))
		causeCount += stepCount
		for index := range max(len(expected), len(actual)) {
			if index >= min(len(expected), len(actual)) || expected[index] != actual[index] {
				t.Fatalf("query %+v states\n%q\nexpected\n%q", request, actual[index:min(index+1, len(actual))], expected[index:min(index+1, len(expected))])
			}
		}
	}
	return wholeCount, causeCount
}

func TestCauseOnlyStatesTheLinksOfTheWholeTrace(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]scenario.Options{
		"delayed call":         {Scenario: "real-program", Application: "signalling", HostRate: 200, Seed: 30402},
		"unawaited reply":      {Scenario: "real-program", Application: "signalling", HostRate: 100, Seed: 30406},
		"late lost reply":      {Scenario: "storm", Application: "signalling", HostRate: 300, Seed: 70105},
		"late hidden timeout":  {Scenario: "hot10", Application: "random", HostRate: 300, Seed: 70104},
		"block after an event": {Scenario: "outage-mix", Application: "random", HostRate: 200, Seed: 30404},
		"late hidden reply":    {Scenario: "few-fields", Application: "signalling", HostRate: 300, Seed: 70105},
		"one-way slow link":    {Scenario: "field-links", Application: "random", HostRate: 300, Seed: 70105},
		"late timer":           {Scenario: "outage-mix", Application: "random", HostRate: 300, Seed: 70104},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			compareCauses(t, options)
		})
	}
}

func TestCauseOnlyStatesTheCausesOfTheWholeTraces(t *testing.T) {
	t.Parallel()
	names := strings.Split(*causeOnlyScenarios, ",")
	if *causeOnlyScenarios == "all" {
		names = scenario.ListNames()
	}
	for _, name := range names {
		for _, application := range []string{"signalling", "random"} {
			t.Run(name+"/"+application, func(t *testing.T) {
				t.Parallel()
				wholeCount, causeCount := compareCauses(t, scenario.Options{Scenario: name, Application: application, HostRate: *causeOnlyRate, Seed: *causeOnlySeed})
				if causeCount >= wholeCount {
					t.Errorf("the cause-only answers have %d steps, expected fewer than the %d of the whole traces", causeCount, wholeCount)
				}
			})
		}
	}
}
