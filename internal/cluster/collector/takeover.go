package collector

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/placement"
	"kilntrace/internal/cluster/store"
)

// maxClaimAttempts bounds the retries of a claim that concurrent claims invalidate.
const maxClaimAttempts = 3

// ensureClaim returns the host's ownership once every instant of segments belongs either to epoch
// or, for good, to another epoch.
func (n *Node) ensureClaim(ctx context.Context, epoch api.Epoch, segments []parsedSegment) (catalog.Host, error) {
	needsClaim := func(state *catalog.State) bool {
		host := state.Hosts[epoch.Host]
		return slices.ContainsFunc(segments, func(parsed parsedSegment) bool {
			ownership := host.GetOwnership(epoch.ID, parsed.Range)
			return host.Fenced || ownership.Unowned || ownership.Contested
		})
	}
	state := n.catalog.GetState()
	for attempt := 0; needsClaim(state); attempt++ {
		if attempt == maxClaimAttempts {
			return catalog.Host{}, api.Errorf(http.StatusServiceUnavailable, "several epochs are claiming host %q at once", epoch.Host)
		}
		// The parallel batches of one agent share a claim, instead of invalidating each other's.
		_, err, _ := n.ingest.claims.Do(fmt.Sprint(epoch), func() (any, error) {
			ctx := context.WithoutCancel(ctx) // each step has a timeout
			state, err := n.syncState(ctx)
			if err != nil || !needsClaim(state) {
				return nil, err
			}
			return nil, n.claimRange(ctx, state, epoch)
		})
		if err != nil {
			return catalog.Host{}, fmt.Errorf("register epoch %016x of host %q: %w", epoch.ID, epoch.Host, err)
		}
		state = n.catalog.GetState()
	}
	return state.Hosts[epoch.Host], nil
}

// claimRange proposes a claim for epoch, after a fence if it takes time from another epoch.
// catalog.Host describes the protocol.
func (n *Node) claimRange(ctx context.Context, state *catalog.State, epoch api.Epoch) error {
	claim, isTakeover, err := n.prepareClaim(ctx, state, epoch)
	if err == nil && isTakeover && !state.Hosts[epoch.Host].Fenced {
		if state, err = n.proposeCommand(ctx, catalog.Command{Fence: &catalog.Fence{Host: epoch.Host, Version: claim.Version}}); err != nil {
			return err
		}
		if !state.Hosts[epoch.Host].Fenced {
			return nil // another claim came first, and the caller starts again
		}
		claim, _, err = n.prepareClaim(ctx, state, epoch)
	}
	if err != nil {
		return err
	}
	if _, err = n.proposeCommand(ctx, catalog.Command{Claim: &claim}); err == nil {
		n.logger.Info("registered epoch", "host", epoch.Host, "epoch", fmt.Sprintf("%016x", epoch.ID),
			"start", time.Unix(0, epoch.Start).UTC(), "takeover", isTakeover)
	}
	return err
}

// prepareClaim collects the watermarks of the epochs that own part of epoch's range.
func (n *Node) prepareClaim(ctx context.Context, state *catalog.State, epoch api.Epoch) (claim catalog.Claim, isTakeover bool, err error) {
	host := state.Hosts[epoch.Host]
	claim = catalog.Claim{Epoch: epoch, Version: host.Version, Watermarks: map[uint64]int64{}}
	contested := host.ListContested(epoch)
	if len(contested) == 0 {
		return claim, false, nil
	}
	request := progressRequest{Epochs: listEpochKeys(epoch.Host, contested)}
	if host.Fenced {
		request.FenceIndex = host.Version
	}
	progress, responseCount := n.gatherProgress(ctx, state.Roster.Members, request)
	for i, span := range contested {
		claim.Watermarks[span.Epoch] = progress[i].End
		if progress[i].End >= span.End {
			continue
		}
		isTakeover = true
		if progress[i].isActive() {
			return claim, true, api.Errorf(http.StatusConflict, "another agent (epoch %016x) is uploading as this host", span.Epoch)
		}
	}
	if silentCount := len(state.Roster.Members) - responseCount; isTakeover && silentCount >= placement.AcknowledgeCount {
		return claim, true, api.Errorf(http.StatusServiceUnavailable,
			"%d unreachable collectors may hold later segments of the host's previous epoch", silentCount)
	}
	return claim, isTakeover, nil
}

// listEpochKeys returns the epoch of each span.
func listEpochKeys(host string, spans []catalog.Span) []store.EpochKey {
	keys := make([]store.EpochKey, len(spans))
	for i, span := range spans {
		keys[i] = store.EpochKey{Host: store.HashHost(host), Epoch: span.Epoch}
	}
	return keys
}

// ListRepeatedRanges returns the time in span that the clock of a selected host passed twice. Reads return
// only the packets of the first pass, so an answer about that time is partial.
func (n *Node) ListRepeatedRanges(span timeline.Range, isSelected func(host string) bool) (missing []timeline.Missing) {
	for name, host := range n.catalog.GetState().Hosts {
		for _, repeated := range host.Repeated {
			if repeated.Overlaps(span) && isSelected(name) {
				missing = append(missing, timeline.Missing{Host: name, Range: repeated.Intersect(span), Reason: timeline.NotCaptured})
			}
		}
	}
	return missing
}
