package search

import (
	"slices"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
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
