package drift

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// A tap is faulty if it misses missedPercent, and at least minMissed, of the messages in one direction that the
// peers' taps hold.
const (
	missedPercent = 50
	minMissed     = 10
)

// hostTotals sums the samples of one host.
type hostTotals struct {
	HostReport
	isCovered bool // in some sample
	// capturedCounts and missedCounts count messages by wire.Event.Outbound, where the host's tap has coverage.
	capturedCounts, missedCounts map[bool]int
}

// addTile counts what needs no reconstruction.
func (a *accumulator) addTile(host deployment.HostIndex, counters flow.Counters, observation *wire.Observation) {
	if a.hosts[host] == nil {
		a.hosts[host] = &hostTotals{
			HostReport:     HostReport{Host: a.model.Deployment.Hosts[host].Name},
			capturedCounts: map[bool]int{},
			missedCounts:   map[bool]int{},
		}
	}
	total := a.hosts[host]
	total.PacketCount += counters.PacketCount
	total.UnknownComponentCount += counters.UnknownComponentCount
	total.UnknownPeerCount += counters.UnknownPeerCount
	total.UnknownTypeCount += counters.UnknownTypeCount
	total.UndecodedByteCount += counters.UndecodedByteCount
	total.isCovered = total.isCovered || len(observation.TapMissing) == 0
	a.addMissing(observation.Missing)
	for index := range observation.Events {
		switch event := &observation.Events[index]; {
		case len(observation.TapMissing) > 0:
		case event.Origin == wire.Captured:
			total.capturedCounts[event.Outbound]++
		case event.Origin == wire.Recovered:
			total.missedCounts[event.Outbound]++
		}
	}
	for index := 0; observation.HasMoves && index < len(observation.Events); index++ {
		sender, receiver := observation.Events[index].GetSightings(host)
		a.checkSighting(sender)
		a.checkSighting(receiver)
	}
}

func (a *accumulator) addFault(description, host string) {
	if a.faults[description] == nil {
		a.faults[description] = map[string]bool{}
	}
	a.faults[description][host] = true
}

// addMissing records the ranges that are captured but unusable.
func (a *accumulator) addMissing(missing []timeline.Missing) {
	for _, absent := range missing {
		switch absent.Reason {
		case timeline.NotUnderstood:
			a.addFault(cmp.Or(absent.Detail, "its traffic is not understood"), absent.Host)
		case timeline.ClockSkew:
			a.addFault(cmp.Or(absent.Detail, "its clock is too far from a peer's to match their messages"), absent.Host)
		}
	}
}

// addHoles records the first range without a capture that has captured time on both sides, for each host of samples.
func (a *accumulator) addHoles(ctx context.Context, lister query.CoverageLister, samples []Sample) error {
	windows := map[deployment.HostIndex]timeline.Range{}
	for _, sample := range samples {
		windows[sample.Host] = sample.Window
	}
	for host, window := range windows {
		name := a.model.Deployment.Hosts[host].Name
		uncovered, err := lister.ListUncovered(ctx, name, window)
		if err != nil {
			return err
		}
		for _, hole := range uncovered {
			if hole.Start > window.Start && hole.End < window.End {
				a.addFault(fmt.Sprintf("its capture lacks %s to %s; add the rotated file that holds it",
					trace.Time(hole.Start), trace.Time(hole.End)), name)
				break
			}
		}
	}
	return nil
}

func (a *accumulator) checkSighting(sighting deployment.Sighting) {
	site := a.model.Deployment
	if sighting.Component == deployment.UnknownComponent || sighting.Host == deployment.UnknownHost ||
		site.MayRunOn(sighting.Component, sighting.Host) {
		return
	}
	component := &site.Components[sighting.Component]
	a.addFault(fmt.Sprintf("it runs %s, which deployment.yaml has on %s; correct host or standby_hosts",
		component.Name, component.Host), site.Hosts[sighting.Host].Name)
}

// reportHosts fills Hosts, HostsWithoutPackets and Faults.
func (a *accumulator) reportHosts(r *Report) {
	for _, index := range slices.Sorted(maps.Keys(a.hosts)) {
		host := a.hosts[index]
		isUndescribed := host.UnknownComponentCount+host.UnknownPeerCount+host.UnknownTypeCount > 0 ||
			host.UndecodedByteCount >= minUndecodedBytes*host.PacketCount
		if host.PacketCount == 0 {
			r.HostsWithoutPackets = append(r.HostsWithoutPackets, host.Host)
		} else if r.countFinding(isUndescribed) {
			r.Hosts = append(r.Hosts, host.HostReport)
		}
		if host.PacketCount == 0 && !host.isCovered && r.CheckedCount > 0 {
			a.addFault("no capture covers the sampled times; start its agent, or set captured: false", host.Host)
		}
		for isOutbound, direction := range map[bool]string{true: "sent", false: "received"} {
			missed := host.missedCounts[isOutbound]
			if missed >= minMissed && missed*100 >= (missed+host.capturedCounts[isOutbound])*missedPercent {
				a.addFault("its tap lacks most of the "+direction+
					" messages that its peers captured; check the interface and the capture filter",
					host.Host)
			}
		}
	}
	a.addAbsentPeers()
	for _, description := range slices.Sorted(maps.Keys(a.faults)) {
		r.Faults = append(r.Faults, FaultReport{description, slices.Sorted(maps.Keys(a.faults[description]))})
		r.FindingCount++
	}
}

// addAbsentPeers records each absent peer that can be on the caller's own host. A call to any other would be
// captured, and count as unexplained traffic.
func (a *accumulator) addAbsentPeers() {
	site := a.model.Deployment
	for _, absent := range a.model.ListAbsentPeers() {
		host := site.GetComponentHost(absent.Component)
		isLocal := slices.ContainsFunc(site.ListHostComponents(host), func(other deployment.ComponentIndex) bool {
			return other != absent.Component && site.Components[other].Class == absent.Call.To
		})
		if isLocal && a.hosts[host] != nil {
			a.addFault(absent.Describe(site)+"; complete its peers", site.Hosts[host].Name)
		}
	}
}
