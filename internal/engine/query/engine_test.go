package query_test

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/schedule"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/score"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

func simulateWorkload(t *testing.T, scenarioName string) *workloadtest.Workload {
	return workloadtest.Simulate(t, scenario.Options{Scenario: scenarioName, HostCount: 8, HostRate: 400, Seed: 5,
		QueryCount: 20, ProfileMessages: 10_000})
}

func TestAnswersAreCompleteAndHaveNoViolation(t *testing.T) {
	t.Parallel()
	for name, open := range map[string]func(*testing.T) *workloadtest.Workload{
		"sample": func(t *testing.T) *workloadtest.Workload {
			return workloadtest.Open(t, "../../../../shared/workloads/sample")
		},
		"simulated": func(t *testing.T) *workloadtest.Workload { return simulateWorkload(t, "full") },
	} {
		t.Run(name, func(t *testing.T) {
			w := open(t)
			engine := w.NewEngine(t, w.Captures, query.Options{})
			for fileName, metric := range map[string]string{workload.QueriesFile: score.RootCause,
				workload.WindowQueriesFile: score.ParentLink} {
				report := w.ScoreQueries(t, engine, fileName)
				if report.ViolationCount > 0 || report.Metrics[score.Complete].Share() < 1 ||
					report.Metrics[metric].Share() < 0.9 {
					t.Errorf("%s:\n%s", fileName, report)
				}
			}
		})
	}
}

func TestAnswersDoNotDependOnCacheOrQueryOrder(t *testing.T) {
	t.Parallel()
	w := simulateWorkload(t, "loss")
	queries := w.ReadQueries(t, workload.QueriesFile)
	large := w.NewEngine(t, w.Captures, query.Options{})
	var expected [][]byte
	for _, request := range queries {
		expected = append(expected, workloadtest.Explain(t, large, request).AppendJSON(nil))
	}
	const cacheSize = 4 << 20
	resources := query.NewResources(cacheSize, query.DefaultMaxSteps)
	small := w.NewEngine(t, w.Captures, query.Options{Resources: resources})
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(len(queries)) {
		if actual := workloadtest.Explain(t, small, queries[index]).AppendJSON(nil); !bytes.Equal(actual,
			expected[index]) {
			t.Fatalf("query %d has another answer with a small cache", index)
		}
	}
	if size := resources.CacheStatistics().Size; size > cacheSize || size < cacheSize/2 {
		t.Errorf("the cache holds %d bytes; expected it to be full at %d", size, cacheSize)
	}
}

func TestTraceIDOpensTheSameTrace(t *testing.T) {
	t.Parallel()
	w := simulateWorkload(t, "full")
	engine := w.NewEngine(t, w.Captures, query.Options{})
	other := w.NewEngine(t, w.Captures, query.Options{})
	traces := workloadtest.Explain(t, engine, w.ReadQueries(t, workload.WindowQueriesFile)[0]).Traces
	if len(traces) < 50 {
		t.Fatalf("the window holds only %d traces", len(traces))
	}
	for index, expected := range traces {
		if actual := workloadtest.Explain(t, other, trace.Query{Trace: expected.ID}).Traces; !reflect.DeepEqual(actual,
			traces[index:index+1]) {
			t.Fatalf("id %s opens %+v\nexpected %+v", expected.ID, actual, expected)
		}
	}
}

func TestInvalidAndOversizedQueries(t *testing.T) {
	t.Parallel()
	w := simulateWorkload(t, "full")
	engine := w.NewEngine(t, w.Captures, query.Options{Resources: query.NewResources(query.DefaultCacheSize, 1000)})
	unlisted := w.NewEngine(t, struct{ capture.Source }{w.Captures}, query.Options{})
	window := w.ReadQueries(t, workload.WindowQueriesFile)[0]
	hosts := w.Model.Deployment.Hosts
	for expected, request := range map[string]trace.Query{
		`host "nowhere"`:       {End: 1, Host: "nowhere"},
		"has no tap":           {End: 1, Host: hosts[len(hosts)-1].Name},
		`component "nobody"`:   {End: 1, Component: "nobody"},
		`type "Nothing"`:       {End: 1, Type: "Nothing"},
		`field "colour"`:       {End: 1, Fields: trace.FieldFilters{"colour": "1"}},
		`value "twelve"`:       {End: 1, Fields: trace.FieldFilters{"route": "twelve"}},
		"needs start and end":  {},
		"do not form a window": {Start: 2, End: 2},
		"cannot be combined":   {End: 1, Trace: "00"},
		"is not a trace id":    {Trace: "s1"},
		"matches no message":   {Trace: stitch.Locator{Time: int64(window.Start), Hash: 1}.String()},
		"does not belong":      {Trace: "0000000000000000fff0000000000000"},
	} {
		if _, err := engine.Explain(t.Context(), request); !input.IsError(err) ||
			!strings.Contains(err.Error(), expected) {
			t.Errorf("%+v: error %v, expected an input error with %q", request, err, expected)
		}
	}
	for expected, answer := range map[string]*trace.Answer{
		"1000 steps":   workloadtest.Explain(t, engine, window),
		"host-seconds": workloadtest.Explain(t, unlisted, trace.Query{Start: 1, End: window.End}),
	} {
		if answer.Status != trace.Refused || !strings.Contains(answer.Reason, expected) {
			t.Errorf("status %s and reason %q, expected a refusal with %q", answer.Status, answer.Reason, expected)
		}
	}
	if answer := workloadtest.Explain(t, engine,
		w.ReadQueries(t, workload.QueriesFile)[0]); answer.Status != trace.Complete {
		t.Errorf("after a refusal, a small query is %s: %s", answer.Status, answer.Reason)
	}
}

func TestQueryLosesItsUrgencyWithItsSize(t *testing.T) {
	w := simulateWorkload(t, "full")
	engine := w.NewEngine(t, w.Captures, query.Options{})
	span := getSpan(t, w)
	for _, test := range []struct {
		request  trace.Query
		expected schedule.Priority
	}{
		{w.ReadQueries(t, workload.QueriesFile)[0], schedule.SmallQuery},
		{w.ReadQueries(t, workload.WindowQueriesFile)[0], schedule.LargeQuery},
		{trace.Query{Start: trace.Time(span.Start - 60e9), End: trace.Time(span.Start), Failures: true},
			schedule.SmallQuery},
	} {
		session := engine.NewSession(query.SessionOptions{})
		if _, err := executeQuery(t, session, test.request); err != nil || session.Priority() != test.expected {
			t.Errorf("%+v ends with priority %s and error %v, expected %s", test.request, session.Priority(), err,
				test.expected)
		}
	}
	// Without a list of the uncovered time, the same selection computes every empty tile.
	session := w.NewEngine(t, struct{ capture.Source }{w.Captures}, query.Options{}).NewSession(query.SessionOptions{})
	_, err := executeQuery(t, session,
		trace.Query{Start: trace.Time(span.Start - 60e9), End: trace.Time(span.Start), Failures: true})
	if err != nil || session.Priority() != schedule.LargeQuery {
		t.Errorf("a long computation ends with priority %s and error %v", session.Priority(), err)
	}
}
