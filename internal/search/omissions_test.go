package search

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/search/index"
	"kilntrace/internal/sim/journeytest"
	"kilntrace/internal/sim/scenario"
)

// buildTimelineWithLoss returns the timeline of three visits, of which only the given taps captured the second, without
// the caller's captures unless callerReason is empty.
func buildTimelineWithLoss(t *testing.T, taps journeytest.Taps, callerReason timeline.Reason) *Timeline {
	site := journeytest.NewSite(t, journeytest.BinaryTCP, time.Millisecond, time.Minute)
	outer, inner := site.Connect(time.Second, journeytest.Gateway), site.Connect(time.Second, journeytest.Timetable)
	journeys := make([]journeytest.Journey, 3)
	for position := range journeys {
		journeys[position] = journeytest.Journey{Time: time.Duration(50+position) * 100 * time.Millisecond, ServiceTime: time.Millisecond, Train: position + 1}
	}
	journeys[1].Taps = [4]journeytest.Taps{1: taps, 2: journeytest.NoTap}
	journeytest.AddJourneys(outer, inner, journeys...)
	if callerReason != "" {
		site.RemoveRange(journeytest.Gateway, 0, time.Minute, callerReason)
	}
	extent, span := journeytest.NewRange(0, time.Minute), journeytest.NewRange(4*time.Second, 6*time.Second)
	node := &FileNode{site, site.NewEngine(), map[string]timeline.Range{"app-1": extent, "app-2": extent}}
	service := NewService(t.Context(), node, Options{Directory: t.TempDir()})
	t.Cleanup(service.Close)
	request := Request{Window: newWindow(span.Start, span.End), Filter: index.Filter{Component: "timetable"}}
	result, err := service.BuildTimeline(t.Context(), request, node.Explain)
	testutil.NoError(t, err)
	return result
}

func TestCompleteTimelineHasTheVisitThatEveryTapMissed(t *testing.T) {
	t.Parallel()
	if result := buildTimelineWithLoss(t, journeytest.NoTap, ""); result.Status == trace.Complete && len(result.Requests) != 3 {
		t.Errorf("the complete timeline lists %d of 3 visits", len(result.Requests))
	}
}

func TestTimelineBlamesNoTapForAnAbsentCapture(t *testing.T) {
	t.Parallel()
	for _, reason := range []timeline.Reason{timeline.Expired, timeline.NotCaptured} {
		missing := buildTimelineWithLoss(t, journeytest.SenderTap, reason).Missing
		if len(missing) == 0 || slices.ContainsFunc(missing, func(absent trace.Missing) bool { return absent.Reason != string(reason) || absent.Host != "app-1" }) {
			t.Errorf("the missing ranges are %v, expected only %s ones of app-1", missing, reason)
		}
	}
}

func TestEachTimeoutOfACompleteTraceIsAFinding(t *testing.T) {
	t.Parallel()
	for _, options := range []scenario.Options{
		{Scenario: "real-program", Seed: 2},                                  // no tile has a whole run, whose own silence is no pause of its process
		{Scenario: "real-program", Seed: 14}, {Scenario: "pauses", Seed: 26}, // a paused caller misses a timely reply
		{Scenario: "pauses", Seed: 6}, // the caller's tap has neither the call nor its reply
	} {
		t.Run(fmt.Sprint(options.Scenario, "-", options.Seed), func(t *testing.T) {
			t.Parallel()
			if omitted := listOmittedTimeouts(t, options); len(omitted) > 0 {
				t.Errorf("these timeouts are no findings: %q", omitted)
			}
		})
	}
}

func listOmittedTimeouts(t *testing.T, options scenario.Options) (omitted []string) {
	options.HostCount, options.HostRate, options.ProfileMessages = 6, 400, 20_000
	_, node, service := openWorkload(t, options)
	start := getHull(node.Extents).Start + int64(1500*time.Millisecond)
	span := timeline.Range{Start: start, End: start + int64(3*time.Second)}
	answer, err := node.Explain(t.Context(), trace.Query{Start: trace.Time(span.Start), End: trace.Time(span.End)}, "")
	testutil.NoError(t, err)
	result := searchAllPages(t, service, Request{Limit: MaxLimit})
	if result.Status != trace.Complete {
		t.Fatalf("the search is %s, expected %s", result.Status, trace.Complete)
	}
	isListed := map[trace.Time]bool{}
	for _, finding := range result.Findings {
		isListed[finding.Time] = true
	}
	for _, current := range answer.Traces {
		for _, step := range current.Steps {
			if step.Outcome == trace.Timeout && step.Wire != nil && span.Contains(int64(step.SendTime)) &&
				!slices.ContainsFunc(step.Evidence, func(tap trace.Evidence) bool { return isListed[tap.CaptureTime] }) {
				single, err := node.Explain(t.Context(), trace.Query{Trace: current.ID}, "")
				testutil.NoError(t, err)
				if single.Status == trace.Complete {
					omitted = append(omitted, step.Type+" in "+current.ID)
				}
			}
		}
	}
	return omitted
}

func TestTimelineHasTheConnectionsThatItsHostRefused(t *testing.T) {
	t.Parallel()
	_, node, service := openWorkload(t, scenario.Options{Scenario: "failover", HostCount: 6, HostRate: 400, Seed: 12, ProfileMessages: 20_000})
	const component = "level-crossing-01"
	start := getHull(node.Extents).Start + int64(5*time.Second)
	span := timeline.Range{Start: start, End: start + int64(time.Second)}
	answer, err := node.Explain(t.Context(), trace.Query{Start: trace.Time(span.Start), End: trace.Time(span.End), Failures: true}, "")
	testutil.NoError(t, err)
	wide := span.Widen(int64(200 * time.Millisecond))
	var queryCount atomic.Int32
	explain := func(ctx context.Context, selection trace.Query, modelVersion string) (*trace.Answer, error) {
		queryCount.Add(1)
		return node.Explain(ctx, selection, modelVersion)
	}
	result, err := service.BuildTimeline(t.Context(), Request{Window: newWindow(wide.Start, wide.End), Filter: index.Filter{Component: component}}, explain)
	testutil.NoError(t, err)
	if queryCount.Load() > 3 {
		t.Errorf("the timeline took %d queries, expected a number that does not grow with the attempts", queryCount.Load())
	}
	isListed := map[trace.Time]bool{}
	for _, request := range result.Requests {
		for _, step := range request.Steps {
			for _, tap := range step.Evidence {
				isListed[tap.CaptureTime] = true
			}
		}
	}
	for _, current := range answer.Traces {
		for _, step := range current.Steps {
			for _, tap := range step.Evidence {
				isMissing := slices.ContainsFunc(result.Missing, func(missing trace.Missing) bool {
					return missing.Host == tap.Host && missing.Start <= tap.CaptureTime && tap.CaptureTime < missing.End
				})
				if step.To == component && step.Outcome == "connection_refused" && tap.Host == step.ToHost &&
					span.Contains(int64(tap.CaptureTime)) && !isListed[tap.CaptureTime] && !isMissing {
					t.Errorf("the %s timeline, with the missing ranges %v, lacks the refused %s that %s captured at %s",
						result.Status, result.Missing, step.Type, tap.Host, tap.CaptureTime)
				}
			}
		}
	}
}
