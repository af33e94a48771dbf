package retention

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/membership"
	"kilntrace/internal/cluster/collector/repair"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/placement"
	"kilntrace/internal/cluster/store"
)

const (
	// maxRangesPerExpiry keeps a catalog command below 4 MiB.
	maxRangesPerExpiry = 16 << 10
	// maxSurveyDelay is how long an expiry waits for the collectors that may hold the younger copies of its segments.
	maxSurveyDelay = 30 * time.Minute
)

// proposal is the segments whose expiry this collector has proposed with one cutoff.
type proposal struct {
	keys   []store.Key
	cutoff int64
}

// listExpiring returns the time that an expiry of keys would newly expire.
func listExpiring(state *catalog.State, keys []store.Key, cutoff int64) (expiring []catalog.EpochRanges) {
	names := replica.IndexHostNames(state)
	for epoch, ranges := range store.GroupRanges(keys) {
		candidate := catalog.EpochRanges{Host: names[epoch.Host], Epoch: epoch.Epoch, Ranges: ranges}
		if candidate.Ranges = state.ListExpiring(candidate, cutoff); len(candidate.Ranges) > 0 {
			expiring = append(expiring, candidate)
		}
	}
	return expiring
}

// selectExpiring returns the keys of those entries that are not held, and whose expiry would change the catalog.
func selectExpiring(state *catalog.State, entries []store.Entry, cutoff int64) (keys []store.Key) {
	holds := replica.CompileHolds(state.Holds)
	for _, entry := range entries {
		if !holds.CoversKey(entry.Key) {
			keys = append(keys, entry.Key)
		}
	}
	rangesByEpoch := map[store.EpochKey][]timeline.Range{}
	for _, expiring := range listExpiring(state, keys, cutoff) {
		rangesByEpoch[store.EpochKey{Host: store.HashHost(expiring.Host), Epoch: expiring.Epoch}] =
			timeline.MergeRanges(expiring.Ranges)
	}
	return slices.DeleteFunc(keys, func(key store.Key) bool {
		ranges := rangesByEpoch[store.EpochKey{Host: key.Host, Epoch: key.Epoch}]
		index, _ := slices.BinarySearchFunc(ranges, key.Start, func(r timeline.Range, start int64) int {
			if r.End <= start {
				return -1
			}
			return 1
		})
		return index == len(ranges) || !ranges[index].Overlaps(key.Range)
	})
}

// proposeExpiry returns a state in which the ranges of the segments of entries have expired, unless they are held or
// renewed, or another collector has received them again since cutoff.
func (s *Service) proposeExpiry(ctx context.Context, state *catalog.State, entries []store.Entry,
	cutoff int64) (*catalog.State, error) {
	keys := selectExpiring(state, entries, cutoff)
	if len(keys) == 0 {
		return state, nil
	}
	if s.HasArchive(state) { // a younger copy is equal to the archived one, so it needs no survey
		verified := s.SelectVerified(ctx, state, listExpiring(state, keys, cutoff))
		return s.commitExpiry(ctx, state, catalog.Expiry{
			Cutoff: cutoff, Ranges: verified, EvictsOnly: true, RequiresUnmarked: state.HasProtocol6() && !state.GetArchive().IsMarked,
		})
	}
	ages, silentCount := s.SurveyCopies(ctx, state, keys, cutoff)
	if err := s.checkSurvey(silentCount); err != nil {
		return nil, err
	}
	keys = selectByAge(keys, ages, repair.NoCopy, repair.OldCopy)
	s.unconfirmed = append(s.unconfirmed, proposal{keys, cutoff})
	return s.commitExpiry(ctx, state, catalog.Expiry{Cutoff: cutoff, Ranges: listExpiring(state, keys, cutoff)})
}

// listUnarchivedCopies returns the time of the captured entries whose eviction does not show that the archive has them: a rival's, unless
// it has just been read back, and that which is archived as their downtime. Both are then archived.
func (s *Service) listUnarchivedCopies(ctx context.Context, state *catalog.State,
	entries []store.Entry) (unarchived map[store.EpochKey][]timeline.Range, err error) {
	if !s.HasArchive(state) {
		return nil, nil
	}
	names := replica.IndexHostNames(state)
	var keys []store.Key
	for _, entry := range entries {
		if entry.Flags&store.Uncovered == 0 {
			keys = append(keys, entry.Key)
		}
	}
	unarchived = store.GroupRanges(keys)
	var rivals, filled []catalog.EpochRanges
	for key, ranges := range unarchived {
		name := names[key.Host]
		rival, downtime := state.Hosts[name].ListRivalRanges(key.Epoch, ranges), state.Hosts[name].ListArchivedDowntime(key.Epoch, ranges)
		if unarchived[key] = slices.Concat(rival, downtime); len(rival) > 0 {
			rivals = append(rivals, catalog.EpochRanges{Host: name, Epoch: key.Epoch, Ranges: rival})
		}
		if len(downtime) > 0 {
			filled = append(filled, catalog.EpochRanges{Host: name, Epoch: key.Epoch, Ranges: downtime})
		}
	}
	for _, verified := range s.SelectVerified(ctx, state, rivals) {
		key := store.EpochKey{Host: store.HashHost(verified.Host), Epoch: verified.Epoch}
		unarchived[key] = timeline.SubtractRanges(unarchived[key], verified.Ranges)
	}
	if len(filled) > 0 && state.HasProtocol6() {
		_, err = s.cluster.ProposeCommand(ctx, catalog.Command{Archive: &catalog.ArchiveUpdate{Fill: filled}})
	}
	return unarchived, err
}

func selectByAge(keys []store.Key, ages []repair.CopyAge, selectedAges ...repair.CopyAge) (selected []store.Key) {
	for i, key := range keys {
		if slices.Contains(selectedAges, ages[i]) {
			selected = append(selected, key)
		}
	}
	return selected
}

// checkSurvey fails if a later acknowledgement may have reached only collectors that did not respond.
func (s *Service) checkSurvey(silentCount int) error {
	if silentCount < placement.AcknowledgeCount {
		s.silentSince = time.Time{}
		return nil
	}
	if s.silentSince.IsZero() {
		s.silentSince = time.Now()
	}
	if time.Since(s.silentSince) > maxSurveyDelay {
		return nil
	}
	return fmt.Errorf("%d collectors that did not respond may hold younger copies of expiring segments", silentCount)
}

// commitExpiry commits expiry in commands of at most maxRangesPerExpiry ranges.
func (s *Service) commitExpiry(ctx context.Context, state *catalog.State, expiry catalog.Expiry) (_ *catalog.State, err error) {
	for _, expiry.Ranges = range splitRanges(expiry.Ranges, maxRangesPerExpiry) {
		state, err = s.cluster.ProposeCommand(ctx, catalog.Command{Expire: &expiry})
		if err != nil {
			return nil, err
		}
	}
	return state, nil
}

// splitRanges returns the ranges of epochs in batches of at most maxCount.
func splitRanges(epochs []catalog.EpochRanges, maxCount int) (batches [][]catalog.EpochRanges) {
	remainingCount := 0
	for _, epoch := range epochs {
		for ranges := epoch.Ranges; len(ranges) > 0; {
			if remainingCount == 0 {
				batches, remainingCount = append(batches, nil), maxCount
			}
			count := min(len(ranges), remainingCount)
			epoch.Ranges, ranges, remainingCount = ranges[:count], ranges[count:], remainingCount-count
			batches[len(batches)-1] = append(batches[len(batches)-1], epoch)
		}
	}
	return batches
}

// confirmExpiries repeats the surveys of the previous step. An upload that was acknowledged between a survey and its
// expiry has registered no renewal, so this collector registers it.
func (s *Service) confirmExpiries(ctx context.Context) error {
	for len(s.unconfirmed) > 0 {
		state, err := s.cluster.SyncState(ctx)
		if err != nil {
			return err
		}
		next := s.unconfirmed[0]
		ages, silentCount := s.SurveyCopies(ctx, state, next.keys, next.cutoff)
		if err := s.checkSurvey(silentCount); err != nil {
			return err
		}
		if err := s.renewKeys(ctx, state, selectByAge(next.keys, ages, repair.YoungCopy)); err != nil {
			return err
		}
		s.unconfirmed = s.unconfirmed[1:]
	}
	return nil
}

// RenewReceived renews the expired time of which a recently sealed partition has a copy within the retention period. It
// replaces confirmExpiries if the proposer of that expiry has stopped. Each partition is checked once, at the second call
// that finds it sealed, so that an expiry which was in progress during its last write has been committed. A later
// expiry, such as that of a paused proposer, is checked at the next call.
func (s *Service) RenewReceived(ctx context.Context, clocks []time.Time) error {
	if len(clocks) < 2 {
		return nil
	}
	state, err := s.cluster.SyncState(ctx)
	if err != nil {
		return err
	}
	_, now := membership.FindMedians(clocks)
	callCounts := map[store.PartitionID]int{}
	for _, id := range s.listRecentPartitions() {
		if callCounts[id] = s.sealedCallCounts[id] + 1; callCounts[id] != 2 {
			continue
		}
		if failure := s.renewPartition(ctx, state, id, now.Add(-s.Period).Unix()); failure != nil {
			callCounts[id], err = 1, failure
		}
	}
	s.sealedCallCounts = callCounts
	return errors.Join(err, s.renewNewlyExpired(ctx, s.cluster.GetState(), now.Add(-s.Period).Unix()))
}

// renewNewlyExpired renews the time that has expired since its last success, and has a local copy received since cutoff.
func (s *Service) renewNewlyExpired(ctx context.Context, state *catalog.State, cutoff int64) error {
	s.checkedState = cmp.Or(s.checkedState, state)
	var windows []timeline.Range
	expiredByHost := map[store.HostKey][]timeline.Range{}
	for name, host := range state.Hosts {
		expired := timeline.SubtractRanges(host.Expired, s.checkedState.Hosts[name].Expired)
		expiredByHost[store.HashHost(name)], windows = expired, append(windows, expired...)
	}
	var keys []store.Key
	for _, window := range timeline.MergeRanges(windows) {
		if err := s.Segments.Scan(window, func(entries []store.Entry) error {
			for _, entry := range entries {
				if s.isRenewable(entry, cutoff) && slices.ContainsFunc(expiredByHost[entry.Host], entry.Overlaps) {
					keys = append(keys, entry.Key)
				}
			}
			return ctx.Err()
		}); err != nil {
			return err
		}
	}
	err := s.renewKeys(ctx, state, keys)
	if err == nil {
		s.checkedState = state
	}
	return err
}

// isRenewable reports whether entry has captured time and was received since cutoff. The age of its partition bounds a
// receipt from a clock that was ahead.
func (s *Service) isRenewable(entry store.Entry, cutoff int64) bool {
	if int64(entry.ReceivedAt) < cutoff || entry.Flags&store.Uncovered != 0 {
		return false
	}
	sealedAt := s.Segments.GetSealTime(entry.Partition)
	return sealedAt.IsZero() || sealedAt.Unix() >= cutoff
}

// listRecentPartitions returns the sealed partitions that this process has written, and the last ones before them.
func (s *Service) listRecentPartitions() []store.PartitionID {
	return slices.DeleteFunc(s.Segments.ListPartitions(), func(id store.PartitionID) bool {
		return id < s.firstRecentID || s.Segments.GetSealTime(id).IsZero()
	})
}

func (s *Service) renewPartition(ctx context.Context, state *catalog.State, id store.PartitionID, cutoff int64) error {
	if s.Segments.GetSealTime(id).Unix() < cutoff {
		return nil
	}
	entries, err := s.Segments.ListEntries(id)
	if err != nil {
		return err
	}
	var keys []store.Key
	for _, entry := range entries {
		if s.isRenewable(entry, cutoff) {
			keys = append(keys, entry.Key)
		}
	}
	return s.renewKeys(ctx, state, keys)
}

// renewKeys is renewRange for the ranges of keys.
func (s *Service) renewKeys(ctx context.Context, state *catalog.State, keys []store.Key) (err error) {
	names := replica.IndexHostNames(state)
	for epoch, ranges := range store.GroupRanges(keys) {
		for _, span := range ranges {
			if state, err = s.renewRange(ctx, state, names[epoch.Host], epoch.Epoch, span); err != nil {
				return err
			}
		}
	}
	return nil
}

// renewRange makes the expired time that epoch owns in span readable again.
func (s *Service) renewRange(ctx context.Context, state *catalog.State, name string, epoch uint64,
	span timeline.Range) (_ *catalog.State, err error) {
	for _, owned := range state.Hosts[name].ClipSpans(span) {
		isExpired := func() bool { return state.Hosts[name].GetOwnership(epoch, owned.Range).Expired }
		if owned.Epoch != epoch || !isExpired() {
			continue
		}
		if host := state.Hosts[name]; !host.Fenced { // a claim would end the takeover
			state, err = s.cluster.ProposeCommand(ctx, catalog.Command{Claim: &catalog.Claim{
				Epoch: api.Epoch{Host: name, ID: epoch, Start: owned.Start, End: owned.End}, Version: host.Version,
				Renewal: &catalog.Renewal{Range: owned.Range, Epoch: epoch, ReceivedAt: s.cluster.GetReceiptTime()},
			}})
			if err != nil {
				return nil, err
			}
		}
		if isExpired() {
			return nil, fmt.Errorf("renew %v of host %q: its epochs are changing", owned.Range, name)
		}
	}
	return state, nil
}

// ExpireDeleted records the expiry of old time whose segments are gone without one: an earlier release has deleted
// them, or all their holders have left. Only the leader does so.
func (s *Service) ExpireDeleted(ctx context.Context, clocks []time.Time) error {
	if len(clocks) < 2 || !s.cluster.IsLeader() {
		return nil
	}
	state, err := s.cluster.SyncState(ctx)
	if err != nil || s.isAwaitingBackup(state) {
		return err
	}
	cutoff := s.getCutoff(clocks)
	_, err = s.commitExpiry(ctx, state, catalog.Expiry{Cutoff: cutoff.Unix(), Ranges: s.ListDeleted(ctx, state, cutoff)})
	return err
}
