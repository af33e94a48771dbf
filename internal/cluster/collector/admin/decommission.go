package admin

import (
	"context"
	"slices"

	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/placement"
)

// Decommission marks a collector as draining; it leaves by itself once its segments are copied.
// A collector that is down cannot drain, and is removed only on request.
func (s Service) Decommission(ctx context.Context, request api.DecommissionRequest) (api.Member, error) {
	state, err := s.Cluster.SyncState(ctx)
	if err != nil {
		return api.Member{}, err
	}
	isNamed := func(member api.Member) bool {
		return member.ID == request.Collector || member.Address == request.Collector
	}
	index := slices.IndexFunc(state.Roster.Members, isNamed)
	if index < 0 {
		return api.Member{}, input.Errorf("no collector has the id or address %q", request.Collector)
	}
	member := state.Roster.Members[index]
	command := catalog.Command{Drain: member.ID}
	remainingCount := len(slices.DeleteFunc(slices.DeleteFunc(state.ListStorageMembers(), isNamed), s.Cluster.IsDown))
	switch _, probeErr := s.Cluster.FetchHeartbeat(ctx, member); {
	case probeErr != nil && request.Force:
		command = catalog.Command{Remove: member.ID}
	case probeErr != nil:
		return member, input.Errorf("collector %s is down and cannot hand over its segments; --force removes it anyway",
			member.Address)
	case remainingCount < placement.AcknowledgeCount:
		return member, input.Errorf("only %d running collector would remain, and an acknowledgement requires %d",
			remainingCount, placement.AcknowledgeCount)
	}
	_, err = s.Cluster.ProposeCommand(ctx, command)
	return member, err
}
