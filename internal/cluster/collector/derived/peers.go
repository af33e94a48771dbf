package derived

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/membership"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/cluster/placement"
	"kilntrace/internal/cluster/rpc"
	"kilntrace/internal/cluster/store"
)

const (
	fetchHedgeDelay = 30 * time.Millisecond
	// fetchTimeout is about what it takes to recompute a record.
	fetchTimeout = 250 * time.Millisecond
	sendTimeout  = 10 * time.Second
	// askedHolderCount is the number of holders that must lack a record before it counts as absent. A holder that was
	// down lacks the records of that time until repair copies them, and the first two are in different zones.
	askedHolderCount = 2
	// maxCallBytes is the size at which the records of one call end. It keeps them from delaying the calls of queries.
	maxCallBytes = 256 << 10
	// maxBatchesInFlight bounds the memory of the records that a slow holder has not taken yet.
	maxBatchesInFlight = 4
)

// recordCodec encodes each record as a frame of its key and its data.
var recordCodec = rpc.Codec[[]store.Record]{Encode: encodeRecords, Decode: decodeRecords}

func encodeRecords(records []store.Record) ([]byte, error) {
	frames := make([][]byte, len(records))
	for i, record := range records {
		frames[i] = append(store.AppendKey(make([]byte, 0, store.KeySize+len(record.Data)), record.Key), record.Data...)
	}
	return api.EncodeFrames(frames), nil
}

func decodeRecords(data []byte) ([]store.Record, error) {
	frames, err := api.DecodeFrames(data, len(data)/store.KeySize)
	if err != nil {
		return nil, err
	}
	records := make([]store.Record, len(frames))
	for i, frame := range frames {
		if len(frame) < store.KeySize {
			return nil, fmt.Errorf("record %d has %d bytes, expected at least %d", i, len(frame), store.KeySize)
		}
		records[i] = newRecord(store.DecodeKey(frame), frame[store.KeySize:])
	}
	return records, nil
}

// Fetch is Get, but also asks other holders of the segments, or the archive. If this collector is a holder, it keeps the record.
func (s *Store) Fetch(ctx context.Context, host string, span timeline.Range, variant uint64) (data []byte, found bool) {
	key := makeKey(host, span, variant)
	if data, found = s.getRecord(key); found || span.Start < 0 {
		return data, found
	}
	if data, isEvicted := s.FetchArchived(ctx, host, key); isEvicted {
		return data, data != nil
	}
	holders := placement.ListHolders(s.cluster.RankHolders(s.cluster.GetState(), host, span.Start))
	isHolder := slices.ContainsFunc(holders, s.cluster.IsSelf)
	data, found = s.fetchRecord(ctx, slices.DeleteFunc(holders, s.cluster.IsSelf), key)
	if found && isHolder {
		s.addPending(key, pendingRecord{data: data})
	}
	return data, found
}

// fetchRecord returns the record from the first of holders that has it.
func (s *Store) fetchRecord(ctx context.Context, holders []api.Member, key store.Key) (data []byte, found bool) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	sendRequest := func(holder api.Member) ([]store.Record, error) {
		return s.reads.Call(ctx, holder, []store.Record{newRecord(key, nil)})
	}
	// A suspect is not worth its timeout once another holder has responded.
	absentCount, trustedCount := 0, len(slices.DeleteFunc(slices.Clone(holders), s.cluster.IsSuspect))
	for result := range hedge.RunAdaptive(ctx, s.hedgePolicy, holders, time.Now(), sendRequest) {
		if result.Err != nil {
			continue
		}
		if len(result.Value) > 0 {
			s.fetchedRecords.Inc()
			return result.Value[0].Data, true
		}
		if absentCount++; absentCount >= min(askedHolderCount, trustedCount) {
			break
		}
	}
	return nil, false
}

// readForPeer returns the local records with the keys of requested.
func (s *Store) readForPeer(_ context.Context, requested []store.Record) (records []store.Record, _ error) {
	for _, record := range requested {
		if data, found := s.getRecord(record.Key); found {
			records = append(records, newRecord(record.Key, data))
		}
	}
	return records, nil
}

// GatherRecords returns the records of host that overlap span and are on any responding collector, each key once.
func (s *Store) GatherRecords(ctx context.Context, host string, span timeline.Range) (records []store.Record) {
	isListed := map[store.Key]bool{}
	for _, record := range slices.Concat(membership.GatherResponses(ctx, s.cluster, s.cluster.GetState(), s.scans, makeKey(host, span, 0))...) {
		if !isListed[record.Key] {
			isListed[record.Key], records = true, append(records, record)
		}
	}
	return records
}

// readOverlapping returns the local records of every variant that overlap key.
func (s *Store) readOverlapping(_ context.Context, key store.Key) ([]store.Record, error) {
	return s.Records.ReadSelected(key.Host, key.Range, func(entries []store.Entry) ([]store.Entry, error) { return entries, nil })
}

func (s *Store) acceptCopies(_ context.Context, records []store.Record) (struct{}, error) {
	for _, record := range records {
		s.addPending(record.Key, pendingRecord{data: record.Data})
	}
	return struct{}{}, nil
}

// startSending sends records to holder in the background, or drops them if it is behind or refuses writes.
func (s *Store) startSending(ctx context.Context, holder api.Member, records []store.Record) {
	value, _ := s.senders.LoadOrStore(holder.ID, semaphore.NewWeighted(maxBatchesInFlight))
	batches := value.(*semaphore.Weighted)
	if s.cluster.GetPeer(holder.ID).RefusesWrites() || !batches.TryAcquire(1) {
		s.droppedRecords.Add(float64(len(records)))
		return
	}
	go func() {
		defer batches.Release(1)
		s.sendRecords(ctx, holder, records)
	}()
}

func (s *Store) sendRecords(ctx context.Context, holder api.Member, records []store.Record) {
	ctx, cancel := s.cluster.BindToPeer(ctx, holder, sendTimeout)
	defer cancel()
	for len(records) > 0 {
		count := 0
		for size := 0; count < len(records) && size < maxCallBytes; count++ {
			size += store.KeySize + len(records[count].Data)
		}
		if _, err := s.writes.Call(ctx, holder, records[:count]); err != nil {
			s.droppedRecords.Add(float64(len(records)))
			return
		}
		records = records[count:]
	}
}

// CopyRecords sends holder the local records in the slots of segments, which repair has just sent to it.
func (s *Store) CopyRecords(ctx context.Context, holder api.Member, segments []store.Record) {
	var records []store.Record
	isCopied := map[store.Key]bool{}
	for _, segment := range segments {
		slot := store.Key{Host: segment.Host, Range: timeline.SlotAt(segment.Start).Range()}
		if isCopied[slot] {
			continue
		}
		isCopied[slot] = true
		found, _ := s.readOverlapping(ctx, slot)
		records = append(records, found...) // unreadable records are absent
	}
	s.sendRecords(ctx, holder, records)
}
