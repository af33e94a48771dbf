// Package derived stores small records that are computed from segments, beside the copies of those segments.
//
// A record is a cache entry that outlasts restarts: any record may be absent, and a damaged one is absent. The store
// does not know what a record depends on, so its reader validates the content. Records are files of package store, in
// which a key's epoch is the variant. Memory and start-up time therefore follow the number of partitions, not of
// records.
package derived

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"kilntrace/internal/base/fileutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/membership"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/cluster/placement"
	"kilntrace/internal/cluster/rpc"
	"kilntrace/internal/cluster/store"
)

const (
	// flushInterval is how long new records wait, so that they share one write and one call to each holder.
	flushInterval = 500 * time.Millisecond
	// maxPendingBytes bounds the records that wait for a flush. Further ones are dropped.
	maxPendingBytes = 64 << 20
	// MaxRecordSize is the size limit of a record, in bytes. A larger one is dropped.
	MaxRecordSize = 4 << 20
	// recordOverhead is charged for each pending record.
	recordOverhead = 128
)

// Store is safe for concurrent use.
type Store struct {
	// Records is the local disk, for retention.
	Records *store.Store
	// FetchArchived is archive.Service.FetchRecord. Set it before the first Fetch.
	FetchArchived func(ctx context.Context, host string, key store.Key) (data []byte, isEvicted bool)

	cluster     *membership.Cluster
	directory   string
	writes      *rpc.Method[[]store.Record, struct{}]
	reads       *rpc.Method[[]store.Record, []store.Record]
	scans       *rpc.Method[store.Key, []store.Record]
	hedgePolicy *hedge.Policy[api.Member]
	senders     sync.Map // from member id to the *semaphore.Weighted of its batches in flight

	maxBytes        int64
	evictedEnd      int64 // the latest time of an evicted record; see makeSpace
	evictionWarning rate.Sometimes

	mutex        sync.RWMutex
	pending      map[store.Key]pendingRecord
	flushing     map[store.Key]pendingRecord // read-only; visible until the disk has them
	pendingBytes int

	writtenBytes, droppedRecords, fetchedRecords prometheus.Counter
}

type pendingRecord struct {
	data []byte
	host string // empty for a copy, which goes only to the local disk
}

// Open opens the records in directory, of which it keeps at most maxBytes, or with 0 any amount. getExternalReserve is
// that of store.Options. The caller must call Run.
func Open(cluster *membership.Cluster, directory string, maxBytes int64, getExternalReserve func() int64, metrics promauto.Factory) (*Store, error) {
	files, err := fileutil.CreateDirectory(directory)
	if err != nil {
		return nil, err
	}
	records, err := store.Open(files, store.Options{
		MaxBytes: maxBytes, PartitionSize: min(maxBytes/minPartitionCount, store.DefaultPartitionSize),
		GetExternalReserve: getExternalReserve, Logger: cluster.Logger.With("store", "derived"),
	})
	if err != nil {
		return nil, fmt.Errorf("open %s, which may be deleted: %w", directory, err)
	}
	s := &Store{
		Records: records, cluster: cluster, directory: directory, pending: map[store.Key]pendingRecord{},
		maxBytes: maxBytes, evictionWarning: rate.Sometimes{Interval: time.Hour},
		hedgePolicy: cluster.Endpoint.NewHedgePolicy("record", fetchHedgeDelay),
		writtenBytes: metrics.NewCounter(prometheus.CounterOpts{
			Name: "derived_written_bytes_total", Help: "Bytes of derived records written to this collector's disk.",
		}),
		droppedRecords: metrics.NewCounter(prometheus.CounterOpts{
			Name: "derived_dropped_records_total", Help: "Copies of derived records that were not stored.",
		}),
		fetchedRecords: metrics.NewCounter(prometheus.CounterOpts{
			Name: "derived_fetched_records_total", Help: "Derived records read from other collectors.",
		}),
	}
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "derived_bytes", Help: "Size of this collector's files of derived records.",
	},
		func() float64 { return float64(records.GetUsage().StoredBytes) })
	s.writes = rpc.NewMethod(cluster.Endpoint, "write-derived", recordCodec, rpc.NewJSONCodec[struct{}](),
		s.acceptCopies)
	s.reads = rpc.NewMethod(cluster.Endpoint, "read-derived", recordCodec, recordCodec, s.readForPeer)
	s.scans = rpc.NewMethod(cluster.Endpoint, "scan-derived", rpc.NewJSONCodec[store.Key](), recordCodec, s.readOverlapping)
	return s, nil
}

func makeKey(host string, span timeline.Range, variant uint64) store.Key {
	return store.Key{Host: store.HashHost(host), Epoch: variant, Range: span}
}

// Put stores data as the record of host, span and variant, in place of any earlier one. It never blocks. The record is
// visible here at once, and becomes durable within flushInterval on the collectors that hold the segments at the start
// of span. The caller must not modify data afterwards. Lookups are fastest if span lies within one slot.
func (s *Store) Put(host string, span timeline.Range, variant uint64, data []byte) {
	s.addPending(makeKey(host, span, variant), pendingRecord{data, host})
}

func (s *Store) addPending(key store.Key, record pendingRecord) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if key.Start < 0 || key.IsEmpty() || len(record.data) > MaxRecordSize || s.pendingBytes > maxPendingBytes {
		s.droppedRecords.Inc()
		return
	}
	s.pending[key] = record
	s.pendingBytes += len(record.data) + recordOverhead
}

// Get returns a record from this collector. The caller must not modify it.
func (s *Store) Get(host string, span timeline.Range, variant uint64) (data []byte, found bool) {
	return s.getRecord(makeKey(host, span, variant))
}

func (s *Store) getRecord(key store.Key) (data []byte, found bool) {
	if record, found := s.findPending(key); found {
		return record.data, true
	}
	records, err := s.Records.ReadSelected(key.Host, key.Range, func(entries []store.Entry) ([]store.Entry, error) {
		return slices.DeleteFunc(entries, func(entry store.Entry) bool { return entry.Key != key }), nil
	})
	if err != nil || len(records) == 0 { // an unreadable record is recomputed
		return nil, false
	}
	return records[0].Data, true
}

func (s *Store) findPending(key store.Key) (record pendingRecord, found bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if record, found = s.pending[key]; !found {
		record, found = s.flushing[key]
	}
	return record, found
}

// List returns the spans of this collector's records of host and variant that overlap span, sorted by start. It reads
// only indexes, in time linear in the length of span.
func (s *Store) List(host string, span timeline.Range, variant uint64) (spans []timeline.Range) {
	hostKey := store.HashHost(host)
	addKey := func(key store.Key) {
		if key.Host == hostKey && key.Epoch == variant && key.Overlaps(span) {
			spans = append(spans, key.Range)
		}
	}
	s.mutex.RLock()
	for _, records := range []map[store.Key]pendingRecord{s.pending, s.flushing} {
		for key := range records {
			addKey(key)
		}
	}
	s.mutex.RUnlock()
	entries, _ := s.Records.Lookup(hostKey, span) // unreadable records are absent
	for _, entry := range entries {
		addKey(entry.Key)
	}
	slices.SortFunc(spans, func(a, b timeline.Range) int {
		return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.End, b.End))
	})
	return slices.Compact(spans)
}

// Run writes the pending records until ctx ends, and then once more.
func (s *Store) Run(ctx context.Context) {
	for isRunning := true; isRunning; {
		isRunning = wait.SleepUntilTick(ctx, flushInterval)
		s.flushPending(ctx)
	}
}

func (s *Store) flushPending(ctx context.Context) {
	s.mutex.Lock()
	batch := s.pending
	s.pending, s.flushing = make(map[store.Key]pendingRecord, len(batch)), batch
	s.pendingBytes = 0
	s.mutex.Unlock()
	recordsByHolder := s.groupByHolder(batch)
	for holder, records := range recordsByHolder {
		if !s.cluster.IsSelf(holder) {
			s.startSending(ctx, holder, records)
		}
	}
	s.appendRecords(recordsByHolder[s.cluster.Self()])
	s.mutex.Lock()
	s.flushing = nil
	s.mutex.Unlock()
}

func (s *Store) groupByHolder(batch map[store.Key]pendingRecord) map[api.Member][]store.Record {
	recordsByHolder := map[api.Member][]store.Record{}
	for key, record := range batch {
		holders := []api.Member{s.cluster.Self()}
		if record.host != "" {
			holders = placement.ListHolders(s.cluster.RankWriteTargets(record.host, key.Start))
		}
		for _, holder := range holders {
			if s.cluster.IsSelf(holder) {
				holder = s.cluster.Self() // the roster may have its previous address or zone
			}
			recordsByHolder[holder] = append(recordsByHolder[holder], newRecord(key, record.data))
		}
	}
	return recordsByHolder
}

// newRecord leaves the time of receipt 0, so that the last record written wins whatever the clock does.
func newRecord(key store.Key, data []byte) store.Record {
	return store.Record{Descriptor: store.Descriptor{Key: key}, Data: data}
}

func (s *Store) appendRecords(records []store.Record) {
	if len(records) == 0 {
		return
	}
	// A query reads neighbouring records of one host, so they should share pages.
	slices.SortFunc(records, func(a, b store.Record) int {
		return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Start, b.Start))
	})
	_, err := fileutil.CreateDirectory(s.directory) // an operator may delete derived data at any time
	if count := len(records); err == nil {
		records, err = s.makeSpace(records)
		s.droppedRecords.Add(float64(count - len(records)))
	}
	if err == nil && len(records) > 0 {
		_, err = s.Records.Append(records)
	}
	if err != nil {
		s.droppedRecords.Add(float64(len(records)))
		s.cluster.Logger.Debug("cannot store derived records", "records", len(records), "error", err)
		return
	}
	for _, record := range records {
		s.writtenBytes.Add(float64(len(record.Data)))
	}
}
