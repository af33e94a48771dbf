package query_test

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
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
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

// maskedSource hides the tiles that overlap one range of one host. It implements query.History.
type maskedSource struct {
	capture.Source
	masked     timeline.Missing
	generation uint64
	readCount  atomic.Int64
}

func (s *maskedSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	s.readCount.Add(1)
	if host == s.masked.Host && span.Overlaps(s.masked.Range) {
		return capture.Window{Missing: []timeline.Missing{{Host: host, Range: span, Reason: s.masked.Reason}}}, nil
	}
	return s.Source.ReadWindow(ctx, host, span)
}

func (s *maskedSource) setMask(masked timeline.Missing) {
	if s.masked.Reason.IsFinal() || masked.Reason.IsFinal() {
		s.generation++
	}
	s.masked = masked
}

func (s *maskedSource) CoverageGeneration() uint64 { return s.generation }

func (s *maskedSource) GetCoverageVersion(span timeline.Range, hosts ...string) uint64 {
	if s.masked.Reason.IsFinal() && slices.Contains(hosts, s.masked.Host) && span.Overlaps(s.masked.Range) {
		return s.generation
	}
	return 0
}

func newMaskedEngine(t *testing.T, w *workloadtest.Workload, masked timeline.Missing) (*query.Engine, *maskedSource) {
	source := &maskedSource{Source: w.Captures}
	source.setMask(masked)
	return w.NewEngine(t, source, query.Options{History: source}), source
}

func executeQuery(t *testing.T, session *query.Session, request trace.Query) (*trace.Answer, error) {
	plan, err := session.Engine().PlanQuery(request)
	testutil.NoError(t, err)
	return session.ExecutePlan(t.Context(), plan,
		query.Limits{MaxTileCount: query.DefaultMaxScannedTiles, MaxSelectedCount: query.MaxSelected})
}

// TestMissingTileIsReportedOrIrrelevant hides each tile near a query in turn. The answer must either name
// that tile or be unchanged, and must recover when the tile arrives.
func TestMissingTileIsReportedOrIrrelevant(t *testing.T) {
	t.Parallel()
	w := simulateWorkload(t, "full")
	request := w.ReadQueries(t, workload.QueriesFile)[0]
	expected := workloadtest.Explain(t, w.NewEngine(t, w.Captures, query.Options{}), request)
	reasons := []timeline.Reason{timeline.NotFlushed, timeline.NotCaptured,
		timeline.Unavailable}
	center := timeline.TileAt(int64(request.Start))
	statuses := map[trace.Status]int{}
	for hostIndex, host := range w.Captures.Hosts()[:3] {
		for tile := center - 5; tile <= center+5; tile++ {
			masked := timeline.Missing{
				Host: host, Range: tile.Range(), Reason: reasons[(int64(hostIndex)+int64(tile))%3],
			}
			engine, source := newMaskedEngine(t, w, masked)
			answer := workloadtest.Explain(t, engine, request)
			statuses[answer.Status]++
			isNamed := slices.ContainsFunc(answer.Missing, func(missing trace.Missing) bool {
				return missing.Host == host && missing.Reason == string(masked.Reason) &&
					masked.Contains(int64(missing.Start))
			})
			if !isNamed && !reflect.DeepEqual(answer, expected) {
				t.Errorf("without %+v the answer changes, and its missing ranges are %+v", masked, answer.Missing)
			}
			source.setMask(timeline.Missing{})
			if answer := workloadtest.Explain(t, engine, request); !reflect.DeepEqual(answer, expected) {
				t.Errorf("after %+v arrived the answer still differs; it is %s", masked, answer.Status)
			}
		}
	}
	if statuses[trace.Complete] == 0 || statuses[trace.Partial] == 0 {
		t.Errorf("statuses %v, expected both complete and partial answers", statuses)
	}
}

func TestPartialAnswerHoldsWhatThePeersSaw(t *testing.T) {
	w := simulateWorkload(t, "full")
	host := w.Captures.Hosts()[1]
	engine, _ := newMaskedEngine(t, w,
		timeline.Missing{Host: host, Range: timeline.Range{End: 1 << 62}, Reason: timeline.NotFlushed})
	answer := workloadtest.Explain(t, engine, w.ReadQueries(t, workload.WindowQueriesFile)[0])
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
	if !slices.ContainsFunc(answer.Missing, func(missing trace.Missing) bool { return missing.Host == host }) ||
		replyCount == 0 {
		t.Errorf("missing ranges %+v, and %d replies from %s", answer.Missing, replyCount, host)
	}
}

func TestSessionKeepsItsVersionOfATileAcrossAFlush(t *testing.T) {
	w := simulateWorkload(t, "full")
	name := w.Captures.Hosts()[0]
	tile := timeline.TileAt(int64(w.ReadQueries(t, workload.QueriesFile)[0].Start))
	engine, source := newMaskedEngine(t, w,
		timeline.Missing{Host: name, Range: tile.Range(), Reason: timeline.NotFlushed})
	host, _ := engine.Model().Deployment.FindHost(name)
	early, late := engine.NewSession(query.SessionOptions{}), engine.NewSession(query.SessionOptions{})
	_, err := early.NewStore(t.Context()).ReadWindow(host, tile)
	testutil.NoError(t, err)
	source.setMask(timeline.Missing{})
	if observation, err := late.ReadObservation(t.Context(), host, tile); err != nil || len(observation.Missing) > 0 {
		t.Fatalf("a session that starts after the flush lacks the tile (error %v)", err)
	}
	if observation, err := early.ReadObservation(t.Context(), host, tile); err != nil || len(observation.Missing) == 0 {
		t.Errorf("a session that saw the tile unflushed uses a later version of it (error %v)", err)
	}
	if !early.HasClosedHole(t.Context()) || late.CountHoles() != 0 {
		t.Errorf("the sessions have %d and %d holes; expected a closed one and none", early.CountHoles(),
			late.CountHoles())
	}
}

// The answer under given watermarks must not depend on what other queries have cached under earlier or later ones.
func TestAnswerDependsOnlyOnTheWatermarks(t *testing.T) {
	t.Parallel()
	w := simulateWorkload(t, "loss")
	shared := w.NewEngine(t, w.Captures, query.Options{})
	random := rand.New(rand.NewPCG(1, 1))
	request := w.ReadQueries(t, workload.QueriesFile)[0]
	statuses := map[trace.Status]int{}
	for round := range 24 {
		var options query.SessionOptions
		for _, host := range random.Perm(len(w.Captures.Hosts()))[:round%4] {
			watermark := int64(request.Start) + random.Int64N(int64(3*time.Second)) - int64(time.Second)
			options.Pending = append(options.Pending, query.PendingRange{
				Host: deployment.HostIndex(host), Range: timeline.Range{Start: watermark,
					End: math.MaxInt64}, IsSilent: random.IntN(2) == 0,
			})
		}
		expected, err := executeQuery(t, w.NewEngine(t, w.Captures, query.Options{}).NewSession(options), request)
		testutil.NoError(t, err)
		if actual, err := executeQuery(t, shared.NewSession(options), request); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("under %+v the answer depends on the cache; error %v", options.Pending, err)
		}
		statuses[expected.Status]++
	}
	if statuses[trace.Complete] == 0 || statuses[trace.Partial] == 0 {
		t.Errorf("statuses %v, expected both complete and partial answers", statuses)
	}
}

func TestAwaitedRangeEndsTheAttemptUntilItArrives(t *testing.T) {
	w := simulateWorkload(t, "full")
	engine := w.NewEngine(t, w.Captures, query.Options{})
	request := w.ReadQueries(t, workload.WindowQueriesFile)[0]
	pending := query.PendingRange{
		Range: timeline.Range{Start: int64(request.Start), End: math.MaxInt64}, AwaitEnd: math.MaxInt64,
	}
	for {
		answer, err := executeQuery(t, engine.NewSession(query.SessionOptions{Pending: []query.PendingRange{pending}}),
			request)
		needed, isPending := errors.AsType[*query.PendingError](err)
		if !isPending {
			expected := workloadtest.Explain(t, w.NewEngine(t, w.Captures, query.Options{}), request)
			if !reflect.DeepEqual(answer, expected) || pending.Start == int64(request.Start) {
				t.Errorf("at the watermark %d the answer differs from that of the whole capture; error %v",
					pending.Start, err)
			}
			return
		}
		if needed.Host != pending.Host || needed.End <= pending.Start {
			t.Fatalf("the attempt awaits %+v under %+v", needed, pending)
		}
		pending.Start = needed.End
	}
}

func TestSilentHostAndDistantImportInvalidateNothing(t *testing.T) {
	w := simulateWorkload(t, "loss")
	engine, source := newMaskedEngine(t, w, timeline.Missing{})
	options := query.SessionOptions{
		Pending: []query.PendingRange{{Host: 1, Range: timeline.Range{End: math.MaxInt64}, IsSilent: true}},
	}
	request := w.ReadQueries(t, workload.WindowQueriesFile)[0]
	for round := range 2 {
		source.readCount.Store(0)
		answer, err := executeQuery(t, engine.NewSession(options), request)
		testutil.NoError(t, err)
		if answer.Status != trace.Partial || (source.readCount.Load() == 0) != (round == 1) {
			t.Errorf("round %d: status %s after %d reads", round, answer.Status, source.readCount.Load())
		}
		source.setMask(timeline.Missing{Host: w.Captures.Hosts()[0], Range: timeline.Range{End: 1},
			Reason: timeline.NotCaptured})
	}
}

func TestExpiredRangeIsNotServedFromTheCache(t *testing.T) {
	w := simulateWorkload(t, "full")
	engine, source := newMaskedEngine(t, w, timeline.Missing{})
	request := w.ReadQueries(t, workload.WindowQueriesFile)[0]
	request.Host = w.Captures.Hosts()[0]
	if answer := workloadtest.Explain(t, engine, request); len(answer.Traces) == 0 {
		t.Fatal("the query selects nothing")
	}
	source.setMask(timeline.Missing{Host: request.Host, Range: timeline.Range{End: math.MaxInt64},
		Reason: timeline.Expired})
	answer := workloadtest.Explain(t, engine, request)
	if len(answer.Traces) > 0 || len(answer.Missing) != 1 || answer.Missing[0].Reason != string(timeline.Expired) {
		t.Errorf("%d traces and the missing ranges %+v, expected only an expired range", len(answer.Traces),
			answer.Missing)
	}
}

// listingSource is a maskedSource that can list uncovered ranges.
type listingSource struct {
	*maskedSource
	query.CoverageLister
}

func TestCostFollowsTheDataAndNotTheWindow(t *testing.T) {
	w := simulateWorkload(t, "full")
	explainSince := func(length time.Duration, canList bool) (*trace.Answer, int64) {
		counter := &maskedSource{Source: w.Captures}
		var source capture.Source = counter
		if canList {
			source = listingSource{counter, w.Captures}
		}
		end := trace.Time(getSpan(t, w).End)
		answer := workloadtest.Explain(t, w.NewEngine(t, source, query.Options{}),
			trace.Query{Start: end - trace.Time(length), End: end, Failures: true})
		return answer, counter.readCount.Load()
	}
	expected, _ := explainSince(20*time.Second, false)
	short, shortReadCount := explainSince(20*time.Second, true)
	long, longReadCount := explainSince(72*time.Hour, true)
	if !reflect.DeepEqual(short, expected) || !reflect.DeepEqual(long.Traces, expected.Traces) ||
		len(long.Traces) == 0 {
		t.Errorf("skipping the uncovered time changes the answer: missing %+v, expected %+v", short.Missing,
			expected.Missing)
	}
	if longReadCount > shortReadCount*11/10 {
		t.Errorf("72 hours take %d reads, and 20 s take %d", longReadCount, shortReadCount)
	}
}

func TestComputationThatIgnoresAFailedReadHasNoResult(t *testing.T) {
	w := simulateWorkload(t, "full")
	awaited := query.PendingRange{Range: timeline.Range{End: math.MaxInt64}, AwaitEnd: math.MaxInt64}
	session := w.NewEngine(t, w.Captures,
		query.Options{}).NewSession(query.SessionOptions{Pending: []query.PendingRange{awaited}})
	_, err := session.NewStore(t.Context()).Memoize(observe.Key{}, func(inner observe.Store) (observe.Result, error) {
		_, _ = inner.ReadWindow(0, 1)
		return &wire.Observation{}, nil
	})
	if _, isPending := errors.AsType[*query.PendingError](err); !isPending {
		t.Errorf("error %v, expected that of the read", err)
	}
}

// The cache holds some stages that were derived from a tile, when a session finds that tile unavailable.
func TestHoleGivesTheSameObservationWhateverIsCached(t *testing.T) {
	w := simulateWorkload(t, "loss")
	center := timeline.TileAt(getSpan(t, w).Start + 3e9)
	for tile := center - 2; tile <= center+2; tile++ {
		hole := timeline.Missing{Host: w.Captures.Hosts()[0], Range: tile.Range(), Reason: timeline.Unavailable}
		cold, _ := newMaskedEngine(t, w, hole)
		session := cold.NewSession(query.SessionOptions{})
		expected, err := session.ReadObservation(t.Context(), 0, center)
		testutil.NoError(t, err)

		// The outer computation first uses a result of the whole tile, and then finds the hole.
		warm, source := newMaskedEngine(t, w, timeline.Missing{})
		_, err = warm.NewSession(query.SessionOptions{}).ReadObservation(t.Context(), 0, center)
		testutil.NoError(t, err)
		source.setMask(hole)
		store := warm.NewSession(query.SessionOptions{}).NewStore(t.Context())
		observer := observe.NewObserver(w.Model)
		actual, err := store.Memoize(observe.Key{Part: -1}, func(inner observe.Store) (observe.Result, error) {
			observation, err := observer.ReadObservation(inner, 0, center)
			_, _ = inner.ReadWindow(0, tile) // Memoize returns its error
			return observation, err
		})
		testutil.NoError(t, err)
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("with a hole %d tiles away, the observation depends on the cache", tile-center)
		}
	}
}

// A computation that reads a tile before and after its expiry has inputs that contradict each other.
func TestComputationThatFailsDuringAnExpiryIsRepeated(t *testing.T) {
	w := simulateWorkload(t, "loss")
	tile := timeline.TileAt(getSpan(t, w).Start + 3e9)
	engine, source := newMaskedEngine(t, w, timeline.Missing{})
	expired := timeline.Missing{Host: w.Captures.Hosts()[0], Range: tile.Range(), Reason: timeline.Expired}
	store := engine.NewSession(query.SessionOptions{}).NewStore(t.Context())
	observer := observe.NewObserver(w.Model)
	_, err := store.Memoize(observe.Key{Part: -1}, func(inner observe.Store) (observe.Result, error) {
		before, _ := inner.ReadWindow(0, tile) // Memoize returns its error
		if source.masked != expired {
			source.setMask(expired)
		}
		if after, _ := inner.ReadWindow(0, tile); !reflect.DeepEqual(before, after) {
			panic("two reads of one tile differ")
		}
		return observer.ReadObservation(inner, 0, tile)
	})
	testutil.NoError(t, err)
}
