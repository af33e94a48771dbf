package probe

import (
	"context"
	"fmt"
	"time"

	"kilntrace/internal/api"
	"kilntrace/internal/segment"
	"kilntrace/internal/sim/faults/history"
	"kilntrace/internal/timeline"
	"kilntrace/internal/wait"
)

const (
	// repairTimeout is how long a cluster without faults has to restore the copies of a small run.
	repairTimeout = 30 * time.Second
	// auditMargin extends the audit to the segments from before and after the replay.
	auditMargin = int64(10 * time.Minute)
)

// Audit records what collectors store and serve, once every segment has history.CopyCount copies among
// them, or else after repairTimeout. It returns how long it waited.
func (u *User) Audit(ctx context.Context, collectors []string) (time.Duration, error) {
	for start := time.Now(); ; wait.Sleep(ctx, 500*time.Millisecond) {
		elapsed := time.Since(start)
		audits, err := u.readAudits(ctx, collectors)
		if err == nil && history.CountCopies(audits).AreRestored(len(collectors)) || elapsed > repairTimeout || ctx.Err() != nil {
			u.config.Recorder.Record(history.History{Audits: audits})
			return elapsed, err
		}
	}
}

func (u *User) readAudits(ctx context.Context, collectors []string) (audits []history.Audit, err error) {
	for _, collector := range collectors {
		for _, host := range u.config.Fixture.Hosts {
			audit, err := u.readAudit(ctx, collector, host)
			if err != nil {
				return nil, fmt.Errorf("audit host %s on collector %s: %w", host, collector, err)
			}
			audits = append(audits, audit)
		}
	}
	return audits, nil
}

func (u *User) readAudit(ctx context.Context, collector, host string) (history.Audit, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	audit, client := history.Audit{Collector: collector, Host: host}, u.GetClient(collector)
	span := timeline.Range{Start: u.Span.Start - auditMargin, End: u.Span.End + auditMargin}
	var err error
	if audit.Copies, err = identifySegments(client.ReadSegments(ctx, host, span)); err != nil {
		return audit, err
	}
	var window api.EncodedWindow
	ids, err := identifySegments(client.FetchSegments(ctx, api.WindowPath, api.EncodeHostRange(host, span), &window))
	if err != nil {
		return audit, err
	}
	for _, piece := range window.Pieces {
		audit.Pieces = append(audit.Pieces, history.Piece{Range: piece.Range, Segment: ids[piece.Segment]})
	}
	return audit, nil
}

// identifySegments verifies the hashes of the segments of a response, and returns their ids.
func identifySegments(segments [][]byte, responseErr error) (ids []history.SegmentID, err error) {
	for _, data := range segments {
		header, err := segment.ParseHeader(data)
		if err != nil {
			return nil, err
		}
		ids = append(ids, history.GetSegmentID(header))
	}
	return ids, responseErr
}
