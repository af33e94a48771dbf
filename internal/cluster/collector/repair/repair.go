// Package repair keeps three intact copies of each segment that this collector holds.
package repair

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/derived"
	"kilntrace/internal/cluster/collector/membership"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/health"
	"kilntrace/internal/cluster/store"
)

const (
	repairInterval = 200 * time.Millisecond
	// repairGracePeriod is how long a collector may be down before its copies are replaced.
	repairGracePeriod = 3 * time.Second
	// lossNoticeDelay is the time in which the other collectors notice a loss too, and say so in a heartbeat.
	lossNoticeDelay = time.Second
	// maxCheckedKeys is the number of segments whose copies are counted at a time.
	maxCheckedKeys = 8192
	// maxCheckRate is the number of old segments checked per second, which leaves the processor to queries.
	maxCheckRate = 100_000
)

// The kinds of repair's calls. A collector may answer a count, and yet fail to store.
const findCall, sendCall health.Kind = "find", "repair"

// Service is safe for concurrent use.
type Service struct {
	// HandOverAuditLog, unless nil, is audit.Log.HandOver. Set it before Run.
	HandOverAuditLog func(context.Context) error

	cluster       *membership.Cluster
	replica       *replica.Replica
	derived       *derived.Store
	retention     time.Duration
	scheduler     *schedule.Scheduler
	queue         queue
	scrubbedBytes prometheus.Counter
	isRepairing   atomic.Bool
	rebalancePass rebalancePass
	markedKeys    atomic.Pointer[map[store.Key]bool] // of deleteCopies
	surplusPass   surplusPass

	handOverWarning    rate.Sometimes
	oldestReceipts     map[store.PartitionID]time.Time // of sealed partitions, for splitAgedPartitions
	checkedEntryCounts map[store.PartitionID]int       // of the partitions in which FreeZoneSpace has found no duplicate
	// Only the goroutine of Run uses these. See updateDeferral.
	defersThirdCopies bool
	lossSeenAt        time.Time
}

// New returns the Service of the segments in local, which are kept for retention. It copies their derived records with
// them.
func New(cluster *membership.Cluster, local *replica.Replica, records *derived.Store, retention time.Duration,
	scheduler *schedule.Scheduler, metrics promauto.Factory) *Service {
	s := &Service{
		cluster: cluster, replica: local, derived: records, retention: retention, scheduler: scheduler,
		handOverWarning: rate.Sometimes{Interval: time.Minute}, oldestReceipts: map[store.PartitionID]time.Time{},
		checkedEntryCounts: map[store.PartitionID]int{},
		queue:              queue{pending: map[store.PartitionID]bool{}, shortages: map[store.PartitionID]shortage{}, urgentAttempts: map[store.PartitionID]int{}},
		scrubbedBytes: metrics.NewCounter(prometheus.CounterOpts{
			Name: "scrubbed_bytes_total", Help: "Bytes verified by the scrubber.",
		}),
	}
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "repair_backlog_partitions", Help: "Partitions whose copies are unchecked or too few.",
	},
		func() float64 { return float64(s.CountBacklog()) })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "under_replicated_partitions", Help: "Partitions with a missing copy that no collector can take.",
	},
		func() float64 { return float64(s.CountUnderReplicated()) })
	local.OnStored(s.queue.addRecent)
	local.OnPublished(func(id store.PartitionID) { s.queue.addPending(id) })
	return s
}

// Run checks every new segment once, and every partition whenever a collector may have lost data, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var lastLosses string
	var lastRecoveryCount uint64
	var lastSpareCount, lastExclusionCount, lastSenderCount int
	for isBusy := false; isBusy && ctx.Err() == nil || wait.SleepUntilTick(ctx, repairInterval); {
		state := s.cluster.GetState()
		isBusy = false
		if slices.ContainsFunc(state.Roster.Members, s.isInGracePeriod) {
			s.isRepairing.Store(false)
			s.cluster.SetZoneRepair(membership.ZoneRepair{IsRestoringZones: len(state.Tiebreakers) > 0})
			continue // its copies cannot be counted, and are probably intact
		}
		if losses := s.describeLosses(state); losses != lastLosses {
			lastLosses = losses
			s.isRepairing.Store(true)
			s.lossSeenAt = time.Now()
			s.queue.addUrgent(s.replica.ListPartitions()...)
		}
		recoveryCount, spareCount, exclusionCount := s.cluster.CountRecoveries(), s.countSpareDisks(state), s.countExclusions(state)
		if recoveryCount != lastRecoveryCount || spareCount > lastSpareCount || exclusionCount < lastExclusionCount {
			s.queue.retryShortages(lacksZone, lacksCopy)
			s.queue.addUrgent(s.queue.listShortages(lacksSecondZone)...)
			if s.lacksZoneCopies(state) {
				s.lossSeenAt = time.Now() // the other zone has the first claim on the new space
			}
		}
		senderCount := len(slices.DeleteFunc(slices.Clone(state.Roster.Members), func(member api.Member) bool { return !s.isOtherSender(member) }))
		if senderCount < max(lastSenderCount, 1) {
			s.queue.retryShortages(awaitsSender)
		}
		lastSenderCount = senderCount
		lastRecoveryCount, lastSpareCount, lastExclusionCount = recoveryCount, spareCount, exclusionCount
		s.updateDeferral(state)
		isBusy = s.repairNext(ctx, state)
		s.isRepairing.Store(isBusy)
		if !isBusy && state.IsDraining(s.cluster.Self().ID) {
			s.retireIfDrained(ctx, lastLosses)
		}
	}
}

// updateDeferral decides whether third copies wait. With a tiebreaker, they wait until every collector has made one pass for the
// segments that are in a single zone, since they would take the space that those need.
func (s *Service) updateDeferral(state *catalog.State) {
	hasTiebreaker, isRestoring := len(state.Tiebreakers) > 0, s.queue.hasUrgent()
	s.cluster.SetZoneRepair(membership.ZoneRepair{
		IsRestoringZones: hasTiebreaker && isRestoring, LacksSecondZone: len(s.queue.listShortages(lacksSecondZone)) > 0,
	})
	defers := hasTiebreaker && (isRestoring || time.Since(s.lossSeenAt) < lossNoticeDelay ||
		slices.ContainsFunc(state.Roster.Members, func(member api.Member) bool {
			return !s.cluster.IsSelf(member) && !s.hasLostCopies(member) && s.cluster.GetPeer(member.ID).IsRestoringZones
		}))
	if s.defersThirdCopies && !defers {
		s.queue.retryShortages(awaitsZoneCopies, awaitsSender, lacksCopy, lacksSecondZone)
	}
	s.defersThirdCopies = defers
}

// CheckPartitions schedules a count of the copies of the given partitions. A deleted one then leaves the backlog.
func (s *Service) CheckPartitions(ids ...store.PartitionID) { s.queue.addPending(ids...) }

// CountBacklog returns an estimate, which is 0 only if exact, of the partitions that are unchecked or under-replicated.
func (s *Service) CountBacklog() int { return s.queue.countBacklog() }

// IsRepairing returns api.CollectorStatus.IsRepairing.
func (s *Service) IsRepairing() bool { return s.isRepairing.Load() }

// isOtherSender reports whether member is another collector that is still sending its share of the missing copies.
func (s *Service) isOtherSender(member api.Member) bool {
	return !s.cluster.IsSelf(member) && !s.hasLostCopies(member) && s.cluster.GetPeer(member.ID).Status.IsRepairing
}

// CountUnderReplicated returns the number of partitions whose missing copies no collector could take.
func (s *Service) CountUnderReplicated() int { return s.queue.countUnderReplicated() }

// describeLosses returns a text that changes whenever some collector may have lost segments. It is never empty,
// and also changes once the catalog, which says what is served, is current after a start.
func (s *Service) describeLosses(state *catalog.State) string {
	var text strings.Builder
	goal := s.newCopyGoal(state) // the removal of a dead collector changes nothing else
	fmt.Fprintln(&text, s.cluster.HasJoined(), state.IsDraining(s.cluster.Self().ID), goal.copyCount, goal.zoneCount, goal.awaitsZone,
		len(state.Tiebreakers) > 0)
	for _, member := range state.ListStorageMembers() {
		if peer := s.cluster.GetPeer(member.ID); peer.GetDowntime() < repairGracePeriod && !peer.HasDiskError() {
			fmt.Fprintln(&text, member.ID, member.Zone, peer.Incarnation, peer.Status.CorruptRecords, peer.RecountRequests)
		}
	}
	return text.String()
}

func (s *Service) countSpareDisks(state *catalog.State) (count int) {
	for _, member := range state.Roster.Members {
		if s.cluster.GetPeer(member.ID).Status.HasSpareSpace() {
			count++
		}
	}
	return count
}

func (s *Service) countExclusions(state *catalog.State) (count int) {
	for _, member := range state.Roster.Members {
		for _, kind := range []health.Kind{findCall, sendCall} {
			if s.cluster.Health.IsExcluded(kind, member) {
				count++
			}
		}
	}
	return count
}

func (s *Service) isInGracePeriod(member api.Member) bool {
	peer := s.cluster.GetPeer(member.ID)
	return peer.IsDown() && peer.GetDowntime() < repairGracePeriod
}

// repairNext checks the new segments that are due and one pending partition. It reports whether it
// checked a partition without an error.
func (s *Service) repairNext(ctx context.Context, state *catalog.State) bool {
	for id, descriptors := range s.queue.takeRecent() {
		remaining, err := s.repairSegments(ctx, state, descriptors, true)
		s.recordCheck(ctx, id, remaining, false, err)
	}
	id, found := s.queue.peekPending()
	if !found {
		return false
	}
	defer s.queue.popPending()
	start := time.Now()
	remaining := lacksNothing
	entries, err := s.listEntries(ctx, id)
	if err == nil {
		descriptors := make([]store.Descriptor, len(entries))
		for i, entry := range entries {
			descriptors[i] = entry.Descriptor
		}
		remaining, err = s.repairSegments(ctx, state, descriptors, false)
	}
	s.recordCheck(ctx, id, remaining, true, err)
	s.queue.recordAttempt(id, err == nil)
	wait.Sleep(ctx, time.Duration(len(entries))*time.Second/maxCheckRate-time.Since(start))
	return err == nil
}

// listEntries starts the check of an old partition. It waits behind queries, unlike the check of new segments.
func (s *Service) listEntries(ctx context.Context, id store.PartitionID) (entries []store.Entry, err error) {
	err = s.scheduler.Run(ctx, schedule.Backlog, func(context.Context) (err error) {
		entries, err = s.replica.ListEntries(id)
		return err
	})
	return entries, err
}

// recordCheck queues a partition again if its check has failed. Until a check succeeds, it counts as under-replicated,
// unless the local disk has failed: the other holders then count its copies.
func (s *Service) recordCheck(ctx context.Context, id store.PartitionID, remaining shortage, isWholePartition bool,
	err error) {
	if err == nil {
		s.queue.recordShortage(id, remaining, isWholePartition)
		return
	}
	s.queue.addPending(id)
	if ctx.Err() == nil && s.replica.GetDiskError() == nil {
		s.cluster.Logger.Warn("repair failed and will be retried", "partition", id, "error", err)
		s.queue.recordShortage(id, lacksCopy, false)
	}
}

// repairSegments restores the copies of those segments that are served, held, or within their retention: the local
// catalog may not know a new epoch yet. Any other would be copied back to each collector that deletes it.
func (s *Service) repairSegments(ctx context.Context, state *catalog.State,
	descriptors []store.Descriptor, isRecent bool) (remaining shortage, err error) {
	now, _ := membership.FindMedians(s.cluster.ListClocks())
	cutoff := now.Add(-s.retention).Unix()
	holds := replica.CompileHolds(state.Holds)
	names := replica.IndexHostNames(state)
	var keys []store.Key
	for _, descriptor := range descriptors {
		if key := descriptor.Key; int64(descriptor.ReceivedAt) > cutoff+1 || holds.CoversKey(key) ||
			replica.IsServed(state.Hosts[names[key.Host]], key) {
			keys = append(keys, key)
		}
	}
	for batch := range slices.Chunk(keys, maxCheckedKeys) {
		lacking, err := s.restoreCopies(ctx, state, batch, isRecent)
		if err != nil {
			return lacksCopy, err
		}
		remaining = max(remaining, lacking)
	}
	return remaining, nil
}

// retireIfDrained leaves the cluster once other collectors hold every local segment, audit record and the vote. checkedLosses is
// the describeLosses under which the partitions were checked.
func (s *Service) retireIfDrained(ctx context.Context, checkedLosses string) {
	id := s.cluster.Self().ID
	_, isMember := s.cluster.GetState().FindMember(id)
	if !isMember || s.queue.countBacklog() > 0 || s.queue.hasRecent() || s.cluster.IsVoter(id) {
		return
	}
	if s.HandOverAuditLog != nil {
		if err := s.HandOverAuditLog(ctx); err != nil {
			s.handOverWarning.Do(func() { s.cluster.Logger.Warn("cannot leave the cluster yet", "error", err) })
			return
		}
	}
	// The check must not be outdated by a wait for a leader.
	state, err := s.cluster.SyncState(ctx)
	if err != nil || s.describeLosses(state) != checkedLosses || slices.ContainsFunc(state.Roster.Members, s.isInGracePeriod) {
		return
	}
	limited, cancel := context.WithTimeout(ctx, repairGracePeriod)
	defer cancel()
	if _, err := s.cluster.ProposeCommand(limited, catalog.Command{Retire: id}); err != nil && ctx.Err() == nil {
		s.cluster.Logger.Warn("cannot leave the cluster yet", "error", err)
	}
}
