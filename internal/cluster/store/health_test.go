package store

import (
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"kilntrace/internal/base/fileutil"
	"kilntrace/internal/base/testutil"
)

const sealedRecordCount = 100

// createSealedStore returns the files of a closed store with one partition of sealedRecordCount records.
func createSealedStore(t *testing.T) *memoryFileSystem {
	files := newMemoryFileSystem()
	s := openStore(t, files, Options{})
	for sequence := range sealedRecordCount {
		appendRecords(t, s, makeRecord(1, sequence))
	}
	testutil.NoError(t, s.Close())
	return files
}

func countStored(t *testing.T, s *Store) (storedCount int) {
	for sequence := range sealedRecordCount {
		if isStored(t, s, makeRecord(1, sequence)) {
			storedCount++
		}
	}
	return storedCount
}

func TestProbeReportsAFailureAndItsEnd(t *testing.T) {
	for _, failure := range []syscall.Errno{syscall.EIO, syscall.EROFS, syscall.ENOSPC, syscall.EDQUOT} {
		files := newMemoryFileSystem()
		s := openStore(t, files, Options{})
		files.injectError = func(string) error { return failure }
		s.CheckDisk()
		isFull := failure == syscall.ENOSPC || failure == syscall.EDQUOT
		if s.IsOutOfSpace() != isFull || errors.Is(s.GetDiskError(), failure) == isFull {
			t.Errorf("%v: out of space: %t, disk error: %v", failure, s.IsOutOfSpace(), s.GetDiskError())
		}
		files.injectError = nil
		for range recoveryProbeCount {
			s.CheckDisk()
		}
		if s.IsOutOfSpace() || s.GetDiskError() != nil {
			t.Errorf("%v: the error outlasts %d successful probes", failure, recoveryProbeCount)
		}
	}
}

func TestStalledWriteIsADiskError(t *testing.T) {
	files := newMemoryFileSystem()
	s := openStore(t, files, Options{StallTimeout: time.Millisecond})
	entered, released, appended := make(chan struct{}), make(chan struct{}), make(chan error)
	files.injectError = func(operation string) error {
		if operation == "sync" {
			close(entered)
			<-released
		}
		return nil
	}
	go func() {
		_, err := s.Append([]Record{makeRecord(1, 0)})
		appended <- err
	}()
	<-entered
	_ = s.GetDiskError() // starts the measurement
	time.Sleep(2 * time.Millisecond)
	if s.GetDiskError() == nil {
		t.Error("a stalled fsync is not reported")
	}
	close(released)
	testutil.NoError(t, errors.Join(<-appended, s.GetDiskError()))
}

func TestDeletedDirectoryIsCreatedAgain(t *testing.T) {
	path := filepath.Join(t.TempDir(), "segments")
	createDirectory := func() error { return os.Mkdir(path, 0o700) }
	testutil.NoError(t, createDirectory())
	s := openStore(t, fileutil.Directory(path), Options{CreateDirectory: createDirectory})
	appendRecords(t, s, makeRecord(1, 0))
	s.CheckDisk()
	testutil.NoError(t, os.RemoveAll(path))
	s.CheckDisk()
	if usage := s.GetUsage(); usage.CorruptCount != 1 || usage.SegmentCount != 0 || usage.FreeBytes == 0 {
		t.Errorf("usage %+v, expected one lost record and free space", usage)
	}
	appendRecords(t, s, makeRecord(1, 0))
}

func TestTransientReadErrorLosesNoRecord(t *testing.T) {
	data, index := PartitionID(0).dataName(), PartitionID(0).indexName()
	for _, names := range [][]string{{data}, {data, index}, {data, index, manifestName}} {
		for _, restarts := range []bool{false, true} {
			files := createSealedStore(t)
			setUnreadableSize := func(size int64) {
				for _, name := range names {
					files.names[name].unreadableSize = size
				}
			}
			setUnreadableSize(math.MaxInt64)
			s := openStore(t, files, Options{})
			if storedCount := countStored(t, s); storedCount != 0 {
				t.Fatalf("%v: %d unreadable records were returned", names, storedCount)
			}
			if err := s.Compact(0, nil); !errors.Is(err, errUnreadable) {
				t.Fatalf("%v: Compact returned %v, expected it to keep the unreadable records", names, err)
			}
			testutil.NoError(t, s.Checkpoint())
			setUnreadableSize(0)
			if restarts {
				s = openStore(t, files, Options{})
			}
			s.CheckDisk()
			if storedCount := countStored(t, s); storedCount != sealedRecordCount {
				t.Errorf("%v, restart %t: %d records, expected %d", names, restarts, storedCount, sealedRecordCount)
			}
		}
	}
}

func TestPermanentReadErrorOnlyDelaysDeletion(t *testing.T) {
	files := createSealedStore(t)
	files.names[PartitionID(0).dataName()].unreadableSize = 1
	s := openStore(t, files, Options{})
	countStored(t, s)
	for range 1 << maxRetryCount {
		s.CheckDisk()
	}
	testutil.NoError(t, s.Compact(0, nil))
}

// The compaction is interrupted by a power loss after each possible number of operations, and at last not at all.
func TestCompactionNeedsSpaceForOnlyOneRecord(t *testing.T) {
	for operationLimit, isFinished := 0, false; !isFinished; operationLimit++ {
		files := createSealedStore(t)
		s := openStore(t, files, Options{})
		entries, err := s.ListEntries(0)
		testutil.NoError(t, err)
		kept := slices.DeleteFunc(entries, func(entry Entry) bool { return entry.Digest%4 == 0 })
		files.capacity = files.countBytes()
		remaining := operationLimit
		files.injectError = func(string) error {
			if remaining--; remaining < 0 {
				return syscall.EIO
			}
			return nil
		}
		err = s.Compact(0, kept)
		if isFinished = remaining >= 0; isFinished && (err != nil || countStored(t, s) != len(kept)) {
			t.Fatalf("Compact returned %v and left %d records, expected %d", err, countStored(t, s), len(kept))
		}
		reopened := openStore(t, files.simulatePowerLoss(rand.New(rand.NewPCG(uint64(operationLimit), 5))), Options{})
		for _, entry := range kept {
			record := makeRecord(1, int(entry.Digest))
			if !isStored(t, reopened, record) || !isStored(t, s, record) {
				t.Fatalf("record %d is lost after %d operations", entry.Digest, operationLimit)
			}
		}
	}
}

func TestRebuiltManifestKeepsTheAgeOfPartitions(t *testing.T) {
	files := newMemoryFileSystem()
	s := openStore(t, files, Options{})
	for sequence, receivedAt := range []uint32{1000, 1100, 5000} {
		record := makeRecord(1, sequence)
		record.ReceivedAt = receivedAt
		appendRecords(t, s, record)
		testutil.NoError(t, s.Seal())
	}
	delete(files.names, PartitionID(1).indexName())
	expired := openStore(t, files, Options{}).ListExpired(time.Unix(6000, 0), time.Unix(2000, 0))
	if !slices.Equal(expired, []PartitionID{0, 1}) {
		t.Errorf("expired partitions %v, expected [0 1]", expired)
	}
}
