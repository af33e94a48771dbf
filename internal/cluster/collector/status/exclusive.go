package status

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
)

const (
	// comparisonTimeout ends HasExclusiveTime well before the timeouts of its HTTP request.
	comparisonTimeout = 20 * time.Second
	// scansPerWindow divides the longest window of a status, so that a slow disk lists each part within the timeout of a call.
	scansPerWindow  = 8
	maxScanAttempts = 3
)

// HasExclusiveTime reports whether member stores readable time that none of others does. It returns an error if it finds
// none, but cannot compare all time.
func (r *Reporter) HasExclusiveTime(ctx context.Context, state *catalog.State, member api.Member, others []api.Member) (bool, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, comparisonTimeout, fmt.Errorf("the comparison of the indexes takes over %s", comparisonTimeout))
	defer cancel()
	hosts := r.gatherHostProgress(ctx, state, state.ListHostNames())
	for window := range splitUploaded(state, hosts, timeline.Range{End: timeline.MaxTime}, getWindowLimit(len(state.Hosts))/scansPerWindow) {
		inventories, err := r.collectBothInventories(ctx, state, [2][]api.Member{{member}, others}, window)
		if err != nil {
			return false, err
		}
		for class, ranges := range inventories[0].ranges {
			if slices.ContainsFunc(timeline.SubtractRanges(ranges, inventories[1].ranges[class]), window.Overlaps) {
				return true, nil
			}
		}
	}
	return false, nil
}

// collectBothInventories returns the inventory of each group in window, or an error unless every member responds.
func (r *Reporter) collectBothInventories(ctx context.Context, state *catalog.State, groups [2][]api.Member,
	window timeline.Range) (inventories [2]inventory, err error) {
	for range maxScanAttempts {
		var scans sync.WaitGroup
		for i, members := range groups {
			subset := *state
			subset.Roster.Members = members
			scans.Go(func() { inventories[i] = r.collectInventory(ctx, &subset, window) })
		}
		if scans.Wait(); inventories[0].silentCount+inventories[1].silentCount == 0 {
			return inventories, nil
		} else if !wait.Sleep(ctx, repairPollInterval) {
			return inventories, context.Cause(ctx)
		}
	}
	return inventories, fmt.Errorf("%d of the collectors did not list their segments", inventories[0].silentCount+inventories[1].silentCount)
}
