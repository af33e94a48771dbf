package search

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/search/index"
	"kilntrace/internal/sim/journeytest"
)

func TestTraceOfAnUnmodeledCallStatesTheTimeoutOfItsFinding(t *testing.T) {
	t.Parallel()
	site := journeytest.NewSite(t, journeytest.BinaryTCP, time.Millisecond, time.Minute)
	setTimeout(site, "GetTrain", 40*time.Millisecond)
	inner := site.Connect(time.Second, journeytest.Timetable)
	inner.Send(10*time.Second, journeytest.Client, journeytest.Message{Type: "GetTrain"}, journeytest.BothTaps)
	inner.Send(10114*time.Millisecond, journeytest.Server, journeytest.Message{Type: "Ok"}, journeytest.BothTaps)
	extent, span := journeytest.NewRange(0, time.Minute), journeytest.NewRange(5*time.Second, 15*time.Second)
	node := &FileNode{site, site.NewEngine(), map[string]timeline.Range{"app-1": extent, "app-2": extent}}
	service := NewService(t.Context(), node, Options{Directory: t.TempDir()})
	defer service.Close()
	result := searchAllPages(t, service, Request{Window: newWindow(span.Start, span.End), Filter: index.Filter{Kinds: "timeout"}})
	answer := site.Explain(5*time.Second, 15*time.Second, trace.Query{})
	if result.Total != 1 || len(answer.Traces) != 1 {
		t.Fatalf("there are %d findings and %d traces, expected 1 of each", result.Total, len(answer.Traces))
	}
	if !slices.ContainsFunc(answer.Traces[0].Steps, func(step trace.Step) bool { return step.Outcome == trace.Timeout }) {
		t.Errorf("no step of the trace has the outcome %q", trace.Timeout)
	}
}
