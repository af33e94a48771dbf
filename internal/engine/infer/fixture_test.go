package infer

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/program/programtest"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// The components. front and lock share host 0.
const (
	client deployment.ComponentIndex = iota
	front
	lock
	point
)

// The message types.
const (
	request wire.TypeIndex = iota
	granted
	refused
	check
	free
	blocked
	movePoint
	moved
	gossip
)

// newTestModel describes a front that checks a hidden lock, moves a remote point and replies.
func newTestModel(moveTimeout time.Duration) *model.Model {
	route := []model.Binding{{Field: "route", Variable: -1, Matches: 400, Trials: 400}}
	reply := func(message string) model.Step {
		return model.Step{Operation: model.Reply, Name: message, Message: message, Delay: programtest.NewHistogram(200 * time.Microsecond)}
	}
	refuse := []model.Step{reply("Refused"), {Operation: model.Return}}
	return &model.Model{
		Parameters: model.Parameters{MaxActivation: int64(40 * time.Second)},
		Deployment: &deployment.Deployment{
			Hosts: []deployment.Host{{Name: "a"}, {Name: "b"}},
			Components: []deployment.Component{
				{Name: "client", Class: "Client", Host: "b"}, {Name: "front", Class: "Front", Host: "a"},
				{Name: "lock", Class: "Lock", Host: "a"}, {Name: "point", Class: "Point", Host: "b"},
			},
		},
		Types: []wire.Type{
			{Name: "Request", Kind: wire.KindCall, Fields: []wire.Field{{Name: "route"}}},
			{Name: "Granted", Kind: wire.KindReply}, {Name: "Refused", Kind: wire.KindReply, Failure: true},
			{Name: "Check", Kind: wire.KindCall},
			{Name: "Free", Kind: wire.KindReply}, {Name: "Blocked", Kind: wire.KindReply, Failure: true},
			{Name: "Move", Kind: wire.KindCall, Fields: []wire.Field{{Name: "route"}}},
			{Name: "Moved", Kind: wire.KindReply}, {Name: "Gossip", Kind: wire.KindEvent},
		},
		Rules: []model.Rule{
			{Class: "Front", Trigger: "Request", TriggerFields: route, Steps: []model.Step{
				{
					Operation: model.Call,
					Name:      "Check",
					Message:   "Check",
					To:        "Lock",
					Delay:     programtest.NewHistogram(200 * time.Microsecond),
					Outcomes: []model.Outcome{
						{Reply: "Free", Count: 400}, {Reply: "Blocked"},
					},
					Cases: []model.Case{{When: "Blocked", Steps: refuse}},
				},
				{
					Operation: model.Call,
					Name:      "Move",
					Message:   "Move",
					To:        "Point",
					Delay:     programtest.NewHistogram(200 * time.Microsecond),
					Fields:    route,
					Timeout:   int64(moveTimeout),
					Outcomes: []model.Outcome{
						{Reply: "Moved", Count: 400}, {Reply: "timeout"},
					},
					Cases: []model.Case{{When: "timeout", Steps: refuse}},
				},
				reply("Granted"),
			}},
			{Class: "Lock", Trigger: "Check", Steps: []model.Step{{
				Operation: model.Choice, Branches: [][]model.Step{{reply("Free")}, {reply("Blocked")}},
				Decisions: []model.Decision{{Counts: []int{100_000, 0}}},
			}}},
		},
	}
}

// testHost holds the events of host 0. It solves a tile anew on each read, as after an eviction.
type testHost struct {
	solver   *Solver
	events   []wire.Event
	hasMoves bool
}

func newTestHost(t testing.TB, moveTimeout time.Duration) *testHost {
	t.Helper()
	solver, err := NewSolver(newTestModel(moveTimeout))
	if err != nil {
		t.Fatal(err)
	}
	return &testHost{solver: solver}
}

// addEvent adds a message at a time in microseconds. call is nil unless it is a reply.
func (h *testHost) addEvent(microseconds int64, messageType wire.TypeIndex, call *wire.Event, fields ...uint64) *wire.Event {
	description := h.solver.library.Model.Types[messageType]
	event := wire.Event{EffectiveTime: int64(time.Hour) + 1000*microseconds}
	event.Message = wire.Message{
		ID: wire.ID{Sequence: uint64(len(h.events))}, Time: event.EffectiveTime, Type: messageType, Kind: description.Kind,
		Failure: description.Failure, Peer: 1, From: front, To: point,
	}
	if call != nil {
		event.From, event.To = call.To, call.From
		event.Call = new(call.Ref())
	} else if messageType == request {
		event.From, event.To = client, front
	}
	event.Outbound = event.From == front
	for _, field := range fields {
		event.Fields = append(event.Fields, wire.NewNumberValue(field))
	}
	h.events = append(h.events, event)
	return &event
}

// addGrant adds a successful run whose Move follows after delay and takes duration. It returns the events.
func (h *testHost) addGrant(start, delay, duration int64, route uint64) []*wire.Event {
	trigger := h.addEvent(start, request, nil, route)
	call := h.addEvent(start+delay, movePoint, nil, route)
	return []*wire.Event{
		trigger,
		call,
		h.addEvent(start+delay+duration, moved, call),
		h.addEvent(start+delay+duration+200, granted, trigger),
	}
}

func (h *testHost) markLost(event *wire.Event) {
	stored := &h.events[event.ID.Sequence]
	stored.Origin = wire.Lost
	stored.Type = wire.UnknownType
	stored.Fields = nil
	stored.Uncertainty = int64(3 * time.Millisecond)
}

func (h *testHost) ReadObservation(tile timeline.Tile, _ bool) (*wire.Observation, error) {
	events := slices.DeleteFunc(slices.Clone(h.events), func(event wire.Event) bool { return timeline.TileAt(event.Time) != tile })
	slices.SortStableFunc(events, func(a, b wire.Event) int { return cmp.Compare(a.Time, b.Time) })
	return &wire.Observation{Events: events, HasMoves: h.hasMoves}, nil
}

func (h *testHost) ReadSolution(tile timeline.Tile) (*Solution, error) {
	return h.solver.SolveTile(0, tile, h, 1)
}

func (h *testHost) FindReply(call *wire.Event) (*wire.Event, error) {
	for index := range h.events {
		if reply := &h.events[index]; reply.Call != nil && *reply.Call == call.Ref() {
			return reply, nil
		}
	}
	return nil, nil
}

func (h *testHost) findRun(t testing.TB, event *wire.Event) *Run {
	t.Helper()
	run, err := h.solver.FindRun(0, event, h)
	if err != nil {
		t.Fatal(err)
	}
	return run
}

// formatRun lists the steps, hidden ones in parentheses, with the index of each cause.
func (h *testHost) formatRun(run *Run) string {
	var words []string
	for _, step := range run.Steps {
		word := h.solver.library.Model.Types[step.Type].Name
		if step.Event == nil {
			word = "(" + word + ")"
		}
		if step.TimedOut {
			word += ":timeout"
		}
		if step.Cause != NoStep {
			word += fmt.Sprint(":cause=", step.Cause)
		}
		if step.Rule == UnmodeledRule {
			word += ":unmodeled"
		}
		words = append(words, word)
	}
	return strings.Join(words, " ")
}

// expectRun checks that each of events yields the expected run, which holds all of them.
func (h *testHost) expectRun(t testing.TB, expected string, events ...*wire.Event) (run *Run) {
	t.Helper()
	for _, event := range events {
		run = h.findRun(t, event)
		actual := h.formatRun(run)
		if actual != expected || slices.ContainsFunc(events, func(e *wire.Event) bool { return !run.containsEvent(e) }) {
			t.Fatalf("run of event %d is %q, expected %q with the given events", event.ID.Sequence, actual, expected)
		}
	}
	return run
}
