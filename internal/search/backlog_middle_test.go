package search

import (
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/sim/journeytest"
)

func TestDeliveredMiddleOfABacklogOutdatesTheIndex(t *testing.T) {
	t.Parallel()
	site := journeytest.NewSite(t, journeytest.BinaryTCP, time.Millisecond, time.Minute)
	backlog := timeline.Missing{Host: "app-1", Range: journeytest.NewRange(10*time.Second, 20*time.Second), Reason: timeline.NotFlushed}
	for deliveredStart, expected := range map[time.Duration]bool{11 * time.Second: true, 19 * time.Second: false} {
		site.Missing = nil
		site.RemoveRange(journeytest.Gateway, 10*time.Second, deliveredStart, timeline.NotFlushed)
		site.RemoveRange(journeytest.Gateway, 19*time.Second, 20*time.Second, timeline.NotFlushed)
		probe := coverageProbe{ctx: t.Context(), node: &FileNode{site, site.NewEngine(), nil}, listPending: func() map[string][]api.PendingRange { return nil }}
		if actual := probe.hasChanged(backlog); actual != expected {
			t.Errorf("after a delivery from %s to 19s, hasChanged is %t, expected %t", deliveredStart, actual, expected)
		}
	}
}
