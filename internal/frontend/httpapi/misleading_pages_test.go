package httpapi

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/frontend/web/browsertest"
	"kilntrace/internal/search"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

func TestPagesOfAnOutageDoNotMislead(t *testing.T) {
	const window = "start=2027-01-08T00:00:02Z&end=2027-01-08T00:00:14Z"
	browser := browsertest.Start(t)
	target, err := url.Parse(serveFiles(t, workloadtest.Simulate(t,
		scenario.Options{Scenario: "host-death", HostCount: 12, HostRate: 300, Seed: 1, QueryCount: 1, ProfileMessages: 20_000})))
	testutil.NoError(t, err)
	proxy, mux := httputil.NewSingleHostReverseProxy(target), http.NewServeMux()
	var isIndexing, isDown atomic.Bool
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		switch {
		case strings.HasPrefix(r.URL.Path, "/api/") && isDown.Load():
			api.WriteError(w, api.Errorf(http.StatusServiceUnavailable, "no majority"))
		case r.URL.Path == api.IncidentsPath && isIndexing.Load():
			const times = `"start":"2027-01-08T00:00:02.000000000Z","end":"2027-01-08T00:00:14.000000000Z"`
			fmt.Fprintf(w, `{"status":"partial",%s,"incidents":[],"missing":[{"host":"*","reason":"not_indexed",%[1]s}]}`, times)
		case r.URL.Query().Get("format") == "bundle":
			<-r.Context().Done()
		default:
			proxy.ServeHTTP(w, r)
		}
	})
	server := httptest.NewServer(mux)
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	check := func(name, expression string) {
		t.Helper()
		if actual := browser.Evaluate(expression); actual != "true" {
			t.Errorf("%s: %s is %s", name, expression, actual)
		}
	}

	isIndexing.Store(true)
	browser.Open(server.URL + "/#/incidents?" + window)
	browser.WaitForText("main", "is being built")
	check("no verdict before the index", `!/0 incidents|No fault shows/.test(document.querySelector("main").textContent)`)
	isIndexing.Store(false)
	browser.WaitUntil(`document.querySelector(".incident") && !document.body.textContent.includes("is being built")`)

	var listed search.Incidents
	_, body := fetchURL(t, target.String()+api.IncidentsPath+"?"+window)
	testutil.NoError(t, json.Unmarshal(body, &listed))
	first := listed.Incidents[0]
	_, report := fetchURL(t, target.String()+api.IncidentsPath+"/"+first.ID+"?format=html&"+window)
	for _, expected := range []string{fmt.Sprintf("1 of %d incidents", len(listed.Incidents)), "<title>" + first.Host + ": host unreachable"} {
		if !bytes.Contains(report, []byte(expected)) {
			t.Errorf("the report of an incident lacks %q", expected)
		}
	}

	_, bundle := fetchURL(t, target.String()+api.IncidentsPath+"/"+first.ID+"?format=bundle&"+window)
	archive, err := zip.NewReader(bytes.NewReader(bundle), int64(len(bundle)))
	testutil.NoError(t, err)
	if text, err := fs.ReadFile(archive, "incident.txt"); !bytes.Contains(text, []byte(first.ID)) {
		t.Errorf("the bundle describes its incident as %q with error %v, expected the id %s", text, err, first.ID)
	}

	check("one download for a double click", `(() => {
		const original = fetch, link = document.querySelector("a[href*=bundle]");
		let count = 0;
		fetch = (...parameters) => (count++, original(...parameters));
		link.click(), link.click(), (fetch = original);
		return count === 1;
	})()`)

	browser.Open(server.URL + "/#/incidents?" + window)
	browser.Click(".incident .actions a")
	browser.WaitForText(".row-count", "shown")
	check("a trace keeps the window", `/start=2027-01-08T00:00:02.*end=2027-01-08T00:00:14/.test(document.querySelector("nav a[href*=incidents]").href)`)

	browser.Open(server.URL + "/#/incidents?start=2027-01-08T00:00:00Z&end=2027-01-08T00:05:00Z")
	browser.WaitUntil(`document.querySelector("h1")?.textContent.includes("00:05:00") && document.querySelector(".strip .fault")`)
	check("an open bar ends with the captures", `parseFloat(document.querySelector(".strip .fault").getAttribute("width")) < 20`)

	browser.Open(server.URL + "/#/search?kind=failure&host=" + first.AffectedHosts[0] + "&" + window)
	browser.Click(".causes td:last-child a")
	browser.WaitForText(".row-count", "shown")
	check("an example keeps the filters", `performance.getEntriesByType("resource").some(({ name }) => /limit=1\b/.test(name) && name.includes("host=") && name.includes("kind=failure"))`)

	browser.Open(server.URL + "/#/coverage")
	browser.WaitForText("h1", "fully covered")
	isDown.Store(true)
	browser.Evaluate(`location.hash = "#/coverage?since=1m"`)
	browser.WaitForText("[role=alert]", "no majority")
	check("coverage keeps its form", `document.querySelector("main form") !== null`)
	browser.Evaluate(`location.hash = "#/trace?model_version=` + listed.ModelVersion + `&id=` + first.Examples[0] + `"`)
	browser.WaitUntil(`document.title.startsWith("Error")`)
	check("another model is no remedy for an outage", `document.querySelector("main > a") === null`)
}
