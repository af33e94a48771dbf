package lattice

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/program"
	fixture "kilntrace/internal/engine/infer/program/programtest"
	"kilntrace/internal/model/wire"
)

func TestPausesDoNotDependOnTileBoundaries(t *testing.T) {
	library, err := program.Compile(fixture.NewModel(fixture.NewMove(), fixture.NewReply("Granted")))
	testutil.NoError(t, err)
	random := rand.New(rand.NewPCG(1, 0))
	now := int64(time.Hour)
	core := timeline.Range{Start: now, End: now + timeline.TileLength}
	var events []wire.Event
	for range 300 {
		now += random.Int64N(int64(25 * time.Millisecond))
		message := wire.Message{Time: now, Kind: wire.KindCall, Type: fixture.FindType("Request"), From: fixture.Client, To: fixture.Front}
		if random.IntN(4) == 0 {
			message.Type = fixture.FindType("Move")
			message.From = fixture.Front
			message.To = fixture.FirstPoint
			message.Outbound = true
		}
		events = append(events, wire.Event{Message: message, EffectiveTime: now})
	}
	listPauses := func(tileSize int) []pause {
		window := new(Window)
		window.Reset(library, library.Host(0), core, now, len(events))
		for part := range slices.Chunk(events, tileSize) {
			tile := new(Tile)
			new(Indexer).IndexTile(tile, library, library.Host(0), part[0].Time, part)
			window.Append(tile, part)
		}
		slices.SortFunc(window.pauses, func(a, b pause) int { return cmp.Or(cmp.Compare(a.end, b.end), a.component-b.component) })
		return window.pauses
	}
	expected := listPauses(len(events))
	if !slices.ContainsFunc(expected, func(next pause) bool { return next.score > unconfirmedPauseScore }) {
		t.Fatalf("none of the %d pauses has an overdue call", len(expected))
	}
	for _, tileSize := range []int{1, 2, 7, 50} {
		if actual := listPauses(tileSize); !slices.Equal(actual, expected) {
			t.Errorf("tiles of %d events give %d pauses that differ from the %d of one tile", tileSize, len(actual), len(expected))
		}
	}
}
