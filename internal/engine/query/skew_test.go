package query_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

// TestSkewInventsNoGap shifts the clocks of one host and of three. Up to 2 s every answer must be complete.
// Beyond that, a message that both taps captured either has both as evidence, or the answer names the skew.
func TestSkewInventsNoGap(t *testing.T) {
	t.Parallel()
	w := workloadtest.Simulate(t,
		scenario.Options{HostCount: 8, HostRate: 100, Duration: 24 * time.Second, Seed: 5, ProfileMessages: 10_000})
	hosts := w.Captures.Hosts()
	recording, err := w.Captures.Recording(hosts[0])
	if err != nil {
		t.Fatal(err)
	}
	start := trace.Time(recording.Coverage()[0].Start + 12e9)
	capturedByBoth := map[trace.Wire]bool{}
	for _, unskewed := range workloadtest.Explain(t, w.NewEngine(t, w.Captures, query.Options{}),
		trace.Query{Start: start - 6e9, End: start + 4e9}).Traces {
		for _, step := range unskewed.Steps {
			if len(step.Evidence) == 2 {
				capturedByBoth[*step.Wire] = true
			}
		}
	}
	for _, skew := range []time.Duration{140 * time.Millisecond, -1900 * time.Millisecond, 2 * time.Second,
		2100 * time.Millisecond, -2400 * time.Millisecond, 5 * time.Second} {
		for _, skewedHosts := range [][]string{hosts[1:2], hosts[4:7]} {
			t.Run(fmt.Sprint(skew, skewedHosts), func(t *testing.T) {
				engine := w.NewEngine(t, workloadtest.ShiftClocks(w.Captures, skewedHosts, int64(skew)),
					query.Options{})
				partialCount := 0
				for _, listed := range workloadtest.Explain(t, engine,
					trace.Query{Start: start, End: start + 5e8}).Traces {
					answer := workloadtest.Explain(t, engine, trace.Query{Trace: listed.ID})
					if slices.ContainsFunc(answer.Missing, func(missing trace.Missing) bool {
						return missing.Reason == string(timeline.ClockSkew)
					}) {
						partialCount++
					} else if answer.Status != trace.Complete {
						t.Errorf("trace %s lacks %+v", listed.ID, answer.Missing)
					}
					// The checker has verified that in a complete answer each absent evidence has a gap.
					for _, step := range listed.Steps {
						hasGap := slices.ContainsFunc(listed.Gaps, func(gap trace.Gap) bool {
							return gap.Step != nil && *gap.Step == step.ID
						})
						if hasGap && capturedByBoth[*step.Wire] {
							t.Errorf("trace %s (%s) has a gap for %+v, which both taps captured", listed.ID,
								answer.Status, *step.Wire)
						}
					}
				}
				if (partialCount > 0) != (skew.Abs() > 2*time.Second) {
					t.Errorf("%d answers name clock skew", partialCount)
				}
			})
		}
	}
}

// Under a large skew the search for a message's other end reads seconds of that host. What it lacks there belongs to
// the lookup and not to the run, which other lookups reach first or not.
func TestRunReportsSameMissingCoverageFromAnyDistance(t *testing.T) {
	t.Parallel()
	w := simulateWorkload(t, "full")
	span := getSpan(t, w)
	pending := query.PendingRange{Range: timeline.Range{Start: span.Start + 5e9, End: math.MaxInt64}}
	session := w.NewEngine(t, w.Captures, query.Options{}).NewSession(query.SessionOptions{Pending: []query.PendingRange{pending}})
	searchCount := 0
	for _, exact := range listProbes(t, session, 0, timeline.TileAt(span.Start+2e9).Range()) {
		distant := exact
		distant.Time, distant.Radius = exact.Time+int64(1900*time.Millisecond), stitch.MaxSkew
		expected, err := session.FindRun(t.Context(), exact)
		testutil.NoError(t, err)
		actual, err := session.FindRun(t.Context(), distant)
		testutil.NoError(t, err)
		if !slices.Equal(actual.Missing, expected.Missing) {
			t.Fatalf("from 1.9 s away the run lacks %v, and otherwise %v", actual.Missing, expected.Missing)
		}
		searchCount += len(actual.SearchMissing)
	}
	if searchCount == 0 {
		t.Error("no search reaches the pending range")
	}
}

// countingPeers serves every exchange from another engine, and counts the round trips.
type countingPeers struct {
	remote     *query.Session
	roundCount atomic.Int64
}

func (p *countingPeers) runTasks(ctx context.Context, requests []query.Task) [][]byte {
	results := make([][]byte, len(requests))
	for index, request := range requests {
		results[index], _ = p.remote.ServeTask(schedule.Detach(ctx), request) // the caller returns the same error
	}
	p.roundCount.Add(int64(min(len(requests), 1)))
	return results
}

func TestExchangesOfPeersChangeNoAnswerUnderSkew(t *testing.T) {
	t.Parallel()
	w := simulateWorkload(t, "loss")
	source := workloadtest.ShiftClocks(w.Captures, w.Captures.Hosts()[:1], int64(2500*time.Millisecond))
	queries := w.ReadQueries(t, workload.WindowQueriesFile)[:1]
	peers := &countingPeers{remote: w.NewEngine(t, source, query.Options{}).NewSession(query.SessionOptions{})}
	expected := explainAll(t, w.NewEngine(t, source, query.Options{}), query.SessionOptions{}, queries)
	actual := explainAll(t, w.NewEngine(t, source, query.Options{}), query.SessionOptions{Remote: taskRunner{runTasks: peers.runTasks}}, queries)
	expectEqualAnswers(t, "with remote exchanges", queries, actual, expected)
	if peers.roundCount.Load() == 0 {
		t.Error("the query asked no peer")
	}
}

// The first pair of hosts beyond the limit settles that the answer is partial, so the others need not be searched as widely.
func TestWideSkewReadsFewMoreTiles(t *testing.T) {
	t.Parallel()
	w := workloadtest.Simulate(t, scenario.Options{HostCount: 8, HostRate: 1500, Duration: 10 * time.Second, Seed: 5, ProfileMessages: 10_000})
	start := trace.Time(getSpan(t, w).Start + 6e9)
	countReads := func(skew int64) int64 {
		source := &maskedSource{Source: workloadtest.ShiftClocks(w.Captures, w.Captures.Hosts()[:4], skew)}
		workloadtest.Explain(t, w.NewEngine(t, source, query.Options{}), trace.Query{Start: start, End: start + 5e6})
		return source.readCount.Load()
	}
	unskewedCount, skewedCount := countReads(0), countReads(25e8)
	if skewedCount > 2*unskewedCount {
		t.Errorf("the query reads %d tiles under skew, and %d without it", skewedCount, unskewedCount)
	}
}

func TestMessageIsInOneTraceBeyondTheSkewLimit(t *testing.T) {
	t.Parallel()
	w := workloadtest.Simulate(t, scenario.Options{HostCount: 6, HostRate: 100, Seed: 1, ProfileMessages: 10_000})
	span, hosts := getSpan(t, w), w.Captures.Hosts()
	for _, skew := range []int64{25e8, -25e8, 4e9} {
		for _, skewedHosts := range [][]string{hosts[:1], hosts[2:5]} {
			engine := w.NewEngine(t, workloadtest.ShiftClocks(w.Captures, skewedHosts, skew), query.Options{})
			answer := workloadtest.Explain(t, engine, trace.Query{Start: trace.Time(span.Start), End: trace.Time(span.End)})
			if answer.Status != trace.Partial {
				t.Fatalf("the answer is %s, expected partial", answer.Status)
			}
			repeatedCount, joinedCount, slowCount, isSeen := 0, 0, 0, map[trace.Wire]bool{}
			for _, current := range answer.Traces {
				for _, step := range current.Steps {
					if step.Wire == nil {
						continue
					}
					if isSeen[*step.Wire] {
						repeatedCount++
					}
					isSeen[*step.Wire] = true
					if len(step.Evidence) == 2 && slices.Contains(skewedHosts, step.FromHost) != slices.Contains(skewedHosts, step.ToHost) {
						joinedCount++
						if step.ReceiveTime-step.SendTime > 1e8 {
							slowCount++
						}
					}
				}
			}
			if repeatedCount > 0 || joinedCount == 0 || slowCount > 0 {
				t.Errorf("skew %d on %v: %d messages are in two traces, and %d of %d joined ones take over 100 ms; expected only fast, joined ones",
					skew, skewedHosts, repeatedCount, slowCount, joinedCount)
			}
		}
	}
}
