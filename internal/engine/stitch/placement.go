package stitch

import (
	"cmp"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// presence is the time from the first to the last step of one component on one host.
type presence struct {
	component  deployment.ComponentIndex
	host       deployment.HostIndex
	start, end int64
}

// formatPlacements returns an entry for each component that is on another host than its primary one, and for each
// change of a component's host within the trace.
func (t *tree) formatPlacements() []trace.Placement {
	if !slices.ContainsFunc(t.nodes, func(n *node) bool { return t.isRelocated(n.from) || t.isRelocated(n.to) }) {
		return nil
	}
	var placements []trace.Placement
	presences := t.listPresences()
	for index, current := range presences {
		component := &t.deployment.Components[current.component]
		placement := trace.Placement{
			Component: component.Name, Host: t.deployment.Hosts[current.host].Name, PrimaryHost: component.Host,
			Declared: t.deployment.MayRunOn(current.component, current.host),
		}
		if previous := presences[max(index-1, 0)]; index > 0 && previous.component == current.component {
			placement.Switch = &trace.Switch{
				FromHost: t.deployment.Hosts[previous.host].Name,
				Start:    trace.Time(min(previous.end, current.start)),
				End:      trace.Time(current.start),
			}
		}
		if placement.Switch != nil || placement.Host != placement.PrimaryHost {
			placements = append(placements, placement)
		}
	}
	return placements
}

// addPossiblePlacements adds to result, the trace of t, the standby hosts of each receiver of a multicast datagram that is not found
// on its primary host. Every member of the group captures the datagram, so it shows no host. t may be nil.
func (s *Stitcher) addPossiblePlacements(t *tree, result *trace.Trace) error {
	if t == nil {
		return nil
	}
	for _, n := range t.nodes {
		if !n.isObserved() || !n.to.isIdentified() || n.hasObservedEffect || n.isUnexpanded() {
			continue
		}
		standbys := t.deployment.ListComponentHosts(n.to.component)[1:]
		if flow := n.primary.Event.ID.Flow; len(standbys) == 0 || flow.Transport != wire.UDP || len(t.deployment.ListAddressHosts(flow.Destination.Addr())) > 0 {
			continue
		}
		if n.receiver != nil {
			primary, slot := &history{ctx: s.ctx, stitcher: s, host: n.to.host}, timeline.SlotAt(n.receiver.Event.Time)
			silent, err := primary.listSilentSlots(n.to.component, slot.Range().Widen(timeline.SlotLength), timeline.SlotLength, 1)
			if err != nil {
				return err
			}
			if s.missing = append(s.missing, primary.missing...); len(silent) == 0 {
				continue
			}
		}
		component := &t.deployment.Components[n.to.component]
		for _, standby := range standbys {
			placement := trace.Placement{Component: component.Name, Host: t.deployment.Hosts[standby].Name, PrimaryHost: component.Host, Declared: true, Possible: true}
			if !slices.Contains(result.Placements, placement) {
				result.Placements = append(result.Placements, placement)
			}
		}
	}
	return nil
}

func (p participant) isIdentified() bool {
	return p.component != deployment.UnknownComponent && p.host != deployment.UnknownHost
}

func (s *Site) isRelocated(p participant) bool {
	return p.isIdentified() && s.deployment.GetComponentHost(p.component) != p.host
}

// listPresences returns the presences of the trace, sorted by component and then by start.
func (t *tree) listPresences() []presence {
	var presences []presence
	addTime := func(p participant, time int64) {
		index := slices.IndexFunc(presences, func(other presence) bool { return other.component == p.component && other.host == p.host })
		if index >= 0 {
			presences[index].start, presences[index].end = min(presences[index].start, time), max(presences[index].end, time)
		} else if p.isIdentified() {
			presences = append(presences, presence{component: p.component, host: p.host, start: time, end: time})
		}
	}
	for _, n := range t.nodes {
		addTime(n.from, n.times.Send)
		addTime(n.to, n.times.Receive)
	}
	slices.SortStableFunc(presences, func(a, b presence) int {
		return cmp.Or(cmp.Compare(a.component, b.component), cmp.Compare(a.start, b.start))
	})
	return presences
}
