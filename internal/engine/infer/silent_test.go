package infer

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// newLockTimeoutHost returns a host whose Check times out after 200 ms, and whose Move does after moveTimeout. A Gossip lies between them.
func newLockTimeoutHost(t *testing.T, moveTimeout time.Duration) *testHost {
	m := newTestModel(moveTimeout)
	checkStep, move := m.Rules[0].Steps[0], m.Rules[0].Steps[1]
	checkStep.Timeout, checkStep.Outcomes = int64(200*time.Millisecond), append(checkStep.Outcomes, model.Outcome{Reply: "timeout"})
	checkStep.Cases = append(checkStep.Cases, move.Cases...)
	notice := model.Step{Operation: model.Send, Name: "Gossip", Message: "Gossip", To: "Client", Delay: move.Delay}
	m.Rules[0].Steps = []model.Step{checkStep, notice, move, m.Rules[0].Steps[2]}
	solver, err := NewSolver(m)
	testutil.NoError(t, err)
	return &testHost{solver: solver}
}

// No packet shows Move, as when the address of the point does not resolve. The Gossip proves that the lock has answered.
func TestCallToASilentPeerTimesOutWithoutAPacket(t *testing.T) {
	h := &cachingHost{newLockTimeoutHost(t, 200*time.Millisecond), map[timeline.Tile]*Solution{}}
	var runs [][]*wire.Event
	for start := int64(0); start < 1_000_000; start += 20_000 {
		trigger, notice := h.addEvent(start, request, nil, uint64(start)), h.addEvent(start+600, gossip, nil)
		h.events[notice.ID.Sequence].To, notice.To = client, client
		runs = append(runs, []*wire.Event{notice, h.addEvent(start+201_000, refused, trigger)})
	}
	for index, events := range runs {
		if run, origin := h.findOrigin(t, events[1]); origin.Type != movePoint || !origin.IsUnsent || origin.UnsentPeer != 1 || !run.containsEvent(events[0]) {
			t.Fatalf("request %d has the run %q, expected its Gossip and the timeout of an unsent Move", index, h.formatRun(run))
		}
	}
}

// The kernel fails each connection to the dead host when its next three ARP requests have gone unanswered.
func TestUnsentCallBesideABlockedFlowIsAbortedAtAnyTime(t *testing.T) {
	h := newBlockedHost(newTestHost(t, 5*time.Second), wire.Unacknowledged, 0, 20_000_000)
	for index, wait := range []int64{90_000, 700_000, 2_900_000} {
		trigger := h.addEvent(1_000_000+4_000_000*int64(index), request, nil, 7)
		failure := h.addEvent(1_000_000+4_000_000*int64(index)+wait, refused, trigger)
		if run := h.expectRun(t, "Request (Check) (Free) (Move) Refused:cause=3", trigger, failure); !run.Steps[3].Aborted || run.Steps[3].Block == nil {
			t.Errorf("after %d µs Move is %+v, expected an abort with the block", wait, run.Steps[3])
		}
	}
}
