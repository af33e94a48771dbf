package runcache

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model/wire"
)

const eventCount = 200

func newEvents(tile timeline.Tile) []wire.Event {
	random, events := rand.New(rand.NewPCG(1, uint64(tile))), make([]wire.Event, eventCount)
	for index := range events {
		events[index].Time, events[index].ID.Sequence = tile.Range().Start+random.Int64N(timeline.TileLength), random.Uint64()
	}
	slices.SortFunc(events, func(a, b wire.Event) int { return int(a.Time - b.Time) })
	return events
}

// addTile stores newEvents(tile), with the even events resolved and every fourth one unanswered.
func addTile(t *testing.T, c *Cache, tile timeline.Tile, validity Validity) {
	events := newEvents(tile)
	builder := NewBuilder(tile, events)
	for index := 0; index < len(events); index += 2 {
		builder.ResolveEvent(index, builder.AddRun(&stitch.Match{Run: &infer.Run{Steps: []infer.Step{{}, {Event: &events[index]}}}}), 1, index%4 == 0)
	}
	if err := c.AddTile(Key{Tile: tile}, validity, builder); err != nil {
		t.Fatal(err)
	}
}

func createCache(t *testing.T, size int64) (*Cache, string) {
	path := filepath.Join(t.TempDir(), "runs")
	c, err := Create(path, size)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c, path
}

func TestListEntries(t *testing.T) {
	c, _ := createCache(t, 1<<20)
	addTile(t, c, 7, Validity{})
	tile, events, random := c.FindTile(t.Context(), Key{Tile: 7}, 0), newEvents(7), rand.New(rand.NewPCG(2, 2))
	if entries, err := tile.ListEntries(timeline.Range{End: 1 << 60}, Condition{Failures: true}); err != nil || len(entries) != eventCount*3/4 {
		t.Errorf("%d entries may be failures (error %v), expected the unanswered and the unresolved ones", len(entries), err)
	}
	for range 100 {
		first := random.IntN(eventCount)
		last := first + random.IntN(eventCount-first)
		entries, err := tile.ListEntries(timeline.Range{Start: events[first].Time, End: events[last].Time}, Condition{})
		if err != nil || len(entries) != last-first {
			t.Fatalf("events %d to %d: %d entries, error %v", first, last, len(entries), err)
		}
		for offset, entry := range entries {
			if index := first + offset; entry.Event().Ref() != events[index].Ref() || entry.IsResolved != (index%2 == 0) || entry.IsUnanswered != (index%4 == 0) {
				t.Fatalf("event %d has the entry %+v", index, entry)
			}
		}
		if entries, err = tile.ListEntries(timeline.Range{End: 1 << 60}, Condition{ID: &events[last].ID}); err != nil || len(entries) != 1 || entries[0].Event().Ref() != events[last].Ref() {
			t.Fatalf("the ID of event %d yields %+v, error %v", last, entries, err)
		}
	}
}

func TestEvictionKeepsLatestTilesWithinSize(t *testing.T) {
	const size, tileCount = 64 << 10, 100
	c, path := createCache(t, size)
	for tile := range timeline.Tile(tileCount) {
		addTile(t, c, tile, Validity{})
	}
	statistics := c.Statistics()
	if status, err := os.Stat(path); err != nil || status.Size() > size || statistics.Size < size/2 || statistics.TileCount == tileCount {
		t.Fatalf("file %+v, error %v, statistics %+v", status, err, statistics)
	}
	for tile := range timeline.Tile(tileCount) {
		if found := c.FindTile(t.Context(), Key{Tile: tile}, 0) != nil; found != (tile.Range().End > statistics.EvictedEnd) {
			t.Errorf("tile %d: found is %t with statistics %+v", tile, found, statistics)
		}
	}
}

func TestValidity(t *testing.T) {
	c, _ := createCache(t, 1<<20)
	addTile(t, c, 1, Validity{IsComplete: true, CoverageGeneration: 3})
	addTile(t, c, 2, Validity{CoverageGeneration: 3})
	if !c.HasTile(Key{Tile: 1}, 4) || !c.HasTile(Key{Tile: 2}, 3) || c.HasTile(Key{Tile: 2}, 4) || c.HasTile(Key{ModelVersion: "other", Tile: 1}, 3) {
		t.Error("expected only a complete tile to outlast its generation, and none its model")
	}
}

func TestDamagedTileIsMiss(t *testing.T) {
	c, _ := createCache(t, 1<<20)
	addTile(t, c, 1, Validity{})
	if _, err := c.ring.file.WriteAt([]byte("damage"), 100); err != nil {
		t.Fatal(err)
	}
	if c.FindTile(t.Context(), Key{Tile: 1}, 0) != nil || c.HasTile(Key{Tile: 1}, 0) {
		t.Error("the cache still has the damaged tile")
	}
}
