package live

import (
	"context"
	"errors"
	"net/netip"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/faultnet"
	"kilntrace/internal/sim/netem"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/simulate"
	"kilntrace/internal/sim/workload"
)

// A recording's hosts open their ports within setupTime. Their load then runs for warmupTime before the captures start.
const (
	setupTime  = time.Second
	warmupTime = 600 * time.Millisecond
)

// Record runs plan in real time on a kernel network with its faults, and writes the workload that workload.Write would simulate.
// It returns the number of failure queries.
func Record(ctx context.Context, plan *scenario.Plan, directory string) (queryCount int, err error) {
	if !canRunLive(plan.Conditions) {
		return 0, input.Errorf("scenario %s cannot be recorded", plan.Scenario)
	}
	config := faultnet.Config{Conditions: plan.Conditions, Seed: plan.Seed, CaptureDirectory: filepath.Join(directory, workload.CaptureDirectory)}
	if err := workload.CreateEmptyDirectory(config.CaptureDirectory); err != nil {
		return 0, err
	}
	if err := errors.Join(workload.WriteModelInputs(plan, directory), workload.WriteSpansOnlyProfile(plan.Options, directory)); err != nil {
		return 0, err
	}
	origin := time.Now().Add(setupTime + warmupTime).UnixNano()
	config.Span = timeline.Range{Start: origin, End: origin + int64(plan.Duration)}
	hosts, err := runRecordedHosts(ctx, &Site{Options: plan.Options, System: plan.Production, Conditions: plan.Conditions, Origin: origin}, config)
	if err != nil {
		return 0, err
	}
	result := joinHistories(hosts)
	result.Origin = origin
	simulate.AttributeFaults(plan.Production, result)
	summary, err := workload.GenerateQueries(directory, plan, result, config.Span, nil)
	return summary.QueryCount, err
}

// runRecordedHosts returns the hosts once they have stopped.
func runRecordedHosts(ctx context.Context, site *Site, config faultnet.Config) (hosts []*host, err error) {
	for index := range site.System.Hosts {
		h, err := newHost(site, index)
		if err != nil {
			return nil, err
		}
		defer h.closeAll()
		h.history = &history{}
		hosts = append(hosts, h)
	}
	var parser packet.Parser
	config.ObserveFrame = func(host int, frame []byte, rawTime int64, isDropped bool) {
		if parsed, isValid := parseFrame(&parser, site.System, &packet.Frame{Data: frame, Length: uint32(len(frame)), LinkType: packet.LinkEthernet}); isValid {
			hosts[host].log.AddPacket(&parsed, rawTime, isDropped)
		}
	}
	network, err := faultnet.Open(site.System, config)
	if err != nil {
		return nil, err
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3*len(hosts) + 1)) // as in Run
	group, ctx := errgroup.WithContext(ctx)
	ctx, stopHosts := context.WithCancel(ctx)
	group.Go(func() error {
		defer stopHosts()
		return network.WaitUntilCaptured(ctx)
	})
	for index, h := range hosts {
		h.moveAddress = func(address netip.Addr, isTaken bool) error {
			var namespace *netem.Host
			if isTaken {
				namespace = network.GetNamespace(index)
			}
			return network.MoveAddress(address, namespace)
		}
		group.Go(func() error {
			return network.GetNamespace(index).Run(func() error { return h.runRecorded(ctx, config.Span) })
		})
	}
	return hosts, errors.Join(group.Wait(), network.Close())
}

func (h *host) runRecorded(ctx context.Context, span timeline.Range) error {
	h.openSockets()
	h.Schedule(span.Start-int64(warmupTime), h.node.Start)
	for _, fault := range h.system.ListPowerLosses(h.index) {
		interval := fault.GetInterval(span.Start)
		// The sockets are absent only while the node is down. The network loses their resets.
		h.Schedule(interval.Start+1, h.EndProcess)
		h.Schedule(interval.End-1, func() {
			clear(h.connections)
			h.openSockets()
		})
	}
	return h.runUntilDone(ctx)
}
