package search

import (
	"context"
	"slices"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/packets/capture"
)

func TestDeliveredPartOfAnUnflushedRangeIsNotIndexed(t *testing.T) {
	makeMissing := func(start, end int64, reason timeline.Reason) timeline.Missing {
		return timeline.Missing{Host: "host", Range: timeline.Range{Start: start, End: end}, Reason: reason}
	}
	service := &Service{node: &coveredNode{}}
	service.Cluster = pendingCluster{pending: []api.PendingRange{{Missing: makeMissing(100, api.OpenEnd, timeline.NotFlushed)}}}
	expired := makeMissing(0, 10, timeline.Expired)
	actual := service.newCoverageProbe(t.Context()).markDelivered([]timeline.Missing{expired, makeMissing(50, 200, timeline.NotFlushed)})
	expected := []timeline.Missing{expired, makeMissing(50, 100, NotIndexed), makeMissing(100, 200, timeline.NotFlushed)}
	if !slices.Equal(actual, expected) {
		t.Errorf("missing %v, expected %v", actual, expected)
	}
}

// holedNode has a capture of every instant outside hole.
type holedNode struct {
	Node
	hole timeline.Missing
}

func (n holedNode) ReadWindow(_ context.Context, _ string, span timeline.Range) (window capture.Window, _ error) {
	if n.hole.Range = n.hole.Intersect(span); !n.hole.IsEmpty() {
		window.Missing = []timeline.Missing{n.hole}
	}
	return window, nil
}

func TestUnavailableRangeThatHasArrivedIsNotIndexed(t *testing.T) {
	arrived := timeline.Missing{Host: "host", Range: timeline.Range{Start: 10, End: 20}, Reason: timeline.Unavailable, Detail: "lost"}
	lost := timeline.Missing{Host: "host", Range: timeline.Range{Start: 30, End: 40}, Reason: timeline.Unavailable, Detail: "lost"}
	service := &Service{node: holedNode{hole: lost}}
	actual := service.newCoverageProbe(t.Context()).markDelivered([]timeline.Missing{arrived, lost})
	if expected := []timeline.Missing{{Host: "host", Range: arrived.Range, Reason: NotIndexed}, lost}; !slices.Equal(actual, expected) {
		t.Errorf("missing %v, expected %v", actual, expected)
	}
}
