package query_test

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

type recordKey struct {
	host    string
	start   int64
	variant uint64
}

// memoryRecords is a query.RecordStore.
type memoryRecords struct {
	mutex   sync.Mutex
	records map[recordKey][]byte
}

func (m *memoryRecords) Put(host string, span timeline.Range, variant uint64, data []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.records[recordKey{host, span.Start, variant}] = data
}

func (m *memoryRecords) Get(host string, span timeline.Range, variant uint64) ([]byte, bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	data, found := m.records[recordKey{host, span.Start, variant}]
	return data, found
}

func (m *memoryRecords) listKeys() []recordKey {
	return slices.SortedFunc(maps.Keys(m.records), func(a, b recordKey) int {
		return cmp.Or(cmp.Compare(a.host, b.host), cmp.Compare(a.start, b.start), cmp.Compare(a.variant, b.variant))
	})
}

// storeSpan stores both columns of every captured host in span, and the failure indexes.
func storeSpan(t testing.TB, session *query.Session, span timeline.Range) {
	hosts := session.Engine().Model().Deployment.Hosts
	for slot := timeline.SlotAt(span.Start); slot.Range().Start < span.End; slot++ {
		testutil.NoError(t, schedule.RunAll(t.Context(), len(hosts), 8, func(ctx context.Context, host int) error {
			for column := range query.ColumnCount {
				if !hosts[host].IsCaptured() {
					continue
				}
				if err := session.StoreSlot(ctx, deployment.HostIndex(host), slot, column); err != nil {
					return err
				}
			}
			return nil
		}))
	}
	storeFailureIndexes(t, session, span)
}

func storeFailureIndexes(t testing.TB, session *query.Session, span timeline.Range) {
	for slot := timeline.SlotAt(span.Start); slot.Range().Start < span.End; slot++ {
		_, err := session.StoreFailureIndex(t.Context(), slot)
		testutil.NoError(t, err)
	}
}

// presolveWorkload returns the records of w under source and options.
func presolveWorkload(t *testing.T, w *workloadtest.Workload, source *maskedSource,
	options query.SessionOptions) *memoryRecords {
	records := &memoryRecords{records: map[recordKey][]byte{}}
	engine := w.NewEngine(t, source, query.Options{History: source, Records: records})
	storeSpan(t, engine.NewSession(options), getSpan(t, w).Widen(timeline.SlotLength))
	return records
}

// listTestQueries returns the queries of w, and one for the failures of each second, the ends of the captures included.
func listTestQueries(t *testing.T, w *workloadtest.Workload) []trace.Query {
	queries := slices.Concat(w.ReadQueries(t, workload.QueriesFile), w.ReadQueries(t, workload.WindowQueriesFile))
	for span, start := getSpan(t, w), getSpan(t, w).Start-1e9; start <= span.End; start += 1e9 {
		queries = append(queries, trace.Query{Start: trace.Time(start), End: trace.Time(start + 1e9), Failures: true})
	}
	return queries
}

func explainAll(t *testing.T, engine *query.Engine, options query.SessionOptions,
	queries []trace.Query) (answers [][]byte) {
	t.Helper()
	for _, request := range queries {
		answer, err := executeQuery(t, engine.NewSession(options), request)
		testutil.NoError(t, err)
		answers = append(answers, answer.AppendJSON(nil))
	}
	return answers
}

func expectEqualAnswers(t *testing.T, condition string, queries []trace.Query, actual, expected [][]byte) {
	t.Helper()
	for index, request := range queries {
		if !bytes.Equal(actual[index], expected[index]) {
			t.Fatalf("%s, the answer to %+v is %.600s\nexpected %.600s", condition, request, actual[index],
				expected[index])
		}
	}
}

func TestDeletingOrDamagingRecordsChangesNoAnswer(t *testing.T) {
	t.Parallel()
	for _, scenarioName := range []string{"full", "loss"} {
		w := simulateWorkload(t, scenarioName)
		source := &maskedSource{Source: w.Captures}
		queries := listTestQueries(t, w)
		expected := explainAll(t, w.NewEngine(t, source, query.Options{}), query.SessionOptions{}, queries)
		stored := presolveWorkload(t, w, source, query.SessionOptions{})
		random := rand.New(rand.NewPCG(1, 1))
		keys := stored.listKeys()
		for _, damagedShare := range []float64{0, 0.1, 0.5} {
			damaged := &memoryRecords{records: maps.Clone(stored.records)}
			for _, key := range keys {
				// The store's checksum turns altered bytes into an absent record.
				if data := damaged.records[key]; random.Float64() < damagedShare {
					damaged.records[key] = [][]byte{nil, data[:random.IntN(len(data))],
						append(slices.Clone(data), 0)}[random.IntN(3)]
				}
			}
			resources := query.NewResources(query.DefaultCacheSize, query.DefaultMaxSteps)
			actual := explainAll(t, w.NewEngine(t, source, query.Options{Resources: resources, History: source,
				Records: damaged}), query.SessionOptions{}, queries)
			expectEqualAnswers(t, scenarioName, queries, actual, expected)
			if solvedCount := resources.SolvedTileCount.Load(); (solvedCount == 0) != (damagedShare == 0) ||
				resources.DecodedTileCount.Load() == 0 {
				t.Errorf("with %g of the records damaged, %d tiles were solved and %d decoded", damagedShare,
					solvedCount, resources.DecodedTileCount.Load())
			}
		}
	}
}

// Records that were derived without a range must serve while it is absent, and never once it has arrived. Records that
// were derived with it must not hide that it has become unreadable.
func TestRecordsFollowTheCoverage(t *testing.T) {
	t.Parallel()
	w := simulateWorkload(t, "loss")
	queries := listTestQueries(t, w)
	span := getSpan(t, w)
	host := w.Captures.Hosts()[1]
	absent := timeline.Range{Start: span.Start + 3e9, End: math.MaxInt64}
	hostIndex, _ := w.Model.Deployment.FindHost(host)
	whole := explainAll(t, w.NewEngine(t, w.Captures, query.Options{}), query.SessionOptions{}, queries)
	for name, test := range map[string]struct {
		masked  timeline.Missing
		pending []query.PendingRange
	}{
		"silent agent": {pending: []query.PendingRange{{Host: hostIndex, Range: absent, IsSilent: true}}},
		"late import":  {masked: timeline.Missing{Host: host, Range: absent, Reason: timeline.NotCaptured}},
		"backlog": {masked: timeline.Missing{Host: host,
			Range: timeline.Range{Start: absent.Start, End: absent.Start + 1e9}, Reason: timeline.NotFlushed}},
	} {
		source, options := &maskedSource{Source: w.Captures}, query.SessionOptions{Pending: test.pending}
		source.setMask(test.masked)
		partial := explainAll(t, w.NewEngine(t, source, query.Options{}), options, queries)
		resources := query.NewResources(query.DefaultCacheSize, query.DefaultMaxSteps)
		engine := w.NewEngine(t, source,
			query.Options{Resources: resources, History: source, Records: presolveWorkload(t, w, source, options)})
		expectEqualAnswers(t, name+", absent", queries, explainAll(t, engine, options, queries), partial)
		if solvedCount := resources.SolvedTileCount.Load(); solvedCount > 0 {
			t.Errorf("%s: %d tiles were solved although the range is still absent", name, solvedCount)
		}
		source.setMask(timeline.Missing{})
		expectEqualAnswers(t, name+", arrived", queries, explainAll(t, engine, query.SessionOptions{}, queries), whole)
	}
}

func TestUnavailableSegmentUnderValidRecordsGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	w := simulateWorkload(t, "loss")
	source := &maskedSource{Source: w.Captures}
	queries := listTestQueries(t, w)
	whole := explainAll(t, w.NewEngine(t, source, query.Options{}), query.SessionOptions{}, queries)
	records := presolveWorkload(t, w, source,
		query.SessionOptions{})
	random := rand.New(rand.NewPCG(1, 1))
	partialCount := 0
	for index, request := range queries {
		tile := timeline.TileAt(int64(request.Start)) + timeline.Tile(random.IntN(3)-1)
		source.setMask(timeline.Missing{Host: w.Captures.Hosts()[random.IntN(3)], Range: tile.Range(),
			Reason: timeline.Unavailable})
		answer := workloadtest.Explain(t, w.NewEngine(t, source, query.Options{History: source, Records: records}),
			request)
		if slices.ContainsFunc(answer.Missing, func(missing trace.Missing) bool {
			return missing.Reason == string(timeline.Unavailable)
		}) {
			partialCount++
		} else if !bytes.Equal(answer.AppendJSON(nil), whole[index]) {
			t.Errorf("without %+v the answer to %+v changes and does not name it", source.masked, request)
		}
	}
	if partialCount == 0 {
		t.Error("no answer names an unavailable tile")
	}
}

func TestNewModelReusesTheDeltas(t *testing.T) {
	w := simulateWorkload(t, "loss")
	source := &maskedSource{Source: w.Captures}
	queries := w.ReadQueries(t, workload.QueriesFile)
	records := presolveWorkload(t, w, source, query.SessionOptions{})
	previous := w.NewEngine(t, source, query.Options{})
	encoded, err := w.Model.Marshal()
	testutil.NoError(t, err)
	w.Model, err = model.Parse(encoded)
	testutil.NoError(t, err)
	w.Model.RemoteTransit = w.Model.LocalTransit
	engine := w.NewEngine(t, source, query.Options{History: source, Records: records})
	if engine.GetVariant(query.Deltas) != previous.GetVariant(query.Deltas) ||
		engine.GetVariant(query.Decisions) == previous.GetVariant(query.Decisions) {
		t.Error("expected the same key for the deltas, and another for the decisions")
	}
	source.readCount.Store(0)
	expected := explainAll(t, w.NewEngine(t, source, query.Options{}), query.SessionOptions{}, queries[:1])
	coldReadCount := source.readCount.Swap(0)
	expectEqualAnswers(t, "under a new model", queries[:1], explainAll(t, engine, query.SessionOptions{}, queries[:1]),
		expected)
	if readCount := source.readCount.Load(); readCount >= coldReadCount {
		t.Errorf("the query reads %d tiles with deltas, and %d without", readCount, coldReadCount)
	}
}
