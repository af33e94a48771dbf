package infer

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
)

func observeTiles(h *testHost, first timeline.Tile, count int) observedHost {
	observed := observedHost{}
	for tile := first; tile < first+timeline.Tile(count); tile++ {
		observed[tile], _ = h.ReadObservation(tile, false)
	}
	return observed
}

func TestSolutionDoesNotDependOnEarlierSolves(t *testing.T) {
	const tileCount = 2 * maxCachedTiles
	random := rand.New(rand.NewPCG(1, 0))
	first := timeline.TileAt(int64(time.Hour))
	var versions [2]observedHost
	for version := range versions {
		h := newTestHost(t, 5*time.Second)
		for range 300 {
			h.addGrant(random.Int64N(tileCount*250_000), 300+random.Int64N(900), 100+random.Int64N(600_000), random.Uint64N(3))
		}
		versions[version] = observeTiles(h, first, tileCount)
	}
	reused := newTestHost(t, 5*time.Second).solver
	tile := first
	for step := range 60 {
		// Most solves follow the previous one. The others jump, or find other events in the same tiles.
		tile = first + (tile-first+1)%tileCount
		if random.IntN(5) == 0 {
			tile = first + timeline.Tile(random.IntN(tileCount))
		}
		observed := versions[step/7%2]
		actual, err := reused.SolveTile(0, tile, observed, 1)
		testutil.NoError(t, err)
		expected, err := newTestHost(t, 5*time.Second).solver.SolveTile(0, tile, observed, 1)
		testutil.NoError(t, err)
		if !bytes.Equal(actual.data, expected.data) {
			t.Fatalf("step %d: tile %d has other decisions than under a new solver", step, tile-first)
		}
		if count := len(reused.tileCaches[0].Load().entries); count > maxCachedTiles {
			t.Fatalf("step %d: %d tiles are cached, expected at most %d", step, count, maxCachedTiles)
		}
	}
}

func TestRepliesPairAcrossTiles(t *testing.T) {
	h := newTestHost(t, 5*time.Second)
	events := h.addGrant(240_000, 600, 30_000, 1)
	// Only its ID distinguishes this call from the first.
	equalMessage := h.addEvent(240_600, movePoint, nil, 2)
	equalReply := h.addEvent(260_000, moved, equalMessage)
	p := h.solver.acquireProblem(1)
	_, err := p.loadScope(0, timeline.TileAt(equalMessage.Time), h, &outage{})
	testutil.NoError(t, err)
	for _, pair := range [][2]*wire.Event{{events[0], events[3]}, {events[1], events[2]}, {equalMessage, equalReply}} {
		call, reply := p.window.FindEvent(pair[0].Ref()), p.window.FindEvent(pair[1].Ref())
		partners := []int32{p.window.Events[reply].Partner, p.window.Events[call].Partner}
		if !slices.Equal(partners, []int32{call, reply}) {
			t.Errorf("call %d and reply %d have the partners %v", call, reply, partners)
		}
	}
}
