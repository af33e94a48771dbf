package index

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

const (
	testBlock   Block = 179_936_640
	millisecond       = int64(time.Millisecond)
)

// The types of newTestModel.
const (
	moveType wire.TypeIndex = iota
	movedType
	jammedType
	heartbeatType
)

// newTestModel has one component per host. Each calls Move with a timeout of 50 ms, and sends Heartbeat
// every 200 ms.
func newTestModel(t testing.TB, hostCount int) *model.Model {
	var site deployment.Deployment
	for host := range hostCount {
		name := fmt.Sprint("host-", host)
		site.Hosts = append(site.Hosts, deployment.Host{
			Name:      name,
			Addresses: []netip.Addr{netip.AddrFrom4([4]byte{10, 0, byte(host >> 8), byte(host)})},
		})
		site.Components = append(site.Components, deployment.Component{
			ID:    uint64(host + 1),
			Name:  fmt.Sprint("point-", host),
			Class: "Point",
			Host:  name,
		})
	}
	m := &model.Model{
		Protocol:   &protocol.Description{},
		Parameters: model.Parameters{MaxActivation: 40_000 * millisecond},
		Types: []wire.Type{
			{Name: "Move", Kind: wire.KindCall, Fields: []wire.Field{{Name: "route"}}},
			{Name: "Moved", Kind: wire.KindReply},
			{
				Name:    "Jammed",
				Kind:    wire.KindReply,
				Failure: true,
				Fields:  []wire.Field{{Name: "reason", ValueNames: map[uint64]string{1: "Ice"}}},
			},
			{Name: "Heartbeat", Kind: wire.KindEvent},
		},
		Rules: []model.Rule{
			{Class: "Point", Trigger: "Move", Steps: []model.Step{{Operation: model.Call, Message: "Move", Timeout: 50 * millisecond}}},
			{Class: "Point", Trigger: "timer:beat", Count: 9, Period: model.Histogram{model.HistogramBin(200 * millisecond): 8},
				Steps: []model.Step{{Operation: model.Send, Message: "Heartbeat", Count: 9}}},
		},
	}
	data, err := json.Marshal(&site)
	if err == nil {
		err = json.Unmarshal(data, &m.Deployment)
	}
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// testTaps is the Observer of hosts 0 and 1. Times are milliseconds from the start of testBlock,
// and the clock of host 1 is ahead by 3 ms plus skew.
type testTaps struct {
	model        *model.Model
	events       [2][]wire.Event
	skew         int64
	coverageEnds [2]int64 // 0: unlimited
	blackout     timeline.Range
	// findRun may be nil. Without a run, each failure is its own origin.
	findRun func(stitch.Probe) stitch.Match
}

func convertTime(milliseconds int64) int64 { return testBlock.Range().Start + milliseconds*millisecond }

// recordMessage records a message that the given taps captured, and that the other recovered. Without a tap it is lost.
// Calls go from host 0 to host 1, and everything else back. A reply answers the latest call.
func (s *testTaps) recordMessage(typeIndex wire.TypeIndex, milliseconds int64, taps ...deployment.HostIndex) {
	message := wire.Message{
		ID:      wire.ID{Sequence: uint64(len(s.events[0]))},
		Type:    typeIndex,
		Kind:    s.model.Types[typeIndex].Kind,
		From:    1,
		Failure: typeIndex == jammedType,
	}
	if typeIndex == moveType {
		message.From = 0
		message.To = 1
		message.Fields = []wire.Value{wire.NewNumberValue(12)}
	}
	for tap := range deployment.HostIndex(2) {
		event := wire.Event{Message: message}
		event.Peer = 1 - tap
		event.Outbound = int(tap) == int(message.From)
		event.Time = convertTime(milliseconds + (3+s.skew)*int64(tap))
		if len(taps) == 0 {
			event.Origin = wire.Lost
		} else if !slices.Contains(taps, tap) {
			event.Origin = wire.Recovered
		}
		if event.Kind == wire.KindReply {
			event.Call = new(s.events[tap][len(s.events[tap])-1].Ref())
		}
		s.events[tap] = append(s.events[tap], event)
	}
}

// abortCall records that the callee closed the connection of the latest call.
func (s *testTaps) abortCall(milliseconds int64) {
	s.recordMessage(jammedType, milliseconds, 0, 1)
	for _, events := range s.events {
		events[len(events)-1].Type = wire.UnknownType
		events[len(events)-1].ConnectionError = wire.ConnectionAborted
	}
}

func (s *testTaps) sendHeartbeats(start, end, period int64, taps ...deployment.HostIndex) {
	for milliseconds := start; milliseconds <= end; milliseconds += period {
		s.recordMessage(heartbeatType, milliseconds, taps...)
	}
}

func (s *testTaps) listMissing(host deployment.HostIndex, span timeline.Range) []timeline.Missing {
	span.Start = max(span.Start, convertTime(s.coverageEnds[host]))
	if s.coverageEnds[host] == 0 || span.IsEmpty() {
		return nil
	}
	return []timeline.Missing{{Host: s.model.Deployment.Hosts[host].Name, Range: span, Reason: timeline.NotFlushed}}
}

func (s *testTaps) ReadObservation(_ context.Context, host deployment.HostIndex, tile timeline.Tile) (*wire.Observation, error) {
	observation := &wire.Observation{Missing: s.listMissing(host, tile.Range())}
	for _, event := range s.events[host] {
		if tile.Range().Contains(event.Time) {
			observation.Events = append(observation.Events, event)
		}
	}
	slices.SortStableFunc(observation.Events, func(a, b wire.Event) int { return cmp.Compare(a.Time, b.Time) })
	return observation, nil
}

func (s *testTaps) FindReply(_ context.Context, host deployment.HostIndex, call *wire.Event) (ledger.Lookup, error) {
	lookup := ledger.Lookup{Ending: ledger.Ending{Status: ledger.Absent}}
	lookup.Missing = s.listMissing(host, timeline.Range{Start: call.Time, End: call.Time + s.model.Parameters.MaxActivation})
	if len(lookup.Missing) > 0 {
		lookup.Status = ledger.Uncovered
	}
	for _, event := range s.events[host] {
		if isReply := event.Call != nil && *event.Call == call.Ref(); isReply && event.Origin == wire.Lost {
			lookup.Status, lookup.Reply = ledger.Missed, &event
		} else if isReply {
			return ledger.Lookup{Reply: &event}, nil
		}
	}
	return lookup, nil
}

// ReadFlowSummary returns that of a tap that captures only other traffic, except in s.blackout.
func (s *testTaps) ReadFlowSummary(_ context.Context, host deployment.HostIndex, tile timeline.Tile) (flow.Summary, error) {
	packets := &flow.Packets{}
	if !s.blackout.Overlaps(tile.Range()) {
		packets.PacketCount, packets.Connections = 1, []flow.Connection{{Peer: 1 - host}}
	}
	return flow.SummarizeTile(packets), nil
}

func (*testTaps) ListIrregularCalls(context.Context, deployment.HostIndex, timeline.Tile) ([]wire.Ref, []timeline.Missing, error) {
	return nil, nil, nil
}

// buildEntry returns the entry as it is after storage.
func (s *testTaps) buildEntry(t *testing.T, rules *Rules, host deployment.HostIndex, slot timeline.Slot) *Entry {
	entry, err := BuildEntry(t.Context(), rules, s, host, slot.Range())
	testutil.NoError(t, err)
	stored, err := rules.DecodeEntry(EncodeEntry(entry, slot), slot)
	if err != nil || fmt.Sprint(stored) != fmt.Sprint(entry) {
		t.Fatalf("stored entry is %v, expected %v: %v", stored, entry, err)
	}
	return stored
}

func (s *testTaps) rollUpBlock(t *testing.T, rules *Rules, block Block) *Content {
	content, err := Rollup(rules, block, RollupSource{ReadEntries: func(slot timeline.Slot, _ []deployment.HostIndex) (EntrySet, error) {
		return EntrySet{0: s.buildEntry(t, rules, 0, slot), 1: s.buildEntry(t, rules, 1, slot)}, nil
	}})
	testutil.NoError(t, err)
	return content
}

// describeFindings rolls up testBlock and its two neighbors.
func (s *testTaps) describeFindings(t *testing.T, rules *Rules) string {
	var descriptions []string
	for block := testBlock - 1; block <= testBlock+1; block++ {
		for _, finding := range s.rollUpBlock(t, rules, block).Findings {
			description := fmt.Sprint(finding.Kind, " at ", (finding.Time-convertTime(0))/millisecond)
			if finding.Kind == Timeout || finding.Kind == Unanswered {
				description += fmt.Sprint(" for ", finding.Duration/millisecond)
			} else if len(finding.CallFields) > 0 {
				description += " with its call"
			}
			descriptions = append(descriptions, description)
		}
	}
	return strings.Join(descriptions, ", ")
}

func TestRollupCountsEachFindingOnce(t *testing.T) {
	var s *testTaps
	cases := []struct {
		name, expected string
		record         func()
	}{
		{"answered call", "", func() {
			s.recordMessage(moveType, 100, 0, 1)
			s.recordMessage(movedType, 110, 0, 1)
		}},
		{"answered across a slot boundary", "", func() {
			s.recordMessage(moveType, 1990, 0, 1)
			s.recordMessage(movedType, 1999, 0, 1)
		}},
		{"failure seen twice", "failure at 110 with its call", func() {
			s.recordMessage(moveType, 100, 0, 1)
			s.recordMessage(jammedType, 107, 0, 1)
		}},
		{"failure missed by its sender's tap", "failure at 110 with its call", func() {
			s.recordMessage(moveType, 100, 0, 1)
			s.recordMessage(jammedType, 110, 0)
		}},
		{"call known only to the other tap", "failure at 113 with its call", func() {
			s.recordMessage(moveType, 100, 0)
			s.recordMessage(jammedType, 110, 0, 1)
		}},
		{"tap findings in different blocks", "failure at 10002 with its call", func() {
			s.recordMessage(moveType, 9990, 0, 1)
			s.recordMessage(jammedType, 9999, 0, 1)
		}},
		{"sender's clock 1.5 s ahead", "failure at 10513 with its call", func() {
			s.skew = 1500
			s.recordMessage(moveType, 9000, 0, 1)
			s.recordMessage(jammedType, 9010, 0, 1)
		}},
		{"sender's clock 1.9 s behind", "failure at -1787 with its call", func() {
			s.skew = -1900
			s.recordMessage(moveType, 100, 0)
			s.recordMessage(jammedType, 110, 0, 1)
		}},
		{"no reply, with 1.9 s of skew", "unanswered at 9000 for 40000", func() {
			s.skew = 1900
			s.recordMessage(moveType, 9000, 0, 1)
		}},
		{"reply missed by one tap, with 1.9 s of skew", "", func() {
			s.skew = -1900
			s.recordMessage(moveType, 1500, 0, 1)
			s.recordMessage(movedType, 1510, 1)
		}},
		{"late reply", "timeout at 100 for 80", func() {
			s.recordMessage(moveType, 100, 0, 1)
			s.recordMessage(movedType, 180, 0, 1)
		}},
		{"failure two blocks after its call", "timeout at -9000 for 25000, failure at 16003 with its call", func() {
			s.recordMessage(moveType, -9000, 0, 1)
			s.recordMessage(jammedType, 16000, 0, 1)
		}},
		{"no reply", "unanswered at 100 for 40000", func() { s.recordMessage(moveType, 100, 0, 1) }},
		{"callee's host is down", "unanswered at 100 for 40000", func() {
			s.recordMessage(moveType, 100, 0)
			s.coverageEnds[1] = 50
		}},
		{"callee closes the connection", "unanswered at 100 for 7", func() {
			s.recordMessage(moveType, 100, 0, 1)
			s.abortCall(107)
		}},
		{"captures end 2 s after the call", "unanswered at 100 for 2000", func() {
			s.recordMessage(moveType, 100, 0, 1)
			s.coverageEnds = [2]int64{2100, 2100}
		}},
		{"no reply before the id is reused", "unanswered at 100 for 40000", func() {
			s.recordMessage(moveType, 100, 0, 1)
			s.recordMessage(moveType, 5990, 0, 1)
			s.recordMessage(movedType, 6010, 0, 1)
		}},
		{"reply missed by one tap", "", func() {
			s.recordMessage(moveType, 100, 0, 1)
			s.recordMessage(movedType, 110, 1)
		}},
		{"each tap missed one message", "", func() {
			s.recordMessage(moveType, 100, 0)
			s.recordMessage(movedType, 110, 1)
		}},
		{"reply in a hole at both taps", "", func() {
			s.recordMessage(moveType, 100, 0, 1)
			s.recordMessage(movedType, 110)
		}},
		{"captures end soon after the call", "", func() {
			s.recordMessage(moveType, 100, 0, 1)
			s.coverageEnds = [2]int64{300, 300}
		}},
		{"heartbeats stop", "stopped at 5003", func() { s.sendHeartbeats(0, 5000, 200, 0, 1) }},
		{"heartbeats pause", "stopped at 1003", func() {
			s.sendHeartbeats(0, 1000, 200, 0, 1)
			s.sendHeartbeats(3000, 30000, 200, 0, 1)
		}},
		{"heartbeats continue at the other tap", "", func() {
			s.sendHeartbeats(0, 5000, 200, 1)
			s.sendHeartbeats(0, 30000, 200, 0)
		}},
		{"heartbeats end with the captures", "", func() {
			s.sendHeartbeats(0, 5000, 200, 0, 1)
			s.coverageEnds = [2]int64{5100, 5100}
		}},
		{"heartbeats stop with the sender's tap, whose clock is ahead", "stopped at 5003", func() {
			s.sendHeartbeats(0, 5000, 200, 0, 1)
			s.coverageEnds[1] = 5100
		}},
		{"heartbeats stop, and the sender's clock is 1.9 s behind", "stopped at 9103", func() {
			s.skew = -1900
			s.sendHeartbeats(0, 11000, 200, 0, 1)
		}},
		{"one heartbeat at two taps 0.6 s apart", "", func() {
			s.skew = 600
			s.recordMessage(heartbeatType, 100, 0, 1)
		}},
		{"failure missed by its sender's tap repeats a sequence number", "failure at 1110 with its call, failure at 113 with its call", func() {
			for _, start := range []int64{100, 1100} {
				s.recordMessage(moveType, start, 0, 1)
				s.recordMessage(jammedType, start+10, []deployment.HostIndex{0, 1}[:2-start/1000]...)
			}
			s.events[0][3].ID, s.events[1][3].ID = s.events[0][1].ID, s.events[1][1].ID
		}},
		{"heartbeats are slower than in the profile", "", func() { s.sendHeartbeats(0, 30000, 3000, 0, 1) }},
	}
	rules := NewRules(newTestModel(t, 2))
	for _, testCase := range cases {
		s = &testTaps{model: rules.Model}
		testCase.record()
		if actual := s.describeFindings(t, rules); actual != testCase.expected {
			t.Errorf("%s: found %q, expected %q", testCase.name, actual, testCase.expected)
		}
	}
}

func (s *testTaps) FindRun(_ context.Context, probe stitch.Probe) (stitch.Match, error) {
	if s.findRun == nil {
		return stitch.Match{}, nil
	}
	return s.findRun(probe), nil
}

func TestUpdatedEntryEqualsARebuiltOne(t *testing.T) {
	rules := NewRules(newTestModel(t, 2))
	slot := timeline.SlotAt(convertTime(0))
	taps := &testTaps{model: rules.Model}
	taps.recordMessage(moveType, 100, 0, 1) // never answered
	taps.recordMessage(moveType, 1900, 0, 1)
	var entry *Entry
	for step, coverageEnd := range []int64{2500, 3500, 6000, 0} {
		if coverageEnd == 6000 {
			taps.recordMessage(movedType, 4000, 0, 1)
		}
		taps.coverageEnds[0] = coverageEnd
		expected := taps.buildEntry(t, rules, 0, slot)
		if step == 0 {
			entry = expected
			continue
		}
		var err error
		entry, err = UpdateEntry(t.Context(), rules, taps, 0, entry)
		testutil.NoError(t, err)
		if len(entry.TapFindings) != 2 || fmt.Sprint(entry.TapFindings, entry.Missing) != fmt.Sprint(expected.TapFindings, expected.Missing) {
			t.Fatalf("with coverage up to %d ms the update gives %+v, expected %+v", coverageEnd, entry, expected)
		}
	}
	if len(entry.OpenCalls) > 0 {
		t.Errorf("%d calls are open with whole coverage, expected none", len(entry.OpenCalls))
	}
}

func TestOutdatedEntryOfALaterSlotHidesNoStop(t *testing.T) {
	s := &testTaps{model: newTestModel(t, 2)}
	s.sendHeartbeats(0, 4800, 200, 0, 1)
	rules := NewRules(s.model)
	content, err := Rollup(rules, testBlock, RollupSource{ReadEntries: func(slot timeline.Slot, _ []deployment.HostIndex) (EntrySet, error) {
		entries := EntrySet{0: s.buildEntry(t, rules, 0, slot), 1: s.buildEntry(t, rules, 1, slot)}
		for host, entry := range entries {
			if span := (timeline.Range{Start: convertTime(5500), End: convertTime(8000)}); slot.Range().End == span.End {
				entry.Missing = []timeline.Missing{{Host: s.model.Deployment.Hosts[host].Name, Range: span, Reason: timeline.NotFlushed}}
			}
		}
		return entries, nil
	}})
	testutil.NoError(t, err)
	if len(content.Findings) != 1 {
		t.Errorf("the findings are %+v, expected one stop", content.Findings)
	}
}

func TestRaSTAMessageStopsForCertainOnlyIfHeartbeatsWereCaptured(t *testing.T) {
	m := newTestModel(t, 2)
	for _, isBlackout := range []bool{false, true} {
		taps := &testTaps{model: m}
		taps.sendHeartbeats(0, 2000, 200, 0, 1)
		taps.sendHeartbeats(5000, 30_000, 200, 0, 1)
		for _, events := range taps.events {
			for index := range events { // a heartbeat or a message takes a sequence number every 100 ms
				events[index].ID = wire.ID{Flow: wire.Flow{Transport: wire.RedundantUDP}, Sequence: uint64((events[index].Time - convertTime(0)) / (100 * millisecond))}
			}
		}
		if isBlackout {
			taps.blackout = timeline.Range{Start: convertTime(2100), End: convertTime(4900)}
		}
		if findings := taps.rollUpBlock(t, NewRules(m), testBlock).Findings; len(findings) != 1 || findings[0].IsPossible != isBlackout {
			t.Errorf("the findings are %+v, expected one that has IsPossible=%t", findings, isBlackout)
		}
	}
}
