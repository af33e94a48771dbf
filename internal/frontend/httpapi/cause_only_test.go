package httpapi

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/frontend/web/browsertest"
	"kilntrace/internal/search"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

func TestTracePageShowsTheCauseBeforeTheWholeTrace(t *testing.T) {
	browser := browsertest.Start(t)
	w := workloadtest.Simulate(t, scenario.Options{HostCount: 10, HostRate: 300, Seed: 2, QueryCount: 1, ProfileMessages: 10_000, Provoke: true})
	engine := w.NewEngine(t, w.Captures, query.Options{})
	id := workloadtest.Explain(t, engine, w.ReadQueries(t, workload.QueriesFile)[0]).Traces[0].ID
	node, err := search.NewFileNode(t.Context(), engine, w.Captures)
	testutil.NoError(t, err)
	service := search.NewService(t.Context(), node, search.Options{Directory: t.TempDir()})
	t.Cleanup(service.Close)
	var isOverloaded atomic.Bool
	mux := http.NewServeMux()
	RegisterRoutes(mux.Handle, node, service, func(ctx context.Context, request trace.Query, version string) (*trace.Answer, error) {
		if isOverloaded.Load() && !request.CauseOnly {
			return query.ConvertRefusal(version, query.Refusef("overload"))
		}
		return node.Explain(ctx, request, version)
	})
	url := startServer(t, mux)

	for parameter, expected := range map[string]string{"true": `"unexpanded":true`, "maybe": `cause_only is \"maybe\"`} {
		if _, body := fetchURL(t, url+"/api/v1/traces/"+id+"?cause_only="+parameter); !strings.Contains(string(body), expected) {
			t.Errorf("cause_only=%s gives %.200s, expected it to contain %s", parameter, body, expected)
		}
	}
	const hasUnexpanded = `[...document.querySelectorAll(".badge")].some((badge) => badge.textContent === "unexpanded")`
	isOverloaded.Store(true)
	browser.Open(url + "/#/trace?scope=all&id=" + id)
	browser.WaitForText("[role=alert]", "Only the cause is shown. overload")
	browser.WaitForText("h1", "ReservationRefused")
	browser.WaitUntil(hasUnexpanded)
	isOverloaded.Store(false)
	browser.Click(".retry")
	browser.WaitUntil(`!document.querySelector("[role=alert]") && document.querySelector(".row") && !` + hasUnexpanded)
	browser.Click(".timing summary")
	browser.WaitForText(".time-part", "; usually ")
}
