// Package mirrors tests sites whose hosts share mirror ports.
package mirrors

import (
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/agent"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/segment"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/score"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

func TestAnswersAboutADeadHostUnderAMirrorLackNoCapturedTime(t *testing.T) {
	t.Parallel()
	site := workloadtest.Simulate(t, scenario.Options{
		Scenario: "host-death", Seed: 1, HostCount: 6, HostsPerTap: 3, HostRate: 100, QueryCount: 8, ProfileMessages: 20_000,
	})
	engine := site.NewEngine(t, site.Captures, query.Options{})
	extents, err := site.Captures.ReadExtents(t.Context(), site.Captures.Hosts())
	testutil.NoError(t, err)
	for _, request := range site.ReadQueries(t, workload.QueriesFile) {
		for _, missing := range workloadtest.Explain(t, engine, request).Missing {
			if int64(missing.Start) < extents[missing.Host].End { // a flow to the dead host is still blocked when the captures end
				t.Errorf("the answer to %+v lacks %+v", request, missing)
			}
		}
	}
	report := site.ScoreQueries(t, engine, workload.QueriesFile)
	if causes := report.Metrics[score.StatedCause]; causes.Total == 0 || 2*causes.Count < causes.Total || report.ViolationCount > 0 {
		t.Errorf("%v of the causes are right, with the violations %+v; expected most and none", causes, report.Violations)
	}
}

func TestImportOfAMirrorStoresWhatFilesGiveEachHost(t *testing.T) {
	t.Parallel()
	site := workloadtest.Simulate(t, scenario.Options{Seed: 1, HostCount: 6, HostsPerTap: 3, HostRate: 100, Duration: 4 * time.Second, ProfileMessages: 2000})
	mirrors, directory := site.Model.Deployment.ListMirrors(), t.TempDir()
	initialize := func(hosts []string) {
		_, err := credentials.Initialize(directory, credentials.Request{Taps: map[string][]string{mirrors[0].Name: hosts}})
		testutil.NoError(t, err)
	}
	initialize(mirrors[0].ListHostNames()[:2])
	initialize(mirrors[0].ListHostNames()[1:]) // adds a host, and keeps the first
	loadIdentity := func(name string) *credentials.Identity {
		identity, err := credentials.Load(filepath.Join(directory, name+".pem"))
		testutil.NoError(t, err)
		return identity
	}
	cluster := collectortest.Start(t, 3, collectortest.Options{Configure: func(_ int, config *collector.Config) { config.Identity = loadIdentity("collector") }})
	uploader, err := api.NewUploader(cluster.Addresses, loadIdentity("agents/"+mirrors[0].Name))
	testutil.NoError(t, err)
	defer uploader.Close()
	importMirror := func(mirror *capture.Mirror, fileName string, skipsCheck bool) error {
		recording, err := capture.OpenRecording(filepath.Join(site.Directory, workload.CaptureDirectory, fileName+".pcap"))
		testutil.NoError(t, err)
		defer recording.Close()
		config := agent.ImportConfig{Config: agent.Config{Host: mirror.Name, Mirror: mirror, Uploader: uploader}, SkipsHostCheck: skipsCheck}
		if !skipsCheck {
			config.DescribeHost = uploader.DescribeHost
		}
		return agent.Import(t.Context(), recording, config)
	}
	if err := importMirror(&mirrors[0], mirrors[1].Name, false); err == nil || !strings.Contains(err.Error(), "a capture of those peers") {
		t.Errorf("an import of another tap's file gives the error %v, expected a refusal", err)
	}
	for range 2 { // a repetition stores nothing twice
		testutil.NoError(t, importMirror(&mirrors[0], mirrors[0].Name, false))
	}
	if err := importMirror(&mirrors[1], mirrors[1].Name, true); api.GetStatusCode(err) != http.StatusForbidden {
		t.Errorf("an import of another tap's hosts gives the error %v, expected a refusal", err)
	}
	reader, err := api.NewClient(cluster.Addresses[0], loadIdentity("reader"))
	testutil.NoError(t, err)
	extents, err := site.Captures.ReadExtents(t.Context(), mirrors[0].ListHostNames())
	if err != nil || len(extents) != 3 {
		t.Fatalf("the files cover %v, expected 3 hosts; error: %v", extents, err)
	}
	for host, extent := range extents {
		segments, err := reader.ReadSegments(t.Context(), host, extent)
		testutil.NoError(t, err)
		var stored []capture.Packet
		var covered []timeline.Range
		for _, encoded := range segments {
			header, frames, err := segment.Decode(encoded)
			testutil.NoError(t, err)
			stored, covered = append(stored, frames...), append(covered, header.Range)
		}
		if covered = timeline.MergeRanges(covered); !slices.Equal(covered, []timeline.Range{extent}) {
			t.Errorf("the segments of host %s cover %v, expected %v", host, covered, extent)
		}
		expected, err := capture.ReadFrames(t.Context(), site.Captures, host, extent)
		testutil.NoError(t, err)
		capture.SortPackets(stored)
		capturetest.RequireEqualFrames(t, stored, expected)
	}
}

// The mirror misses the retransmission that a rebooted host resets, and that RST. No middlebox has taken a call that was unacknowledged for seconds.
func TestCallToADeadHostHasAGapAlthoughNoTapShowsWhoResetIt(t *testing.T) {
	t.Parallel()
	site := workloadtest.Simulate(t, scenario.Options{Scenario: "host-reboot", Seed: 72024, HostCount: 12, HostsPerTap: 4, HostRate: 300, QueryCount: 40})
	if report := site.ScoreQueries(t, site.NewEngine(t, site.Captures, query.Options{}), workload.QueriesFile); report.ViolationCount > 0 {
		t.Errorf("the violations are %+v, expected none", report.Violations)
	}
}
