package membership

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/placement"
)

func rankMembers(state *catalog.State, members []api.Member, host string, at int64) []api.Member {
	return placement.RankHolders(members, placement.HashHost(host), timeline.SlotAt(at), state.Owners[host])
}

// RankHolders returns the roster, those most likely to hold the data of host at the given time first, and suspects
// last.
func (c *Cluster) RankHolders(state *catalog.State, host string, at int64) []api.Member {
	return placement.Defer(rankMembers(state, state.Roster.Members, host, at), c.IsSuspect)
}

// RankWriteTargets returns the collectors that take the data of host at the given time, in order of preference. Those
// that shed writes and then those that are down come last. The others are spread over zones.
func (c *Cluster) RankWriteTargets(host string, at int64) []api.Member {
	state := c.GetState()
	ranked := rankMembers(state, state.ListStorageMembers(), host, at)
	ranked = placement.DeferWithinZones(ranked, func(member api.Member) bool {
		peer := c.GetPeer(member.ID)
		return peer.isShedding() || peer.IsDown() || c.isLossy(member.ID)
	})
	ranked = placement.Defer(ranked, func(member api.Member) bool { return c.GetPeer(member.ID).HasDiskError() })
	ranked = placement.Defer(ranked, c.IsDown)
	if len(state.Tiebreakers) > 0 {
		c.advanceOtherZone(ranked)
	}
	return ranked
}

// RankOwners returns LiveMembers, those most likely to hold the data of host at the given time first.
func (c *Cluster) RankOwners(host string, at int64) []api.Member {
	return rankMembers(c.GetState(), c.LiveMembers(), host, at)
}

// GetOwner returns the live collector that processes the segments of host as they arrive.
func (c *Cluster) GetOwner(host string) api.Member {
	state := c.GetState()
	if owner, found := state.FindMember(state.Owners[host].CollectorID); found && c.isLive(owner) {
		return owner
	}
	return placement.ChooseDefaultOwner(c.LiveMembers(), host)
}
