// Package ingest measures collector processes under the uploads of live agents. docs/benchmarks.md has the results.
package ingest

import (
	"flag"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/segment"
	"kilntrace/internal/sim/testbed"
)

var (
	captureDirectory = flag.String("captures", "", "`DIR` of HOST.pcap files, as kilnsim simulate writes them")
	modelPath        = flag.String("model", "", "model `FILE` of the captures; without it no search index is built")
	programPath      = flag.String("kilntrace", "", "`FILE` of the build to measure (default: this source tree)")
	profilePath      = flag.String("collector-profile", "", "`FILE` for a CPU profile of the first collector")
	collectorCount   = flag.Int("collectors", 4, "number of collectors; two store two copies")
	speed            = flag.Float64("speed", 1, "multiple of real time at which the agents upload")
)

// warmUpLength is enough slots for an agent to have used every collector.
const warmUpLength = 30 * timeline.SlotLength

// liveAgent uploads one segment per tile, as an agent on an interface does.
type liveAgent struct {
	uploader    *api.Uploader
	epoch       api.Epoch
	segments    [][]byte
	packetCount int
	waits       []time.Duration // from each segment's scheduled time to its acknowledgement
}

// prepareAgent encodes the segments. It also uploads earlier, empty ones, which opens the connections.
func prepareAgent(b *testing.B, cluster *testbed.Cluster, host string, epochStart int64,
	span timeline.Range) *liveAgent {
	identity, err := credentials.Load(credentials.GetAgentPath(cluster.Directory, host))
	testutil.NoError(b, err)
	a := &liveAgent{epoch: api.Epoch{Host: host, ID: 1, Start: epochStart, End: api.OpenEnd}}
	a.uploader, err = api.NewUploader(strings.Split(cluster.JoinAddresses(), ","), identity)
	testutil.NoError(b, err)
	recording := openRecording(b, host)
	defer recording.Close()
	encodeRange := func(part timeline.Range) []byte {
		frames, err := capture.ReadFrames(b.Context(), recording, host, part)
		testutil.NoError(b, err)
		encoded, err := segment.Encode(segment.Header{Host: host, Epoch: a.epoch.ID, Range: part,
			Final: part.End == span.End}, frames)
		testutil.NoError(b, err)
		a.packetCount += len(frames)
		return encoded
	}
	var emptySegments [][]byte
	if idle := (timeline.Range{Start: epochStart, End: span.Start - warmUpLength}); !idle.IsEmpty() {
		emptySegments = append(emptySegments, encodeRange(idle))
	}
	for start := span.Start - warmUpLength; start < span.Start; start += timeline.SlotLength {
		emptySegments = append(emptySegments, encodeRange(timeline.Range{
			Start: start, End: start + timeline.SlotLength,
		}))
	}
	_, err = a.uploader.Upload(b.Context(), a.epoch, emptySegments, api.AgentReport{})
	testutil.NoError(b, err)
	for tile := timeline.TileAt(span.Start); tile < timeline.TileAt(span.End); tile++ {
		a.segments = append(a.segments, encodeRange(tile.Range()))
	}
	return a
}

func openRecording(b *testing.B, host string) *capture.Recording {
	recording, err := capture.OpenRecording(filepath.Join(*captureDirectory, host+".pcap"))
	testutil.NoError(b, err)
	return recording
}

func (a *liveAgent) uploadSegments(b *testing.B, start time.Time) error {
	for index := range a.segments {
		scheduled := start.Add(time.Duration(float64(int64(index)*timeline.TileLength) / *speed))
		time.Sleep(time.Until(scheduled))
		for outcomes := []api.Outcome{api.Pending}; outcomes[0] == api.Pending; {
			var err error
			outcomes, err = a.uploader.Upload(b.Context(), a.epoch, a.segments[index:index+1],
				api.AgentReport{})
			if api.IsPermanent(err) {
				return err
			}
		}
		a.waits = append(a.waits, time.Since(scheduled))
	}
	return nil
}

// listCaptures returns the captured hosts, and the tiles that the first one covers.
func listCaptures(b *testing.B) ([]string, timeline.Range) {
	hosts, _ := filepath.Glob(filepath.Join(*captureDirectory, "*.pcap")) // fails only on a malformed pattern
	if len(hosts) == 0 {
		b.Skip("-captures names no directory with pcap files")
	}
	for index, path := range hosts {
		hosts[index] = strings.TrimSuffix(filepath.Base(path), ".pcap")
	}
	covered := openRecording(b, hosts[0]).Coverage()[0]
	return hosts, timeline.Range{
		Start: timeline.TileAt(covered.Start).Range().Start, End: timeline.TileAt(covered.End).Range().End,
	}
}

func startCluster(b *testing.B, hosts []string) *testbed.Cluster {
	directory := b.TempDir()
	program := testbed.Program(*programPath)
	_, err := credentials.Initialize(directory, credentials.Request{AgentHosts: hosts})
	testutil.NoError(b, err)
	identity, err := credentials.Load(filepath.Join(directory, "admin.pem"))
	testutil.NoError(b, err)
	if program == "" {
		program, err = testbed.BuildProgram(b.Context(), "kilntrace", directory)
		testutil.NoError(b, err)
	}
	args := []string{"--credentials", filepath.Join(directory, "collector.pem")}
	if usage, _ := program.Run(b.Context(), "collector", "--help"); strings.Contains(string(usage), "--presolve") {
		args = append(args, "--presolve", "none")
	}
	cluster, err := testbed.StartCluster(b.Context(), testbed.Config{
		Kilntrace: program, Directory: directory, CollectorCount: *collectorCount, CollectorArgs: args,
		Identity: identity, Environment: []string{"GOMAXPROCS=8"},
	})
	testutil.NoError(b, err)
	b.Cleanup(cluster.Close)
	if *modelPath != "" {
		content, err := os.ReadFile(*modelPath)
		testutil.NoError(b, err)
		_, err = cluster.Collectors[0].Client.PublishModel(b.Context(), content, time.Time{})
		testutil.NoError(b, err)
	}
	return cluster
}

func sumCPUSeconds(cluster *testbed.Cluster) (seconds float64) {
	for _, collector := range cluster.Collectors {
		seconds += collector.ReadUsage().CPUTime.Seconds()
	}
	return seconds
}

func measureCores(cluster *testbed.Cluster, duration time.Duration) float64 {
	before := sumCPUSeconds(cluster)
	time.Sleep(duration)
	return (sumCPUSeconds(cluster) - before) / duration.Seconds()
}

// waitForIndex returns once the indexer's delay has passed and the collectors are idle.
func waitForIndex(b *testing.B, cluster *testbed.Cluster) {
	const maxIdleCores, timeout = 0.08, 2 * time.Minute
	time.Sleep(6 * time.Second)
	for start := time.Now(); measureCores(cluster, time.Second) > maxIdleCores*float64(*collectorCount); {
		if time.Since(start) > timeout {
			b.Fatalf("each collector still uses more than %v cores after %s", maxIdleCores, timeout)
		}
	}
}

func saveProfile(b *testing.B, client *api.Client, seconds int) error {
	response, err := client.Send(b.Context(), http.MethodGet, "/debug/pprof/profile?seconds="+strconv.Itoa(seconds),
		nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	profile, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return os.WriteFile(*profilePath, profile, 0o600)
}

// BenchmarkLiveIngest counts the collectors' CPU time from the first upload until the search index is built,
// less what they would have used idle after the last upload. Run it with -benchtime 1x.
func BenchmarkLiveIngest(b *testing.B) {
	hosts, span := listCaptures(b)
	cluster := startCluster(b, hosts)
	var agents []*liveAgent
	for _, host := range hosts {
		agents = append(agents, prepareAgent(b, cluster, host, span.Start-warmUpLength, span))
	}
	waitForIndex(b, cluster)
	idleCores := measureCores(cluster, 4*time.Second)

	var uploads errgroup.Group
	start := time.Now()
	startSeconds := sumCPUSeconds(cluster)
	if *profilePath != "" {
		uploads.Go(func() error {
			return saveProfile(b, cluster.Collectors[0].Client, int(float64(span.End-span.Start)/1e9 / *speed))
		})
	}
	for index, agent := range agents {
		const ringPhaseRange = 100 * time.Millisecond // an agent seals a tile when its ring next delivers a block
		uploads.Go(func() error {
			return agent.uploadSegments(b, start.Add(ringPhaseRange*time.Duration(index)/time.Duration(len(agents))))
		})
	}
	testutil.NoError(b, uploads.Wait())
	end := time.Now()
	waitForIndex(b, cluster)
	seconds := sumCPUSeconds(cluster) - startSeconds - idleCores*time.Since(end).Seconds()

	packetCount, waits := 0, []time.Duration(nil)
	for _, agent := range agents {
		packetCount += agent.packetCount
		waits = append(waits, agent.waits...)
	}
	slices.Sort(waits)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(packetCount)/seconds, "packets/core-s")
	b.ReportMetric(float64(packetCount)/end.Sub(start).Seconds(), "packets/s")
	b.ReportMetric(100*idleCores/float64(*collectorCount), "idle-%core")
	b.ReportMetric(time.Since(end).Seconds(), "index-lag-s")
	b.ReportMetric(float64(waits[len(waits)/2].Milliseconds()), "wait-p50-ms")
	b.ReportMetric(float64(waits[len(waits)*99/100].Milliseconds()), "wait-p99-ms")
	b.ReportMetric(float64(cluster.Collectors[0].ReadUsage().PeakMemory>>20), "peak-MiB")
}
