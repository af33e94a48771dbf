package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"path"
	"slices"
	"sync"
	"sync/atomic"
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
	// recentPartCount is the number of periods that a live host's time since the previous round can touch.
	recentPartCount = 2
	// maxConsecutiveFailures ends a round whose writes all fail, which would otherwise read every unarchived segment in vain.
	maxConsecutiveFailures = 64
)

// archiveRound is one pass over the hosts that this collector owns.
type archiveRound struct {
	*Service
	clusterID string
	isRewrite bool // its time is archived already

	mutex       sync.Mutex
	uncommitted catalog.ArchiveAddition
	objectCount int              // of uncommitted
	spans       []timeline.Range // of all its objects
}

// archiveHosts archives the delivered time of the hosts that this collector owns. It leaves a backlog that takes longer than
// Config.Interval to the next round.
func (s *Service) archiveHosts(ctx context.Context) (isFinished bool, _ error) {
	state, err := s.cluster.SyncState(ctx)
	// Nothing is evicted without a backup, so in a full archive that must get the freed space first.
	if err != nil || lacksBackup(state.GetArchive(), s.cluster.GetTime().Add(-s.Interval-time.Second).Unix()) {
		return false, cmp.Or(err, errNoBackup)
	}
	if err := s.checkLocation(ctx, state); err != nil {
		return false, err
	}
	pending, err := s.Source.ListPending(ctx, 0)
	if err != nil {
		return false, err
	}
	excludedByHost := map[string][]timeline.Range{}
	for _, next := range pending {
		excludedByHost[next.Host] = append(excludedByHost[next.Host], s.getDeferredRange(next))
	}
	round := &archiveRound{Service: s, clusterID: state.ClusterID}
	owned := s.listOwnedHosts(state)
	var group errgroup.Group
	var failureCount atomic.Int64 // since the last success
	group.SetLimit(writerCount)
	deadline := time.Now().Add(s.Interval)
	isFinished = true
	for _, next := range planRound(s.cluster.GetState(), state, owned, excludedByHost) {
		if failureCount.Load() >= maxConsecutiveFailures || next.rank >= recentPartCount && time.Now().After(deadline) {
			isFinished = false
			break
		}
		group.Go(func() error {
			err := round.archiveSpan(ctx, next.host, ownerEpoch, next.Range)
			if failureCount.Add(1); err == nil {
				failureCount.Store(0)
			}
			return err
		})
	}
	if err = group.Wait(); s.cluster.IsLeader() {
		err = errors.Join(err, round.archiveSiteRecords(ctx))
	}
	return isFinished, errors.Join(err, round.commitObjects(ctx), s.archiveDisputes(ctx, owned))
}

// roundPart is the unarchived time of one host and period. A round writes the parts in ascending order of rank.
type roundPart struct {
	timeline.Range
	host string
	rank int
}

// planRound returns the listUnarchived of the named hosts, which take turns. Each starts with its latest parts, and then its oldest.
func planRound(latest, polled *catalog.State, names []string, excludedByHost map[string][]timeline.Range) (parts []roundPart) {
	for _, name := range names {
		ranges := listUnarchived(latest, polled, name, excludedByHost[name])
		for index, span := range ranges {
			parts = append(parts, roundPart{span, name, (index + min(recentPartCount, len(ranges))) % len(ranges)})
		}
	}
	slices.SortStableFunc(parts, func(a, b roundPart) int { return cmp.Compare(a.rank, b.rank) })
	return parts
}

func (s *Service) listOwnedHosts(state *catalog.State) []string {
	return slices.DeleteFunc(state.ListHostNames(), func(name string) bool { return !s.cluster.IsSelf(s.cluster.GetOwner(name)) })
}

// archiveDisputes puts both captures of the disputed, archived time of the named hosts in the archive. Each round tries again the time that
// has no object, since a rival may still deliver it.
func (s *Service) archiveDisputes(ctx context.Context, names []string) (failure error) {
	state, reader := s.cluster.GetState(), s.newVerificationReader()
	for _, name := range names {
		host := state.Hosts[name]
		for _, dispute := range host.Disputes {
			disputed := host.ListRivalRanges(dispute.Rival, timeline.SubtractRanges(host.Archived, host.Evicted))
			for _, epoch := range []uint64{dispute.Owner, dispute.Rival} {
				key := store.EpochKey{Host: store.HashHost(name), Epoch: epoch}
				candidate := catalog.EpochRanges{Host: name, Epoch: epoch, Ranges: timeline.SubtractRanges(disputed, s.checkedDisputes[key])}
				candidate.Ranges, _ = listUnreadable(ctx, reader, candidate, getOwnPeriod(state)) // a new rival has no object yet
				s.checkedDisputes[key] = timeline.MergeRanges(slices.Concat(s.checkedDisputes[key], timeline.SubtractRanges(disputed, candidate.Ranges)))
				failure = cmp.Or(failure, s.rewriteRanges(ctx, state, candidate))
			}
		}
	}
	return failure
}

// rewriteRanges writes what the collectors have of unreadable, which is archived time. The catalog keeps it as archived throughout,
// since the failure may be temporary, and the old objects may be its only copy.
func (s *Service) rewriteRanges(ctx context.Context, state *catalog.State, unreadable catalog.EpochRanges) (failure error) {
	if len(unreadable.Ranges) == 0 {
		return nil
	}
	// Each attempt leaves new objects, so none is made while the archive returns nothing.
	if err := s.checkReadable(ctx, state); err != nil {
		return err
	}
	round := &archiveRound{Service: s, clusterID: state.ClusterID, isRewrite: true}
	for _, part := range catalog.SplitByPeriod(unreadable.Ranges...) {
		failure = cmp.Or(failure, round.archiveSpan(ctx, unreadable.Host, unreadable.Epoch, part))
	}
	return errors.Join(failure, round.commitObjects(ctx))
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

// ownerEpoch stands for the epoch that owns each instant. Only a rewrite names an epoch.
const ownerEpoch = 0

// archiveSpan writes what the collectors have of an epoch of host in span, which lies within one period.
func (r *archiveRound) archiveSpan(ctx context.Context, host string, epoch uint64, span timeline.Range) error {
	for length := readLength; !span.IsEmpty(); {
		content := objectContent{host: host, captured: map[uint64][]timeline.Range{}, downtime: map[uint64][]timeline.Range{}}
		for !span.IsEmpty() && len(content.builder.blocks) < targetObjectSize {
			part := span.Intersect(timeline.Range{End: (span.Start/length + 1) * length})
			err := r.readPart(ctx, &content, epoch, part)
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
func (r *archiveRound) readPart(ctx context.Context, content *objectContent, epoch uint64, span timeline.Range) (err error) {
	owners := r.cluster.GetState().Hosts[content.host]
	var window api.EncodedWindow
	if r.isRewrite {
		owners.Spans = []catalog.Span{{Range: span, Epoch: epoch}}
		window, err = r.Source.ReadEpochWindow(ctx, content.host, epoch, span)
	} else {
		window, err = r.Source.ReadEncodedWindow(ctx, content.host, span)
	}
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
	// A failed write must not replace an intact object of the same segments, whose time another collector may be evicting.
	if r.isRewrite && len(builder.items) > 0 {
		builder.addItem(item{builder.span, append([]byte{nonceItem}, rand.Text()...)})
	}
	name, data := builder.buildObject(store.HashHost(host))
	if data == nil {
		return nil
	}
	key := path.Join(getPeriodDirectory(r.clusterID, catalog.GetPeriod(builder.entries[0].Start).Start), name)
	err := r.putVerified(ctx, key, data)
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
	update := catalog.ArchiveUpdate{Add: &addition}
	if r.isRewrite {
		if update = (catalog.ArchiveUpdate{Rewrite: &addition}); !r.cluster.GetState().HasProtocol6() {
			return nil // its period already lists this cluster, unless it is inherited
		}
	}
	_, err := r.proposeUpdate(ctx, update)
	return err
}
