package simulation_test

import (
	"bytes"
	"math"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/workload/workloadtest"
)

// The agents are cut off one after another, so each host has another watermark, which no query can see move.
func TestPartialAnswerIsThatOfTheCapturesUpToTheWatermarks(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		const firstCut, cutInterval, duration, windowLength = 3 * time.Second, 700 * time.Millisecond, 8 * time.Second, 300 * time.Millisecond
		s := startSite(t, siteOptions{collectorCount: 3, duration: duration})
		for index := range s.agents {
			sleepUntil(firstCut + time.Duration(index)*cutInterval)
			s.Partition(s.agents[index:index+1], s.Machines)
		}
		sleepUntil(duration + 10*time.Second)
		var source capture.Source = replayedSource{s}
		for _, host := range s.workload.Captures.Hosts() {
			_, missing := s.readPackets(s.Client(0), host, makeRange(0, duration))
			if len(missing) != 1 || missing[0].Reason != timeline.NotFlushed {
				t.Fatalf("host %s lacks %v, expected only the time above its watermark", host, missing)
			}
			tail := timeline.Missing{Host: host, Range: timeline.Range{Start: missing[0].Start, End: math.MaxInt64}, Reason: timeline.NotFlushed}
			source = workloadtest.MaskedSource{Source: source, Masked: tail}
		}
		engine, comparedCount := s.workload.NewEngine(t, source, query.Options{}), 0
		for index := range int((duration - 2*time.Second) / windowLength) {
			start := 2*time.Second + time.Duration(index)*windowLength
			window := makeRange(start, start+windowLength)
			request := trace.Query{Start: trace.Time(window.Start), End: trace.Time(window.End)}
			actual, err := s.Client(index%s.collectorCount).Explain(t.Context(), request, "")
			testutil.NoError(t, err)
			for index := range actual.Missing {
				actual.Missing[index].Detail = "" // the state of the agent, which no capture holds
			}
			if actual.Status == trace.Partial {
				comparedCount += len(actual.Traces)
			}
			if expected := workloadtest.Explain(t, engine, request); !bytes.Equal(actual.AppendJSON(nil), expected.AppendJSON(nil)) {
				t.Errorf("the answer at %v has %d traces and lacks %v, expected the bytes of one with %d that lacks %v",
					start, len(actual.Traces), actual.Missing, len(expected.Traces), expected.Missing)
			}
		}
		if t.Logf("the partial answers have %d traces", comparedCount); comparedCount == 0 {
			t.Error("expected at least one")
		}
		s.Heal()
	})
}
