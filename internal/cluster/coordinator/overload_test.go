package coordinator

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/journeytest"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

// TestFreshQueryThatFitsItsTimeoutIsAnswered has a watermark near the window, as under clock skew. An attempt takes
// over half of queryTimeout.
func TestFreshQueryThatFitsItsTimeoutIsAnswered(t *testing.T) {
	t.Parallel()
	const attemptCost = 5 * time.Second
	site := newJourneySite(t, 10, 100*time.Millisecond)
	request := newJourneyQuery(0, time.Millisecond)
	var isDerived atomic.Bool
	c, client := startCoordinator(t, stubbedNode{
		pending: []api.PendingRange{newPendingRange(journeytest.Timetable.String(), time.Duration(request.End)+maxFlushWait, 0)},
		readWindow: func(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
			if !isDerived.Load() && !wait.Sleep(ctx, attemptCost) {
				return capture.Window{}, context.Cause(ctx)
			}
			isDerived.Store(true)
			return site.ReadWindow(ctx, host, span)
		},
	})
	publishModel(t, client, site.Model)
	answer, err := c.Explain(t.Context(), request, "")
	testutil.NoError(t, err)
	if answer.Status == trace.Refused {
		t.Errorf("a query that needs %v is refused: %s", attemptCost, answer.Reason)
	}
}

// lateNode has an agent whose watermark stays at the end of the window until arrivalTime.
type lateNode struct {
	stubbedNode
	arrivalTime *atomic.Pointer[time.Time]
}

func (n lateNode) ListPending(context.Context, time.Duration) ([]api.PendingRange, error) {
	if arrivalTime := n.arrivalTime.Load(); arrivalTime != nil && time.Now().After(*arrivalTime) {
		return nil, nil
	}
	return n.pending, nil
}

func TestSaturatedCollectorAwaitsTheAgentsInsteadOfDerivingWithoutThem(t *testing.T) {
	t.Parallel()
	site, request := newJourneySite(t, 10, 100*time.Millisecond), newJourneyQuery(0, time.Millisecond)
	stub := stubbedNode{readWindow: site.ReadWindow}
	stub.pending = append(stub.pending, newPendingRange(journeytest.Timetable.String(), time.Duration(request.End), 0))
	c, client := startCoordinator(t, stub)
	var arrivalTime atomic.Pointer[time.Time]
	c.node, c.admission.isShedding = lateNode{c.node.(stubbedNode), &arrivalTime}, func() bool { return true }
	publishModel(t, client, site.Model)
	arrivalTime.Store(new(time.Now().Add(maxFlushWait + time.Second)))
	answer, err := c.Explain(t.Context(), request, "")
	testutil.NoError(t, err)
	if answer.Status != trace.Complete {
		t.Errorf("the answer is %s and lacks %v, expected a complete one", answer.Status, answer.Missing)
	}
}

func TestPeerDeclinesAQueryThatItWouldAnswerAfterTheSenderHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peer := &Coordinator{admission: newSimulatedCollector(1).admission}
		for range latencySampleCount {
			peer.admission.smallLatency.addSample(2 * forwardTimeout)
		}
		request, err := json.Marshal(forwardRequest{Latency: queryTimeout})
		testutil.NoError(t, err)
		if _, err := peer.serveForwarded(t.Context(), request); !isDeclined(err) {
			t.Errorf("error %v, expected %v", err, errDeclined)
		}
	})
}

func TestOverloadedCollectorStatesTheCauseAndNamesWhatItOmits(t *testing.T) {
	t.Parallel()
	w := workloadtest.Simulate(t, scenario.Options{HostCount: 6, HostRate: 400, Seed: 3, QueryCount: 6, ProfileMessages: 10_000})
	c, client := startCoordinator(t, stubbedNode{readWindow: w.Captures.ReadWindow})
	publishModel(t, client, w.Model)
	var partialCount, expandedCount int
	var hasCredit atomic.Bool
	c.admission.hasQueryCredit = hasCredit.Load
	for _, request := range w.ReadQueries(t, workload.QueriesFile) {
		whole, err := c.Explain(t.Context(), request, "")
		testutil.NoError(t, err)
		explainOverloaded := func(mayExpand bool) *trace.Answer {
			hasCredit.Store(mayExpand)
			c.admission.mutex.Lock()
			c.admission.wholeCount, c.admission.reducedAt = 2*c.admission.classes[smallClass].limit, time.Now().Add(time.Hour)
			c.admission.mutex.Unlock()
			response, err := c.routeQuery(t.Context(), request, "")
			testutil.NoError(t, err)
			return response.Answer
		}
		reduced := explainOverloaded(false)
		switch expanded := explainOverloaded(true).AppendJSON(nil); {
		case bytes.Equal(expanded, reduced.AppendJSON(nil)): // there is nothing to expand, or the time has not sufficed
		case bytes.Equal(expanded, whole.AppendJSON(nil)):
			expandedCount++
		default:
			t.Errorf("query %+v has the expanded answer %.500s, expected the whole or the reduced one", request, expanded)
		}
		if len(reduced.Traces) != len(whole.Traces) {
			t.Fatalf("query %+v has %d traces, expected %d", request, len(reduced.Traces), len(whole.Traces))
		}
		for index, expected := range whole.Traces {
			actual := reduced.Traces[index]
			if (actual.Cause == nil) != (expected.Cause == nil) || actual.Cause != nil && len(actual.Cause.Path) != len(expected.Cause.Path) {
				t.Errorf("query %+v has the cause %+v, expected %+v", request, actual.Cause, expected.Cause)
			}
			if len(actual.Steps) == len(expected.Steps) {
				continue
			}
			partialCount++
			checkOmittedEvidence(t, reduced, &actual, &expected)
			if reduced.Status != trace.Partial || !slices.ContainsFunc(reduced.Missing, func(absent trace.Missing) bool { return absent.Detail == reductionDetail }) {
				t.Errorf("query %+v omits steps, but is %s and lacks %v", request, reduced.Status, reduced.Missing)
			}
		}
	}
	if partialCount == 0 || expandedCount == 0 {
		t.Errorf("%d traces were reduced and %d answers expanded, expected some of each", partialCount, expandedCount)
	}
}

// checkOmittedEvidence fails t unless answer names the time of each packet that the receiver of an unexpanded step of reduced has
// in whole, for that step or for a message of its run.
func checkOmittedEvidence(t *testing.T, answer *trace.Answer, reduced, whole *trace.Trace) {
	t.Helper()
	for _, omitted := range reduced.Steps {
		if !omitted.Unexpanded {
			continue
		}
		isInRun := map[string]bool{}
		for _, step := range whole.Steps { // in causal order
			isInRun[step.ID] = step.Wire != nil && *step.Wire == *omitted.Wire || step.Parent != nil && isInRun[*step.Parent] && step.FromHost == omitted.ToHost
			for _, evidence := range step.Evidence {
				if isInRun[step.ID] && evidence.Host == omitted.ToHost && !slices.ContainsFunc(answer.Missing, func(absent trace.Missing) bool {
					return absent.Host == evidence.Host && absent.Start <= evidence.CaptureTime && evidence.CaptureTime < absent.End
				}) {
					t.Errorf("the reduced answer omits %+v, but lacks only %v", evidence, answer.Missing)
				}
			}
		}
	}
}
