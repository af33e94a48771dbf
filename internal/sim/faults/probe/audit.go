package probe

import (
	"context"
	"fmt"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/packets/segment"
	"kilntrace/internal/sim/faults/history"
)

const (
	// repairTimeout is how long a cluster without faults has to restore the copies of a small run.
	repairTimeout = 30 * time.Second
	// auditMargin extends the audit to the segments from before and after the replay.
	auditMargin = int64(10 * time.Minute)
)

// WaitForCopies waits until collectors hold history.CopyCount copies of each of their segments that
// starts before end, or else for repairTimeout.
func (u *User) WaitForCopies(ctx context.Context, collectors []string, end int64) {
	u.waitForCopiesIn(ctx, collectors, timeline.Range{Start: u.Span.Start - auditMargin, End: end})
}

func (u *User) waitForCopiesIn(ctx context.Context, collectors []string, span timeline.Range) {
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	for !u.areCopiesRestored(ctx, collectors, span) && wait.Sleep(ctx, 400*time.Millisecond) {
	}
}

func (u *User) areCopiesRestored(ctx context.Context, collectors []string, span timeline.Range) bool {
	for _, host := range u.config.Fixture.Hosts {
		var audits []history.Audit
		for _, collector := range collectors {
			ids, err := identifySegments(u.GetClient(collector).ReadSegments(ctx, host, span))
			if err != nil {
				return false
			}
			audits = append(audits, history.Audit{Collector: collector, Copies: ids})
		}
		if !history.CountCopies(audits).AreRestored(len(collectors)) {
			return false
		}
	}
	return true
}

// Audit waits for repair, and records what each of collectors stores and serves.
func (u *User) Audit(ctx context.Context, collectors []string) error {
	u.WaitForCopies(ctx, collectors, u.Span.End+auditMargin)
	for _, collector := range collectors {
		if err := u.recordHoldList(ctx, collector); err != nil {
			return fmt.Errorf("list the holds of collector %s: %w", collector, err)
		}
		for _, host := range u.config.Fixture.Hosts {
			audit, err := u.readAudit(ctx, collector, host)
			if err != nil {
				return fmt.Errorf("audit host %s on collector %s: %w", host, collector, err)
			}
			u.config.Recorder.Record(history.History{Audits: []history.Audit{audit}})
		}
	}
	return nil
}

func (u *User) readAudit(ctx context.Context, collector, host string) (history.Audit, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	audit := history.Audit{Collector: collector, Host: host}
	client := u.GetClient(collector)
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
	audit.Missing = window.Missing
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
