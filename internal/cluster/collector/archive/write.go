package archive

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"path"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/store"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/packets/segment"
)

const (
	writerCount = 2
	// targetObjectSize is the size from which an object ends before its period does. It bounds the memory of a writer.
	targetObjectSize = 32 << 20
	// readLength is the time that one read from the collectors covers, a whole number of slots.
	readLength = 15 * timeline.SlotLength
	// derivationDelay is the age at which live time has its derived records.
	derivationDelay = 30 * time.Second
	// objectsPerCommand is the number of objects that share a change of the catalog.
	objectsPerCommand = 64
)

// archiveRound is one pass over the hosts that this collector owns.
type archiveRound struct {
	*Service
	clusterID string

	mutex       sync.Mutex
	uncommitted catalog.ArchiveAddition
	objectCount int              // of uncommitted
	spans       []timeline.Range // of all its objects
}

// archiveHosts archives the delivered time of the hosts that this collector owns.
func (s *Service) archiveHosts(ctx context.Context) error {
	state, err := s.cluster.SyncState(ctx)
	if err != nil || state.Archive.BackupIndex == 0 {
		return cmp.Or(err, errNoBackup)
	}
	if err := s.checkLocation(ctx, state); err != nil {
		return err
	}
	pending, err := s.Source.ListPending(ctx, 0)
	if err != nil {
		return err
	}
	excludedByHost := map[string][]timeline.Range{}
	for _, next := range pending {
		excludedByHost[next.Host] = append(excludedByHost[next.Host], s.getDeferredRange(next))
	}
	round := &archiveRound{Service: s, clusterID: state.ClusterID}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(writerCount)
	for _, name := range state.ListHostNames() {
		if !s.cluster.IsSelf(s.cluster.GetOwner(name)) {
			continue
		}
		group.Go(func() error {
			for _, part := range listUnarchived(s.cluster.GetState(), state, name, excludedByHost[name]) {
				if err := round.archiveSpan(groupCtx, name, part); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err = group.Wait(); err == nil && s.cluster.IsLeader() {
		err = round.archiveSiteRecords(ctx)
	}
	return errors.Join(err, round.commitObjects(ctx))
}

// getDeferredRange returns the time that a round leaves out because of pending. A running agent's time is archived in whole intervals.
func (s *Service) getDeferredRange(pending api.PendingRange) timeline.Range {
	if !pending.IsSilent() {
		interval := max(int64(s.Interval)/timeline.SlotLength, 1) * timeline.SlotLength
		pending.Start = (pending.Start - int64(min(derivationDelay, s.Interval))) / interval * interval
	}
	return pending.Range
}

// listUnarchived returns the readable time of a host in polled that is not excluded, nor archived in latest, in parts of one period each.
func listUnarchived(latest, polled *catalog.State, name string, excluded []timeline.Range) []timeline.Range {
	var readable []timeline.Range
	for _, span := range polled.Hosts[name].ListReadable(timeline.Range{End: api.OpenEnd}) {
		readable = append(readable, span.Range)
	}
	unarchived := timeline.SubtractRanges(readable, slices.Concat(excluded, latest.Hosts[name].Archived))
	// An open range remains if the poll has not seen its epoch.
	return catalog.SplitByPeriod(slices.DeleteFunc(unarchived, func(span timeline.Range) bool { return span.End > timeline.MaxTime })...)
}

// archiveSpan writes what the collectors have of host in span, which lies within one period.
func (r *archiveRound) archiveSpan(ctx context.Context, host string, span timeline.Range) error {
	for length := readLength; !span.IsEmpty(); {
		content := objectContent{host: host, captured: map[uint64][]timeline.Range{}, downtime: map[uint64][]timeline.Range{}}
		for !span.IsEmpty() && len(content.builder.blocks) < targetObjectSize {
			part := span.Intersect(timeline.Range{End: (span.Start/length + 1) * length})
			err := r.readPart(ctx, &content, part)
			if api.GetStatusCode(err) == http.StatusRequestEntityTooLarge && length > 1 {
				length /= 2
				continue
			} else if err != nil {
				return err
			}
			span.Start = part.End
		}
		if err := r.writeObject(ctx, host, &content.builder); err != nil {
			return err
		}
		if r.addUncommitted(&content) >= objectsPerCommand {
			if err := r.commitObjects(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// objectContent is an unfinished object, and by epoch the time that it archives.
type objectContent struct {
	host               string
	builder            objectBuilder
	captured, downtime map[uint64][]timeline.Range
}

// readPart adds the confirmed segments, the derived records and the downtime in span to content. Any other time waits for a later round.
func (r *archiveRound) readPart(ctx context.Context, content *objectContent, span timeline.Range) error {
	owners := r.cluster.GetState().Hosts[content.host]
	window, err := r.Source.ReadEncodedWindow(ctx, content.host, span)
	if err != nil {
		return err
	}
	var items []item
	for _, piece := range window.Pieces {
		data := window.Segments[piece.Segment]
		header, err := segment.ParseHeader(data)
		if err != nil {
			return err
		}
		items = append(items, item{piece.Range, append([]byte{segmentItem}, data...)})
		content.captured[header.Epoch] = append(content.captured[header.Epoch], piece.Range)
	}
	for _, missing := range window.Missing {
		if missing.Reason == timeline.NotCaptured && r.cluster.GetState().Hosts[content.host].Version == owners.Version {
			for _, owner := range owners.ClipSpans(missing.Range) {
				content.downtime[owner.Epoch] = append(content.downtime[owner.Epoch], owner.Range)
			}
		}
	}
	if len(items) > 0 {
		r.addItems(ctx, &content.builder, content.host, span, items)
	}
	return nil
}

// addItems adds items and the derived records of host in span to builder.
func (r *archiveRound) addItems(ctx context.Context, builder *objectBuilder, host string, span timeline.Range, items []item) {
	for _, record := range r.GatherRecords(ctx, host, span) {
		items = append(items, item{record.Intersect(span), append(store.AppendKey([]byte{recordItem}, record.Key), record.Data...)})
	}
	slices.SortStableFunc(items, func(a, b item) int { return cmp.Compare(a.Start, b.Start) })
	for _, next := range items {
		builder.addItem(next)
	}
}

// archiveSiteRecords writes the derived records that cover all hosts, for the time of the round's objects.
func (r *archiveRound) archiveSiteRecords(ctx context.Context) error {
	for _, span := range catalog.SplitByPeriod(r.spans...) {
		var builder objectBuilder
		for start := span.Start; start < span.End; start += readLength {
			r.addItems(ctx, &builder, query.SiteName, span.Intersect(timeline.Range{Start: start, End: start + readLength}), nil)
		}
		if err := r.writeObject(ctx, query.SiteName, &builder); err != nil {
			return err
		}
	}
	return nil
}

func (r *archiveRound) writeObject(ctx context.Context, host string, builder *objectBuilder) error {
	name, data := builder.buildObject(store.HashHost(host))
	if data == nil {
		return nil
	}
	err := r.putVerified(ctx, path.Join(getPeriodDirectory(r.clusterID, catalog.GetPeriod(builder.entries[0].Start).Start), name), data)
	if err == nil {
		r.writtenBytes.Add(float64(len(data)))
	}
	return err
}

// addUncommitted records the time of a verified object, and returns the number of objects that await commitObjects.
func (r *archiveRound) addUncommitted(content *objectContent) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for epoch, ranges := range content.captured {
		r.uncommitted.Captured = append(r.uncommitted.Captured, catalog.EpochRanges{Host: content.host, Epoch: epoch, Ranges: timeline.MergeRanges(ranges)})
		r.spans = timeline.MergeRanges(append(r.spans, ranges...))
	}
	for epoch, ranges := range content.downtime {
		r.uncommitted.Downtime = append(r.uncommitted.Downtime, catalog.EpochRanges{Host: content.host, Epoch: epoch, Ranges: timeline.MergeRanges(ranges)})
	}
	r.objectCount++
	return r.objectCount
}

func (r *archiveRound) commitObjects(ctx context.Context) error {
	r.mutex.Lock()
	addition := r.uncommitted
	r.uncommitted, r.objectCount = catalog.ArchiveAddition{}, 0
	r.mutex.Unlock()
	if len(addition.Captured)+len(addition.Downtime) == 0 {
		return nil
	}
	addition.ArchivedAt = r.cluster.GetReceiptTime()
	_, err := r.proposeUpdate(ctx, catalog.ArchiveUpdate{Add: &addition})
	return err
}
