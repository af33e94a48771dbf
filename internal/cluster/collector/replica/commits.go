package replica

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"slices"
	"sort"
	"sync"

	"kilntrace/internal/base/fileutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/store"
)

// A failed upload can leave one copy of a segment, and so can an acknowledged one whose other holder has failed. Only the second
// may be served from that copy. A segment is therefore uncommitted from its write until its holder learns that it has had two
// copies: from the first collector before the acknowledgement, from a later report of the agent, or from a count.

const commitsFileName = "commits.json"

// Commit is time of one epoch whose segments two collectors have stored.
type Commit struct {
	Key    store.EpochKey   `json:"key"`
	Ranges []timeline.Range `json:"ranges"`
}

// commitTable holds the time of the uncommitted segments. Its zero value is empty.
type commitTable struct {
	mutex       sync.Mutex
	uncommitted map[store.EpochKey][]timeline.Range // sorted, disjoint and never modified in place
}

// commitRecord is the saved form of a commitTable. After a crash, what was written since counts as uncommitted.
type commitRecord struct {
	Uncommitted []Commit `json:"uncommitted"`
	ReceivedAt  int64    `json:"received_at"`     // no later upload was received before this Unix second
	IsFinal     bool     `json:"final,omitempty"` // there is no later write
}

// beginWrite marks segments as uncommitted, before their append makes them visible.
func (t *commitTable) beginWrite(segments []Segment) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for i := range segments {
		t.addRanges(segments[i].GetEpochKey(), segments[i].Range)
	}
}

// addRanges requires t.mutex.
func (t *commitTable) addRanges(key store.EpochKey, ranges ...timeline.Range) {
	if t.uncommitted == nil {
		t.uncommitted = map[store.EpochKey][]timeline.Range{}
	}
	t.uncommitted[key] = timeline.MergeRanges(slices.Concat(t.uncommitted[key], ranges))
}

// ApplyCommit records that the segments of commit have had two copies.
func (r *Replica) ApplyCommit(commit Commit) {
	t := &r.commits
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if remaining := timeline.SubtractRanges(t.uncommitted[commit.Key], commit.Ranges); len(remaining) > 0 {
		t.uncommitted[commit.Key] = remaining
	} else {
		delete(t.uncommitted, commit.Key)
	}
}

// CommitKeys is ApplyCommit for the segments of keys.
func (r *Replica) CommitKeys(keys []store.Key) {
	for key, ranges := range store.GroupRanges(keys) {
		r.ApplyCommit(Commit{key, ranges})
	}
}

// commitReported commits the time before the oldest segment that the agent of upload has yet to deliver.
func (r *Replica) commitReported(upload *Upload) {
	report, first := &upload.Report, &upload.Segments[0]
	if !report.Backlog || report.PendingStart != 0 { // the batches of an import have no order
		r.ApplyCommit(Commit{first.GetEpochKey(), []timeline.Range{{End: min(cmp.Or(report.PendingStart, first.Start), first.Start)}}})
	}
}

// IsCommitted reports whether the local segment of key is known to have had two copies.
func (r *Replica) IsCommitted(key store.Key) bool {
	r.commits.mutex.Lock()
	defer r.commits.mutex.Unlock()
	ranges := r.commits.uncommitted[store.EpochKey{Host: key.Host, Epoch: key.Epoch}]
	index := sort.Search(len(ranges), func(i int) bool { return ranges[i].End > key.Start })
	return index == len(ranges) || !ranges[index].Overlaps(key.Range)
}

// ListKeys returns the key of each segment.
func ListKeys(segments []Segment) []store.Key {
	keys := make([]store.Key, len(segments))
	for i := range segments {
		keys[i] = segments[i].Key
	}
	return keys
}

// KeepCommitsSaved calls SaveCommits periodically until ctx ends.
func (r *Replica) KeepCommitsSaved(ctx context.Context, directory fileutil.Directory) {
	for wait.Sleep(ctx, reportSaveInterval) {
		r.SaveCommits(directory, false)
	}
}

// SaveCommits writes the commit record to directory. isFinal requires a closed store. If the write fails, the earlier record
// stays, by which more segments count as uncommitted.
func (r *Replica) SaveCommits(directory fileutil.Directory, isFinal bool) {
	record := commitRecord{ReceivedAt: r.cluster.GetReceiptTime() - int64(TransferTimeout.Seconds()), IsFinal: isFinal}
	state := r.cluster.GetState()
	names := IndexHostNames(state)
	r.commits.mutex.Lock()
	for key, ranges := range r.commits.uncommitted {
		record.Uncommitted = append(record.Uncommitted, Commit{key, ranges})
	}
	r.commits.mutex.Unlock()
	for _, next := range record.Uncommitted {
		if host := state.Hosts[names[next.Key.Host]]; r.GetSilence(next.Key) > ActivityTimeout { // an upload may renew it
			r.ApplyCommit(Commit{next.Key, timeline.MergeRanges(slices.Concat(host.Expired, host.Evicted))})
		}
	}
	data, err := json.Marshal(record)
	if err == nil {
		err = fileutil.WriteFile(directory, commitsFileName, data)
	}
	if err != nil { // the store and the catalog report a failed disk
		r.cluster.Logger.Debug("cannot save the commit record", "error", err)
	}
}

// RestoreCommits reads the record of SaveCommits, and replaces it. Call it before the first write. Without a record, as in the
// directory of an earlier release, every segment counts as committed.
func (r *Replica) RestoreCommits(directory fileutil.Directory) {
	defer r.SaveCommits(directory, false)
	var record commitRecord
	data, err := fileutil.ReadFile(directory, commitsFileName)
	if err == nil {
		err = json.Unmarshal(data, &record)
	}
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			r.cluster.Logger.Warn("ignoring the commit record", "file", commitsFileName, "error", err)
		}
		return
	}
	r.commits.mutex.Lock()
	defer r.commits.mutex.Unlock()
	for _, next := range record.Uncommitted {
		r.commits.addRanges(next.Key, next.Ranges...)
	}
	for key, ranges := range store.GroupRanges(r.listLaterKeys(record)) {
		r.commits.addRanges(key, ranges...)
	}
}

// listLaterKeys returns the segments that may have been written after record.
func (r *Replica) listLaterKeys(record commitRecord) (keys []store.Key) {
	for _, id := range r.ListPartitions() {
		if sealedAt := r.GetSealTime(id); record.IsFinal || !sealedAt.IsZero() && sealedAt.Unix() < record.ReceivedAt {
			continue
		}
		entries, _ := r.ListEntries(id) // an unreadable index serves nothing
		for _, entry := range entries {
			if int64(entry.ReceivedAt) >= record.ReceivedAt {
				keys = append(keys, entry.Key)
			}
		}
	}
	return keys
}
