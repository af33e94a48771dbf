package query_test

import (
	"context"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

// maskedSource hides one range of one host.
type maskedSource struct {
	capture.Source
	masked timeline.Missing
}

func (s *maskedSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	if host == s.masked.Host && span.Overlaps(s.masked.Range) {
		return capture.Window{Missing: []timeline.Missing{{Host: host, Range: span, Reason: s.masked.Reason}}}, nil
	}
	return s.Source.ReadWindow(ctx, host, span)
}

// TestMissingTileIsReportedOrIrrelevant hides each tile near a query in turn. The answer must either name
// that tile or be unchanged, and must recover when the tile arrives.
func TestMissingTileIsReportedOrIrrelevant(t *testing.T) {
	w := simulateWorkload(t, "full")
	request := w.ReadQueries(t, workload.QueriesFile)[0]
	expected := workloadtest.Explain(t, w.NewEngine(t, w.Captures, query.Options{}), request)
	reasons, center := []timeline.Reason{timeline.NotFlushed, timeline.NotCaptured, timeline.Unavailable}, timeline.TileAt(int64(request.Start))
	statuses := map[trace.Status]int{}
	for hostIndex, host := range w.Captures.Hosts()[:3] {
		for tile := center - 5; tile <= center+5; tile++ {
			masked := timeline.Missing{Host: host, Range: tile.Range(), Reason: reasons[(int64(hostIndex)+int64(tile))%3]}
			source := &maskedSource{w.Captures, masked}
			engine := w.NewEngine(t, source, query.Options{})
			answer := explainInGeneration(t, engine, request, 0)
			statuses[answer.Status]++
			isNamed := slices.ContainsFunc(answer.Missing, func(missing trace.Missing) bool {
				return missing.Host == host && missing.Reason == string(masked.Reason) && masked.Contains(int64(missing.Start))
			})
			if !isNamed && !reflect.DeepEqual(answer, expected) {
				t.Errorf("without %+v the answer changes, and its missing ranges are %+v", masked, answer.Missing)
			}
			source.masked = timeline.Missing{}
			generation := uint64(0)
			if masked.Reason == timeline.NotCaptured {
				generation++
			}
			if answer := explainInGeneration(t, engine, request, generation); !reflect.DeepEqual(answer, expected) {
				t.Errorf("after %+v arrived the answer still differs; it is %s", masked, answer.Status)
			}
		}
	}
	if statuses[trace.Complete] == 0 || statuses[trace.Partial] == 0 {
		t.Errorf("statuses %v, expected both complete and partial answers", statuses)
	}
}

func explainInGeneration(t *testing.T, engine *query.Engine, request trace.Query, generation uint64) *trace.Answer {
	t.Helper()
	plan, err := engine.PlanQuery(request, query.DefaultMaxScannedTiles)
	if err != nil {
		t.Fatal(err)
	}
	answer, err := engine.ExecutePlan(t.Context(), plan, engine.NewSession(query.SessionOptions{Snapshot: query.NewSnapshot(generation)}))
	if err != nil {
		t.Fatal(err)
	}
	return answer
}

func TestPartialAnswerHoldsWhatThePeersSaw(t *testing.T) {
	w := simulateWorkload(t, "full")
	host := w.Captures.Hosts()[1]
	source := &maskedSource{w.Captures, timeline.Missing{Host: host, Range: timeline.Range{End: 1 << 62}, Reason: timeline.NotFlushed}}
	answer := workloadtest.Explain(t, w.NewEngine(t, source, query.Options{}), w.ReadQueries(t, workload.WindowQueriesFile)[0])
	replyCount := 0
	for _, answered := range answer.Traces {
		for _, step := range answered.Steps {
			if step.FromHost == host && step.Label == trace.Inferred {
				t.Fatalf("step %+v is inferred on a host without coverage", step)
			} else if step.FromHost == host && step.Kind == "reply" && step.Parent != nil {
				replyCount++
			}
		}
	}
	if !slices.ContainsFunc(answer.Missing, func(missing trace.Missing) bool { return missing.Host == host }) || replyCount == 0 {
		t.Errorf("missing ranges %+v, and %d replies from %s", answer.Missing, replyCount, host)
	}
}

// flushingSource is a maskedSource until flushed is set.
type flushingSource struct {
	maskedSource
	flushed atomic.Bool
}

func (s *flushingSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	if s.flushed.Load() {
		return s.Source.ReadWindow(ctx, host, span)
	}
	return s.maskedSource.ReadWindow(ctx, host, span)
}

func TestSessionKeepsItsVersionOfATileAcrossAFlush(t *testing.T) {
	w := simulateWorkload(t, "full")
	name, tile := w.Captures.Hosts()[0], timeline.TileAt(int64(w.ReadQueries(t, workload.QueriesFile)[0].Start))
	source := &flushingSource{maskedSource: maskedSource{w.Captures, timeline.Missing{Host: name, Range: tile.Range(), Reason: timeline.NotFlushed}}}
	engine := w.NewEngine(t, source, query.Options{})
	host, _ := engine.Model().Deployment.FindHost(name)
	observer := observe.NewObserver(engine.Model())
	newStore := func() observe.Store { return engine.NewSession(query.SessionOptions{}).NewStore(t.Context()) }
	early, late := newStore(), newStore()
	if _, err := observer.ReadTap(early, host, tile); err != nil {
		t.Fatal(err)
	}
	source.flushed.Store(true)
	if observation, err := observer.ReadObservation(late, host, tile); err != nil || len(observation.Missing) > 0 {
		t.Fatalf("a session that starts after the flush lacks the tile (error %v)", err)
	}
	if observation, err := observer.ReadObservation(early, host, tile); err != nil || len(observation.Missing) == 0 {
		t.Errorf("a session that saw the tile unflushed uses a later version of it (error %v)", err)
	}
}
