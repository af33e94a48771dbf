// Package simulation_test runs agents, collectors and users in one process, in virtual time, on a network with seeded faults.
// Computation takes no virtual time, so a latency here is that of timeouts, retries and round trips.
package simulation_test

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kilntrace/internal/agent"
	"kilntrace/internal/agent/spool"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/coordinator"
	"kilntrace/internal/cluster/memnet"
	"kilntrace/internal/frontend/httpapi"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

const hostCount = 6

// captureStart is the time of the workload's first packets.
var captureStart = collectortest.VirtualStart.Add(time.Minute)

// sleepUntil waits for the given time of the captures.
func sleepUntil(offset time.Duration) { time.Sleep(time.Until(captureStart.Add(offset))) }

func makeRange(start, end time.Duration) timeline.Range {
	return timeline.Range{Start: captureStart.Add(start).UnixNano(), End: captureStart.Add(end).UnixNano()}
}

type siteOptions struct {
	collectorCount, zoneCount int
	duration                  time.Duration // of the traffic
	maxStoredBytes            map[int]int64 // by collector
	hasTiebreaker             bool          // after the collectors
	seed                      uint64
}

// site is a cluster, and a live agent for each host of a workload.
type site struct {
	*collectortest.Cluster
	siteOptions
	t        *testing.T
	workload *workloadtest.Workload
	agents   []*memnet.Machine // by host

	mutex     sync.Mutex
	responses []response
	// longestWait is the longest time from the first attempt at an upload to its acknowledgement.
	longestWait time.Duration
}

// startSite returns at captureStart. Collector i is in zone i modulo zoneCount.
func startSite(t *testing.T, options siteOptions) *site {
	s := &site{siteOptions: options, t: t, workload: workloadtest.Simulate(t, scenario.Options{
		HostCount: hostCount, HostRate: 100, Duration: options.duration, Seed: cmp.Or(options.seed, 1), QueryCount: 1, ProfileMessages: 5000,
	})}
	sleepUntil(-10 * time.Second)
	s.Cluster = collectortest.Start(t, options.collectorCount, collectortest.Options{Attach: attachServices, Configure: func(index int, config *collector.Config) {
		config.MaxStoredBytes = options.maxStoredBytes[index]
		// With this retention, surplus copies are deleted about a minute after the start.
		if config.Retention = 4 * time.Minute; index == options.collectorCount {
			config.IsTiebreaker = true
		} else if options.zoneCount > 0 {
			config.Zone = fmt.Sprint("zone-", index%options.zoneCount)
		}
	}})
	if options.hasTiebreaker {
		s.Add()
		s.WaitUntilReady()
	}
	encodedModel, err := s.workload.Model.Marshal()
	testutil.NoError(t, err)
	_, err = s.Client(0).PublishModel(t.Context(), encodedModel, time.Time{})
	testutil.NoError(t, err)
	sleepUntil(-time.Second)
	for _, host := range s.workload.Captures.Hosts() {
		s.startAgent(host)
	}
	sleepUntil(0)
	return s
}

func attachServices(ctx context.Context, node *collector.Node) error {
	queries, err := coordinator.Attach(node, coordinator.Options{CacheSize: 64 << 20, Presolves: true})
	if err == nil {
		httpapi.Attach(ctx, node, queries)
		go queries.Run(ctx)
	}
	return err
}

// replayTap delivers each packet when its time has passed.
type replayTap struct{ packets []capture.Packet }

func (r *replayTap) ReadBatch() (batch capture.Batch, _ error) {
	time.Sleep(50 * time.Millisecond)
	for batch.Watermark = time.Now().UnixNano(); len(r.packets) > 0 && r.packets[0].Time < batch.Watermark; r.packets = r.packets[1:] {
		batch.Packets = append(batch.Packets, r.packets[0])
	}
	return batch, nil
}

func (*replayTap) SetFilter(capture.Filter) error { return nil }
func (*replayTap) Close() error                   { return nil }

func (s *site) readPackets(source capture.Source, host string, span timeline.Range) ([]capture.Packet, []timeline.Missing) {
	window, err := source.ReadWindow(s.t.Context(), host, span)
	testutil.NoError(s.t, err)
	return capturetest.ReadFrames(s.t, window.Frames), window.Missing
}

// startAgent runs the agent of host until the test ends.
func (s *site) startAgent(host string) {
	machine := s.Network.AddMachine()
	s.agents = append(s.agents, machine)
	uploader, err := api.NewUploader(s.Addresses, nil)
	testutil.NoError(s.t, err)
	uploader.SetNetwork(machine)
	directory, err := spool.LockDirectory(s.t.TempDir())
	testutil.NoError(s.t, err)
	segments, err := spool.Open(directory, spool.Options{Host: host, MaxSize: 64 << 20})
	testutil.NoError(s.t, err)
	packets, _ := s.readPackets(s.workload.Captures, host, makeRange(0, s.duration))
	result := make(chan error)
	go func() {
		result <- agent.Capture(s.t.Context(), agent.CaptureConfig{
			Config: agent.Config{Host: host, Uploader: &timedUploader{Uploader: uploader, site: s}}, Tap: &replayTap{packets}, Spool: segments,
		})
	}()
	s.t.Cleanup(func() {
		testutil.NoError(s.t, <-result)
		uploader.Close()
		segments.Close()
		directory.Close()
	})
}

// timedUploader measures site.longestWait.
type timedUploader struct {
	*api.Uploader
	site      *site
	firstSent sync.Map // from a segment, as a string, to a time.Time
}

func (u *timedUploader) Upload(ctx context.Context, epoch api.Epoch, segments [][]byte, report api.AgentReport) ([]api.Outcome, error) {
	for _, data := range segments {
		u.firstSent.LoadOrStore(string(data), time.Now())
	}
	outcomes, err := u.Uploader.Upload(ctx, epoch, segments, report)
	u.site.mutex.Lock()
	defer u.site.mutex.Unlock()
	for index, outcome := range outcomes {
		if sentAt, _ := u.firstSent.Load(string(segments[index])); outcome.IsDurable() {
			u.site.longestWait = max(u.site.longestWait, time.Since(sentAt.(time.Time)))
		}
	}
	return outcomes, err
}

func (s *site) checkAcknowledgements(maxWait time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.t.Logf("the longest wait for an acknowledgement is %v", s.longestWait); s.longestWait > maxWait {
		s.t.Errorf("expected at most %v", maxWait)
	}
}

func (s *site) listMachines(indexes []int) (machines []*memnet.Machine) {
	for _, index := range indexes {
		machines = append(machines, s.Machines[index])
	}
	return machines
}

// checkPackets checks that a collector serves every packet of the workload once.
func (s *site) checkPackets(index int) {
	for _, host := range s.workload.Captures.Hosts() {
		expected, _ := s.readPackets(s.workload.Captures, host, makeRange(0, s.duration))
		if actual, missing := s.readPackets(s.Client(index), host, makeRange(0, s.duration)); len(missing) > 0 || !reflect.DeepEqual(actual, expected) {
			s.t.Errorf("collector %d serves %d packets of host %s and lacks %v, expected the %d of its capture", index, len(actual), host, missing, len(expected))
		}
	}
}

// countCopies returns how many segments of the workload have each number of copies.
func (s *site) countCopies() map[int]int {
	copyCounts, segmentCounts := map[string]int{}, map[int]int{}
	for index, node := range s.Nodes[:s.collectorCount] {
		for _, host := range s.workload.Captures.Hosts() {
			if node != nil {
				segments, err := s.Client(index).ReadSegments(s.t.Context(), host, makeRange(0, s.duration))
				testutil.NoError(s.t, err)
				for _, data := range segments {
					copyCounts[string(data)]++
				}
			}
		}
	}
	for _, count := range copyCounts {
		segmentCounts[count]++
	}
	return segmentCounts
}

// sumMetric returns the sum of a counter or a gauge over the running collectors.
func (s *site) sumMetric(name string) (sum float64) {
	for _, node := range slices.DeleteFunc(slices.Clone(s.Nodes), func(node *collector.Node) bool { return node == nil }) {
		families, err := node.Metrics().(prometheus.Gatherer).Gather()
		testutil.NoError(s.t, err)
		for _, family := range families {
			for _, metric := range family.Metric {
				if family.GetName() == "kilntrace_"+name {
					sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
				}
			}
		}
	}
	return sum
}
