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

// ensureOwnership is ensureClaim, after which an import also takes the time that other epochs have recorded as uncovered.
// A live epoch does not, since its agent may have archived its segments of that time.
func (s *Service) ensureOwnership(ctx context.Context, upload api.Upload, segments []replica.Segment) (catalog.Host, error) {
	epoch := upload.Epoch
	for attempt := 0; ; attempt++ {
		host, err := s.ensureClaim(ctx, upload, segments)
		if err != nil || epoch.End == api.OpenEnd || !s.cluster.GetState().HasCurrentProtocol() {
			return host, err
		}
		downtime, err := s.listFillableDowntime(ctx, epoch, host, segments)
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

// listFillableDowntime returns the downtime of other epochs that segments overlap. Each range extends as far as the range of
// epoch allows, so that one claim serves all its batches.
func (s *Service) listFillableDowntime(ctx context.Context, epoch api.Epoch, host catalog.Host,
	segments []replica.Segment) ([]timeline.Range, error) {
	var captured timeline.Range
	for i := range segments {
		if !segments[i].Header.Uncovered {
			captured = captured.Hull(segments[i].Range)
		}
	}
	foreign := slices.DeleteFunc(host.ClipSpans(captured), func(span catalog.Span) bool { return span.Epoch == epoch.ID })
	if len(foreign) == 0 {
		return nil, nil
	}
	downtime, err := s.FindDowntime(ctx, epoch.Host, host, foreign)
	return timeline.SubtractRanges(downtime, []timeline.Range{{End: epoch.Start}, {Start: epoch.End, End: api.OpenEnd}}), err
}
