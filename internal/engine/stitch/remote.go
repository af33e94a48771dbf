package stitch

import (
	"context"
	"slices"

	"kilntrace/internal/model/deployment"
)

// RemoteSource finds the runs of some hosts in other processes. It is called concurrently.
type RemoteSource interface {
	// FindLane reports whether the runs of host are found remotely. The probes of one lane may share a call of
	// FindRuns, and a lane has one call in progress.
	FindLane(host deployment.HostIndex) (lane int, isRemote bool)
	// FindRuns returns the match of each of probes. If it returns nil, their hosts are no longer remote.
	FindRuns(ctx context.Context, probes []Probe) []Match
}

// SetRemoteSource makes s use remote for the hosts that it serves. Call it before Select.
func (s *Stitcher) SetRemoteSource(remote RemoteSource) { s.lookups.remote = remote }

// runRemoteBatch is runBatch for the lookups of a lane.
func (s *Stitcher) runRemoteBatch(ctx context.Context, batch []lookup) error {
	batch = slices.DeleteFunc(slices.Clone(batch), func(next lookup) bool { return s.isResolved(&next) })
	if len(batch) == 0 {
		return nil
	}
	probes := make([]Probe, len(batch))
	for index, next := range batch {
		probes[index] = next.probe
	}
	matches := s.lookups.remote.FindRuns(ctx, probes)
	if matches == nil {
		s.lookups.addLookups(batch)
		return nil
	}
	return s.executor.RunLookups(ctx, probes[0].Host, func(Source) error {
		return s.recordBatch(batch, func(index int) (Match, error) { return matches[index], nil })
	})
}
