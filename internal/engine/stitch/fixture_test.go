package stitch

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/check"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Each host has one component, with the host's index and name. desk has no tap.
const (
	desk deployment.HostIndex = iota
	alpha
	beta
	gamma
	hostCount
)

const (
	requestType wire.TypeIndex = iota
	doneType
	refusedType
	noticeType
	timerType
)

var testFields = []wire.Field{{Name: "key"}, {Name: "owner"}}

var testTypes = []wire.Type{
	{Name: "Request", Kind: wire.KindCall, Fields: testFields},
	{Name: "Done", Kind: wire.KindReply},
	{Name: "Refused", Kind: wire.KindReply, Failure: true},
	{Name: "Notice", Kind: wire.KindEvent, Fields: testFields},
	{Name: "timer:tick", Kind: wire.KindTimer},
}

const (
	startTime   = int64(1799366400e9)
	skewPerHost = int64(-3e6)
	testTransit = int64(50e3)
)

// fixture is a Source over runs that a test writes by hand.
type fixture struct {
	model      *model.Model
	runs       []*testRun
	missing    map[deployment.HostIndex][]timeline.Missing
	holes      []timeline.Missing // of the taps, for the scans of a host
	lostInputs []wire.LostInput   // of every host, each in the tile of its end
	selected   []trace.Selection  // by the latest query
	count      int64              // of messages; each is sent a millisecond after the previous
}

func newFixture() *fixture {
	site := &deployment.Deployment{}
	for index, name := range []string{"desk", "alpha", "beta", "gamma"} {
		site.Hosts = append(site.Hosts, deployment.Host{Name: name, Captured: new(index > 0)})
		site.Components = append(site.Components, deployment.Component{Name: name, Class: name, Host: name})
	}
	return &fixture{model: &model.Model{Deployment: site, Types: testTypes}, missing: map[deployment.HostIndex][]timeline.Missing{}}
}

// newMessage returns a message with its true send time. It is hidden if from equals to.
func (f *fixture) newMessage(from, to deployment.HostIndex, messageType wire.TypeIndex) wire.Event {
	getEndpoint := func(host deployment.HostIndex) wire.Endpoint {
		return wire.NewEndpoint(netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(host)}), 7000))
	}
	f.count++
	return wire.Event{Message: wire.Message{
		ID: wire.ID{
			Flow:     wire.Flow{Source: getEndpoint(from), Destination: getEndpoint(to), Transport: wire.TCP},
			Sequence: uint64(f.count),
		},
		Time:    startTime + f.count*1e6,
		Type:    messageType,
		Kind:    testTypes[messageType].Kind,
		Failure: testTypes[messageType].Failure,
		From:    deployment.ComponentIndex(from),
		To:      deployment.ComponentIndex(to),
	}}
}

// markLost returns message as a lost one. Hosts that pass different ordinals disagree on its ID.
func markLost(message wire.Event, ordinal uint32) wire.Event {
	message.Origin = wire.Lost
	message.ID.Ordinal = ordinal
	message.Uncertainty = 1e6
	return message
}

func markRecovered(message wire.Event) wire.Event {
	message.Origin = wire.Recovered
	message.Uncertainty = 1e5
	message.PeerTime = message.Time
	return message
}

type testRun struct {
	Match
	host deployment.HostIndex
}

func (f *fixture) startRun(host deployment.HostIndex, first wire.Event) *testRun {
	run := &testRun{Match{Run: &infer.Run{Confidence: 1}}, host}
	f.runs = append(f.runs, run)
	run.addStep(infer.NoStep, first)
	return run
}

// addStep appends the host's view of message. The result is valid until the next call.
func (r *testRun) addStep(parent int, message wire.Event, after ...int) *infer.Step {
	message.Outbound = deployment.HostIndex(message.From) == r.host
	message.Peer = deployment.HostIndex(message.From+message.To) - r.host
	message.Time += int64(r.host) * skewPerHost
	if !message.Outbound {
		message.Time += testTransit
	}
	step := infer.Step{
		Parent: parent, After: after, Kind: message.Kind, Type: message.Type, From: message.From, To: message.To, Rule: "rule",
		SendTime: message.Time, ReceiveTime: message.Time, Confidence: 1, CauseConfidence: 1, Failure: message.Failure, Cause: infer.NoStep,
	}
	if message.From != message.To {
		step.Event = &message
	}
	r.Run.Steps = append(r.Run.Steps, step)
	return &r.Run.Steps[len(r.Run.Steps)-1]
}

func (f *fixture) FindRun(_ context.Context, probe Probe) (Match, error) {
	match := Match{Missing: f.missing[probe.Host]}
	for _, run := range f.runs {
		for index, step := range run.Run.Steps {
			if run.host != probe.Host || step.Event == nil || !probe.Accepts(step.Event) {
				continue
			}
			if distance := max(step.Event.Time-probe.Time, probe.Time-step.Event.Time); distance <= probe.Radius {
				match, probe.Radius = run.Match, distance-1
				match.Step = index
			}
		}
	}
	return match, nil
}

func (f *fixture) stitchProbes(t *testing.T, probes ...Probe) []trace.Trace {
	t.Helper()
	return f.stitchFrom(t, f, probes...)
}

// stitchFrom returns the traces of probes in source, which have passed the checker.
func (f *fixture) stitchFrom(t *testing.T, source Source, probes ...Probe) []trace.Trace {
	t.Helper()
	stitcher := New(t.Context(), NewSite(f.model), source, func(int) error { return nil })
	for _, probe := range probes {
		stitcher.Select(probe)
	}
	traces, missing, err := stitcher.Finish()
	if err == nil {
		_, err = stitcher.ResolveLinks(t.Context())
	}
	f.selected = stitcher.ListSelectedFailures(traces)
	answer := &trace.Answer{Status: trace.Complete, Selected: f.selected, Traces: traces}
	for _, absent := range missing {
		answer.Status = trace.Partial
		answer.Missing = append(answer.Missing, trace.Missing{Host: absent.Host, End: 1, Reason: string(absent.Reason)})
	}
	if err = cmp.Or(err, check.NewChecker(f.model.Deployment).CheckAnswer(answer)); err != nil {
		t.Fatalf("%v\n%s", err, describeTraces(traces))
	}
	return traces
}

// listProbes returns the probes of all captured events.
func (f *fixture) listProbes() []Probe {
	var probes []Probe
	for _, run := range f.runs {
		for _, step := range run.Run.Steps {
			if step.Event != nil && step.Event.Origin == wire.Captured {
				probes = append(probes, NewProbe(run.host, step.Event))
			}
		}
	}
	return probes
}

// stitchAll returns the traces of all captured messages. It verifies that they pass the checker, and that
// each message alone selects one of them, unchanged, which holds that message.
func (f *fixture) stitchAll(t *testing.T) []trace.Trace {
	t.Helper()
	probes := f.listProbes()
	all := f.stitchProbes(t, probes...)
	for _, probe := range probes {
		alone := f.stitchProbes(t, probe)
		if len(alone) != 1 || !slices.ContainsFunc(all, func(other trace.Trace) bool { return reflect.DeepEqual(other, alone[0]) }) ||
			!slices.ContainsFunc(alone[0].Steps, func(step trace.Step) bool {
				return reflect.DeepEqual(step.Wire, trace.NewWire(probe.ID))
			}) {
			t.Fatalf("message %v alone selects %s\nall messages select %s", probe.ID, describeTraces(alone), describeTraces(all))
		}
	}
	return all
}

func (f *fixture) expectTraces(t *testing.T, expected string) []trace.Trace {
	t.Helper()
	traces := f.stitchAll(t)
	if actual := describeTraces(traces); actual != expected {
		t.Fatalf("traces   %s\nexpected %s", actual, expected)
	}
	return traces
}

// describeTraces writes each node as TYPE>RECEIVER, its remarks in brackets, and its children in parentheses.
func describeTraces(traces []trace.Trace) string {
	var parts []string
	for index := range traces {
		parts = append(parts, describeNodes(trace.NewTree(&traces[index]).Roots))
	}
	slices.Sort(parts)
	return strings.Join(parts, "; ")
}

func describeNodes(nodes []*trace.Node) string {
	var parts []string
	for _, node := range nodes {
		var text string
		if step := node.Step; step == nil {
			text = "gap>" + node.Gap.To
		} else {
			annotations := strings.Fields(step.Outcome + " " + step.Delivery)
			for _, gap := range node.TapGaps {
				annotations = append(annotations, "missed by "+gap.Host)
			}
			text = strings.TrimSuffix(fmt.Sprintf("%s>%s%v", step.Type, step.To, annotations), "[]")
		}
		parts = append(parts, strings.TrimSuffix(text+"("+describeNodes(node.Children)+")", "()"))
	}
	slices.Sort(parts)
	return strings.Join(parts, " ")
}

// ReadObservation implements infer.Observations.
func (s hostSource) ReadObservation(tile timeline.Tile, _ bool) (*wire.Observation, error) {
	observation := &wire.Observation{}
	for _, run := range s.runs {
		for _, step := range run.Run.Steps {
			if run.host == s.host && step.Event != nil && tile.Range().Contains(step.Event.Time) {
				observation.Events = append(observation.Events, *step.Event)
			}
		}
	}
	slices.SortFunc(observation.Events, func(a, b wire.Event) int { return cmp.Compare(a.Time, b.Time) })
	for _, hole := range s.holes {
		hole.Range = hole.Intersect(tile.Range())
		if !hole.IsEmpty() && hole.Host == s.model.Deployment.Hosts[s.host].Name {
			observation.TapMissing = append(observation.TapMissing, hole)
		}
	}
	observation.Missing = observation.TapMissing
	observation.LostInputs = slices.DeleteFunc(slices.Clone(s.lostInputs), func(input wire.LostInput) bool { return !tile.Range().Contains(input.End - 1) })
	return observation, nil
}

// hostSource is the Source that a fixture gives to RunLookups.
type hostSource struct {
	*fixture
	host deployment.HostIndex
}

func (f *fixture) RunLookups(_ context.Context, host deployment.HostIndex, work func(Source) error) error {
	return work(hostSource{f, host})
}

func (f *fixture) RunAll(ctx context.Context, count int, work func(index int)) error {
	return directExecutor{}.RunAll(ctx, count, work)
}

// ReadObservation implements infer.Observations with an empty history.
func (sourceFunc) ReadObservation(timeline.Tile, bool) (*wire.Observation, error) {
	return &wire.Observation{}, nil
}
