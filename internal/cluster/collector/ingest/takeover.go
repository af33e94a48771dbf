package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/replica"
)

// maxClaimAttempts bounds the retries of a claim that concurrent claims invalidate.
const maxClaimAttempts = 3

// activeEpochError refuses a claim that would take time from an epoch that is uploading.
type activeEpochError struct {
	error
	start     int64 // of that time
	spanStart int64 // of the contested span that includes it
}

func (e activeEpochError) Unwrap() error { return e.error }

// ensureClaim returns the host's ownership once every instant of segments that the upload may claim belongs either to
// its epoch or, until its removal or expiry, to another epoch.
func (s *Service) ensureClaim(ctx context.Context, upload api.Upload, segments []replica.Segment) (catalog.Host, error) {
	epoch := upload.Epoch
	// An import may follow the removal or the expiry of its range. A live epoch loses time only after a fence.
	if epoch.End != api.OpenEnd {
		if err := s.cluster.SyncShared(ctx); err != nil {
			return catalog.Host{}, err
		}
	}
	for attempt, renewalCount := 0, 0; ; attempt++ {
		state := s.cluster.GetState()
		claim, err := s.planClaim(state, upload, segments)
		if claim == nil {
			return state.Hosts[epoch.Host], err
		}
		if err := s.CheckRestored(true); err != nil { // a claim before the restore would take the time that its agent cannot deliver
			return catalog.Host{}, err
		}
		if attempt == 0 { // each expired range takes one claim
			renewalCount = len(listExpiredRanges(state.Hosts[epoch.Host], segments, epoch.Range()))
		}
		if attempt == maxClaimAttempts+renewalCount {
			return catalog.Host{},
				api.Errorf(http.StatusServiceUnavailable, "several epochs are claiming host %q at once", epoch.Host)
		}
		// The parallel batches of one agent share a claim, instead of invalidating each other's.
		_, err, _ = s.claims.Do(fmt.Sprint(claim.Epoch, claim.StartIndex, upload.Report.NeedsSpace), func() (any, error) {
			ctx := context.WithoutCancel(ctx) // each step has a timeout
			state, err := s.cluster.SyncState(ctx)
			if err != nil {
				return nil, err
			}
			claim, _ := s.planClaim(state, upload, segments) // the next attempt returns the error
			if claim == nil {
				return nil, nil
			}
			if isRemoved, err := s.attributeRemoval(ctx, state, epoch); isRemoved || err != nil {
				return nil, err
			}
			err = s.claimRange(ctx, state, *claim)
			// The earlier time can be decided now. The agent then stores or archives it, which frees its spool for a takeover.
			if active, found := errors.AsType[activeEpochError](err); found && upload.Report.NeedsSpace &&
				active.start > claim.Epoch.Start && active.start >= segments[len(segments)-1].End {
				claim.Epoch.End = active.start
				err = s.claimRange(ctx, state, *claim)
			}
			return nil, err
		})
		if err != nil {
			return catalog.Host{}, fmt.Errorf("register epoch %016x of host %q: %w", epoch.ID, epoch.Host, err)
		}
	}
}

// ensurePastClaim is ensureClaim, except that an import does not wait for a running agent to pass its future end. It then claims
// only the time before the segments that the agent may have in flight. The second result has the claimed range.
func (s *Service) ensurePastClaim(ctx context.Context, upload api.Upload, segments []replica.Segment) (catalog.Host, api.Epoch, error) {
	host, err := s.ensureClaim(ctx, upload, segments)
	if active, isActive := errors.AsType[activeEpochError](err); isActive && s.isFutureOfLiveEpoch(upload.Epoch, active.start) {
		upload.Epoch.End = max(active.spanStart, active.start-int64(api.MaxImportLead))
		if !slices.ContainsFunc(segments, func(next replica.Segment) bool { return next.Start < upload.Epoch.End }) {
			return s.cluster.GetState().Hosts[upload.Epoch.Host], upload.Epoch, nil
		}
		host, err = s.ensureClaim(ctx, upload, segments)
	}
	return host, upload.Epoch, err
}

// attributeRemoval records the removal of a live epoch before the upgrade, if that has no record. The epoch has then stored
// segments, but no span. Its agent resends acknowledged segments after a restart, which would claim their time again.
func (s *Service) attributeRemoval(ctx context.Context, state *catalog.State, epoch api.Epoch) (isRemoved bool, err error) {
	host := state.Hosts[epoch.Host]
	if epoch.End != api.OpenEnd || len(host.ListUnattributedRemovals(epoch.ID, epoch.Range())) == 0 {
		return false, nil
	}
	progress, err := s.gatherWatermarks(ctx, state,
		replica.ProgressRequest{Epochs: replica.ListEpochKeys(epoch.Host, []catalog.Span{{Epoch: epoch.ID}})})
	if err != nil || progress[0].End <= epoch.Start {
		return false, err
	}
	removed := host.ListUnattributedRemovals(epoch.ID, timeline.Range{Start: epoch.Start, End: progress[0].End})
	if len(removed) == 0 {
		return false, nil
	}
	_, err = s.cluster.ProposeCommand(ctx, catalog.Command{Claim: &catalog.Claim{Epoch: epoch, Version: host.Version, Removed: removed}})
	return true, err
}

// isFutureOfLiveEpoch reports whether epoch is an import's range that ends over api.MaxImportLead from now, and an open span
// includes contestedStart.
func (s *Service) isFutureOfLiveEpoch(epoch api.Epoch, contestedStart int64) bool {
	spans := s.cluster.GetState().Hosts[epoch.Host].ClipSpans(timeline.Range{Start: contestedStart, End: api.OpenEnd})
	return epoch.IsFutureImport(s.cluster.GetTime()) &&
		len(spans) == 1 && spans[0].Start == contestedStart && spans[0].End == api.OpenEnd
}

// isPartlyForeign reports whether an epoch that is no fork of theirs owns some time of segments.
func isPartlyForeign(host catalog.Host, segments []replica.Segment) bool {
	return slices.ContainsFunc(segments, func(next replica.Segment) bool {
		return slices.ContainsFunc(host.ClipSpans(next.Range), func(span catalog.Span) bool {
			return span.Epoch != next.Epoch && !api.AreForks(span.Epoch, next.Epoch)
		})
	})
}

// planClaim returns the next claim that segments need, without its version and watermarks, or nil.
func (s *Service) planClaim(state *catalog.State, upload api.Upload, segments []replica.Segment) (*catalog.Claim, error) {
	epoch, host, startIndex := upload.Epoch, state.Hosts[upload.Epoch.Host], upload.Report.StartIndex
	if startIndex != 0 && startIndex < host.FindRemoved(epoch.ID).Index {
		return nil, input.Errorf("epoch %016x of host %q was removed after this import began", epoch.ID, epoch.Host)
	}
	if startIndex > state.Index {
		startIndex = 0
	}
	var skipped []timeline.Range
	if epoch.End == api.OpenEnd && s.IsRestorationPending(state) { // no backup has named the time that is lost yet
		skipped = host.ListUnowned(timeline.Range{Start: epoch.Start, End: getPendingStart(upload, segments)})
	}
	for _, claimable := range timeline.SubtractRanges(listClaimable(host, upload, segments), skipped) {
		epoch.Start, epoch.End = claimable.Start, claimable.End
		claim := &catalog.Claim{
			Epoch: epoch, StartIndex: startIndex, Skipped: skipped, Renewal: s.planRenewal(state, upload.Epoch, segments, claimable),
		}
		if claim.Renewal != nil {
			claim.Renewal.Range = claim.Renewal.Intersect(claimable)
			if upload.Epoch.End != api.OpenEnd {
				return claim, nil
			}
			if !host.GetOwnership(epoch.ID, claim.Renewal.Range).Expired {
				claim.Renewal = nil
			}
		}
		for i := range segments {
			needed := segments[i].Intersect(claimable)
			if ownership := host.GetOwnership(epoch.ID, needed); !needed.IsEmpty() &&
				(ownership.Unowned || ownership.Contested || host.Fenced || startIndex > host.ImportIndex) {
				return claim, nil
			}
		}
		if claim.Renewal != nil { // a claim of the open range would contest a successor
			claim.Epoch.Start, claim.Epoch.End = claim.Renewal.Start, claim.Renewal.End
			return claim, nil
		}
	}
	return nil, nil
}

// listClaimable returns the parts of its epoch's range that an upload may claim. A live epoch never regains the time that
// was removed from it. It takes that of another removed epoch only as it delivers it, since its agent may have given up
// its segments there.
func listClaimable(host catalog.Host, upload api.Upload, segments []replica.Segment) []timeline.Range {
	claimable := []timeline.Range{upload.Epoch.Range()}
	if upload.Epoch.End != api.OpenEnd {
		return claimable
	}
	claimable = timeline.SubtractRanges(claimable, listUndeliverable(host, upload, segments))
	if len(host.Removed) == 0 {
		return claimable
	}
	for _, removed := range host.Removed {
		claimable = timeline.SubtractRanges(claimable, removed.Ranges)
	}
	for i := range segments {
		delivered := segments[i].Range
		if !upload.Report.Backlog { // the agent has sent nothing later
			delivered.End = api.OpenEnd
		}
		if !segments[i].Header.Uncovered {
			claimable = append(claimable, delivered)
		}
	}
	return timeline.SubtractRanges(claimable, host.FindRemoved(upload.Epoch.ID).Ranges)
}

// getPendingStart returns the start of the earliest unacknowledged segment of a live agent.
func getPendingStart(upload api.Upload, segments []replica.Segment) int64 {
	pendingStart := cmp.Or(upload.Report.PendingStart, api.OpenEnd)
	for i := range segments {
		pendingStart = min(pendingStart, segments[i].Start)
	}
	return pendingStart
}

// listUndeliverable returns the time of bounded, contested spans, and of catalog.Host.Unarchived, that precedes every unacknowledged
// segment of a live agent. The agent cannot fill it, whereas an import may.
func listUndeliverable(host catalog.Host, upload api.Upload, segments []replica.Segment) (ranges []timeline.Range) {
	pendingStart := getPendingStart(upload, segments)
	ranges = timeline.SubtractRanges(host.Unarchived, []timeline.Range{{Start: pendingStart, End: api.OpenEnd}})
	for _, span := range host.ListContested(upload.Epoch) {
		if span.End != api.OpenEnd && span.Start < pendingStart {
			ranges = append(ranges, timeline.Range{Start: span.Start, End: min(span.End, pendingStart)})
		}
	}
	return ranges
}

// listExpiredRanges returns the merged ranges in span of the covered segments that have expired time there.
func listExpiredRanges(host catalog.Host, segments []replica.Segment, span timeline.Range) (ranges []timeline.Range) {
	for i := range segments {
		if part := segments[i].Intersect(span); !segments[i].Header.Uncovered && !part.IsEmpty() && host.GetOwnership(segments[i].Epoch, part).Expired {
			ranges = append(ranges, part)
		}
	}
	return timeline.MergeRanges(ranges)
}

// planRenewal returns the next renewal that segments need in claimable, or nil. An import renews its whole range in each renewal period,
// since it may repeat an earlier import that is about to expire. A live agent renews only a segment that has expired,
// and no downtime, which would hide that another epoch's packets were deleted there.
func (s *Service) planRenewal(state *catalog.State, epoch api.Epoch, segments []replica.Segment, claimable timeline.Range) *catalog.Renewal {
	host, now := state.Hosts[epoch.Host], int64(segments[0].ReceivedAt)
	var renewed timeline.Range
	if expired := listExpiredRanges(host, segments, claimable); len(expired) > 0 {
		renewed = expired[0]
	}
	if last := host.FindRenewal(epoch.ID); epoch.End != api.OpenEnd &&
		(!renewed.IsEmpty() || s.replica.NeedsRenewal(last.ReceivedAt, now) || last.Intersect(epoch.Range()) != epoch.Range()) {
		renewed = epoch.Range()
	}
	if renewed.IsEmpty() {
		return nil
	}
	return &catalog.Renewal{Range: renewed, Epoch: epoch.ID, ReceivedAt: max(now, s.cluster.GetReceiptTime())}
}

// claimRange completes and proposes a result of planClaim, after a fence if it takes time from another epoch.
// catalog.Host describes the protocol.
func (s *Service) claimRange(ctx context.Context, state *catalog.State, planned catalog.Claim) error {
	epoch := planned.Epoch
	claim, isTakeover, err := s.prepareClaim(ctx, state, epoch)
	if err == nil && isTakeover && !state.Hosts[epoch.Host].Fenced {
		state, err = s.cluster.ProposeCommand(ctx,
			catalog.Command{Fence: &catalog.Fence{Host: epoch.Host, Version: claim.Version}})
		if err != nil {
			return err
		}
		if !state.Hosts[epoch.Host].Fenced {
			return nil // another claim came first, and the caller starts again
		}
		claim, _, err = s.prepareClaim(ctx, state, epoch)
	}
	if err != nil {
		return err
	}
	claim.Renewal, claim.StartIndex, claim.Skipped = planned.Renewal, planned.StartIndex, planned.Skipped
	if _, err = s.cluster.ProposeCommand(ctx, catalog.Command{Claim: &claim}); err == nil {
		s.cluster.Logger.Info("registered epoch", "host", epoch.Host, "epoch", fmt.Sprintf("%016x", epoch.ID),
			"start", time.Unix(0, epoch.Start).UTC(), "takeover", isTakeover)
	}
	return err
}

// prepareClaim collects the watermarks of the epochs that own part of epoch's range.
func (s *Service) prepareClaim(ctx context.Context, state *catalog.State,
	epoch api.Epoch) (claim catalog.Claim, isTakeover bool, err error) {
	host := state.Hosts[epoch.Host]
	claim = catalog.Claim{Epoch: epoch, Version: host.Version, Watermarks: map[uint64]int64{}}
	contested := host.ListContested(epoch)
	if len(contested) == 0 {
		return claim, false, nil
	}
	request := replica.ProgressRequest{Epochs: replica.ListEpochKeys(epoch.Host, contested)}
	if host.Fenced {
		request.FenceIndex = host.Version
	}
	progress, gatherErr := s.gatherWatermarks(ctx, state, request)
	for i, span := range contested {
		claim.Watermarks[span.Epoch] = progress[i].End
		if progress[i].End >= span.End {
			continue
		}
		isTakeover = true
		if progress[i].IsActive() {
			return claim, true, activeEpochError{
				api.Errorf(http.StatusConflict, "another agent (epoch %016x) is uploading as this host", span.Epoch),
				max(span.Start, progress[i].End), span.Start,
			}
		}
	}
	if isTakeover && gatherErr != nil {
		return claim, true, gatherErr
	}
	return claim, isTakeover, nil
}
