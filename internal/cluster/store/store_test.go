package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"kilntrace/internal/base/fileutil"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
)

const (
	baseTime      = int64(1_799_366_400 * time.Second)
	segmentLength = int64(250 * time.Millisecond)
)

func makeRecord(host HostKey, sequence int) Record {
	start := baseTime + int64(sequence)*segmentLength
	return Record{
		Descriptor{
			Key: Key{host, 7, timeline.Range{Start: start, End: start + segmentLength}}, Digest: uint64(sequence),
			Flags: HasPackets,
		},
		bytes.Repeat([]byte{byte(host), byte(sequence)}, 20+sequence%50),
	}
}

func openStore(t testing.TB, files fileutil.FileSystem, options Options) *Store {
	t.Helper()
	s, err := Open(files, options)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func appendRecords(t testing.TB, s *Store, records ...Record) {
	t.Helper()
	for _, record := range records {
		if _, err := s.Append([]Record{record}); err != nil {
			t.Fatal(err)
		}
	}
}

// isStored reports whether s returns record, and fails if it returns other data under its key.
func isStored(t *testing.T, s *Store, record Record) bool {
	t.Helper()
	entries, err := s.Lookup(record.Host, record.Range)
	if err != nil {
		t.Fatal(err)
	}
	records, err := s.Read(entries)
	if err != nil || len(records) > 1 || len(records) == 1 && !bytes.Equal(records[0].Data, record.Data) {
		t.Fatalf("Read(%+v) = %v, %v", record.Key, records, err)
	}
	return len(records) == 1
}

func TestAcknowledgedRecordsSurvivePowerLoss(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		files := newMemoryFileSystem()
		var acknowledged [4][]Record
		for round := range 3 {
			s := openStore(t, files, Options{PartitionSize: 1500})
			remaining := random.IntN(150)
			files.injectError = func(string) error {
				remaining--
				if remaining < 0 {
					return syscall.EIO
				}
				return nil
			}
			var writers sync.WaitGroup
			for host := range acknowledged {
				writers.Go(func() {
					for sequence := 1000 * round; ; sequence++ {
						record := makeRecord(HostKey(host), sequence)
						if _, err := s.Append([]Record{record}); err != nil {
							return
						}
						acknowledged[host] = append(acknowledged[host], record)
						if sequence%7 == 0 {
							_ = s.Checkpoint() // may hit the injected error
						}
					}
				})
			}
			writers.Wait()
			files = files.simulatePowerLoss(random)
		}
		s := openStore(t, files, Options{})
		for _, record := range slices.Concat(acknowledged[:]...) {
			if !isStored(t, s, record) || s.GetWatermark(EpochKey{record.Host, record.Epoch}).End < record.End {
				t.Fatalf("seed %d: acknowledged record %+v was lost", seed, record.Key)
			}
		}
	}
}

func TestRecoveredRecordIsDurableBeforeItIsVisible(t *testing.T) {
	files := newMemoryFileSystem()
	s := openStore(t, files, Options{})
	record := makeRecord(1, 1)
	appendRecords(t, s, makeRecord(1, 0))
	files.injectError = func(operation string) error { // the process dies between write and fsync
		if operation != "write" {
			return syscall.EIO
		}
		return nil
	}
	if _, err := s.Append([]Record{record}); err == nil || isStored(t, s, record) {
		t.Fatalf("a record without fsync was acknowledged or is visible: %v", err)
	}
	files.injectError = nil
	if !isStored(t, openStore(t, files, Options{}), record) {
		t.Fatal("recovery did not find the record in the page cache")
	}
	for seed := range uint64(10) {
		if !isStored(t, openStore(t, files.simulatePowerLoss(rand.New(rand.NewPCG(seed, 2))), Options{}), record) {
			t.Fatal("a record that was visible after recovery did not survive a power loss")
		}
	}
}

func TestAppendsResumeAfterAnIOError(t *testing.T) {
	for _, failing := range []string{"write", "sync"} {
		files := newMemoryFileSystem()
		s := openStore(t, files, Options{})
		appendRecords(t, s, makeRecord(1, 0))
		files.injectError = func(operation string) error {
			if operation == failing {
				return syscall.ENOSPC
			}
			return nil
		}
		if _, err := s.Append([]Record{makeRecord(1, 1)}); !errors.Is(err, ErrFull) {
			t.Fatalf("failed %s: Append returned %v, expected ErrFull", failing, err)
		}
		files.injectError = nil
		appendRecords(t, s, makeRecord(1, 2))
		if !isStored(t, s, makeRecord(1, 0)) || isStored(t, s, makeRecord(1, 1)) || !isStored(t, s, makeRecord(1, 2)) {
			t.Errorf("failed %s: expected exactly records 0 and 2", failing)
		}
	}
}

func TestSizeLimitRefusesAppendsAndEvictsNothing(t *testing.T) {
	s := openStore(t, fileutil.Directory(t.TempDir()), Options{MaxBytes: 150})
	appendRecords(t, s, makeRecord(1, 0))
	if _, err := s.Append([]Record{makeRecord(1, 1)}); !errors.Is(err, ErrFull) || !isStored(t, s, makeRecord(1, 0)) {
		t.Fatalf("Append returned %v, expected ErrFull and the first record intact", err)
	}
}

func TestBitFlipLosesAtMostOneRecord(t *testing.T) {
	const recordCount = 40
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 3))
		files := newMemoryFileSystem()
		s := openStore(t, files, Options{})
		for sequence := range recordCount {
			appendRecords(t, s, makeRecord(1, sequence))
		}
		if err := s.Close(); err != nil {
			t.Fatal(err)
		}
		name := []string{PartitionID(0).dataName(), PartitionID(0).indexName(), manifestName}[seed%3]
		data := files.names[name].data
		data[random.IntN(len(data))] ^= 1 << random.IntN(8)
		expectedCount := recordCount
		if seed%3 == 0 {
			expectedCount--
			if seed%2 == 0 {
				delete(files.names, PartitionID(0).indexName())
			}
		}
		s = openStore(t, files, Options{})
		storedCount := 0
		for sequence := range recordCount {
			if isStored(t, s, makeRecord(1, sequence)) {
				storedCount++
			}
		}
		entries, err := s.ListEntries(0)
		if storedCount != expectedCount || len(entries) != expectedCount ||
			int(s.GetUsage().CorruptCount) != recordCount-expectedCount {
			t.Fatalf("seed %d, %s: %d records and %d entries (%v), expected %d; %+v", seed, name, storedCount,
				len(entries), err, expectedCount, s.GetUsage())
		}
	}
}

func TestLookupFindsSegmentsOfEveryLength(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	drawRange := func(maxLengthBits int) timeline.Range {
		start := baseTime + random.Int64N(1<<(30+random.IntN(18)))
		return timeline.Range{Start: start, End: start + 1 + random.Int64N(1<<random.IntN(maxLengthBits))}
	}
	s := openStore(t, newMemoryFileSystem(), Options{PartitionSize: 50_000})
	var keys []Key
	for range 3000 {
		keys = append(keys, Key{HostKey(random.IntN(3)), 1, drawRange(62)})
		appendRecords(t, s, Record{Descriptor: Descriptor{Key: keys[len(keys)-1]}})
	}
	if found, err := s.Find(append(keys, Key{9, 1, drawRange(30)})); len(found) != len(keys) {
		t.Fatalf("Find returned %d of %d keys: %v", len(found), len(keys), err)
	}
	for range 200 {
		span := drawRange(44)
		hostCount := 0
		allCount := 0
		for _, key := range keys {
			if key.Overlaps(span) {
				allCount++
				if key.Host == 1 {
					hostCount++
				}
			}
		}
		entries, err := s.Lookup(1, span)
		scannedCount := 0
		err = errors.Join(err, s.Scan(span, func(batch []Entry) error {
			scannedCount += len(batch)
			return nil
		}))
		if err != nil || len(entries) != hostCount || scannedCount != allCount {
			t.Fatalf("%+v: Lookup %d, expected %d; Scan %d, expected %d; %v", span, len(entries), hostCount,
				scannedCount, allCount, err)
		}
	}
}

func TestPartitionsExpireByTimeSinceSealing(t *testing.T) {
	files := newMemoryFileSystem()
	now := time.Unix(2_000_000_000, 0)
	s := openStore(t, files, Options{})
	appendRecords(t, s, makeRecord(1, 0))
	if err := s.Seal(); err != nil {
		t.Fatal(err)
	}
	appendRecords(t, s, makeRecord(1, 1))
	if expired := s.ListExpired(now, now.Add(-time.Hour)); len(expired) != 0 {
		t.Fatalf("partitions %v expired by capture time", expired)
	}
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	s = openStore(t, files, Options{})
	if expired := s.ListExpired(now.Add(2*time.Hour), now.Add(time.Hour)); !slices.Equal(expired, []PartitionID{0}) {
		t.Fatalf("expired = %v, expected [0]", expired)
	}
	err := s.Delete(0)
	if err != nil || isStored(t, s, makeRecord(1, 0)) || !isStored(t, s, makeRecord(1, 1)) ||
		s.GetUsage().SegmentCount != 1 {
		t.Fatalf("after Delete (%v), expected only record 1", err)
	}
}

func FuzzOpen(f *testing.F) {
	record := makeRecord(1, 0)
	f.Add(appendRecord(nil, record),
		encodeIndex([]Entry{{Descriptor: record.Descriptor, Size: uint32(len(record.Data))}}), []byte{})
	f.Fuzz(func(t *testing.T, data, index, manifest []byte) {
		files := newMemoryFileSystem()
		files.names = map[string]*memoryInode{PartitionID(0).dataName(): {data: data},
			PartitionID(0).indexName(): {data: index}, manifestName: {data: manifest}}
		s := openStore(t, files, Options{})
		isStored(t, s, record)
		appendRecords(t, s, makeRecord(2, 1))
		if !isStored(t, s, makeRecord(2, 1)) {
			t.Fatal("the store lost a new record")
		}
	})
}

func TestUnreadableSectorsLoseOnlyTheirRecords(t *testing.T) {
	files := newMemoryFileSystem()
	s := openStore(t, files, Options{})
	for sequence := range 100 {
		appendRecords(t, s, makeRecord(1, sequence))
	}
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	for _, inode := range files.names {
		inode.unreadableSize = 512
	}
	s = openStore(t, files, Options{})
	if isStored(t, s, makeRecord(1, 0)) || !isStored(t, s, makeRecord(1, 20)) {
		t.Error("expected to lose record 0, in the unreadable sector, and to keep record 20")
	}
}

func TestFullStoreShrinksToTheKeptRecords(t *testing.T) {
	files := newMemoryFileSystem()
	s := openStore(t, files, Options{MaxBytes: 4000})
	now := time.Unix(1000, 0)
	var records []Record
	for err := error(nil); !errors.Is(err, ErrFull); {
		records = append(records, makeRecord(1, len(records)))
		_, err = s.Append(records[len(records)-1:])
	}
	testutil.NoError(t, s.Seal())
	s.ListExpired(now, now)
	entries, err := s.ListLatestEntries(0)
	testutil.NoError(t, errors.Join(err, s.Compact(0, entries[3:5])))
	appendRecords(t, s, records[len(records)-1])
	if expired := s.ListExpired(now.Add(time.Hour), now.Add(time.Second)); !slices.Equal(expired, []PartitionID{1}) {
		t.Errorf("expired partitions %v, expected the compacted one", expired)
	}
	reopened := openStore(t, files.simulatePowerLoss(rand.New(rand.NewPCG(1, 1))), Options{})
	for index, record := range records[:len(records)-1] {
		isKept := index == 3 || index == 4
		if isStored(t, s, record) != isKept || isKept && !isStored(t, reopened, record) {
			t.Errorf("record %d: expected it to be stored: %t", index, isKept)
		}
	}
}

func TestDeletedActiveFileIsNoticedByAppendsAndReads(t *testing.T) {
	for _, isReadFirst := range []bool{false, true} {
		files := newMemoryFileSystem()
		s := openStore(t, files, Options{})
		appendRecords(t, s, makeRecord(1, 0), makeRecord(1, 1))
		testutil.NoError(t, files.Remove(PartitionID(0).dataName()))
		if isReadFirst && isStored(t, s, makeRecord(1, 0)) {
			t.Error("a record of the deleted file was read")
		}
		appendRecords(t, s, makeRecord(1, 2))
		if usage := s.GetUsage(); usage.CorruptCount != 2 || usage.SegmentCount != 1 {
			t.Errorf("usage %+v, expected 2 lost records and 1 stored", usage)
		}
		if !isStored(t, openStore(t, files.simulatePowerLoss(rand.New(rand.NewPCG(1, 1))), Options{}),
			makeRecord(1, 2)) {
			t.Error("a record was acknowledged in a deleted file")
		}
	}
}

func TestVerifyFindsExactlyTheCorruptRecord(t *testing.T) {
	files := newMemoryFileSystem()
	s := openStore(t, files, Options{})
	appendRecords(t, s, makeRecord(1, 40), makeRecord(1, 1), makeRecord(1, 2))
	entries, err := s.ListEntries(0)
	testutil.NoError(t, err)
	files.names[PartitionID(0).dataName()].data[entries[2].offset-1] ^= 1
	testutil.NoError(t, s.Verify(entries, false))
	if remaining, err := s.ListEntries(0); err != nil || !slices.Equal(remaining, slices.Delete(entries, 1, 2)) {
		t.Errorf("entries %v and error %v, expected all but the second", remaining, err)
	}
}

func TestWrittenRangesReturnEachOldByteOnce(t *testing.T) {
	const (
		writeSize     = 1 << 20
		partitionSize = 10 << 20
		maxSize       = 16 << 20
	)
	var written writtenRanges
	var evictedEnd int64 // counted over all partitions
	for offset := int64(0); offset < 5*partitionSize; offset += writeSize {
		start := offset % partitionSize
		for _, excess := range written.addRange(cachedRange{PartitionID(offset / partitionSize), start, start + writeSize}, maxSize) {
			if base := int64(excess.partition) * partitionSize; base+excess.start != evictedEnd {
				t.Fatalf("%+v is evicted, expected the range from %d", excess, evictedEnd)
			}
			evictedEnd += excess.end - excess.start
		}
		if cached := offset + writeSize - evictedEnd; cached > maxSize || evictedEnd > 0 && cached <= maxSize-evictionStep {
			t.Fatalf("%d bytes stay cached, expected at most %d and less than %d fewer", cached, maxSize, evictionStep)
		}
	}
}
