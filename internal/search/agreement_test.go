package search

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/search/index"
	"kilntrace/internal/sim/journeytest"
	"kilntrace/internal/sim/scenario"
)

// checkTimeline requires each message that the traces show component to receive well inside span, by its type and the
// raw time of an observed one.
func checkTimeline(t testing.TB, node *FileNode, service *Service, span timeline.Range, filter index.Filter) (checkedCount int) {
	t.Helper()
	answer, err := node.Explain(t.Context(), trace.Query{Start: trace.Time(span.Start), End: trace.Time(span.End)}, "")
	testutil.NoError(t, err)
	wide := span.Widen(int64(200 * time.Millisecond))
	result, err := service.BuildTimeline(t.Context(), Request{Window: newWindow(wide.Start, wide.End), Filter: filter}, node.Explain)
	testutil.NoError(t, err)
	listed := map[trace.Wire]bool{}
	hiddenCounts := map[string]int{}
	for _, request := range result.Requests {
		for _, step := range request.Steps {
			if step.Wire != nil {
				listed[*step.Wire] = true
			} else {
				hiddenCounts[step.Type]++
			}
		}
	}
	for _, current := range answer.Traces {
		for _, step := range current.Steps {
			if step.To != filter.Component || step.Type != cmp.Or(filter.Type, step.Type) || step.Delivery != "" ||
				step.Kind == trace.KindTimer || !span.Contains(int64(step.SendTime)) {
				continue
			}
			checkedCount++
			if step.Wire == nil {
				hiddenCounts[step.Type]--
			}
			if step.Wire != nil && !listed[*step.Wire] || hiddenCounts[step.Type] < 0 {
				t.Fatalf("the %s timeline of %+v lacks %s of trace %s", result.Status, filter, step.Type, current.ID)
			}
		}
	}
	return checkedCount
}

func TestTimelineHasEachVisitThatTheTracesShow(t *testing.T) {
	t.Parallel()
	for name, offset := range map[string]time.Duration{"failover": 7 * time.Second, "loss": 2 * time.Second} {
		w, node, service := openWorkload(t, scenario.Options{Scenario: name, HostCount: 6, HostRate: 400, Seed: 1, ProfileMessages: 20_000})
		start := getHull(node.Extents).Start + int64(offset)
		span := timeline.Range{Start: start, End: start + int64(2*time.Second)}
		if checkTimeline(t, node, service, span, index.Filter{Component: "lock-table-01", Type: "ReserveRoute"}) == 0 {
			t.Errorf("%s: lock-table-01 receives no hidden ReserveRoute", name)
		}
		for _, component := range w.Model.Deployment.Components {
			checkTimeline(t, node, service, span, index.Filter{Component: component.Name})
		}
	}
}

// findStep returns the step of answer that finding lists.
func findStep(answer *trace.Answer, finding Finding) (*trace.Tree, *trace.Step) {
	for position := range answer.Traces {
		tree := trace.NewTree(&answer.Traces[position])
		for _, node := range tree.Nodes {
			if node.Step != nil && node.Step.Type == cmp.Or(finding.Type, node.Step.Type) &&
				slices.ContainsFunc(node.Step.Evidence, func(tap trace.Evidence) bool {
					return tap.Host == finding.Host && tap.CaptureTime == finding.Time
				}) {
				return tree, node.Step
			}
		}
	}
	return nil, nil
}

// checkCause compares the cause of finding with that of its step in a complete answer.
func checkCause(t *testing.T, finding Finding, tree *trace.Tree, step *trace.Step) {
	t.Helper()
	origin := tree.ByID[step.Cause]
	if origin == nil && finding.Possible && len(step.OutcomeCandidates) > 0 {
		return
	} else if origin == nil {
		t.Errorf("the %s finding %s is no failure in its trace", finding.Kind, finding.Trace)
		return
	} else if origin.Step == nil || finding.Cause.Unresolved {
		return
	}
	component := origin.Step.From
	if origin.Step.Outcome != "" {
		component = origin.Step.To
	}
	if cause := finding.Cause; cause.Type != origin.Step.Type || cause.Component != component || cause.Label != origin.Step.Label {
		t.Errorf("the %s finding %s has the cause %+v, and its trace %s %s of %s",
			finding.Kind, finding.Trace, *cause, origin.Step.Label, origin.Step.Type, component)
	}
}

func TestSearchAgreesWithExplain(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"loss", "refusals", "aborts", "retries", "wrap", "controller-death", "clock-steps", "real-program"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, node, service := openWorkload(t, scenario.Options{Scenario: name, HostCount: 6, HostRate: 400, Seed: 3, ProfileMessages: 20_000})
			span := getHull(node.Extents).Widen(-int64(1500 * time.Millisecond))
			result := searchAllPages(t, service, Request{Limit: MaxLimit})
			isListed := map[trace.Time]bool{}
			for _, finding := range result.Findings {
				isListed[finding.Time] = true
				if finding.Cause == nil || !span.Contains(int64(finding.Time)) {
					continue
				}
				answer, err := node.Explain(t.Context(), trace.Query{Trace: finding.Trace}, "")
				testutil.NoError(t, err)
				if tree, step := findStep(answer, finding); step == nil {
					t.Errorf("the trace of %+v lacks its message", finding)
				} else if answer.Status == trace.Complete {
					checkCause(t, finding, tree, step)
				}
			}
			failures, err := node.Explain(t.Context(), trace.Query{Start: trace.Time(span.Start), End: trace.Time(span.End), Failures: true}, "")
			if err != nil || len(failures.Selected) == 0 {
				t.Fatalf("explain selects no failure, with the error %v", err)
			}
			for _, current := range failures.Traces {
				for _, step := range current.Steps {
					if step.Failure && step.Wire != nil && span.Contains(int64(step.SendTime)) &&
						!slices.ContainsFunc(step.Evidence, func(tap trace.Evidence) bool { return isListed[tap.CaptureTime] }) {
						t.Errorf("%s %s of trace %s is no finding", step.Type, step.Outcome, current.ID)
					}
				}
			}
		})
	}
}

func TestResetOfAnIdleHTTPConnectionIsAFinding(t *testing.T) {
	t.Parallel()
	site := journeytest.NewSite(t, journeytest.HTTP, time.Millisecond, 20*time.Second)
	outer, inner := site.Connect(5*time.Second, journeytest.Gateway), site.Connect(5*time.Second, journeytest.Timetable)
	journeytest.AddJourneys(outer, inner, journeytest.Journey{Time: 5100 * time.Millisecond, ServiceTime: time.Millisecond})
	inner.SendControl(5150*time.Millisecond, journeytest.Server, packet.RST|packet.ACK)
	inner.SendControl(5150*time.Millisecond+5*time.Microsecond, journeytest.Server, packet.RST|packet.ACK) // a copy
	span := journeytest.NewRange(4*time.Second, 6*time.Second)
	service := NewService(t.Context(), &FileNode{site, site.NewEngine(), map[string]timeline.Range{"app-1": span}}, Options{Directory: t.TempDir()})
	t.Cleanup(service.Close)
	if findings := searchAllPages(t, service, Request{Window: newWindow(span.Start, span.End)}).Findings; len(findings) != 1 || findings[0].Kind != "reset" {
		t.Errorf("the findings are %+v, expected one reset", findings)
	}
}

func TestLongFilteredTimelineHasTheVisitThatItsTapMissed(t *testing.T) {
	t.Parallel()
	_, node, service := openWorkload(t, scenario.Options{Scenario: "loss", HostCount: 6, HostRate: 400, Seed: 1, ProfileMessages: 20_000})
	span := getHull(node.Extents).Widen(-int64(time.Second))
	answer, err := node.Explain(t.Context(), trace.Query{Start: trace.Time(span.Start), End: trace.Time(span.End)}, "")
	testutil.NoError(t, err)
	checkedCount := 0
	for _, current := range answer.Traces {
		for _, step := range current.Steps {
			if checkedCount == 5 || step.Kind != trace.KindEvent || len(step.Evidence) != 1 || step.Evidence[0].Host == step.ToHost ||
				step.Delivery != "" || !span.Contains(int64(step.SendTime)) {
				continue
			}
			checkedCount++
			request := Request{Window: newWindow(span.Start, span.Start+int64(time.Minute)), Filter: index.Filter{Component: step.To, Type: step.Type}}
			result, err := service.BuildTimeline(t.Context(), request, node.Explain)
			testutil.NoError(t, err)
			if !slices.ContainsFunc(result.Requests, func(visit RelatedRequest) bool {
				return slices.ContainsFunc(visit.Steps, func(other trace.Step) bool { return other.Wire != nil && *other.Wire == *step.Wire })
			}) {
				t.Errorf("the timeline of %s lacks %s of trace %s", step.To, step.Type, current.ID)
			}
		}
	}
	if checkedCount == 0 {
		t.Error("no tap missed an event")
	}
}

func TestTimelineFollowsAnUndeclaredMove(t *testing.T) {
	t.Parallel()
	w, files, _ := openWorkload(t, scenario.Options{Scenario: "failover", HostCount: 6, HostRate: 400, Seed: 1, ProfileMessages: 20_000})
	for position := range w.Model.Deployment.Components {
		w.Model.Deployment.Components[position].StandbyHosts = nil
	}
	data, err := w.Model.Marshal()
	testutil.NoError(t, err)
	w.Model, err = model.Parse(data)
	testutil.NoError(t, err)
	node := &FileNode{w.Captures, w.NewEngine(t, w.Captures, query.Options{}), files.Extents}
	service := NewService(t.Context(), node, Options{Directory: t.TempDir()})
	t.Cleanup(service.Close)
	start := getHull(node.Extents).Start + int64(7*time.Second)
	filter := index.Filter{Component: "route-manager-01", Type: "SetRoute"}
	if checkTimeline(t, node, service, timeline.Range{Start: start, End: start + int64(time.Second)}, filter) == 0 {
		t.Error("route-manager-01 receives nothing after the move")
	}
	checkTimeline(t, node, service, timeline.Range{Start: start - int64(5*time.Second), End: start + int64(time.Second)}, filter)
	checkTimeline(t, node, service, timeline.Range{Start: start - int64(5*time.Second), End: start + int64(time.Minute)}, filter)
}
