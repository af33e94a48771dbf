package ingest

import (
	"context"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/store"
)

const endCheckInterval = time.Second

// endEpoch releases the time after a Final segment, which readers then report as not captured. If the epoch has later
// segments, the Final one is from a copy of its spool, and ends nothing. It does not wait for a silent collector
// that may hold some, since the agent's next epoch waits behind it; see restoreEndedEpochs.
func (s *Service) endEpoch(ctx context.Context, epoch api.Epoch, host catalog.Host, segments []replica.Segment) error {
	index := slices.IndexFunc(segments, func(parsed replica.Segment) bool { return parsed.Header.Final })
	if index < 0 {
		return nil
	}
	remainder := epoch.Range()
	remainder.Start, epoch.End = segments[index].End, segments[index].End
	if !host.GetOwnership(epoch.ID, remainder).Owned {
		return nil
	}
	state := s.cluster.GetState()
	progress, gatherErr := s.gatherWatermarks(ctx, state,
		replica.ProgressRequest{Epochs: []store.EpochKey{segments[index].GetEpochKey()}})
	if progress[0].End > epoch.End {
		s.cluster.Logger.Warn("ignoring the end of an epoch that has later segments; its spool was copied or restored",
			"host", epoch.Host, "epoch", api.FormatEpoch(epoch.ID))
		return nil
	} else if err := ctx.Err(); err != nil {
		return err
	}
	_, err := s.cluster.ProposeCommand(ctx, catalog.Command{
		EndEpoch: &epoch, Repeated: segments[index].Header.GetRepeatedRange(),
		IsUnconfirmed: gatherErr != nil,
	})
	return err
}

// restoreEndedEpochs claims again, until ctx ends, the time that an unconfirmed end has released below a local watermark.
func (s *Service) restoreEndedEpochs(ctx context.Context) {
	for wait.SleepUntilTick(ctx, endCheckInterval) {
		if _, found := s.findReleasedRange(s.cluster.GetState()); !found {
			continue
		}
		state, err := s.cluster.SyncState(ctx)
		if err != nil {
			continue
		}
		if epoch, found := s.findReleasedRange(state); found {
			s.cluster.Logger.Warn("an epoch has segments after its end, so its spool was copied or restored; serving them again",
				"host", epoch.Host, "epoch", api.FormatEpoch(epoch.ID))
			_ = s.claimRange(ctx, state, catalog.Claim{Epoch: epoch}) // after an error, the next iteration tries again
		}
	}
}

// findReleasedRange returns an unowned range between an unconfirmed end and the local watermark, unless its epoch was removed.
func (s *Service) findReleasedRange(state *catalog.State) (epoch api.Epoch, found bool) {
	for name, host := range state.Hosts {
		for _, end := range host.UnconfirmedEnds {
			watermark := s.replica.GetWatermark(store.EpochKey{Host: store.HashHost(name), Epoch: end.Epoch})
			released := timeline.Range{Start: end.End, End: watermark.End}
			removed := host.FindRemoved(end.Epoch)
			if released.IsEmpty() || removed.Index > end.Index {
				continue
			}
			excluded := slices.Clone(removed.Ranges)
			for _, span := range host.ClipSpans(released) {
				excluded = append(excluded, span.Range)
			}
			if ranges := timeline.SubtractRanges([]timeline.Range{released}, excluded); len(ranges) > 0 {
				return api.Epoch{Host: name, ID: end.Epoch, Start: ranges[0].Start, End: ranges[0].End}, true
			}
		}
	}
	return epoch, false
}

// repeatTakeovers, on the leader, repeats each takeover of a live epoch that a recovery has discarded, unless the previous epoch has
// uploaded later time. It runs until ctx ends.
func (s *Service) repeatTakeovers(ctx context.Context) {
	isOutdated := map[api.Epoch]bool{}
	for wait.SleepUntilTick(ctx, endCheckInterval) {
		state := s.cluster.GetState()
		if len(state.Recoveries) == 0 || state.IsRecovering() || !s.cluster.IsLeader() {
			continue
		}
		for name, host := range state.Hosts {
			epoch, previous, found := host.FindDiscardedTakeover()
			if epoch.Host = name; !found || isOutdated[epoch] {
				continue
			}
			progress, err := s.gatherEpochWatermark(ctx, name, previous)
			if isOutdated[epoch] = progress.End > epoch.Start; err == nil && !isOutdated[epoch] {
				_ = s.claimRange(ctx, state, catalog.Claim{Epoch: epoch}) // after an error, the next iteration tries again
			}
		}
	}
}
