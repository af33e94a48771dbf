package archive

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/sim/testbed"
)

var (
	hostCount    = flag.Int("hosts", 24, "number of hosts of BenchmarkSite")
	workloadSeed = flag.Int("seed", 70001, "seed of BenchmarkSite")
)

const (
	siteRetention  = 24 * time.Second
	warmUpDuration = 36 * time.Second // until the first eviction
	replayDuration = 84 * time.Second
	requestDelay   = 30 * time.Millisecond
)

func sumMetric(b *testing.B, cluster *testbed.Cluster, name string) (sum float64) {
	for _, collector := range cluster.Collectors {
		response, err := http.Get("http://" + collector.Address + "/metrics")
		testutil.NoError(b, err)
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		testutil.NoError(b, err)
		for _, match := range regexp.MustCompile(`(?m)^`+name+`(?:\{.*\})? (\S+)$`).FindAllSubmatch(body, -1) {
			value, _ := strconv.ParseFloat(string(match[1]), 64) // the format has only numbers there
			sum += value
		}
	}
	return sum
}

// BenchmarkSite replays a site at real-time pace, with an archive in SeaweedFS, and without an archive or any expiry. With the archive, it then
// restarts the collectors, and prints the waits for archived failures.
func BenchmarkSite(b *testing.B) {
	ctx, directory := b.Context(), b.TempDir()
	kilntrace, err := testbed.BuildProgram(ctx, "kilntrace", directory)
	testutil.NoError(b, err)
	kilnsim, err := testbed.BuildProgram(ctx, "kilnsim", directory)
	testutil.NoError(b, err)
	workload, modelPath := filepath.Join(directory, "workload"), filepath.Join(directory, "model")
	_, err = kilnsim.Run(ctx, "simulate", "--loop", "--seed", fmt.Sprint(*workloadSeed), "--hosts", fmt.Sprint(*hostCount),
		"--duration", "15s", "--output", workload)
	testutil.NoError(b, err)
	testutil.NoError(b, kilntrace.BuildModel(ctx, workload, modelPath))

	for _, name := range []string{"archive", "none"} {
		b.Run(name, func(b *testing.B) {
			config := testbed.Config{Kilntrace: kilntrace, Directory: b.TempDir()}
			var requestCount atomic.Int64
			if name == "archive" {
				store := startProxy(b, startSeaweed(b), func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
					requestCount.Add(1)
					time.Sleep(requestDelay)
					forward.ServeHTTP(w, r)
				})
				config.CollectorArgs, config.Environment = []string{"--retention", siteRetention.String(), "--archive", store.url}, store.environment
			}
			cluster, err := testbed.StartCluster(ctx, config)
			testutil.NoError(b, err)
			defer cluster.Close()
			testutil.NoError(b, cluster.PublishModel(ctx, modelPath))
			start := time.Now().Add(5 * time.Second).Truncate(time.Second).UTC()
			replay, err := cluster.StartProgram("replay", kilnsim, "replay", workload, "--start", start.Format(time.RFC3339),
				"--duration", replayDuration.String(), "--collectors", cluster.JoinAddresses())
			testutil.NoError(b, err)
			time.Sleep(time.Until(start.Add(warmUpDuration)))
			seconds := sumMetric(b, cluster, "process_cpu_seconds_total")
			time.Sleep(time.Until(start.Add(replayDuration)))
			b.ReportMetric((sumMetric(b, cluster, "process_cpu_seconds_total")-seconds)/(replayDuration-warmUpDuration).Seconds(), "cores")
			testutil.NoError(b, replay.Wait(ctx))
			if name != "archive" {
				return
			}
			time.Sleep(2 * siteRetention)
			b.ReportMetric(sumMetric(b, cluster, "kilntrace_archive_written_bytes_total")/replayDuration.Seconds(), "archived-B/s")
			b.ReportMetric(sumMetric(b, cluster, "kilntrace_archive_errors_total"), "errors")
			b.ReportMetric(sumMetric(b, cluster, "kilntrace_stored_bytes"), "local-bytes")
			testutil.NoError(b, cluster.RestartCold(ctx))
			requestCount.Store(0)
			output, err := kilnsim.Run(ctx, "bench", "history", workload, "--replay-start", start.Format(time.RFC3339), "--from", "5s",
				"--to", (replayDuration - 5*time.Second).String(), "--failures-only", "--query-rate", "4", "--query-duration", "30s",
				"--freshness-interval", "0", "--collectors", cluster.JoinAddresses())
			os.Stdout.Write(output)
			testutil.NoError(b, err)
			b.ReportMetric(float64(requestCount.Load()), "requests")
		})
	}
}
