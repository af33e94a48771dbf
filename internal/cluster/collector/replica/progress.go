package replica

import (
	"cmp"
	"context"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/membership"
	"kilntrace/internal/cluster/store"
)

const (
	// ActivityTimeout is how long after its last upload an agent counts as running.
	ActivityTimeout = 2 * time.Second
	// reorderingLength is how far below the watermark of a running agent segments may still be in flight.
	reorderingLength = int64(5 * time.Second)
)

// Progress is what one or several collectors know about the uploads of an epoch.
type Progress struct {
	store.Watermark
	Report    *api.AgentReport `json:",omitempty"` // of the latest upload; nil if none is known
	ReportAge time.Duration    `json:",omitempty"`
	// SentEnd is the highest end of the segments that came with Report or before it, or 0 if that is unknown.
	SentEnd int64 `json:",omitempty"`
	// IsRestored says that Report predates a restart of its collector, so it shows the backlog but no running agent.
	IsRestored bool `json:",omitempty"`
	// Delivered is the latest api.AgentReport.Delivered that was not empty.
	Delivered []timeline.Range `json:",omitempty"`
	// PeerEnd is the result of Replica.BoundPeerWatermarks.
	PeerEnd int64 `json:",omitempty"`
	// Uptime is the least time since the restart of a collector that has no current report, or 0 if there is none.
	Uptime time.Duration `json:",omitempty"`
	// ClaimedEnd is the catalog.State.GetEndBeforeRecovery of a collector without a watermark.
	ClaimedEnd int64 `json:",omitempty"`
}

// GetUploadedEnd returns the watermark, or ClaimedEnd if no collector has any trace of the epoch: a recovery has then lost its holders.
func (p Progress) GetUploadedEnd() int64 {
	if p.End == 0 && p.Report == nil {
		return p.ClaimedEnd
	}
	return p.End
}

// BoundSilentWatermark returns the time up to which a silent collector may hold the only copy of acknowledged segments, or 0. Their
// other holder has then left, or has restarted since the last upload, possibly with an old disk.
func (p Progress) BoundSilentWatermark() int64 {
	if p.Report == nil || p.Uptime == 0 || p.Uptime > p.ReportAge {
		return p.PeerEnd
	}
	return max(p.PeerEnd, clipToBacklog(p.SentEnd, p.Report))
}

func clipToBacklog(end int64, report *api.AgentReport) int64 {
	return min(end, cmp.Or(report.PendingStart, end))
}

// GetSentEnd returns the end of the epoch's uploads to this collector, stored or refused, or else the start of an earlier backlog.
func (r *Replica) GetSentEnd(key store.EpochKey) int64 {
	report, _ := r.reports.getReport(key)
	return clipToBacklog(report.SentEnd, &report.AgentReport)
}

// HasCurrentReport reports whether a running collector has received Report.
func (p Progress) HasCurrentReport() bool { return p.Report != nil && !p.IsRestored }

// IsActive reports whether the epoch's agent is running.
func (p Progress) IsActive() bool { return p.HasCurrentReport() && p.ReportAge < ActivityTimeout }

// IsImporting reports whether the epoch is a running import.
func (p Progress) IsImporting() bool {
	return p.IsActive() && p.Report.Backlog && p.Report.PendingStart == 0
}

// GetPendingStart returns the time from which the agent may still deliver segments.
func (p Progress) GetPendingStart() int64 {
	start := p.GetUploadedEnd()
	switch {
	case p.IsImporting(): // its batches have no order
		return 0
	case p.IsActive():
		start -= reorderingLength
	}
	if p.Report != nil && (p.Report.PendingSegments > 0 || p.Report.PendingStart > 0) {
		start = min(start, p.Report.PendingStart)
	}
	return start
}

// GetUnreportedRange returns the time that may be in the agent's spool although Report does not say so: a crash loses the report
// of a backlog of up to reorderingLength.
func (p Progress) GetUnreportedRange() timeline.Range {
	if p.HasCurrentReport() {
		return timeline.Range{}
	}
	return timeline.Range{Start: p.End - reorderingLength - timeline.TileLength, End: p.End}
}

// ListPending returns the parts of span that the agent may still deliver.
func (p Progress) ListPending(span timeline.Range) []timeline.Range {
	span.Start = max(span.Start, p.GetPendingStart())
	return timeline.SubtractRanges([]timeline.Range{span}, p.Delivered)
}

// MergeProgress merges others into merged, element by element.
func MergeProgress(merged, others []Progress) {
	for i, other := range others[:min(len(others), len(merged))] {
		merged[i].Watermark = merged[i].Merge(other.Watermark)
		if other.PeerEnd != 0 { // each collector's bound holds by itself
			merged[i].PeerEnd = min(cmp.Or(merged[i].PeerEnd, api.OpenEnd), other.PeerEnd)
		}
		if other.Uptime != 0 {
			merged[i].Uptime = min(cmp.Or(merged[i].Uptime, other.Uptime), other.Uptime)
		}
		merged[i].ClaimedEnd = max(merged[i].ClaimedEnd, other.ClaimedEnd)
		merged[i].Delivered = slices.Concat(merged[i].Delivered, other.Delivered)
		merged[i].mergeReport(other)
	}
}

// mergeReport keeps the age of the report that arrived last, and also its content unless that is outdated.
func (p *Progress) mergeReport(other Progress) {
	earlier, later := other, *p
	if other.Report != nil && (p.Report == nil || other.ReportAge < p.ReportAge) {
		earlier, later = later, earlier
	}
	p.Report, p.ReportAge, p.IsRestored = later.Report, later.ReportAge, later.IsRestored
	p.SentEnd = max(earlier.SentEnd, later.SentEnd)
	if earlier.Report != nil && isOutdated(later.Report, later.SentEnd, earlier.Report, earlier.SentEnd) {
		p.Report = earlier.Report
	}
}

// ProgressRequest asks for the Progress of each epoch.
type ProgressRequest struct {
	Epochs []store.EpochKey
	// FenceIndex, if not 0, is the catalog index of a fence. The watermarks are then final while it lasts.
	FenceIndex uint64
}

// ListEpochKeys returns the epoch of each span of host.
func ListEpochKeys(host string, spans []catalog.Span) []store.EpochKey {
	keys := make([]store.EpochKey, len(spans))
	for i, span := range spans {
		keys[i] = store.EpochKey{Host: store.HashHost(host), Epoch: span.Epoch}
	}
	return keys
}

// GetProgress answers request for this collector.
func (r *Replica) GetProgress(ctx context.Context, request ProgressRequest) ([]Progress, error) {
	if request.FenceIndex != 0 {
		if err := r.cluster.WaitForCatalog(ctx, request.FenceIndex); err != nil {
			return nil, err
		}
		// A restart must not lift the fence, or the previous epoch could be acknowledged above its watermark.
		if err := r.cluster.PersistState(); err != nil {
			return nil, err
		}
	}
	progress := make([]Progress, len(request.Epochs))
	state := r.cluster.GetState()
	var names map[store.HostKey]string // only after a recovery
	for i, key := range request.Epochs {
		if progress[i].Watermark = r.readWatermark(key, request.FenceIndex); progress[i].End == 0 && len(state.Recoveries) > 0 {
			if names == nil {
				names = IndexHostNames(state)
			}
			progress[i].ClaimedEnd = state.GetEndBeforeRecovery(names[key.Host], key.Epoch)
		}
		progress[i].Delivered = r.reports.getDelivered(key)
		progress[i].PeerEnd = r.BoundPeerWatermarks(key)
		if report, found := r.reports.getReport(key); found {
			progress[i].Report, progress[i].IsRestored = &report.AgentReport, report.isRestored
			progress[i].ReportAge, progress[i].SentEnd = max(0, time.Since(report.ReceivedAt)), report.SentEnd
		}
		if !progress[i].HasCurrentReport() && !r.cluster.IsNew() {
			progress[i].Uptime = time.Since(r.startedAt)
		}
	}
	return progress, nil
}

func (r *Replica) readWatermark(key store.EpochKey, fenceIndex uint64) store.Watermark {
	if fenceIndex != 0 {
		lock := &r.hostLocks[r.getLockIndex(key.Host)]
		lock.Lock() // waits for the writes in progress
		defer lock.Unlock()
		r.Confirmations.recordFencedEnd(key, fenceIndex, r.GetWatermark(key).End)
	}
	return r.GetWatermark(key)
}

// GatherProgress returns the merged progress of request.Epochs on the roster of state, and how many collectors
// responded.
func (r *Replica) GatherProgress(ctx context.Context, state *catalog.State, request ProgressRequest) ([]Progress, int) {
	merged := make([]Progress, len(request.Epochs))
	responses := membership.GatherResponses(ctx, r.cluster, state, r.Progress, request)
	for _, response := range responses {
		MergeProgress(merged, response)
	}
	return merged, len(responses)
}

// GetSilence returns the time since this process stored an upload of the epoch, or api.UnknownSilence.
func (r *Replica) GetSilence(key store.EpochKey) time.Duration {
	if report, found := r.reports.getReport(key); found && !report.isRestored {
		return time.Since(report.ReceivedAt)
	}
	return api.UnknownSilence
}
