// Package replica holds one collector's copies of segments. It stores them unless a takeover forbids it, and tells
// other collectors how far each epoch has come.
package replica

import (
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/membership"
	"kilntrace/internal/cluster/rpc"
	"kilntrace/internal/cluster/store"
	"kilntrace/internal/packets/segment"
)

const (
	// After an append that took slowAppendDuration, a collector sheds writes for shedDuration.
	slowAppendDuration = 400 * time.Millisecond
	shedDuration       = 2 * time.Second
	// minFreeBytes is the free space below which a collector reports its disk as full.
	minFreeBytes = 64 << 10
)

// Replica is safe for concurrent use.
type Replica struct {
	// BoundPeerWatermarks returns a bound on the time of an epoch that another collector may have acknowledged together with
	// one that has left the roster without a drain, or 0. Set it before the first GetProgress.
	BoundPeerWatermarks func(store.EpochKey) int64

	*store.Store
	// Budget bounds the copies that other collectors are sending.
	Budget Budget
	// Progress is served by every collector. Confirmations is this one's memory of what two of them hold.
	Progress      *rpc.Method[ProgressRequest, []Progress]
	Confirmations Confirmations

	cluster       *membership.Cluster
	renewalPeriod time.Duration
	observers     []func(Stored)
	// hostLocks are held shared from the ownership check of a write to its fsync. A takeover
	// acquires the host's lock exclusively before it reads a watermark.
	hostLocks          [256]wait.RWMutex
	freeBytesAtRefusal atomic.Int64 // the free space when an append last found no free space
	slowUntil          atomic.Pointer[time.Time]
	reports            reportTable
	commits            commitTable
	saveRequests       chan chan struct{} // SaveReports closes each after its next attempt
	startedAt          time.Time
	incoming           keyLocks // of the writes in progress

	appendDuration            prometheus.Histogram
	storedPackets, copiesSent prometheus.Counter
}

// Stored describes segments that have just become durable on this collector.
type Stored struct {
	Segments  []Segment
	Partition store.PartitionID
	IsFirst   bool // this collector took them from the agent
}

// New returns the Replica in segments. A segment that is sent again after renewalPeriod is stored again, so that it is
// kept for a whole retention period.
func New(cluster *membership.Cluster, segments *store.Store, renewalPeriod time.Duration,
	metrics promauto.Factory) *Replica {
	r := &Replica{
		Store: segments, cluster: cluster, renewalPeriod: renewalPeriod, saveRequests: make(chan chan struct{}), startedAt: time.Now(),
		appendDuration: metrics.NewHistogram(prometheus.HistogramOpts{
			Name: "append_duration_seconds", Help: "Time of a local write and its fsync.", Buckets: DurationBuckets,
		}),
		storedPackets: metrics.NewCounter(prometheus.CounterOpts{
			Name: "stored_packets_total", Help: "Packets in the copies written to this collector's disk.",
		}),
		copiesSent: metrics.NewCounter(prometheus.CounterOpts{
			Name: "repaired_segments_total", Help: "Copies sent to other collectors by repair.",
		}),
	}
	r.Progress = rpc.NewJSONMethod(cluster.Endpoint, "progress", r.GetProgress)
	return r
}

// DurationBuckets are the histogram buckets of the write path, in seconds.
var DurationBuckets = prometheus.ExponentialBuckets(0.001, 2, 14)

// OnStored registers a function that is called after each write, and must not block. Call it before the first write.
func (r *Replica) OnStored(observe func(Stored)) { r.observers = append(r.observers, observe) }

// Segment is an encoded segment whose hash has been verified.
type Segment struct {
	store.Record
	Header segment.Header
}

// ParseSegment returns the Segment of data, which the cluster received at the given Unix second.
func ParseSegment(data []byte, receivedAt int64) (Segment, error) {
	header, err := segment.ParseHeader(data)
	return Segment{store.Record{Descriptor: store.Describe(header, receivedAt), Data: data}, header}, err
}

// GetEpochKey returns the segment's epoch.
func (s *Segment) GetEpochKey() store.EpochKey { return store.EpochKey{Host: s.Host, Epoch: s.Epoch} }

// Upload is a batch of segments of one epoch.
type Upload struct {
	Report      api.AgentReport
	HostVersion uint64 // the catalog's version of the host under which the first collector checked the ownership
	Segments    []Segment
	IsFirst     bool // this collector took them from the agent
}

// Result is the outcome of each segment of an Upload, or the reason why none was stored.
type Result struct {
	Outcomes []api.Outcome
	Err      error
}

// StoreUploads makes the segments durable on this collector with one append, except those of an upload that a takeover
// forbids. An epoch that the local catalog does not know yet is accepted: the first collector has checked it. All uploads
// have the same IsFirst. An error applies to all of them.
func (r *Replica) StoreUploads(uploads []Upload) ([]Result, error) {
	release := r.acquireHostLocks(uploads)
	defer release()
	state := r.cluster.GetState()
	results := make([]Result, len(uploads))
	segments := make([]Segment, 0, len(uploads))
	for i := range uploads {
		results[i].Err = checkOwnership(state, &uploads[i])
		if results[i].Err == nil {
			r.reports.setReport(receivedReport{
				AgentReport: uploads[i].Report, Key: uploads[i].Segments[0].GetEpochKey(), ReceivedAt: time.Now(),
				SentEnd: uploads[i].Segments[len(uploads[i].Segments)-1].End,
			})
			r.commitReported(&uploads[i])
			segments = append(segments, uploads[i].Segments...)
		}
	}
	if len(segments) == 0 {
		return results, nil
	}
	r.ensureBacklogsSaved(uploads)
	outcomes, err := r.StoreSegments(segments, uploads[0].IsFirst)
	if err != nil {
		return nil, err
	}
	for i := range uploads {
		if count := len(uploads[i].Segments); results[i].Err == nil {
			results[i].Outcomes, outcomes = outcomes[:count:count], outcomes[count:]
		}
	}
	return results, nil
}

func checkOwnership(state *catalog.State, upload *Upload) error {
	name := upload.Segments[0].Header.Host
	host := state.Hosts[name]
	if host.Version <= upload.HostVersion {
		return nil
	}
	for i := range upload.Segments {
		ownership := host.GetOwnership(upload.Segments[i].Epoch, upload.Segments[i].Range)
		if host.Fenced || ownership.Contested || !ownership.Owned {
			return api.Errorf(http.StatusServiceUnavailable, "another epoch is taking over host %q", name)
		}
	}
	return nil
}

// acquireHostLocks takes the shared lock of each host of uploads. It takes each once and in order, since a waiting
// takeover blocks further readers.
func (r *Replica) acquireHostLocks(uploads []Upload) (release func()) {
	indexes := make([]int, len(uploads))
	for i := range uploads {
		indexes[i] = r.getLockIndex(uploads[i].Segments[0].Host)
	}
	slices.Sort(indexes)
	indexes = slices.Compact(indexes)
	for _, index := range indexes {
		r.hostLocks[index].RLock()
	}
	return func() {
		for _, index := range indexes {
			r.hostLocks[index].RUnlock()
		}
	}
}

func (r *Replica) getLockIndex(host store.HostKey) int {
	return int(uint64(host) % uint64(len(r.hostLocks)))
}

// StoreSegments appends those segments that this collector lacks, whichever epoch owns their time.
func (r *Replica) StoreSegments(segments []Segment, isFirst bool) ([]api.Outcome, error) {
	if r.cluster.GetState().IsDraining(r.cluster.Self().ID) {
		return nil, api.Errorf(http.StatusServiceUnavailable, "collector is being decommissioned")
	}
	release := r.incoming.acquireKeys(segments)
	defer release()
	outcomes, absent, err := r.CompareWithStored(segments)
	if err != nil || len(absent) == 0 {
		return outcomes, err
	}
	records := make([]store.Record, len(absent))
	for i := range absent {
		records[i] = absent[i].Record
	}
	r.commits.beginWrite(absent)
	partition, err := r.appendRecords(records)
	if err != nil {
		return nil, err
	}
	for i := range absent {
		r.storedPackets.Add(float64(absent[i].Header.PacketCount))
	}
	for _, observe := range r.observers {
		observe(Stored{absent, partition, isFirst})
	}
	return outcomes, nil
}

func (r *Replica) appendRecords(records []store.Record) (store.PartitionID, error) {
	markSlow := func() { r.ShedWrites(shedDuration) }
	start := time.Now()
	slowTimer := time.AfterFunc(slowAppendDuration, markSlow)
	partition, err := r.Append(records)
	if !slowTimer.Stop() {
		markSlow()
	}
	if errors.Is(err, store.ErrFull) {
		r.RequireFreeBytes(min(r.GetUsage().FreeBytes, api.MaxUploadSize))
		return 0, api.Errorf(http.StatusInsufficientStorage, "%v", err)
	} else if err == nil {
		r.appendDuration.Observe(time.Since(start).Seconds())
	}
	return partition, err
}

// CompareWithStored returns the outcome that each segment has once the absent ones are appended.
// A copy from before the renewal period counts as absent.
func (r *Replica) CompareWithStored(segments []Segment) (outcomes []api.Outcome, absent []Segment, err error) {
	keys := make([]store.Key, len(segments))
	for i := range segments {
		keys[i] = segments[i].Key
	}
	entries, err := r.Find(keys)
	outcomes = slices.Repeat([]api.Outcome{api.Stored}, len(segments))
	absent = make([]Segment, 0, len(segments))
	absentDigests := map[store.Key]uint64{}
	for i, next := range segments {
		digest, isDuplicate := absentDigests[next.Key]
		switch entry, found := entries[next.Key]; {
		case found && entry.Digest != next.Digest, isDuplicate && digest != next.Digest:
			outcomes[i] = api.Conflict
		case !found || r.NeedsRenewal(int64(entry.ReceivedAt), int64(next.ReceivedAt)):
			absent, absentDigests[next.Key] = append(absent, next), next.Digest
		}
	}
	return outcomes, absent, err
}

// NeedsRenewal reports whether more than the renewal period lies between two Unix seconds.
func (r *Replica) NeedsRenewal(receivedAt, now int64) bool {
	return now-receivedAt > int64(r.renewalPeriod.Seconds())
}

// ShedWrites makes this collector report a slow disk for duration, so that new segments go to others first.
func (r *Replica) ShedWrites(duration time.Duration) {
	r.slowUntil.Store(new(time.Now().Add(duration)))
}

// RequireFreeBytes makes this collector report a full disk until it has more than byteCount free bytes.
func (r *Replica) RequireFreeBytes(byteCount int64) { r.freeBytesAtRefusal.Store(byteCount) }

// DescribeStorage returns the counts of the store, and a state that describes only the disk.
func (r *Replica) DescribeStorage() api.CollectorStatus {
	usage := r.GetUsage()
	status := api.CollectorStatus{
		State: api.CollectorReady, SegmentCount: usage.SegmentCount, StoredBytes: usage.StoredBytes,
		FreeBytes: usage.FreeBytes, CorruptRecords: usage.CorruptCount,
	}
	if err := r.GetDiskError(); err != nil {
		status.State, status.DiskError = api.CollectorDiskError, err.Error()
	} else if usage.FreeBytes < minFreeBytes+r.freeBytesAtRefusal.Load() || r.IsOutOfSpace() {
		status.State = api.CollectorFull
	} else if slowUntil := r.slowUntil.Load(); slowUntil != nil && time.Now().Before(*slowUntil) {
		status.State = api.CollectorSlow
	}
	return status
}
