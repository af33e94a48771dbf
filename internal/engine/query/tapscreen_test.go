package query_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

// simulateBusyWorkload returns a workload whose hosts are not quiet, so that their taps can exclude a tile.
func simulateBusyWorkload(t *testing.T, scenarioName string) *workloadtest.Workload {
	return workloadtest.Simulate(t, scenario.Options{Scenario: scenarioName, HostCount: 8, HostRate: 1500, Seed: 6,
		QueryCount: 20, ProfileMessages: 10_000})
}

func TestTapExcludesNoCapturedMessage(t *testing.T) {
	t.Parallel()
	for _, scenarioName := range []string{"loss", "controller-death", "aborts"} {
		w := simulateBusyWorkload(t, scenarioName)
		observer := observe.NewObserver(w.Model)
		span := getSpan(t, w)
		store := w.NewEngine(t, w.Captures, query.Options{}).NewSession(query.SessionOptions{}).NewStore(t.Context())
		excludedCount := 0
		for _, name := range w.Captures.Hosts() {
			host, _ := w.Model.Deployment.FindHost(name)
			for tile := timeline.TileAt(span.Start); tile.Range().Start < span.End; tile++ {
				if checkExclusion(t, observer, store, host, tile) {
					excludedCount++
				}
			}
		}
		if excludedCount < 20 {
			t.Errorf("%s: only %d tiles are ordinary", scenarioName, excludedCount)
		}
	}
}

// checkExclusion reports whether tile is ordinary, and then verifies that each captured message prevents an exclusion.
func checkExclusion(t *testing.T, observer *observe.Observer, store observe.Store, host deployment.HostIndex,
	tile timeline.Tile) bool {
	tested := map[wire.Ref]*wire.Event{}
	recordEvent := func(event *wire.Event) bool {
		tested[event.Ref()] = event
		return false
	}
	isExcluded, err := observer.ExcludeByTap(store, host, tile.Range(), recordEvent, false)
	testutil.NoError(t, err)
	if !isExcluded {
		return false
	}
	observation, err := observer.ReadObservation(store, host, tile)
	testutil.NoError(t, err)
	for _, event := range observation.Events {
		other := tested[event.Ref()]
		switch {
		case event.Origin != wire.Captured:
		case event.ConnectionError != wire.NoConnectionError:
			instant := timeline.Range{Start: event.Time, End: event.Time + 1}
			if isExcluded, _ := observer.ExcludeByTap(store, host, instant, recordEvent, true); isExcluded {
				t.Errorf("host %d excludes the connection error %+v", host, event)
			}
		case other == nil || other.Type != event.Type || other.From != event.From || other.To != event.To ||
			other.Failure != event.Failure || !slices.Equal(other.Fields, event.Fields):
			t.Errorf("host %d tests %+v in place of %+v", host, other, event)
		}
	}
	return true
}

// filteredSource serves the capture of host, or of every host if it is empty, as a tap with a wrong filter would.
type filteredSource struct {
	*maskedSource
	host      string
	isDropped func(*packet.Packet) bool
}

func (s filteredSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	window, err := s.maskedSource.ReadWindow(ctx, host, span)
	if err != nil || host != s.host && s.host != "" {
		return window, err
	}
	frames, err := window.ReadFrames()
	window.Frames = packet.Frames(slices.DeleteFunc(slices.Clone(frames), func(frame packet.Frame) bool {
		var parser packet.Parser
		var parsed packet.Packet
		return parser.Parse(&frame, &parsed) && s.isDropped(&parsed)
	}))
	return window, err
}

func TestFaultyTapGivesTheSameAnswersWithAndWithoutRecords(t *testing.T) {
	t.Parallel()
	w := simulateBusyWorkload(t, "full")
	span := getSpan(t, w)
	source := filteredSource{&maskedSource{Source: w.Captures}, w.Captures.Hosts()[0],
		func(parsed *packet.Packet) bool { return parsed.Flow.Protocol != packet.TCP }}
	var queries []trace.Query
	for start := span.Start; start < span.End; start += 170e6 {
		messageType := w.Model.Types[len(queries)%len(w.Model.Types)].Name
		queries = append(queries, trace.Query{Start: trace.Time(start), End: trace.Time(start + 1e6), Type: messageType})
	}
	records := &memoryRecords{records: map[recordKey][]byte{}}
	stored := w.NewEngine(t, source, query.Options{History: source, Records: records})
	storeSpan(t, stored.NewSession(query.SessionOptions{}), span.Widen(timeline.SlotLength))
	files := w.NewEngine(t, source, query.Options{})
	expectEqualAnswers(t, "with records", queries, explainAll(t, stored, query.SessionOptions{}, queries),
		explainAll(t, files, query.SessionOptions{}, queries))
	for _, request := range queries[len(queries)/3 : len(queries)*2/3] {
		if !slices.ContainsFunc(workloadtest.Explain(t, files, request).Missing, func(missing trace.Missing) bool {
			return missing.Host == source.host && missing.Reason == string(timeline.NotUnderstood)
		}) {
			t.Errorf("the answer to %+v does not name the tap that lacks UDP", request)
		}
	}
}

// Only some hosts show the sign of such a filter, and they can be far from the component.
func TestFilterOfEveryHostLeavesNoQueryOfAllHostsComplete(t *testing.T) {
	t.Parallel()
	w := workloadtest.Simulate(t, scenario.Options{HostCount: 24, Duration: 4 * time.Second, Seed: 6, ProfileMessages: 20_000})
	start := getSpan(t, w).Start + 1500e6
	var queries []trace.Query
	for index, component := range w.Model.Deployment.Components {
		queries = append(queries, trace.Query{
			Start: trace.Time(start), End: trace.Time(start + 1e6), Component: component.Name, Failures: index%2 == 0,
		})
	}
	lacksPort := func(port uint16) func(*packet.Packet) bool {
		return func(parsed *packet.Packet) bool {
			return parsed.Flow.Source.Port() == port || parsed.Flow.Destination.Port() == port
		}
	}
	for name, isDropped := range map[string]func(*packet.Packet) bool{
		"TCP":               func(parsed *packet.Packet) bool { return parsed.Flow.Protocol == packet.TCP },
		"port of a callee":  lacksPort(7002),
		"port of a trigger": lacksPort(7000),
	} {
		source := filteredSource{&maskedSource{Source: w.Captures}, "", isDropped}
		stored := w.NewEngine(t, source, query.Options{History: source, Records: &memoryRecords{records: map[recordKey][]byte{}}})
		storeSpan(t, stored.NewSession(query.SessionOptions{}), timeline.SlotAt(start).Range())
		for _, engine := range []*query.Engine{w.NewEngine(t, source, query.Options{}), stored} {
			for _, request := range queries {
				if answer := workloadtest.Explain(t, engine, request); answer.Status != trace.Partial {
					t.Fatalf("without the %s, the answer to %+v is %s", name, request, answer.Status)
				}
			}
		}
	}
}
