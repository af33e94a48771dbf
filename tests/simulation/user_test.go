package simulation_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/workload/workloadtest"
)

const queryInterval = 400 * time.Millisecond

// response is the outcome of one query.
type response struct {
	request   trace.Query
	collector int
	sentAt    time.Duration // from captureStart
	latency   time.Duration
	answer    *trace.Answer // nil after an error
}

func (r response) getStatus() trace.Status {
	if r.answer == nil {
		return "error"
	}
	return r.answer.Status
}

// sendQueries asks the given collectors in turn for the traces of a window of the given age, without waiting for a response,
// until end. It returns a function that waits for the responses.
func (s *site) sendQueries(collectors []int, age, end time.Duration) (waitForResponses func()) {
	var requests sync.WaitGroup
	requests.Go(func() {
		for count := 0; time.Since(captureStart) < end; count++ {
			collector := collectors[count%len(collectors)]
			client, sentAt := s.Client(collector), time.Since(captureStart)
			window := makeRange(sentAt-age-100*time.Millisecond, sentAt-age)
			requests.Go(func() {
				request := trace.Query{Start: trace.Time(window.Start), End: trace.Time(window.End)}
				answer, _ := client.Explain(s.t.Context(), request, "")
				s.mutex.Lock()
				defer s.mutex.Unlock()
				s.responses = append(s.responses, response{request, collector, sentAt, time.Since(captureStart) - sentAt, answer})
			})
			time.Sleep(queryInterval)
		}
	})
	return requests.Wait
}

// summary describes the responses to the queries of one period.
type summary struct {
	counts     map[trace.Status]int
	maxLatency time.Duration
	latencies  []time.Duration // ascending
}

func (s summary) String() string {
	return fmt.Sprintf("%v with a median latency of %v and a maximum of %v", s.counts, s.latencies[len(s.latencies)/2], s.maxLatency)
}

// checkResponses checks that each query sent from start to end has one of the given statuses within maxLatency.
func (s *site) checkResponses(t testing.TB, start, end, maxLatency time.Duration, statuses ...trace.Status) {
	t.Helper()
	result := summary{counts: map[trace.Status]int{}}
	isExpected := true
	for _, next := range s.responses {
		if next.sentAt >= start && next.sentAt < end {
			result.counts[next.getStatus()]++
			result.latencies, result.maxLatency = append(result.latencies, next.latency), max(result.maxLatency, next.latency)
			if next.latency > maxLatency {
				t.Errorf("the query at %v took %v, expected at most %v", next.sentAt, next.latency, maxLatency)
			}
			isExpected = isExpected && slices.Contains(statuses, next.getStatus())
		}
	}
	slices.Sort(result.latencies)
	if t.Logf("from %v to %v: %v", start, end, result); !isExpected {
		t.Errorf("expected only %v", statuses)
	}
}

// replayedSource has the packets of the workload that the agents replay. Like a live tap, it also covers idle time.
type replayedSource struct{ site *site }

// ReadWindow implements capture.Source.
func (r replayedSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (window capture.Window, err error) {
	if span = span.Intersect(makeRange(0, r.site.duration)); !span.IsEmpty() {
		window, err = r.site.workload.Captures.ReadWindow(ctx, host, span)
	}
	return capture.Window{Frames: window.Frames}, err
}

// checkAnswers checks that each complete answer is that of a new engine on the packets of the workload.
func (s *site) checkAnswers() {
	engine, comparedCount := s.workload.NewEngine(s.t, replayedSource{s}, query.Options{}), 0
	for _, next := range s.responses {
		if next.getStatus() != trace.Complete {
			continue
		}
		expected := workloadtest.Explain(s.t, engine, next.request)
		if comparedCount += len(expected.Traces); !bytes.Equal(next.answer.AppendJSON(nil), expected.AppendJSON(nil)) {
			s.t.Errorf("the complete answer at %v has changed", next.sentAt)
		}
	}
	if comparedCount == 0 {
		s.t.Error("no complete answer has a trace")
	}
}
