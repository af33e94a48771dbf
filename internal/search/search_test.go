package search

import (
	"context"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/search/index"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/truth"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

func getScenarioOptions(name string) scenario.Options {
	return scenario.Options{Scenario: name, HostCount: 8, HostRate: 1000, Seed: 4, ProfileMessages: 20_000}
}

func openScenario(t *testing.T, name string) (*workloadtest.Workload, *FileNode, *Service) {
	return openWorkload(t, getScenarioOptions(name))
}

func openWorkload(t *testing.T, options scenario.Options) (*workloadtest.Workload, *FileNode, *Service) {
	w := workloadtest.Simulate(t, options)
	node, err := NewFileNode(t.Context(), w.NewEngine(t, w.Captures, query.Options{}), w.Captures)
	if err != nil {
		t.Fatal(err)
	}
	service := NewService(t.Context(), node, Options{Directory: t.TempDir()})
	t.Cleanup(service.Close)
	return w, node, service
}

// searchAllPages returns the last page's result, with the findings of all pages.
func searchAllPages(t *testing.T, service *Service, request Request) *Result {
	t.Helper()
	var findings []Finding
	for {
		result, err := service.Search(t.Context(), request, nil)
		if err != nil {
			t.Fatal(err)
		}
		findings = append(findings, result.Findings...)
		request.Cursor = result.NextCursor
		if request.Cursor == "" {
			result.Findings = findings
			return result
		}
	}
}

func TestSearchListsEachTrueFailureOnce(t *testing.T) {
	t.Parallel()
	w, _, service := openScenario(t, "full")
	result := searchAllPages(t, service, Request{Limit: 7})
	if result.Status != trace.Complete || int(result.Total) != len(result.Findings) {
		t.Fatalf("status is %s, and the pages hold %d of %d findings", result.Status, len(result.Findings), result.Total)
	}
	for _, entry := range result.Types {
		if entry.Kind != "failure" && entry.Kind != "timeout" {
			t.Errorf("tap loss alone produced %+v", entry)
		}
	}
	truthFile, err := truth.Load(filepath.Join(w.Directory, workload.TruthFile))
	if err != nil {
		t.Fatal(err)
	}
	checkedCount := 0
	for _, expected := range truthFile.Traces {
		for _, step := range expected.Steps {
			if step.Cause == nil || len(step.Evidence) == 0 {
				continue
			}
			matches := slices.DeleteFunc(slices.Clone(result.Findings), func(finding Finding) bool {
				return finding.Type != step.Type || !slices.ContainsFunc(step.Evidence, func(tap truth.Evidence) bool {
					return tap.Host == finding.Host && tap.CaptureTime == int64(finding.Time)
				})
			})
			checkedCount++
			if len(matches) != 1 {
				t.Errorf("%s with evidence %v has %d findings", step.Type, step.Evidence, len(matches))
			}
		}
	}
	if checkedCount < 10 {
		t.Errorf("the truth holds only %d observed failures", checkedCount)
	}
}

func TestEachFindingOpensItsTrace(t *testing.T) {
	t.Parallel()
	_, node, service := openScenario(t, "controller-death")
	result := searchAllPages(t, service, Request{})
	for _, finding := range slices.DeleteFunc(result.Findings, func(finding Finding) bool { return finding.Kind == "reset" }) {
		answer, err := node.Explain(t.Context(), trace.Query{Trace: finding.Trace}, "")
		if err != nil || len(answer.Traces) != 1 {
			t.Fatalf("%+v opens no trace: %v", finding, err)
		}
		nodes := trace.NewTree(&answer.Traces[0]).Nodes
		position := slices.IndexFunc(nodes, func(node *trace.Node) bool {
			return node.Step != nil && (node.Step.Type == finding.Type || finding.Type == "") &&
				slices.ContainsFunc(node.Step.Evidence, func(tap trace.Evidence) bool { return tap.CaptureTime == finding.Time })
		})
		isReply := func(child *trace.Node) bool { return child.Step != nil && child.Step.Kind == "reply" }
		if position < 0 || finding.Kind == "unanswered" && slices.ContainsFunc(nodes[position].Children, isReply) {
			t.Errorf("the trace of %+v lacks the message, or holds a reply to it", finding)
		}
	}
}

func TestUnbuiltBlockIsMissingRatherThanEmpty(t *testing.T) {
	_, node, _ := openScenario(t, "full")
	stopped, stop := context.WithCancel(t.Context())
	stop()
	result := searchAllPages(t, NewService(stopped, node, Options{Directory: t.TempDir()}), Request{})
	expected := []trace.Missing{{Host: AllHosts, Start: result.Start, End: result.End, Reason: string(NotIndexed)}}
	if result.Status != trace.Partial || !slices.Equal(result.Missing, expected) {
		t.Errorf("status is %s with missing %v, expected %v", result.Status, result.Missing, expected)
	}
}

// expiredNode has deleted all of its captures, which covered expired.
type expiredNode struct {
	*FileNode
	expired timeline.Range
}

func (n expiredNode) GetExtents(context.Context) map[string]timeline.Range { return nil }

func (n expiredNode) ListExpired(_ context.Context, _ string, span timeline.Range) []timeline.Range {
	return []timeline.Range{n.expired.Intersect(span)}
}

func TestExpiredTimeIsToldFromUncapturedTime(t *testing.T) {
	t.Parallel()
	_, node, _ := openScenario(t, "full")
	start := time.Date(2026, 3, 1, 12, 0, 0, 0, time.UTC)
	expired := timeline.Range{Start: start.UnixNano(), End: start.Add(time.Minute).UnixNano()}
	service := NewService(t.Context(), expiredNode{node, expired}, Options{Directory: t.TempDir()})
	t.Cleanup(service.Close)
	var request Request
	request.Start, request.End = "2026-03-01T12:00:00Z", "2026-03-01T12:05:00Z"
	result := searchAllPages(t, service, request)
	expected := []trace.Missing{
		{Host: AllHosts, Start: result.Start, End: trace.Time(expired.End), Reason: string(timeline.Expired)},
		{Host: AllHosts, Start: trace.Time(expired.End), End: result.End, Reason: string(timeline.NotCaptured)},
	}
	if !slices.Equal(result.Missing, expected) {
		t.Errorf("missing is %v, expected %v", result.Missing, expected)
	}
}

// TestCauseOfEachFindingIsThatOfItsTrace also follows each count of a cause to its findings.
func TestCauseOfEachFindingIsThatOfItsTrace(t *testing.T) {
	t.Parallel()
	_, node, service := openScenario(t, "storm")
	result := searchAllPages(t, service, Request{Filter: index.Filter{Kinds: "failure"}, Limit: MaxLimit})
	hiddenCount := 0
	for _, finding := range result.Findings {
		answer, err := node.Explain(t.Context(), trace.Query{Trace: finding.Trace}, "")
		testutil.NoError(t, err)
		tree := trace.NewTree(&answer.Traces[0])
		origin := tree.ByID[tree.ByID[answer.Selected[0].Steps[0]].Step.Cause].Step
		if slices.ContainsFunc(tree.Nodes, func(node *trace.Node) bool { return node.Step == nil }) {
			continue // a chain in the index ends at a message that every tap missed
		}
		expected := FindingCause{Cause{Type: origin.Type, Component: origin.From, Outcome: "failure"}, origin.Label}
		if origin.Outcome != "" {
			expected.Component, expected.Outcome = origin.To, "timeout"
		}
		if origin.Label == trace.Inferred {
			hiddenCount++
		}
		if *finding.Cause != expected {
			t.Errorf("%s %s has the cause %+v, and %+v in its trace", finding.Type, finding.Trace, finding.Cause, expected)
		}
	}
	if hiddenCount < 20 {
		t.Errorf("only %d of %d findings have a hidden cause", hiddenCount, len(result.Findings))
	}
	for _, entry := range result.Causes[:5] {
		findings := searchAllPages(t, service, Request{Filter: index.Filter{
			Kinds:          "failure",
			Cause:          entry.Type,
			CauseComponent: entry.Component,
		}}).Findings
		findings = slices.DeleteFunc(findings, func(finding Finding) bool { return finding.Cause.Cause != entry.Cause })
		if int(entry.Count) != len(findings) || findings[0].Trace != entry.Example || findings[0].Time != entry.First ||
			findings[len(findings)-1].Time != entry.Last {
			t.Errorf("%+v selects %d findings, of which the first is %+v", entry, len(findings), findings[0])
		}
	}
}

func TestHiddenNamesSelectTheFindingsThatTheyCause(t *testing.T) {
	t.Parallel()
	_, _, service := openScenario(t, "storm")
	for _, filter := range []index.Filter{{Type: "ReserveRoute"}, {Component: "lock-table-01"}} {
		findings := searchAllPages(t, service, Request{Filter: filter}).Findings
		if len(findings) == 0 ||
			slices.ContainsFunc(findings, func(finding Finding) bool { return finding.Cause.Type != "ReservationRefused" }) {
			t.Errorf("%+v selects %d findings, expected those that ReservationRefused causes", filter, len(findings))
		}
	}
}

func TestRebuiltBlockIsCountedOnce(t *testing.T) {
	t.Parallel()
	_, node, service := openScenario(t, "full")
	var counted int64
	service.CountFindings = func(_ Cause, count int64) { counted += count }
	result := searchAllPages(t, service, Request{Limit: MaxLimit})
	if counted != 0 {
		t.Fatalf("%d findings of old captures are counted", counted)
	}
	block := index.BlockAt(int64(result.Start))
	builder := indexContext{service, service.getStore(node.Engine.Model()), background}
	content, err := index.Rollup(builder.store.Rules, block,
		index.RollupSource{ReadEntries: func(slot timeline.Slot, hosts []deployment.HostIndex) (index.EntrySet, error) {
			return builder.gatherEntries(t.Context(), entriesRequest{slot, hosts, newBlockRequest(block).Limits})
		}})
	testutil.NoError(t, err)
	testutil.NoError(t, builder.store.WriteBlock(&index.Content{Block: block, Findings: slices.Clone(content.Findings[:5])}))
	for range 2 {
		testutil.NoError(t, builder.writeAndCount(t.Context(), content))
	}
	if expected := int64(len(content.Findings) - 5); counted != expected {
		t.Errorf("%d findings are counted, expected %d", counted, expected)
	}
}

func TestTimelineHasTheStepsOfTheWholeTraces(t *testing.T) {
	t.Parallel()
	w, node, service := openScenario(t, "full")
	components := w.Model.Deployment.Components
	lock := components[slices.IndexFunc(components, func(c deployment.Component) bool { return c.Class == "LockTable" })].Name
	var selection Request
	selection.Component = lock
	// The window lies well inside the captures, so the checker holds the answer to the rules of a complete one.
	selection.Around = time.Unix(0, node.Extents[components[0].Host].Start).Add(3 * time.Second).UTC().Format(time.RFC3339Nano)
	selection.Radius = "1s"
	result, err := service.BuildTimeline(t.Context(), selection, node.Explain)
	if err != nil || len(result.Requests) < 10 || result.Status != trace.Complete {
		t.Fatalf("the timeline is %+v with error %v, expected a complete one with at least 10 requests", result, err)
	}
	for _, request := range result.Requests {
		answer, err := node.Explain(t.Context(), trace.Query{Trace: request.Trace}, "")
		if err != nil || len(answer.Traces) != 1 {
			t.Fatalf("trace %s does not open: %v", request.Trace, err)
		}
		for _, step := range request.Steps {
			if !slices.ContainsFunc(answer.Traces[0].Steps, func(other trace.Step) bool {
				return other.Type == step.Type && other.From == step.From && other.To == step.To &&
					other.Label == step.Label && other.Failure == step.Failure
			}) {
				t.Errorf("trace %s lacks the step %s from %s to %s", request.Trace, step.Type, step.From, step.To)
			}
		}
	}
}

func TestShortWaitListsTheFirstFindings(t *testing.T) {
	_, _, service := openScenario(t, "storm")
	preview, err := service.Search(t.Context(), Request{Wait: time.Nanosecond, Limit: 3}, nil)
	testutil.NoError(t, err)
	whole := searchAllPages(t, service, Request{Limit: MaxLimit})
	if preview.Status != trace.Partial || !preview.IsIndexing() || preview.Total >= whole.Total || whole.Status != trace.Complete {
		t.Fatalf("the preview is %s with %d findings, and the later search %s with %d",
			preview.Status, preview.Total, whole.Status, whole.Total)
	}
	if !reflect.DeepEqual(preview.Findings, whole.Findings[:3]) {
		t.Errorf("the preview lists %+v, expected %+v", preview.Findings, whole.Findings[:3])
	}
}
