package ingest

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/cluster/placement"
)

const (
	// A write is hedged to a further collector after minHedgeDelay, plus hedgeDelayPerByte for each byte
	// of the uploads in progress.
	minHedgeDelay     = 250 * time.Millisecond
	hedgeDelayPerByte = 10 * time.Nanosecond
	// maxHedgedCopies bounds the extra copies, and so the extra load when every collector is slow.
	maxHedgedCopies  = 2
	replicateTimeout = 10 * time.Second
	// maxTargetBytes bounds the outstanding writes to one collector. Beyond it they go to the next in rank.
	maxTargetBytes = 64 << 20
)

var errSkipped = errors.New("collector is down")

// copySet is the writes of one upload.
type copySet struct {
	*Service
	upload       *copyRequest
	targets      []api.Member
	initialCount int // of the targets that are written to without a delay
	isBatched    bool
	isCommitted  bool
	startedAt    time.Time
	copyCount    atomic.Int32
	spansZones   atomic.Bool // holders are in two zones
	holders      []api.Member
	outcomes     []api.Outcome
	failures     []string
}

type acknowledgement struct {
	outcomes []api.Outcome
	err      error
}

// replicateUpload writes the segments to three collectors and returns once two have synced them; with a tiebreaker, two in different zones.
// The third write continues in the background.
func (s *Service) replicateUpload(ctx context.Context, upload replica.Upload) ([]api.Outcome, error) {
	if len(upload.Segments) == 0 {
		return nil, nil
	}
	acknowledged := make(chan acknowledgement, 1)
	go s.newCopySet(upload).writeCopies(context.WithoutCancel(ctx), acknowledged)
	select {
	case result := <-acknowledged:
		return result.outcomes, result.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *Service) newCopySet(upload replica.Upload) *copySet {
	targets := s.cluster.RankWriteTargets(upload.Segments[0].Header.Host, upload.Segments[0].Start)
	c := &copySet{
		Service: s, upload: newCopyRequest(upload),
		targets: targets[:min(len(targets), placement.CopyCount+maxHedgedCopies)], initialCount: placement.CopyCount,
		startedAt: time.Now(), outcomes: slices.Repeat([]api.Outcome{api.Stored}, len(upload.Segments)),
	}
	// Live segments are small, and those of many agents arrive together.
	c.isBatched = !upload.Report.Backlog && measureUpload(upload) < maxBatchSize
	if len(targets) >= placement.CopyCount && s.cluster.IsDown(targets[placement.CopyCount-1]) {
		c.initialCount = placement.AcknowledgeCount
	}
	return c
}

// writeCopies sends one acknowledgement: the outcomes once the copies are durable, or an error.
func (c *copySet) writeCopies(ctx context.Context, acknowledged chan<- acknowledgement) {
	ctx, cancel := context.WithTimeout(ctx, replicateTimeout)
	defer cancel()
	delay := c.latency.GetDelay(minHedgeDelay) + time.Duration(c.Budget.GetUsedBytes())*hedgeDelayPerByte
	sendRequest := func(target api.Member) ([]api.Outcome, error) {
		return c.writeCopy(ctx, target)
	}
	isAcknowledged := false
	acknowledgeIfDurable := func() {
		if !isAcknowledged && c.isDurable() {
			if isAcknowledged = true; c.needsCommit() {
				c.commitCopies(ctx)
			}
			acknowledged <- acknowledgement{outcomes: slices.Clone(c.outcomes)}
		}
	}
	awaitingZone, endWait := context.WithCancel(ctx)
	defer endWait()
	for result := range hedge.Run(awaitingZone, c.targets, c.initialCount, delay, sendRequest) {
		if result.Err != nil {
			c.failures = append(c.failures, fmt.Sprintf("; %s: %v", result.Target.Address, result.Err))
			continue
		}
		copyCount := c.addCopy(result.Target, result.Value)
		if acknowledgeIfDurable(); isAcknowledged && copyCount >= placement.CopyCount {
			return
		} else if !isAcknowledged && copyCount == placement.AcknowledgeCount {
			go func() {
				if c.cluster.WaitForSoleZone(awaitingZone, result.Target) && !c.spansZones.Load() {
					endWait()
				}
			}()
		}
	}
	if acknowledgeIfDurable(); isAcknowledged { // the third write has failed
		c.commitCopies(context.WithoutCancel(ctx))
	} else if len(c.holders) < placement.AcknowledgeCount {
		acknowledged <- acknowledgement{err: api.Errorf(http.StatusServiceUnavailable,
			"an acknowledgement requires %d collectors, but %d of %d stored the segments%s",
			placement.AcknowledgeCount, len(c.holders), len(c.targets), strings.Join(c.failures, ""))}
	} else {
		acknowledged <- acknowledgement{err: api.Errorf(http.StatusServiceUnavailable,
			"an acknowledgement requires two zones, but only zone %q stored the segments%s", c.holders[0].Zone, strings.Join(c.failures, ""))}
	}
}

// isDurable reports whether the copies so far suffice for an acknowledgement.
func (c *copySet) isDurable() bool {
	return c.spansZones.Load() || len(c.holders) >= placement.AcknowledgeCount && !c.cluster.RequiresOtherZone(c.holders[0])
}

// addCopy records a successful write, and returns the number of copies.
func (c *copySet) addCopy(target api.Member, outcomes []api.Outcome) int32 {
	for i, outcome := range outcomes {
		if outcome != api.Stored {
			c.outcomes[i] = outcome
		}
	}
	c.holders = append(c.holders, target)
	if !target.SharesZone(c.holders[0]) {
		c.spansZones.Store(true)
	}
	copyCount := c.copyCount.Add(1)
	if copyCount <= placement.AcknowledgeCount && !c.cluster.IsSelf(target) &&
		slices.Index(c.targets, target) < c.initialCount {
		c.latency.Observe(time.Since(c.startedAt))
	}
	return copyCount
}

func (c *copySet) writeCopy(ctx context.Context, target api.Member) ([]api.Outcome, error) {
	if c.copyCount.Load() >= placement.AcknowledgeCount && c.cluster.IsDown(target) {
		return nil, errSkipped
	}
	release, err := c.getCopyTarget(target).budget.Reserve(measureUpload(c.upload.Upload), maxTargetBytes)
	if err != nil {
		return nil, err
	}
	defer release()
	var outcomes []api.Outcome
	if c.isBatched {
		outcomes, err = c.writeBatched(ctx, target, c.upload.Upload)
	} else {
		outcomes, err = c.replication.Call(ctx, target, c.upload)
	}
	if err == nil && len(outcomes) != len(c.upload.Segments) {
		err = fmt.Errorf("%d outcomes for %d segments", len(outcomes), len(c.upload.Segments))
	}
	return outcomes, err
}

func measureUpload(upload replica.Upload) (size int64) {
	for i := range upload.Segments {
		size += int64(len(upload.Segments[i].Data))
	}
	return size
}

// storeCopy stores this collector's copy of an upload.
func (s *Service) storeCopy(ctx context.Context, request *copyRequest) ([]api.Outcome, error) {
	results, err := s.storeCopies(ctx, []replica.Upload{request.Upload})
	if err != nil {
		return nil, err
	}
	return results[0].Outcomes, results[0].Err
}

// storeCopies requires uploads to be all live or all backlog.
func (s *Service) storeCopies(ctx context.Context, uploads []replica.Upload) ([]replica.Result, error) {
	if err := s.cluster.CheckPause(); err != nil {
		return nil, err
	}
	if !uploads[0].IsFirst { // otherwise Service.Budget has admitted them
		size := int64(0)
		for _, upload := range uploads {
			size += measureUpload(upload)
		}
		release, err := s.replica.Budget.AdmitRequest(size, uploads[0].Report.Backlog)
		if err != nil {
			return nil, err
		}
		defer release()
	}
	return s.replica.StoreUploads(uploads)
}
