package ingest

import (
	"context"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/store"
)

// A zone that is only cut off may have acknowledged segments for the time of a takeover with catalog.Claim.IsUnconfirmed. Each collector
// records those as a catalog.Dispute once it learns of the takeover, from when on it refuses further ones.

// takeoverCheckCount includes a second check, for the writes that were in progress during the first.
const takeoverCheckCount = 2

// disputeTakeovers takes and returns the number of successful checks of each unconfirmed takeover.
func (s *Service) disputeTakeovers(ctx context.Context, previous map[catalog.EpochEnd]int) map[catalog.EpochEnd]int {
	checkCounts := map[catalog.EpochEnd]int{}
	for name, host := range s.cluster.GetState().Hosts {
		for _, end := range host.UnconfirmedEnds {
			if !end.IsTakeover || host.FindRemoved(end.Epoch).Index > end.Index {
				continue
			}
			if checkCounts[end] = previous[end]; checkCounts[end] < takeoverCheckCount && s.disputeTakenTime(ctx, name, host, end) == nil {
				checkCounts[end]++
			}
		}
	}
	return checkCounts
}

// disputeTakenTime disputes the time after end of which another epoch is the owner, and this collector has captured segments.
func (s *Service) disputeTakenTime(ctx context.Context, name string, host catalog.Host, end catalog.EpochEnd) error {
	key := store.EpochKey{Host: store.HashHost(name), Epoch: end.Epoch}
	for _, span := range host.ListRetained(timeline.Range{Start: end.End, End: max(end.End, s.replica.GetWatermark(key).End)}) {
		if span.Epoch == end.Epoch {
			continue
		}
		entries, err := s.replica.Lookup(key.Host, span.Range)
		if err != nil {
			return err
		}
		var stored timeline.Range
		for _, entry := range entries {
			if entry.Epoch == end.Epoch && entry.Flags&store.Uncovered == 0 {
				stored = stored.Hull(entry.Intersect(span.Range))
			}
		}
		dispute := catalog.Dispute{Owner: span.Epoch, Rival: end.Epoch, Ranges: []timeline.Range{stored}}
		if dispute.Ranges = host.ListUnrecorded(dispute); stored.IsEmpty() || len(dispute.Ranges) == 0 {
			continue
		}
		if _, err := s.cluster.ProposeCommand(ctx, catalog.Command{Dispute: &catalog.DisputeUpdate{Host: name, Dispute: dispute}}); err != nil {
			return err
		}
		s.cluster.Logger.Warn("an agent has taken over a host whose previous agent was still uploading to another zone", "host", name,
			"served_epoch", api.FormatEpoch(dispute.Owner), "other_epoch", api.FormatEpoch(dispute.Rival))
	}
	return nil
}
