package query_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

// A host must be in few traces for its absence to leave answers complete, so this test needs many hosts.
func TestCompleteAnswerDoesNotChangeWhenASilentAgentDelivers(t *testing.T) {
	t.Parallel()
	w := workloadtest.Simulate(t, scenario.Options{Scenario: "loss", HostCount: 100, HostRate: 200, Seed: 7,
		QueryCount: 20, ProfileMessages: 20_000})
	random := rand.New(rand.NewPCG(1, 1))
	site := w.Model.Deployment
	queries := w.ReadQueries(t, workload.QueriesFile)
	start := queries[0].Start
	for len(queries) < 200 {
		request := trace.Query{Start: start + trace.Time(random.Int64N(timeline.TileLength))}
		request.End = request.Start + 10e6
		if component := &site.Components[random.IntN(len(site.Components))]; len(queries)%2 == 0 {
			request.Component = component.Name
		} else {
			request.Host = w.Captures.Hosts()[random.IntN(len(w.Captures.Hosts()))]
		}
		queries = append(queries, request)
	}
	engine := w.NewEngine(t, w.Captures, query.Options{})
	whole := explainAll(t, engine, query.SessionOptions{}, queries)
	statuses := map[trace.Status]int{}
	for range 6 {
		host, _ := site.FindHost(w.Captures.Hosts()[random.IntN(len(w.Captures.Hosts()))])
		silent := timeline.Range{Start: int64(start) - random.Int64N(2e9) + 5e8, End: math.MaxInt64}
		options := query.SessionOptions{Pending: []query.PendingRange{{Host: host, Range: silent, IsSilent: true}}}
		for index, request := range queries {
			answer, err := executeQuery(t, engine.NewSession(options), request)
			testutil.NoError(t, err)
			if len(answer.Traces) > 0 {
				statuses[answer.Status]++
			}
			if actual := answer.AppendJSON(nil); answer.Status == trace.Complete && !bytes.Equal(actual, whole[index]) {
				t.Errorf("under %+v the answer to %+v is %.400s\nand later %.400s", options.Pending, request, actual, whole[index])
			}
		}
	}
	t.Log(statuses)
	if statuses[trace.Complete] < 50 || statuses[trace.Partial] < 50 {
		t.Errorf("the answers with a trace have the statuses %v, expected 50 of each", statuses)
	}
}
