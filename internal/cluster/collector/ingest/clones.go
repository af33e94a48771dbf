package ingest

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/store"
	"kilntrace/internal/packets/segment"
)

// A memory clone of a running agent has its epoch and its process id, so only a conflict between their segments shows it. The
// rejected process, like one on a copied spool, then uploads under a fork of the epoch; see api.ForkEpoch and catalog.Dispute.

// recordConflicts makes reads partial where a live process has captured packets, and another's segment is stored instead. If the
// upload is live, that includes the future of the epoch.
func (s *Service) recordConflicts(ctx context.Context, upload api.Upload, segments []replica.Segment, outcomes []api.Outcome) error {
	epoch, process := upload.Epoch, upload.Report.Process
	var rejected []timeline.Range
	for i, outcome := range outcomes {
		if outcome != api.Conflict || segments[i].Header.PacketCount == 0 || process.ID == 0 || segments[i].Start < process.Start {
			continue
		}
		if len(rejected) > 0 || !s.servesPackets(ctx, &segments[i]) { // two processes share only the packets before the snapshot
			rejected = append(rejected, segments[i].Range)
		}
	}
	if len(rejected) == 0 {
		return nil
	}
	rejected = timeline.MergeRanges(rejected)
	if _, err := s.cluster.ProposeCommand(ctx, catalog.Command{Conflict: &catalog.Conflict{Host: epoch.Host, Ranges: rejected}}); err != nil {
		return err
	}
	if upload.Report.Backlog {
		return nil
	}
	return s.proposeDispute(ctx, upload, rejected[0].Start, catalog.Dispute{Owner: epoch.ID, Rival: epoch.ID})
}

// listForkSpans returns the time of next that forks of its epoch own.
func listForkSpans(host catalog.Host, next *replica.Segment) []catalog.Span {
	return slices.DeleteFunc(host.ClipSpans(next.Range), func(span catalog.Span) bool { return !api.AreForks(span.Epoch, next.Epoch) })
}

// isOwnedByForks reports whether every instant of segments belongs to their epoch or to a fork of it, and no takeover is in progress.
func isOwnedByForks(host catalog.Host, segments []replica.Segment) bool {
	return !host.Fenced && !isPartlyForeign(host, segments) &&
		!slices.ContainsFunc(segments, func(next replica.Segment) bool { return host.GetOwnership(next.Epoch, next.Range).Unowned })
}

// recordDisputes makes reads partial where a fork owns the time of stored segments, from the first one with a packet that it lacks.
func (s *Service) recordDisputes(ctx context.Context, upload api.Upload, host catalog.Host, stored []replica.Segment) error {
	rangesByOwner := map[uint64][]timeline.Range{}
	for i := range stored {
		for _, span := range listForkSpans(host, &stored[i]) {
			candidate := catalog.Dispute{Owner: span.Epoch, Rival: upload.Epoch.ID, Ranges: []timeline.Range{span.Range}}
			if !stored[i].Header.Uncovered && len(host.ListUnrecorded(candidate)) > 0 &&
				(len(rangesByOwner[span.Epoch]) > 0 || stored[i].Header.PacketCount > 0 && !s.servesPackets(ctx, &stored[i])) {
				rangesByOwner[span.Epoch] = append(rangesByOwner[span.Epoch], span.Range)
			}
		}
	}
	for owner, ranges := range rangesByOwner {
		if err := s.proposeDispute(ctx, upload, ranges[0].Start, catalog.Dispute{Owner: owner, Rival: upload.Epoch.ID, Ranges: ranges}); err != nil {
			return err
		}
	}
	return nil
}

// proposeDispute commits dispute. After a live upload it includes all that its owner has yet to deliver from start on, so that no read
// is complete before the rival's segment of the same time has arrived.
func (s *Service) proposeDispute(ctx context.Context, upload api.Upload, start int64, dispute catalog.Dispute) error {
	name := upload.Epoch.Host
	if !upload.Report.Backlog {
		progress, _ := s.gatherEpochWatermark(ctx, name, dispute.Owner) // a lower watermark only disputes more
		dispute.Ranges = append(dispute.Ranges, timeline.Range{Start: max(progress.End, start), End: api.OpenEnd})
	}
	_, err := s.cluster.ProposeCommand(ctx, catalog.Command{Dispute: &catalog.DisputeUpdate{Host: name, Dispute: dispute}})
	if err == nil {
		s.cluster.Logger.Warn("two agent processes have captured the same time; a machine or a spool was cloned", "host", name,
			"served_epoch", api.FormatEpoch(dispute.Owner), "other_epoch", api.FormatEpoch(dispute.Rival))
	}
	return err
}

func (s *Service) gatherEpochWatermark(ctx context.Context, host string, epoch uint64) (replica.Progress, error) {
	progress, err := s.gatherWatermarks(ctx, s.cluster.GetState(),
		replica.ProgressRequest{Epochs: []store.EpochKey{{Host: store.HashHost(host), Epoch: epoch}}})
	return progress[0], err
}

// closeDisputes ends each open dispute at the watermark of its rival, once that has been silent for longer than an upload can take.
// It runs until ctx ends.
func (s *Service) closeDisputes(ctx context.Context) {
	for wait.SleepUntilTick(ctx, endCheckInterval) {
		for name, host := range s.cluster.GetState().Hosts {
			for _, dispute := range host.Disputes {
				if !dispute.IsOpen() || dispute.Rival == dispute.Owner || !s.cluster.IsLeader() {
					continue
				}
				progress, err := s.gatherEpochWatermark(ctx, name, dispute.Rival)
				if err == nil && cmp.Or(progress.ReportAge, progress.Uptime) > replicateTimeout {
					dispute.Ranges = nil
					update := catalog.DisputeUpdate{Host: name, Dispute: dispute, End: max(1, progress.End)}
					_, _ = s.cluster.ProposeCommand(ctx, catalog.Command{Dispute: &update}) // after an error, the next iteration tries again
				}
			}
		}
	}
}

// servesPackets reports whether a read returns every packet of rejected. An agent that reverts to a memory snapshot seals the tile
// of that snapshot again, with a part of its packets.
func (s *Service) servesPackets(ctx context.Context, rejected *replica.Segment) bool {
	_, unmatched, err := segment.Decode(rejected.Data)
	if err != nil {
		return false
	}
	window, err := s.ReadWindow(ctx, rejected.Header.Host, rejected.Range)
	if err != nil {
		return false
	}
	served, err := window.ReadFrames()
	for _, frame := range served {
		if len(unmatched) > 0 && frame.Time == unmatched[0].Time && bytes.Equal(frame.Data, unmatched[0].Data) {
			unmatched = unmatched[1:]
		}
	}
	return err == nil && len(unmatched) == 0
}
