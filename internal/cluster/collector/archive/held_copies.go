package archive

import (
	"cmp"
	"context"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/store"
)

// A hold binds only its own cluster. Another cluster that still runs deletes its objects when they expire, and an operator deletes those of
// a lost one. The owner of a host therefore copies its held time from the objects of other clusters to objects of this one.

// heldCopier is used by one goroutine.
type heldCopier struct {
	*Service
	// copied is the held time of each epoch that this process has found in, or written to, the objects of this cluster.
	copied map[store.EpochKey][]timeline.Range
}

// runHeldCopier copies the held time of the hosts that this collector owns, until ctx ends.
func (s *Service) runHeldCopier(ctx context.Context) {
	copier, step := heldCopier{s, map[store.EpochKey][]timeline.Range{}}, s.Interval/stepsPerInterval
	for delay := step; wait.Sleep(ctx, delay); {
		startedAt := time.Now()
		isComplete, err := copier.copyHosts(ctx)
		if delay = step; s.recordError(ctx, writeOperation, err) || !isComplete {
			delay = max(step, s.Interval-time.Since(startedAt))
		}
	}
}

// copyHosts reports whether all held time has a copy. Time without a readable object is no error here, since the scrubber reports it.
func (c heldCopier) copyHosts(ctx context.Context) (isComplete bool, failure error) {
	state := c.cluster.GetState()
	if len(state.Holds) == 0 {
		clear(c.copied)
		return true, nil
	} else if !state.HasProtocol6() || state.NeedsRestoration() {
		return true, nil
	}
	isComplete = true
	for _, name := range c.listOwnedHosts(state) {
		for _, held := range state.ListInheritedHeld(name) {
			key := store.EpochKey{Host: store.HashHost(name), Epoch: held.Epoch}
			for _, held.Ranges = range groupByPeriod(timeline.SubtractRanges(held.Ranges, c.copied[key])) {
				// Each attempt leaves new objects, so none is made while the archive returns nothing.
				if err := c.checkReadable(ctx, state); err != nil {
					return false, err
				}
				lacking, err := c.copyPeriod(ctx, state, held)
				if err == nil {
					c.copied[key] = timeline.MergeRanges(append(timeline.SubtractRanges(held.Ranges, lacking), c.copied[key]...))
				}
				isComplete, failure = isComplete && len(lacking) == 0, cmp.Or(failure, err)
			}
		}
	}
	return isComplete, failure
}

// copyPeriod writes the part of held, which lies in one period, that this cluster's objects lack. It returns the time that it cannot read.
func (c heldCopier) copyPeriod(ctx context.Context, state *catalog.State, held catalog.EpochRanges) (lacking []timeline.Range, _ error) {
	span := catalog.GetPeriod(held.Ranges[0].Start)
	// The command precedes the objects, since only the objects are checked after an interruption.
	period := c.cluster.GetState().GetArchive().Periods[span.Start]
	if !slices.Contains(period.Copiers, state.ClusterID) {
		if _, err := c.proposeUpdate(ctx, catalog.ArchiveUpdate{Copy: []int64{span.Start}}); err != nil {
			return nil, err
		}
	}
	reader := c.newVerificationReader()
	absent, _ := listUnreadable(ctx, reader, held, getOwnPeriod(state))
	round := &archiveRound{Service: c.Service, clusterID: state.ClusterID, isRewrite: true}
	var builder objectBuilder
	for start := span.Start; start < span.End; start += readLength {
		part := span.Intersect(timeline.Range{Start: start, End: start + readLength})
		var items []item
		search := segmentSearch{held.Host, held.Epoch, timeline.SubtractRanges(absent, timeline.SubtractRanges(absent, []timeline.Range{part})),
			func(data []byte, parts []timeline.Range) bool {
				for _, next := range parts {
					items = append(items, item{next, append([]byte{segmentItem}, data...)})
				}
				return true
			}}
		if len(search.remaining) == 0 {
			continue
		}
		_ = reader.findSegments(ctx, period, &search) // search.remaining is the result
		if lacking = append(lacking, search.remaining...); len(items) > 0 {
			round.addItems(ctx, &builder, held.Host, part, items)
		}
		if len(builder.blocks) >= targetObjectSize {
			if err := round.writeObject(ctx, held.Host, &builder); err != nil {
				return nil, err
			}
			builder = objectBuilder{}
		}
	}
	return lacking, round.writeObject(ctx, held.Host, &builder)
}
