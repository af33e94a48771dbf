package membership

import (
	"cmp"
	"math"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/placement"
)

func (c *Cluster) rankMembers(state *catalog.State, members []api.Member, host string, at int64) []api.Member {
	return placement.RankHolders(members, c.GetWeights(), placement.HashHost(host), timeline.SlotAt(at), state.Owners[host])
}

// GetWeights returns the weights of the members, by the capacities in their heartbeats.
func (c *Cluster) GetWeights() placement.Weights {
	weights, _ := c.peers.weights.Load().(placement.Weights)
	return weights
}

// updateWeights also updates this collector's Heartbeat.Capacity. That ignores small changes, since readers find a segment by
// the weights under which it was written. A member that has sent no capacity counts as the smallest.
func (c *Cluster) updateWeights() {
	own := c.GetPeer(c.Self().ID).Status
	measured, published := own.StoredBytes+own.FreeBytes, c.peers.capacity.Load()
	if own.DiskError == "" && float64(max(measured, published)) > placement.MaxEqualRatio*float64(min(measured, published)) {
		c.peers.capacity.Store(measured)
	}
	capacities, smallest := map[string]int64{}, int64(math.MaxInt64)
	for _, member := range c.GetState().Roster.Members {
		if capacities[member.ID] = c.GetPeer(member.ID).Capacity; capacities[member.ID] > 0 {
			smallest = min(smallest, capacities[member.ID])
		}
	}
	for id, capacity := range capacities {
		capacities[id] = cmp.Or(capacity, smallest)
	}
	c.peers.weights.Store(placement.NewWeights(capacities))
}

// RankHolders returns the roster, those most likely to hold the data of host at the given time first, and suspects
// last.
func (c *Cluster) RankHolders(state *catalog.State, host string, at int64) []api.Member {
	return placement.Defer(c.rankMembers(state, state.Roster.Members, host, at), c.IsSuspect)
}

// RankWriteTargets returns the collectors that take the data of host at the given time, in order of preference. Those
// that shed writes and then those that are down come last. The others are spread over zones, in each of which
// those with spare space come first.
func (c *Cluster) RankWriteTargets(host string, at int64) []api.Member {
	state := c.GetState()
	ranked := c.rankMembers(state, state.ListStorageMembers(), host, at)
	ranked = placement.Defer(ranked, func(member api.Member) bool { return c.GetPeer(member.ID).Status.GetSpareBytes() < 0 })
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
	return c.rankMembers(c.GetState(), c.LiveMembers(), host, at)
}

// GetOwner returns the live collector that processes the segments of host as they arrive.
func (c *Cluster) GetOwner(host string) api.Member {
	state := c.GetState()
	if owner, found := state.FindMember(state.Owners[host].CollectorID); found && c.isLive(owner) {
		return owner
	}
	return placement.ChooseDefaultOwner(c.LiveMembers(), host)
}
