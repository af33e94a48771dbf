package index

import (
	"encoding/json"
	"net/netip"
	"slices"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// scanWindow scans testBlock from start to end, which are in milliseconds.
func (s *testTaps) scanWindow(t *testing.T, start, end int64, filter Filter) *Tally {
	t.Helper()
	store := NewStore(t.TempDir(), NewRules(s.model))
	writeBlock(t, store, s.rollUpBlock(t, store.Rules, testBlock))
	scan := &Scan{Filter: filter, Span: timeline.Range{Start: convertTime(start), End: convertTime(end)}, BucketLength: BlockLength, Limit: 100}
	tally, err := store.ScanBlocks(t.Context(), scan, []Block{testBlock})
	testutil.NoError(t, err)
	return tally
}

// findEvent returns the event that probe asks for.
func (s *testTaps) findEvent(probe stitch.Probe) *wire.Event {
	events := s.events[probe.Host]
	return &events[slices.IndexFunc(events, func(event wire.Event) bool { return probe.Accepts(&event) && event.Time == probe.Time })]
}

func newStep(event *wire.Event, parent, cause int) infer.Step {
	return infer.Step{
		Event: event, Parent: parent, Cause: cause, Kind: event.Kind, Type: event.Type, From: event.From, To: event.To, Failure: event.Failure,
	}
}

func TestScanNamesOnlyTheUnflushedTapsOfAnOpenCall(t *testing.T) {
	taps := &testTaps{model: newTestModel(t, 2), coverageEnds: [2]int64{0, 5000}}
	taps.recordMessage(moveType, 1000, 0, 1)
	pending := taps.scanWindow(t, 0, 2000, Filter{}).Pending
	if expected := taps.listMissing(1, timeline.Range{End: convertTime(41_003)}); !slices.Equal(pending, expected) {
		t.Errorf("the pending ranges of an open call are %v, expected the callee's %v", pending, expected)
	}
	taps.recordMessage(movedType, 1010, 0, 1)
	if pending := taps.scanWindow(t, 0, 2000, Filter{}).Pending; pending != nil {
		t.Errorf("the pending ranges are %v, expected none for a host without an open call", pending)
	}
}

func TestScanNamesTheUnflushedRangeThatMayHoldAReply(t *testing.T) {
	taps := &testTaps{model: newTestModel(t, 2), coverageEnds: [2]int64{5000, 0}}
	taps.recordMessage(moveType, 1000, 0, 1)
	unflushed := taps.listMissing(0, timeline.Range{End: convertTime(41_000)})
	for _, test := range []struct {
		end      int64
		filter   Filter
		expected []timeline.Missing
	}{
		{500, Filter{}, nil},
		{2000, Filter{}, unflushed},
		{2000, Filter{Kinds: "timeout"}, unflushed},
		{2000, Filter{Type: "Jammed"}, nil},
		{2000, Filter{Responsible: "point-0"}, nil},
	} {
		if pending := taps.scanWindow(t, 0, test.end, test.filter).Pending; !slices.Equal(pending, test.expected) {
			t.Errorf("a scan of %+v up to %d ms gives the pending ranges %v, expected %v", test.filter, test.end, pending, test.expected)
		}
	}
}

func TestScanNamesTheUnflushedRangeThatDecidesASilence(t *testing.T) {
	taps := &testTaps{model: newTestModel(t, 2), coverageEnds: [2]int64{9000, 9000}}
	taps.model.Rules[1].Period = model.Histogram{model.HistogramBin(3000 * millisecond): 8}
	taps.sendHeartbeats(-9000, 3000, 3000, 0, 1)
	if tally := taps.scanWindow(t, 2000, 4000, Filter{}); len(tally.Findings) > 0 || !timeline.HasTransient(tally.Pending) {
		t.Errorf("an undecided silence gives the findings %v and the pending ranges %v", tally.Findings, tally.Pending)
	}
	for _, tally := range []*Tally{taps.scanWindow(t, 0, 2000, Filter{}), taps.scanWindow(t, 2000, 4000, Filter{Kinds: "failure"})} {
		if len(tally.Pending) > 0 {
			t.Errorf("a scan that cannot list the message has the pending ranges %v", tally.Pending)
		}
	}
}

// newChainTaps has failure events: the first from host 1, the second from host 0 because of it, and so on.
func newChainTaps(t *testing.T, times ...int64) *testTaps {
	taps := &testTaps{model: newTestModel(t, 2)}
	for position, milliseconds := range times {
		taps.recordMessage(heartbeatType, milliseconds, 0, 1)
		for tap := range taps.events {
			event := &taps.events[tap][position]
			event.Type, event.Failure = jammedType, true
			event.From, event.To = deployment.ComponentIndex(1-position%2), deployment.ComponentIndex(position%2)
			event.Outbound = int(event.From) == tap
		}
	}
	taps.findRun = func(probe stitch.Probe) stitch.Match {
		event := taps.findEvent(probe)
		steps := []infer.Step{newStep(event, infer.NoStep, infer.NoStep)}
		if position := event.ID.Sequence; position > 0 && event.Outbound {
			steps = []infer.Step{newStep(&taps.events[probe.Host][position-1], infer.NoStep, infer.NoStep), newStep(event, 0, 0)}
		}
		return stitch.Match{Run: &infer.Run{Steps: steps}, Step: len(steps) - 1}
	}
	return taps
}

func TestChainOfCausesLeavesTheBlock(t *testing.T) {
	taps := newChainTaps(t, -16_000, -7000, 1000)
	findings := taps.scanWindow(t, 0, 2000, Filter{}).Findings

	if len(findings) != 1 || findings[0].Origin.IsUnresolved || findings[0].Origin.Component != 1 {
		t.Fatalf("the findings are %+v, expected one that originates in component 1", findings)
	}
	unavailable := timeline.Missing{Host: "host-1", Range: timeline.Range{Start: convertTime(-16_500), End: convertTime(-16_400)}, Reason: timeline.Unavailable}
	findRun := taps.findRun
	taps.findRun = func(probe stitch.Probe) stitch.Match {
		match := findRun(probe)
		if probe.ID.Sequence == 0 {
			match.Missing = []timeline.Missing{unavailable}
		}
		return match
	}
	if pending := taps.scanWindow(t, 0, 2000, Filter{}).Pending; !slices.Equal(pending, []timeline.Missing{unavailable}) {
		t.Errorf("the pending ranges are %v, expected that of the origin's run", pending)
	}
}

func TestChainWithoutTheSendersTapFindingIsUnresolved(t *testing.T) {
	taps := newChainTaps(t, 100, 200, 300)
	taps.events[0][1].Origin, taps.events[1][1].Origin = wire.Lost, wire.Lost
	findings := taps.scanWindow(t, 250, 2000, Filter{}).Findings
	if len(findings) != 1 || !findings[0].Origin.IsUnresolved || !findings[0].Origin.IsLost {
		t.Errorf("the findings are %+v, expected one whose cause is lost and unresolved", findings)
	}
}

func TestChainTakesTheNearestOfEqualSequenceNumbers(t *testing.T) {
	taps := newChainTaps(t, 100, 1100, 1101) // the second failure becomes an unrelated repetition of the first
	for tap := range taps.events {
		events := taps.events[tap]
		events[1] = events[0]
		events[1].Time += 1000 * millisecond
		events[2].From, events[2].To, events[2].Outbound = 0, 1, tap == 0
	}
	findRun := taps.findRun
	taps.findRun = func(probe stitch.Probe) stitch.Match {
		match := findRun(probe)
		if probe.Host == 1 && probe.Time < convertTime(1000) {
			match.Run.Steps[0].Type = movedType
		}
		return match
	}
	findings := taps.scanWindow(t, 0, 2000, Filter{Responsible: "point-0"}).Findings
	if len(findings) != 1 || findings[0].Origin.Type != jammedType {
		t.Errorf("the findings are %+v, expected one that originates in the later failure", findings)
	}
}

// newSharedHostTaps has a third component on host 0, and packets that identify no component of that host. The runs
// attribute every message to the third.
func newSharedHostTaps(t *testing.T, record func(*testTaps)) *testTaps {
	site := newTestModel(t, 2)
	site.Deployment = &deployment.Deployment{
		Hosts:      site.Deployment.Hosts,
		Components: append(site.Deployment.Components, deployment.Component{ID: 3, Name: "point-2", Class: "Point", Host: "host-0"}),
	}
	taps := &testTaps{model: site}
	record(taps)
	for _, events := range taps.events {
		for index := range events {
			if event := &events[index]; event.From == 0 {
				event.From = deployment.UnknownComponent
			} else {
				event.To = deployment.UnknownComponent
			}
		}
	}
	taps.findRun = func(probe stitch.Probe) stitch.Match {
		step := newStep(taps.findEvent(probe), infer.NoStep, infer.NoStep)
		if probe.Host == 0 && probe.Outbound {
			step.From = 2
		} else if probe.Host == 0 {
			step.To = 2
		}
		return stitch.Match{Run: &infer.Run{Steps: []infer.Step{step}}}
	}
	return taps
}

func TestRunIdentifiesTheComponentThatPacketsLeaveOpen(t *testing.T) {
	taps := newSharedHostTaps(t, func(taps *testTaps) {
		taps.recordMessage(moveType, 100, 0, 1)
		taps.recordMessage(jammedType, 400, 0, 1)
	})
	for component, expected := range map[string][]Kind{"": {Timeout, Failure}, "point-2": {Timeout, Failure}, "point-0": nil} {
		var kinds []Kind
		for _, finding := range taps.scanWindow(t, 0, 1000, Filter{Component: component}).Findings {
			kinds = append(kinds, finding.Kind)
		}
		if !slices.Equal(kinds, expected) {
			t.Errorf("component %q has the findings %v, expected %v", component, kinds, expected)
		}
	}
}

func TestPeriodicMessageOfAnOpenSenderStops(t *testing.T) {
	taps := newSharedHostTaps(t, func(taps *testTaps) {
		taps.sendHeartbeats(0, 3000, 200, 0, 1)
		for tap, events := range taps.events {
			for index := range events {
				events[index].From, events[index].To, events[index].Outbound = 0, 1, tap == 0
			}
		}
	})
	if findings := taps.scanWindow(t, 0, 9000, Filter{}).Findings; len(findings) != 1 || findings[0].Kind != Stopped || findings[0].From != 2 {
		t.Errorf("the findings are %+v, expected that the message of component 2 stopped", findings)
	}
}

func TestRequestOfAClientIsNoHiddenType(t *testing.T) {
	m := newTestModel(t, 1)
	m.Deployment = &deployment.Deployment{
		Hosts: append(m.Deployment.Hosts,
			deployment.Host{Name: "office", Addresses: []netip.Addr{netip.MustParseAddr("10.1.0.1")}, Captured: new(false)}),
		Components: append(m.Deployment.Components, deployment.Component{ID: 2, Name: "desk", Class: "Desk", Host: "office"}),
	}
	m.Rules[0].Steps = []model.Step{{Operation: model.Reply, Message: "Jammed"}}
	m.Rules[1].Steps = []model.Step{{Operation: model.Call, Message: "Move", To: "Point"}} // within the host
	matcher, err := newMatcher(m, Filter{Type: "Jammed"})
	testutil.NoError(t, err)
	downstream := Cause{Type: heartbeatType, CallType: wire.UnknownType}
	if matchesSome, _ := matcher.matchGroup(Group{Kind: Failure, Type: jammedType, Cause: downstream}); !matchesSome {
		t.Error("the type does not select its own findings")
	}
	if matchesSome, _ := matcher.matchGroup(Group{Kind: Failure, Type: heartbeatType, Cause: Cause{Type: jammedType}}); matchesSome {
		t.Error("the type selects the findings that it causes")
	}
}

func TestReplyThatTheCallerStillAcceptedIsNoTimeout(t *testing.T) {
	taps := &testTaps{model: newTestModel(t, 2)}
	taps.recordMessage(moveType, 100, 0, 1)
	taps.recordMessage(movedType, 151, 0, 1)
	taps.findRun = func(probe stitch.Probe) stitch.Match { // the call is not TimedOut
		return stitch.Match{Run: &infer.Run{Steps: []infer.Step{newStep(taps.findEvent(probe), infer.NoStep, infer.NoStep)}}}
	}
	if findings := taps.scanWindow(t, 0, 1000, Filter{}).Findings; len(findings) > 0 {
		t.Errorf("the findings are %+v, although the trace has no failure", findings)
	}
}

func TestLostReplyIsAwaitedWhileItsLookupLacksCoverage(t *testing.T) {
	for _, timeout := range []int64{0, 50 * millisecond} {
		taps := &testTaps{model: newTestModel(t, 2), coverageEnds: [2]int64{8000, 8000}}
		taps.model.Rules[0].Steps[0].Timeout = timeout
		taps.recordMessage(moveType, 100, 0, 1)
		taps.recordMessage(movedType, 110)
		if pending := taps.scanWindow(t, 0, 1000, Filter{}).Pending; len(pending) == 0 {
			t.Errorf("with a timeout of %d ns the pending ranges are %v", timeout, pending)
		}
	}
}

func TestComponentFilterIgnoresAStalePeersList(t *testing.T) {
	taps := newSharedHostTaps(t, func(taps *testTaps) { taps.recordMessage(moveType, 100, 0, 1) })
	taps.findRun = func(stitch.Probe) stitch.Match { return stitch.Match{} }
	site := taps.model.Deployment
	site.Components[1].Peers, site.Components[2].Peers = []string{"point-0"}, []string{"point-0"}
	taps.model.Deployment = &deployment.Deployment{Hosts: site.Hosts, Components: site.Components}
	if findings := taps.scanWindow(t, 0, 1000, Filter{Component: "point-2"}).Findings; len(findings) != 1 {
		t.Errorf("the findings are %+v, expected the call that point-2 may have sent", findings)
	}
}

func TestStopIsFoundAtAnyPeriodJitterAndSkew(t *testing.T) {
	for _, period := range []int64{100, 250, 300, 499, 500, 501, 700, 1000, 2000} {
		for _, skew := range []int64{0, -300, 497, 1500} {
			for _, count := range []int64{2, 3, 4, 5} {
				for _, slowdown := range []int64{1, 30} { // a timer that is slower than in the profile never stops
					taps := &testTaps{model: newTestModel(t, 2), skew: skew}
					taps.model.Rules[1].Period = model.Histogram{model.HistogramBin(period * millisecond): 8}
					for remaining := count - 1; remaining >= 0; remaining-- {
						taps.recordMessage(heartbeatType, 5000-remaining*period*slowdown+remaining%2*4, 0, 1)
					}
					findings := taps.rollUpBlock(t, NewRules(taps.model), testBlock).Findings
					if len(findings) != int(convertFlag(slowdown == 1)) {
						t.Errorf("%d heartbeats at %d times the period of %d ms, under %d ms of skew, give %d findings",
							count, slowdown, period, skew, len(findings))
					}
				}
			}
		}
	}
}

func TestFailedCallThatOnlyTheCalleeCapturedCountsOnce(t *testing.T) {
	for _, isAnswered := range []bool{false, true} {
		taps := &testTaps{model: newTestModel(t, 2)}
		taps.recordMessage(moveType, 100, 1)
		taps.events[0][0].PeerTime = taps.events[1][0].Time
		if isAnswered { // the network loses the reply
			taps.recordMessage(movedType, 101, 1)
			taps.events[0] = taps.events[0][:1]
		}
		findings := taps.scanWindow(t, 0, 1000, Filter{}).Findings
		if len(findings) != 1 || findings[0].Kind != Unanswered || findings[0].Host != 1 || findings[0].Time != convertTime(103) {
			t.Errorf("with isAnswered %t the findings are %+v, expected one unanswered call at the callee's tap", isAnswered, findings)
		}
	}
}

func TestSkewHidesNoShortStop(t *testing.T) {
	for _, skew := range []int64{0, 800, -800, 1900, -1900} {
		taps := &testTaps{model: newTestModel(t, 2), skew: skew}
		taps.sendHeartbeats(0, 5000, 200, 0, 1)
		taps.sendHeartbeats(6500, 30000, 200, 0, 1)
		if findings := taps.scanWindow(t, 0, 10000, Filter{}).Findings; len(findings) != 1 || findings[0].Time != convertTime(5003+skew) {
			t.Errorf("under %d ms of skew the findings are %+v, expected one stop", skew, findings)
		}
	}
}

func TestReplyAtTheOtherTapRefutesASilenceThatMissingTimeEnds(t *testing.T) {
	for cutTap := range 2 {
		for _, replyTime := range []int64{1100, 2500} { // the tap covers the first, so the network lost that reply
			taps := &testTaps{model: newTestModel(t, 2)}
			taps.model.Rules[0].Steps[0].Timeout, taps.coverageEnds[cutTap] = 0, 2200
			taps.recordMessage(moveType, 100, 0, 1)
			taps.recordMessage(movedType, replyTime, 0, 1)
			taps.events[cutTap] = taps.events[cutTap][:1]
			if findings := taps.scanWindow(t, 0, 1000, Filter{}).Findings; len(findings) != int(convertFlag(cutTap == 0 && replyTime == 1100)) {
				t.Errorf("with tap %d cut and a reply at %d ms, the findings are %+v", cutTap, replyTime, findings)
			}
		}
	}
}

func TestUnansweredCallThatArrivedLateCountsOnce(t *testing.T) {
	taps := &testTaps{model: newTestModel(t, 2)}
	taps.recordMessage(moveType, 100, 0, 1)
	taps.events[1][0].Time = convertTime(3200)
	if findings := taps.scanWindow(t, 0, 9000, Filter{}).Findings; len(findings) != 1 || findings[0].Host != 0 {
		t.Errorf("the findings are %+v, expected one at the caller", findings)
	}
}

// newLocalPeerTaps returns the taps of a site whose timer sends to one remote peer or to one of localCount on its own host.
func newLocalPeerTaps(t *testing.T, localCount int) *testTaps {
	t.Helper()
	taps := &testTaps{model: newTestModel(t, 2+localCount)}
	taps.model.Rules[1].Steps[0].To = "Point"
	site := taps.model.Deployment
	site.Hosts, site.Components[1].Peers = site.Hosts[:2], []string{"point-0"}
	for index := range localCount {
		peer := &site.Components[2+index]
		peer.Host, site.Components[1].Peers = "host-1", append(site.Components[1].Peers, peer.Name)
	}
	data, err := json.Marshal(site)
	testutil.NoError(t, err)
	taps.model.Deployment = nil
	testutil.NoError(t, json.Unmarshal(data, &taps.model.Deployment))
	return taps
}

// A healthy timer chooses one of three local peers among four 17 times in a row after 0.75% of its remote messages.
func TestTimerWithMostlyLocalPeersHasNotStoppedAfterALikelySilence(t *testing.T) {
	taps := newLocalPeerTaps(t, 3)
	taps.sendHeartbeats(4600, 5000, 200, 0, 1)
	taps.sendHeartbeats(8600, 10000, 200, 0, 1)
	if findings := taps.scanWindow(t, 0, 9000, Filter{}).Findings; len(findings) != 0 {
		t.Errorf("17 silent periods give the findings %+v, expected none", findings)
	}
	taps = newLocalPeerTaps(t, 3)
	taps.sendHeartbeats(4600, 5000, 200, 0, 1)
	taps.sendHeartbeats(14000, 16000, 200, 0, 1)
	if findings := taps.scanWindow(t, 0, 9000, Filter{}).Findings; len(findings) != 1 {
		t.Errorf("44 silent periods give the findings %+v, expected one", findings)
	}
}

func TestTimerWithAPeerOnItsOwnHostStopsOnlyAfterARegularSeriesOrALongSilence(t *testing.T) {
	for _, series := range []struct{ start, resumption, stopCount int64 }{{0, 7000, 1}, {4200, 7000, 0}, {4200, 8600, 1}} {
		taps := newLocalPeerTaps(t, 1)
		taps.sendHeartbeats(series.start, 5000, 200, 0, 1)
		taps.sendHeartbeats(series.resumption, 10000, 200, 0, 1)
		if findings := taps.scanWindow(t, 0, 9000, Filter{}).Findings; len(findings) != int(series.stopCount) {
			t.Errorf("the heartbeats %+v, which pause at 5000 ms, give the findings %+v", series, findings)
		}
	}
}
