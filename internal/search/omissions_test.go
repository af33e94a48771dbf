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
	"kilntrace/internal/sim/scenario"
)

func TestCompleteTimelineHasTheVisitThatEveryTapMissed(t *testing.T) {
	t.Parallel()
	site := journeytest.NewSite(t, journeytest.BinaryTCP, time.Millisecond, time.Minute)
	outer, inner := site.Connect(time.Second, journeytest.Gateway), site.Connect(time.Second, journeytest.Timetable)
	journeys := make([]journeytest.Journey, 3)
	for position := range journeys {
		journeys[position] = journeytest.Journey{Time: time.Duration(50+position) * 100 * time.Millisecond, ServiceTime: time.Millisecond, Train: position + 1}
	}
	journeys[1].Taps = [4]journeytest.Taps{1: journeytest.NoTap, 2: journeytest.NoTap}
	journeytest.AddJourneys(outer, inner, journeys...)
	extent, span := journeytest.NewRange(0, time.Minute), journeytest.NewRange(4*time.Second, 6*time.Second)
	node := &FileNode{site, site.NewEngine(), map[string]timeline.Range{"app-1": extent, "app-2": extent}}
	service := NewService(t.Context(), node, Options{Directory: t.TempDir()})
	t.Cleanup(service.Close)
	request := Request{Window: newWindow(span.Start, span.End), Filter: index.Filter{Component: "timetable"}}
	result, err := service.BuildTimeline(t.Context(), request, node.Explain)
	testutil.NoError(t, err)
	if result.Status == trace.Complete && len(result.Requests) != len(journeys) {
		t.Errorf("the complete timeline lists %d of %d visits; explain states %s", len(result.Requests), len(journeys),
			journeytest.DescribeAnswer(site.Explain(4*time.Second, 6*time.Second, trace.Query{})))
	}
}

func TestEachTimeoutOfACompleteTraceIsAFinding(t *testing.T) {
	t.Parallel()
	_, node, service := openWorkload(t, scenario.Options{Scenario: "real-program", HostCount: 6, HostRate: 400, Seed: 2, ProfileMessages: 20_000})
	start := getHull(node.Extents).Start + int64(1500*time.Millisecond)
	span := timeline.Range{Start: start, End: start + int64(time.Second)}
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
	testutil.ExpectFailure(t, "8.4", func(t testing.TB) {
		for _, current := range answer.Traces {
			for _, step := range current.Steps {
				if step.Outcome == trace.Timeout && step.Wire != nil && span.Contains(int64(step.SendTime)) &&
					!slices.ContainsFunc(step.Evidence, func(tap trace.Evidence) bool { return isListed[tap.CaptureTime] }) {
					single, err := node.Explain(t.Context(), trace.Query{Trace: current.ID}, "")
					testutil.NoError(t, err)
					if single.Status == trace.Complete {
						t.Errorf("the timeout of %s in the complete trace %s is no finding", step.Type, current.ID)
					}
				}
			}
		}
	})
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
	result, err := service.BuildTimeline(t.Context(), Request{Window: newWindow(wide.Start, wide.End), Filter: index.Filter{Component: component}}, node.Explain)
	testutil.NoError(t, err)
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
