package collector

import (
	"context"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/store"
)

func TestOneWrongClockDeletesNothing(t *testing.T) {
	n, err := Open(Config{Listen: "127.0.0.1:0", DataDirectory: t.TempDir(), Bootstrap: true})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- n.Run(ctx) }()
	defer func() {
		cancel()
		<-stopped
	}()
	record := store.Record{Descriptor: store.Descriptor{Key: store.Key{Range: timeline.Range{Start: 1, End: 2}}}}
	if _, err := n.replica.Append([]store.Record{record}); err != nil || n.replica.Seal() != nil {
		t.Fatal(err)
	}
	now := time.Now()
	past, future := now.AddDate(-1, 0, 0), now.AddDate(1, 0, 0)
	for i, step := range []struct {
		clocks        []time.Time
		expectedCount int64
	}{
		{[]time.Time{past}, 1},
		{[]time.Time{past, now}, 1},
		{[]time.Time{now, now, now}, 1},
		{[]time.Time{future}, 1},
		{[]time.Time{future, now}, 1},
		{[]time.Time{future, now, now}, 1},
		{[]time.Time{future, future, now}, 0},
	} {
		err := n.retention.DeleteExpired(ctx, step.clocks)
		if err != nil || n.replica.GetUsage().SegmentCount != step.expectedCount {
			t.Fatalf("step %d: %d segments remain (%v), expected %d", i, n.replica.GetUsage().SegmentCount, err,
				step.expectedCount)
		}
	}
}
