package httpapi

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/frontend/export"
	"kilntrace/internal/frontend/web/browsertest"
	"kilntrace/internal/search"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

func startServer(t *testing.T, mux *http.ServeMux) (url string) {
	server := httptest.NewServer(api.GuardOrigin(mux))
	t.Cleanup(server.Close)
	return server.URL
}

func serveFiles(t *testing.T, w *workloadtest.Workload) (url string) {
	node, err := search.NewFileNode(t.Context(), w.NewEngine(t, w.Captures, query.Options{}), w.Captures)
	testutil.NoError(t, err)
	service := search.NewService(t.Context(), node, search.Options{Directory: t.TempDir()})
	mux := http.NewServeMux()
	t.Cleanup(service.Close)
	RegisterRoutes(mux.Handle, node, service, node.Explain)
	return startServer(t, mux)
}

func fetchURL(t *testing.T, url string) (status int, body []byte) {
	t.Helper()
	response, err := http.Get(url)
	testutil.NoError(t, err)
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	testutil.NoError(t, err)
	return response.StatusCode, body
}

// TestBrowserInvestigation goes from a time of day to the cause of a refusal, the request that took the
// lock, and a bundle that verifies.
func TestBrowserInvestigation(t *testing.T) {
	const lockingRoute = "401" // the provocation's first request
	browser := browsertest.Start(t)
	w := workloadtest.Simulate(t, scenario.Options{
		HostCount:       10,
		HostRate:        600,
		Seed:            2,
		QueryCount:      1,
		ProfileMessages: 20_000,
		Provoke:         true,
	})
	route := w.ReadQueries(t, workload.QueriesFile)[0].Fields["route"]
	url := serveFiles(t, w)

	browser.Open(url + "/#/search")
	browser.WaitUntil(`document.querySelectorAll(".bar").length > 5`)
	browser.SaveScreenshot("search")
	browser.Click(".plot")
	browser.WaitUntil(`document.querySelector("[name=start]")?.value.startsWith("2027-01-08 00:00:0")`)

	browser.Do(chromedp.Focus("#window-mode"), chromedp.KeyEvent("A"))
	browser.Type("[name=around]", "00:00:61\r")
	browser.WaitForText("[role=alert]", `"00:00:61" has an hour, minute or second out of range`)
	browser.WaitUntil(`document.activeElement.name === "around" && !document.querySelector("[role=alert]").textContent.includes("--")`)
	browser.Type("[name=around]", "\b\b02")
	browser.Type("[name=type]", "RouteRefused")
	browser.Type("[name=field]", "route="+route+" reason=OpposingRouteLocked\r")
	browser.WaitForText("h1", "1 finding ")
	browser.WaitForText(".notice summary", "Partial result: the window reaches beyond the captures")
	browser.Evaluate(
		`(zone = document.querySelector("[name=timezone]"), zone.value = "Asia/Tokyo", zone.dispatchEvent(new Event("change")))`)
	browser.WaitForText(".findings td", "2027-01-08 09:00:0")

	browser.Click(".findings td a")
	browser.WaitForText("h1", "ReservationRefused")
	browser.WaitForText(".row[aria-selected=true]", "cause")
	browser.WaitForText(".details mark", "reply ReservationRefused")
	browser.SaveScreenshot("trace")
	_, bundle := fetchURL(t, browser.Evaluate(`document.querySelector("[href*='format=bundle']").href`))
	_, err := export.Verify(t.Context(), bundle, "")
	testutil.NoError(t, err)

	browser.Click(".expand")
	shownCount := browser.Evaluate(`document.querySelector(".row-count").textContent`)
	browser.Open(browser.Evaluate("location.href"))
	browser.WaitForText(".row-count", shownCount)

	browser.Click(".row:has(.cause) .summary")
	browser.Click(".related")
	browser.WaitForText(".request:not(:has(.failure))", "route="+lockingRoute)
	browser.WaitForText(".notice", "Related, not causal")
	browser.Click(".request:not(:has(.failure)) summary code")
	browser.WaitForText(".request td", "RouteReserved")
	browser.WaitForText(".request summary", "○ inferred")
	browser.SaveScreenshot("timeline")

	browser.Open(url + "/#/coverage?since=8s")
	browser.WaitUntil(`document.querySelectorAll(".strip").length === 10 && document.querySelector(".strip .reason-not_captured")`)
	browser.WaitUntil(`[...document.querySelectorAll(".legend .marker")]
		.every(marker => getComputedStyle(marker).backgroundColor !== "rgba(0, 0, 0, 0)")`)
	browser.SaveScreenshot("coverage")
}

func TestBrowserFollowsALargeTraceAndPages(t *testing.T) {
	browser := browsertest.Start(t)
	w := workloadtest.Simulate(t, scenario.Options{HostCount: 24, HostRate: 1000, Seed: 3, QueryCount: 1, ProfileMessages: 20_000})
	url := serveFiles(t, w)
	browser.Open(url + "/#/search")
	browser.WaitForText(".pager", "1 to 50 of")
	browser.Click(".pager a:last-child")
	browser.WaitForText(".pager", "51 to ")
	browser.Click(".pager a")
	browser.WaitForText(".pager", "1 to 50 of")

	count := strings.Fields(browser.Evaluate(`document.querySelector(".causes td").textContent`))[0]
	browser.SaveScreenshot("causes")
	browser.Click(".causes td a")
	browser.WaitForText("h1", count+" findings ")
	browser.Click(".causes td:last-child a")
	browser.WaitForText("h1", "Cause")

	var largest string
	var stepCount int
	for _, finding := range fetchResult(t, url+api.SearchPath+"?type=RouteRefused").Findings {
		_, body := fetchURL(t, url+"/api/v1/traces/"+finding.Trace)
		answer, err := trace.ParseAnswer(body)
		testutil.NoError(t, err)
		if len(answer.Traces[0].Steps) > stepCount {
			largest, stepCount = finding.Trace, len(answer.Traces[0].Steps)
		}
	}
	if stepCount < 100 {
		t.Fatalf("the largest trace has %d steps, expected at least 100", stepCount)
	}
	browser.Open(url + "/#/trace?scope=all&id=" + largest)
	browser.WaitUntil(`(diagram = document.querySelector(".diagram")).scrollWidth <= diagram.clientWidth &&
		diagram.clientHeight - document.querySelector(".diagram-heading").offsetHeight >= 20 * document.querySelector(".row").offsetHeight`)
	browser.SaveScreenshot("all-steps")
	browser.Evaluate(`document.querySelector(".diagram").scrollTop = 800`)
	browser.WaitUntil(`location.hash.includes("top=40")`)
	browser.Open(browser.Evaluate("location.href") + "&layout=waterfall&details=hidden")
	browser.WaitUntil(`document.querySelector(".diagram").scrollTop === 800 && document.querySelector(".span") &&
		!document.querySelector(".details").checkVisibility()`)
	browser.SaveScreenshot("waterfall")

	browser.Open(url + "/#/trace?scope=all&top=0&id=" + largest)
	browser.Click("#node-s1 .summary")
	browser.Do(chromedp.KeyEvent(strings.Repeat(kb.ArrowDown, 16)))
	browser.WaitUntil(`location.hash.match(/step=(\w+)/)?.[1] === document.querySelector(".row[aria-selected=true]").id.slice(5)`)
	link := browser.Evaluate(`location.href.replace(/&top=\d+/, "") + "&top=1"`)
	browser.Do(chromedp.EmulateViewport(1024, 600))
	browser.Open(link)
	browser.WaitUntil(`document.querySelector(".row[aria-selected=true]")?.getBoundingClientRect().bottom <=
		document.querySelector(".diagram").getBoundingClientRect().bottom + 1`)

	browser.Do(chromedp.EmulateViewport(1024, 720))
	browser.Open(url + "/#/search")
	browser.WaitUntil(`document.querySelector(".findings td .wrap").offsetWidth >= 200`)
	browser.SaveScreenshot("narrow")
}
