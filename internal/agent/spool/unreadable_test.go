package spool

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"kilntrace/internal/base/fileutil"
)

// badSectorDisk cannot open the file badName.
type badSectorDisk struct {
	fileutil.Directory
	badName string
}

func (d *badSectorDisk) Open(name string) (fileutil.File, error) {
	if name == d.badName {
		return nil, syscall.EIO
	}
	return d.Directory.Open(name)
}

func TestUnreadableFileDelaysOnlyItsOwnSegments(t *testing.T) {
	disk := &badSectorDisk{Directory: fileutil.Directory(t.TempDir())}
	s := fillSpool(t, disk, 8)
	disk.badName = filepath.Base(listPaths(t, disk.Directory)[0])
	lease := leaseOldest(s, 4)
	if _, err := lease.ReadSegments(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("error is %v, expected EIO", err)
	}
	lease.Release()
	acknowledgeLease(t, leaseOldest(s, 100), 4, 5, 6, 7)
	disk.badName = ""
	s.openTime = s.openTime.Add(-time.Minute)
	s.RetryPostponed()
	acknowledgeLease(t, leaseOldest(s, 100), 0, 1, 2, 3)
	if backlog := s.GetBacklog(); backlog != (Backlog{}) {
		t.Errorf("backlog is %+v, expected none", backlog)
	}
}

func TestOpenContinuesAfterAnUnreadableNewestFile(t *testing.T) {
	disk := &badSectorDisk{Directory: fileutil.Directory(t.TempDir())}
	fillSpool(t, disk, 8).Close()
	disk.badName = filepath.Base(listPaths(t, disk.Directory)[1])
	s := openSpool(t, disk)
	last, _, _ := s.GetRecovered()
	if !last.Final || last.Sequence < 7 {
		t.Fatalf("the spool continues after %+v, expected a new epoch and an unused sequence number", last)
	}
	requireNoError(t, appendSegments(t, s, int64(last.Sequence+1)))
	disk.badName = ""
	acknowledgeLease(t, leaseOldest(openSpool(t, disk), 100), 0, 1, 2, 3, 4, 5, 6, 7, last.Sequence+1)
}

func TestPostponedSegmentsAreNotDelivered(t *testing.T) {
	s := openSpool(t, fileutil.Directory(t.TempDir()))
	requireNoError(t, appendSegments(t, s, 1, 2, 3, 4))
	lease := s.LeaseRecent(4, testMaxSize)
	_, err := lease.ReadSegments()
	requireNoError(t, err)
	lease.Postpone(1)
	lease.Acknowledge(2)
	lease.Release()
	if delivered := s.LeaseRecent(1, testMaxSize).ListDelivered(); len(delivered) != 1 || delivered[0].Start != 3 || delivered[0].End != 4 {
		t.Errorf("delivered %v, expected only the time from 3 to 4", delivered)
	}
}
