package archive

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/catalog"
)

const (
	verifierCount         = 16
	verificationCacheSize = 16 << 20
)

// SelectVerified returns the time of candidates that may be evicted: a backup interprets it, and it has just been read from objects of
// this cluster, which no other deletes. Time whose objects are damaged is archived again. One goroutine calls it.
func (s *Service) SelectVerified(ctx context.Context, state *catalog.State, candidates []catalog.EpochRanges) []catalog.EpochRanges {
	if s.Bucket == nil || state.Archive == nil || state.Archive.BackupIndex == 0 || time.Now().Before(s.verifyAfter) {
		return nil
	}
	verified, err := s.verifyCandidates(ctx, state, candidates)
	if s.recordError(ctx, verifyOperation, err) {
		s.verifyAfter = time.Now().Add(s.Interval / stepsPerInterval)
	}
	return verified
}

// verifyCandidates returns the result of SelectVerified, as far as it has come before any error.
func (s *Service) verifyCandidates(ctx context.Context, state *catalog.State, candidates []catalog.EpochRanges) (verified []catalog.EpochRanges, _ error) {
	if err := s.checkLocation(ctx, state); err != nil {
		return nil, err
	}
	reader := newObjectReader(s.Bucket, verificationCacheSize, backgroundTimeout)
	var mutex sync.Mutex
	var damaged []catalog.EpochRanges
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(verifierCount)
	for _, candidate := range candidates {
		group.Go(func() error {
			evictable := state.ListEvictable(candidate)
			unreadable, err := s.listUnreadable(groupCtx, state, reader, candidate, evictable)
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			if candidate.Ranges = timeline.SubtractRanges(evictable, unreadable); len(candidate.Ranges) > 0 {
				verified = append(verified, candidate)
			}
			if len(unreadable) > 0 {
				// A damaged object can also have held time, which no eviction verifies.
				periods := make([]timeline.Range, len(unreadable))
				for index, part := range unreadable {
					periods[index] = catalog.GetPeriod(part.Start)
				}
				candidate.Ranges = timeline.MergeRanges(periods)
				damaged = append(damaged, candidate)
			}
			return nil
		})
	}
	err := group.Wait()
	if len(damaged) > 0 {
		_, revertErr := s.proposeUpdate(ctx, catalog.ArchiveUpdate{Revert: damaged})
		err = errors.Join(err, revertErr)
	}
	return verified, err
}

// listUnreadable returns the captured time in evictable, a part of candidate, that no intact object of this cluster has.
func (s *Service) listUnreadable(ctx context.Context, state *catalog.State, reader *objectReader, candidate catalog.EpochRanges,
	evictable []timeline.Range) (unreadable []timeline.Range, _ error) {
	parts := catalog.SplitByPeriod(timeline.SubtractRanges(evictable, state.Hosts[candidate.Host].Downtime)...)
	for len(parts) > 0 {
		span := catalog.GetPeriod(parts[0].Start)
		count := slices.IndexFunc(parts, func(part timeline.Range) bool { return !span.Overlaps(part) })
		if count < 0 {
			count = len(parts)
		}
		search := segmentSearch{candidate.Host, candidate.Epoch, parts[:count], func([]byte, []timeline.Range) bool { return true }}
		err := reader.findSegments(ctx, catalog.Period{Clusters: []string{state.ClusterID}}, &search)
		if err != nil && !errors.Is(err, ErrDamaged) {
			return nil, err
		}
		s.recordError(ctx, verifyOperation, err)
		unreadable, parts = append(unreadable, search.remaining...), parts[count:]
	}
	return unreadable, nil
}
