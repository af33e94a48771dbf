package search

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/journeytest"
)

func TestFailureOfWhichATapHoldsOnePartIsOneFinding(t *testing.T) {
	t.Parallel()
	checkSplitFailure(t, 5402*time.Millisecond)
	checkSplitFailure(t, 5602*time.Millisecond) // in a third tile
	checkSplitFailure(t, 7102*time.Millisecond)
}

// checkSplitFailure sends the second segment of a failure at endTime.
func checkSplitFailure(t *testing.T, endTime time.Duration) {
	for _, failureType := range []string{"ServerError", "Alarm"} {
		for combination := range journeytest.Taps(9) {
			taps := [2]journeytest.Taps{combination / 3, combination % 3} // every value but NoTap
			site := journeytest.NewSite(t, journeytest.BinaryTCP, time.Millisecond, time.Minute)
			inner, failure := site.Connect(time.Second, journeytest.Timetable), journeytest.Message{Type: failureType}
			if failureType == "ServerError" {
				inner.Send(5100*time.Millisecond, journeytest.Client, journeytest.Message{Type: "GetTrain"}, journeytest.BothTaps)
			}
			inner.SendPart(5102*time.Millisecond, journeytest.Server, failure, 0, 17, taps[0])
			inner.SendPart(endTime, journeytest.Server, failure, 17, 20, taps[1])
			extent := journeytest.NewRange(0, time.Minute)
			node := &FileNode{site, site.NewEngine(), map[string]timeline.Range{"app-1": extent, "app-2": extent}}
			service := NewService(t.Context(), node, Options{Directory: t.TempDir()})
			findings := searchAllPages(t, service, Request{Limit: MaxLimit}).Findings
			service.Close()
			if len(findings) != 1 || findings[0].Type != failureType || findings[0].Cause.Type != failureType {
				t.Errorf("taps %v: the findings are %+v, expected one %s that is its own cause", taps, findings, failureType)
				continue
			}
			answer, err := site.NewEngine().Explain(t.Context(), trace.Query{Trace: findings[0].Trace})
			testutil.NoError(t, err)
			if len(answer.Traces) != 1 {
				t.Errorf("taps %v: the answer for the finding is %q, expected one trace", taps, journeytest.DescribeAnswer(answer))
			}
		}
	}
}
