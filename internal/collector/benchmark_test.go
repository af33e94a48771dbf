package collector_test

import (
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/api"
	"kilntrace/internal/capture"
	"kilntrace/internal/capture/capturetest"
	"kilntrace/internal/collector"
	"kilntrace/internal/collector/collectortest"
	"kilntrace/internal/segment"
	"kilntrace/internal/timeline"
)

// packetsPerSegment is a tile of a host at 5,000 packets/s.
const packetsPerSegment = int(5000 * timeline.TileLength / int64(time.Second))

func loadSamplePackets(b *testing.B) []capture.Packet {
	const path = "../../../shared/workloads/sample/captures/psd-004.pcap"
	if _, err := os.Stat(path); err != nil {
		b.Skipf("%s is absent", path)
	}
	recording, err := capture.OpenRecording(path)
	requireSuccess(b, err)
	window, err := recording.ReadWindow(b.Context(), "", recording.Coverage()[0])
	requireSuccess(b, err)
	return capturetest.ReadFrames(b, window.Frames)[:packetsPerSegment]
}

func measureCPUSeconds(b *testing.B) float64 {
	var usage syscall.Rusage
	requireSuccess(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// BenchmarkIngest offers each collector the load of 50 live agents over mutual TLS, one tile per
// iteration. Two collectors store two copies. The CPU time includes that of the uploaders.
func BenchmarkIngest(b *testing.B) {
	for _, collectorCount := range []int{2, 3, 6} {
		b.Run(fmt.Sprint("collectors=", collectorCount), func(b *testing.B) { benchmarkIngest(b, collectorCount) })
	}
}

func benchmarkIngest(b *testing.B, collectorCount int) {
	packets, hosts := loadSamplePackets(b), make([]string, 50*collectorCount)
	for i := range hosts {
		hosts[i] = fmt.Sprint("host-", i)
	}
	loadIdentity := createCredentials(b, hosts...)
	cluster := collectortest.Start(b, collectorCount, collectortest.Options{Configure: func(_ int, config *collector.Config) { config.Identity = loadIdentity("collector") }})
	agents := make([]benchmarkAgent, len(hosts))
	var preparation, uploads errgroup.Group
	preparation.SetLimit(16)
	for i, host := range hosts {
		uploader, err := api.NewUploader(cluster.Addresses, loadIdentity("agents/"+host))
		requireSuccess(b, err)
		agents[i] = benchmarkAgent{uploader: uploader, epoch: api.Epoch{Host: host, ID: 1, End: api.OpenEnd}}
		preparation.Go(func() error { return agents[i].prepare(b, slices.Clone(packets)) })
	}
	requireSuccess(b, preparation.Wait())
	b.ResetTimer()
	start, startCPUSeconds := time.Now(), measureCPUSeconds(b)
	for _, agent := range agents {
		uploads.Go(func() (err error) {
			for tile := 0; tile < b.N && err == nil; tile++ {
				time.Sleep(time.Until(start.Add(time.Duration(int64(tile) * timeline.TileLength))))
				_, err = agent.uploader.Upload(b.Context(), agent.epoch, agent.segments[tile:tile+1], api.AgentReport{})
			}
			return err
		})
	}
	requireSuccess(b, uploads.Wait())
	b.ReportMetric(float64(b.N*len(hosts)*len(packets))/(measureCPUSeconds(b)-startCPUSeconds), "packets/core-s")
	b.ReportMetric(float64(len(agents[0].segments[0]))/float64(len(packets)), "bytes/packet")
}

type benchmarkAgent struct {
	uploader *api.Uploader
	epoch    api.Epoch
	segments [][]byte
}

// prepare encodes the segments. It also uploads empty ones, which registers the epoch and opens the connections.
func (a *benchmarkAgent) prepare(b *testing.B, packets []capture.Packet) error {
	makeHeader := func(tile int) segment.Header {
		return segment.Header{Host: a.epoch.Host, Epoch: a.epoch.ID, Range: makeRange(tile, tile+1)}
	}
	for tile := range b.N {
		for i := range packets {
			packets[i].Time = getTileStart(tile) + int64(i)*timeline.TileLength/int64(len(packets)) + int64(i)*int64(i)*7919%100_000
		}
		a.segments = append(a.segments, encodeSegment(b, makeHeader(tile), packets))
	}
	var emptySegments [][]byte
	for tile := -10; tile > -300; tile -= 10 {
		emptySegments = append(emptySegments, encodeSegment(b, makeHeader(tile), nil))
	}
	_, err := a.uploader.Upload(b.Context(), a.epoch, emptySegments, api.AgentReport{})
	return err
}
