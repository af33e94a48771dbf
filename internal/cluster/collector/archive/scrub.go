package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/store"
)

// scrubsPerRetention is how often each object is read again within Config.Retention.
const scrubsPerRetention = 2

// runScrubber verifies the archived time of the hosts that this collector owns, until ctx ends. Each Config.Interval of the clock has its own
// share of the periods, so a restart or a new owner continues the pass.
func (s *Service) runScrubber(ctx context.Context) {
	shareCount := max(1, int64(s.Retention/scrubsPerRetention/s.Interval))
	getTick := func() int64 { return time.Now().UnixNano() / int64(s.Interval) }
	var rewriteAfter time.Time
	for next := getTick(); wait.Sleep(ctx, s.Interval/stepsPerInterval); {
		if s.hasMarker.Load() && s.cluster.IsLeader() && time.Now().After(rewriteAfter) && !s.recordError(ctx, writeOperation, s.rewriteHidden(ctx)) {
			rewriteAfter = time.Now().Add(s.Interval)
		}
		now := getTick()
		for next = min(max(next, now-shareCount), now+1); next <= now; next++ {
			if !s.scrubShare(ctx, next%shareCount, shareCount) {
				break
			}
		}
	}
}

// rewriteHidden writes again the archived time that the collectors still have, and that no object's name covers. A cluster with a
// marker has left its objects in a previous archive, and may do so again.
func (s *Service) rewriteHidden(ctx context.Context) (failure error) {
	state, err := s.cluster.SyncState(ctx)
	if err == nil {
		err = s.checkLocation(ctx, state)
	}
	if err != nil {
		return err
	}
	for start, period := range state.GetArchive().Periods {
		if !slices.Contains(period.Clusters, state.ClusterID) {
			continue
		}
		var candidates []catalog.EpochRanges
		for name, host := range state.Hosts {
			for epoch, ranges := range listCaptured(host, catalog.GetPeriod(start)) {
				if ranges = timeline.SubtractRanges(ranges, host.Evicted); len(ranges) > 0 {
					candidates = append(candidates, catalog.EpochRanges{Host: name, Epoch: epoch, Ranges: ranges})
				}
			}
		}
		if len(candidates) == 0 {
			continue
		}
		directory, listed := getPeriodDirectory(state.ClusterID, start), map[store.HostKey][]timeline.Range{}
		names, err := s.listNames(ctx, directory)
		if err != nil {
			return err
		}
		for _, name := range names {
			if next, isValid := parseObjectName(directory, name); isValid {
				listed[next.host] = append(listed[next.host], next.Range)
			}
		}
		for _, candidate := range candidates {
			candidate.Ranges = timeline.SubtractRanges(candidate.Ranges, listed[store.HashHost(candidate.Host)])
			failure = cmp.Or(failure, s.rewriteRanges(ctx, state, candidate))
		}
	}
	return failure
}

// scrubShare verifies the periods whose number leaves the remainder share. It reports false if the archive is down.
func (s *Service) scrubShare(ctx context.Context, share, shareCount int64) bool {
	for start := range s.cluster.GetState().GetArchive().Periods {
		if start/catalog.PeriodLength%shareCount != share {
			continue
		}
		state, err := s.cluster.SyncState(ctx)
		if err != nil || s.recordError(ctx, verifyOperation, s.checkLocation(ctx, state)) {
			return false
		}
		reader := s.newVerificationReader()
		for _, name := range s.listOwnedHosts(state) {
			for epoch, ranges := range listCaptured(state.Hosts[name], catalog.GetPeriod(start)) {
				s.scrubRanges(ctx, state, reader, catalog.EpochRanges{Host: name, Epoch: epoch, Ranges: ranges})
			}
		}
	}
	return true
}

// scrubRanges reports the time of candidate that cannot be read, and writes again what the collectors still have of it.
func (s *Service) scrubRanges(ctx context.Context, state *catalog.State, reader *objectReader, candidate catalog.EpochRanges) {
	unreadable, err := listUnreadable(ctx, reader, candidate, func(start int64) catalog.Period { return state.GetArchive().Periods[start] })
	host := s.cluster.GetState().Hosts[candidate.Host]
	if unreadable = timeline.SubtractRanges(unreadable, host.Expired); len(unreadable) == 0 { // an expiry may have deleted the objects meanwhile
		return
	}
	s.recordError(ctx, verifyOperation, fmt.Errorf("verify %v of host %q: %w", unreadable[0], candidate.Host, err))
	candidate.Ranges = timeline.SubtractRanges(unreadable, host.Evicted)
	s.recordError(ctx, writeOperation, s.rewriteRanges(ctx, state, candidate))
}
