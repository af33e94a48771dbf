package infer

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// blockReadRecorder records the tiles whose blocks are read, and has no block.
type blockReadRecorder struct {
	Solutions
	BlockLocator
	tiles []timeline.Tile
}

func (r *blockReadRecorder) ListRecentBlocks(tile timeline.Tile) ([]wire.Block, error) {
	r.tiles = append(r.tiles, tile)
	return nil, nil
}

func TestLateAbortsAreSearchedOnlyAfterACapturedRequest(t *testing.T) {
	const requestTime = 1_800_000_000 * int64(time.Second)
	request := move{event: &wire.Event{Message: wire.Message{Kind: wire.KindCall, Time: requestTime}}}
	unsent := move{
		program:     &program.Program{Targets: []program.Targets{{Remote: []deployment.ComponentIndex{1}}}},
		instruction: &program.Instruction{Operation: program.Call}, action: lattice.Transmit, to: 1, depth: 1, outcome: program.NoMessage,
	}
	for _, c := range []struct {
		moves    []move
		expected []timeline.Tile
	}{{[]move{request, unsent}, []timeline.Tile{timeline.TileAt(requestTime + MaxLookahead)}}, {[]move{unsent}, nil}} {
		recorder := &blockReadRecorder{}
		if _, err := (&assembly{solutions: recorder}).listLateAborts(c.moves); err != nil || !slices.Equal(recorder.tiles, c.expected) {
			t.Errorf("%d moves read the blocks of the tiles %v with error %v, expected %v", len(c.moves), recorder.tiles, err, c.expected)
		}
	}
}
