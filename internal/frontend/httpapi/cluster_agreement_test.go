package httpapi

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

// TestClusterAgreesWithExplain runs the workloads of TestSearchAgreesWithExplain and TestTimelineHasEachVisitThatTheTracesShow, which
// relate findings, traces and timelines on files. A cluster must give the same bytes for each of those.
func TestClusterAgreesWithExplain(t *testing.T) {
	for _, options := range []scenario.Options{
		{Scenario: "loss", Seed: 3}, {Scenario: "refusals", Seed: 3}, {Scenario: "aborts", Seed: 3}, {Scenario: "retries", Seed: 3},
		{Scenario: "wrap", Seed: 3}, {Scenario: "controller-death", Seed: 3}, {Scenario: "clock-steps", Seed: 3}, {Scenario: "failover", Seed: 1},
	} {
		t.Run(options.Scenario, func(t *testing.T) {
			options.HostCount, options.HostRate, options.ProfileMessages = 6, 400, 20_000
			w := workloadtest.Simulate(t, options)
			cluster := collectortest.Start(t, 3, collectortest.Options{Attach: attachRoutes})
			publishModel(t, cluster, w)
			w.ImportHosts(t, cluster.Addresses, w.Captures.Hosts())
			filesURL, requestCount := serveFiles(t, w), 0
			expectFileBytes := func(path string) {
				t.Helper()
				requestCount++
				var actual []byte
				collectortest.WaitUntil(t, path+" is neither refused nor waiting for the index", func() bool {
					status, body := fetchURL(t, "http://"+cluster.Addresses[requestCount%3]+path)
					actual = body
					return status != http.StatusServiceUnavailable && !bytes.Contains(body, []byte("not_indexed"))
				})
				if status, expected := fetchURL(t, filesURL+path); status != http.StatusOK || !bytes.Equal(actual, expected) {
					t.Fatalf("%s: the cluster gives %.900s, and the files status %d and %.900s", path, actual, status, expected)
				}
			}
			start := trace.Time(captureStart.Add(1500 * time.Millisecond).UnixNano())
			end := start + trace.Time(3*time.Second)
			if options.Scenario == "failover" {
				start, end = start+trace.Time(4*time.Second), end+trace.Time(4*time.Second)
			}
			window := "?start=" + start.String() + "&end=" + end.String() + "&"
			searchPath := api.SearchPath + window + "limit=10000"
			findings := fetchIndexedResult(t, filesURL+searchPath).Findings
			if len(findings) == 0 {
				t.Fatal("the search has no finding")
			}
			expectFileBytes(searchPath)
			for _, finding := range findings {
				if finding.Trace != "" {
					expectFileBytes("/api/v1/traces/" + finding.Trace)
				}
			}
			for _, component := range w.Model.Deployment.Components {
				expectFileBytes(api.TimelinePath + window + "component=" + component.Name)
			}
			checkCounts(t, "http://"+cluster.Addresses[0]+api.SearchPath+window)

			failures := trace.Query{Start: start, End: end, Failures: true}
			var actual *trace.Answer
			collectortest.WaitUntil(t, "the query for failures is not refused", func() bool {
				var err error
				actual, err = cluster.Client(0).Explain(t.Context(), failures, "")
				testutil.NoError(t, err)
				return actual.Status != trace.Refused
			})
			expected := workloadtest.Explain(t, w.NewEngine(t, w.Captures, query.Options{}), failures)
			if !bytes.Equal(actual.AppendJSON(nil), expected.AppendJSON(nil)) {
				t.Errorf("the %s failures of the cluster differ from the %s ones of the files", actual.Status, expected.Status)
			}
		})
	}
}
