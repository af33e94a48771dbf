package outages

import (
	"slices"
	"testing"

	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/score"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

func simulateOutage(t *testing.T, options scenario.Options) (*workloadtest.Workload, *query.Engine) {
	options.HostCount, options.HostRate, options.QueryCount = 12, 1000, 100
	site := workloadtest.Simulate(t, options)
	return site, site.NewEngine(t, site.Captures, query.Options{})
}

// Each workload shows one class of wrong causes; journal/outage-causes.md has the figures.
func TestCausesOfOutages(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		options       scenario.Options
		minRightCount int
	}{
		"keys determine the receivers of a backlog": {scenario.Options{Scenario: "link-interruption", Seed: 70001}, 96},
		"long runs on quiet hosts":                  {scenario.Options{Scenario: "field-links", Seed: 70001}, 50},
		"concurrent revealed timeouts":              {scenario.Options{Scenario: "link-interruption", Seed: 52001, SpansOnly: true}, 65},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site, engine := simulateOutage(t, test.options)
			report := site.ScoreQueries(t, engine, workload.QueriesFile)
			right, confidentWrong := report.Metrics[score.StatedCause], report.Metrics[score.ConfidentCausesWrong]
			if right.Count < test.minRightCount || confidentWrong.Count > 0 || report.ViolationCount > 0 {
				t.Errorf("right causes %v, wrong confident ones %v, violations %+v; expected at least %d, none and none",
					right, confidentWrong, report.Violations, test.minRightCount)
			}
		})
	}
}

// The application fails a request whose CheckSection or MovePoint times out.
func TestSlowCallsOfASuccessfulRequestHaveNoTimeout(t *testing.T) {
	t.Parallel()
	site, engine := simulateOutage(t, scenario.Options{Scenario: "field-links", Seed: 70004, SpansOnly: true})
	for _, request := range site.ReadQueries(t, workload.QueriesFile) {
		for _, answered := range workloadtest.Explain(t, engine, request).Traces {
			for _, call := range answered.Steps {
				isSuccess := func(reply trace.Step) bool { return reply.Type == "ElementsReady" && *reply.Parent == *call.Parent }
				if call.Outcome == trace.Timeout && (call.Type == "CheckSection" || call.Type == "MovePoint") && call.Parent != nil &&
					slices.ContainsFunc(answered.Steps, isSuccess) {
					t.Errorf("trace %s: %s %s has timed out, although its sender reports success", answered.ID, call.ID, call.Type)
				}
			}
		}
	}
}

// A component hangs, and then sends its backlog to instances on other hosts. Each request once had a confident call to the local one.
func TestStalledCallerHasNoConfidentCallToALocalInstance(t *testing.T) {
	t.Parallel()
	site := workloadtest.Simulate(t, scenario.Options{
		Application: "random", Scenario: "outage-mix", Seed: 101162, HostCount: 12, HostRate: 600, QueryCount: 40,
	})
	wrong := site.ScoreQueries(t, site.NewEngine(t, site.Captures, query.Options{}), workload.QueriesFile).Metrics[score.ConfidentStepsWrong]
	if wrong.Share() > 0.005 || wrong.Total < 1000 {
		t.Errorf("%v of the confident steps are wrong, expected at most 0.5%% of at least 1,000", wrong)
	}
}

// A hidden call times out, and the call around it may have timed out first, so the hidden failure reply is uncertain.
func TestFailureWithinAnEnclosingTimeoutIsNotConfident(t *testing.T) {
	t.Parallel()
	site := workloadtest.Simulate(t, scenario.Options{
		Application: "random", Scenario: "hidden-hang", Seed: 110005, HostCount: 12, HostRate: 500, QueryCount: 40, SpansOnly: true,
	})
	wrong := site.ScoreQueries(t, site.NewEngine(t, site.Captures, query.Options{}), workload.QueriesFile).Metrics[score.ConfidentStepsWrong]
	if wrong.Share() > 0.005 || wrong.Total < 1000 {
		t.Errorf("%v of the confident steps are wrong, expected at most 0.5%% of at least 1,000", wrong)
	}
}
