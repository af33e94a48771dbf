package agent

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"

	"kilntrace/internal/agent/spool"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/packets/segment"
)

// resumingUploader keeps two processes from capturing under one epoch, as they would after a machine was cloned, or a spool was
// copied or restored. Before it sends the first new segment of the spool's epoch, it asks the cluster whether that epoch has gone
// on elsewhere. If so, or once a segment conflicts, it sends the remaining segments of that epoch under a fork, which the
// spoolWriter continues.
type resumingUploader struct {
	Uploader
	logger    *slog.Logger
	processID uint64
	recovered segment.Header // the last segment in the spool at the start; zero if there was none

	resuming  chan struct{} // a mutex of isResumed
	isResumed bool
	forkIDs   sync.Map // by the id of each epoch that this process must not continue
}

func newResumingUploader(config Config, recovered segment.Header) *resumingUploader {
	return &resumingUploader{
		Uploader: config.Uploader, logger: config.Logger, processID: rand.Uint64() | 1, recovered: recovered, resuming: make(chan struct{}, 1),
	}
}

// findFork returns the id of the epoch that replaces epochID for this process.
func (u *resumingUploader) findFork(epochID uint64) (forkID uint64, found bool) {
	value, _ := u.forkIDs.Load(epochID)
	forkID, found = value.(uint64)
	return forkID, found
}

// ensureFork is findFork, and chooses a fork if there is none.
func (u *resumingUploader) ensureFork(epochID uint64) uint64 {
	forkID := u.recovered.Epoch // an earlier process may have forked before it had sent its backlog
	if _, isReplaced := u.findFork(forkID); isReplaced || !api.AreForks(epochID, forkID) {
		forkID = api.ForkEpoch(epochID)
	}
	value, existed := u.forkIDs.LoadOrStore(epochID, forkID)
	if !existed {
		u.logger.Warn("continuing under a new epoch, since another process has continued this one; the machine or its spool was copied or restored",
			"epoch", api.FormatEpoch(epochID), "new_epoch", api.FormatEpoch(forkID))
	}
	return value.(uint64)
}

// Upload requires segments in the order of their sequence numbers.
func (u *resumingUploader) Upload(ctx context.Context, epoch api.Epoch, segments [][]byte,
	report api.AgentReport) (outcomes []api.Outcome, err error) {
	outcomes = make([]api.Outcome, len(segments))
	forkIndex := len(segments) // of the first segment that belongs to a fork
	if firstOwn := slices.IndexFunc(segments, u.isOwnSegment); firstOwn >= 0 {
		report.Process = api.Process{ID: u.processID}
		if u.recovered.Host != "" && epoch.ID == u.recovered.Epoch {
			report.Process.Start = u.recovered.Range.End
			if err := u.resumeEpoch(ctx, epoch, report); err != nil {
				return outcomes, err
			}
		}
		if _, isForked := u.findFork(epoch.ID); isForked {
			forkIndex = firstOwn
		}
	}
	if forkIndex > 0 {
		var results []api.Outcome
		results, err = u.Uploader.Upload(ctx, epoch, segments[:forkIndex], report)
		if index := slices.IndexFunc(results, isFromOtherProcess); index >= 0 {
			forkIndex = index
		}
		copy(outcomes[:forkIndex], results)
	}
	if forkIndex < len(segments) {
		results, forkErr := u.uploadAsFork(ctx, epoch, segments[forkIndex:], report)
		copy(outcomes[forkIndex:], results)
		err = cmp.Or(err, forkErr)
	}
	return outcomes, err
}

func isFromOtherProcess(outcome api.Outcome) bool {
	return outcome == api.Superseded || outcome == api.Conflict
}

func (u *resumingUploader) isOwnSegment(encoded []byte) bool {
	header, _, err := spool.ParseRecord(encoded)
	return err == nil && (u.recovered.Host == "" || header.Sequence > u.recovered.Sequence)
}

func (u *resumingUploader) uploadAsFork(ctx context.Context, epoch api.Epoch, segments [][]byte,
	report api.AgentReport) (_ []api.Outcome, err error) {
	epoch.ID = u.ensureFork(epoch.ID)
	forked := make([][]byte, len(segments))
	for i, encoded := range segments {
		if forked[i], err = spool.ReplaceEpoch(encoded, epoch.ID); err != nil {
			return nil, err
		}
	}
	return u.Upload(ctx, epoch, forked, report)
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
		u.ensureFork(epoch.ID)
		err = nil
	}
	u.isResumed = err == nil
	return err
}
