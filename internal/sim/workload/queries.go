package workload

import (
	"math/rand/v2"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/simulate"
	"kilntrace/internal/sim/truth"
)

const (
	// Query windows keep queryMargin from both ends of the captures, and their traces keep traceMargin.
	queryMargin = 1500 * time.Millisecond
	traceMargin = time.Second
	// A failure query's window reaches 1 to maxWindowPadding whole milliseconds beyond its message.
	maxWindowPadding = 6
	// A window query selects about windowMessageCount messages. Later candidates replace windows whose
	// traces reach outside the captures.
	windowQueryCount     = 2
	loopWindowQueryCount = 8
	candidatesPerWindow  = 2
	windowMessageCount   = 2000
	// indexInterval is the width of a bucket of the failure index.
	indexInterval = int64(10 * time.Millisecond)
	timeLayout    = "2006-01-02T15:04:05.000000000Z"
)

func shrinkRange(span timeline.Range, margin time.Duration) timeline.Range {
	return timeline.Range{Start: span.Start + int64(margin), End: span.End - int64(margin)}
}

// NewQuery returns a query without filters.
func NewQuery(window timeline.Range) *Query {
	formatTime := func(t int64) string { return time.Unix(0, t).UTC().Format(timeLayout) }
	return &Query{Start: formatTime(window.Start), End: formatTime(window.End), Window: window}
}

func countWindowQueries(plan *scenario.Plan) int {
	if plan.Loop {
		return loopWindowQueryCount
	}
	return windowQueryCount
}

// listCandidateWindows returns disjoint windows, each long enough to hold windowMessageCount messages.
func listCandidateWindows(plan *scenario.Plan, span timeline.Range) (windows []timeline.Range) {
	allowed := shrinkRange(span, queryMargin+plan.Conditions.Skew)
	candidateCount := int64(candidatesPerWindow * countWindowQueries(plan))
	spacing := (allowed.End - allowed.Start) / candidateCount
	length := min(spacing, int64(2*windowMessageCount/(plan.HostRate*float64(plan.HostCount))*1e9))
	for i := range candidateCount {
		start := allowed.Start + i*spacing
		windows = append(windows, timeline.Range{Start: start, End: start + length})
	}
	return windows
}

type queryGenerator struct {
	plan   *scenario.Plan
	result *simulate.Result
	span   timeline.Range
	random *rand.Rand
	// failureIndex holds failure messages and unanswered calls by raw capture time over indexInterval.
	failureIndex map[int64][]*simulate.Step
}

func newQueryGenerator(plan *scenario.Plan, result *simulate.Result, span timeline.Range) *queryGenerator {
	g := &queryGenerator{
		plan:         plan,
		result:       result,
		span:         span,
		random:       rand.New(rand.NewPCG(plan.Seed, 3)),
		failureIndex: map[int64][]*simulate.Step{},
	}
	g.visitObservedSteps(func(step *simulate.Step) {
		if !MayBeFailure(step) {
			return
		}
		for _, sighting := range step.Sightings {
			first, last := min(sighting.First, sighting.Last), max(sighting.First, sighting.Last)
			for bucket := first / indexInterval; !sighting.IsEmpty() && bucket <= last/indexInterval; bucket++ {
				g.failureIndex[bucket] = append(g.failureIndex[bucket], step)
			}
		}
	})
	return g
}

func (g *queryGenerator) visitObservedSteps(visit func(*simulate.Step)) {
	for _, trace := range g.result.Traces {
		for _, step := range trace.Steps {
			if step.IsObserved() {
				visit(step)
			}
		}
	}
}

// isAnswerable reports whether q selects something, and the captures hold all of its traces.
func (g *queryGenerator) isAnswerable(q *Query) bool {
	allowed := shrinkRange(g.span, traceMargin)
	for _, step := range slices.Concat(q.selected, q.optional) {
		if !allowed.Contains(step.Trace.Steps[0].SendTime) || !allowed.Contains(step.Trace.FindEndTime()) {
			return false
		}
	}
	return len(q.selected) > 0 && shrinkRange(g.span, queryMargin).Intersect(q.Window) == q.Window
}

// generateWindowQueries shortens candidate windows until each selects about windowMessageCount messages.
func (g *queryGenerator) generateWindowQueries(candidates []timeline.Range) (queries []*Query) {
	for _, window := range candidates {
		var entryTimes []int64
		g.visitObservedSteps(func(step *simulate.Step) {
			entryTime := window.End
			for _, sighting := range step.Sightings {
				if window.Contains(sighting.First) {
					entryTime = min(entryTime, sighting.First)
				}
			}
			if entryTime < window.End {
				entryTimes = append(entryTimes, entryTime)
			}
		})
		slices.Sort(entryTimes)
		if len(entryTimes) > windowMessageCount {
			window.End = entryTimes[windowMessageCount]
		}
		q := NewQuery(window)
		g.visitObservedSteps(func(step *simulate.Step) { q.AddIfSelected(g.plan.Production, step) })
		if g.isAnswerable(q) {
			queries = append(queries, q)
			if len(queries) == countWindowQueries(g.plan) {
				break
			}
		}
	}
	return queries
}

// generateFailureQueries returns one query for each of a random sample of the failing traces that the
// scenario affects. The provoked refusal comes first.
func (g *queryGenerator) generateFailureQueries() (queries []*Query) {
	addQuery := func(q *Query) {
		g.selectFailures(q)
		isTarget := func(step *simulate.Step) bool {
			return *q.target == truth.StepRef{Trace: step.Trace.ID, Step: step.Index}
		}
		if g.isAnswerable(q) && (q.target == nil || slices.ContainsFunc(q.selected, isTarget)) {
			queries = append(queries, q)
		}
	}
	if provocation := g.plan.Production.Provocation; g.plan.Provoke {
		g.visitObservedSteps(func(step *simulate.Step) {
			if step.Type.Name == provocation.RefusalType && step.DescribeFields()[provocation.KeyField] == provocation.Second.Key {
				q, _ := sampleWindow(step, g.random)
				q.Type = provocation.RefusalType
				q.Fields = map[string]uint64{provocation.KeyField: provocation.Second.Key}
				addQuery(q)
			}
		})
	}
	for _, index := range g.random.Perm(len(g.result.Traces)) {
		if len(queries) >= g.plan.QueryCount {
			break
		}
		trace := g.result.Traces[index]
		failures := slices.DeleteFunc(slices.Clone(trace.Steps), func(s *simulate.Step) bool { return !s.Type.Failure || !s.IsObserved() })
		if len(failures) > 0 && (g.plan.IsAffected == nil || g.plan.IsAffected(g.result, trace)) {
			addQuery(SampleFailureQuery(g.plan.Production, failures[g.random.IntN(len(failures))], g.random))
		}
	}
	return queries
}

// sampleWindow returns a query without filters around one sighting of step, and the host of that tap.
func sampleWindow(step *simulate.Step, random *rand.Rand) (*Query, int) {
	const millisecond = int64(time.Millisecond)
	side := random.IntN(2)
	if !step.Sightings[side].IsWhole() {
		side = 1 - side
	}
	start := step.Sightings[side].First / millisecond * millisecond
	samplePadding := func() int64 { return (1 + random.Int64N(maxWindowPadding)) * millisecond }
	return NewQuery(timeline.Range{Start: start - samplePadding(), End: start + millisecond + samplePadding()}), step.Flow.Hosts[side]
}

// SampleFailureQuery returns one of four forms in which an engineer could ask for a failure message.
func SampleFailureQuery(system *app.System, step *simulate.Step, random *rand.Rand) *Query {
	q, host := sampleWindow(step, random)
	if len(system.Faults) > 0 {
		q.target = &truth.StepRef{Trace: step.Trace.ID, Step: step.Index}
	}
	var field app.Field
	if len(step.Type.Fields) > 0 {
		field = step.Type.Fields[0]
	}
	switch form := random.IntN(4); {
	case form == 0:
		q.Host, q.Failures = system.Hosts[host].Name, true
	case form == 1:
		q.Component, q.Failures = system.Components[step.From].Name, true
	case form == 2 && field.Name != "":
		q.Type, q.Fields = step.Type.Name, map[string]uint64{field.Name: step.Values[field.Variable]}
	default:
		q.Component, q.Type = system.Components[step.From].Name, step.Type.Name
	}
	return q
}

func (g *queryGenerator) selectFailures(q *Query) {
	visited := map[*simulate.Step]bool{}
	for bucket := q.Window.Start / indexInterval; bucket <= q.Window.End/indexInterval; bucket++ {
		for _, step := range g.failureIndex[bucket] {
			if !visited[step] {
				visited[step] = true
				q.AddIfSelected(g.plan.Production, step)
			}
		}
	}
}
