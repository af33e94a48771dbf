package audit

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// tree is a run in a form in which true and inferred runs compare.
type tree struct {
	paths []string // from the trigger to each step, sorted
	// members holds the trigger and the outbound calls and events.
	members []*wire.Event
}

func (t *tree) addStep(parentPath, messageType string, from, to int, event *wire.Event) {
	path := fmt.Sprintf("%s/%s:%d>%d", parentPath, messageType, from, to)
	if event != nil {
		path += fmt.Sprintf("@%d#%d.%d", event.Time/1000%1e7, event.ID.Sequence, event.ID.Ordinal)
		if event.Kind != wire.KindReply {
			t.members = append(t.members, event)
		}
	}
	t.paths = append(t.paths, path)
}

func (h *host) convertTrueRun(run *trueRun) (result tree) {
	for _, step := range run.steps {
		var parentPath string
		if parent := slices.Index(run.steps, step.FindParent()); parent >= 0 {
			parentPath = result.paths[parent]
		}
		result.addStep(parentPath, step.Type.Name, step.From, step.To, h.byID[makeID(step)])
	}
	slices.Sort(result.paths)
	return result
}

func convertRun(run *infer.Run, learned *model.Model) (result tree) {
	for _, step := range run.Steps {
		var parentPath string
		if step.Parent != infer.NoStep {
			parentPath = result.paths[step.Parent]
		}
		result.addStep(parentPath, learned.Types[step.Type].Name, int(step.From), int(step.To), step.Event)
	}
	slices.Sort(result.paths)
	return result
}

// comparison is a true run with the inferred run of its first event.
type comparison struct {
	expected, actual tree
	confidence       float64
	traceID          int
	// counted: the run starts within the audited range.
	counted bool
	verdict verdict
}

type verdict int

const (
	exact verdict = iota
	wrongPath
	wrongEvents
	// searchError: the events are wrong, and the true runs of the group score better.
	searchError
)

// compareRuns solves the true runs that start near span.
func (h *host) compareRuns(learned *model.Model, span timeline.Range) ([]*comparison, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	h.indexEvents()
	var comparisons []*comparison
	for _, run := range h.runs {
		start := run.steps[0].SendTime
		if start < span.Start-timeline.TileLength || start >= span.End+timeline.TileLength {
			continue
		}
		next := &comparison{expected: h.convertTrueRun(run), traceID: run.steps[0].Trace.ID, counted: span.Contains(start)}
		if len(next.expected.members) == 0 {
			continue // a timer without a wire message
		}
		startTime := readThreadTime()
		found, err := h.solver.FindRun(h.index, next.expected.members[0], h)
		h.solveTime += readThreadTime() - startTime
		if err != nil {
			return nil, err
		}
		next.actual = convertRun(found, learned)
		next.confidence = found.Confidence
		if !slices.Equal(next.expected.paths, next.actual.paths) {
			next.verdict = wrongPath
			if len(subtractMultiset(next.expected.members, next.actual.members))+
				len(subtractMultiset(next.actual.members, next.expected.members)) > 0 {
				next.verdict = wrongEvents
			}
		}
		comparisons = append(comparisons, next)
	}
	return comparisons, h.findSearchErrors(comparisons)
}

// subtractMultiset returns the difference of two multisets.
func subtractMultiset[T comparable](values, others []T) []T {
	values = slices.Clone(values)
	for _, other := range others {
		if index := slices.Index(values, other); index >= 0 {
			values = slices.Delete(values, index, index+1)
		}
	}
	return values
}

// groupErrors returns the connected groups of runs that have each other's events.
func groupErrors(comparisons []*comparison) (groups [][]*comparison) {
	holders := map[*wire.Event][]*comparison{}
	for _, next := range comparisons {
		if next.verdict == wrongEvents {
			for _, event := range slices.Concat(next.expected.members, next.actual.members) {
				holders[event] = append(holders[event], next)
			}
		}
	}
	grouped := map[*comparison]bool{}
	for _, first := range comparisons {
		if first.verdict != wrongEvents || grouped[first] {
			continue
		}
		group := []*comparison{first}
		grouped[first] = true
		for index := 0; index < len(group); index++ {
			for _, event := range slices.Concat(group[index].expected.members, group[index].actual.members) {
				for _, holder := range holders[event] {
					if !grouped[holder] {
						grouped[holder] = true
						group = append(group, holder)
					}
				}
			}
		}
		groups = append(groups, group)
	}
	return groups
}

// findSearchErrors marks the groups in which the true runs have a better objective than the inferred ones.
func (h *host) findSearchErrors(comparisons []*comparison) error {
	byTile := map[timeline.Tile][][]*comparison{}
	for _, group := range groupErrors(comparisons) {
		first := group[0]
		differing := slices.Concat(subtractMultiset(first.expected.members, first.actual.members),
			subtractMultiset(first.actual.members, first.expected.members))
		tile := timeline.TileAt(differing[0].Time)
		byTile[tile] = append(byTile[tile], group)
	}
	for _, tile := range slices.Sorted(maps.Keys(byTile)) {
		type term struct {
			group int
			sign  float64
		}
		var runs [][]*wire.Event
		var terms []term
		for index, group := range byTile[tile] {
			for _, member := range group {
				runs = append(runs, member.expected.members)
				terms = append(terms, term{index, 1})
				if member.actual.members[0] == member.expected.members[0] {
					runs = append(runs, member.actual.members)
					terms = append(terms, term{index, -1})
				}
			}
		}
		scores, err := h.solver.ScoreRuns(h.index, tile, h, runs)
		if err != nil {
			return err
		}
		advantages := make([]float64, len(byTile[tile]))
		for index, score := range scores {
			advantages[terms[index].group] += terms[index].sign * score
		}
		for index, group := range byTile[tile] {
			for _, member := range group {
				if advantages[index] > 0 {
					member.verdict = searchError
				}
			}
		}
	}
	return nil
}

func (c *comparison) String() string {
	return fmt.Sprintf("%s, confidence %.4f\n  - %s\n  + %s\n",
		[...]string{"exact", "wrong path", "wrong events", "search error"}[c.verdict], c.confidence,
		strings.Join(subtractMultiset(c.expected.paths, c.actual.paths), "\n  - "),
		strings.Join(subtractMultiset(c.actual.paths, c.expected.paths), "\n  + "))
}
