package admin

import (
	"context"
	"net/http"
	"slices"

	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/membership"
	"kilntrace/internal/cluster/placement"
)

// Decommission marks a collector as draining; it leaves by itself once its segments are copied.
// A collector that is down cannot drain, and is removed only on request.
func (s Service) Decommission(r *http.Request, request api.DecommissionRequest) (api.Member, error) {
	member, _, err := membership.CommitChange(s.Cluster, r, func(state *catalog.State) (*catalog.Command, api.Member, error) {
		return s.planDecommission(r.Context(), state, request)
	})
	return member, err
}

func (s Service) planDecommission(ctx context.Context, state *catalog.State,
	request api.DecommissionRequest) (*catalog.Command, api.Member, error) {
	isNamed := func(member api.Member) bool {
		return member.ID == request.Collector || member.Address == request.Collector
	}
	index := slices.IndexFunc(state.Roster.Members, isNamed)
	if index < 0 {
		return nil, api.Member{}, input.Errorf("no collector has the id or address %q", request.Collector)
	}
	member := state.Roster.Members[index]
	command := catalog.Command{Drain: member.ID}
	refusesWrites := func(member api.Member) bool { return s.Cluster.GetPeer(member.ID).RefusesWrites() }
	remainingCount := len(slices.DeleteFunc(slices.DeleteFunc(state.ListStorageMembers(), isNamed), refusesWrites))
	switch _, probeErr := s.Cluster.FetchHeartbeat(ctx, member); {
	case probeErr != nil && request.Force:
		command = catalog.Command{Remove: member.ID}
	case probeErr != nil:
		return nil, member, input.Errorf("collector %s is down and cannot hand over its segments; --force removes it anyway",
			member.Address)
	case remainingCount < placement.AcknowledgeCount:
		return nil, member, input.Errorf("only %d running collector with disk space would remain, and an acknowledgement requires %d",
			remainingCount, placement.AcknowledgeCount)
	}
	return &command, member, nil
}
