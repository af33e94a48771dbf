package index

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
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
		site.Hosts = append(site.Hosts, deployment.Host{Name: name, Addresses: []netip.Addr{netip.AddrFrom4([4]byte{10, 0, byte(host >> 8), byte(host)})}})
		site.Components = append(site.Components, deployment.Component{ID: uint64(host + 1), Name: fmt.Sprint("point-", host), Class: "Point", Host: name})
	}
	m := &model.Model{
		Protocol:   &protocol.Description{},
		Parameters: model.Parameters{MaxActivation: 40_000 * millisecond},
		Types: []wire.Type{
			{Name: "Move", Kind: wire.KindCall, Fields: []wire.Field{{Name: "route"}}},
			{Name: "Moved", Kind: wire.KindReply},
			{Name: "Jammed", Kind: wire.KindReply, Failure: true, Fields: []wire.Field{{Name: "reason", ValueNames: map[uint64]string{1: "Ice"}}}},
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

// testTaps holds what the taps of hosts 0 and 1 saw. Times are milliseconds from the start of testBlock,
// and the clock of host 1 is ahead by 3 ms plus skew.
type testTaps struct {
	records      []Record
	skew         int64
	holes        [2][]Hole
	coverageEnds [2]int64 // 0: unlimited
}

func convertTime(milliseconds int64) int64 { return testBlock.Range().Start + milliseconds*millisecond }

// send records a message at the given taps. Calls go from host 0 to host 1, and everything else back.
func (s *testTaps) send(typeIndex wire.TypeIndex, milliseconds int64, taps ...deployment.HostIndex) {
	record := Record{Key: uint64(len(s.records)+1) * 0x9e3779b97f4a7c15, Type: typeIndex, From: 1, CallType: wire.UnknownType}
	if typeIndex == moveType {
		record.From, record.To, record.Fields = 0, 1, []wire.Value{wire.NewNumberValue(12)}
	}
	for _, tap := range taps {
		record.Host, record.Peer, record.Outbound, record.Time = tap, 1-tap, int(tap) == int(record.From), convertTime(milliseconds+(3+s.skew)*int64(tap))
		s.records = append(s.records, record)
	}
}

// loseReply records a hole in the direction from host 1 to host 0.
func (s *testTaps) loseReply(milliseconds int64, taps ...deployment.HostIndex) {
	for _, tap := range taps {
		s.holes[tap] = append(s.holes[tap], Hole{timeline.Range{Start: convertTime(milliseconds), End: convertTime(milliseconds + 5)}, 1 - tap, tap == 1})
	}
}

func (s *testTaps) sendHeartbeats(start, end, period int64, taps ...deployment.HostIndex) {
	for milliseconds := start; milliseconds <= end; milliseconds += period {
		s.send(heartbeatType, milliseconds, taps...)
	}
}

func (s *testTaps) buildEntry(rules *Rules, host deployment.HostIndex, slot timeline.Slot) *Entry {
	builder := newEntryBuilder(rules)
	for _, record := range s.records {
		if record.Host == host && slot.Range().Contains(record.Time) {
			builder.addMessage(record, rules.Model.Types[record.Type].Kind, record.Type == jammedType)
		}
	}
	builder.entry.Holes = slices.DeleteFunc(slices.Clone(s.holes[host]), func(hole Hole) bool { return !slot.Range().Contains(hole.Start) })
	if end := convertTime(s.coverageEnds[host]); s.coverageEnds[host] != 0 && end < slot.Range().End {
		builder.entry.Missing = []timeline.Missing{{Range: timeline.Range{Start: max(end, slot.Range().Start), End: slot.Range().End}, Reason: timeline.NotFlushed}}
	}
	return builder.finishEntry()
}

// describeFindings rolls up testBlock and its two neighbors.
func (s *testTaps) describeFindings(t *testing.T, rules *Rules) string {
	var descriptions []string
	for block := testBlock - 1; block <= testBlock+1; block++ {
		content, err := Rollup(rules, block, func(slot timeline.Slot, _ []deployment.HostIndex) (EntrySet, error) {
			return EntrySet{0: s.buildEntry(rules, 0, slot), 1: s.buildEntry(rules, 1, slot)}, nil
		})
		if err != nil {
			t.Fatal(err)
		}
		for _, finding := range content.Findings {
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

func TestRollupJoinsBothTaps(t *testing.T) {
	var s *testTaps
	cases := []struct {
		name, expected string
		record         func()
	}{
		{"answered call", "", func() { s.send(moveType, 100, 0, 1); s.send(movedType, 110, 0, 1) }},
		{"answered across a slot boundary", "", func() { s.send(moveType, 1990, 0, 1); s.send(movedType, 1999, 0, 1) }},
		{"failure seen twice", "failure at 110 with its call", func() { s.send(moveType, 100, 0, 1); s.send(jammedType, 107, 0, 1) }},
		{"failure missed by its sender's tap", "failure at 110 with its call", func() { s.send(moveType, 100, 0, 1); s.send(jammedType, 110, 0) }},
		{"call known only to the other tap", "failure at 113 with its call", func() { s.send(moveType, 100, 0); s.send(jammedType, 110, 0, 1) }},
		{"sightings in different blocks", "failure at 10002 with its call", func() { s.send(moveType, 9990, 0, 1); s.send(jammedType, 9999, 0, 1) }},
		{"sender's clock 1.5 s ahead", "failure at 10513 with its call", func() { s.skew = 1500; s.send(moveType, 9000, 0, 1); s.send(jammedType, 9010, 0, 1) }},
		{"sender's clock 1.9 s behind", "failure at -1787 with its call", func() { s.skew = -1900; s.send(moveType, 100, 0); s.send(jammedType, 110, 0, 1) }},
		{"no reply, with 1.9 s of skew", "unanswered at 9000 for 40000", func() { s.skew = 1900; s.send(moveType, 9000, 0, 1) }},
		{"reply missed by one tap, with 1.9 s of skew", "", func() { s.skew = -1900; s.send(moveType, 1500, 0, 1); s.send(movedType, 1510, 1) }},
		{"late reply", "timeout at 100 for 80", func() { s.send(moveType, 100, 0, 1); s.send(movedType, 180, 0, 1) }},
		{"failure two blocks after its call", "timeout at -9000 for 25000, failure at 16003 with its call", func() {
			s.send(moveType, -9000, 0, 1)
			s.send(jammedType, 16000, 0, 1)
		}},
		{"no reply", "unanswered at 100 for 40000", func() { s.send(moveType, 100, 0, 1) }},
		{"callee's host is down", "unanswered at 100 for 40000", func() { s.send(moveType, 100, 0); s.coverageEnds[1] = 50 }},
		{"no reply, and a hole at one tap", "unanswered at 100 for 40000", func() { s.send(moveType, 100, 0, 1); s.loseReply(110, 0) }},
		{"no reply before the id is reused", "unanswered at 100 for 40000", func() {
			s.send(moveType, 100, 0, 1)
			s.send(moveType, 5990, 0, 1)
			s.send(movedType, 6010, 0, 1)
		}},
		{"reply missed by one tap", "", func() { s.send(moveType, 100, 0, 1); s.send(movedType, 110, 1) }},
		{"each tap missed one message", "", func() { s.send(moveType, 100, 0); s.send(movedType, 110, 1) }},
		{"reply in a hole at both taps", "", func() { s.send(moveType, 100, 0, 1); s.loseReply(110, 0, 1) }},
		{"captures end soon after the call", "", func() { s.send(moveType, 100, 0, 1); s.coverageEnds = [2]int64{300, 300} }},
		{"heartbeats stop", "stopped at 5003", func() { s.sendHeartbeats(0, 5000, 200, 0, 1) }},
		{"heartbeats pause", "stopped at 1003", func() { s.sendHeartbeats(0, 1000, 200, 0, 1); s.sendHeartbeats(3000, 30000, 200, 0, 1) }},
		{"heartbeats continue at the other tap", "", func() { s.sendHeartbeats(0, 5000, 200, 1); s.sendHeartbeats(0, 30000, 200, 0) }},
		{"heartbeats end with the captures", "", func() { s.sendHeartbeats(0, 5000, 200, 0, 1); s.coverageEnds = [2]int64{5100, 5100} }},
		{"heartbeats are slower than in the profile", "", func() { s.sendHeartbeats(0, 30000, 3000, 0, 1) }},
	}
	rules := NewRules(newTestModel(t, 2))
	for _, testCase := range cases {
		s = &testTaps{}
		testCase.record()
		if actual := s.describeFindings(t, rules); actual != testCase.expected {
			t.Errorf("%s: found %q, expected %q", testCase.name, actual, testCase.expected)
		}
	}
}
