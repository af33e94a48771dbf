package coordinator

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

// countTiles empties the caches of decoded tiles, and returns how many tiles queries have solved and decoded so far.
func countTiles(coordinators []*Coordinator) (solvedCount, decodedCount uint64) {
	for _, c := range coordinators {
		c.resources.ReleaseOldTiles(0)
		solvedCount += c.resources.SolvedTileCount.Load()
		decodedCount += c.resources.DecodedTileCount.Load()
	}
	return solvedCount, decodedCount
}

// watchSlowMachine returns a function that reports, until ctx ends, whether the machine explains the timeout of a query that starts
// now: the process has been paused, or tiles were still solved or decoded after half of queryTimeout. A hung query shows neither.
func watchSlowMachine(ctx context.Context, coordinators []*Coordinator) func() bool {
	countProcessedTiles := func() (count uint64) {
		for _, c := range coordinators {
			count += c.resources.SolvedTileCount.Load() + c.resources.DecodedTileCount.Load()
		}
		return count
	}
	var midpointCount atomic.Pointer[uint64]
	go func() {
		if wait.Sleep(ctx, queryTimeout/2) {
			midpointCount.Store(new(countProcessedTiles()))
		}
	}()
	hasPaused := testutil.WatchPauses(ctx, 500*time.Millisecond)
	return func() bool {
		count := midpointCount.Load()
		return hasPaused() || count != nil && countProcessedTiles() > *count
	}
}

// explainUntilFinished repeats a query that reaches a timeout, but only with the evidence of watchSlowMachine.
func explainUntilFinished(t *testing.T, coordinators []*Coordinator, client *api.Client, request trace.Query,
	modelVersion string) (answer []byte, err error) {
	t.Helper()
	collectortest.WaitUntil(t, "the query finishes within its timeout", func() bool {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		isMachineSlow := watchSlowMachine(ctx, coordinators)
		answer, _, err = client.ExplainJSON(ctx, request, modelVersion)
		hasTimedOut := bytes.Contains(answer, []byte(errQueryTimeout.Error())) ||
			err != nil && strings.Contains(err.Error(), "no response for")
		if hasTimedOut && isMachineSlow() {
			t.Logf("repeating query %+v after a timeout on a slow machine", request)
			return false
		}
		return true
	})
	return answer, err
}

// TestClusterLifecycle follows one cluster from empty, through a late import and a stopped collector, to
// the loss of its catalog majority.
func TestClusterLifecycle(t *testing.T) {
	w := workloadtest.Simulate(t, scenario.Options{Scenario: "loss", HostCount: 8, HostRate: 400, Seed: 3,
		QueryCount: 10, ProfileMessages: 10_000})
	window := w.ReadQueries(t, workload.WindowQueriesFile)[0]
	beyondEnd := trace.Query{Start: window.End, End: window.End + trace.Time(10*time.Second), Failures: true}
	queries := append(w.ReadQueries(t, workload.QueriesFile), window, beyondEnd)
	offline := w.NewEngine(t, w.Captures, query.Options{})
	var coordinators []*Coordinator
	cluster := collectortest.Start(t, 4,
		collectortest.Options{Attach: func(ctx context.Context, node *collector.Node) error {
			attached, err := Attach(node, Options{CacheSize: 64 << 20, Presolves: true})
			if err == nil {
				coordinators = append(coordinators, attached)
				go attached.Run(ctx)
			}
			return err
		}})
	client := cluster.Client(0)
	hosts := w.Captures.Hosts()
	expectOfflineAnswers := func(collectorIndexes ...int) {
		t.Helper()
		for _, request := range queries {
			expected := append(workloadtest.Explain(t, offline, request).AppendJSON(nil), '\n')
			for _, index := range collectorIndexes {
				if actual, err := explainUntilFinished(t, coordinators, cluster.Client(index), request, ""); !bytes.Equal(actual, expected) {
					t.Fatalf("collector %d, query %+v: error %v, answer %.500s\nexpected %.500s", index, request, err,
						actual, expected)
				}
			}
		}
	}

	if _, err := client.Explain(t.Context(), window, ""); !input.IsError(err) {
		t.Errorf("without a model: error %v, expected an input error", err)
	}
	encodedModel, err := w.Model.Marshal()
	if err == nil {
		_, err = client.PublishModel(t.Context(), encodedModel, time.Time{})
	}
	if err != nil {
		t.Fatal(err)
	}
	if _, err := client.Explain(t.Context(), window, "0123456789abcdef"); !input.IsError(err) {
		t.Errorf("with an unknown model version: error %v, expected an input error", err)
	}

	w.ImportHosts(t, cluster.Addresses, hosts[1:])
	var answer struct{ Missing []trace.Missing }
	encodedAnswer, err := explainUntilFinished(t, coordinators, client, window, w.Model.Version())
	if err == nil {
		err = json.Unmarshal(encodedAnswer, &answer)
	}
	if err != nil || !slices.ContainsFunc(answer.Missing, func(missing trace.Missing) bool {
		return missing.Host == hosts[0]
	}) {
		t.Fatalf("the answer %.500s does not name %s as missing; error %v", encodedAnswer, hosts[0], err)
	}
	w.ImportHosts(t, cluster.Addresses, hosts[:1])
	expectOfflineAnswers(0, 1)
	collectortest.WaitUntil(t, "a query needs no solver", func() bool {
		solvedCount, decodedCount := countTiles(coordinators)
		expectOfflineAnswers(2, 3)
		laterSolvedCount, laterDecodedCount := countTiles(coordinators)
		return laterSolvedCount == solvedCount && laterDecodedCount > decodedCount
	})

	cluster.Stop(3)
	expectOfflineAnswers(0)

	cluster.Stop(1, 2)
	if answer, err := client.Explain(t.Context(), queries[0], ""); err != nil || answer.Status != trace.Refused ||
		!strings.Contains(answer.Reason, "catalog") {
		t.Errorf("without a catalog majority: answer %+v, error %v", answer, err)
	}
}
