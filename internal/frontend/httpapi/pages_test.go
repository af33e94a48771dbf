package httpapi

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/frontend/web/browsertest"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/search"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

// cutSource ends the captures of some hosts early.
type cutSource struct {
	capture.Source
	extents map[string]timeline.Range
}

func (s cutSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	if span.Start >= s.extents[host].End {
		return capture.Window{Missing: []timeline.Missing{{Host: host, Range: span, Reason: timeline.NotCaptured}}}, nil
	}
	return s.Source.ReadWindow(ctx, host, span)
}

func TestPagesClaimOnlyWhatTheResultHolds(t *testing.T) {
	browser := browsertest.Start(t)
	w := simulateStorm(t)
	extents, err := w.Captures.ReadExtents(t.Context(), w.Captures.Hosts())
	testutil.NoError(t, err)
	for _, host := range w.Captures.Hosts()[2:] {
		extents[host] = timeline.Range{Start: extents[host].Start, End: captureStart.Add(4 * time.Second).UnixNano()}
	}
	source := cutSource{w.Captures, extents}
	node := &search.FileNode{Source: source, Engine: w.NewEngine(t, source, query.Options{}), Extents: extents}
	service := search.NewService(t.Context(), node, search.Options{Directory: t.TempDir()})
	t.Cleanup(service.Close)
	routes, mux := http.NewServeMux(), http.NewServeMux()
	RegisterRoutes(routes.Handle, node, service, node.Explain)
	var isSuspended, isSiteFailing, isIndexing, isSearchFailing atomic.Bool
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		switch {
		case isSuspended.Load():
			<-r.Context().Done()
		case isIndexing.Load() && r.URL.Path == api.SearchPath:
			recorder := httptest.NewRecorder()
			routes.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, r.URL.String(), nil))
			w.Write(bytes.ReplaceAll(recorder.Body.Bytes(), []byte("not_captured"), []byte("not_indexed")))
		case isSiteFailing.Load() && r.URL.Path == SitePath, isSearchFailing.Load() && r.URL.Path == api.SearchPath:
			api.WriteError(w, api.Errorf(http.StatusServiceUnavailable, "no majority"))
		default:
			routes.ServeHTTP(w, r)
		}
	})
	baseURL := startServer(t, mux)
	const early = "start=2027-01-08T00:00:01Z&end=2027-01-08T00:00:02Z"
	id := fetchIndexedResult(t, baseURL+api.SearchPath+"?kind=failure&"+early).Findings[0].Trace

	browser.Open(baseURL + "/#/coverage?start=2027-01-08T00:00:04.5Z&end=2027-01-08T00:00:05Z")
	browser.WaitForText(".notice summary", "missing on ctl-003")
	browser.WaitForText(".coverage", "the seconds that the window overlaps")
	browser.WaitUntil(`/^[012] of 6/.test(document.querySelector("h1").textContent)`)
	browser.Open(baseURL + "/#/coverage?start=2027-01-08T03:00:00Z&end=2027-01-08T03:01:00Z")
	browser.WaitForText("h1", "0 of 6 captured hosts")
	browser.Open(baseURL + "/#/search?start=2027-01-08T03:00:00Z&end=2027-01-08T03:01:00Z")
	browser.WaitForText(".empty", "available so far")

	browser.Open(baseURL + "/#/timeline?component=lock-table-01&" + early)
	browser.WaitForText("h1", "from 2027-01-08 00:00:01")
	browser.WaitForText(".badge.outside", "starts outside the window")
	browser.Open(baseURL + "/#/search?field=route=1&field=reason=2&" + early)
	browser.WaitUntil(`document.querySelector("[name=field]")?.value === "route=1 reason=2" &&
		performance.getEntriesByType("resource").some(entry => entry.name.includes("field=route%3D1&field=reason%3D2"))`)
	browser.Open(baseURL + "/#/trace?step=s2&steps=0&id=" + id)
	browser.WaitForText(".notice.changed", "other steps")
	browser.Open(baseURL + "/#/trace?model_version=0123456789abcdef&id=" + id)
	browser.Click("main > a")
	browser.Click(".downloads summary")
	browser.Do(chromedp.KeyEvent(kb.Escape))
	browser.WaitUntil(`!document.querySelector(".downloads").open`)
	browser.Open(baseURL + "/#/timeline?component=lock-table-01&field=route+%3D+1&around=2027-01-08T00:00:03Z")
	browser.WaitForText("h1", "related request")
	browser.WaitUntil(`/component=lock-table-01.*start=2027-01-08T00:00:01/.test(document.querySelector("nav a[href*=search]").href)`)
	browser.Open(baseURL + "/#/search?around=25:00")
	browser.WaitUntil(`document.querySelector("[name=timezone]")?.disabled`)

	browser.Open(baseURL + "/#/search?cause_outcome=timeout&" + early)
	browser.WaitUntil(`document.querySelector("[name=cause_outcome]")?.value === "timeout" && location.hash.includes("timezone=")`)
	browser.Open(baseURL + "/#/coverage")
	browser.WaitForText("h1", "from 2027-01-0")
	browser.WaitForText(".short-captures", "Shortest: ctl-")

	browser.Open(baseURL + "/#/search?kind=failure,timeout&" + early)
	browser.WaitUntil(`document.querySelector(".findings") && document.querySelector("[name=kind]").value === "failure,timeout"`)
	browser.WaitUntil(`document.querySelector("nav a[href*=timeline]").href.includes("start=")`)
	isSuspended.Store(true)
	browser.Evaluate(`location.hash += "&field=route=1"`)
	collectortest.WaitUntil(t, "the load can be canceled", func() bool {
		return browser.Evaluate(`(button = document.querySelector(".progress button"), button?.click(), Boolean(button))`) == "true"
	})
	browser.WaitUntil(`!document.querySelector(".findings") && document.querySelector("[role=alert]")`)
	isSuspended.Store(false)

	isIndexing.Store(true)
	isSearchFailing.Store(true)
	browser.Open(baseURL + "/#/search?start=2027-01-08T03:00:00Z&end=2027-01-08T03:01:00Z")
	browser.WaitForText("main", "This page updates itself")
	browser.WaitUntil(`!document.querySelector("main").textContent.includes("Nothing matches")`)
	isIndexing.Store(false)
	browser.WaitUntil(`document.querySelector("[role=alert]") && !document.querySelector("main").textContent.includes("updates itself")`)

	isSiteFailing.Store(true)
	browser.Open(baseURL + "/#/coverage")
	browser.WaitForText("[role=alert]", "no majority")
}

func TestEachCountSelectsThatManyFindings(t *testing.T) {
	w := workloadtest.Simulate(t, scenario.Options{Scenario: "refusals", HostCount: 6, HostRate: 500, Seed: 1, ProfileMessages: 20_000})
	if causes := checkCounts(t, serveFiles(t, w)+api.SearchPath+"?").Causes; len(causes) < 5 {
		t.Errorf("the search has only the causes %v", causes)
	}
}

// checkCounts follows each count of a search, with the parameters of the links of the search page.
func checkCounts(t *testing.T, searchURL string) search.Result {
	result := fetchIndexedResult(t, searchURL)
	checkCount := func(expected int64, parameters url.Values) {
		t.Helper()
		if actual := fetchResult(t, searchURL+parameters.Encode()).Total; actual != expected {
			t.Errorf("%v selects %d findings, expected %d", parameters, actual, expected)
		}
	}
	for _, entry := range result.Causes {
		if entry.Unresolved {
			entry.Outcome = "unresolved"
		}
		checkCount(entry.Count, url.Values{"cause": {entry.Type}, "cause_component": {entry.Component}, "cause_outcome": {entry.Outcome}})
	}
	for _, entry := range result.Types {
		if entry.Type == "" {
			entry.Type = "unknown"
		}
		checkCount(entry.Count, url.Values{"kind": {entry.Kind}, "type": {entry.Type}})
	}
	for _, entry := range result.Components {
		checkCount(entry.Count, url.Values{"responsible": {entry.Component}})
	}
	return result
}
