package collector

import (
	"context"
	"net/http"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/store"
)

const (
	// activityTimeout is how long after its last upload an agent counts as running.
	activityTimeout = 2 * time.Second
	// reorderingLength is how far below the watermark of a running agent segments may still be in flight.
	reorderingLength = int64(5 * time.Second)
)

// epochProgress is what one or several collectors know about the uploads of an epoch.
type epochProgress struct {
	store.Watermark
	Report    *api.AgentReport `json:",omitempty"` // of the latest upload; nil if none came since the collector started
	ReportAge time.Duration    `json:",omitempty"`
}

func (p epochProgress) isActive() bool { return p.Report != nil && p.ReportAge < activityTimeout }

// getPendingStart returns the time from which the agent may still deliver segments.
func (p epochProgress) getPendingStart() int64 {
	start := p.End
	switch {
	case p.isActive() && p.Report.Backlog:
		return 0
	case p.isActive():
		start -= reorderingLength
	}
	if p.Report != nil && p.Report.PendingSegments > 0 {
		start = min(start, p.Report.PendingStart)
	}
	return start
}

// mergeProgress merges others into merged, element by element.
func mergeProgress(merged, others []epochProgress) {
	for i, other := range others[:min(len(others), len(merged))] {
		merged[i].Watermark = merged[i].Merge(other.Watermark)
		if other.Report != nil && (merged[i].Report == nil || other.ReportAge < merged[i].ReportAge) {
			merged[i].Report, merged[i].ReportAge = other.Report, other.ReportAge
		}
	}
}

type progressRequest struct {
	Epochs []store.EpochKey
	// FenceIndex, if not 0, is the catalog index of a fence. The watermarks are then final while it lasts.
	FenceIndex uint64
}

func (n *Node) getLocalProgress(ctx context.Context, request progressRequest) ([]epochProgress, error) {
	if request.FenceIndex != 0 {
		if err := n.WaitForCatalog(ctx, request.FenceIndex); err != nil {
			return nil, err
		}
		// A restart must not lift the fence, or the previous epoch could be acknowledged above its watermark.
		if err := n.catalog.PersistState(); err != nil {
			return nil, err
		}
	}
	progress := make([]epochProgress, len(request.Epochs))
	for i, key := range request.Epochs {
		progress[i].Watermark = n.readWatermark(key, request.FenceIndex)
		if report, found := n.ingest.getReport(key); found {
			progress[i].Report, progress[i].ReportAge = &report.AgentReport, time.Since(report.receivedAt)
		}
	}
	return progress, nil
}

func (n *Node) readWatermark(key store.EpochKey, fenceIndex uint64) store.Watermark {
	if lock := n.ingest.getHostLock(key.Host); fenceIndex != 0 {
		lock.Lock() // waits for the writes in progress
		defer lock.Unlock()
		n.confirmations.recordFencedEnd(key, fenceIndex, n.store.GetWatermark(key).End)
	}
	return n.store.GetWatermark(key)
}

func (n *Node) serveProgress(w http.ResponseWriter, r *http.Request) error {
	return serveJSON(w, r, 16<<20, n.getLocalProgress)
}

// gatherProgress returns the merged progress of request.Epochs, and how many collectors responded.
func (n *Node) gatherProgress(ctx context.Context, members []api.Member, request progressRequest) ([]epochProgress, int) {
	merged := make([]epochProgress, len(request.Epochs))
	responses := callMembers(ctx, n, members, progressPath, request, n.getLocalProgress)
	for _, response := range responses {
		mergeProgress(merged, response)
	}
	return merged, len(responses)
}
