package observe_test

import (
	"context"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/journeytest"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

// idleSourceWithHole has no packet, and covers all time but its hole.
type idleSourceWithHole struct{ hole timeline.Range }

func (s idleSourceWithHole) ReadWindow(_ context.Context, host string, span timeline.Range) (capture.Window, error) {
	hole := timeline.Missing{Host: host, Range: s.hole, Reason: timeline.NotCaptured, Detail: timeline.HoleDetail}
	return capture.Window{Frames: packet.Frames(nil), Missing: []timeline.Missing{hole}}.Clip(span), nil
}

func TestHoleHidesABlockOnlyUntilItsNextRetransmission(t *testing.T) {
	w := workloadtest.Simulate(t, scenario.Options{HostCount: 6, HostRate: 100, Seed: 1, ProfileMessages: 5000})
	observer := observe.NewObserver(w.Model)
	const end = int64(1000 * time.Second)
	for length, hiddenTime := range map[time.Duration]time.Duration{3 * time.Second: 6 * time.Second, 40 * time.Second: 43 * time.Second} {
		store := observe.NewMemoryStore(t.Context(), observer, idleSourceWithHole{timeline.Range{Start: end - int64(length), End: end}})
		for age := 500 * time.Millisecond; age < 130*time.Second; age += time.Second {
			_, missing, err := observer.ListRecentBlocks(store, 0, timeline.TileAt(end+int64(age)))
			if isNamed := len(missing) > 0; err != nil || isNamed != (age < hiddenTime) {
				t.Errorf("%v after a hole of %v, the search names %v, with the error %v", age, length, missing, err)
			}
		}
	}
}

// lookupCountingStore counts the calls of Memoize, with those within a computation.
type lookupCountingStore struct {
	*observe.MemoryStore
	lookupCount *int
}

func (s lookupCountingStore) Memoize(key observe.Key, compute func(observe.Store) (observe.Result, error)) (observe.Result, error) {
	*s.lookupCount++
	return s.MemoryStore.Memoize(key, func(observe.Store) (observe.Result, error) { return compute(s) })
}

func TestSearchForBlocksReadsOneResultForEachEarlierSlot(t *testing.T) {
	w := workloadtest.Simulate(t, scenario.Options{HostCount: 6, HostRate: 100, Seed: 1, ProfileMessages: 5000})
	observer := observe.NewObserver(w.Model)
	store := lookupCountingStore{observe.NewMemoryStore(t.Context(), observer, idleSourceWithHole{}), new(int)}
	const maxLookupCount = int(flow.MaxBackoff/timeline.SlotLength) + 40
	first := timeline.TileAt(int64(1000 * time.Second))
	for tile := first; tile < first+20; tile++ {
		*store.lookupCount = 0
		_, _, err := observer.ListRecentBlocks(store, 0, tile)
		testutil.NoError(t, err)
		if tile > first && *store.lookupCount > maxLookupCount {
			t.Errorf("the search from tile %d makes %d lookups, expected at most %d", tile, *store.lookupCount, maxLookupCount)
		}
	}
}

// probeCountingStore is an observe.PortIndex that counts its calls.
type probeCountingStore struct {
	*observe.MemoryStore
	observer   *observe.Observer
	probeCount *int
}

func (s probeCountingStore) Memoize(key observe.Key, compute func(observe.Store) (observe.Result, error)) (observe.Result, error) {
	return s.MemoryStore.Memoize(key, func(observe.Store) (observe.Result, error) { return compute(s) })
}

func (s probeCountingStore) ExcludesPorts(host deployment.HostIndex, tile timeline.Tile, hash packet.PortHash) bool {
	*s.probeCount++
	summary, err := s.observer.ReadFlowSummary(s.MemoryStore, host, tile)
	return err == nil && summary.Excludes(hash)
}

func TestSearchForBlocksScansNoTileForEachAbandonedHandshake(t *testing.T) {
	const attemptCount, interval = 200, 200 * time.Millisecond
	site := journeytest.NewSite(t, journeytest.HTTP, time.Millisecond, time.Minute)
	for attempt := range attemptCount {
		site.IgnoreConnection(journeytest.Timetable, time.Second+time.Duration(attempt)*interval)
	}
	site.NewEngine()
	observer := observe.NewObserver(site.Model)
	store := probeCountingStore{observe.NewMemoryStore(t.Context(), observer, site), observer, new(int)}
	last := timeline.TileAt(journeytest.StartTime + int64(50*time.Second))
	for tile := last - 1; tile <= last; tile++ { // the first search derives the blocks of each tile
		*store.probeCount = 0
		blocks, _, err := observer.ListRecentBlocks(store, deployment.HostIndex(journeytest.Gateway), tile)
		if testutil.NoError(t, err); len(blocks) != attemptCount {
			t.Fatalf("there are %d blocks, expected %d", len(blocks), attemptCount)
		}
	}
	if *store.probeCount > attemptCount {
		t.Errorf("the search probes %d tiles, expected at most one for each of %d handshakes", *store.probeCount, attemptCount)
	}
}

func TestFollowingABlockFromEachTileIsLinearInItsLength(t *testing.T) {
	countLookups := func(length time.Duration) int {
		site := journeytest.NewSite(t, journeytest.HTTP, time.Millisecond, length)
		connection := site.Connect(time.Second, journeytest.Timetable)
		for delay := 200 * time.Millisecond; delay < length-2*time.Second; delay *= 2 {
			connection.Transmit(2*time.Second+delay, journeytest.Client, journeytest.Message{Type: "GetTrain"}, journeytest.SenderTap)
		}
		site.NewEngine()
		observer, host := observe.NewObserver(site.Model), deployment.HostIndex(journeytest.Gateway)
		store := lookupCountingStore{observe.NewMemoryStore(t.Context(), observer, site), new(int)}
		span, followingCount := journeytest.NewRange(4*time.Second, length), 0
		for tile := timeline.TileAt(span.Start); tile < timeline.TileAt(span.End); tile++ {
			blocks, _, err := observer.ListRecentBlocks(store, host, tile)
			if testutil.NoError(t, err); len(blocks) != 1 {
				t.Fatalf("tile %d has %d blocks, expected 1", tile, len(blocks))
			}
			*store.lookupCount = 0
			_, err = observer.FindFinalBlock(store, host, blocks[0], tile)
			testutil.NoError(t, err)
			followingCount += *store.lookupCount
		}
		return followingCount
	}
	shortCount, longCount := countLookups(30*time.Second), countLookups(time.Minute)
	testutil.ExpectFailure(t, "slow-http-incidents", func(t testing.TB) {
		if 2*longCount > 5*shortCount {
			t.Errorf("twice the outage takes %d lookups instead of %d, expected at most 2.5 times as many", longCount, shortCount)
		}
	})
}
