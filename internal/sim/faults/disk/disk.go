// Package disk is a FUSE file system that can lose power, fill up, fail, hang and become slow under an unmodified
// process. It keeps its files in a backing directory, and an undo log of what was not synced.
package disk

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// Disk is a mounted file system. Its methods are safe for concurrent use.
type Disk struct {
	// BackingDirectory holds the files. Faults read and change them there.
	BackingDirectory string
	MountPoint       string

	server    *fuse.Server
	isFull    atomic.Bool
	isFailed  atomic.Bool
	isHung    atomic.Bool
	syncDelay atomic.Int64

	mutex         sync.Mutex // orders writes, syncs and power losses
	unsyncedData  map[*node][]undoRecord
	unsyncedNames map[*node]*node // a new file or directory, to its parent
}

// undoRecord restores a file to its state before one write.
type undoRecord struct {
	offset, length int64
	oldSize        int64
	oldData        []byte // what the write replaced
}

// Mount creates both directories and mounts the file system. It requires CAP_SYS_ADMIN.
func Mount(backingDirectory, mountPoint string) (*Disk, error) {
	if err := errors.Join(os.MkdirAll(backingDirectory, 0o700), os.MkdirAll(mountPoint, 0o700)); err != nil {
		return nil, err
	}
	root, err := fs.NewLoopbackRoot(backingDirectory)
	if err != nil {
		return nil, err
	}
	d := &Disk{
		BackingDirectory: backingDirectory, MountPoint: mountPoint,
		unsyncedData: map[*node][]undoRecord{}, unsyncedNames: map[*node]*node{},
	}
	d.server, err = fs.Mount(mountPoint, &node{root.(*fs.LoopbackNode), d}, &fs.Options{MountOptions: fuse.MountOptions{
		DirectMountStrict: true, DisableXAttrs: true, DisableSplice: true,
		DisabledCapabilities: fuse.CAP_PASSTHROUGH, // writes would bypass the undo log
	}})
	return d, err
}

// Unmount ends the file system. No process may have a file open on it.
func (d *Disk) Unmount() error { return d.server.Unmount() }

// SetFull makes every operation that needs more space fail with ENOSPC, or succeed again.
func (d *Disk) SetFull(isFull bool) { d.isFull.Store(isFull) }

// SetFailed makes every creation, read, write and fsync fail with EIO, or succeed again.
func (d *Disk) SetFailed(isFailed bool) { d.isFailed.Store(isFailed) }

// SetHung makes every creation, read, write and fsync block, or lets them continue.
func (d *Disk) SetHung(isHung bool) { d.isHung.Store(isHung) }

// SetSyncDelay sets the duration of an fsync.
func (d *Disk) SetSyncDelay(delay time.Duration) { d.syncDelay.Store(int64(delay)) }

// LosePower undoes each write that no fsync of its file followed, and removes each new name that no fsync
// of its directory followed. A share of a file's oldest unsynced write, drawn from random, stays as a
// torn write. Renames, removals and truncations are always kept. No process may be using the disk.
func (d *Disk) LosePower(random *rand.Rand) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var errs []error
	tornShare := random.Float64()
	for file, records := range d.unsyncedData {
		if path, exists := file.getBackingPath(); exists {
			records[0].keepPrefix(int64(tornShare * float64(records[0].length)))
			errs = append(errs, undoWrites(path, records))
		}
	}
	for created := range d.unsyncedNames {
		if path, exists := created.getBackingPath(); exists {
			errs = append(errs, os.RemoveAll(path))
		}
	}
	d.clearUndoLog()
	return errors.Join(errs...)
}

func (d *Disk) clearUndoLog() {
	clear(d.unsyncedData)
	clear(d.unsyncedNames)
}

// keepPrefix excludes the first length bytes of the write from the undo.
func (r *undoRecord) keepPrefix(length int64) {
	r.offset += length
	r.oldSize = max(r.oldSize, r.offset)
	r.oldData = r.oldData[min(length, int64(len(r.oldData))):]
}

func undoWrites(path string, records []undoRecord) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	for _, record := range slices.Backward(records) {
		if _, err := file.WriteAt(record.oldData, record.offset); err != nil {
			return err
		}
	}
	return file.Truncate(records[0].oldSize)
}
