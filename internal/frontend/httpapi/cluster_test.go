package httpapi

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/coordinator"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/frontend/export"
	"kilntrace/internal/search"
	"kilntrace/internal/search/index"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

func fetchResult(t *testing.T, url string) (result search.Result) {
	t.Helper()
	status, body := fetchURL(t, url)
	if err := json.Unmarshal(body, &result); status != http.StatusOK || err != nil {
		t.Fatalf("%s: status %d, body %.300s", url, status, body)
	}
	return result
}

// checkAlertMetrics fails if the example alerts use a metric that no running collector serves.
func checkAlertMetrics(t *testing.T, cluster *collectortest.Cluster) {
	var served []byte
	for position, address := range cluster.Addresses {
		if cluster.Nodes[position] != nil {
			_, metrics := fetchURL(t, "http://"+address+"/metrics")
			served = append(served, metrics...)
		}
	}
	alerts, err := os.ReadFile("../../../deploy/prometheus/alerts.yaml")
	testutil.NoError(t, err)
	for _, name := range regexp.MustCompile(`kilntrace_\w+`).FindAllString(string(alerts), -1) {
		if !bytes.Contains(served, []byte("# TYPE "+name+" ")) {
			t.Errorf("no collector serves the metric %s", name)
		}
	}
}

func attachRoutes(ctx context.Context, node *collector.Node) error {
	queries, err := coordinator.Attach(node, coordinator.Options{CacheSize: 64 << 20})
	if err != nil {
		return err
	}
	Attach(ctx, node, queries)
	return nil
}

func publishModel(t *testing.T, cluster *collectortest.Cluster, w *workloadtest.Workload) {
	modelData, err := w.Model.Marshal()
	testutil.NoError(t, err)
	_, err = cluster.Client(0).PublishModel(t.Context(), modelData, time.Time{})
	testutil.NoError(t, err)
}

// TestClusterMatchesFiles searches a cluster before and after a late import, and after the loss of the
// collector that held the block.
func TestClusterMatchesFiles(t *testing.T) {
	const searchURL = api.SearchPath + "?start=2027-01-08T00:00:01.5Z&end=2027-01-08T00:00:04.5Z"
	w := workloadtest.Simulate(t, scenario.Options{
		Scenario:        "controller-death",
		HostCount:       8,
		HostRate:        500,
		Seed:            5,
		QueryCount:      1,
		ProfileMessages: 10_000,
	})
	cluster := collectortest.Start(t, 3, collectortest.Options{Attach: attachRoutes})
	publishModel(t, cluster, w)
	filesURL := serveFiles(t, w)
	hosts := w.Captures.Hosts()
	expectFileBytes := func(baseURL, path string) []byte {
		t.Helper()
		_, expected := fetchURL(t, filesURL+path)
		if status, actual := fetchURL(t, baseURL+path); status != http.StatusOK || !bytes.Equal(actual, expected) {
			t.Fatalf("%s: status %d and %.600q, expected %.600q", path, status, actual, expected)
		}
		return expected
	}

	w.ImportHosts(t, cluster.Addresses, hosts[1:])
	collectortest.WaitUntil(t, "a block is built without a search", func() bool {
		return slices.ContainsFunc(cluster.Nodes, func(node *collector.Node) bool {
			blocks, _ := filepath.Glob(filepath.Join(node.DerivedDirectory(), "search/*/blocks/*/[0-9]*"))
			return len(blocks) > 0
		})
	})
	if result := fetchResult(t, "http://"+cluster.Addresses[0]+searchURL); result.Status != trace.Partial ||
		len(result.Missing) != 1 || result.Missing[0].Host != hosts[0] {
		t.Fatalf("status is %s with missing %v, expected only %s to be missing", result.Status, result.Missing, hosts[0])
	}

	w.ImportHosts(t, cluster.Addresses, hosts[:1])
	for _, address := range cluster.Addresses {
		expectFileBytes("http://"+address, searchURL)
	}
	result := fetchResult(t, filesURL+searchURL)
	if result.Status != trace.Complete || len(result.Findings) == 0 {
		t.Fatalf("status is %s with %d findings", result.Status, len(result.Findings))
	}

	owner := cluster.Nodes[0].RankOwners("", index.BlockAt(int64(result.Start)).Range().Start)[0]
	holder := slices.Index(cluster.Addresses, owner.Address)
	cluster.Stop(holder)
	cluster.WaitUntilReady()
	proxy := http.NewServeMux()
	RegisterProxyRoutes(proxy.Handle, cluster.Client((holder+1)%3))
	proxyURL := startServer(t, proxy)
	expectFileBytes(proxyURL, searchURL)
	tracePath := "/api/v1/traces/" + result.Findings[0].Trace
	for _, format := range []string{"json", "html", "pcapng", "otlp"} {
		expectFileBytes(proxyURL, tracePath+"?format="+format)
	}
	_, bundle := fetchURL(t, proxyURL+tracePath+"?format=bundle")
	_, err := export.Verify(t.Context(), bundle, "")
	testutil.NoError(t, err)

	checkAlertMetrics(t, cluster)

	for path, expectedStatus := range map[string]int{
		api.SearchPath + "?componnet=x": 400,
		api.SearchPath + "?kind=crash":  400,
		api.SearchPath + "?since=40d":   400,
		api.SearchPath + "?limit=-1":    400,
		api.SearchPath + "?cursor=z":    400,
		api.TimelinePath + "?since=1s":  400,
		tracePath + "?format=pdf":       400,
		"/api/v1/traces/1":              400,
		"/api/v1/status":                404,
	} {
		if status, body := fetchURL(t, proxyURL+path); status != expectedStatus {
			t.Errorf("%s: status %d with %s, expected %d", path, status, body, expectedStatus)
		}
	}
}
