package replica

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"kilntrace/internal/base/fileutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/store"
)

// Only an agent's report distinguishes the time in its spool from lost time, so the reports outlast a restart.

const (
	reportsFileName    = "agent-reports.json"
	reportSaveInterval = 2 * time.Second
	// reportSaveTimeout bounds the wait of an upload for a save, so that a hung disk blocks no takeover.
	reportSaveTimeout = time.Second
)

// reportTable holds the latest report of each epoch. Its zero value is empty.
type reportTable struct {
	mutex   sync.Mutex
	byEpoch map[store.EpochKey]receivedReport
	// delivered maps a store.EpochKey to its api.AgentReport.Delivered, which copies omit and no later report invalidates.
	delivered sync.Map
	// savedStarts is the PendingStart of each report of the last attempt to save. mutex guards it.
	savedStarts map[store.EpochKey]int64
}

type receivedReport struct {
	api.AgentReport
	Key        store.EpochKey `json:"key"`
	ReceivedAt time.Time      `json:"received_at"`
	SentEnd    int64          `json:"sent_end,omitempty"` // see Progress
	isRestored bool           // an earlier process received it
}

func (t *reportTable) setReport(report receivedReport) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byEpoch == nil {
		t.byEpoch = map[store.EpochKey]receivedReport{}
	}
	previous := t.byEpoch[report.Key]
	if isOutdated(&report.AgentReport, report.SentEnd, &previous.AgentReport, previous.SentEnd) {
		report.AgentReport = previous.AgentReport
	}
	report.SentEnd = max(report.SentEnd, previous.SentEnd)
	t.byEpoch[report.Key] = report
}

// isOutdated reports whether report shows an empty spool, but was sent before other, whichever arrived first. Its upload then
// had the newest segment of the agent, which only later becomes backlog. The ends are their Progress.SentEnd. Any other delayed
// report still includes all time in the spool.
func isOutdated(report *api.AgentReport, end int64, other *api.AgentReport, otherEnd int64) bool {
	return !report.Backlog && report.PendingSegments == 0 && report.PendingStart == 0 && end != 0 &&
		(end < otherEnd || end == otherEnd && other.Backlog)
}

func (t *reportTable) getReport(key store.EpochKey) (report receivedReport, found bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	report, found = t.byEpoch[key]
	return report, found
}

func (t *reportTable) getDelivered(key store.EpochKey) []timeline.Range {
	value, _ := t.delivered.Load(key)
	ranges, _ := value.([]timeline.Range)
	return ranges
}

// RecordDelivered keeps the api.AgentReport.Delivered of an upload for GetProgress.
func (r *Replica) RecordDelivered(key store.EpochKey, ranges []timeline.Range) {
	if len(ranges) > 0 {
		r.reports.delivered.Store(key, ranges)
	}
}

// HasBacklog reports whether the epoch's latest report allows unacknowledged segments before those of its upload.
func (r *Replica) HasBacklog(key store.EpochKey) bool {
	report, _ := r.reports.getReport(key)
	return report.Backlog || report.PendingSegments > 0 || report.PendingStart > 0
}

// HasUploadAfter reports whether the live upload that ends at end was followed by a backlog or a later segment, stored or refused.
func (r *Replica) HasUploadAfter(key store.EpochKey, end int64) bool {
	report, _ := r.reports.getReport(key)
	return report.Backlog || report.SentEnd > end
}

// RestoreReports reads what SaveReports has written to directory. Call it before the first write.
func (r *Replica) RestoreReports(directory fileutil.Directory) {
	var reports []receivedReport
	data, err := fileutil.ReadFile(directory, reportsFileName)
	if err == nil {
		err = json.Unmarshal(data, &reports)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.cluster.Logger.Warn("ignoring the saved reports of the agents", "file", reportsFileName, "error", err)
		return
	}
	for _, report := range reports {
		report.isRestored = true
		r.reports.setReport(report)
	}
}

// ensureBacklogsSaved waits for a save if one of uploads raises a watermark above a backlog that the saved reports omit. After a
// crash, that time would otherwise count as lost.
func (r *Replica) ensureBacklogsSaved(uploads []Upload) {
	if !slices.ContainsFunc(uploads, r.hasUnsavedBacklog) || r.GetDiskError() != nil {
		return
	}
	saved, timeout := make(chan struct{}), time.After(reportSaveTimeout)
	select {
	case r.saveRequests <- saved:
		select {
		case <-saved:
			return
		case <-timeout:
		}
	case <-timeout:
	}
	r.ShedWrites(shedDuration)
	r.reports.markSaved(r.reports.listBacklogs()) // no later upload waits for the same save
}

func (r *Replica) hasUnsavedBacklog(upload Upload) bool {
	start, first := upload.Report.PendingStart, &upload.Segments[0]
	if start == 0 || start >= first.Start-reorderingLength { // on slow disks, most uploads overtake the previous one
		return false
	}
	savedStart := r.reports.getSavedStart(first.GetEpochKey())
	return (savedStart == 0 || savedStart > start) && first.End > r.GetWatermark(first.GetEpochKey()).End
}

func (t *reportTable) getSavedStart(key store.EpochKey) int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.savedStarts[key]
}

// beginSave updates reports, which are about to replace the file. Until markSaved, only a backlog in both versions counts as saved.
func (t *reportTable) beginSave(reports []receivedReport) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	starts := map[store.EpochKey]int64{}
	for i := range reports {
		key := reports[i].Key
		reports[i] = t.byEpoch[key]
		if previous, next := t.savedStarts[key], reports[i].PendingStart; previous != 0 && next != 0 {
			starts[key] = max(previous, next)
		}
	}
	t.savedStarts = starts
}

func (t *reportTable) markSaved(reports []receivedReport) {
	starts := make(map[store.EpochKey]int64, len(reports))
	for _, report := range reports {
		starts[report.Key] = report.PendingStart
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.savedStarts = starts
}

func (t *reportTable) listBacklogs() (reports []receivedReport) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, report := range t.byEpoch {
		if report.PendingStart > 0 {
			reports = append(reports, report)
		}
	}
	return reports
}

// SaveReports keeps the reports of the live epochs in directory, and writes them a last time when ctx ends.
func (r *Replica) SaveReports(ctx context.Context, directory fileutil.Directory) {
	var saved []byte
	for isRunning := true; isRunning; {
		requests := r.waitForSaveRequests(ctx)
		isRunning = ctx.Err() == nil
		reports := r.listLiveReports()
		if len(requests) > 0 { // the local catalog may lack their epochs
			reports = append(reports, r.reports.listBacklogs()...)
		}
		if len(reports) > 0 { // there are none while the catalog is being restored
			r.reports.beginSave(reports)
			saved = r.writeReports(directory, reports, saved)
			r.reports.markSaved(reports)
		}
		for _, request := range requests {
			close(request)
		}
	}
}

// waitForSaveRequests returns all waiting requests, or none after reportSaveInterval or the end of ctx.
func (r *Replica) waitForSaveRequests(ctx context.Context) (requests []chan struct{}) {
	select {
	case request := <-r.saveRequests:
		requests = append(requests, request)
	case <-time.After(reportSaveInterval):
	case <-ctx.Done():
	}
	for {
		select {
		case request := <-r.saveRequests:
			requests = append(requests, request)
		default:
			return requests
		}
	}
}

// writeReports returns the content of the file afterwards, given that before.
func (r *Replica) writeReports(directory fileutil.Directory, reports []receivedReport, saved []byte) []byte {
	data, err := json.Marshal(reports)
	if err == nil && !bytes.Equal(data, saved) {
		err = fileutil.WriteFile(directory, reportsFileName, data)
	}
	if err != nil { // the store and the catalog report a failed disk
		r.cluster.Logger.Debug("cannot save the reports of the agents", "error", err)
		return saved
	}
	return data
}

func (r *Replica) listLiveReports() (reports []receivedReport) {
	state := r.cluster.GetState()
	for _, name := range state.ListHostNames() {
		spans := state.Hosts[name].Spans
		if len(spans) == 0 || spans[len(spans)-1].End != api.OpenEnd {
			continue
		}
		if report, found := r.reports.getReport(ListEpochKeys(name, spans[len(spans)-1:])[0]); found {
			reports = append(reports, report)
		}
	}
	return reports
}
