package archive

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/catalog"
)

const (
	verifierCount         = 16
	verificationCacheSize = 16 << 20
)

func (s *Service) newVerificationReader() *objectReader {
	return newObjectReader(s.Bucket, verificationCacheSize, backgroundTimeout)
}

// SelectVerified returns the time of candidates whose segments may be deleted: a backup interprets it, and it has just been read from
// objects of this cluster, which no other deletes. The rest of their archived time is written again. One goroutine calls it.
func (s *Service) SelectVerified(ctx context.Context, state *catalog.State, candidates []catalog.EpochRanges) []catalog.EpochRanges {
	if len(candidates) == 0 || s.Bucket == nil || state.Archive == nil || state.Archive.BackupIndex == 0 || time.Now().Before(s.verifyAfter) {
		return nil
	}
	if s.recordError(ctx, verifyOperation, s.checkLocation(ctx, state)) {
		s.verifyAfter = time.Now().Add(s.Interval / stepsPerInterval)
		return nil
	}
	var verified []catalog.EpochRanges
	for _, candidate := range candidates {
		for _, candidate.Ranges = range groupByPeriod(state.ListEvictable(candidate)) {
			verified = append(verified, candidate)
		}
	}
	reader, unreadable := s.newVerificationReader(), make([]catalog.EpochRanges, len(verified))
	var group errgroup.Group
	group.SetLimit(verifierCount)
	for index := range verified {
		group.Go(func() error {
			unreadable[index] = s.verifyEvictable(ctx, state, reader, verified[index])
			verified[index].Ranges = timeline.SubtractRanges(verified[index].Ranges, unreadable[index].Ranges)
			return nil
		})
	}
	_ = group.Wait()            // no task returns an error
	group.SetLimit(writerCount) // which bounds the memory
	for _, next := range unreadable {
		group.Go(func() error { return s.rewriteRanges(ctx, state, next) })
	}
	s.recordError(ctx, writeOperation, group.Wait())
	// A directory that has been mounted meanwhile hides the verified objects.
	if len(verified) == 0 || s.recordError(ctx, verifyOperation, s.checkLocation(ctx, state)) {
		return nil
	}
	return slices.DeleteFunc(verified, func(candidate catalog.EpochRanges) bool { return len(candidate.Ranges) == 0 })
}

// verifyEvictable returns the captured time of evictable, in one period, that no readable object of this cluster has. A damaged object can also have
// held time, which no eviction verifies, so the result includes such time of that period.
func (s *Service) verifyEvictable(ctx context.Context, state *catalog.State, reader *objectReader, evictable catalog.EpochRanges) catalog.EpochRanges {
	host := state.Hosts[evictable.Host]
	rival := host.ListRivalRanges(evictable.Epoch, evictable.Ranges)
	evictable.Ranges = append(timeline.SubtractRanges(evictable.Ranges, host.Downtime), rival...)
	unreadable, err := listUnreadable(ctx, reader, evictable, getOwnPeriod(state))
	if len(timeline.SubtractRanges(unreadable, rival)) > 0 { // a rival's backlog is first archived here
		s.recordError(ctx, verifyOperation, err)
		archived := listCaptured(host, catalog.GetPeriod(unreadable[0].Start))[evictable.Epoch]
		evictable.Ranges = timeline.SubtractRanges(archived, slices.Concat(host.Evicted, evictable.Ranges))
		adjacent, _ := listUnreadable(ctx, reader, evictable, getOwnPeriod(state))
		unreadable = append(unreadable, adjacent...)
	}
	evictable.Ranges = timeline.MergeRanges(unreadable)
	return evictable
}

// listCaptured returns, by owner, the archived time of host in span that has objects.
func listCaptured(host catalog.Host, span timeline.Range) map[uint64][]timeline.Range {
	archive, captured := host.ClipArchive(span), map[uint64][]timeline.Range{}
	for _, part := range timeline.SubtractRanges(archive.Archived, archive.Downtime) {
		for _, owner := range host.ClipSpans(part) {
			captured[owner.Epoch] = append(captured[owner.Epoch], owner.Range)
		}
	}
	return captured
}

// getOwnPeriod returns a function for listUnreadable that selects only the objects of this cluster.
func getOwnPeriod(state *catalog.State) func(start int64) catalog.Period {
	return func(int64) catalog.Period { return catalog.Period{Clusters: []string{state.ClusterID}} }
}

// listUnreadable returns the time of candidate that cannot be read from the objects of getPeriod, and the first cause.
func listUnreadable(ctx context.Context, reader *objectReader, candidate catalog.EpochRanges,
	getPeriod func(start int64) catalog.Period) (unreadable []timeline.Range, cause error) {
	for _, parts := range groupByPeriod(candidate.Ranges) {
		search := segmentSearch{candidate.Host, candidate.Epoch, parts, func([]byte, []timeline.Range) bool { return true }}
		cause = cmp.Or(cause, reader.findSegments(ctx, getPeriod(catalog.GetPeriod(parts[0].Start).Start), &search))
		unreadable = append(unreadable, search.remaining...)
	}
	return unreadable, cause
}

// groupByPeriod returns the parts of ranges in each period that they overlap.
func groupByPeriod(ranges []timeline.Range) (groups [][]timeline.Range) {
	for _, part := range catalog.SplitByPeriod(timeline.MergeRanges(ranges)...) {
		if len(groups) == 0 || !catalog.GetPeriod(part.Start).Overlaps(groups[len(groups)-1][0]) {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], part)
	}
	return groups
}
