package ingest

import (
	"context"
	"net/http"
	"slices"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/cluster/store"
)

// resumptionTimeout bounds each step of resumeEpoch, so that an agent's first upload waits for no election.
const resumptionTimeout = 500 * time.Millisecond

// resumeEpoch answers the empty upload with which a process asks to continue the epoch of its spool. If the epoch has gone
// on beyond the end of that spool, the spool is a copy, and the status is http.StatusGone. Without a catalog majority only
// the watermarks decide, so that registered agents keep uploading.
func (s *Service) resumeEpoch(ctx context.Context, upload api.Upload) error {
	epoch, process := upload.Epoch, upload.Report.Process
	writer := catalog.Writer{Epoch: epoch.ID, Process: process}
	state := s.cluster.GetState()
	if state.Hosts[epoch.Host].Writer == writer { // a repeated request
		return nil
	}
	key := store.EpochKey{Host: store.HashHost(epoch.Host), Epoch: epoch.ID}
	limited, cancel := context.WithTimeout(ctx, resumptionTimeout)
	defer cancel()
	progress, _ := s.replica.GatherProgress(limited, state, replica.ProgressRequest{Epochs: []store.EpochKey{key}})
	isCopy := progress[0].End > process.Start
	if !isCopy && s.cluster.IsCurrent() {
		limited, cancel := context.WithTimeout(ctx, resumptionTimeout)
		defer cancel()
		command := catalog.Command{Resume: &catalog.Resumption{Host: epoch.Host, Writer: writer}}
		if later, err := s.cluster.ProposeCommand(limited, command); err == nil {
			state = later
		}
	}
	if isCopy || state.Hosts[epoch.Host].IsSuperseded(epoch.ID, process, api.OpenEnd) {
		s.cluster.Logger.Warn("an agent has started on a copy of a spool, and will use a new epoch", "host", epoch.Host,
			"epoch", api.FormatEpoch(epoch.ID))
		return api.Errorf(http.StatusGone, "another agent process has continued epoch %016x of host %q", epoch.ID, epoch.Host)
	}
	return ctx.Err()
}

// overlapsStored reports whether this collector holds other packets of next's live epoch for a part of its range. One
// process never captures an instant twice.
func (s *Service) overlapsStored(next store.Descriptor) bool {
	if next.Flags&store.Uncovered != 0 || s.replica.GetWatermark(store.EpochKey{Host: next.Host, Epoch: next.Epoch}).End <= next.Start {
		return false
	}
	entries, _ := s.replica.Lookup(next.Host, next.Range) // an unreadable index has none
	return slices.ContainsFunc(entries, func(entry store.Entry) bool {
		return entry.Epoch == next.Epoch && entry.Flags&store.Uncovered == 0 && (entry.Range != next.Range || entry.Digest != next.Digest)
	})
}

// listOverlaps returns overlapsStored of each descriptor.
func (s *Service) listOverlaps(_ context.Context, descriptors []store.Descriptor) ([]bool, error) {
	overlaps := make([]bool, len(descriptors))
	for i, descriptor := range descriptors {
		overlaps[i] = s.overlapsStored(descriptor)
	}
	return overlaps, nil
}

// findConflicts reports, for each segment of a live epoch, whether other packets of that epoch are stored for its time. A
// process on a copied spool may have captured those that a later process recovers, without passing resumeEpoch. All
// responsive collectors are asked about them, since a target that lacks the original would store and serve them.
func (s *Service) findConflicts(ctx context.Context, upload api.Upload, segments []replica.Segment) []bool {
	if upload.Epoch.End != api.OpenEnd {
		return make([]bool, len(segments))
	}
	descriptors := make([]store.Descriptor, len(segments))
	for i := range segments {
		descriptors[i] = segments[i].Descriptor
	}
	conflicts, _ := s.listOverlaps(ctx, descriptors)
	state, process := s.cluster.GetState(), upload.Report.Process
	if !upload.Report.Backlog || process.ID != 0 && segments[0].Start >= process.Start {
		return conflicts
	}
	peers := slices.DeleteFunc(slices.Clone(state.Roster.Members), func(member api.Member) bool {
		return s.cluster.IsSelf(member) || s.cluster.IsSuspect(member) || s.cluster.GetPeer(member.ID).HasDiskError()
	})
	for result := range hedge.RunAll(ctx, peers, func(member api.Member) ([]bool, error) {
		ctx, cancel := s.cluster.BindToResponsivePeer(ctx, member, resumptionTimeout)
		defer cancel()
		return s.overlaps.Call(ctx, member, descriptors)
	}) {
		for i, overlaps := range result.Value[:min(len(result.Value), len(conflicts))] {
			conflicts[i] = conflicts[i] || overlaps
		}
	}
	return conflicts
}
