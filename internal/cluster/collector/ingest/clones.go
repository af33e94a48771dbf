package ingest

import (
	"context"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/store"
)

// A memory clone of a running agent has its epoch and its process id, so only a conflict between their segments shows it.

// recordConflicts makes reads partial where a live process has captured packets, and another's segment is stored instead.
func (s *Service) recordConflicts(ctx context.Context, upload api.Upload, segments []replica.Segment, outcomes []api.Outcome) error {
	epoch, process := upload.Epoch, upload.Report.Process
	var rejected []timeline.Range
	for i, outcome := range outcomes {
		if outcome == api.Conflict && segments[i].Header.PacketCount > 0 && process.ID != 0 && segments[i].Start >= process.Start {
			rejected = append(rejected, segments[i].Range)
		}
	}
	if len(rejected) == 0 || !s.cluster.GetState().HasCurrentProtocol() {
		return nil
	}
	rejected = timeline.MergeRanges(rejected)
	state, err := s.cluster.ProposeCommand(ctx, catalog.Command{Conflict: &catalog.Conflict{Host: epoch.Host, Ranges: rejected}})
	if err != nil {
		return err
	}
	s.cluster.Logger.Warn("two agent processes have captured the same time under one epoch; a machine or a spool was cloned",
		"host", epoch.Host, "epoch", api.FormatEpoch(epoch.ID))
	span := timeline.Range{Start: rejected[0].Start, End: rejected[len(rejected)-1].End}
	if !s.isIdleAtWatermark(ctx, state, epoch, span) {
		return nil
	}
	// The sender leaves the epoch after a conflict. A writer with another id makes the idle process leave it too, and yield to the sender.
	writer := catalog.Writer{Epoch: epoch.ID, Process: api.Process{ID: ^process.ID, Start: span.End}}
	_, err = s.cluster.ProposeCommand(ctx, catalog.Command{Resume: &catalog.Resumption{Host: epoch.Host, Writer: writer}})
	return err
}

// isIdleAtWatermark reports whether epoch is open, has not gone on beyond span for replica.ActivityTimeout, and has no local packet
// since span.Start. A clone that resumes from an older snapshot thus does not displace the running agent.
func (s *Service) isIdleAtWatermark(ctx context.Context, state *catalog.State, epoch api.Epoch, span timeline.Range) bool {
	key := store.EpochKey{Host: store.HashHost(epoch.Host), Epoch: epoch.ID}
	progress, _ := s.replica.GatherProgress(ctx, state, replica.ProgressRequest{Epochs: []store.EpochKey{key}})
	span.End += int64(replica.ActivityTimeout)
	if progress[0].End > span.End || !state.Hosts[epoch.Host].GetOwnership(epoch.ID, timeline.Range{Start: timeline.MaxTime, End: api.OpenEnd}).Owned {
		return false
	}
	entries, err := s.replica.Lookup(key.Host, span)
	return err == nil && !slices.ContainsFunc(entries, func(entry store.Entry) bool {
		return entry.Epoch == epoch.ID && entry.Flags&store.HasPackets != 0
	})
}
