package catalog

import (
	"context"
	"slices"

	"github.com/hashicorp/raft"

	"kilntrace/internal/cluster/api"
)

// A tiebreaker is a replica in a third site that stores no segment. It is not in State.Roster, so the data path does not know it.

// ListReplicas returns the roster and the tiebreakers. Callers must not modify it.
func (s *State) ListReplicas() []api.Member {
	return append(slices.Clip(s.Roster.Members), s.Tiebreakers...)
}

// HasDrainingCollector reports whether a member of the roster is being decommissioned. Draining also lists those that have left.
func (s *State) HasDrainingCollector() bool {
	return len(s.ListStorageMembers()) < len(s.Roster.Members)
}

// transferLeadership makes a collector the leader in place of this tiebreaker, since the leader has duties that need segments.
// A tiebreaker must still be electable: after the loss of a zone, it may be the only voter with the latest entries.
func (c *Catalog) transferLeadership(ctx context.Context) {
	for _, member := range c.GetState().ListStorageMembers() {
		node := c.raft.Load() // replaceLog can remove it at any time
		if !c.self.IsTiebreaker || node == nil || node.State() != raft.Leader {
			return
		} else if !c.IsVoter(member.ID) || c.config.GetDowntime(member.ID) > 0 {
			continue
		}
		transfer := node.LeadershipTransferToServer(raft.ServerID(member.ID), raft.ServerAddress(member.Address))
		if err := waitForFuture(ctx, transfer); err != nil {
			c.config.Logger.Debug("cannot transfer the leadership", "id", member.ID, "error", err)
		}
	}
}

// retireTiebreaker completes the decommissioning of this tiebreaker once it has lost its vote.
func (c *Catalog) retireTiebreaker(ctx context.Context) {
	state := c.GetState()
	if slices.Contains(state.Tiebreakers, c.self) && state.IsDraining(c.self.ID) && !c.IsVoter(c.self.ID) {
		_, _ = c.submitCommand(ctx, Command{ClusterID: state.ClusterID, Retire: c.self.ID}, true) // the next tick tries again
	}
}
