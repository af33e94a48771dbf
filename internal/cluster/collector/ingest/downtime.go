package ingest

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/replica"
)

// ensureOwnership is ensurePastClaim, after which the upload also takes the time that other epochs have recorded as uncovered.
func (s *Service) ensureOwnership(ctx context.Context, upload api.Upload, segments []replica.Segment) (catalog.Host, error) {
	epoch := upload.Epoch
	for attempt := 0; ; attempt++ {
		host, claimed, err := s.ensurePastClaim(ctx, upload, segments)
		if err != nil {
			return host, err
		}
		downtime, err := s.listFillableDowntime(ctx, upload, claimed, host, segments)
		if err != nil || len(downtime) == 0 {
			return host, err
		}
		if attempt == maxClaimAttempts {
			return host, api.Errorf(http.StatusServiceUnavailable, "several uploads are claiming downtime of host %q at once", epoch.Host)
		}
		claim := catalog.Claim{Epoch: api.Epoch{Host: epoch.Host, ID: epoch.ID}, Version: host.Version, Downtime: downtime}
		if _, err, _ = s.claims.Do(fmt.Sprint(claim), func() (any, error) {
			return s.cluster.ProposeCommand(context.WithoutCancel(ctx), catalog.Command{Claim: &claim})
		}); err != nil {
			return host, err
		}
	}
}

// listFillableDowntime returns the downtime of other epochs that segments overlap. For an import, each range extends as far
// as its epoch allows, so that one claim serves all its batches. A live epoch takes only the time of segments, since its
// agent may have archived the others. Only a backlog within claimed is awaited.
func (s *Service) listFillableDowntime(ctx context.Context, upload api.Upload, claimed api.Epoch, host catalog.Host,
	segments []replica.Segment) ([]timeline.Range, error) {
	epoch := upload.Epoch
	var captured []timeline.Range
	for i := range segments {
		if !segments[i].Header.Uncovered && !host.IsSuperseded(epoch.ID, upload.Report.Process, segments[i].End) {
			captured = append(captured, segments[i].Range)
		}
	}
	captured = timeline.MergeRanges(captured)
	var foreign []catalog.Span
	for _, part := range captured {
		foreign = append(foreign, slices.DeleteFunc(host.ClipSpans(part), func(span catalog.Span) bool { return span.Epoch == epoch.ID })...)
	}
	if len(foreign) == 0 {
		return nil, nil
	}
	excluded := []timeline.Range{{End: epoch.Start}, {Start: epoch.End, End: api.OpenEnd}}
	if epoch.End == api.OpenEnd {
		excluded = append(timeline.SubtractRanges([]timeline.Range{{End: api.OpenEnd}}, captured), host.FindRemoved(epoch.ID).Ranges...)
	}
	// The backlog is checked first, so that FindDowntime sees every segment that has left it.
	backlogErr := s.checkOwnerBacklog(ctx, claimed, foreign)
	downtime, err := s.FindDowntime(ctx, epoch.Host, host, foreign)
	if downtime = timeline.SubtractRanges(downtime, excluded); err != nil || len(downtime) > 0 {
		return downtime, err
	}
	return nil, backlogErr
}

// fillArchivedDowntime makes the stored segments of epoch count, where the archive has their time as its downtime. If that entry is
// still in progress, retention does the same before it deletes them.
func (s *Service) fillArchivedDowntime(ctx context.Context, epoch api.Epoch, stored []replica.Segment) error {
	state := s.cluster.GetState()
	host, filled := state.Hosts[epoch.Host], catalog.EpochRanges{Host: epoch.Host, Epoch: epoch.ID}
	for i := range stored {
		if !stored[i].Header.Uncovered && slices.ContainsFunc(host.Downtime, stored[i].Overlaps) {
			filled.Ranges = append(filled.Ranges, stored[i].Range)
		}
	}
	if filled.Ranges = host.ListArchivedDowntime(epoch.ID, filled.Ranges); len(filled.Ranges) == 0 || !state.HasProtocol6() {
		return nil
	}
	_, err := s.cluster.ProposeCommand(ctx, catalog.Command{Archive: &catalog.ArchiveUpdate{Fill: []catalog.EpochRanges{filled}}})
	return err
}

// checkOwnerBacklog returns an error that makes an import retry while a running agent has yet to deliver time of spans,
// which may be downtime. A live epoch does not wait, since its spool may be full.
func (s *Service) checkOwnerBacklog(ctx context.Context, epoch api.Epoch, spans []catalog.Span) error {
	if epoch.End == api.OpenEnd {
		return nil
	}
	progress, _ := s.replica.GatherProgress(ctx, s.cluster.GetState(), replica.ProgressRequest{Epochs: replica.ListEpochKeys(epoch.Host, spans)})
	for i, span := range spans {
		if progress[i].IsActive() && !progress[i].IsImporting() && len(progress[i].ListPending(span.Intersect(epoch.Range()))) > 0 {
			return api.Errorf(http.StatusConflict, "the agent of epoch %016x has yet to deliver its backlog of this time, "+
				"which may be its downtime", span.Epoch)
		}
	}
	return nil
}
