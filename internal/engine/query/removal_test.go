package query_test

import (
	"bytes"
	"context"
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

var removalCount = flag.Int("removals", 8, "ranges that TestRemovedRangeIsNamedOrIrrelevant removes from each workload")

// removingSource hides the same whole tiles of several hosts.
type removingSource struct {
	capture.Source
	hosts  []string
	span   timeline.Range
	reason timeline.Reason
}

func (s removingSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	if slices.Contains(s.hosts, host) && span.Overlaps(s.span) {
		return capture.Window{Missing: []timeline.Missing{{Host: host, Range: span, Reason: s.reason}}}, nil
	}
	return s.Source.ReadWindow(ctx, host, span)
}

func (s removingSource) isNamed(missing trace.Missing) bool {
	return missing.Reason == string(s.reason) && slices.Contains(s.hosts, missing.Host) &&
		s.span.Overlaps(timeline.Range{Start: int64(missing.Start), End: int64(missing.End)})
}

// drawRemoval returns a source that lacks the start, the end or a part of captured, on one host or on all.
func drawRemoval(random *rand.Rand, w *workloadtest.Workload, captured timeline.Range, reason timeline.Reason) removingSource {
	source := removingSource{Source: w.Captures, hosts: w.Captures.Hosts(), reason: reason}
	if random.IntN(2) == 0 {
		source.hosts = source.hosts[random.IntN(len(source.hosts)):][:1]
	}
	tile := timeline.TileAt(captured.Start + random.Int64N(captured.End-captured.Start))
	source.span = [...]timeline.Range{
		{End: tile.Range().End}, {Start: tile.Range().Start, End: math.MaxInt64},
		tile.Range().Hull((tile + timeline.Tile(random.IntN(8))).Range()),
	}[random.IntN(3)]
	return source
}

// listQueriesNear returns queries from 1 to 12 s outside the ends of span, beyond the fixed neighbourhood of a tile.
func listQueriesNear(random *rand.Rand, span, captured timeline.Range) (queries []trace.Query) {
	for range 10 {
		distance := 1e9 + random.Int64N(1e9<<random.IntN(4))
		for _, start := range []trace.Time{trace.Time(span.Start - distance), trace.Time(min(span.End, captured.End) + distance)} {
			if captured.Contains(int64(start)) {
				queries = append(queries, trace.Query{Start: start - 2e8, End: start, Failures: true}, trace.Query{Start: start - 2e7, End: start},
					trace.Query{Start: start - 2e8, End: start, Fields: trace.FieldFilters{"route": strconv.Itoa(1 + random.IntN(9))}})
			}
		}
	}
	return queries
}

// addHostQueries returns queries and, for each one for failures, the same query for one of hosts.
func addHostQueries(queries []trace.Query, hosts []string) []trace.Query {
	for _, request := range queries {
		if request.Failures {
			request.Host = hosts[len(queries)%len(hosts)]
			queries = append(queries, request)
		}
	}
	return queries
}

// The whole captures give the expected answers, so the test finds each dependency that an answer does not name.
func TestRemovedRangeIsNamedOrIrrelevant(t *testing.T) {
	t.Parallel()
	for name, length := range map[string]time.Duration{
		"loss": 16 * time.Second, "long-activations": 38 * time.Second, "storm": 12 * time.Second, "controller-death": 12 * time.Second,
		"retries": 12 * time.Second, "aborts": 12 * time.Second,
	} {
		w := workloadtest.Simulate(t, scenario.Options{Scenario: name, HostCount: 6, HostRate: 200, Seed: 22, Duration: length, ProfileMessages: 10_000})
		captured, whole := getSpan(t, w), w.NewEngine(t, w.Captures, query.Options{})
		for _, reason := range []timeline.Reason{timeline.Expired, timeline.NotCaptured} {
			t.Run(name+"/"+string(reason), func(t *testing.T) {
				random, equalCount, namedCount := rand.New(rand.NewPCG(22, 5)), 0, 0
				for range *removalCount {
					source := drawRemoval(random, w, captured, reason)
					engine := w.NewEngine(t, source, query.Options{})
					for _, request := range addHostQueries(listQueriesNear(random, source.span, captured), w.Captures.Hosts()) {
						expected, actual := workloadtest.Explain(t, whole, request), workloadtest.Explain(t, engine, request)
						if slices.ContainsFunc(actual.Missing, source.isNamed) {
							namedCount++
						} else if bytes.Equal(actual.AppendJSON(nil), expected.AppendJSON(nil)) {
							equalCount++
						} else if expected.Status == trace.Complete {
							t.Errorf("without %+v of %v, the answer to %+v changes, and lacks only %+v", source.span, source.hosts, request, actual.Missing)
						}
					}
				}
				if equalCount == 0 {
					t.Errorf("no answer is equal and %d name the range, expected some equal ones", namedCount)
				}
			})
		}
	}
}

// The search for late copies of a datagram reads 1 s back. Done on repaired tiles, whose repair does the same, it read twice as far.
func TestSearchForLateDatagramsDoesNotReachDistantExpiredTime(t *testing.T) {
	w := workloadtest.Simulate(t, scenario.Options{
		Scenario: "full", HostCount: 6, HostRate: 200, Seed: 1, Duration: 6 * time.Second, ProfileMessages: 20_000,
	})
	start := getSpan(t, w).Start + int64(3*time.Second)
	source := removingSource{w.Captures, w.Captures.Hosts(), timeline.Range{End: start - int64(2250*time.Millisecond)}, timeline.Expired}
	request := trace.Query{Start: trace.Time(start), End: trace.Time(start + 1e8), Host: "ctl-001"}
	expected := workloadtest.Explain(t, w.NewEngine(t, w.Captures, query.Options{}), request)
	actual := workloadtest.Explain(t, w.NewEngine(t, source, query.Options{}), request)
	if actual.Status != trace.Complete || len(actual.Traces) == 0 || !bytes.Equal(actual.AppendJSON(nil), expected.AppendJSON(nil)) {
		t.Errorf("the answer has %d traces and lacks %+v, expected the %d of the whole captures", len(actual.Traces), actual.Missing, len(expected.Traces))
	}
}
