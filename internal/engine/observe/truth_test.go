package observe_test

import (
	"flag"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/truth"
	"kilntrace/internal/sim/workload/workloadtest"
)

var workloadFlag = flag.String("workload", "", "directory of a workload for the benchmarks")

type exchangeCounts struct{ requestCount, batchCount int }

// countingStore counts the reads of peers. If isRemote is set, it passes each through the encoding for other nodes.
type countingStore struct {
	*observe.MemoryStore
	counts   *exchangeCounts
	isRemote bool
}

func (s countingStore) ReadExchanges(requests []observe.ExchangeRequest) ([]*flow.Packets, error) {
	s.counts.requestCount += len(requests)
	s.counts.batchCount++
	exchanges, err := s.MemoryStore.ReadExchanges(requests)
	for i := 0; i < len(exchanges) && err == nil && s.isRemote; i++ {
		data, _ := exchanges[i].AppendBinary(nil)
		exchanges[i] = &flow.Packets{}
		err = exchanges[i].DecodeBinary(data)
	}
	return exchanges, err
}

func (s countingStore) Memoize(key observe.Key, compute func(observe.Store) (observe.Result, error)) (observe.Result, error) {
	return s.MemoryStore.Memoize(key, func(observe.Store) (observe.Result, error) { return compute(s) })
}

type eventKey struct {
	host deployment.HostIndex
	wire truth.Wire
}

// audit compares the observations of a workload with its ground truth.
type audit struct {
	*testing.T
	model    *model.Model
	observer *observe.Observer
	store    observe.Store
	span     timeline.Range // in which the truth is compared
	events   map[eventKey]*wire.Event
	lost     map[deployment.HostIndex][]*wire.Event
	totals   map[string]int
	errors   map[string]int
}

func requireValue[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func getCoverage(t testing.TB, w *workloadtest.Workload) timeline.Range {
	return requireValue(w.Captures.Recording(w.Captures.Hosts()[0]))(t).Coverage()[0]
}

func auditWorkload(t *testing.T, w *workloadtest.Workload) *audit {
	m := w.Model
	source := w.Captures
	coverage := getCoverage(t, w)
	var counts exchangeCounts
	a := &audit{
		T:        t,
		model:    m,
		observer: observe.NewObserver(m),
		span:     coverage.Widen(-int64(time.Second)),
		events:   map[eventKey]*wire.Event{},
		lost:     map[deployment.HostIndex][]*wire.Event{},
		totals:   map[string]int{},
		errors:   map[string]int{},
	}
	a.store = countingStore{observe.NewMemoryStore(t.Context(), a.observer, source), &counts, true}
	for host := range m.Deployment.Hosts {
		for tile := timeline.TileAt(coverage.Start); tile <= timeline.TileAt(coverage.End) &&
			m.Deployment.Hosts[host].IsCaptured(); tile++ {
			a.addObservation(deployment.HostIndex(host), tile)
		}
	}
	a.totals["peer reads"] = counts.requestCount
	expected := requireValue(truth.Load(filepath.Join(w.Directory, "truth.jsonl")))(t)
	a.checkEvents(expected.Flows)
	for _, trace := range expected.Traces {
		for i := range trace.Steps {
			if step := &trace.Steps[i]; step.Wire != nil && a.span.Contains(step.SendTime) {
				a.checkStep(trace.Steps, step, step.From)
				a.checkStep(trace.Steps, step, step.To)
			}
		}
	}
	t.Logf("totals: %v\nerrors: %v", a.totals, a.errors)
	return a
}

// checkCondition counts an error unless condition holds, and returns condition.
func (a *audit) checkCondition(condition bool, name string, details ...any) bool {
	if !condition {
		a.errors[name]++
		if a.errors[name] <= 3 {
			for _, detail := range details {
				a.Logf("%s: %+v", name, detail)
			}
		}
	}
	return condition
}

func getWire(id wire.ID) truth.Wire {
	return truth.Wire{
		Transport:   id.Flow.Transport.String(),
		Source:      id.Flow.Source.String(),
		Destination: id.Flow.Destination.String(),
		Sequence:    id.Sequence,
	}
}

func (a *audit) addObservation(host deployment.HostIndex, tile timeline.Tile) {
	observation := requireValue(a.observer.ReadObservation(a.store, host, tile))(a)
	a.totals["tiles"]++
	a.checkCondition(len(observation.Missing) == 0 || !a.span.Overlaps(tile.Range()), "missing coverage", observation.Missing)
	for i := range observation.Events {
		event := &observation.Events[i]
		a.totals[[]string{"captured", "recovered", "lost"}[event.Origin]]++
		a.checkCondition(tile.Range().Contains(event.Time) && (i == 0 || observation.Events[i-1].Time <= event.Time), "out of order", event)
		if event.Call != nil {
			others := requireValue(a.observer.ReadObservation(a.store, host, timeline.TileAt(event.Call.Time)))(a).Events
			first, _ := slices.BinarySearchFunc(others, event.Call.Time, func(e wire.Event, time int64) int { return int(e.Time - time) })
			a.checkCondition(slices.ContainsFunc(others[first:], func(e wire.Event) bool {
				return e.Ref() == *event.Call
			}), "dangling call", event, event.Call)
		}
		if event.ConnectionError != wire.NoConnectionError {
			continue // the truth lists only application messages
		}
		if key := (eventKey{host, getWire(event.ID)}); event.Origin == wire.Lost {
			a.lost[host] = append(a.lost[host], event)
		} else if a.checkCondition(a.events[key] == nil, "duplicate", event) {
			a.events[key] = event
		}
	}
}

// checkEvents checks every event, also those outside the traces of the truth.
func (a *audit) checkEvents(flows []truth.Flow) {
	observed := map[truth.Wire]bool{}
	for _, flow := range flows {
		for _, sequence := range flow.Sequences {
			observed[truth.Wire{Transport: flow.Transport, Source: flow.Source, Destination: flow.Destination, Sequence: sequence}] = true
		}
	}
	hasCounterpart := func(event *wire.Event) bool {
		return a.span.Contains(event.Time) && a.model.Deployment.Hosts[event.Peer].IsCaptured()
	}
	for key, event := range a.events {
		a.checkCondition(observed[key.wire], "in no capture", event)
		if hasCounterpart(event) && a.events[eventKey{event.Peer, key.wire}] == nil &&
			a.checkCondition(event.Outbound, "absent at sender", event) {
			a.totals["absent at receiver, "+key.wire.Transport+" "+event.Kind.String()]++
		}
	}
	for _, events := range a.lost {
		for _, event := range events {
			a.checkCondition(!hasCounterpart(event) ||
				slices.ContainsFunc(a.lost[event.Peer], func(e *wire.Event) bool { return e.ID == event.ID }), "lost at one host", event)
		}
	}
}

// checkStep checks a wire message at the host of one of its two components.
func (a *audit) checkStep(steps []truth.Step, step *truth.Step, componentName string) {
	site := a.model.Deployment
	component, _ := site.FindComponent(componentName)
	host := site.GetComponentHost(component)
	if !site.Hosts[host].IsCaptured() {
		return
	}
	event := a.events[eventKey{host, *step.Wire}]
	if componentName == step.To && step.ReceiveTime == nil {
		a.checkCondition(event == nil || event.DeliveryUnknown || event.Origin == wire.Captured, "network loss taken for tap loss", event)
		return
	}
	a.totals["steps "+step.Label]++
	if step.Label == truth.Lost {
		a.checkLostStep(steps, step, host)
		return
	}
	if !a.checkCondition(event != nil, "absent", componentName, step.Wire, step) {
		return
	}
	messageType := &a.model.Types[event.Type]
	fields := map[string]uint64{}
	for i, value := range event.Fields {
		fields[messageType.Fields[i].Name] = value.Number
	}
	a.checkCondition(messageType.Name == step.Type && site.Components[event.From].Name == step.From &&
		site.Components[event.To].Name == step.To &&
		maps.Equal(fields, step.Fields), "content", event, step)
	isCaptured := slices.ContainsFunc(step.Evidence, func(e truth.Evidence) bool { return e.Host == site.Hosts[host].Name })
	a.checkCondition(isCaptured == (event.Origin == wire.Captured), "origin", event, step)
	if step.Kind == wire.KindReply.String() && a.checkCondition(event.Call != nil, "no call", event, steps[*step.Parent]) {
		call := &steps[*step.Parent]
		isLost := slices.ContainsFunc(a.lost[host], func(e *wire.Event) bool { return e.Ref() == *event.Call })
		a.checkCondition(call.Label == truth.Lost && isLost ||
			call.Label == truth.Observed && !isLost && getWire(event.Call.ID) == *call.Wire, "wrong call", event, call)
	}
}

func (a *audit) checkLostStep(steps []truth.Step, step *truth.Step, host deployment.HostIndex) {
	if step.Kind == wire.KindReply.String() {
		if call := a.events[eventKey{host, *steps[*step.Parent].Wire}]; call != nil {
			lookup, err := a.observer.NewLedger(a.store, host).FindReply(call)
			a.checkCondition(err == nil && lookup.Reply != nil && lookup.Reply.Origin == wire.Lost, "lost reply not found", call, step)
			return
		}
	}
	from, _ := a.model.Deployment.FindComponent(step.From)
	to, _ := a.model.Deployment.FindComponent(step.To)
	const maxClockError = int64(60 * time.Millisecond)
	a.checkCondition(slices.ContainsFunc(a.lost[host], func(e *wire.Event) bool {
		actual := getWire(e.ID)
		return actual.Source == step.Wire.Source && actual.Destination == step.Wire.Destination &&
			max(e.EffectiveTime-step.SendTime, step.SendTime-e.EffectiveTime) < e.Uncertainty+maxClockError &&
			(e.Kind.String() == step.Kind || e.Kind == wire.UnknownKind && step.Kind == wire.KindEvent.String()) &&
			(e.From == from || e.From == deployment.UnknownComponent) && (e.To == to || e.To == deployment.UnknownComponent)
	}), "lost "+step.Kind+" without event", step.Wire, step)
}

// strictErrors names the errors that make an answer wrong, as opposed to incomplete.
var strictErrors = []string{
	"missing coverage", "out of order", "dangling call", "duplicate", "in no capture", "absent", "content", "origin",
	"no call", "wrong call", "lost reply not found",
}

func (a *audit) requireNoErrors(names ...string) {
	for _, name := range names {
		if a.errors[name] > 0 {
			a.Errorf("%s: %d errors, expected none", name, a.errors[name])
		}
	}
}

func TestSampleWorkloadMatchesTruth(t *testing.T) {
	a := auditWorkload(t, workloadtest.Open(t, "../../../../shared/workloads/sample"))
	a.requireNoErrors(slices.Sorted(maps.Keys(a.errors))...)
}

func simulateWorkload(t testing.TB, name string) *workloadtest.Workload {
	return workloadtest.Simulate(t, scenario.Options{
		Scenario:        name,
		HostCount:       6,
		HostRate:        600,
		Seed:            2,
		QueryCount:      20,
		ProfileMessages: 5000,
	})
}

func TestScenariosMatchTruth(t *testing.T) {
	for _, name := range []string{"loss", "storm", "few-fields", "wrap", "clock-steps", "controller-death", "long-activations"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := auditWorkload(t, simulateWorkload(t, name))
			a.requireNoErrors(strictErrors...)
			if a.totals["recovered"] == 0 || a.totals["steps observed"] == 0 {
				t.Error("the workload has no recovered message or no step")
			}
		})
	}
}
