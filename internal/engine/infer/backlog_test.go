package infer

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// blockedHost is a testHost whose flow to the point has one block. It caches its results, as a query does.
type blockedHost struct {
	*testHost
	block     wire.Block
	solutions map[timeline.Tile]*Solution
	backlog   *Backlog
}

var pointFlow = wire.Flow{Transport: wire.TCP}

// newBlockedHost takes the times of the block in microseconds. Its backlog leaves within a millisecond.
func newBlockedHost(h *testHost, reason wire.BlockReason, start, end int64) *blockedHost {
	start, end = int64(time.Hour)+1000*start, int64(time.Hour)+1000*end
	return &blockedHost{testHost: h, solutions: map[timeline.Tile]*Solution{}, block: wire.Block{
		Flow: pointFlow, Peer: 1, Reason: reason, Start: start, End: end, Queued: timeline.Range{Start: start, End: end + int64(time.Millisecond)},
	}}
}

// markQueued puts event on the blocked flow.
func (h *blockedHost) markQueued(event *wire.Event) *wire.Event {
	stored := &h.events[event.ID.Sequence]
	stored.ID.Flow, stored.MaxQueueDelay = pointFlow, event.Time-h.block.Queued.Start
	return new(*stored)
}

func (h *blockedHost) ListRecentBlocks(tile timeline.Tile) ([]wire.Block, error) {
	block := h.block
	if tile < timeline.TileAt(block.Start) {
		return nil, nil
	} else if tile < timeline.TileAt(block.End) {
		block.End, block.Queued.End, block.IsAborted = wire.OpenEnd, wire.OpenEnd, false
	}
	return []wire.Block{block}, nil
}

func (h *blockedHost) ReadObservation(tile timeline.Tile, optional bool) (observation *wire.Observation, err error) {
	if observation, err = h.testHost.ReadObservation(tile, optional); err == nil && tile <= timeline.TileAt(h.block.Queued.End) {
		observation.Blocks, err = h.ListRecentBlocks(tile)
	}
	return observation, err
}

func (h *blockedHost) ReadSolution(tile timeline.Tile) (_ *Solution, err error) {
	if h.solutions[tile] == nil {
		h.solutions[tile], err = h.solver.SolveTile(0, tile, h, 1)
	}
	return h.solutions[tile], err
}

func (h *blockedHost) FindFinalBlock(wire.Block, timeline.Tile) (wire.Block, error) {
	return h.block, nil
}

func (h *blockedHost) LoadBacklog(block wire.Block) (_ *Backlog, err error) {
	if h.backlog == nil {
		h.backlog, err = h.solver.MatchBacklog(0, block, h, h)
	}
	return h.backlog, err
}

func (h *blockedHost) LoadWrites(tile timeline.Tile) (*TileWrites, error) {
	return h.solver.ListWrites(0, tile, h)
}

// expectRun is testHost.expectRun with the block.
func (h *blockedHost) expectRun(t *testing.T, expected string, events ...*wire.Event) (run *Run) {
	t.Helper()
	for _, event := range events {
		var err error
		run, err = h.solver.FindRun(0, event, h)
		testutil.NoError(t, err)
		if actual := h.formatRun(run); actual != expected || slices.ContainsFunc(events, func(other *wire.Event) bool { return !run.containsEvent(other) }) {
			t.Fatalf("the run of event %d is %q, expected %q with the given events", event.ID.Sequence, actual, expected)
		}
	}
	return run
}

// The requests come in two bursts, so the position of a call in the backlog says little about its time. The first burst times out.
func TestEqualCallsOfABacklogKeepTheOrderOfTheirWrites(t *testing.T) {
	t.Parallel()
	const end, timeout, burstSize = 4_000_000, 2_000_000, 12
	h := newBlockedHost(newTestHost(t, timeout*time.Microsecond), wire.Unacknowledged, 0, end)
	var runs [][]*wire.Event
	for index := range int64(2 * burstSize) {
		start := 1_000_000 + index/burstSize*1_200_000 + index*10_000
		trigger, call := h.addEvent(start, request, nil, 7), h.markQueued(h.addEvent(end+index, movePoint, nil, 7))
		replyTime := end + 5000 + 100*(index*7%(2*burstSize))
		events := []*wire.Event{trigger, call, h.addEvent(replyTime, moved, call)}
		if index < burstSize {
			runs = append(runs, append(events, h.addEvent(start+timeout+800, refused, trigger)))
		} else {
			runs = append(runs, append(events, h.addEvent(end+20_000, granted, trigger)))
		}
	}
	for _, events := range runs[:burstSize] {
		run := h.expectRun(t, "Request (Check) (Free) Move:timeout Refused:cause=3 Moved", events...)
		if confidence := run.Steps[4].CauseConfidence; confidence > orderedMatchConfidence {
			t.Errorf("a call that only its order identifies is the cause at %v, expected at most %v", confidence, orderedMatchConfidence)
		}
	}
	for _, events := range runs[burstSize:] {
		h.expectRun(t, "Request (Check) (Free) Move Moved Granted", events...)
	}
}

func TestFanoutAcceptsAPromptReplyAfterASlowHandshake(t *testing.T) {
	h := newBlockedHost(newFanoutHost(t, 50*time.Millisecond), wire.PendingHandshake, 600, 1_000_600)
	trigger, first, second := h.addFanout(0, 600, 1_000_620)
	h.addEvent(5000, moved, first)
	h.addEvent(1_005_000, moved, h.markQueued(second))
	h.expectRun(t, "Request (Check) (Free) Move Moved Move Moved Granted", h.addEvent(1_005_200, granted, trigger))
}

func TestAbortedUnsentCallHasTheTimeOfItsWrite(t *testing.T) {
	source := newTestModel(0)
	call := &source.Rules[0].Steps[1]
	call.Outcomes[1].Reply, call.Cases[0].When = model.AbortedOutcome, model.AbortedOutcome
	solver, err := NewSolver(source)
	testutil.NoError(t, err)
	h := newBlockedHost(&testHost{solver: solver}, wire.Unacknowledged, 0, 3_000_000)
	h.block.IsAborted, h.block.Queued.End = true, h.block.End
	trigger := h.addEvent(500_000, request, nil, 7)
	run := h.expectRun(t, "Request (Check) (Free) (Move) Refused:cause=3", trigger, h.addEvent(3_000_200, refused, trigger))
	if delay := time.Duration(run.Steps[3].SendTime - trigger.Time); delay > 5*time.Millisecond {
		t.Errorf("the call is written %s after its request, expected at most 5ms", delay)
	}
}

// The packets of one of 40 equal requests suggest that it has written no call, although it has. Two idle seconds precede all of them.
func TestWriteThatNoDraftHasShiftsNoEqualCall(t *testing.T) {
	t.Parallel()
	const end, timeout, count, missingIndex = 4_000_000, 200_000, 40, 20
	h := newBlockedHost(newTestHost(t, timeout*time.Microsecond), wire.Unacknowledged, 0, end)
	var runs [][]*wire.Event
	for index := range int64(count) {
		start := 2_000_000 + index*20_000
		trigger, call := h.addEvent(start, request, nil, 7), h.markQueued(h.addEvent(end+index, movePoint, nil, 7))
		failureTime := start + timeout + 800
		if index == missingIndex {
			failureTime = start + 400 // as if the lock had refused
		}
		runs = append(runs, []*wire.Event{trigger, call, h.addEvent(failureTime, refused, trigger)})
	}
	for _, events := range slices.Delete(runs, missingIndex, missingIndex+1) {
		h.expectRun(t, "Request (Check) (Free) Move:timeout Refused:cause=3", events...)
	}
}
