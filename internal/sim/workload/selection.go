package workload

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/simulate"
	"kilntrace/internal/sim/truth"
)

// Query is one line of a query file, with the messages that it truly selects. Selection is implemented
// here independently of the product, since it is the oracle for the product's.
type Query struct {
	Start     string            `json:"start"`
	End       string            `json:"end"`
	Host      string            `json:"host,omitempty"`
	Component string            `json:"component,omitempty"`
	Type      string            `json:"type,omitempty"`
	Fields    map[string]uint64 `json:"fields,omitempty"` // own fields of Type
	Failures  bool              `json:"failures,omitempty"`

	Window             timeline.Range `json:"-"`
	selected, optional []*simulate.Step
	target             *truth.StepRef
}

type selection int

const (
	notSelected selection = iota
	optionallySelected
	certainlySelected
)

// AddIfSelected adds a message between hosts to q.selected or q.optional, if q selects it.
func (q *Query) AddIfSelected(system *app.System, step *simulate.Step) {
	if !step.IsObserved() {
		return
	}
	switch q.matchStep(system, step) {
	case certainlySelected:
		q.selected = append(q.selected, step)
	case optionallySelected:
		q.optional = append(q.optional, step)
	}
}

// MaySelect reports whether q may select a message of which only some sightings are known.
func (q *Query) MaySelect(system *app.System, step *simulate.Step) bool {
	return q.matchStep(system, step) != notSelected
}

func (q *Query) matchStep(system *app.System, step *simulate.Step) selection {
	result := notSelected
	for side, sighting := range step.Sightings {
		if q.Host == "" || q.Host == system.Hosts[step.Flow.Hosts[side]].Name {
			result = max(result, q.matchTime(sighting))
		}
	}
	if result == notSelected {
		return notSelected
	}
	return min(result, q.matchFilters(system, step))
}

func (q *Query) matchTime(sighting simulate.Sighting) selection {
	packets := timeline.Range{Start: min(sighting.First, sighting.Last), End: max(sighting.First, sighting.Last) + 1}
	switch {
	case sighting.IsEmpty() || !q.Window.Overlaps(packets):
		return notSelected
	case sighting.IsWhole() && q.Window.Intersect(packets) == packets:
		return certainlySelected
	default:
		return optionallySelected
	}
}

func (q *Query) matchFilters(system *app.System, step *simulate.Step) selection {
	if q.Type != "" && q.Type != step.Type.Name ||
		!slices.Contains([]string{"", system.Components[step.From].Name, system.Components[step.To].Name}, q.Component) {
		return notSelected
	}
	for name, value := range q.Fields {
		if step.DescribeFields()[name] != value {
			return notSelected
		}
	}
	switch {
	case !q.Failures || step.Type.Failure:
		return certainlySelected
	case isUnanswered(step): // whether the captures prove it is for the product to decide
		return optionallySelected
	default:
		return notSelected
	}
}

// MayBeFailure reports whether a query for failures may select step.
func MayBeFailure(step *simulate.Step) bool { return step.Type.Failure || isUnanswered(step) }

func isUnanswered(step *simulate.Step) bool { return step.Type.Kind == app.KindCall && !step.Answered }
