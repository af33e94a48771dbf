package index

import (
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// standbyLookback is how long before the last periodic message a hot standby is sought. It may report far less often.
const standbyLookback = int64(65 * time.Second)

// Relocation states that Component, whose primary host is another one, ran on the host of an Entry in the tiles of Range.
type Relocation struct {
	Component deployment.ComponentIndex
	timeline.Range
}

// addRelocations adds those of tile, by the placement rule of the solver. Tiles must be added in time order.
func (b *entryBuilder) addRelocations(tile timeline.Tile, observation *wire.Observation) {
	site := b.rules.Model.Deployment
	placement, _ := wire.FindPlacement(site, b.host, observation)
	for _, component := range placement.Local {
		index := slices.IndexFunc(b.entry.Relocations, func(earlier Relocation) bool {
			return earlier.Component == component && earlier.End == tile.Range().Start
		})
		if index >= 0 {
			b.entry.Relocations[index].End = tile.Range().End
		} else if site.GetComponentHost(component) != b.host {
			b.entry.Relocations = append(b.entry.Relocations, Relocation{component, tile.Range()})
		}
	}
}

// hasRelocation reports whether a Relocation of component overlaps span.
func (h *hostHistory) hasRelocation(component deployment.ComponentIndex, span timeline.Range) bool {
	return slices.ContainsFunc(h.listEntries(span.Start, span.End), func(entry *Entry) bool {
		return slices.ContainsFunc(entry.Relocations, func(relocation Relocation) bool {
			return relocation.Component == component && relocation.Overlaps(span)
		})
	})
}

// becomesHidden reports whether one end of the periodic message of finding moved, within silence, to the host of the other
// end, whose tap captured last. Later messages then reach no tap. It records the unreadable time that leaves this open.
func (r *rollup) becomesHidden(finding *Finding, last *Record, silence int64) bool {
	remote, history := finding.From, r.histories[last.Host]
	if last.Outbound {
		remote = finding.To
	}
	future := timeline.Range{Start: last.Time, End: last.Time + silence}
	staysRemote := func(peer deployment.ComponentIndex) bool { // messages to it would still reach the tap
		return peer != finding.To && r.rules.Model.Deployment.GetComponentHost(peer) != last.Host && !history.hasRelocation(peer, future)
	}
	if !history.hasRelocation(remote, future) || slices.ContainsFunc(r.rules.listPeriodicReceivers(&finding.Record), staysRemote) {
		return false
	}
	// A hot standby was on that host before, while the messages still went over the wire.
	past := timeline.Range{Start: last.Time - standbyLookback, End: timeline.TileAt(last.Time).Range().Start}
	r.requireHistory(last.Host, past.Start, past.End)
	r.addUnreadableInfluences(finding, last.Host, past)
	return !history.hasRelocation(remote, past)
}
