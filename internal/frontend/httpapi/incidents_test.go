package httpapi

import (
	"bytes"
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/frontend/web/browsertest"
	"kilntrace/internal/search"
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
	var listed search.Incidents
	_, body := fetchURL(t, url+route)
	testutil.NoError(t, json.Unmarshal(body, &listed))
	first := listed.Incidents[0]
	_, report := fetchURL(t, url+strings.Replace(route, "?", "/"+first.ID+"?format=html&timezone=Asia/Tokyo&", 1))
	for _, expected := range append([]string{first.Host + ": stalled", "2027-01-08T09:00:", `data-time-zone="&#43;09:00"`}, first.Examples...) {
		if !bytes.Contains(report, []byte(expected)) {
			t.Errorf("the report of the incident lacks %q: %.300s", expected, report)
		}
	}
	if status, _ := fetchURL(t, url+strings.Replace(route, "?", "/absent?", 1)); status != http.StatusNotFound {
		t.Errorf("an unknown incident gives status %d, expected 404", status)
	}
	browser.Click(".incident .actions a")
	browser.WaitForText(".row-count", "shown")
	browser.Open(url + "/#/trace?layout=waterfall&id=" + first.Examples[0])
	browser.WaitUntil(`document.querySelector(".row.failure .cross") !== null`)

	// A cause opens a later finding than its first, and Back restores an expanded list.
	browser.Open(url + "/#/search?start=2027-01-08T00:00:02Z&end=2027-01-08T00:00:14Z")
	browser.Click(".causes summary")
	browser.WaitUntil(`history.state?.isOpen?.includes(true) && (firstExample = document.querySelector(".causes td:last-child a").hash) !== ""`)
	browser.Click(".causes td:last-child a")
	browser.WaitForText(".row-count", "shown")
	browser.WaitUntil(`!firstExample.includes(new URLSearchParams(location.hash.split("?")[1]).get("id"))`)
	browser.Evaluate(`history.back()`)
	browser.WaitUntil(`document.querySelector(".causes details")?.open === true`)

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
