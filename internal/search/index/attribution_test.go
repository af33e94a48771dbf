package index

import (
	"context"
	"slices"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// faultyTaps is testTaps with blocks of host 1, and with connections on which host 0 receives. Each call is the first step of its run.
type faultyTaps struct {
	testTaps
	blocks      []wire.Block
	isReceiving bool
	isSending   bool // at host 1
}

func (s *faultyTaps) ReadObservation(ctx context.Context, host deployment.HostIndex, tile timeline.Tile) (*wire.Observation, error) {
	observation, err := s.testTaps.ReadObservation(ctx, host, tile)
	if host == 1 {
		observation.Blocks = s.blocks
	}
	return observation, err
}

func (s *faultyTaps) ReadFlowSummary(_ context.Context, host deployment.HostIndex, _ timeline.Tile) (flow.Summary, error) {
	connection := flow.Connection{Peer: 1 - host}
	if s.isReceiving {
		connection.Segments[flow.Inbound] = make([]flow.Segment, 1)
	}
	if s.isSending && host == 1 {
		connection.Segments[flow.Outbound] = make([]flow.Segment, 1)
	}
	return flow.SummarizeTile(&flow.Packets{Connections: []flow.Connection{connection}}), nil
}

func (s *faultyTaps) FindRun(_ context.Context, probe stitch.Probe) (stitch.Match, error) {
	for index := range s.events[probe.Host] {
		if event := &s.events[probe.Host][index]; stitch.NewProbe(probe.Host, event) == probe {
			step := infer.Step{Event: event, Parent: infer.NoStep, Kind: event.Kind, Type: event.Type, From: event.From, To: event.To, SendTime: event.Time}
			return stitch.Match{Run: &infer.Run{Steps: []infer.Step{step}}}, nil
		}
	}
	return stitch.Match{}, nil
}

// attemptConnection records a SYN at both taps that establishes no connection.
func (s *faultyTaps) attemptConnection(milliseconds int64) {
	s.recordMessage(moveType, milliseconds, 0, 1)
	for _, events := range s.events {
		events[len(events)-1].ConnectionError = wire.ConnectionTimeout
	}
}

func (s *faultyTaps) buildContent(t *testing.T) *Content {
	rules := NewRules(s.model)
	content, err := Rollup(rules, testBlock, RollupSource{ReadEntries: func(slot timeline.Slot, hosts []deployment.HostIndex) (entries EntrySet, err error) {
		entries = EntrySet{}
		for _, host := range hosts {
			entries[host], err = BuildEntry(t.Context(), rules, s, host, slot.Range())
			testutil.NoError(t, err)
		}
		return entries, nil
	}})
	testutil.NoError(t, err)
	return content
}

func TestSuspectAgreesWithBothTaps(t *testing.T) {
	const unknown = deployment.UnknownComponent
	for name, c := range map[string]struct {
		record   func(s *faultyTaps)
		expected Suspect
	}{
		"a SYN to a silent host": {func(s *faultyTaps) { s.attemptConnection(100) }, Suspect{IgnoredHandshake, 1, 1, 0, noCallers}},
		"a SYN that does not arrive": {func(s *faultyTaps) {
			s.attemptConnection(100)
			s.events[1] = nil
		}, Suspect{PendingHandshake, unknown, 1, 0, noCallers}},
		"a SYN to a host that answers other calls": {func(s *faultyTaps) {
			s.attemptConnection(100)
			s.recordMessage(moveType, 1200, 0, 1)
			s.recordMessage(movedType, 1210, 0, 1)
		}, Suspect{NoReply, 1, 1, 0, noCallers}},
		"a lost SYN-ACK of a host that answers other calls": {func(s *faultyTaps) {
			s.attemptConnection(100)
			s.recordMessage(moveType, 1200, 0, 1)
			s.recordMessage(movedType, 1210, 0, 1)
			s.isSending = true
		}, Suspect{PendingHandshake, unknown, 1, 0, noCallers}},
		"a SYN-ACK that its receiver drops": {func(s *faultyTaps) {
			s.attemptConnection(100)
			s.isReceiving = true
		}, Suspect{Disconnected, unknown, 0, 1, noCallers}},
		"a timely reply that is never acknowledged": {func(s *faultyTaps) {
			s.recordMessage(moveType, 100, 0, 1)
			s.recordMessage(movedType, 110, 1)
			s.events[0] = s.events[0][:1]
			s.blocks = []wire.Block{{Start: s.events[1][1].Time, End: wire.OpenEnd, Reason: wire.Unacknowledged}}
		}, Suspect{Unacknowledged, unknown, 0, 1, noCallers}},
	} {
		taps := &faultyTaps{testTaps: testTaps{model: newTestModel(t, 2)}}
		c.record(taps)
		content := taps.buildContent(t)
		if len(content.Symptoms) != 1 || content.Symptoms[0].Suspect != c.expected {
			t.Errorf("%s: the symptoms are %+v, expected one of %+v", name, content.Symptoms, c.expected)
		}
	}
}

func TestHiddenCallIsAwaitedOnlyWithinItsTimeout(t *testing.T) {
	b := &entryBuilder{rules: NewRules(newTestModel(t, 2))}
	for _, c := range []struct {
		duration   int64 // of the received call, in milliseconds; the hidden one takes 90% of it
		isTimedOut bool
		expected   int
	}{{2000, false, 0}, {2000, true, 1}, {50, false, 1}} {
		end := c.duration * millisecond
		run := &infer.Run{Steps: []infer.Step{
			{Event: &wire.Event{}, Parent: infer.NoStep, Kind: wire.KindCall},
			{Parent: 0, Kind: wire.KindCall, Type: moveType, SendTime: end / 10, TimedOut: c.isTimedOut},
			{Parent: 1, Kind: wire.KindReply, ReceiveTime: end},
			{Event: &wire.Event{}, Parent: 0, Kind: wire.KindReply, ReceiveTime: end},
		}}
		if actual := b.findAwaitedCall(run, 0); actual != c.expected {
			t.Errorf("%+v: the awaited step is %d", c, actual)
		}
	}
}

func TestAnswerOfAKernelIsARoundTrip(t *testing.T) {
	for name, c := range map[string]struct {
		record   func(s *faultyTaps)
		expected bool
	}{
		"an unanswered SYN": {func(s *faultyTaps) { s.attemptConnection(100) }, false},
		"a refused SYN": {func(s *faultyTaps) {
			s.recordMessage(moveType, 100, 0, 1)
			s.events[0][0].ConnectionError = wire.ConnectionRefused
		}, true},
		"a call to a paused process": {func(s *faultyTaps) { s.recordMessage(moveType, 100, 0, 1) }, true},
		"a call that has not arrived": {func(s *faultyTaps) {
			s.recordMessage(moveType, 100, 0)
			s.events[1] = nil
		}, false},
	} {
		taps := &faultyTaps{testTaps: testTaps{model: newTestModel(t, 2)}}
		c.record(taps)
		if work := taps.buildContent(t).Totals[getWorkIndex(2, Replier{1, deployment.UnknownComponent})]; work.IndirectCount > 0 != c.expected {
			t.Errorf("%s: the callee's host has the work %+v, expected a round trip: %t", name, work, c.expected)
		}
	}
}

func TestProfiledRefusalsAreOnlyAComponentsOwn(t *testing.T) {
	m := newTestModel(t, 2)
	fail := func(count int) []model.Step {
		return []model.Step{{Operation: model.Reply, Message: "Jammed", Count: count}}
	}
	m.Rules[0].Count, m.Rules[1].Count = 1000, 0
	m.Rules[0].Steps[0].Cases = []model.Case{{When: "Jammed", Steps: fail(300)}, {When: model.TimeoutOutcome, Steps: fail(100)}, {When: "Moved", Steps: fail(10)}}
	m.Rules[0].Steps = append(m.Rules[0].Steps, model.Step{
		Operation: model.Choice, Branches: [][]model.Step{nil, fail(220)},
		Decisions: []model.Decision{{Counts: []int{370, 20}}, {Failed: true, Counts: []int{0, 200}}},
	})
	if actual := NewRules(m).GetProfiledShares(0).Refusal; actual != 0.03 {
		t.Errorf("the share of refusals is %v, expected 0.03", actual)
	}
}

func TestSymptomHasTheClockOffsetOfItsSuspect(t *testing.T) {
	taps := &faultyTaps{testTaps: testTaps{model: newTestModel(t, 2), skew: 1500}}
	taps.recordMessage(moveType, 100, 0, 1)
	if symptoms := taps.buildContent(t).Symptoms; len(symptoms) != 1 || symptoms[0].ClockOffset != 1503*millisecond {
		t.Errorf("the symptoms are %+v, expected one with a ClockOffset of 1503 ms", symptoms)
	}
}

func TestReplyIsLateAtTheCalleeUnlessItsFlowHasQueuedIt(t *testing.T) {
	for queueDelay, expected := range map[int64]bool{0: true, 290 * millisecond: false} {
		taps := &faultyTaps{testTaps: testTaps{model: newTestModel(t, 2)}}
		taps.recordMessage(moveType, 100, 0, 1)
		taps.recordMessage(movedType, 400, 0, 1)
		taps.events[1][1].MaxQueueDelay = queueDelay
		if symptoms := taps.buildContent(t).Symptoms; len(symptoms) != 1 || symptoms[0].IsLateAtCallee != expected {
			t.Errorf("with a queue delay of %d the symptoms are %+v, expected one with IsLateAtCallee %t", queueDelay, symptoms, expected)
		}
	}
}

func TestRequestKeepsTheSuspectsBeforeItsLastOne(t *testing.T) {
	counter, run := requestCounter{suspects: map[requestKey][]Replier{}}, &RunLinks{Trigger: messageRef{1, 1}}
	counter.countRequest(run, Suspect{Sign: NoReply, Host: 1, Component: 1})
	counter.countRequest(run, Suspect{Sign: NoReply, Host: 2, Component: 2})
	_, previous := counter.countRequest(run, Suspect{Sign: NoReply, Host: 1, Component: 3})
	if actual, expected := previous.ListSuspects(), []Replier{{1, 1}, {2, 2}}; !slices.Equal(actual, expected) {
		t.Errorf("the previous suspects are %v, expected %v", actual, expected)
	}
}
