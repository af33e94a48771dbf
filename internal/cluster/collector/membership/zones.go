package membership

import (
	"context"
	"slices"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
)

// With a tiebreaker, a cluster outlives a zone, so an acknowledgement requires copies in two while two take writes.

// findSoleZone returns the zone of all collectors that take writes from this one, or "" if they are in several.
func (c *Cluster) findSoleZone(state *catalog.State) string {
	writable := slices.DeleteFunc(state.ListStorageMembers(), func(member api.Member) bool { return c.GetPeer(member.ID).RefusesWrites() })
	if len(writable) == 0 || slices.ContainsFunc(writable, func(member api.Member) bool { return !member.SharesZone(writable[0]) }) {
		return ""
	}
	return writable[0].Zone
}

// RequiresOtherZone reports whether copies in the zone of holder alone are too few for an acknowledgement. They suffice only if
// no collector of that zone can write to another, since the fault may otherwise be this collector's own link.
func (c *Cluster) RequiresOtherZone(holder api.Member) bool {
	state := c.GetState()
	return len(state.Tiebreakers) > 0 && (c.findSoleZone(state) != holder.Zone || slices.ContainsFunc(state.Roster.Members, func(member api.Member) bool {
		peer := c.GetPeer(member.ID)
		return member.SharesZone(holder) && !c.IsSelf(member) && peer.Joined && !peer.IsDown() && peer.SoleZone != holder.Zone
	}))
}

// WaitForSoleZone reports whether RequiresOtherZone has become false before ctx ended.
func (c *Cluster) WaitForSoleZone(ctx context.Context, holder api.Member) bool {
	for c.RequiresOtherZone(holder) && wait.Sleep(ctx, conditionInterval) {
	}
	return ctx.Err() == nil
}

// ZoneRepair is a collector's report on its segments that are in a single zone.
type ZoneRepair struct {
	// IsRestoringZones says that it has not finished its pass for them, so third copies must wait.
	IsRestoringZones bool `json:"restoring_zones,omitempty"`
	// LacksSecondZone says that no other zone has taken some of them.
	LacksSecondZone bool `json:"lacks_second_zone,omitempty"`
}

// SetZoneRepair sets the ZoneRepair of this collector's heartbeats.
func (c *Cluster) SetZoneRepair(report ZoneRepair) { c.peers.zoneRepair.Store(&report) }

// advanceOtherZone moves the best collector of a second zone that takes writes to the second rank, even if it is slow.
func (c *Cluster) advanceOtherZone(ranked []api.Member) {
	index := slices.IndexFunc(ranked, func(member api.Member) bool {
		return !member.SharesZone(ranked[0]) && !c.GetPeer(member.ID).RefusesWrites()
	})
	if index > 1 {
		advanced := ranked[index]
		copy(ranked[2:], ranked[1:index])
		ranked[1] = advanced
	}
}
