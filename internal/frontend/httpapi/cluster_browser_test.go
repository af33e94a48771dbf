package httpapi

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/frontend/web/browsertest"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

// startProxy returns the URL of `kilntrace serve --server address --credentials credentialsPath`.
func startProxy(t *testing.T, address, credentialsPath string) string {
	identity, err := credentials.Load(credentialsPath)
	testutil.NoError(t, err)
	client, err := api.NewClient(address, identity)
	testutil.NoError(t, err)
	t.Cleanup(client.Close)
	mux := http.NewServeMux()
	RegisterProxyRoutes(mux.Handle, client)
	return startServer(t, mux)
}

// TestBrowserAgainstCluster covers credentials, a collector that fails before an export and a search, and expiry.
func TestBrowserAgainstCluster(t *testing.T) {
	browser := browsertest.Start(t)
	w := workloadtest.Simulate(t, scenario.Options{HostCount: 6, HostRate: 500, Seed: 4, QueryCount: 1, ProfileMessages: 10_000})
	directory := t.TempDir()
	hosts := w.Captures.Hosts()
	_, err := credentials.Initialize(directory, credentials.Request{AgentHosts: hosts[:1]})
	testutil.NoError(t, err)
	var identity *credentials.Identity
	var retention time.Duration
	cluster := collectortest.Start(t, 3, collectortest.Options{
		Attach:    attachRoutes,
		Configure: func(_ int, config *collector.Config) { config.Identity, config.Retention = identity, retention },
	})
	publishModel(t, cluster, w)
	w.ImportHosts(t, cluster.Addresses, hosts)
	cluster.Stop(0, 1, 2)
	identity, err = credentials.Load(filepath.Join(directory, "collector.pem"))
	testutil.NoError(t, err)
	restartCluster := func() {
		cluster.Restart(0, 1, 2)
		cluster.WaitUntilReady()
	}
	restartCluster()

	browser.Open(startProxy(t, cluster.Addresses[0], credentials.GetAgentPath(directory, hosts[0])))
	browser.WaitForText("[role=alert]", "role")

	url := startProxy(t, cluster.Addresses[0], filepath.Join(directory, "reader.pem"))
	browser.Open(url + "/#/search?start=2027-01-08T00:00:02Z&end=2027-01-08T00:00:04Z&type=RouteRefused")
	browser.Click(".findings td a")
	browser.WaitForText("h1", "Cause")
	traceURL := browser.Evaluate("location.href")

	cluster.Stop(1, 2)
	for _, refusedURL := range []string{traceURL, url + "/#/search", url + "/#/coverage", url + "/#/timeline?component=lock-table-01"} {
		browser.Open(refusedURL)
		browser.WaitForText("[role=alert]", "catalog")
	}
	cluster.Restart(1, 2)
	cluster.WaitUntilReady()
	browser.Open(url + "/#/search?start=2027-01-08T00:00:02Z&end=2027-01-08T00:00:04Z&type=RouteRefused")
	browser.Click(".findings td a")
	browser.WaitForText("h1", "Cause")

	cluster.Stop(0, 1, 2)
	browser.Click(".downloads summary")
	browser.Click("[href*='format=bundle']")
	browser.WaitForText(".download-failure [role=alert]", "Retry")
	browser.Evaluate("history.back()")
	browser.WaitUntil(`document.querySelector("form [name=type]")?.value === "RouteRefused" && document.querySelector(".retry")`)
	restartCluster()
	browser.Click(".retry")
	browser.WaitForText("h1", "finding")

	cluster.Stop(0, 1, 2)
	retention = time.Second
	restartCluster()
	collectortest.WaitUntil(t, "the page says that the captures are missing", func() bool {
		browser.Open(traceURL)
		browser.WaitUntil("true")
		text := browser.Evaluate(`document.querySelector("main").textContent`)
		return strings.Contains(text, "missing or have expired")
	})
	browser.WaitForText(".notice summary", "Partial result")
}
