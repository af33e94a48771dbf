// Package retention expires segments and derived records.
//
// When a partition has outlived the retention period, its collector first proposes the expiry of the ranges in it, so
// that no collector or cache serves them any more. It leaves out the segments of which another collector has a younger
// copy. It then deletes the records that the catalog no longer needs. Any
// others, such as held ones, move to a smaller partition of the same age. With an archive, it proposes only the ranges that it has just
// read back from there.
package retention

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/membership"
	"kilntrace/internal/cluster/collector/repair"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/store"
)

const (
	// stepsPerMargin is the number of expiry checks between two seals of the active partition.
	stepsPerMargin = 10
	// maxPartitionsPerExpiry bounds the index entries in memory.
	maxPartitionsPerExpiry = 16
	// recheckedPartitionCount is the number of partitions of earlier processes that RenewReceived checks.
	recheckedPartitionCount = 64
)

// GetMargin returns the longest life of an active partition. It is also the time that partitions are kept beyond the
// retention period, which covers resends that were not written again.
func GetMargin(period time.Duration) time.Duration { return min(period/4, 10*time.Minute) }

// GetStepInterval returns the time between two checks for expired partitions.
func GetStepInterval(period time.Duration) time.Duration { return GetMargin(period) / stepsPerMargin }

// Config configures a Service.
type Config struct {
	Period            time.Duration
	Segments, Derived *store.Store
	// OnDeleted is told of each partition of Segments that was deleted or replaced.
	OnDeleted func(...store.PartitionID)
	// SurveyCopies is repair.Service.SurveyCopies.
	SurveyCopies func(context.Context, *catalog.State, []store.Key, int64) ([]repair.CopyAge, int)
	// ShrinkPartitions is repair.Service.ShrinkPartitions.
	ShrinkPartitions func(ctx context.Context, margin time.Duration, deadline time.Time) error
	// FreeZoneSpace is repair.Service.FreeZoneSpace.
	FreeZoneSpace func(ctx context.Context, margin time.Duration, deadline time.Time) error
	// ListDeleted is status.Reporter.ListDeleted.
	ListDeleted func(context.Context, *catalog.State, time.Time) []catalog.EpochRanges
	// HasArchive is archive.Service.IsRequired. Segments then leave only through SelectVerified.
	HasArchive func(*catalog.State) bool
	// SelectVerified is archive.Service.SelectVerified.
	SelectVerified func(context.Context, *catalog.State, []catalog.EpochRanges) []catalog.EpochRanges
}

// Service is used by one goroutine.
type Service struct {
	Config
	cluster *membership.Cluster
	// heldPartitions have only held records under heldUnder, so they need no check until the holds change.
	heldPartitions    map[partitionKey]bool
	heldUnder         []api.Hold
	unconfirmed       []proposal // since the last confirmExpiries
	silentSince       time.Time  // of the consecutive surveys that too few collectors answered
	expiredPartitions prometheus.Counter
	// sealedCallCounts is how many calls of RenewReceived have found each partition from firstRecentID on sealed.
	sealedCallCounts map[store.PartitionID]int
	firstRecentID    store.PartitionID
	checkedState     *catalog.State // of the last success of renewNewlyExpired
	adoptedUnder     restorationKey // of the last success of adoptSegments
}

type partitionKey struct {
	records *store.Store
	id      store.PartitionID
}

// New returns a Service.
func New(cluster *membership.Cluster, config Config, metrics promauto.Factory) *Service {
	var firstRecentID store.PartitionID
	if ids := config.Segments.ListPartitions(); len(ids) > recheckedPartitionCount {
		firstRecentID = ids[len(ids)-recheckedPartitionCount]
	}
	return &Service{
		Config: config, cluster: cluster, firstRecentID: firstRecentID, heldPartitions: map[partitionKey]bool{},
		expiredPartitions: metrics.NewCounter(prometheus.CounterOpts{
			Name: "expired_partitions_total", Help: "Partitions of segments deleted by retention.",
		}),
	}
}

// Run seals, expires and checkpoints both stores until ctx ends.
func (s *Service) Run(ctx context.Context) {
	for step := 1; s.waitForStep(ctx); step++ {
		err := s.restoreReserve()
		s.Derived.CheckDisk()
		if step%stepsPerMargin == 0 {
			err = errors.Join(err, s.Segments.Seal(), s.Derived.Seal(), s.ExpireDeleted(ctx, s.cluster.ListClocks()))
		}
		err = errors.Join(err, s.DeleteExpired(ctx, s.cluster.ListClocks()), s.RenewReceived(ctx, s.cluster.ListClocks()),
			s.ShrinkPartitions(ctx, GetMargin(s.Period), time.Now().Add(GetStepInterval(s.Period))), s.Segments.Checkpoint(), s.Derived.Checkpoint())
		if err != nil && ctx.Err() == nil {
			s.cluster.Logger.Warn("retention failed and will be retried", "error", err)
		}
	}
}

// restoreReserve deletes the oldest derived records while other files have filled their device. Those can be computed again, whereas a
// catalog that cannot write expires nothing.
func (s *Service) restoreReserve() error {
	for _, id := range s.Derived.ListPartitions() {
		if !s.Derived.HasLostReserve() {
			break
		}
		s.cluster.Logger.Warn("the disk has no space left for the catalog; deleting derived records", "partition", id)
		_ = s.Derived.SealPartition(id) // without space for its index file, it is sealed all the same
		if err := s.Derived.Delete(id); err != nil {
			return err
		}
	}
	return nil
}

// DeleteExpired expires the partitions that are too old by the median of clocks. It deletes
// nothing by one clock alone, without a current catalog, or while isAwaitingBackup.
func (s *Service) DeleteExpired(ctx context.Context, clocks []time.Time) (failure error) {
	if len(clocks) < 2 {
		return nil
	}
	failure = s.confirmExpiries(ctx)
	s.trackHolds(s.cluster.GetState().Holds)
	_, upper := membership.FindMedians(clocks)
	cutoff := s.getCutoff(clocks)
	for _, records := range []*store.Store{s.Segments, s.Derived} {
		ids := slices.DeleteFunc(records.ListExpired(upper, cutoff), func(id store.PartitionID) bool {
			return s.heldPartitions[partitionKey{records, id}]
		})
		for batch := range slices.Chunk(ids, maxPartitionsPerExpiry) {
			state, err := s.cluster.SyncState(ctx)
			if err == nil {
				state, err = s.adoptSegments(ctx, state)
			}
			if err != nil || s.isAwaitingBackup(state) {
				return err
			}
			// After an error, a later partition may free the space that this one needs.
			failure = cmp.Or(s.expirePartitions(ctx, state, records, batch, cutoff.Unix()), failure)
		}
	}
	return failure
}

func (s *Service) getCutoff(clocks []time.Time) time.Time {
	lower, _ := membership.FindMedians(clocks)
	return lower.Add(-s.Period - GetMargin(s.Period))
}

// trackHolds forgets heldPartitions unless holds are those under which they were found.
func (s *Service) trackHolds(holds []api.Hold) {
	if !slices.EqualFunc(holds, s.heldUnder, func(a, b api.Hold) bool { return a.ID == b.ID && slices.Equal(a.ListRanges(), b.ListRanges()) }) {
		s.heldUnder = holds
		clear(s.heldPartitions)
	}
}

func (s *Service) expirePartitions(ctx context.Context, state *catalog.State, records *store.Store,
	ids []store.PartitionID, cutoff int64) (failure error) {
	entries := make([][]store.Entry, len(ids))
	for i, id := range ids {
		var err error
		if entries[i], err = records.ListLatestEntries(id); err != nil {
			return err
		}
	}
	var unarchived map[store.EpochKey][]timeline.Range
	if records == s.Segments {
		var err error
		if state, err = s.proposeExpiry(ctx, state, slices.Concat(entries...), cutoff); err != nil {
			return err
		}
		if unarchived, err = s.listUnarchivedCopies(ctx, state, slices.Concat(entries...)); err != nil {
			return err
		}
	}
	s.trackHolds(state.Holds)
	for i, id := range ids {
		failure = cmp.Or(s.shrinkPartition(state, partitionKey{records, id}, entries[i], unarchived), failure)
	}
	return failure
}

// shrinkPartition deletes the records of a partition, except those of entries that are held, still readable or in unarchived.
func (s *Service) shrinkPartition(state *catalog.State, partition partitionKey, entries []store.Entry,
	unarchived map[store.EpochKey][]timeline.Range) error {
	holds := replica.CompileHolds(state.Holds)
	names := replica.IndexHostNames(state)
	var kept []store.Entry
	heldCount := 0
	for _, entry := range entries {
		if holds.CoversKey(entry.Key) {
			heldCount++
		} else if !s.isReadable(state.Hosts[names[entry.Host]], partition, entry) &&
			!slices.ContainsFunc(unarchived[store.EpochKey{Host: entry.Host, Epoch: entry.Epoch}], entry.Overlaps) {
			continue
		}
		kept = append(kept, entry)
	}
	if entryCount := partition.records.CountEntries(partition.id); len(kept) > 0 && len(kept) == entryCount {
		s.heldPartitions[partition] = heldCount == entryCount
		return nil
	}
	s.cluster.Logger.Debug("deleting expired partition", "partition", partition.id, "kept_records", len(kept))
	delete(s.heldPartitions, partition)
	if err := partition.records.Compact(partition.id, kept); err != nil || partition.records != s.Segments {
		return err
	}
	s.expiredPartitions.Inc()
	s.OnDeleted(partition.id)
	return nil
}

// isReadable reports whether a reader can still use entry, now or after its adoption. A derived record is younger than its segments, so it
// outlasts its partition only if their import was repeated.
func (s *Service) isReadable(host catalog.Host, partition partitionKey, entry store.Entry) bool {
	if partition.records == s.Derived {
		isRenewed := slices.ContainsFunc(host.Renewals, func(renewal catalog.Renewal) bool {
			return renewal.Overlaps(entry.Range)
		})
		return isRenewed && !host.GetOwnership(0, entry.Range).Expired
	}
	return replica.IsServed(host, entry.Key) || slices.ContainsFunc(host.Adoptable, func(span catalog.Span) bool {
		return span.Epoch == entry.Epoch && span.Overlaps(entry.Range)
	})
}
