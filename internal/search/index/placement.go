package index

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Stay states that Component ran on the host of an Entry in the tiles of Range. An entry has the stays of the components
// that have moved to its host, and of those that have standby hosts and send from it.
type Stay struct {
	Component deployment.ComponentIndex
	timeline.Range
}

// addStays adds those of tile. Tiles must be added in time order.
func (b *entryBuilder) addStays(tile timeline.Tile, observation *wire.Observation) {
	site := b.rules.Model.Deployment
	placement, _ := wire.FindPlacement(site, b.host, observation)
	for _, component := range placement.Local {
		if site.GetComponentHost(component) != b.host {
			b.addStay(component, tile)
		}
	}
	for _, component := range site.ListHostComponents(b.host) {
		if len(site.ListComponentHosts(component)) > 1 && observation.HasSender(component) {
			b.addStay(component, tile)
		}
	}
}

func (b *entryBuilder) addStay(component deployment.ComponentIndex, tile timeline.Tile) {
	index := slices.IndexFunc(b.entry.Stays, func(earlier Stay) bool { return earlier.Component == component && earlier.End == tile.Range().Start })
	if index >= 0 {
		b.entry.Stays[index].End = tile.Range().End
	} else {
		b.entry.Stays = append(b.entry.Stays, Stay{component, tile.Range()})
	}
}

// hasStay reports whether a Stay of component overlaps span.
func (h *hostHistory) hasStay(component deployment.ComponentIndex, span timeline.Range) bool {
	return slices.ContainsFunc(h.listEntries(span.Start, span.End), func(entry *Entry) bool {
		return slices.ContainsFunc(entry.Stays, func(stay Stay) bool { return stay.Component == component && stay.Overlaps(span) })
	})
}

// mayBecomeHidden reports whether one end of the periodic message of finding can have moved, within silence, to the host of
// the other end. Later messages would then reach no tap, as after a stop. copies has each tap's record of the last message.
func (r *rollup) mayBecomeHidden(finding *Finding, copies []*Record, silence int64) bool {
	senderHost, receiverHost := finding.GetHosts()
	hasStay := func(component deployment.ComponentIndex, host deployment.HostIndex, delay int64) bool {
		return slices.ContainsFunc(copies, func(last *Record) bool {
			return last.Host == host && r.histories[host].hasStay(component, timeline.Range{Start: last.Time + delay, End: last.Time + silence})
		})
	}
	mayMove := func(component deployment.ComponentIndex, from, to deployment.HostIndex) bool {
		// In the first half of the silence, a callee can still reply to the last call.
		return component != deployment.UnknownComponent &&
			(hasStay(component, to, 0) || r.rules.Model.Deployment.MayRunOn(component, to) && !hasStay(component, from, silence/2))
	}
	return mayMove(finding.From, senderHost, receiverHost) || mayMove(finding.To, receiverHost, senderHost)
}
