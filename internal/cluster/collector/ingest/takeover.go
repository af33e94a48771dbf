package ingest

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/placement"
)

// maxClaimAttempts bounds the retries of a claim that concurrent claims invalidate.
const maxClaimAttempts = 3

// ensureClaim returns the host's ownership once every instant of segments belongs either to epoch
// or, until its removal or expiry, to another epoch.
func (s *Service) ensureClaim(ctx context.Context, epoch api.Epoch, segments []replica.Segment) (catalog.Host, error) {
	state := s.cluster.GetState()
	if epoch.End != api.OpenEnd && isPartlyForeign(state.Hosts[epoch.Host], segments) {
		var err error
		// The other epoch may just have been removed for this import.
		if state, err = s.cluster.SyncState(ctx); err != nil {
			return catalog.Host{}, err
		}
	}
	for attempt := 0; s.needsClaim(state, epoch, segments); attempt++ {
		if attempt == maxClaimAttempts {
			return catalog.Host{},
				api.Errorf(http.StatusServiceUnavailable, "several epochs are claiming host %q at once", epoch.Host)
		}
		// The parallel batches of one agent share a claim, instead of invalidating each other's.
		_, err, _ := s.claims.Do(fmt.Sprint(epoch), func() (any, error) {
			ctx := context.WithoutCancel(ctx) // each step has a timeout
			state, err := s.cluster.SyncState(ctx)
			if err != nil || !s.needsClaim(state, epoch, segments) {
				return nil, err
			}
			return nil, s.claimRange(ctx, state, epoch, s.planRenewal(state, epoch, segments))
		})
		if err != nil {
			return catalog.Host{}, fmt.Errorf("register epoch %016x of host %q: %w", epoch.ID, epoch.Host, err)
		}
		state = s.cluster.GetState()
	}
	return state.Hosts[epoch.Host], nil
}

// isPartlyForeign reports whether another epoch owns some time of segments.
func isPartlyForeign(host catalog.Host, segments []replica.Segment) bool {
	return slices.ContainsFunc(segments, func(next replica.Segment) bool {
		return slices.ContainsFunc(host.ClipSpans(next.Range), func(span catalog.Span) bool {
			return span.Epoch != next.Epoch
		})
	})
}

func (s *Service) needsClaim(state *catalog.State, epoch api.Epoch, segments []replica.Segment) bool {
	host := state.Hosts[epoch.Host]
	for i := range segments {
		if ownership := host.GetOwnership(epoch.ID, segments[i].Range); ownership.Unowned || ownership.Contested {
			return true
		}
	}
	return host.Fenced || s.planRenewal(state, epoch, segments) != nil
}

// planRenewal returns the renewal that segments need, or nil. An import renews its whole range in each renewal period,
// since it may repeat an earlier import that is about to expire. A live agent renews only a segment that has expired.
func (s *Service) planRenewal(state *catalog.State, epoch api.Epoch, segments []replica.Segment) *catalog.Renewal {
	host, now := state.Hosts[epoch.Host], int64(segments[0].ReceivedAt)
	var renewed timeline.Range
	for i := range segments {
		if host.GetOwnership(epoch.ID, segments[i].Range).Expired {
			renewed = renewed.Hull(segments[i].Range)
		}
	}
	if epoch.End != api.OpenEnd &&
		(!renewed.IsEmpty() || s.replica.NeedsRenewal(host.FindRenewal(epoch.ID).ReceivedAt, now)) {
		renewed = epoch.Range()
	}
	if renewed.IsEmpty() || !state.IsUpgraded() {
		return nil
	}
	return &catalog.Renewal{Range: renewed, Epoch: epoch.ID, ReceivedAt: max(now, s.cluster.GetReceiptTime())}
}

// claimRange proposes a claim for epoch, after a fence if it takes time from another epoch.
// catalog.Host describes the protocol.
func (s *Service) claimRange(ctx context.Context, state *catalog.State, epoch api.Epoch,
	renewal *catalog.Renewal) error {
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
	claim.Renewal = renewal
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
	progress, responseCount := s.replica.GatherProgress(ctx, state, request)
	for i, span := range contested {
		claim.Watermarks[span.Epoch] = progress[i].End
		if progress[i].End >= span.End {
			continue
		}
		isTakeover = true
		if progress[i].IsActive() {
			return claim, true,
				api.Errorf(http.StatusConflict, "another agent (epoch %016x) is uploading as this host", span.Epoch)
		}
	}
	silentCount := len(state.Roster.Members) - responseCount
	if isTakeover && silentCount >= placement.AcknowledgeCount {
		return claim, true, api.Errorf(http.StatusServiceUnavailable,
			"%d unreachable collectors may hold later segments of the host's previous epoch", silentCount)
	}
	return claim, isTakeover, nil
}
