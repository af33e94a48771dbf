package spool

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"kilntrace/internal/base/fileutil"
	"kilntrace/internal/base/input"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/segment"
)

// testMaxSize holds 32 segments, 4 per file.
const testMaxSize = 32 * minSegmentCharge

var requireNoError = testutil.NoError

func openSpool(t *testing.T, files fileutil.FileSystem) *Spool {
	t.Helper()
	s, err := Open(files, Options{Host: "a", MaxSize: testMaxSize})
	requireNoError(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

// appendSegments appends, as one batch, segments that start at their sequence numbers.
func appendSegments(t *testing.T, s *Spool, sequences ...int64) error {
	var segments [][]byte
	for _, sequence := range sequences {
		encoded, err := segment.Encode(segment.Header{
			Host:     "a",
			Sequence: uint64(sequence),
			Range:    timeline.Range{Start: sequence, End: sequence + 1},
		}, nil)
		requireNoError(t, err)
		segments = append(segments, encoded)
	}
	return s.Append(0, segments)
}

func fillSpool(t *testing.T, files fileutil.FileSystem, segmentCount int64) *Spool {
	s := openSpool(t, files)
	for sequence := range segmentCount {
		requireNoError(t, appendSegments(t, s, sequence))
	}
	return s
}

// acknowledgeLease requires that lease holds the expected segments, and acknowledges them.
func acknowledgeLease(t *testing.T, lease *Lease, expected ...uint64) {
	t.Helper()
	defer lease.Release()
	segments, err := lease.ReadSegments()
	requireNoError(t, err)
	var sequences []uint64
	for index, encoded := range segments {
		header, err := segment.ParseHeader(encoded)
		requireNoError(t, err)
		sequences = append(sequences, header.Sequence)
		lease.Acknowledge(index)
	}
	if !slices.Equal(sequences, expected) {
		t.Fatalf("lease holds segments %v, expected %v", sequences, expected)
	}
}

// leaseOldest is LeaseOldest after all segments have aged.
func leaseOldest(s *Spool, maxCount int) *Lease {
	s.openTime = s.openTime.Add(-RecentDuration)
	return s.LeaseOldest(maxCount, testMaxSize)
}

func listPaths(t *testing.T, directory fileutil.Directory) []string {
	paths, err := filepath.Glob(filepath.Join(string(directory), "*.spool"))
	requireNoError(t, err)
	return paths
}

func TestAcknowledgedFilesAreRemovedExceptTheNewest(t *testing.T) {
	directory := fileutil.Directory(t.TempDir())
	s := fillSpool(t, directory, 10)
	first, second := leaseOldest(s, 3), leaseOldest(s, 100)
	if backlog := first.GetOtherBacklog(); backlog.SegmentCount != 7 || backlog.Start != 3 || second.GetOtherBacklog().Start != 0 {
		t.Errorf("backlog outside the first lease is %+v, expected 7 segments from 3", backlog)
	}
	acknowledgeLease(t, second, 3, 4, 5, 6, 7, 8, 9)
	first.Release()
	acknowledgeLease(t, leaseOldest(s, 100), 0, 1, 2)
	if paths := listPaths(t, directory); len(paths) != 1 || s.GetBacklog() != (Backlog{}) {
		t.Errorf("files %v and backlog %+v remain, expected one file", paths, s.GetBacklog())
	}
	if last, _, found := openSpool(t, directory).GetRecovered(); !found || last.Sequence != 9 {
		t.Errorf("recovered %+v, expected segment 9", last)
	}
}

func TestFullSpoolRefusesUntilAFileIsAcknowledged(t *testing.T) {
	s := fillSpool(t, fileutil.Directory(t.TempDir()), 32)
	if err := appendSegments(t, s, 32); !errors.Is(err, ErrFull) {
		t.Fatalf("error is %v, expected ErrFull", err)
	}
	acknowledgeLease(t, leaseOldest(s, 4), 0, 1, 2, 3)
	requireNoError(t, appendSegments(t, s, 32))
}

func TestDamagedRecordsDoNotHideIntactOnes(t *testing.T) {
	directory := fileutil.Directory(t.TempDir())
	running := fillSpool(t, directory, 4)
	path := listPaths(t, directory)[0]
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	clear(content[len(content)/4:][:10])
	requireNoError(t, os.WriteFile(path, content[:len(content)-1], 0o600))
	acknowledgeLease(t, leaseOldest(openSpool(t, directory), 100), 0, 2)
	acknowledgeLease(t, leaseOldest(running, 100), 0, 2)
}

// failingDisk keeps what is written, but fails to sync and to truncate while err is set.
type failingDisk struct {
	fileutil.Directory
	err error
}

type failingFile struct {
	fileutil.File
	disk *failingDisk
}

func (d *failingDisk) Create(name string) (fileutil.File, error) {
	file, err := d.Directory.Create(name)
	return failingFile{file, d}, err
}

func (f failingFile) Sync() error          { return f.disk.err }
func (f failingFile) Truncate(int64) error { return f.disk.err }

func TestSegmentsOfFailedAppendAreSuperseded(t *testing.T) {
	disk := &failingDisk{Directory: fileutil.Directory(t.TempDir())}
	s := fillSpool(t, disk, 1)
	disk.err = syscall.EIO
	if err := appendSegments(t, s, 1, 2); !errors.Is(err, syscall.EIO) || s.GetBacklog().SegmentCount != 1 {
		t.Fatalf("error is %v with backlog %+v, expected EIO and one segment", err, s.GetBacklog())
	}
	disk.err = nil
	requireNoError(t, appendSegments(t, s, 1))
	acknowledgeLease(t, leaseOldest(openSpool(t, disk), 100), 0, 1)
}

func TestSpoolContinuesAfterItsDirectoryIsDeleted(t *testing.T) {
	path := filepath.Join(t.TempDir(), "spool")
	directory, err := LockDirectory(path)
	requireNoError(t, err)
	defer directory.Close()
	s := fillSpool(t, directory, 1)
	requireNoError(t, os.RemoveAll(path))
	acknowledgeLease(t, leaseOldest(s, 100))
	requireNoError(t, appendSegments(t, s, 1))
	acknowledgeLease(t, leaseOldest(s, 100), 1)
}

func TestSpoolBelongsToOneAgentAndOneHost(t *testing.T) {
	path := t.TempDir()
	directory, err := LockDirectory(path)
	requireNoError(t, err)
	defer directory.Close()
	fillSpool(t, directory, 1)
	if _, err := LockDirectory(path); !input.IsError(err) {
		t.Errorf("a second lock gave %v, expected an input error", err)
	}
	if _, err := Open(directory, Options{Host: "b"}); !input.IsError(err) {
		t.Errorf("another host's spool gave %v, expected an input error", err)
	}
	acknowledgeLease(t, leaseOldest(openSpool(t, directory), 100), 0)
}

// FuzzRecovery opens a spool whose only file has arbitrary content.
func FuzzRecovery(f *testing.F) {
	encoded, err := segment.Encode(segment.Header{Host: "a", Range: timeline.Range{End: 1}}, nil)
	requireNoError(f, err)
	f.Add(append(binary.LittleEndian.AppendUint32(nil, uint32(len(encoded))), encoded...))
	f.Fuzz(func(t *testing.T, content []byte) {
		files := fileutil.Directory(t.TempDir())
		requireNoError(t, os.WriteFile(filepath.Join(string(files), fmt.Sprintf(fileNameFormat, 0, 0)), content, 0o600))
		s, err := Open(files, Options{Host: "a", MaxSize: testMaxSize})
		if input.IsError(err) {
			return
		}
		requireNoError(t, err)
		defer s.Close()
		if lease := s.LeaseOldest(len(content), len(content)); lease != nil {
			defer lease.Release()
			segments, err := lease.ReadSegments()
			requireNoError(t, err)
			for _, recovered := range segments {
				if _, err := segment.ParseHeader(recovered); err != nil || !bytes.Contains(content, recovered) {
					t.Fatalf("recovered %x, which is no segment of the file: %v", recovered, err)
				}
			}
		}
	})
}

func TestLeaseListsTheDeliveredTimeAfterItsBacklog(t *testing.T) {
	s := openSpool(t, fileutil.Directory(t.TempDir()))
	requireNoError(t, appendSegments(t, s, 1, 2, 3, 4, 5, 6, 7))
	lease := s.LeaseRecent(7, testMaxSize)
	_, err := lease.ReadSegments()
	requireNoError(t, err)
	for _, sequence := range []int{1, 3, 4, 7} {
		lease.Acknowledge(sequence - 1)
	}
	lease.Release()
	expected := []timeline.Range{{Start: 3, End: 5}, {Start: 7, End: 8}}
	if delivered := s.LeaseRecent(1, testMaxSize).ListDelivered(); !slices.Equal(delivered, expected) {
		t.Errorf("delivered %v, expected %v", delivered, expected)
	}
}

func TestFinalSegmentFollowsTheBacklogOfItsEpoch(t *testing.T) {
	s := fillSpool(t, fileutil.Directory(t.TempDir()), 3)
	s.openTime = s.openTime.Add(-RecentDuration)
	final, err := segment.Encode(segment.Header{Host: "a", Sequence: 3, Range: timeline.Range{Start: 3, End: 4}, Uncovered: true, Final: true}, nil)
	requireNoError(t, err)
	requireNoError(t, s.Append(0, [][]byte{final}))
	if s.LeaseRecent(100, testMaxSize) != nil {
		t.Fatal("the final segment is leased before the backlog")
	}
	acknowledgeLease(t, leaseOldest(s, 100), 0, 1, 2)
	acknowledgeLease(t, leaseOldest(s, 100), 3)
}
