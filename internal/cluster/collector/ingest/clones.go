package ingest

import (
	"context"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/replica"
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
	_, err := s.cluster.ProposeCommand(ctx, catalog.Command{Conflict: &catalog.Conflict{Host: epoch.Host, Ranges: rejected}})
	if err != nil {
		return err
	}
	s.cluster.Logger.Warn("two agent processes have captured the same time under one epoch; a machine or a spool was cloned",
		"host", epoch.Host, "epoch", api.FormatEpoch(epoch.ID))
	return nil
}
