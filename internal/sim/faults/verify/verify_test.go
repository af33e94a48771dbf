package verify

import (
	"maps"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/packets/segment"
	"kilntrace/internal/sim/faults/history"
)

const (
	testHost = "ctl-001"
	second   = int64(time.Second)
)

var testCollectors = []string{"a", "b", "c"}

func makeRange(startSecond, endSecond int64) timeline.Range {
	return timeline.Range{Start: startSecond * second, End: endSecond * second}
}

// addSegment adds a segment for the second from index, with one packet. It is acknowledged at its end,
// and every collector stores it.
func addSegment(t *testing.T, events *history.History, index int64) {
	t.Helper()
	span := makeRange(index, index+1)
	frame := capture.Packet{Time: span.Start + 5, Data: []byte{byte(index)}, Length: 1, LinkType: packet.LinkEthernet}
	data, err := segment.Encode(segment.Header{Host: testHost, Epoch: 1, Sequence: uint64(index), Range: span},
		[]capture.Packet{frame})
	if err != nil {
		t.Fatal(err)
	}
	header, _ := segment.ParseHeader(data)
	id := history.GetSegmentID(header)
	events.Add(history.History{
		Replays: []history.Replay{{
			Host: testHost, Packets: []history.Packet{{
				Checksum: history.HashPacket(frame.Data), Time: span.Start, Duration: 10,
			}},
		}},
		Segments: []history.Segment{{Time: span.End, Data: data}},
		Uploads: []history.Upload{{
			Interval: makeRange(index, index+1), Segments: []history.SegmentID{id}, Outcomes: []api.Outcome{api.Stored},
		}},
	})
	for position := range events.Audits {
		audit := &events.Audits[position]
		audit.Copies = append(audit.Copies, id)
		audit.Pieces = append(audit.Pieces, history.Piece{Range: span, Segment: id})
	}
}

// buildHistory returns a history of the seconds 0 to 3 without a violation.
func buildHistory(t *testing.T) *history.History {
	events := &history.History{}
	for _, collector := range testCollectors {
		events.Audits = append(events.Audits, history.Audit{Collector: collector, Host: testHost})
	}
	for index := range int64(3) {
		addSegment(t, events, index)
	}
	return events
}

func expectViolation(t *testing.T, events *history.History, expected Rule, runChecks func(*checker)) {
	t.Helper()
	c, err := newChecker(events)
	if err != nil {
		t.Fatal(err)
	}
	runChecks(c)
	rules := slices.Collect(maps.Keys(c.report.Violations))
	if !slices.Equal(rules, slices.DeleteFunc([]Rule{expected}, func(rule Rule) bool { return rule == "" })) {
		t.Errorf("violations are %q, expected %q", c.report.Examples, expected)
	}
}

func changeAudits(change func(*history.Audit)) func(*history.History) {
	return func(h *history.History) {
		for index := range h.Audits {
			change(&h.Audits[index])
		}
	}
}

func addEvents(events history.History) func(*history.History) {
	return func(h *history.History) { h.Add(events) }
}

func TestSegmentAndRequestRules(t *testing.T) {
	latePacket := []history.Replay{{Host: testHost, Packets: []history.Packet{{Time: 5 * second}}}}
	crash := history.Fault{Interval: makeRange(0, 9), Collectors: []string{"a"}, Crash: true}
	failedQuery := []history.Query{{Interval: makeRange(1, 2), Collector: "a", Error: "connection refused"}}
	for name, test := range map[string]struct {
		expected Rule
		change   func(*history.History)
	}{
		"unchanged":         {"", func(*history.History) {}},
		"no copy":           {LostSegment, changeAudits(func(a *history.Audit) { a.Copies = a.Copies[1:] })},
		"stored not served": {LostSegment, changeAudits(func(a *history.Audit) { a.Pieces = a.Pieces[1:] })},
		"served in part":    {LostSegment, changeAudits(func(a *history.Audit) { a.Pieces[0].End-- })},
		"served twice": {Duplicate, changeAudits(func(a *history.Audit) {
			a.Pieces = append(a.Pieces, a.Pieces[2])
		})},
		"foreign segment":  {BadInput, changeAudits(func(a *history.Audit) { a.Copies = append(a.Copies, "00") })},
		"two copies":       {CopiesRestored, func(h *history.History) { h.Audits[0].Copies = nil }},
		"readers disagree": {WrongAnswer, func(h *history.History) { h.Audits[1].Pieces = nil }},
		"no audit":         {Incomplete, func(h *history.History) { h.Audits = nil }},
		"never resent":     {Resend, func(h *history.History) { h.Uploads[1].Dropped = true }},
		"spool destroyed": {"", func(h *history.History) {
			h.Uploads[1].Dropped, h.Discarded = true, h.Uploads[1].Segments
		}},
		"rejected":        {Resend, func(h *history.History) { h.Uploads[1].Outcomes[0] = api.NotOwned }},
		"partly rejected": {Resend, func(h *history.History) { h.Uploads[1].Outcomes[0] = api.PartlyOwned }},
		"conflict":        {Duplicate, func(h *history.History) { h.Uploads[1].Outcomes[0] = api.Conflict }},
		"packet omitted":  {SilentLoss, func(h *history.History) { h.Replays = append(h.Replays, h.Replays[1]) }},
		"packet invented": {Duplicate, func(h *history.History) { h.Replays = h.Replays[1:] }},
		"capture ended":   {Resend, addEvents(history.History{Replays: latePacket})},
		"agent was down": {"", addEvents(history.History{
			Replays: latePacket, Faults: []history.Fault{{
				Interval: makeRange(4, 6), Hosts: []string{testHost}, StopsCapture: true,
			}},
		})},
		"slow recovery": {RecoveryTime, func(h *history.History) {
			h.Faults = []history.Fault{{Interval: makeRange(2, 9), Collectors: []string{"a"},
				Crash: true}}
			h.Uploads[2].Interval = makeRange(3, 5)
		}},
		"hold lost": {LostHold, addEvents(history.History{
			Holds: []string{"1"}, HoldLists: []history.HoldList{{}},
		})},
		"failed search": {Availability, addEvents(history.History{
			Searches: []history.Search{{Error: "timeout"}},
		})},
		"late answer": {QueryTime, addEvents(history.History{
			Queries: []history.Query{{Interval: makeRange(0, 11)}},
		})},
		"failed query":         {Availability, addEvents(history.History{Queries: failedQuery})},
		"query of a dead node": {"", addEvents(history.History{Queries: failedQuery, Faults: []history.Fault{crash}})},
		"bad request accepted": {BadInput, addEvents(history.History{
			BadRequests: []history.BadRequest{{Accepted: true}},
		})},
		"bad request times out": {RefusalTime, addEvents(history.History{
			BadRequests: []history.BadRequest{{Refused: true, Interval: makeRange(0, 3)}},
		})},
		"process exits": {Process, addEvents(history.History{Exits: []history.Exit{{Error: "panic"}}})},
	} {
		t.Run(name, func(t *testing.T) {
			events := buildHistory(t)
			test.change(events)
			expectViolation(t, events, test.expected, func(c *checker) {
				c.checkSegments([]string{testHost})
				c.checkRequests()
			})
		})
	}
}

func TestNamedRangesDependOnFaults(t *testing.T) {
	for name, test := range map[string]struct {
		impaired []string
		missing  timeline.Range
		reason   timeline.Reason
		expected Rule
	}{
		"not acknowledged":        {nil, makeRange(3, 4), timeline.NotFlushed, ""},
		"one other impaired":      {[]string{"b"}, makeRange(2, 4), timeline.Unavailable, WrongMissing},
		"two impaired":            {[]string{"b", "c"}, makeRange(2, 4), timeline.Unavailable, ""},
		"coordinator impaired":    {[]string{"a"}, makeRange(2, 4), timeline.Unavailable, ""},
		"skew without a step":     {[]string{"b", "c"}, makeRange(2, 4), timeline.ClockSkew, WrongMissing},
		"said to be not captured": {[]string{"b", "c"}, makeRange(2, 4), timeline.NotCaptured, WrongMissing},
	} {
		t.Run(name, func(t *testing.T) {
			events := buildHistory(t)
			events.Faults = []history.Fault{{Interval: makeRange(0, 9), Collectors: test.impaired}}
			missing := trace.Missing{
				Host: testHost, Start: trace.Time(test.missing.Start), End: trace.Time(test.missing.End),
				Reason: string(test.reason),
			}
			expectViolation(t, events, test.expected, func(c *checker) {
				c.checkNamedRanges(history.Query{Collector: "a", Interval: makeRange(5, 6)}, []trace.Missing{missing})
			})
		})
	}
}

func TestModelVersionFollowsPublications(t *testing.T) {
	events := &history.History{
		Publications: []history.Publication{{Interval: makeRange(0, 1), Version: "old"},
			{Interval: makeRange(5, 8), Version: "new"}},
	}
	for _, test := range []struct {
		startSecond int64
		version     string
		expected    Rule
	}{{2, "old", ""}, {2, "new", StaleModel}, {6, "old", ""}, {6, "new", ""}, {9, "old", StaleModel}, {9, "new", ""}} {
		expectViolation(t, events, test.expected, func(c *checker) {
			c.checkModelVersion(history.Query{Interval: makeRange(test.startSecond, test.startSecond+1)}, test.version)
		})
	}
}

func TestBalanceLimit(t *testing.T) {
	events := buildHistory(t)
	addSegment(t, events, 60)
	expectViolation(t, events, "", (*checker).checkBalance)
	events.Audits[0].Copies = events.Audits[0].Copies[:1]
	expectViolation(t, events, Balance, (*checker).checkBalance)
}

func TestTimeThatTwoEpochsWereRefusedIsLost(t *testing.T) {
	shared := timeline.Range{Start: 2*second + second/2, End: 3 * second}
	data, err := segment.Encode(segment.Header{Host: testHost, Epoch: 2, Range: shared}, nil)
	if err != nil {
		t.Fatal(err)
	}
	header, _ := segment.ParseHeader(data)
	for outcome, expected := range map[api.Outcome]Rule{api.Pending: "", api.NotOwned: LostSegment} {
		events := buildHistory(t)
		events.Uploads[2].Outcomes[0] = api.PartlyOwned
		changeAudits(func(a *history.Audit) { a.Pieces[2].End = shared.Start })(events)
		events.Add(history.History{
			Segments: []history.Segment{{Time: shared.End, Data: data}},
			Uploads: []history.Upload{{
				Interval: shared, Segments: []history.SegmentID{history.GetSegmentID(header)}, Outcomes: []api.Outcome{outcome},
			}},
		})
		expectViolation(t, events, expected, func(c *checker) { c.checkDurability(testHost) })
	}
}
