package ingest

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/packets/segment"
)

const (
	maxCachedHeaders    = 4096
	maxCachedHeaderSize = 1024 // in bytes
)

func parseUploadHeader(text string) (upload api.Upload, err error) {
	if err := json.Unmarshal([]byte(text), &upload); err != nil {
		return upload, input.Errorf("header %s: %w", api.UploadHeader, err)
	}
	if epoch := upload.Epoch; epoch.Host == "" || epoch.Start < 0 || epoch.Range().IsEmpty() {
		return upload, input.Errorf("header %s: invalid epoch of host %q with range [%d, %d)", api.UploadHeader,
			epoch.Host, epoch.Start, epoch.End)
	}
	if count := len(upload.Report.Delivered); count > api.MaxDeliveredRanges {
		return upload, input.Errorf("header %s: %d delivered ranges, expected at most %d", api.UploadHeader, count,
			api.MaxDeliveredRanges)
	}
	return upload, nil
}

// loadUploadHeader is parseUploadHeader with a cache. The header of a live agent rarely changes.
func (s *Service) loadUploadHeader(text string) (api.Upload, error) {
	if upload, found := s.headers.Get(text); found {
		return upload, nil
	}
	upload, err := parseUploadHeader(text)
	if err == nil && len(text) <= maxCachedHeaderSize {
		s.headers.Add(strings.Clone(text), upload)
	}
	return upload, err
}

// parseSegments verifies that each frame is a segment of the upload's epoch.
func parseSegments(upload api.Upload, frames [][]byte, receivedAt int64) ([]replica.Segment, error) {
	segments := make([]replica.Segment, len(frames))
	for i, frame := range frames {
		parsed, err := replica.ParseSegment(frame, receivedAt)
		switch header, epoch := parsed.Header, upload.Epoch; {
		case err != nil:
			return nil, input.Errorf("segment %d of the upload: %w", i, err)
		case header.Host != epoch.Host || header.Epoch != epoch.ID:
			return nil, input.Errorf("segment %d is of host %q and epoch %x, but the upload is of host %q and epoch %x",
				i, header.Host, header.Epoch, epoch.Host, epoch.ID)
		case header.Range.IsEmpty() || header.Range.Intersect(epoch.Range()) != header.Range:
			return nil, input.Errorf("segment %d has the range %v, which is empty or outside its epoch's %v", i,
				header.Range, epoch.Range())
		case header.Range.End > timeline.MaxTime:
			return nil, input.Errorf("segment %d has the range %v, which ends after the year 2261", i, header.Range)
		}
		segments[i] = parsed
	}
	return segments, nil
}

// ServeUpload takes a batch from an agent, and responds once two collectors have synced it.
func (s *Service) ServeUpload(w http.ResponseWriter, r *http.Request) error {
	start := time.Now()
	err := s.takeUpload(w, r)
	if err == nil {
		s.uploadDuration.Observe(time.Since(start).Seconds())
	} else if r.Context().Err() == nil { // an agent cancels the slower of two hedged uploads
		s.uploadErrors.WithLabelValues(strconv.Itoa(api.ChooseStatusCode(err))).Inc()
	}
	return err
}

func (s *Service) takeUpload(w http.ResponseWriter, r *http.Request) error {
	upload, err := s.loadUploadHeader(r.Header.Get(api.UploadHeader))
	if err != nil {
		return err
	}
	if holder, _ := credentials.GetClient(r.TLS); !credentials.PermitsHost(r.TLS, upload.Epoch.Host) {
		return api.Errorf(http.StatusForbidden, "the credentials of agent %q may not upload as host %q", holder.Name,
			upload.Epoch.Host)
	}
	if id := s.cluster.GetState().ClusterID; upload.ClusterID != "" && upload.ClusterID != id {
		return api.Errorf(http.StatusMisdirectedRequest, "collector %s is not in the agent's cluster %s",
			s.cluster.Self().Address, upload.ClusterID)
	}
	if err := cmp.Or(s.cluster.CheckUpgraded(s.cluster.GetState()), s.cluster.CheckPause()); err != nil {
		return err
	}
	if s.cluster.MayHaveLeft() {
		return api.Errorf(http.StatusServiceUnavailable, "the roster of collector %s is outdated", s.cluster.Self().Address)
	}
	return s.Budget.AdmitFrames(w, r, upload.Report.Backlog, func(frames [][]byte) error {
		segments, err := parseSegments(upload, frames, s.cluster.GetReceiptTime())
		if err != nil {
			return err
		}
		if err := s.checkContent(r.Context(), segments); err != nil {
			return err
		}
		outcomes, err := s.ingestSegments(r.Context(), upload, segments)
		if err == nil {
			api.WriteJSON(w, api.UploadResult{
				Outcomes: outcomes, RosterVersion: s.cluster.GetState().Roster.Version,
				ClusterTime: s.cluster.GetTime().UnixNano(), BacklogDelay: s.pacer.chargeUpload(frames, upload.Report.Backlog),
			})
		}
		return err
	})
}

// checkContent decodes each segment, so that nothing is acknowledged that a query could not read.
func (s *Service) checkContent(ctx context.Context, segments []replica.Segment) error {
	for i := range segments {
		if err := s.decodeSlots.Acquire(ctx, 1); err != nil {
			return err
		}
		err := segment.Verify(segments[i].Data)
		s.decodeSlots.Release(1)
		if err != nil {
			return input.Errorf("segment %d of the upload: %w", i, err)
		}
	}
	return nil
}

// ingestSegments registers the epoch if necessary and replicates the segments that it or a fork of it owns.
func (s *Service) ingestSegments(ctx context.Context, upload api.Upload,
	segments []replica.Segment) ([]api.Outcome, error) {
	process := upload.Report.Process
	if len(segments) == 0 && process.ID != 0 {
		return nil, s.resumeEpoch(ctx, upload)
	}
	if len(segments) == 0 {
		return nil, nil
	}
	host, err := s.ensureOwnership(ctx, upload, segments)
	if _, isContested := errors.AsType[activeEpochError](err); isContested {
		if host = s.cluster.GetState().Hosts[upload.Epoch.Host]; isOwnedByForks(host, segments) {
			err = nil
		}
	}
	if err != nil {
		return nil, err
	}
	// A conflicting segment is not forwarded: it could reach a collector that lacks the original.
	outcomes, _, err := s.replica.CompareWithStored(segments)
	if err != nil {
		return nil, err
	}
	conflicts := s.findConflicts(ctx, upload, segments)
	var accepted []replica.Segment
	var acceptedIndexes []int
	for i, next := range segments {
		if host.IsSuperseded(upload.Epoch.ID, process, next.End) {
			outcomes[i] = api.Superseded
		} else if !host.GetOwnership(upload.Epoch.ID, next.Range).Owned && len(listForkSpans(host, &next)) == 0 {
			outcomes[i] = api.NotOwned
		} else if conflicts[i] {
			outcomes[i] = api.Conflict
		} else if outcomes[i] != api.Conflict {
			accepted = append(accepted, next)
			acceptedIndexes = append(acceptedIndexes, i)
		}
	}
	s.replica.RecordDelivered(segments[0].GetEpochKey(), upload.Report.Delivered)
	replicated, err := s.replicateUpload(ctx, replica.Upload{
		Report: completeReport(upload, segments[0].Start), HostVersion: host.Version, Segments: accepted, IsFirst: true,
	})
	if err != nil {
		return nil, err
	}
	for i, outcome := range replicated {
		if outcome == api.Stored && !accepted[i].Header.Uncovered && isPartlyForeign(host, accepted[i:i+1]) {
			outcome = api.PartlyOwned
		}
		outcomes[acceptedIndexes[i]] = outcome
		s.replica.Confirmations.RaiseConfirmedEnd(accepted[i].GetEpochKey(), accepted[i].End)
	}
	if err := s.recordConflicts(ctx, upload, segments, outcomes); err != nil {
		return nil, err
	}
	if err := s.recordDisputes(ctx, upload, host, accepted); err != nil {
		return nil, err
	}
	if err := s.fillArchivedDowntime(ctx, upload.Epoch, accepted); err != nil {
		return nil, err
	}
	s.countOutcomes(upload, segments, outcomes)
	if slices.Contains(outcomes, api.Superseded) {
		return outcomes, nil
	}
	return outcomes, s.endEpoch(ctx, upload.Epoch, host, segments)
}

// completeReport returns the report for the copies of an upload whose segments begin at start. That of a live agent's backlog
// counts them as pending, since they are not stored yet.
func completeReport(upload api.Upload, start int64) api.AgentReport {
	report := upload.Report
	report.Delivered = nil
	if report.Backlog && upload.Epoch.End == api.OpenEnd {
		if upload.ClusterID == "" { // an agent of an earlier release omits its parallel requests
			start = upload.Epoch.Start
		}
		report.PendingStart = min(cmp.Or(report.PendingStart, start), start)
	}
	return report
}

func (s *Service) countOutcomes(upload api.Upload, segments []replica.Segment, outcomes []api.Outcome) {
	for i, outcome := range outcomes {
		s.uploadedSegments.WithLabelValues(string(outcome)).Inc()
		if !outcome.IsDurable() {
			continue
		}
		s.uploadedPackets.Add(float64(segments[i].Header.PacketCount))
		if !upload.Report.Backlog {
			s.traffic.addSegment(&segments[i].Header)
		}
	}
}
