package search

import (
	"bytes"
	"context"
	"flag"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

var liveWorkloadFlag = flag.String("live-workload", "", "directory of a workload for TestLiveAnswersAreCompleteAndFinalWithinSeconds")

// flushedDelay is how far the captures extend beyond a window 10 s after its end. The rest is for the upload of a slot and the query.
const flushedDelay = int64(7 * time.Second)

// liveSource lacks the tiles from its watermark on.
type liveSource struct {
	capture.Source
	watermark atomic.Int64
}

func (s *liveSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	if span.End > s.watermark.Load() {
		return capture.Window{Missing: []timeline.Missing{{Host: host, Range: span, Reason: timeline.NotFlushed}}}, nil
	}
	return s.Source.ReadWindow(ctx, host, span)
}

// verdictCounts counts the observed calls of some answers, those with several outcomes, and the messages that every tap missed.
type verdictCounts struct{ callCount, ambiguousCount, lostCount int }

func (c *verdictCounts) addAnswer(answer *trace.Answer) {
	for _, found := range answer.Traces {
		for _, step := range found.Steps {
			if step.Kind == trace.KindCall && step.Label == trace.Observed {
				c.callCount++
				c.ambiguousCount += min(len(step.OutcomeCandidates), 1)
			}
		}
		for _, gap := range found.Gaps {
			if gap.Step == nil {
				c.lostCount++
			}
		}
	}
}

// Each slot ends a search of 10 s, a query for the failures of 2 s, and one for all messages of 20 ms.
func TestLiveAnswersAreCompleteAndFinalWithinSeconds(t *testing.T) {
	t.Parallel()
	w := workloadtest.OpenOrSimulate(t, *liveWorkloadFlag, scenario.Options{
		Scenario: "storm", HostCount: 6, HostRate: 200, Seed: 7, Duration: 30 * time.Second, ProfileMessages: 20_000,
	})
	files, err := NewFileNode(t.Context(), w.NewEngine(t, w.Captures, query.Options{}), w.Captures)
	testutil.NoError(t, err)
	source := &liveSource{Source: w.Captures}
	live := &FileNode{source, w.NewEngine(t, source, query.Options{}), files.Extents}
	liveService, fileService := NewService(t.Context(), live, Options{Directory: t.TempDir()}), NewService(t.Context(), files, Options{Directory: t.TempDir()})
	t.Cleanup(liveService.Close)
	t.Cleanup(fileService.Close)

	hull, answerCount, partialCount := getHull(files.Extents), 0, 0
	first := timeline.SlotAt(hull.Start).Range().End + timeline.SlotLength
	var verdicts verdictCounts
	checkAnswer := func(name string, end int64, missing []trace.Missing, isFinal func() bool) {
		if answerCount++; len(missing) > 0 {
			partialCount++
			t.Logf("partial %s up to %s: %+v", name, time.Duration(end-hull.Start), missing[0])
		} else if !isFinal() {
			t.Errorf("the complete %s up to %s changes with later captures", name, time.Duration(end-hull.Start))
		}
	}
	for end := first + timeline.SlotLength; end+flushedDelay < hull.End; end += timeline.SlotLength {
		source.watermark.Store(end + flushedDelay)
		for name, request := range map[string]trace.Query{
			"failures": {Start: trace.Time(end - timeline.SlotLength), End: trace.Time(end), Failures: true},
			"window":   {Start: trace.Time(end - int64(20*time.Millisecond)), End: trace.Time(end)},
		} {
			answer := workloadtest.Explain(t, live.Engine, request)
			verdicts.addAnswer(answer)
			checkAnswer(name, end, answer.Missing, func() bool {
				return bytes.Equal(answer.AppendJSON(nil), workloadtest.Explain(t, files.Engine, request).AppendJSON(nil))
			})
		}
		request := Request{Window: newWindow(max(first, end-int64(10*time.Second)), end), Limit: MaxLimit}
		result := searchAllPages(t, liveService, request)
		checkAnswer("search", end, result.Missing, func() bool {
			return reflect.DeepEqual(result.Findings, searchAllPages(t, fileService, request).Findings)
		})
	}
	t.Logf("%d of %d answers are partial; verdicts: %+v", partialCount, answerCount, verdicts)
	if verdicts.lostCount == 0 || verdicts.ambiguousCount*100 >= verdicts.callCount {
		t.Errorf("the verdicts are %+v, expected lost messages, and under 1%% of the calls with several outcomes", verdicts)
	}
	if answerCount < 20 || partialCount*100 > answerCount {
		t.Errorf("%d of %d answers are partial, expected at most 1%% of at least 20", partialCount, answerCount)
	}
}
