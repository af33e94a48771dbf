package httpapi

import (
	"bytes"
	"net/http"
	"testing"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/frontend/web/browsertest"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

func TestIncidentsOfFilesAndOfAClusterLeadToATrace(t *testing.T) {
	const route = api.IncidentsPath + "?start=2027-01-08T00:00:02Z&end=2027-01-08T00:00:14Z"
	browser := browsertest.Start(t)
	w := workloadtest.Simulate(t, scenario.Options{Scenario: "visible-hang", HostCount: 6, HostRate: 300, Seed: 1, QueryCount: 1, ProfileMessages: 20_000})
	url := serveFiles(t, w)
	browser.Open(url)
	browser.WaitForText(".incident h2", "stalled")
	browser.WaitUntil(`document.querySelector(".incident-axis .fault") !== null && !document.body.textContent.includes("is being built")`)
	browser.SaveScreenshot("incidents")
	browser.Click(".incident .actions a")
	browser.WaitForText(".row-count", "shown")
	if status, body := fetchURL(t, url+route+"&component=a"); status != http.StatusBadRequest {
		t.Errorf("a filter gives status %d and %s, expected 400", status, body)
	}

	cluster := collectortest.Start(t, 3, collectortest.Options{Attach: attachRoutes})
	publishModel(t, cluster, w)
	w.ImportHosts(t, cluster.Addresses, w.Captures.Hosts())
	var actual []byte
	collectortest.WaitUntil(t, "the cluster has indexed the window", func() bool {
		_, actual = fetchURL(t, "http://"+cluster.Addresses[1]+route)
		return !bytes.Contains(actual, []byte("not_indexed"))
	})
	if _, expected := fetchURL(t, url+route); !bytes.Equal(actual, expected) {
		t.Errorf("the cluster gives\n%s\nexpected that of the files:\n%s", actual, expected)
	}
}
