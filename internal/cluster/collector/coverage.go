package collector

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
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

func (n *Node) listStoredRanges(ctx context.Context, window timeline.Range) ([]storedRanges, error) {
	byClass := map[rangeClass][]timeline.Range{}
	err := n.store.Scan(window, func(entries []store.Entry) error {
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

func (n *Node) serveCoverage(w http.ResponseWriter, r *http.Request) error {
	return serveJSON(w, r, 1<<10, n.listStoredRanges)
}

func (n *Node) collectInventory(ctx context.Context, state *catalog.State, window timeline.Range) inventory {
	responses := callMembers(ctx, n, state.Roster.Members, coveragePath, window, n.listStoredRanges)
	result := inventory{map[rangeClass][]timeline.Range{}, len(state.Roster.Members) - len(responses)}
	for _, stored := range slices.Concat(responses...) {
		result.ranges[stored.Class] = append(result.ranges[stored.Class], stored.Ranges...)
	}
	return result
}

// describeCoverage partitions window by the state of host.
func (v inventory) describeCoverage(host hostProgress, window timeline.Range) []api.Coverage {
	list := coverageList{end: window.Start}
	for i, span := range host.spans {
		owned := span.Intersect(window)
		if owned.IsEmpty() {
			continue
		}
		list.extend(owned.Start, string(timeline.NotCaptured), 0)
		copyCount, uncoveredCount := 0, 0
		for _, edge := range v.listEdges(store.EpochKey{Host: store.HashHost(host.name), Epoch: span.Epoch}, owned) {
			switch {
			case copyCount > 0:
				list.extend(edge.time, api.Covered, min(copyCount, placement.CopyCount))
			case uncoveredCount > 0:
				list.extend(edge.time, string(timeline.NotCaptured), 0)
			default:
				for _, missing := range explainAbsence(host.name, timeline.Range{Start: list.end, End: edge.time}, host.progress[i], v.silentCount) {
					list.extend(missing.End, string(missing.Reason), 0)
				}
			}
			copyCount, uncoveredCount = copyCount+edge.copyChange, uncoveredCount+edge.uncoveredChange
		}
	}
	list.extend(window.End, string(timeline.NotCaptured), 0)
	return list.items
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
				edges = append(edges, rangeEdge{part.Start, change.copyChange, change.uncoveredChange}, rangeEdge{part.End, -change.copyChange, -change.uncoveredChange})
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

func (l *coverageList) extend(end int64, state string, copies int) {
	if end <= l.end {
		return
	}
	if last := len(l.items) - 1; last < 0 || l.items[last].State != state || l.items[last].Copies != copies {
		l.items = append(l.items, api.Coverage{Start: time.Unix(0, l.end).UTC(), State: state, Copies: copies})
	}
	l.items[len(l.items)-1].End, l.end = time.Unix(0, end).UTC(), end
}
