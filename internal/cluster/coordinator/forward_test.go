package coordinator

import (
	"bytes"
	"context"
	"encoding/json"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

func TestBlockedCollectorRelaysTheAnswersOfAPeer(t *testing.T) {
	w := workloadtest.Simulate(t, scenario.Options{Scenario: "loss", HostCount: 6, HostRate: 200, Seed: 3,
		QueryCount: 3, ProfileMessages: 10_000})
	var coordinators []*Coordinator
	cluster := collectortest.Start(t, 2, collectortest.Options{Attach: func(_ context.Context, node *collector.Node) error {
		attached, err := Attach(node, Options{CacheSize: 64 << 20})
		coordinators = append(coordinators, attached)
		return err
	}})
	encodedModel, err := w.Model.Marshal()
	testutil.NoError(t, err)
	_, err = cluster.Client(0).PublishModel(t.Context(), encodedModel, time.Time{})
	testutil.NoError(t, err)
	w.ImportHosts(t, cluster.Addresses, w.Captures.Hosts())
	for coordinators[0].admission.tryAcquire(smallClass) {
	}

	offline := w.NewEngine(t, w.Captures, query.Options{})
	queries := w.ReadQueries(t, workload.QueriesFile)
	for _, request := range queries {
		expected := append(workloadtest.Explain(t, offline, request).AppendJSON(nil), '\n')
		var actual []byte
		// On a loaded machine the peer can exceed forwardTimeout, and the blocked collector then refuses the query.
		collectortest.WaitUntil(t, "the peer answers within its timeout", func() bool {
			for range latencySampleCount { // so that the peer declines the first offer
				coordinators[1].admission.smallLatency.addSample(forwardDelay)
			}
			actual, _, err = cluster.Client(0).ExplainJSON(t.Context(), request, "")
			return !bytes.Contains(actual, []byte("the collector is overloaded: the query waited"))
		})
		if !bytes.Equal(actual, expected) {
			t.Errorf("query %+v: error %v, answer %.500s\nexpected %.500s", request, err, actual, expected)
		}
	}

	for range latencySampleCount {
		coordinators[1].admission.smallLatency.addSample(time.Second)
	}
	offer, err := json.Marshal(forwardRequest{Query: queries[0], Latency: time.Second})
	testutil.NoError(t, err)
	for index, receiver := range coordinators {
		if _, err := receiver.serveForwarded(t.Context(), offer); err != errDeclined {
			t.Errorf("collector %d, which is full or as slow as the sender: error %v, expected %v", index, err, errDeclined)
		}
	}
}
