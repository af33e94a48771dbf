package infer

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// newMixedHost returns a host with runCount overlapping runs around a tile boundary. Some fail, time out, lack a
// message or are indistinguishable.
func newMixedHost(t testing.TB, seed uint64, runCount int) *testHost {
	random := rand.New(rand.NewPCG(seed, 0))
	h := newTestHost(t, 20*time.Millisecond)
	for range runCount {
		start := 220_000 + random.Int64N(60_000)
		route := random.Uint64N(3)
		switch random.IntN(8) {
		case 0:
			h.addEvent(start+600, refused, h.addEvent(start, request, nil, route))
		case 1:
			trigger := h.addEvent(start, request, nil, route)
			call := h.addEvent(start+600, movePoint, nil, route)
			h.addEvent(start+20_800, refused, trigger)
			h.addEvent(start+30_000, moved, call)
		case 2:
			h.markLost(h.addGrant(start, 600, 8000, route)[random.IntN(4)])
		default:
			h.addGrant(start, 300+random.Int64N(900), 100+random.Int64N(15_000), route)
		}
	}
	return h
}

// expandNotes lists the note of each move, whatever its index.
func expandNotes(source *decisions) (moves []storedMove, notes []moveNote) {
	for _, next := range source.moves {
		if next.note != 0 {
			notes = append(notes, source.notes[next.note-1])
			next.note = 1
		}
		moves = append(moves, next)
	}
	return moves, notes
}

func TestDecodedDecisionsEqualTheSolvers(t *testing.T) {
	for seed := range uint64(40) {
		h := newMixedHost(t, seed, 5*int(seed))
		for tile := timeline.TileAt(int64(time.Hour)); tile <= timeline.TileAt(int64(time.Hour))+1; tile++ {
			p := h.solver.acquireProblem(1)
			extent, err := p.solveTile(0, tile, h)
			if err != nil {
				t.Fatal(err)
			}
			events := extent.getCoreEvents()
			p.extractDecisions(tile, events)
			expected := decisions{runs: slices.Clone(p.decisions.runs), resumptions: slices.Clone(p.decisions.resumptions)}
			expectedMoves, expectedNotes := expandNotes(&p.decisions)
			data, err := p.encoder.encodeDecisions(h.solver.library, &p.decisions, &p.window, p.coreStart)
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			solution, err := decodeWholeSolution(h.solver, tile, events, data)
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			moves, notes := expandNotes(solution.decoded)
			if !slices.Equal(solution.decoded.runs, expected.runs) || !slices.Equal(solution.decoded.resumptions, expected.resumptions) ||
				!reflect.DeepEqual(moves, expectedMoves) || !reflect.DeepEqual(notes, expectedNotes) {
				t.Fatalf("seed %d, tile %d: the decoded decisions differ", seed, tile)
			}
		}
	}
}

// decodeWholeSolution is DecodeSolution, but also decodes the runs.
func decodeWholeSolution(solver *Solver, tile timeline.Tile, events []wire.Event, data []byte) (*Solution, error) {
	solution, err := solver.DecodeSolution(0, tile, events, data)
	if err == nil {
		_, err = solution.getDecisions()
	}
	return solution, err
}

func TestHeaderSparesTheRunsOnlyForATriggerWithoutOwner(t *testing.T) {
	h := newEditedHost(t, func(_ *model.Model, steps []model.Step) []model.Step {
		steps[0].Count, steps[2].Count = 400, 400
		return []model.Step{steps[0], steps[2]}
	})
	const runCount, failingRun = 100, 60
	for run := range int64(runCount) {
		call := h.addEvent(1000+2000*run, request, nil, uint64(run))
		outcome := granted
		if run == failingRun {
			outcome = refused
		}
		h.addEvent(1600+2000*run, outcome, call)
	}
	solved, err := h.ReadSolution(timeline.TileAt(h.events[0].Time))
	if err != nil {
		t.Fatal(err)
	}
	solution, err := decodeWholeSolution(h.solver, solved.tile, solved.events, solved.data)
	if err != nil || solution.decoded.owners[2*failingRun] == 0 {
		t.Fatalf("error %v, or the failing run is not stored", err)
	}
	sparedCount := 0
	for index, owner := range solution.decoded.owners {
		if source, _ := solution.getDecisionsFor(index); source == solution.header && owner != 0 {
			t.Errorf("the header hides the owner of event %d", index)
		} else if source == solution.header {
			sparedCount++
		}
	}
	if sparedCount < runCount*9/10 {
		t.Errorf("only %d of %d triggers need no runs", sparedCount, runCount)
	}
}

func TestUsualRunsTakeUnderOneBitEach(t *testing.T) {
	const runCount = 200
	h := newTestHost(t, time.Second)
	for index := range int64(runCount) {
		h.addGrant(1000+1200*index, 600, 3000, uint64(index))
	}
	solution, err := h.ReadSolution(timeline.TileAt(h.events[0].Time))
	if err != nil {
		t.Fatal(err)
	}
	if size := len(h.solver.EncodeSolution(solution)); size > runCount/8+10 {
		t.Errorf("%d runs take %d bytes", runCount, size)
	}
}

func TestRunWithinATileLoadsNoOtherTile(t *testing.T) {
	h := &recordingHost{testHost: newTestHost(t, time.Second)}
	h.addGrant(245_000, 600, 10_000, 1)
	events := h.addGrant(300_000, 600, 5000, 2)
	if _, err := h.solver.FindRun(0, events[1], h); err != nil || len(h.observed) > 0 || len(slices.Compact(h.solved)) != 1 {
		t.Errorf("error %v after reading tiles %v and solving %v", err, h.observed, h.solved)
	}
}

func TestDecodingRejectsOtherEventsAndTruncatedData(t *testing.T) {
	h := newMixedHost(t, 1, 100)
	solution, err := h.ReadSolution(timeline.TileAt(h.events[0].Time))
	if err != nil {
		t.Fatal(err)
	}
	for name, input := range map[string]struct {
		events []wire.Event
		data   []byte
	}{
		"fewer events": {solution.events[1:], solution.data},
		"no data":      {solution.events, nil},
		"half":         {solution.events, solution.data[:len(solution.data)/2]},
	} {
		if _, err := decodeWholeSolution(h.solver, solution.tile, input.events, input.data); !errors.Is(err, ErrInvalidDecisions) {
			t.Errorf("%s: error %v, expected ErrInvalidDecisions", name, err)
		}
	}
}

func FuzzDecodeSolution(f *testing.F) {
	h := newMixedHost(f, 1, 30)
	solution, err := h.ReadSolution(timeline.TileAt(h.events[0].Time))
	if err != nil {
		f.Fatal(err)
	}
	f.Add(solution.data)
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := decodeWholeSolution(h.solver, solution.tile, solution.events, data)
		if err != nil {
			return
		}
		for _, run := range decoded.decoded.runs {
			if run.moves.end <= run.moves.start || int(run.moves.end) > len(decoded.decoded.moves) {
				t.Fatalf("run has moves %v of %d", run.moves, len(decoded.decoded.moves))
			}
		}
	})
}
