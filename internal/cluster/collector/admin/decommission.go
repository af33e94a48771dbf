package admin

import (
	"cmp"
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
	member, _, err := membership.CommitChange(s.Cluster, r, request, func(state *catalog.State) (*catalog.Command, api.Member, error) {
		return s.planDecommission(r.Context(), state, request)
	})
	return member, err
}

func (s Service) planDecommission(ctx context.Context, state *catalog.State,
	request api.DecommissionRequest) (*catalog.Command, api.Member, error) {
	isNamed := func(member api.Member) bool {
		return member.ID == request.Collector || member.Address == request.Collector
	}
	index := slices.IndexFunc(state.ListReplicas(), isNamed)
	if index < 0 {
		return nil, api.Member{}, input.Errorf("no collector has the id or address %q", request.Collector)
	}
	member := state.ListReplicas()[index]
	command := catalog.Command{Drain: member.ID}
	remaining := slices.DeleteFunc(state.ListStorageMembers(), isNamed)
	var failed []string
	var full []api.Member
	var disks, zoneDisks []api.CollectorStatus // of the others that have not failed, and of those in the zone of member
	remainingCount, hasEmptyDisk := 0, false
	for _, other := range remaining {
		peer := s.Cluster.GetPeer(other.ID)
		if !peer.IsDown() && (!peer.Joined || peer.Status.FreeBytes == 0) { // its first heartbeat may not have arrived
			if heartbeat, err := s.Cluster.FetchHeartbeat(ctx, other); err == nil {
				peer.Heartbeat = heartbeat
			}
		}
		switch {
		case peer.IsDown() || peer.HasDiskError():
			failed = append(failed, other.Address)
			continue
		case peer.RefusesWrites():
			full, peer.Status.FreeBytes = append(full, other), 0
		default:
			remainingCount++
			hasEmptyDisk = hasEmptyDisk || peer.Status.StoredBytes == 0
		}
		if disks = append(disks, peer.Status); other.SharesZone(member) {
			zoneDisks = append(zoneDisks, peer.Status)
		}
	}
	needsZoneCopy := len(state.Tiebreakers) > 0 && placement.CountZones(remaining) == 2 && slices.ContainsFunc(remaining, member.SharesZone)
	switch heartbeat, probeErr := s.Cluster.FetchHeartbeat(ctx, member); {
	case probeErr != nil && request.Force:
		command = catalog.Command{Remove: member.ID}
	case probeErr != nil:
		return nil, member, input.Errorf("collector %s is down and cannot hand over its segments; --force removes it anyway",
			member.Address)
	case member.IsTiebreaker:
	case heartbeat.Status.DiskError != "" || heartbeat.Status.CatalogError != "":
		return nil, member, input.Errorf("collector %s cannot drain with a disk error (%s); stop it, and then remove it with --force",
			member.Address, cmp.Or(heartbeat.Status.DiskError, heartbeat.Status.CatalogError))
	case remainingCount < placement.AcknowledgeCount:
		return nil, member, input.Errorf("only %d running collector with disk space would remain, and an acknowledgement requires %d",
			remainingCount, placement.AcknowledgeCount)
	case request.Force || state.IsDraining(member.ID):
	case len(disks) < min(len(remaining), placement.CopyCount):
		return nil, member, input.Errorf("the drain cannot make %d copies while %s is down or has a disk error; repair or "+
			"remove that collector first, or give --force to wait for it", placement.CopyCount, strings.Join(failed, ", "))
	case needsZoneCopy && len(zoneDisks) == 0:
		return nil, member, input.Errorf("the drain cannot keep a copy in zone %q, whose other collectors are down or have a disk error; "+
			"repair or remove those first, or give --force to wait for them", member.Zone)
	default:
		storedBytes := heartbeat.Status.StoredBytes
		shortfall := estimateShortfall(disks, storedBytes)
		if needsZoneCopy {
			shortfall = max(shortfall, estimateZoneShortfall(disks, zoneDisks, storedBytes))
		}
		if shortfall > 0 {
			return nil, member, input.Errorf("collector %s stores %d bytes, and the others have space for about %d of them; add a "+
				"collector first, or give --force to fill their disks", member.Address, storedBytes, storedBytes-shortfall)
		}
		if len(remaining) < placement.CopyCount || remainingCount >= placement.CopyCount {
			break
		}
		// With two other writable disks, each third copy must be on a full one already. That of a new segment is not.
		takesSegments := !hasEmptyDisk && heartbeat.Status.StoredBytes > 0 && !s.Cluster.GetPeer(member.ID).RefusesWrites()
		needsFullDisk := takesSegments
		if !needsFullDisk {
			var err error
			if needsFullDisk, err = s.Status.HasExclusiveTime(ctx, state, member, full); err != nil {
				return nil, member, input.Errorf("only %d collectors with disk space would remain, and this one cannot check that the full ones "+
					"have every segment of %s (%v); add a collector first, or give --force to begin a drain that may wait for space",
					remainingCount, member.Address, err)
			}
		}
		if needsFullDisk {
			return nil, member, input.Errorf("only %d collectors with disk space would remain, so segments of %s may need a copy on a "+
				"full disk; add a collector first, or give --force to wait for space", remainingCount, member.Address)
		}
	}
	return &command, member, nil
}

// estimateShortfall returns how many of the storedBytes of a leaving collector the remaining disks cannot take. None takes a
// second copy of a segment.
func estimateShortfall(disks []api.CollectorStatus, storedBytes int64) (shortfall int64) {
	if len(disks) < placement.CopyCount { // each needs every segment, and may have some already
		for _, disk := range disks {
			shortfall = max(shortfall, storedBytes-disk.StoredBytes-disk.FreeBytes)
		}
		return shortfall
	}
	uniqueBytes, shortfall := estimateUniqueBytes(disks, storedBytes), storedBytes
	for _, disk := range disks {
		shortfall -= min(disk.FreeBytes, max(0, uniqueBytes-disk.StoredBytes))
	}
	return max(0, shortfall)
}

// estimateZoneShortfall is estimateShortfall for zoneDisks, which are among disks and need a copy of every segment.
func estimateZoneShortfall(disks, zoneDisks []api.CollectorStatus, storedBytes int64) int64 {
	shortfall := estimateUniqueBytes(disks, storedBytes)
	for _, disk := range zoneDisks {
		shortfall -= disk.StoredBytes + disk.FreeBytes
	}
	return min(max(0, shortfall), storedBytes)
}

// estimateUniqueBytes returns the size of one copy of the segments on disks and on a further one with storedBytes.
func estimateUniqueBytes(disks []api.CollectorStatus, storedBytes int64) int64 {
	for _, disk := range disks {
		storedBytes += disk.StoredBytes
	}
	return (storedBytes + placement.CopyCount - 1) / placement.CopyCount
}
