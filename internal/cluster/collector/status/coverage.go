package status

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/membership"
	"kilntrace/internal/cluster/collector/read"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/placement"
	"kilntrace/internal/cluster/store"
	"kilntrace/internal/engine/stitch"
)

// rangeClass separates the captured and the uncovered segments of an epoch.
type rangeClass struct {
	store.EpochKey
	Uncovered bool
}

// storedRanges is the union of one collector's segments of a class.
type storedRanges struct {
	Class  rangeClass
	Ranges []timeline.Range
	// HasDiskError says that these ranges do not count as copies, although they may be readable.
	HasDiskError bool `json:",omitempty"`
}

// inventory is the ranges that the responding collectors hold. A range appears once per copy.
type inventory struct {
	ranges      map[rangeClass][]timeline.Range
	unreliable  map[rangeClass][]timeline.Range // those of ranges that are on a disk with an error
	silentCount int
}

func (r *Reporter) listStoredRanges(ctx context.Context, window timeline.Range) ([]storedRanges, error) {
	byClass := map[rangeClass][]timeline.Range{}
	err := r.replica.Scan(window, func(entries []store.Entry) error {
		for _, entry := range entries {
			class := rangeClass{store.EpochKey{Host: entry.Host, Epoch: entry.Epoch}, entry.Flags&store.Uncovered != 0}
			if ranges := byClass[class]; len(ranges) > 0 && ranges[len(ranges)-1].End == entry.Start {
				ranges[len(ranges)-1].End = entry.End
			} else {
				byClass[class] = append(ranges, entry.Range)
			}
		}
		return ctx.Err()
	})
	var stored []storedRanges
	hasDiskError := r.replica.GetDiskError() != nil
	for class, ranges := range byClass {
		stored = append(stored, storedRanges{class, timeline.MergeRanges(ranges), hasDiskError})
	}
	return stored, err
}

func (r *Reporter) collectInventory(ctx context.Context, state *catalog.State, window timeline.Range) inventory {
	responses := membership.GatherResponses(ctx, r.cluster, state, r.coverage, window)
	result := inventory{
		ranges: map[rangeClass][]timeline.Range{}, unreliable: map[rangeClass][]timeline.Range{},
		silentCount: len(state.Roster.Members) - len(responses),
	}
	for _, stored := range slices.Concat(responses...) {
		result.ranges[stored.Class] = append(result.ranges[stored.Class], stored.Ranges...)
		if stored.HasDiskError {
			result.unreliable[stored.Class] = append(result.unreliable[stored.Class], stored.Ranges...)
		}
	}
	return result
}

// describeCoverage partitions window by the state of host.
func (v inventory) describeCoverage(state *catalog.State, host hostProgress, window timeline.Range) []api.Coverage {
	list := coverageList{end: window.Start}
	onlyArchived := v.listOnlyArchived(state.Hosts[host.name], host.name, window)
	unreadable := timeline.NormalizeMissing(append(state.ListUnreadable(host.name, window), describeArchived(state, host.name, onlyArchived)...))
	addUnreadable := func(end int64) {
		for ; len(unreadable) > 0 && unreadable[0].End <= end; unreadable = unreadable[1:] {
			list.extendCoverage(unreadable[0].End, string(unreadable[0].Reason), 0)
		}
	}
	for _, span := range state.Hosts[host.name].ListReadable(window) {
		index := slices.IndexFunc(host.spans, func(other catalog.Span) bool { return other.Overlaps(span.Range) })
		for _, span.Range = range timeline.SubtractRanges([]timeline.Range{span.Range}, onlyArchived) {
			addUnreadable(span.Start)
			v.describeSpan(&list, host.name, span, host.progress[index])
		}
	}
	addUnreadable(window.End)
	return list.items
}

// listOnlyArchived returns the time in window that is read from the archive: what is evicted, and archived time that v lacks.
func (v inventory) listOnlyArchived(host catalog.Host, name string, window timeline.Range) []timeline.Range {
	archive := host.ClipArchive(window)
	if len(archive.Archived) == 0 {
		return nil
	}
	var stored []timeline.Range
	for _, span := range host.ListReadable(window) {
		for _, copied := range v.ranges[rangeClass{EpochKey: store.EpochKey{Host: store.HashHost(name), Epoch: span.Epoch}}] {
			stored = append(stored, copied.Intersect(span.Range))
		}
	}
	return timeline.SubtractRanges(archive.Archived, stored)
}

// describeArchived returns the archived ranges of host, each with its api.Coverage.State as the reason.
func describeArchived(state *catalog.State, host string, ranges []timeline.Range) (parts []timeline.Missing) {
	captured := timeline.SubtractRanges(ranges, state.Hosts[host].Downtime)
	for _, span := range captured {
		parts = append(parts, timeline.Missing{Host: host, Range: span, Reason: api.Archived})
	}
	for _, span := range timeline.SubtractRanges(ranges, captured) {
		parts = append(parts, timeline.Missing{Host: host, Range: span, Reason: timeline.NotCaptured})
	}
	return parts
}

// describeSpan extends list, which ends at the start of span, to its end.
func (v inventory) describeSpan(list *coverageList, host string, span catalog.Span, progress replica.Progress) {
	copyCount, unreliableCount, uncoveredCount := 0, 0, 0
	for _, edge := range v.listEdges(store.EpochKey{Host: store.HashHost(host), Epoch: span.Epoch}, span.Range) {
		switch {
		case copyCount > 0:
			list.extendCoverage(edge.time, api.Covered, min(max(1, copyCount-unreliableCount), placement.CopyCount))
		case uncoveredCount > 0:
			list.extendCoverage(edge.time, string(timeline.NotCaptured), 0)
		default:
			for _, missing := range read.ExplainAbsence(host, timeline.Range{Start: list.end, End: edge.time}, progress,
				v.silentCount) {
				list.extendCoverage(missing.End, string(missing.Reason), 0)
			}
		}
		copyCount += edge.copyChange
		unreliableCount += edge.unreliableChange
		uncoveredCount += edge.uncoveredChange
	}
}

// rangeEdge is an instant at which the number of stored ranges changes.
type rangeEdge struct {
	time                                          int64
	copyChange, unreliableChange, uncoveredChange int
}

// listEdges returns the sorted edges of an epoch's ranges within span. The last is at span.End.
func (v inventory) listEdges(key store.EpochKey, span timeline.Range) []rangeEdge {
	edges := []rangeEdge{{time: span.End}}
	for change, ranges := range map[rangeEdge][]timeline.Range{
		{copyChange: 1}:       v.ranges[rangeClass{key, false}],
		{unreliableChange: 1}: v.unreliable[rangeClass{key, false}],
		{uncoveredChange: 1}:  v.ranges[rangeClass{key, true}],
	} {
		for _, stored := range ranges {
			if part := stored.Intersect(span); !part.IsEmpty() {
				edges = append(edges, rangeEdge{part.Start, change.copyChange, change.unreliableChange, change.uncoveredChange},
					rangeEdge{part.End, -change.copyChange, -change.unreliableChange, -change.uncoveredChange})
			}
		}
	}
	slices.SortFunc(edges, func(a, b rangeEdge) int { return cmp.Compare(a.time, b.time) })
	return edges
}

// coverageList builds contiguous coverage from left to right.
type coverageList struct {
	items []api.Coverage
	end   int64
}

func (l *coverageList) extendCoverage(end int64, state string, copies int) {
	if end <= l.end {
		return
	}
	if last := len(l.items) - 1; last < 0 || l.items[last].State != state || l.items[last].Copies != copies {
		l.items = append(l.items, api.Coverage{Start: time.Unix(0, l.end).UTC(), State: state, Copies: copies})
	}
	l.items[len(l.items)-1].End = time.Unix(0, end).UTC()
	l.end = end
}

const (
	// repairTimeout is how long ListMissing waits for a second copy, or for the uploads of a running agent.
	repairTimeout      = 4 * time.Second
	repairPollInterval = 500 * time.Millisecond
	uploadPollInterval = 150 * time.Millisecond
	singleCopyDetail   = "only one collector with a working disk holds it, so the loss of that collector would lose it; " +
		"see kilntrace status"
	// countTimeout is the time after which ListMissing begins no further scan of the indexes.
	countTimeout    = 3 * time.Second
	uncountedDetail = "it is held, but the range is too long to count its copies; check it with kilntrace status"
)

// ListMissing returns the time in window of which the cluster has no packets of the given hosts, or only one copy,
// except the time after the latest segment that a running agent has tried to upload. Stored time whose copies it could not
// count within countTimeout is stitch.NotSearched.
func (r *Reporter) ListMissing(ctx context.Context, state *catalog.State, names []string,
	window timeline.Range) []timeline.Missing {
	deadline := time.Now().Add(repairTimeout)
	unsent := r.waitForUploads(ctx, state, names, window, deadline) // once, since every round has new segments in flight
	for {
		missing, mayImprove := r.findMissing(ctx, state, r.gatherHostProgress(ctx, state, names), unsent, window)
		if !mayImprove || time.Now().After(deadline) || !wait.Sleep(ctx, repairPollInterval) {
			return missing
		}
	}
}

// waitForUploads returns, by host, the unsent time in window of the agents that upload between the call and deadline. An
// earlier upload does not show that its agent still runs.
func (r *Reporter) waitForUploads(ctx context.Context, state *catalog.State, names []string, window timeline.Range,
	deadline time.Time) map[string][]timeline.Range {
	unsent, hasUploaded := map[string][]timeline.Range{}, map[store.EpochKey]bool{}
	for startedAt := time.Now(); ; {
		elapsed, now := time.Since(startedAt), r.cluster.GetTime()
		var awaited []string
		var uploading []store.EpochKey
		for _, host := range r.gatherHostProgress(ctx, state, names) {
			for i, key := range replica.ListEpochKeys(host.name, host.spans) {
				switch ranges := host.listUnsent(i, now); {
				case hasUploaded[key] || !slices.ContainsFunc(ranges, window.Overlaps):
				case host.progress[i].ReportAge < elapsed:
					unsent[host.name], uploading = append(unsent[host.name], ranges...), append(uploading, key)
				default:
					awaited = append(awaited, host.name)
				}
			}
		}
		for _, key := range uploading {
			hasUploaded[key] = true
		}
		if names = slices.Compact(awaited); len(names) == 0 || elapsed > deadline.Sub(startedAt) || !wait.Sleep(ctx, uploadPollInterval) {
			return unsent
		}
	}
}

// findMissing is one round of ListMissing. mayImprove says that repair or a running agent may supply some of missing.
func (r *Reporter) findMissing(ctx context.Context, state *catalog.State, hosts []hostProgress,
	unsent map[string][]timeline.Range, window timeline.Range) (missing []timeline.Missing, mayImprove bool) {
	stored, countedEnd := r.countCopies(ctx, state, hosts, window)
	uncounted := timeline.Range{Start: countedEnd, End: window.End}
	stored.assumeCopies(state, hosts, uncounted)
	for _, host := range hosts {
		for _, span := range host.listUploaded(state, uncounted) {
			missing = append(missing, timeline.Missing{
				Host: host.name, Range: span.Range, Reason: stitch.NotSearched, Detail: uncountedDetail,
			})
		}
		pending := host.listPending()
		for _, part := range stored.describeCoverage(state, host, window) {
			absent := timeline.Missing{Host: host.name, Reason: timeline.Reason(part.State)}
			ranges := []timeline.Range{{Start: part.Start.UnixNano(), End: part.End.UnixNano()}}
			if part.State == api.Archived {
				continue
			} else if part.State == api.Covered {
				if part.Copies >= placement.AcknowledgeCount {
					continue
				}
				absent.Reason, absent.Detail = timeline.Unavailable, singleCopyDetail
			}
			if part.State == api.Covered || absent.Reason == timeline.NotFlushed {
				ranges = timeline.SubtractRanges(ranges, unsent[host.name])
			}
			for _, absent.Range = range ranges {
				missing = append(missing, absent)
				mayImprove = mayImprove || part.State == api.Covered ||
					absent.Reason == timeline.NotFlushed && slices.ContainsFunc(pending, absent.Overlaps)
			}
		}
	}
	return missing, mayImprove
}

// listUploaded returns the readable time in window that lies below the watermark of its epoch.
func (h hostProgress) listUploaded(state *catalog.State, window timeline.Range) (uploaded []catalog.Span) {
	for i, span := range h.spans {
		span.End = min(span.End, h.progress[i].End)
		if part := span.Intersect(window); !part.IsEmpty() {
			uploaded = append(uploaded, state.Hosts[h.name].ListReadable(part)...)
		}
	}
	return uploaded
}

// countCopies collects the inventory of the time that hosts have uploaded in window, one status window at a time. It
// returns the time up to which it came within countTimeout.
func (r *Reporter) countCopies(ctx context.Context, state *catalog.State, hosts []hostProgress,
	window timeline.Range) (stored inventory, countedEnd int64) {
	stored = inventory{ranges: map[rangeClass][]timeline.Range{}, unreliable: map[rangeClass][]timeline.Range{}}
	deadline := time.Now().Add(countTimeout)
	for part := range splitUploaded(state, hosts, window, getWindowLimit(len(state.Hosts))) {
		if time.Now().After(deadline) {
			return stored, part.Start
		}
		next := r.collectInventory(ctx, state, part)
		appendClipped(stored.ranges, next.ranges, part)
		appendClipped(stored.unreliable, next.unreliable, part)
		stored.silentCount = max(stored.silentCount, next.silentCount)
	}
	return stored, window.End
}

// splitUploaded yields ascending ranges of at most maxLength that cover the time that hosts have uploaded in window.
func splitUploaded(state *catalog.State, hosts []hostProgress, window timeline.Range, maxLength time.Duration) iter.Seq[timeline.Range] {
	return func(yield func(timeline.Range) bool) {
		var remaining []timeline.Range
		for _, host := range hosts {
			for _, uploaded := range host.listUploaded(state, window) {
				remaining = append(remaining, uploaded.Range)
			}
		}
		for remaining = timeline.MergeRanges(remaining); len(remaining) > 0; {
			start := remaining[0].Start
			part := timeline.Range{Start: start, End: start + min(int64(maxLength), remaining[len(remaining)-1].End-start)}
			if !yield(part) {
				return
			}
			remaining = timeline.SubtractRanges(remaining, []timeline.Range{part})
		}
	}
}

// appendClipped adds the parts of source that lie in window to target, so that a segment in two windows counts once.
func appendClipped(target, source map[rangeClass][]timeline.Range, window timeline.Range) {
	for class, ranges := range source {
		for _, span := range ranges {
			target[class] = append(target[class], span.Intersect(window))
		}
	}
}

// assumeCopies adds enough copies of all the time that hosts have uploaded in window.
func (v inventory) assumeCopies(state *catalog.State, hosts []hostProgress, window timeline.Range) {
	for _, host := range hosts {
		for _, span := range host.listUploaded(state, window) {
			class := rangeClass{EpochKey: store.EpochKey{Host: store.HashHost(host.name), Epoch: span.Epoch}}
			v.ranges[class] = append(v.ranges[class],
				slices.Repeat([]timeline.Range{span.Range}, placement.AcknowledgeCount)...)
		}
	}
}

// mayDeliver reports whether the agent of the span at index counts as running, and has not reached the end of that span.
func (h hostProgress) mayDeliver(index int) bool {
	progress := h.progress[index]
	return progress.HasCurrentReport() && progress.ReportAge < silenceTimeout && progress.End < h.spans[index].End
}

// listPending returns the time that running agents may still deliver: each only that of its own epoch.
func (h hostProgress) listPending() (pending []timeline.Range) {
	for i, span := range h.spans {
		if h.mayDeliver(i) {
			pending = append(pending, h.progress[i].ListPending(span.Range)...)
		}
	}
	return pending
}

// listUnsent returns the part of listPending in the span at index after its agent's latest upload, whether or not that was stored.
// If the agent uploads only backlog, the time until now is in its spool, and is not part of the result.
func (h hostProgress) listUnsent(index int, now time.Time) []timeline.Range {
	if !h.mayDeliver(index) {
		return nil
	}
	span, progress := h.spans[index].Range, h.progress[index]
	span.Start = max(span.Start, progress.End, progress.SentEnd)
	hasSpool := span.End == api.OpenEnd || progress.Report.PendingSegments > 0
	if hasSpool && progress.Report.Backlog && span.Start < now.Add(-silenceTimeout).UnixNano() {
		span.Start = now.UnixNano()
	}
	return progress.ListPending(span)
}
