package ingest

import (
	"context"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/search/index"
	"kilntrace/internal/sim/testbed"
)

var retainedStore = flag.String("retained-store", "",
	"`DIR` that BenchmarkFullRetention of internal/cluster/store kept; without it the stores start empty")

func linkFile(b *testing.B, source, target string) {
	testutil.NoError(b, os.MkdirAll(filepath.Dir(target), 0o700))
	testutil.NoError(b, os.Link(source, target))
}

// linkBlocks fills span with the largest block that the cluster has built.
func linkBlocks(b *testing.B, cluster *testbed.Cluster, span timeline.Range) {
	// Fails only on a malformed pattern.
	paths, _ := filepath.Glob(filepath.Join(cluster.Directory, "*/derived/search/*/blocks/*/*"))
	source, sourceSize := "", int64(0)
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil && info.Size() > sourceSize {
			source = path
			sourceSize = info.Size()
		}
	}
	b.ReportMetric(float64(sourceSize), "bytes/block")
	_, blockDirectory, _ := strings.Cut(filepath.Dir(filepath.Dir(source)), "/derived/")
	for block := index.BlockAt(span.Start); block < index.BlockAt(span.End); block++ {
		start := block.Range().Start
		holder := cluster.Collectors[int(block)%len(cluster.Collectors)]
		target := filepath.Join(holder.DataDirectory, "derived", blockDirectory,
			strconv.FormatInt(start/int64(time.Hour), 10), strconv.FormatInt(start, 10))
		testutil.NoError(b, os.RemoveAll(target))
		linkFile(b, source, target)
	}
}

// BenchmarkFullRetention measures collectors that hold the segments and the search blocks of 72 h.
// Run it with -benchtime 1x.
func BenchmarkFullRetention(b *testing.B) {
	hosts, span := listCaptures(b)
	cluster := startCluster(b, hosts)
	files, _ := os.ReadDir(*retainedStore) // none without the flag
	for _, collector := range cluster.Collectors {
		for _, file := range files {
			linkFile(b, filepath.Join(*retainedStore, file.Name()),
				filepath.Join(collector.DataDirectory, "segments", file.Name()))
		}
	}
	measureTime := func(name string, run func(context.Context) error) {
		start := time.Now()
		testutil.NoError(b, run(b.Context()))
		b.ReportMetric(time.Since(start).Seconds(), name+"-s")
	}
	measureTime("restart", func(ctx context.Context) (err error) {
		for _, collector := range cluster.Collectors {
			err = errors.Join(err, collector.Restart())
		}
		for _, collector := range cluster.Collectors {
			err = errors.Join(err, collector.WaitReady(ctx))
		}
		return err
	})
	countBacklog := func() float64 {
		status, err := cluster.Collectors[0].Client.GetStatus(b.Context(), time.Time{}, time.Time{})
		testutil.NoError(b, err)
		return float64(status.Collectors[0].RepairBacklog)
	}
	time.Sleep(2 * time.Second)
	backlog := countBacklog()
	b.ReportMetric(100*measureCores(cluster, 10*time.Second)/float64(*collectorCount), "repair-%core")
	b.ReportMetric((backlog-countBacklog())/10, "repair-partitions/s")
	b.ReportMetric(0, "ns/op")
	if *modelPath == "" {
		return
	}

	history := timeline.Range{Start: span.Start - int64(72*time.Hour), End: span.Start}
	for _, host := range hosts {
		// A linked block is valid where the coverage around it equals that around its source.
		agent := prepareAgent(b, cluster, host, history.Start-int64(time.Hour),
			timeline.Range{Start: span.Start, End: span.End + warmUpLength})
		for segments := range slices.Chunk(agent.segments, api.MaxUploadSegments) {
			_, err := agent.uploader.Upload(b.Context(), agent.epoch, segments, api.AgentReport{Backlog: true})
			testutil.NoError(b, err)
		}
	}
	serverArgs := []string{
		"--server", cluster.Collectors[0].Address, "--credentials", filepath.Join(cluster.Directory, "admin.pem"),
	}
	measureCommand := func(name string, args ...string) {
		measureTime(name, func(ctx context.Context) error {
			output, err := cluster.Kilntrace.Run(ctx, append(args, serverArgs...)...)
			if strings.Contains(string(output), "not_indexed") {
				b.Logf("%s: part of the window was not searched", name)
			}
			return testbed.IgnoreIncomplete(err)
		})
	}
	formatTime := func(instant int64) string { return time.Unix(0, instant).UTC().Format(time.RFC3339) }
	testutil.NoError(b, testbed.WaitUntil(b.Context(), func(ctx context.Context) error { // the source block is current
		_, err := cluster.Kilntrace.Run(ctx, append([]string{"search", "--start", formatTime(span.Start), "--end",
			formatTime(span.End)}, serverArgs...)...)
		return err
	}))
	linkBlocks(b, cluster, history)
	search := []string{"search", "--format", "json", "--end", formatTime(history.End - int64(3*time.Minute)), "--start"}
	measureCommand("search-1h", append(search, formatTime(history.End-int64(63*time.Minute)))...)
	measureCommand("search-1h-by-host", append(search, formatTime(history.End-int64(63*time.Minute)), "--host", hosts[0])...)
	measureCommand("search-all", append(search, formatTime(history.Start))...)
	measureCommand("search-all-by-host", append(search, formatTime(history.Start), "--host", hosts[0])...)
	measureCommand("status", "status")
	b.ReportMetric(float64(cluster.Collectors[0].ReadUsage().PeakMemory>>20), "peak-MiB")
	middle := (span.Start + span.End) / 2
	measureCommand("explain", "explain", "--start", formatTime(middle), "--end", formatTime(middle+int64(time.Second)),
		"--host", hosts[0], "--failures")
}
