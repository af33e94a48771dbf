package admin

import (
	"context"
	"net/http"
	"slices"
	"strings"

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
	remaining := slices.DeleteFunc(state.ListStorageMembers(), isNamed)
	var refusing []string
	for _, other := range remaining {
		if s.Cluster.GetPeer(other.ID).RefusesWrites() {
			refusing = append(refusing, other.Address)
		}
	}
	remainingCount := len(remaining) - len(refusing)
	switch heartbeat, probeErr := s.Cluster.FetchHeartbeat(ctx, member); {
	case probeErr != nil && request.Force:
		command = catalog.Command{Remove: member.ID}
	case probeErr != nil:
		return nil, member, input.Errorf("collector %s is down and cannot hand over its segments; --force removes it anyway",
			member.Address)
	case remainingCount < placement.AcknowledgeCount:
		return nil, member, input.Errorf("only %d running collector with disk space would remain, and an acknowledgement requires %d",
			remainingCount, placement.AcknowledgeCount)
	case request.Force || state.IsDraining(member.ID) || len(remaining) < placement.CopyCount:
	case remainingCount < placement.CopyCount:
		return nil, member, input.Errorf("the drain cannot make %d copies while %s is down, full or has a disk error; repair or "+
			"remove that collector first, or give --force to wait for it", placement.CopyCount, strings.Join(refusing, ", "))
	default:
		if storedBytes, capacity := heartbeat.Status.StoredBytes, s.estimateCapacity(remaining, heartbeat.Status.StoredBytes); capacity < storedBytes {
			return nil, member, input.Errorf("collector %s stores %d bytes, and the others have space for about %d of them; add a "+
				"collector first, or give --force to fill their disks", member.Address, storedBytes, capacity)
		}
	}
	return &command, member, nil
}

// estimateCapacity returns how many of the storedBytes of a leaving collector the remaining ones can take. None takes a second
// copy of a segment.
func (s Service) estimateCapacity(remaining []api.Member, storedBytes int64) (capacity int64) {
	var disks []api.CollectorStatus
	for _, member := range remaining {
		if peer := s.Cluster.GetPeer(member.ID); !peer.IsDown() && !peer.HasDiskError() {
			disks = append(disks, peer.Status)
			storedBytes += peer.Status.StoredBytes
		}
	}
	uniqueBytes := (storedBytes + placement.CopyCount - 1) / placement.CopyCount
	for _, disk := range disks {
		capacity += min(disk.FreeBytes, max(0, uniqueBytes-disk.StoredBytes))
	}
	return capacity
}
