package history

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"kilntrace/internal/base/input"
)

// FileSuffix ends the name of every file of a history.
const FileSuffix = ".history.jsonl"

// Recorder appends events to one file without buffering, so that they survive a kill of its process.
// It is safe for concurrent use.
type Recorder struct {
	mutex    sync.Mutex
	file     *os.File
	writeErr error
}

// NewRecorder creates a new file in directory.
func NewRecorder(directory string) (*Recorder, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(directory, "*"+FileSuffix)
	return &Recorder{file: file}, err
}

// Record appends events. Close reports any error.
func (r *Recorder) Record(events History) {
	line, err := json.Marshal(events)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		_, err = r.file.Write(append(line, '\n'))
	}
	r.writeErr = cmp.Or(r.writeErr, err)
}

// Close closes the file and returns the first error of Record.
func (r *Recorder) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return errors.Join(r.writeErr, r.file.Close())
}

// Load merges the history files in directory and its subdirectories.
func Load(directory string) (*History, error) {
	merged := &History{}
	err := filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(path, FileSuffix) {
			err = merged.addFile(path)
		}
		if err != nil {
			return input.Errorf("%s: %w", path, err)
		}
		return nil
	})
	return merged, err
}

func (h *History) addFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := json.NewDecoder(file)
	for decoder.DisallowUnknownFields(); decoder.More(); {
		var events History
		if err := decoder.Decode(&events); err != nil {
			return err
		}
		h.Add(events)
	}
	return nil
}

// Add appends events to h.
func (h *History) Add(events History) {
	h.Replays = append(h.Replays, events.Replays...)
	h.Segments = append(h.Segments, events.Segments...)
	h.Discarded = append(h.Discarded, events.Discarded...)
	h.Uploads = append(h.Uploads, events.Uploads...)
	h.Queries = append(h.Queries, events.Queries...)
	h.Searches = append(h.Searches, events.Searches...)
	h.Timelines = append(h.Timelines, events.Timelines...)
	h.Exports = append(h.Exports, events.Exports...)
	h.Deletions = append(h.Deletions, events.Deletions...)
	h.Publications = append(h.Publications, events.Publications...)
	h.Holds = append(h.Holds, events.Holds...)
	h.HoldLists = append(h.HoldLists, events.HoldLists...)
	h.BadRequests = append(h.BadRequests, events.BadRequests...)
	h.Faults = append(h.Faults, events.Faults...)
	h.Exits = append(h.Exits, events.Exits...)
	h.Audits = append(h.Audits, events.Audits...)
	h.Lookups = append(h.Lookups, events.Lookups...)
}
