package store

import (
	"sync"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/fileutil"
)

const (
	// maxOpenDuration is how long reads share a file descriptor. It bounds the time until a deleted file is noticed.
	maxOpenDuration = time.Second
	maxOpenFiles    = 256
)

// openFiles lets the reads of a partition share their descriptors, since opening a file costs more than reading a
// record. Its zero value is ready for concurrent use.
type openFiles struct {
	mutex sync.Mutex
	byKey map[fileKey]*openFile
}

type fileKey struct {
	partition PartitionID
	isIndex   bool
}

func (k fileKey) getName() string {
	if k.isIndex {
		return k.partition.indexName()
	}
	return k.partition.dataName()
}

// openFile is closed by the last release.
type openFile struct {
	fileutil.File
	size     int64 // when it was opened
	useCount atomic.Int32

	// blocks holds what has been read of each searchBlockEntries of an index file. Callers must not modify the entries.
	blocks []atomic.Pointer[indexBlock]
}

func (f *openFile) release() {
	if f.useCount.Add(-1) == 0 {
		f.Close() // nothing was written
	}
}

// acquireFile returns the file of key, which the caller releases.
func (o *openFiles) acquireFile(files fileutil.FileSystem, key fileKey) (*openFile, error) {
	if shared := o.findFile(key); shared != nil {
		return shared, nil
	}
	file, size, err := fileutil.OpenWithSize(files, key.getName())
	if err != nil {
		return nil, err
	}
	opened := &openFile{File: file, size: size}
	if key.isIndex {
		opened.blocks = make([]atomic.Pointer[indexBlock], size/(searchBlockEntries*indexEntrySize)+1)
	}
	opened.useCount.Add(1)
	o.shareFile(key, opened)
	return opened, nil
}

func (o *openFiles) findFile(key fileKey) *openFile {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	shared := o.byKey[key]
	if shared != nil {
		shared.useCount.Add(1)
	}
	return shared
}

func (o *openFiles) shareFile(key fileKey, opened *openFile) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.byKey[key] != nil || len(o.byKey) >= maxOpenFiles {
		return
	}
	if o.byKey == nil {
		o.byKey = map[fileKey]*openFile{}
	}
	opened.useCount.Add(1)
	o.byKey[key] = opened
	time.AfterFunc(maxOpenDuration, func() { o.forgetFile(key) })
}

// forgetFile makes the next read open the file again.
func (o *openFiles) forgetFile(key fileKey) {
	o.mutex.Lock()
	shared := o.byKey[key]
	delete(o.byKey, key)
	o.mutex.Unlock()
	if shared != nil {
		shared.release()
	}
}
