package store

import (
	"cmp"
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"kilntrace/internal/base/fileutil"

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

// One of 12 collectors holds a quarter of 600 hosts at any time, and fills a partition every 11 s.
const (
	retainedHostCount    = 150
	segmentsPerPartition = 44 // of each host
	retainedPartitions   = int(72*time.Hour) / int(segmentLength) / segmentsPerPartition
	sampleStride         = 120
)

var retainedDirectory = flag.String("retained-store", "", "keep the store of BenchmarkFullRetention in `DIR`, for tests/ingest")

// createRetainedStore writes the manifest and the files that 72 h at full load leave, with empty payloads. To
// save 19 GB, only every sampleStride-th partition has files of its own, and the following ones link to them.
func createRetainedStore(b *testing.B) fileutil.Directory {
	files, err := fileutil.CreateDirectory(cmp.Or(*retainedDirectory, b.TempDir()))
	s, receivedAt := openStore(b, files, Options{}), uint32(time.Now().Unix())
	entries := make([]Entry, retainedHostCount*segmentsPerPartition)
	for id := range PartitionID(retainedPartitions) {
		for sequence := range segmentsPerPartition {
			descriptor := makeRecord(0, int(id)*segmentsPerPartition+sequence).Descriptor
			for host := range retainedHostCount {
				position := sequence*retainedHostCount + host
				descriptor.Host, descriptor.ReceivedAt = HostKey(host), receivedAt
				entries[position] = Entry{Descriptor: descriptor, offset: uint32(position * recordHeaderSize)}
			}
		}
		s.partitions[id], s.manifestStale = &partition{ID: id}, true
		s.addEntries(s.partitions[id], entries)
		if sample := id - id%sampleStride; id != sample {
			err = errors.Join(err, os.Link(filepath.Join(string(files), sample.dataName()), filepath.Join(string(files), id.dataName())), os.Link(filepath.Join(string(files), sample.indexName()), filepath.Join(string(files), id.indexName())))
			continue
		}
		var data []byte
		for _, entry := range entries {
			data = appendRecord(data, Record{Descriptor: entry.Descriptor})
			bindOffset(data[entry.offset:], entry.offset)
		}
		err = errors.Join(err, os.WriteFile(filepath.Join(string(files), id.dataName()), data, 0o600), os.WriteFile(filepath.Join(string(files), id.indexName()), encodeIndex(entries), 0o600))
	}
	if err := errors.Join(err, s.Close()); err != nil {
		b.Fatal(err)
	}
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
	files := createRetainedStore(b)
	var s *Store
	b.Run("open", func(b *testing.B) {
		s = nil
		heapBefore := min(measureHeap(), measureHeap())
		for b.Loop() {
			s = openStore(b, files, Options{})
		}
		b.ReportMetric((measureHeap()-heapBefore)/1e6, "heap-MB")
		b.ReportMetric(float64(s.GetUsage().SegmentCount), "segments")
	})
	for name, isCold := range map[string]bool{"lookup": false, "cold lookup": true} {
		b.Run(name, func(b *testing.B) {
			s, random := openStore(b, files, Options{}), rand.New(rand.NewPCG(1, 1))
			for b.Loop() {
				partition := random.IntN(retainedPartitions/sampleStride) * sampleStride
				if isCold {
					evictFile(b, filepath.Join(string(files), PartitionID(partition).indexName()))
				}
				record := makeRecord(HostKey(random.IntN(retainedHostCount)), partition*segmentsPerPartition+random.IntN(40))
				if entries, err := s.Lookup(record.Host, record.Range); len(entries) != 1 {
					b.Fatalf("Lookup returned %v, %v", entries, err)
				}
			}
		})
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
