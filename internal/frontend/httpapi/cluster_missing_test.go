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
	cluster := collectortest.Start(t, 9, collectortest.Options{Attach: attachRoutes})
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
	checkWindow := func(window, reason string) {
		t.Helper()
		for _, page := range []string{"search?", "timeline?component=" + component.Name + "&", "coverage?"} {
			checkPage(page+window, reason)
		}
		browser.WaitUntil(`/^[0-5] of 6/.test(document.querySelector("h1").textContent)`)
	}
	checkWindow("start=2027-01-08T00:00:20Z&end=2027-01-08T00:00:21Z", "not delivered by the agent")

	const window = "start=2027-01-08T00:00:02Z&end=2027-01-08T00:00:04Z"
	var voters []string
	collectortest.WaitUntil(t, "the catalog has five voters", func() bool {
		status, _ := cluster.Client(0).GetStatus(t.Context(), captureStart, captureStart.Add(time.Second)) // an error lists no voter
		voters = nil
		for _, member := range status.Collectors {
			if member.Voter {
				voters = append(voters, member.Address)
			}
		}
		return len(voters) == 5
	})
	// The holders of this component's host must leave a majority of the voters when they stop.
	var holders []int
	for _, component = range w.Model.Deployment.Components {
		holders = nil
		for _, owner := range cluster.Nodes[0].RankOwners(component.Host, captureStart.UnixNano()+3e9) {
			holders = append(holders, slices.Index(cluster.Addresses, owner.Address))
		}
		if slices.Contains(w.Captures.Hosts(), component.Host) &&
			slices.ContainsFunc(holders[:3], func(index int) bool { return !slices.Contains(voters, cluster.Addresses[index]) }) {
			break
		}
	}
	baseURL = "http://" + cluster.Addresses[holders[3]]
	findings := fetchIndexedResult(t, serveFiles(t, w)+api.SearchPath+"?kind=failure&host="+component.Host+"&"+window).Findings
	cluster.Stop(holders[:3]...)
	cluster.WaitUntilReady()
	checkPage("trace?id="+findings[0].Trace, "no reachable collector has it")
	checkPage("timeline?component="+component.Name+"&"+window, "no reachable collector has it")
}
