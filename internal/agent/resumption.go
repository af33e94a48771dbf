package agent

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/packets/segment"
)

// resumingUploader keeps two processes from capturing under one epoch, as they would after a spool was copied or restored.
// Before it sends the first new segment of the spool's epoch, it asks the cluster whether that epoch has gone on elsewhere.
// If so, its new segments of that epoch are rejected, and the spoolWriter starts another.
type resumingUploader struct {
	Uploader
	processID uint64
	recovered segment.Header // the last segment in the spool at the start; zero if there was none

	resuming   chan struct{} // a mutex of isResumed
	isResumed  bool
	superseded atomic.Pointer[uint64] // the id of the epoch that this process must not continue
}

func newResumingUploader(uploader Uploader, recovered segment.Header) *resumingUploader {
	return &resumingUploader{Uploader: uploader, processID: rand.Uint64() | 1, recovered: recovered, resuming: make(chan struct{}, 1)}
}

func (u *resumingUploader) isSuperseded(epochID uint64) bool {
	superseded := u.superseded.Load()
	return superseded != nil && *superseded == epochID
}

// Upload requires segments in the order of their sequence numbers.
func (u *resumingUploader) Upload(ctx context.Context, epoch api.Epoch, segments [][]byte,
	report api.AgentReport) ([]api.Outcome, error) {
	firstOwn := slices.IndexFunc(segments, func(encoded []byte) bool {
		header, err := segment.ParseHeader(encoded)
		return err == nil && (u.recovered.Host == "" || header.Sequence > u.recovered.Sequence)
	})
	if firstOwn < 0 {
		return u.Uploader.Upload(ctx, epoch, segments, report)
	}
	report.Process.ID = u.processID
	if u.recovered.Host != "" && epoch.ID == u.recovered.Epoch {
		report.Process.Start = u.recovered.Range.End
		if err := u.resumeEpoch(ctx, epoch, report); err != nil {
			return make([]api.Outcome, len(segments)), err
		}
	}
	if u.isSuperseded(epoch.ID) {
		var outcomes []api.Outcome
		var err error
		if firstOwn > 0 {
			outcomes, err = u.Uploader.Upload(ctx, epoch, segments[:firstOwn], report)
		}
		return append(outcomes, slices.Repeat([]api.Outcome{api.Superseded}, len(segments)-firstOwn)...), err
	}
	outcomes, err := u.Uploader.Upload(ctx, epoch, segments, report)
	if own := outcomes[firstOwn:]; slices.Contains(own, api.Superseded) || slices.Contains(own, api.Conflict) {
		u.superseded.Store(&epoch.ID)
	}
	return outcomes, err
}

// resumeEpoch returns nil once the cluster has decided whether this process may continue epoch.
func (u *resumingUploader) resumeEpoch(ctx context.Context, epoch api.Epoch, report api.AgentReport) error {
	select {
	case u.resuming <- struct{}{}: // a second request would find the segments that follow the first
		defer func() { <-u.resuming }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if u.isResumed {
		return nil
	}
	_, err := u.Uploader.Upload(ctx, epoch, nil, report)
	if api.GetStatusCode(err) == http.StatusGone {
		u.superseded.Store(&epoch.ID)
		err = nil
	}
	u.isResumed = err == nil
	return err
}
