package httpapi

import (
	"context"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/agent"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/frontend/web/browsertest"
	"kilntrace/internal/packets/segment"
)

// backlogUploader declares an epoch without an end and withholds its final segment, as a live agent does that falls silent.
type backlogUploader struct{ *api.Uploader }

func (u backlogUploader) Upload(ctx context.Context, epoch api.Epoch, segments [][]byte, _ api.AgentReport) ([]api.Outcome, error) {
	epoch.End = math.MaxInt64
	header, err := segment.ParseHeader(segments[len(segments)-1])
	if err != nil {
		return nil, err
	} else if !header.Final {
		return u.Uploader.Upload(ctx, epoch, segments, api.AgentReport{})
	}
	outcomes, err := u.Uploader.Upload(ctx, epoch, segments[:len(segments)-1], api.AgentReport{})
	return append(outcomes, api.Stored), err
}

func TestPagesNameUnflushedAndUnavailableTime(t *testing.T) {
	browser := browsertest.Start(t)
	w := simulateStorm(t)
	cluster := collectortest.Start(t, 5, collectortest.Options{Attach: attachRoutes})
	publishModel(t, cluster, w)
	uploader, err := api.NewUploader(cluster.Addresses, nil)
	testutil.NoError(t, err)
	defer uploader.Close()
	component := w.Model.Deployment.Components[len(w.Model.Deployment.Components)/2]
	recording, err := w.Captures.Recording(component.Host)
	testutil.NoError(t, err)
	testutil.NoError(t, agent.Import(t.Context(), recording, agent.ImportConfig{Config: agent.Config{Host: component.Host, Uploader: backlogUploader{uploader}}}))
	w.ImportHosts(t, cluster.Addresses, slices.DeleteFunc(slices.Clone(w.Captures.Hosts()), func(host string) bool { return host == component.Host }))

	baseURL := "http://" + cluster.Addresses[0]
	checkPage := func(route, reason string) {
		t.Helper()
		collectortest.WaitUntil(t, route+" states: "+reason, func() bool {
			browser.Open(baseURL + "/#/" + route)
			browser.WaitUntil(`document.querySelector("main h1, main .notice, [role=alert]")`)
			text := browser.Evaluate(`document.querySelector("details.notice.warning")?.textContent ?? ""`)
			return strings.Contains(text, "Partial result") && strings.Contains(text, reason)
		})
	}
	checkPages := func(reason string) {
		t.Helper()
		for _, page := range []string{"search?", "timeline?component=" + component.Name + "&", "coverage?"} {
			checkPage(page+"start=2027-01-08T00:00:20Z&end=2027-01-08T00:00:21Z", reason)
		}
		browser.WaitUntil(`/^[0-5] of 6/.test(document.querySelector("h1").textContent)`)
	}
	checkPages("not delivered by the agent")

	collectortest.WaitUntil(t, "the catalog has five voters", func() bool {
		status, err := cluster.Client(0).GetStatus(t.Context(), captureStart, captureStart.Add(time.Second))
		return err == nil && !slices.ContainsFunc(status.Collectors, func(member api.CollectorStatus) bool { return !member.Voter })
	})
	cluster.Stop(3, 4) // together they may hold an acknowledged segment of that time
	cluster.WaitUntilReady()
	checkPages("no reachable collector has it")
}
