package kilnsim

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/packet"
)

// The history spans two iterations of the loop, so a counter that does not continue shows as a violation.
// The replay runs in real time, so the test is not parallel with the processor-bound accuracy tests.
func TestQueriesOfReplayedHistory(t *testing.T) {
	output := runKilnsim(t, "bench", "replay", "--hosts", "6", "--host-rate", "1500", "--duration", "5s", "--profile-messages", "20000",
		"--history", "10s", "--query-duration", "1s", "--query-rate", "5", "--window-interval", "2s",
		"--oversized-interval", "2s", "--report-interval", "2s")
	requirePatterns(t, output, `[1-9]\d* failure queries \(0 partial, 0 refused, 0 failed\)`, `[1-9]\d* freshness queries \(0 partial`,
		`[1-9] window queries \(0 partial`, `stated-cause +[1-9]`, `idle phase, \d+ s: collectors used \d`,
		`all copies: [1-9]\d+\.\d stored`,
		"through the busiest host, ctl-", `[1-9] oversized queries`, `(?m)^\d\d:\d\d:\d[02468] +[1-9]`, `capture files: 100.00% \([1-9]`,
		"violations: 0")
}

// Each host has other files. The cluster must store their packets, and must not cover the time that they lack.
func TestReplayOfCapturesKeepsTheirPacketsAndGaps(t *testing.T) {
	const second = int64(time.Second)
	frames := capturetest.GenerateTraffic(t, 6000, 1000)
	origin := frames[0].Time
	encodeSeconds := func(start, end int64) []byte {
		return capturetest.EncodePcap(t, slices.DeleteFunc(slices.Clone(frames), func(frame packet.Frame) bool {
			return frame.Time < origin+start*second || frame.Time >= origin+end*second
		}))
	}
	directory := t.TempDir()
	for name, content := range map[string][]byte{
		"whole.pcap.gz": encodeSeconds(0, 6), "short.pcap": encodeSeconds(2, 4),
		"rotated/dump.pcap1": encodeSeconds(0, 2), "rotated/dump.pcap3": encodeSeconds(4, 6),
	} {
		capturetest.WriteFile(t, filepath.Join(directory, name), content)
	}
	cluster := collectortest.Start(t, 3, collectortest.Options{})
	start := time.Now().Add(3 * time.Second)
	output := runKilnsim(t, "replay", directory, "--start", start.Format(time.RFC3339Nano), "--collectors", cluster.Addresses[0])
	requirePatterns(t, output, `3 hosts, [1-9]\d+ packets/s`)

	files, err := capture.OpenDirectory(directory)
	testutil.NoError(t, err)
	defer files.Close()
	shift := start.UnixNano() - origin
	span := timeline.Range{Start: origin - 5*second, End: origin + 10*second}
	for _, host := range files.Hosts() {
		expected, err := files.ReadWindow(t.Context(), host, span)
		testutil.NoError(t, err)
		actual, err := cluster.Nodes[0].ReadWindow(t.Context(), host, timeline.Range{Start: span.Start + shift, End: span.End + shift})
		testutil.NoError(t, err)
		actualFrames := slices.Clone(capturetest.ReadFrames(t, actual.Frames))
		for index := range actualFrames {
			actualFrames[index].Time -= shift
		}
		capturetest.RequireEqualFrames(t, actualFrames, capturetest.ReadFrames(t, expected.Frames))
		if actual, expected := mergeMissing(actual.Missing, -shift), mergeMissing(expected.Missing, 0); !slices.Equal(actual, expected) {
			t.Errorf("the cluster lacks %v of host %s, expected %v", actual, host, expected)
		}
	}
}

// mergeMissing returns the union of the ranges of missing, each moved by shift.
func mergeMissing(missing []timeline.Missing, shift int64) (ranges []timeline.Range) {
	for _, absent := range missing {
		ranges = append(ranges, timeline.Range{Start: absent.Start + shift, End: absent.End + shift})
	}
	return timeline.MergeRanges(ranges)
}
