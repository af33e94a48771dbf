package httpapi

import (
	"context"
	"math"
	"slices"
	"strings"
	"testing"

	"kilntrace/internal/agent"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/frontend/web/browsertest"
)

// backlogUploader declares an epoch without an end, as a live agent does that then falls silent.
type backlogUploader struct{ *api.Uploader }

func (u backlogUploader) Upload(ctx context.Context, epoch api.Epoch, segments [][]byte, report api.AgentReport) ([]api.Outcome, error) {
	epoch.End = math.MaxInt64
	return u.Uploader.Upload(ctx, epoch, segments, report)
}

func TestPagesNameUnflushedAndUnavailableTime(t *testing.T) {
	const collectorCount = 7
	browser := browsertest.Start(t)
	w := simulateStorm(t)
	cluster := collectortest.Start(t, collectorCount, collectortest.Options{Attach: attachRoutes})
	publishModel(t, cluster, w)
	uploader, err := api.NewUploader(cluster.Addresses, nil)
	testutil.NoError(t, err)
	defer uploader.Close()
	component := w.Model.Deployment.Components[len(w.Model.Deployment.Components)/2]
	recording, err := w.Captures.Recording(component.Host)
	testutil.NoError(t, err)
	testutil.NoError(t, agent.Import(t.Context(), recording, agent.ImportConfig{Config: agent.Config{Host: component.Host, Uploader: backlogUploader{uploader}}}))
	w.ImportHosts(t, cluster.Addresses, slices.DeleteFunc(slices.Clone(w.Captures.Hosts()), func(host string) bool { return host == component.Host }))

	var holders []int
	for _, owner := range cluster.Nodes[0].RankOwners(component.Host, captureStart.UnixNano()+3e9) {
		holders = append(holders, slices.Index(cluster.Addresses, owner.Address))
	}
	baseURL := "http://" + cluster.Addresses[holders[collectorCount-1]]
	checkPage := func(route, reason string) {
		t.Helper()
		collectortest.WaitUntil(t, route+" states: "+reason, func() bool {
			browser.Open(baseURL + "/#/" + route)
			browser.WaitUntil(`document.querySelector("main h1, [role=alert]")`)
			text := browser.Evaluate(`document.querySelector("details.notice.warning")?.textContent ?? ""`)
			return strings.Contains(text, "Partial result") && strings.Contains(text, reason)
		})
	}
	checkWindow := func(window, reason string) {
		t.Helper()
		for _, page := range []string{"search?", "timeline?component=" + component.Name + "&", "coverage?"} {
			checkPage(page+window, reason)
		}
		browser.WaitUntil(`/^[0-5] of 6/.test(document.querySelector("h1").textContent)`)
	}
	checkWindow("start=2027-01-08T00:00:20Z&end=2027-01-08T00:00:21Z", "not delivered by the agent")

	const window = "start=2027-01-08T00:00:02Z&end=2027-01-08T00:00:04Z"
	findings := fetchIndexedResult(t, serveFiles(t, w)+api.SearchPath+"?kind=failure&host="+component.Host+"&"+window).Findings
	cluster.Stop(holders[:3]...)
	checkPage("trace?id="+findings[0].Trace, "no reachable collector has it")
	checkPage("timeline?component="+component.Name+"&"+window, "no reachable collector has it")
}
