package status

import (
	"cmp"
	"context"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/membership"
	"kilntrace/internal/cluster/collector/read"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/placement"
	"kilntrace/internal/cluster/store"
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
}

// inventory is the ranges that the responding collectors hold. A range appears once per copy.
type inventory struct {
	ranges      map[rangeClass][]timeline.Range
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
	for class, ranges := range byClass {
		stored = append(stored, storedRanges{class, timeline.MergeRanges(ranges)})
	}
	return stored, err
}

func (r *Reporter) collectInventory(ctx context.Context, state *catalog.State, window timeline.Range) inventory {
	responses := membership.GatherResponses(ctx, r.cluster, state, r.coverage, window)
	result := inventory{map[rangeClass][]timeline.Range{}, len(state.Roster.Members) - len(responses)}
	for _, stored := range slices.Concat(responses...) {
		result.ranges[stored.Class] = append(result.ranges[stored.Class], stored.Ranges...)
	}
	return result
}

// describeCoverage partitions window by the state of host.
func (v inventory) describeCoverage(state *catalog.State, host hostProgress, window timeline.Range) []api.Coverage {
	list := coverageList{end: window.Start}
	unreadable := timeline.NormalizeMissing(state.ListUnreadable(host.name, window))
	addUnreadable := func(end int64) {
		for ; len(unreadable) > 0 && unreadable[0].End <= end; unreadable = unreadable[1:] {
			list.extendCoverage(unreadable[0].End, string(unreadable[0].Reason), 0)
		}
	}
	for _, span := range state.Hosts[host.name].ListReadable(window) {
		addUnreadable(span.Start)
		index := slices.IndexFunc(host.spans, func(other catalog.Span) bool { return other.Epoch == span.Epoch })
		v.describeSpan(&list, host.name, span, host.progress[index])
	}
	addUnreadable(window.End)
	return list.items
}

// describeSpan extends list, which ends at the start of span, to its end.
func (v inventory) describeSpan(list *coverageList, host string, span catalog.Span, progress replica.Progress) {
	copyCount, uncoveredCount := 0, 0
	for _, edge := range v.listEdges(store.EpochKey{Host: store.HashHost(host), Epoch: span.Epoch}, span.Range) {
		switch {
		case copyCount > 0:
			list.extendCoverage(edge.time, api.Covered, min(copyCount, placement.CopyCount))
		case uncoveredCount > 0:
			list.extendCoverage(edge.time, string(timeline.NotCaptured), 0)
		default:
			for _, missing := range read.ExplainAbsence(host, timeline.Range{Start: list.end, End: edge.time}, progress,
				v.silentCount) {
				list.extendCoverage(missing.End, string(missing.Reason), 0)
			}
		}
		copyCount += edge.copyChange
		uncoveredCount += edge.uncoveredChange
	}
}

// rangeEdge is an instant at which the number of stored ranges changes.
type rangeEdge struct {
	time                        int64
	copyChange, uncoveredChange int
}

// listEdges returns the sorted edges of an epoch's ranges within span. The last is at span.End.
func (v inventory) listEdges(key store.EpochKey, span timeline.Range) []rangeEdge {
	edges := []rangeEdge{{time: span.End}}
	for isUncovered, change := range map[bool]rangeEdge{false: {copyChange: 1}, true: {uncoveredChange: 1}} {
		for _, stored := range v.ranges[rangeClass{key, isUncovered}] {
			if part := stored.Intersect(span); !part.IsEmpty() {
				edges = append(edges, rangeEdge{part.Start, change.copyChange, change.uncoveredChange},
					rangeEdge{part.End, -change.copyChange, -change.uncoveredChange})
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

// ListMissing returns the time in window of which the cluster has no packets of the given hosts, except what running
// agents are about to deliver. Beyond the limit of a status window it reads no index, and lists only what the catalog
// shows.
func (r *Reporter) ListMissing(ctx context.Context, state *catalog.State, names []string,
	window timeline.Range) (missing []timeline.Missing) {
	hasReadableTime := slices.ContainsFunc(names, func(name string) bool {
		return len(state.Hosts[name].ListReadable(window)) > 0
	})
	if !hasReadableTime || api.MeasureRange(window) > getWindowLimit(len(state.Hosts)) {
		for _, name := range names {
			missing = append(missing, state.ListUnreadable(name, window)...)
		}
		return timeline.NormalizeMissing(missing)
	}
	hosts := r.gatherHostProgress(ctx, state, names)
	stored := r.collectInventory(ctx, state, window)
	for _, host := range hosts {
		isLive := host.summarizeHost(time.Now()).State == api.AgentLive
		for _, part := range stored.describeCoverage(state, host, window) {
			reason := timeline.Reason(part.State)
			if part.State != api.Covered && !(isLive && reason == timeline.NotFlushed) {
				span := timeline.Range{Start: part.Start.UnixNano(), End: part.End.UnixNano()}
				missing = append(missing, timeline.Missing{Host: host.name, Range: span, Reason: reason})
			}
		}
	}
	return missing
}
