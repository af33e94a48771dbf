// Package archive keeps one copy of the segments in object storage, beyond their retention on the collectors.
//
// The owner of a host writes its confirmed segments and their derived records to immutable objects, reads each back, and records the time as
// archived in the catalog. The leader writes backups of the catalog. When retention would expire archived time, it reads that time
// back once more, and evicts it: reads then go to the archive, and the collectors delete their copies. Time that cannot be read
// back is written again from those copies. A scrubber repeats the verification while the objects are kept.
//
// A segment states its host, epoch and range, so an absent, stale or duplicate object can only cost coverage. A cluster writes and
// deletes only keys with its own id. A new cluster takes over the backups of all others, and reads their objects. A recovered one
// takes over its own.
package archive

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/membership"
	"kilntrace/internal/cluster/store"
)

const (
	// stepsPerInterval is the number of checks of the backup, expiry checks and retries in one Config.Interval.
	stepsPerInterval = 10
	// backgroundTimeout limits one request of work that no query waits for.
	backgroundTimeout = 2 * time.Minute
	// attachTimeout is how long after its start a collector refuses queries while the backups in the archive are not restored.
	attachTimeout = 10 * time.Second
	// changePollInterval is about the longest time for which the latest backup lacks a change of the catalog.
	changePollInterval = 5 * time.Second
	// attachPollInterval is the period at which a collector tests whether it has to attach the archive.
	attachPollInterval = 100 * time.Millisecond
)

// The values of the label "operation" of archive_errors_total.
const (
	writeOperation  = "write"
	backupOperation = "backup"
	verifyOperation = "verify"
	readOperation   = "read"
	expireOperation = "expire"
)

var errNoBucket = errors.New("the cluster has an archive, but this collector was started without --archive")

var errNotRestored = api.Errorf(http.StatusServiceUnavailable, "the backups in the archive are not restored yet; see the log of the leader")

// isAwaitingOwnBackup reports whether the leader can take over a backup that may have what a recovery has discarded. Under an earlier
// protocol it cannot, until an administrator has removed the lost members.
func isAwaitingOwnBackup(state *catalog.State) bool {
	return state.IsRecovering() && state.HasProtocol6()
}

// Source is read.Reader.
type Source interface {
	ReadEncodedWindow(ctx context.Context, host string, span timeline.Range) (api.EncodedWindow, error)
	ReadEpochWindow(ctx context.Context, host string, epoch uint64, span timeline.Range) (api.EncodedWindow, error)
	ListPending(ctx context.Context, maxAge time.Duration) ([]api.PendingRange, error)
}

// Config configures a Service.
type Config struct {
	Bucket    Bucket        // nil: the collector has no archive
	Retention time.Duration // from the last addition to a period
	Interval  time.Duration // between two rounds of archiving
	Source    Source
	// GatherRecords is derived.Store.GatherRecords.
	GatherRecords func(ctx context.Context, host string, span timeline.Range) []store.Record
	AuditLog      AuditLog // nil: the cluster has none
	// IsCertificateInUse is access.Guard.IsCertificateInUse.
	IsCertificateInUse func(serial string) bool
}

// Service is safe for concurrent use.
type Service struct {
	Config
	cluster   *membership.Cluster
	reader    *objectReader // of queries
	startedAt time.Time
	// finishedRoundAt is the start of the last round of archiving without an error.
	finishedRoundAt atomic.Pointer[time.Time]
	// hasNoBackups says that the archive had no backup when this collector started without an attached catalog.
	hasNoBackups atomic.Bool
	// hasMarker says that the last successful listing of the backups had the object getMarkerKey.
	hasMarker atomic.Bool
	// backedUpIndex is that of the state in the last backup that this leader has written or found intact.
	backedUpIndex atomic.Uint64
	// backupMutex serializes updateBackup and restoreBackups, so that no backup has only a part of a restoration.
	backupMutex wait.RWMutex
	// auditRoundCount is the number of calls of archiveAuditLog.
	auditRoundCount int
	// verifyAfter keeps retention from waiting for an archive that is down once for each batch of partitions.
	verifyAfter time.Time
	// checkedDisputes is the disputed time of each epoch that a round of this process has found in the archive.
	checkedDisputes map[store.EpochKey][]timeline.Range
	// sweptSizes is, by period, the archived time for which the leader has last deleted the other objects.
	sweptSizes map[catalog.PeriodVersion]int64

	logLimit     rate.Sometimes
	errorCounts  *prometheus.CounterVec
	writtenBytes prometheus.Counter
}

// New returns a Service. The caller must call Run.
func New(cluster *membership.Cluster, config Config, metrics promauto.Factory) *Service {
	s := &Service{Config: config, cluster: cluster, startedAt: time.Now(), logLimit: rate.Sometimes{Interval: time.Second}}
	s.checkedDisputes = map[store.EpochKey][]timeline.Range{}
	s.finishedRoundAt.Store(&s.startedAt)
	s.errorCounts = metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "archive_errors_total", Help: "Operations on the archive that have failed, or have found a damaged object.",
	}, []string{"operation"})
	for _, operation := range []string{writeOperation, backupOperation, verifyOperation, readOperation, expireOperation} {
		s.errorCounts.WithLabelValues(operation)
	}
	s.reader = newObjectReader(config.Bucket, queryCacheSize, queryTimeout)
	s.reader.suspends = true
	s.writtenBytes = metrics.NewCounter(prometheus.CounterOpts{
		Name: "archive_written_bytes_total", Help: "Bytes of the verified objects that this collector has written.",
	})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "archive_lag_seconds", Help: "Time since the start of this collector's last round of archiving without an error.",
	}, func() float64 {
		if !s.IsRequired(cluster.GetState()) {
			return 0
		}
		return time.Since(*s.finishedRoundAt.Load()).Seconds()
	})
	return s
}

// IsRequired reports whether segments must be archived before they are deleted.
func (s *Service) IsRequired(state *catalog.State) bool {
	return s.Bucket != nil || state.Archive != nil
}

// IsRestorationPending reports whether the leader is to add time of earlier clusters or of a discarded log to state.
func (s *Service) IsRestorationPending(state *catalog.State) bool {
	return s.Bucket != nil && state.HasProtocol6() && (!state.IsAttached() || state.IsRecovering())
}

// CheckAttachment fails while the catalog has only a part of the backups or awaits its own, and while a collector that has just started may lack them.
func (s *Service) CheckAttachment() error {
	state := s.cluster.GetState()
	isPartial := state.Archive != nil && (!state.HasAttachment() || isAwaitingOwnBackup(state))
	if s.Bucket != nil && (isPartial || (!state.HasAttachment() || state.IsRecovering()) && time.Since(s.startedAt) < attachTimeout) {
		return errNotRestored
	}
	return nil
}

// CheckRestored fails while the archive may have revocations and epochs that the catalog lacks. An outage of the archive delays uploads,
// and the clients of a catalog that a client has changed before its attachment, only for attachTimeout.
func (s *Service) CheckRestored(isUpload bool) error {
	state := s.cluster.GetState()
	switch {
	case s.Bucket == nil || s.hasNoBackups.Load() && !state.IsRecovering() || state.HasAttachment() && !state.IsRecovering():
		return nil
	case !isUpload && state.Archive != nil && isAwaitingOwnBackup(state):
		return errNotRestored
	case (isUpload || state.HasAttachment() || len(state.Changes) > 0) && time.Since(s.startedAt) >= attachTimeout:
		return nil
	}
	return errNotRestored
}

// CheckRevocations is CheckRestored for a client with a certificate. A cluster that has never served an agent has no ingest to
// interrupt, so it admits agents no sooner than users.
func (s *Service) CheckRevocations(isUpload bool) error {
	state := s.cluster.GetState()
	return s.CheckRestored(isUpload && (state.HasAttachment() || len(state.Hosts) > 0))
}

// Run archives segments, and on the leader also writes backups and expires objects, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	step := s.Interval / stepsPerInterval
	if s.Bucket == nil {
		for wait.Sleep(ctx, step) {
			if s.cluster.GetState().Archive != nil {
				s.recordError(ctx, writeOperation, errNoBucket)
			}
		}
		return
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { s.runLeaderTasks(ctx) })
	tasks.Go(func() { s.backUpChanges(ctx) })
	for !s.cluster.GetState().IsAttached() {
		if !wait.Sleep(ctx, attachPollInterval) {
			return
		}
	}
	tasks.Go(func() { s.runScrubber(ctx) })
	tasks.Go(func() { s.runHeldCopier(ctx) })
	for wait.Sleep(ctx, step) {
		startedAt := time.Now()
		if isFinished, err := s.archiveHosts(ctx); !s.recordError(ctx, writeOperation, err) && isFinished {
			s.finishedRoundAt.Store(&startedAt)
			wait.Sleep(ctx, time.Until(startedAt.Add(s.Interval-step)))
		}
	}
}

// runLeaderTasks restores backups, and only then writes them and expires objects, whenever this collector is the leader.
func (s *Service) runLeaderTasks(ctx context.Context) {
	step, isListed := s.Interval/stepsPerInterval, false
	for delay := time.Duration(0); s.waitForTasks(ctx, delay); {
		state := s.cluster.GetState()
		if delay = step; state.NeedsRestoration() {
			delay = min(step, attachPollInterval)
		}
		var err error
		if s.cluster.IsLeader() && state.HasProtocol6() {
			err = s.restoreBackups(ctx)
		} else if s.cluster.IsLeader() && state.IsRecovering() {
			err = errors.New("the recovered catalog takes over its backup only once every collector is upgraded or removed")
		} else if !isListed && !state.IsAttached() && s.cluster.HasJoined() { // the leader may lack --archive, or be of an earlier release
			var listing backupListing
			listing, err = s.listBackups(ctx, state)
			isListed = err == nil
			s.hasNoBackups.Store(isListed && len(listing.byCluster) == 0)
		}
		if s.recordError(ctx, backupOperation, err) && s.cluster.GetState().NeedsRestoration() {
			delay = min(step, attachTimeout)
		} else if s.cluster.IsLeader() && !s.cluster.GetState().NeedsRestoration() {
			delay = step
			if err = s.updateBackup(ctx); !s.recordError(ctx, backupOperation, err) {
				s.recordError(ctx, backupOperation, s.archiveAuditLog(ctx))
			}
			if err == nil || errors.Is(err, errWriteFailed) { // the archive may be full, and only an expiry frees space
				s.recordError(ctx, expireOperation, s.expirePeriods(ctx))
			}
		}
	}
}

// waitForTasks returns after duration, or soon after a restoration has become necessary. It returns false once ctx ends.
func (s *Service) waitForTasks(ctx context.Context, duration time.Duration) bool {
	deadline, wasNeeded := time.Now().Add(duration), s.cluster.GetState().NeedsRestoration()
	for time.Until(deadline) > changePollInterval && wait.Sleep(ctx, changePollInterval) {
		if !wasNeeded && s.cluster.GetState().NeedsRestoration() {
			return true
		}
	}
	return wait.Sleep(ctx, time.Until(deadline))
}

// backUpChanges, on the leader, writes a backup soon after each change of the catalog, until ctx ends.
func (s *Service) backUpChanges(ctx context.Context) {
	for wait.Sleep(ctx, changePollInterval) {
		if state := s.cluster.GetState(); state.Index != s.backedUpIndex.Load() && s.cluster.IsLeader() && !state.NeedsRestoration() {
			s.recordError(ctx, backupOperation, s.updateBackup(ctx))
		}
	}
}

// recordError counts and logs err, and reports whether it is not nil.
func (s *Service) recordError(ctx context.Context, operation string, err error) bool {
	if err != nil && ctx.Err() == nil && !errors.Is(err, errSuspended) {
		s.errorCounts.WithLabelValues(operation).Inc()
		s.logLimit.Do(func() {
			s.cluster.Logger.Warn("an operation on the archive has failed", "operation", operation, "error", err)
		})
	}
	return err != nil
}

func (s *Service) proposeUpdate(ctx context.Context, update catalog.ArchiveUpdate) (*catalog.State, error) {
	return s.cluster.ProposeCommand(ctx, catalog.Command{Archive: &update})
}
