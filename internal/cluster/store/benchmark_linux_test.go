package store

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"kilntrace/internal/base/fileutil"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"

	"golang.org/x/sys/unix"
)

// BenchmarkAppend measures group commit of 39 KB segments by 64 writers.
func BenchmarkAppend(b *testing.B) {
	s := openStore(b, fileutil.Directory(b.TempDir()), Options{})
	data := make([]byte, 39_000)
	var sequence atomic.Int64
	b.SetBytes(int64(len(data)))
	b.SetParallelism(max(1, 64/runtime.GOMAXPROCS(0)))
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			number := int(sequence.Add(1))
			appendRecords(b, s, Record{makeRecord(HostKey(number%600), number/600).Descriptor, data})
		}
	})
}

// retainedShape describes what one of three collectors holds at full load.
type retainedShape struct {
	name                    string
	hostCount, variantCount int
	recordLength            int64
	rangesPerPartition      int
	retention               time.Duration
}

var retainedShapes = []retainedShape{
	// a partition fills in 7 s
	{name: "segments", hostCount: 600, variantCount: 1, recordLength: segmentLength, rangesPerPartition: 28, retention: time.Hour},
	{name: "segments", hostCount: 600, variantCount: 1, recordLength: segmentLength, rangesPerPartition: 28, retention: 72 * time.Hour},
	// a partition reaches maxPartitionEntries
	{name: "derived", hostCount: 600, variantCount: 5, recordLength: timeline.SlotLength, rangesPerPartition: 43, retention: time.Hour},
	{
		name:               "derived",
		hostCount:          600,
		variantCount:       5,
		recordLength:       timeline.SlotLength,
		rangesPerPartition: 43,
		retention:          72 * time.Hour,
	},
}

// sampleStride is the distance of the partitions that have files of their own. The others link to them, which saves
// about 100 GB.
const sampleStride = 400

var retainedDirectory = flag.String("retained-store", "",
	"keep the segments of BenchmarkFullRetention in `DIR`, for tests/ingest")

func (r retainedShape) countPartitions() int {
	return int(int64(r.retention)/r.recordLength) / r.rangesPerPartition
}

func (r retainedShape) getRange(index int) timeline.Range {
	start := baseTime + int64(index)*r.recordLength
	return timeline.Range{Start: start, End: start + r.recordLength}
}

// listEntries replaces entries by those of a partition, with empty payloads.
func (r retainedShape) listEntries(entries []Entry, id PartitionID) []Entry {
	entries = entries[:0]
	descriptor := Descriptor{ReceivedAt: uint32(time.Now().Unix()), Flags: HasPackets}
	for index := range r.rangesPerPartition {
		for position := range r.hostCount * r.variantCount {
			descriptor.Key = Key{HostKey(position / r.variantCount), uint64(position % r.variantCount),
				r.getRange(int(id)*r.rangesPerPartition + index)}
			entries = append(entries, Entry{Descriptor: descriptor, offset: uint32(len(entries) * recordHeaderSize)})
		}
	}
	return entries
}

// addSummary accounts for the entries of p. Only the last partition lists them all, for the watermarks; one host gives the
// others their masks.
func (r retainedShape) addSummary(s *Store, p *partition, buffer []Entry) []Entry {
	listed, entryCount := r, r.rangesPerPartition*r.hostCount*r.variantCount
	if int(p.ID) < r.countPartitions()-1 {
		listed.hostCount = 1
	}
	entries := listed.listEntries(buffer, p.ID)
	s.addEntries(p, entries)
	p.EntryCount, p.Size = entryCount, int64(entryCount)*recordHeaderSize
	return entries
}

// createStore writes the manifest and the files.
func (r retainedShape) createStore(b *testing.B) fileutil.Directory {
	directory := b.TempDir()
	if r.name == "segments" && r.retention > time.Hour {
		directory = cmp.Or(*retainedDirectory, directory)
	}
	files, err := fileutil.CreateDirectory(directory)
	testutil.NoError(b, err)
	s := openStore(b, files, Options{})
	var entries []Entry
	for id := range PartitionID(r.countPartitions()) {
		s.partitions[id], s.manifestStale = &partition{ID: id}, true
		entries = r.addSummary(s, s.partitions[id], entries)
		dataPath := filepath.Join(directory, id.dataName())
		indexPath := filepath.Join(directory, id.indexName())
		if sample := id - id%sampleStride; id != sample {
			testutil.NoError(b, os.Link(filepath.Join(directory, sample.dataName()), dataPath))
			testutil.NoError(b, os.Link(filepath.Join(directory, sample.indexName()), indexPath))
			continue
		}
		entries = r.listEntries(entries, id)
		var data []byte
		for _, entry := range entries {
			data = appendRecord(data, Record{Descriptor: entry.Descriptor})
			bindOffset(data[entry.offset:], entry.offset)
		}
		testutil.NoError(b, errors.Join(os.WriteFile(dataPath, data, 0o600),
			os.WriteFile(indexPath, encodeIndex(entries), 0o600)))
	}
	testutil.NoError(b, s.Close())
	return files
}

func measureHeap() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// BenchmarkFullRetention measures start-up, memory, lookups and periodic work with 1 h and with 72 h of index entries.
func BenchmarkFullRetention(b *testing.B) {
	for _, shape := range retainedShapes {
		b.Run(fmt.Sprintf("%s of %g h", shape.name, shape.retention.Hours()), func(b *testing.B) {
			files := shape.createStore(b)
			b.Run("open", func(b *testing.B) { measureOpen(b, files) })
			for _, hostCount := range []int{1, 50, shape.hostCount} {
				b.Run(fmt.Sprintf("%d hosts", hostCount), func(b *testing.B) {
					shape.measureReads(b, files, hostCount, false)
				})
			}
			b.Run("50 hosts, cold", func(b *testing.B) { shape.measureReads(b, files, 50, true) })
			b.Run("retention step", func(b *testing.B) { measureRetentionStep(b, files) })
			b.Run("status", func(b *testing.B) { shape.measureStatusScan(b, files) })
		})
	}
}

func measureOpen(b *testing.B, files fileutil.Directory) {
	var s *Store
	heapBefore := min(measureHeap(), measureHeap())
	for b.Loop() {
		s = openStore(b, files, Options{})
	}
	b.ReportMetric((measureHeap()-heapBefore)/1e6, "heap-MB")
	b.ReportMetric(float64(s.GetUsage().SegmentCount), "records")
}

// measureRetentionStep measures what a collector does once a minute.
func measureRetentionStep(b *testing.B, files fileutil.Directory) {
	s := openStore(b, files, Options{})
	for b.Loop() {
		if expired := s.ListExpired(time.Now(), time.Unix(0, 0)); len(expired) > 0 {
			b.Fatalf("%d partitions have expired, expected none", len(expired))
		}
		s.manifestStale = true
		testutil.NoError(b, s.Checkpoint())
	}
}

// measureStatusScan lists the entries of all hosts in the first 24 ranges, which share no bucket with the second partition.
func (r retainedShape) measureStatusScan(b *testing.B, files fileutil.Directory) {
	const rangeCount = 24
	s := openStore(b, files, Options{})
	span := r.getRange(0).Hull(r.getRange(rangeCount - 1))
	for b.Loop() {
		count := 0
		testutil.NoError(b, s.Scan(span, func(entries []Entry) error {
			count += len(entries)
			return nil
		}))
		if expected := rangeCount * r.hostCount * r.variantCount; count != expected {
			b.Fatalf("the scan lists %d entries, expected %d", count, expected)
		}
	}
}

// measureReads reads the records of one time and hostCount hosts, as a query does, with no file open at first.
func (r retainedShape) measureReads(b *testing.B, files fileutil.Directory, hostCount int, isCold bool) {
	s := openStore(b, files, Options{})
	random := rand.New(rand.NewPCG(1, 1))
	for b.Loop() {
		id := PartitionID(random.IntN(max(1, r.countPartitions()/sampleStride)) * sampleStride)
		if isCold {
			evictFile(b, filepath.Join(string(files), id.indexName()))
			evictFile(b, filepath.Join(string(files), id.dataName()))
		}
		span := r.getRange(int(id)*r.rangesPerPartition + random.IntN(r.rangesPerPartition))
		for _, host := range random.Perm(r.hostCount)[:hostCount] {
			records, err := s.ReadSelected(HostKey(host), span, func(entries []Entry) ([]Entry, error) {
				return entries[:1], nil
			})
			if len(records) != 1 {
				b.Fatalf("ReadSelected returned %v, %v", records, err)
			}
		}
		s.openFiles.forgetFile(fileKey{id, false})
		s.openFiles.forgetFile(fileKey{id, true})
	}
}

// evictFile removes a file from the page cache, untimed.
func evictFile(b *testing.B, path string) {
	b.StopTimer()
	defer b.StartTimer()
	file, err := os.Open(path)
	if err == nil {
		err = errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
	}
	if err != nil {
		b.Fatal(err)
	}
}
