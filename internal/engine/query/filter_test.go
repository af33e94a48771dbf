package query

import (
	"slices"
	"testing"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

func newTestFilter(t *testing.T, query trace.Query) *Filter {
	t.Helper()
	filter, err := NewFilter(&model.Model{
		Deployment: &deployment.Deployment{
			Hosts: []deployment.Host{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "desk", Captured: new(false)}},
			Components: []deployment.Component{
				{Name: "route", Host: "a", Peers: []string{"point"}}, {Name: "point", Host: "b", Peers: []string{}},
				{Name: "signal", Host: "c", Peers: []string{}}, {Name: "console", Host: "desk"},
			},
		},
		Types: []wire.Type{
			{Name: "Move", Fields: []wire.Field{{Name: "route"}, {Name: "reason"}}},
			{Name: "Stuck", Fields: []wire.Field{{Name: "reason", ValueNames: map[uint64]string{3: "Locked"}}}},
		},
	}, query)
	if err != nil {
		t.Fatal(err)
	}
	return filter
}

func TestFilterMatchContent(t *testing.T) {
	call := &wire.Message{
		Type: 0, From: 0, To: 1, Fields: []wire.Value{wire.NewNumberValue(12), wire.NewNumberValue(7)},
	}
	reply := &wire.Message{Type: 1, From: 1, To: 0, Fields: []wire.Value{wire.NewNumberValue(3)}, Failure: true}
	for _, test := range []struct {
		query                     trace.Query
		matchesCall, matchesReply bool
	}{
		{trace.Query{}, true, true},
		{trace.Query{Type: "Move"}, true, false},
		{trace.Query{Component: "point"}, true, true},
		{trace.Query{Component: "signal"}, false, false},
		{trace.Query{Fields: trace.FieldFilters{"route": "12"}}, true, true},
		{trace.Query{Fields: trace.FieldFilters{"reason": "7"}}, true, false}, // the reply's own field decides
		{trace.Query{Fields: trace.FieldFilters{"route": "12", "reason": "locked"}}, false, true},
		{trace.Query{Fields: trace.FieldFilters{"route": "13", "reason": "3"}}, false, false},
	} {
		if filter := newTestFilter(t, test.query); filter.MatchContent(call, nil) != test.matchesCall ||
			filter.MatchContent(reply, call) != test.matchesReply {
			t.Errorf("%+v: call %t, reply %t", test, filter.MatchContent(call, nil), filter.MatchContent(reply, call))
		}
	}
}

func TestFilterHosts(t *testing.T) {
	for _, test := range []struct {
		query    trace.Query
		expected []deployment.HostIndex
	}{
		{trace.Query{Type: "Move"}, []deployment.HostIndex{0, 1, 2}},
		{trace.Query{Component: "point"}, []deployment.HostIndex{0, 1, 2}},
		{trace.Query{Component: "console"}, []deployment.HostIndex{0, 1, 2}},
		{trace.Query{Component: "point", Host: "b"}, []deployment.HostIndex{1}},
	} {
		if actual := newTestFilter(t, test.query).Hosts(); !slices.Equal(actual, test.expected) {
			t.Errorf("%+v: hosts %v, expected %v", test.query, actual, test.expected)
		}
	}
}

func TestAbsentRangeHidesAMatchOnlyNearTheComponent(t *testing.T) {
	for _, test := range []struct {
		query    trace.Query
		host     deployment.HostIndex
		expected bool
	}{
		{trace.Query{Type: "Move"}, 2, true},
		{trace.Query{Component: "point"}, 0, true},
		{trace.Query{Component: "point"}, 2, false},
		{trace.Query{Component: "point", Host: "c"}, 2, true},
	} {
		if actual := newTestFilter(t, test.query).needsCoverage(test.host); actual != test.expected {
			t.Errorf("%+v without host %d: %t, expected %t", test.query, test.host, actual, test.expected)
		}
	}
}
