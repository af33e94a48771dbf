package infer

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/program/programtest"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// secondPoint runs on a third host.
const secondPoint = point + 1

// deadHost is a blockedHost whose flow to secondPoint is blocked too, until deadEnd.
type deadHost struct {
	*blockedHost
	deadEnd int64
}

// newDeadHost returns a host whose front calls either point without a timeout. The connection to point is reset at abortTime
// microseconds. adjust changes the call.
func newDeadHost(t *testing.T, abortTime int64, adjust func(call *model.Step)) *deadHost {
	source := newTestModel(0)
	source.Deployment.Hosts = append(source.Deployment.Hosts, deployment.Host{Name: "c"})
	source.Deployment.Components = append(source.Deployment.Components, deployment.Component{Name: "second", Class: "Point", Host: "c"})
	call := &source.Rules[0].Steps[1]
	call.Outcomes[1].Reply, call.Cases[0].When = model.AbortedOutcome, model.AbortedOutcome
	adjust(call)
	solver, err := NewSolver(source)
	testutil.NoError(t, err)
	h := &deadHost{newBlockedHost(&testHost{solver: solver}, wire.Unacknowledged, 0, abortTime), wire.OpenEnd}
	h.block.IsAborted, h.block.Queued.End = true, h.block.End
	return h
}

func (h *deadHost) ListRecentBlocks(tile timeline.Tile) ([]wire.Block, error) {
	blocks, err := h.blockedHost.ListRecentBlocks(tile)
	dead := h.block
	dead.Peer, dead.Start, dead.End = 2, dead.Start-1, h.deadEnd
	if tile < timeline.TileAt(dead.End) {
		dead.End, dead.IsAborted = wire.OpenEnd, false
	}
	dead.Queued.End = dead.End
	return slices.Insert(blocks, 0, dead), err
}

func (h *deadHost) FindFinalBlock(block wire.Block, _ timeline.Tile) (wire.Block, error) {
	blocks, err := h.ListRecentBlocks(timeline.TileAt(2 * int64(time.Hour)))
	return blocks[slices.IndexFunc(blocks, func(other wire.Block) bool { return other.IsVersionOf(&block) })], err
}

func (h *deadHost) ReadSolution(tile timeline.Tile) (_ *Solution, err error) {
	if h.solutions[tile] == nil {
		h.solutions[tile], err = h.solver.SolveTile(0, tile, h, 1)
	}
	return h.solutions[tile], err
}

func (h *deadHost) checkAbortIsCause(t *testing.T, failure *wire.Event, to deployment.ComponentIndex) {
	t.Helper()
	run, err := h.solver.FindRun(0, failure, h)
	testutil.NoError(t, err)
	if cause := run.Steps[run.findStep(failure)].Cause; cause == NoStep || !run.Steps[cause].Aborted || run.Steps[cause].To != to {
		t.Errorf("the run is %q with the steps %+v, expected the aborted call to component %d as the cause", h.formatRun(run), run.Steps, to)
	}
}

// The reset resumes all callers at once, so the failure follows it by far more than the profiled delay.
func TestFailureThatQueuesAfterAResetHasTheAbortedCallAsItsCause(t *testing.T) {
	t.Parallel()
	h := newDeadHost(t, 3_000_000, func(*model.Step) {})
	h.checkAbortIsCause(t, h.addEvent(3_020_000, refused, h.addEvent(2_000_000, request, nil, 7)), point)
}

// Two competing requests make the tile of their triggers read ahead to their replies.
func TestResetWithinTheLookaheadAbortsAnUnsentCall(t *testing.T) {
	t.Parallel()
	h := newDeadHost(t, 2_700_000, func(*model.Step) {})
	first, second := h.addEvent(2_000_000, request, nil, 7), h.addEvent(2_001_000, request, nil, 7)
	failures := []*wire.Event{h.addEvent(2_700_200, refused, first), h.addEvent(2_700_400, refused, second)}
	for _, failure := range failures {
		h.checkAbortIsCause(t, failure, point)
	}
}

func TestFirstResetIsTheCauseOfAnUnsentFanout(t *testing.T) {
	t.Parallel()
	h := newDeadHost(t, 3_000_000, func(call *model.Step) {
		call.FanoutAll, call.Spread = true, programtest.NewHistogram(5*time.Microsecond)
	})
	h.deadEnd = int64(time.Hour + 2*time.Second)
	h.checkAbortIsCause(t, h.addEvent(3_000_200, refused, h.addEvent(1_000_000, request, nil, 7)), secondPoint)
}
