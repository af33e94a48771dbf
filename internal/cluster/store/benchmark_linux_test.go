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
	s, data := openStore(b, fileutil.Directory(b.TempDir()), Options{}), make([]byte, 39_000)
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

// retainedShape describes what a collector holds after 72 h at full load.
type retainedShape struct {
	name                    string
	hostCount, variantCount int
	recordLength            int64
	rangesPerPartition      int
}

var retainedShapes = []retainedShape{
	{"segments", 150, 1, segmentLength, 44},      // one of 12 collectors, which fills a partition every 11 s
	{"derived", 600, 3, timeline.SlotLength, 72}, // one of 3 collectors
}

// sampleStride is the distance of the partitions that have files of their own. The others link to them, which saves 19
// GB.
const sampleStride = 120

var retainedDirectory = flag.String("retained-store", "",
	"keep the segments of BenchmarkFullRetention in `DIR`, for tests/ingest")

func (r retainedShape) countPartitions() int {
	return int(int64(72*time.Hour)/r.recordLength) / r.rangesPerPartition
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

// createStore writes the manifest and the files.
func (r retainedShape) createStore(b *testing.B) fileutil.Directory {
	directory := b.TempDir()
	if r.name == "segments" {
		directory = cmp.Or(*retainedDirectory, directory)
	}
	files, err := fileutil.CreateDirectory(directory)
	testutil.NoError(b, err)
	s := openStore(b, files, Options{})
	var entries []Entry
	for id := range PartitionID(r.countPartitions()) {
		entries = r.listEntries(entries, id)
		s.partitions[id], s.manifestStale = &partition{ID: id}, true
		s.addEntries(s.partitions[id], entries)
		dataPath, indexPath := filepath.Join(directory, id.dataName()), filepath.Join(directory, id.indexName())
		if sample := id - id%sampleStride; id != sample {
			testutil.NoError(b, os.Link(filepath.Join(directory, sample.dataName()), dataPath))
			testutil.NoError(b, os.Link(filepath.Join(directory, sample.indexName()), indexPath))
			continue
		}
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

// BenchmarkFullRetention measures start-up, memory and lookups with 72 h of index entries.
func BenchmarkFullRetention(b *testing.B) {
	for _, shape := range retainedShapes {
		b.Run(shape.name, func(b *testing.B) {
			files := shape.createStore(b)
			b.Run("open", func(b *testing.B) { measureOpen(b, files) })
			for _, hostCount := range []int{1, 50, shape.hostCount} {
				b.Run(fmt.Sprintf("%d hosts", hostCount), func(b *testing.B) {
					shape.measureReads(b, files, hostCount, false)
				})
			}
			b.Run("50 hosts, cold", func(b *testing.B) { shape.measureReads(b, files, 50, true) })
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

// measureReads reads the records of one time and hostCount hosts, as a query does, with no file open at first.
func (r retainedShape) measureReads(b *testing.B, files fileutil.Directory, hostCount int, isCold bool) {
	s, random := openStore(b, files, Options{}), rand.New(rand.NewPCG(1, 1))
	for b.Loop() {
		id := PartitionID(random.IntN(r.countPartitions()/sampleStride) * sampleStride)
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
