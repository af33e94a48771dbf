package retention

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/store"
)

// A restored catalog can lack the claim of stored segments, or count their time as evicted although nothing has verified it since they
// arrived. After each restoration, a collector therefore reports such segments before it deletes any.

// adoptionPollInterval is the period at which a collector tests whether a restoration has ended.
const adoptionPollInterval = 250 * time.Millisecond

// zoneSpaceRetryDelay is the time between a failed call of Config.FreeZoneSpace and the next.
const zoneSpaceRetryDelay = 5 * time.Second

// restorationKey identifies a restoration, also among the histories of a recovered catalog.
type restorationKey struct {
	index       uint64
	recoveredAt int64
}

// isAwaitingBackup reports whether the archive may have claims and holds that state lacks, and by which any segment may be needed.
func (s *Service) isAwaitingBackup(state *catalog.State) bool {
	return s.HasArchive(state) && state.IsRecovering()
}

// waitForStep returns after GetStepInterval, or false once ctx ends. Meanwhile it calls adoptSegments and FreeZoneSpace.
func (s *Service) waitForStep(ctx context.Context) bool {
	deadline := time.Now().Add(GetStepInterval(s.Period))
	var retryAt time.Time
	for time.Until(deadline) > adoptionPollInterval && wait.Sleep(ctx, adoptionPollInterval) {
		s.pollRestoration(ctx)
		// ShrinkPartitions repeats it, and returns the error.
		if !time.Now().Before(retryAt) && s.FreeZoneSpace(ctx, GetMargin(s.Period), deadline) != nil {
			retryAt = time.Now().Add(zoneSpaceRetryDelay)
		}
	}
	s.pollRestoration(ctx)
	return wait.Sleep(ctx, time.Until(deadline))
}

func (s *Service) pollRestoration(ctx context.Context) {
	if s.cluster.IsCurrent() {
		_, _ = s.adoptSegments(ctx, s.cluster.GetState()) // DeleteExpired repeats it, and returns the error
	}
}

// adoptSegments returns a state in which the local segments count, as far as the last restoration in state permits.
func (s *Service) adoptSegments(ctx context.Context, state *catalog.State) (*catalog.State, error) {
	key := restorationKey{state.GetArchive().RestoredIndex, state.GetRecoveryTime()}
	if key.index == 0 || key == s.adoptedUnder || state.IsRecovering() {
		return state, nil
	}
	adoptable, lookupErr := s.listAdoptable(state)
	unverified, scanErr := s.listUnverified(ctx, state)
	// One unreadable partition must not stop retention. Its segments have other holders, and isReadable keeps the adoptable ones.
	err := errors.Join(lookupErr, scanErr)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	} else if err != nil {
		s.cluster.Logger.Warn("cannot compare all local segments with the restored catalog", "error", err)
	}
	for _, batch := range splitRanges(append(adoptable, unverified...), maxRangesPerExpiry) {
		if state, err = s.cluster.ProposeCommand(ctx, catalog.Command{Archive: &catalog.ArchiveUpdate{Adopt: batch}}); err != nil {
			return nil, err
		}
	}
	s.adoptedUnder = key
	return state, nil
}

// listAdoptable returns, for each span of catalog.Host.Adoptable, the time from its first local segment to its last.
func (s *Service) listAdoptable(state *catalog.State) (adoptable []catalog.EpochRanges, failure error) {
	for name, host := range state.Hosts {
		for _, span := range host.Adoptable {
			entries, err := s.Segments.Lookup(store.HashHost(name), span.Range)
			failure = cmp.Or(failure, err)
			var stored timeline.Range
			for _, entry := range entries {
				if entry.Epoch == span.Epoch {
					stored = stored.Hull(entry.Intersect(span.Range))
				}
			}
			if !stored.IsEmpty() {
				adoptable = append(adoptable, catalog.EpochRanges{Host: name, Epoch: span.Epoch, Ranges: []timeline.Range{stored}})
			}
		}
	}
	return adoptable, failure
}

// listUnverified returns the time of the local segments in evicted time that are within their retention, or precede the last recovery.
func (s *Service) listUnverified(ctx context.Context, state *catalog.State) (unverified []catalog.EpochRanges, failure error) {
	cutoff, recoveredAt := s.cluster.GetTime().Add(-s.Period).Unix(), time.Unix(0, state.GetRecoveryTime()).Unix()
	names := replica.IndexHostNames(state)
	var windows []timeline.Range
	for _, host := range state.Hosts {
		windows = append(windows, host.Evicted...)
	}
	var keys []store.Key
	for _, window := range timeline.MergeRanges(windows) {
		failure = cmp.Or(failure, s.Segments.Scan(window, func(entries []store.Entry) error {
			for _, entry := range entries {
				precedesRecovery := entry.Flags&store.Uncovered == 0 && int64(entry.ReceivedAt) <= recoveredAt
				if (precedesRecovery || s.isRenewable(entry, cutoff)) && slices.ContainsFunc(state.Hosts[names[entry.Host]].Evicted, entry.Overlaps) {
					keys = append(keys, entry.Key)
				}
			}
			return ctx.Err()
		}))
	}
	for epoch, ranges := range store.GroupRanges(keys) {
		unverified = append(unverified, catalog.EpochRanges{Host: names[epoch.Host], Epoch: epoch.Epoch, Ranges: ranges})
	}
	return unverified, failure
}
