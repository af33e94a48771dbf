package ingest

import (
	"bytes"
	"context"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/packets/segment"
)

// A memory clone of a running agent has its epoch and its process id, so only a conflict between their segments shows it.

// recordConflicts makes reads partial where a live process has captured packets, and another's segment is stored instead.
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
