package search

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/search/index"
	"kilntrace/internal/sim/journeytest"
)

func TestSlowerThanListsEachSlowCallOnce(t *testing.T) {
	t.Parallel()
	site := journeytest.NewSite(t, journeytest.BinaryTCP, time.Millisecond, time.Minute)
	connection := site.Connect(time.Second, journeytest.Gateway)
	latencies := []time.Duration{time.Millisecond, 40 * time.Millisecond, 300 * time.Millisecond, 2 * time.Millisecond, 3 * time.Second, 90 * time.Millisecond}
	for id, latency := range latencies {
		at := time.Duration(id+1)*6*time.Second - time.Second // the longest call spans two blocks
		connection.Send(at, journeytest.Client, journeytest.Message{Type: "PlanJourney", CallID: id}, journeytest.BothTaps)
		connection.Send(at+latency, journeytest.Server, journeytest.Message{Type: "ServerError", CallID: id}, journeytest.BothTaps)
	}
	extent, span := journeytest.NewRange(0, time.Minute), journeytest.NewRange(3*time.Second, 45*time.Second)
	node := &FileNode{site, site.NewEngine(), map[string]timeline.Range{"app-1": extent, "app-2": extent}}
	service := NewService(t.Context(), node, Options{Directory: t.TempDir()})
	defer service.Close()
	window := newWindow(span.Start, span.End)
	for _, threshold := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, 5 * time.Second} {
		result := searchAllPages(t, service, Request{Window: window, SlowerThan: threshold, Limit: 2, Filter: index.Filter{Type: "PlanJourney"}})
		var actual []time.Duration
		for _, finding := range result.Findings {
			actual = append(actual, time.Duration(finding.DurationNS).Round(10*time.Millisecond))
			answer, err := node.Engine.Explain(t.Context(), trace.Query{Trace: finding.Trace})
			testutil.NoError(t, err)
			if duration := time.Duration(answer.Traces[0].Steps[1].SendTime - answer.Traces[0].Steps[0].SendTime); finding.Kind != "slow" || duration < threshold {
				t.Errorf("finding %+v opens a trace of %s, expected one slower than %s", finding, duration, threshold)
			}
		}
		expected := slices.DeleteFunc(slices.Clone(latencies), func(latency time.Duration) bool { return latency < threshold })
		if !slices.Equal(actual, expected) || result.Total != int64(len(expected)) || result.Status != trace.Complete {
			t.Errorf("slower than %s: the %s result counts %d and lists %v, expected %v; missing: %v", threshold, result.Status, result.Total, actual, expected, result.Missing)
		}
	}
	for _, request := range []Request{{Filter: index.Filter{Kinds: "slow"}}, {SlowerThan: time.Second, Filter: index.Filter{Kinds: "reset"}}, {SlowerThan: -1}} {
		if _, err := service.Search(t.Context(), request, nil); err == nil {
			t.Errorf("request %+v is accepted, expected an error", request)
		}
	}
}
