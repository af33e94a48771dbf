package design

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/simulate"
)

func TestRandomApplicationsReplyOnceToEachCall(t *testing.T) {
	for seed := range uint64(6) {
		parameters := Parameters{Seed: seed, ServiceScale: 1, EventHeavy: seed%3 == 0}
		system := NewRandom(parameters).Deploy(MinHostCount+int(seed), rand.New(rand.NewPCG(seed, 0)))
		parameters.ServiceScale = 1e-3
		if rescaled := NewRandom(parameters); len(rescaled.types) != len(system.Types) {
			t.Errorf("seed %d: the service scale changes the application", seed)
		}
		system.FaultKey, system.FaultFactor = HotKey, 100
		for i := range system.Sources {
			system.Sources[i].Rate = 40
		}
		if err := system.Compile(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		result, err := simulate.Run(t.Context(), system, simulate.Config{Span: timeline.Range{End: 1e9}, KeepAll: true})
		if err != nil || result.Properties.FailingTraceCount == 0 {
			t.Fatalf("seed %d: no failing trace; error %v", seed, err)
		}
		for _, trace := range result.Traces {
			checkReplies(t, trace)
		}
	}
}

func checkReplies(t *testing.T, trace *simulate.Trace) {
	t.Helper()
	replyCounts := map[*simulate.Step]int{}
	for _, step := range trace.Steps {
		if step.Type.Kind == app.KindReply {
			replyCounts[step.FindParent()]++
		}
	}
	for _, step := range trace.Steps {
		if count := replyCounts[step]; count > 1 || (count == 1) != (step.Type.Kind == app.KindCall) {
			t.Fatalf("%s %s has %d replies", step.Type.Kind, step.Type.Name, count)
		}
	}
}

func TestSeedsGiveDifferentApplications(t *testing.T) {
	first := NewRandom(Parameters{Seed: 1, ServiceScale: 1})
	second := NewRandom(Parameters{Seed: 2, ServiceScale: 1})
	if bytes.Equal(app.FormatStructure(first.handlers, false), app.FormatStructure(second.handlers, false)) {
		t.Error("seeds 1 and 2 give the same structure")
	}
}
