package collector

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/store"
	"kilntrace/internal/packets/segment"
)

// parsedSegment is an encoded segment whose hash has been verified.
type parsedSegment struct {
	store.Record
	header segment.Header
}

func parseSegment(data []byte, receivedAt int64) (parsedSegment, error) {
	header, err := segment.ParseHeader(data)
	return parsedSegment{store.Record{Descriptor: store.Describe(header, receivedAt), Data: data}, header}, err
}

func parseUploadHeader(r *http.Request) (upload api.Upload, err error) {
	if err := json.Unmarshal([]byte(r.Header.Get(api.UploadHeader)), &upload); err != nil {
		return upload, input.Errorf("header %s: %w", api.UploadHeader, err)
	}
	if epoch := upload.Epoch; epoch.Host == "" || epoch.Start < 0 || epoch.Range().IsEmpty() {
		return upload, input.Errorf("header %s: invalid epoch of host %q with range [%d, %d)", api.UploadHeader, epoch.Host, epoch.Start, epoch.End)
	}
	return upload, nil
}

// parseSegments verifies that each frame is a segment of the upload's epoch.
func parseSegments(upload api.Upload, frames [][]byte, receivedAt int64) ([]parsedSegment, error) {
	segments := make([]parsedSegment, len(frames))
	for i, frame := range frames {
		parsed, err := parseSegment(frame, receivedAt)
		switch header, epoch := parsed.header, upload.Epoch; {
		case err != nil:
			return nil, input.Errorf("segment %d of the upload: %w", i, err)
		case header.Host != epoch.Host || header.Epoch != epoch.ID:
			return nil, input.Errorf("segment %d is of host %q and epoch %x, but the upload is of host %q and epoch %x", i, header.Host, header.Epoch, epoch.Host, epoch.ID)
		case header.Range.IsEmpty() || header.Range.Intersect(epoch.Range()) != header.Range:
			return nil, input.Errorf("segment %d has the range %v, which is empty or outside its epoch's %v", i, header.Range, epoch.Range())
		}
		segments[i] = parsed
	}
	return segments, nil
}

// serveUpload takes a batch from an agent, and responds once two collectors have synced it.
func (n *Node) serveUpload(w http.ResponseWriter, r *http.Request) (err error) {
	start := time.Now()
	defer func() {
		if err == nil {
			n.metrics.uploadDuration.Observe(time.Since(start).Seconds())
		} else if r.Context().Err() == nil { // an agent cancels the slower of two hedged uploads
			n.metrics.uploadErrors.WithLabelValues(strconv.Itoa(api.ChooseStatusCode(err))).Inc()
		}
	}()
	upload, err := parseUploadHeader(r)
	if err != nil {
		return err
	}
	if holder, found := getHolder(r); found && holder.Name != upload.Epoch.Host {
		return api.Errorf(http.StatusForbidden, "the credentials of agent %q may not upload as host %q", holder.Name, upload.Epoch.Host)
	}
	return admitFrames(w, r, &n.ingest.uploads, upload.Report.Backlog, func(frames [][]byte) error {
		receivedAt := n.getReceiptTime()
		segments, err := parseSegments(upload, frames, receivedAt)
		if err != nil {
			return err
		}
		if err := n.checkContent(r.Context(), segments); err != nil {
			return err
		}
		outcomes, err := n.ingestSegments(r.Context(), upload, receivedAt, segments)
		if err == nil {
			api.WriteJSON(w, api.UploadResult{Outcomes: outcomes, RosterVersion: n.catalog.GetState().Roster.Version, ClusterTime: n.getClusterTime().UnixNano()})
		}
		return err
	})
}

// getReceiptTime returns the Unix second from which the retention of a new segment counts.
func (n *Node) getReceiptTime() int64 { return n.getClusterTime().Unix() + 1 }

func (n *Node) getClusterTime() time.Time {
	_, now := findMedians(n.listClocks())
	return now
}

// checkContent decodes each segment, so that nothing is acknowledged that a query could not read.
func (n *Node) checkContent(ctx context.Context, segments []parsedSegment) error {
	for i, parsed := range segments {
		select {
		case n.ingest.decodeSlots <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		err := segment.Verify(parsed.Data)
		<-n.ingest.decodeSlots
		if err != nil {
			return input.Errorf("segment %d of the upload: %w", i, err)
		}
	}
	return nil
}

// ingestSegments registers the epoch if necessary and replicates the segments that it owns.
func (n *Node) ingestSegments(ctx context.Context, upload api.Upload, receivedAt int64, segments []parsedSegment) ([]api.Outcome, error) {
	host, err := n.ensureClaim(ctx, upload.Epoch, segments)
	if err != nil {
		return nil, err
	}
	// A conflicting segment is not forwarded: it could reach a collector that lacks the original.
	outcomes, _, err := n.compareWithStored(segments)
	if err != nil {
		return nil, err
	}
	var accepted []parsedSegment
	var acceptedIndexes []int
	for i, parsed := range segments {
		if !host.GetOwnership(upload.Epoch.ID, parsed.Range).Owned {
			outcomes[i] = api.NotOwned
		} else if outcomes[i] != api.Conflict {
			accepted, acceptedIndexes = append(accepted, parsed), append(acceptedIndexes, i)
		}
	}
	replicated, err := n.replicate(ctx, replicaHeader{upload.Report, receivedAt, host.Version}, accepted)
	if err != nil {
		return nil, err
	}
	for i, outcome := range replicated {
		outcomes[acceptedIndexes[i]] = outcome
		n.confirmations.raiseConfirmedEnd(store.EpochKey{Host: accepted[i].Host, Epoch: accepted[i].Epoch}, accepted[i].End)
	}
	n.metrics.countOutcomes(segments, outcomes)
	return outcomes, n.endEpoch(ctx, upload.Epoch, host, segments)
}

// endEpoch releases the time after a Final segment, which readers then report as not captured.
func (n *Node) endEpoch(ctx context.Context, epoch api.Epoch, host catalog.Host, segments []parsedSegment) error {
	index := slices.IndexFunc(segments, func(parsed parsedSegment) bool { return parsed.header.Final })
	if index < 0 {
		return nil
	}
	remainder := epoch.Range()
	remainder.Start, epoch.End = segments[index].End, segments[index].End
	if !host.GetOwnership(epoch.ID, remainder).Owned {
		return nil
	}
	_, err := n.proposeCommand(ctx, catalog.Command{EndEpoch: &epoch, Repeated: segments[index].header.GetRepeatedRange()})
	return err
}
