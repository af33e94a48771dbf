package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/trace"
)

// maxPendingSize bounds the bytes of the records that wait for a slow disk.
const maxPendingSize = 16 << 20

// batch is the records that one fsync for each recordKind makes durable.
type batch struct {
	records [recordKindCount][]encodedRecord
	size    int
	commit  *Commit
}

type encodedRecord struct {
	time int64
	line []byte
}

// writer appends the records of this process, with group commit. It is safe for concurrent use.
type writer struct {
	files *fileSet

	mutex      sync.Mutex
	pending    *batch // nil without records
	isFlushing bool
	isClosed   bool
	flushes    sync.WaitGroup

	activeFiles [recordKindCount]activeFile // only flushBatches uses it
}

// activeFile is the file to which a writer appends. After a failed write its name is empty, since its state is unknown.
type activeFile struct {
	name     string
	lastTime int64
}

// writeRecord sets the time of record, and returns nil once it is durable.
func (w *writer) writeRecord(ctx context.Context, record api.AuditRecord) error {
	commit, err := w.enqueueRecord(record)
	if err != nil {
		return err
	}
	return commit.Wait(ctx)
}

func (w *writer) enqueueRecord(record api.AuditRecord) (*Commit, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	record.Time = trace.Time(time.Now().UnixNano())
	line, err := json.Marshal(record)
	switch {
	case err != nil:
		return nil, err
	case w.isClosed:
		return nil, errors.New("the collector is stopping, or leaving the cluster")
	case w.pending == nil:
		w.pending = &batch{commit: newCommit()}
	case w.pending.size > maxPendingSize:
		return nil, fmt.Errorf("%d bytes of records are waiting for the disk", w.pending.size)
	}
	kind := classifyRecord(record)
	w.pending.records[kind] = append(w.pending.records[kind], encodedRecord{int64(record.Time), append(line, '\n')})
	w.pending.size += len(line)
	if !w.isFlushing {
		w.isFlushing = true
		w.flushes.Go(w.flushBatches)
	}
	return w.pending.commit, nil
}

func (w *writer) takePending() (next *batch) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	next, w.pending, w.isFlushing = w.pending, nil, w.pending != nil
	return next
}

func (w *writer) flushBatches() {
	for next := w.takePending(); next != nil; next = w.takePending() {
		var err error
		for kind := range recordKindCount {
			for remaining := next.records[kind]; len(remaining) > 0 && err == nil; {
				remaining, err = w.writePrefix(kind, remaining)
			}
		}
		next.commit.finish(err)
	}
}

// writePrefix writes the first records to one file, and returns the others.
func (w *writer) writePrefix(kind recordKind, records []encodedRecord) (remaining []encodedRecord, err error) {
	active := &w.activeFiles[kind]
	size := w.files.getSize(active.name)
	fitsFile := func(record encodedRecord) bool {
		return size < w.files.getMaxFileSize() && record.time >= active.lastTime
	}
	if size == 0 || !fitsFile(records[0]) {
		active.name = generateName(kind, records[0].time)
		w.files.setActive(active.name)
		size, active.lastTime = 0, records[0].time
	}
	var data []byte
	for ; len(records) > 0 && fitsFile(records[0]); records = records[1:] {
		data, size, active.lastTime = append(data, records[0].line...), size+int64(len(records[0].line)), records[0].time
	}
	if err = w.files.appendLines(active.name, data, active.lastTime); err != nil {
		active.name = ""
	}
	return records, err
}

// close waits for the pending records, and refuses later ones.
func (w *writer) close() {
	w.mutex.Lock()
	w.isClosed = true
	w.mutex.Unlock()
	w.flushes.Wait()
}
