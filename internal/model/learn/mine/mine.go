// Package mine derives the control flow of a handler from its profiled activations, and extends static
// control flow by the paths that it lacks.
//
// The miner reads all activations from left to right at once. At each point it picks the block that comes
// next (one message, a parallel step or a loop), makes it optional if some activations skip it, and
// recurses into branches and iterations. Independent optional steps stay independent, so the result also
// accepts combinations that the profile lacks.
package mine

import (
	"maps"
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/align"
	"kilntrace/internal/model/learn/profile"
	"kilntrace/internal/model/wire"
)

// significantCount is how often a combination must be expected by chance for its absence to be evidence.
const significantCount = 3

// maxBranchDepth is the nesting depth from which an optional branch holds one block only.
const maxBranchDepth = 12

type miner struct {
	steps       []model.Step // the message step of each label
	failures    labelSet
	racingPairs map[labelPair]bool // see findRacingPairs
}

// scope is the context of a sequence of steps.
type scope struct {
	stopLabels labelSet // a cursor leaves the sequence at one of these
	depth      int
	// isFinal: nothing follows the sequence, so it must also cover the exits at its end.
	isFinal bool
}

func (s scope) enterBlock() scope { return scope{depth: s.depth + 1} }

// DiscoverSteps returns control flow that covers the activations of triggers.
func DiscoverSteps(environment *align.Environment, triggers []*profile.Message, timeouts Timeouts) []model.Step {
	complete := slices.DeleteFunc(slices.Clone(triggers), func(trigger *profile.Message) bool {
		return environment.MayBeTruncated(trigger) || slices.ContainsFunc(trigger.Children, func(call *profile.Message) bool {
			return call.Kind == wire.KindCall && call.FindEndTime() == 0 && timeouts[computeSignature(call)] == 0 &&
				!isLikelyAborted(trigger, call, 0)
		})
	})
	if 2*len(complete) > len(triggers) {
		triggers = complete
	}
	m := miner{failures: labelSet{}}
	sequences := m.listActions(triggers, newFanoutDetector(environment, triggers), timeouts)
	m.racingPairs = m.findRacingPairs(triggers, sequences)
	return m.mineSequence(m.splitExits(sequences), scope{isFinal: true})
}

func (m *miner) mineSequence(cursors []*cursor, s scope) (steps []model.Step) {
	for {
		_, cursors = partitionCursors(cursors, func(c *cursor) bool { return c.returned })
		active := s.selectActive(cursors)
		exiting, _ := partitionCursors(cursors, (*cursor).isAtExit)
		switch {
		case len(exiting) > 0 && s.isFinal && m.sharesEpilogue(exiting, active):
			enterExits(exiting)
		case len(exiting) > 0 && (s.isFinal || len(active) > 0):
			steps = append(steps, MakeOptional(m.mineExits(exiting, s)...))
		case len(active) == 0:
			return steps
		default:
			steps = append(steps, m.mineAlternatives(cursors, s))
		}
	}
}

func (s scope) selectActive(cursors []*cursor) []*cursor {
	active, _ := partitionCursors(cursors, func(c *cursor) bool { return len(c.actions) > 0 && !s.stopLabels[c.actions[0].label] })
	return active
}

// MakeOptional returns a choice between nothing and steps.
func MakeOptional(steps ...model.Step) model.Step {
	return model.Step{Operation: model.Choice, Branches: [][]model.Step{nil, steps}}
}

// sharesEpilogue reports whether all active cursors are at their reply, and the exits continue after
// theirs with steps that the active cursors also take. The replies are then plain alternatives.
func (m *miner) sharesEpilogue(exiting, active []*cursor) bool {
	if slices.ContainsFunc(active, func(c *cursor) bool { return !m.isReply(c.actions[0]) }) {
		return false
	}
	counts := countRemainingLabels(active)
	return slices.ContainsFunc(exiting, func(c *cursor) bool {
		return slices.ContainsFunc(c.exit, func(a action) bool { return counts[a.label] > 0 })
	})
}

func enterExits(cursors []*cursor) {
	for _, c := range cursors {
		c.actions, c.exit = c.exit, nil
	}
}

func (m *miner) mineExits(cursors []*cursor, s scope) []model.Step {
	enterExits(cursors)
	steps := m.mineSequence(cursors, s.enterBlock())
	for _, c := range cursors {
		c.returned = true
	}
	if len(steps) > 0 && steps[len(steps)-1].Operation == model.Return {
		return steps
	}
	return append(steps, model.Step{Operation: model.Return})
}

// countRemainingLabels counts the cursors that still hold each label.
func countRemainingLabels(cursors []*cursor) map[label]int {
	counts, lastHolder := map[label]int{}, map[label]*cursor{}
	for _, c := range cursors {
		for _, a := range c.actions {
			if lastHolder[a.label] != c {
				lastHolder[a.label] = c
				counts[a.label]++
			}
		}
	}
	return counts
}

// mineAlternatives returns the next block if all cursors take it. Otherwise it returns a choice between
// that block, the blocks that exclude it, and nothing.
func (m *miner) mineAlternatives(cursors []*cursor, s scope) model.Step {
	choice := model.Step{Operation: model.Choice}
	var decided []*cursor
	undecided := cursors
	for active := s.selectActive(undecided); len(active) > 0; active = s.selectActive(undecided) {
		next := m.chooseBlock(active)
		enteringCursors, others := partitionCursors(undecided, func(c *cursor) bool { return len(c.getPrefix(next.labels)) > 0 })
		if len(enteringCursors) == len(cursors) {
			return m.mineBlock(next, enteringCursors, s)
		}
		if len(decided) > 0 && !isExclusive(next.labels, decided, len(enteringCursors), len(others)) {
			break
		}
		inner := s.enterBranch(enteringCursors, slices.Concat(decided, others))
		branch := []model.Step{m.mineBlock(next, enteringCursors, inner)}
		choice.Branches = append(choice.Branches, append(branch, m.mineSequence(enteringCursors, inner)...))
		decided = append(decided, enteringCursors...)
		undecided = others
	}
	if len(undecided) > 0 {
		choice.Branches = slices.Insert(choice.Branches, 0, nil)
	}
	return choice
}

// isExclusive reports whether there is evidence that the decided cursors cannot also take labels.
func isExclusive(labels labelSet, decided []*cursor, enteringCount, skipperCount int) bool {
	_, continuing := partitionCursors(decided, func(c *cursor) bool { return c.returned || c.isAtExit() })
	for remaining := range countRemainingLabels(continuing) {
		if labels[remaining] {
			return false
		}
	}
	return len(continuing) > 0 && skipperCount == 0 || len(continuing)*enteringCount >= significantCount*(enteringCount+skipperCount)
}

// enterBranch returns the scope of a branch that only enteringCursors enter. It ends at the labels that others
// also reach, or lack only by chance.
func (s scope) enterBranch(enteringCursors, others []*cursor) scope {
	inner := scope{stopLabels: labelSet{}, depth: s.depth + 1}
	otherCounts := countRemainingLabels(others)
	for current, count := range countRemainingLabels(enteringCursors) {
		isChance := count < len(enteringCursors) && count*len(others) < significantCount*len(enteringCursors)
		inner.stopLabels[current] = s.stopLabels[current] || otherCounts[current] > 0 || isChance || s.depth >= maxBranchDepth
	}
	return inner
}

// block is the next step of some cursors. It covers the prefix of each that consists of its labels.
type block struct {
	labels labelSet
	loop   *loopBody // nil unless the block is a loop
}

// chooseBlock picks the block that precedes the others at which cursors are.
func (m *miner) chooseBlock(cursors []*cursor) block {
	head := chooseHead(cursors)
	concurrent := m.findConcurrentLabels(head, cursors)
	for _, labels := range []labelSet{m.collectCycle(concurrent, cursors), concurrent} {
		if body := m.findLoopBody(labels, cursors); body != nil {
			return block{labels, body}
		}
	}
	return block{labels: concurrent}
}

// chooseHead returns a label that starts some cursors and is preceded by another label in none. If labels
// precede each other, it returns the one whose cursors have the most actions left.
func chooseHead(cursors []*cursor) label {
	headCounts, lengths := map[label]int{}, map[label]int{}
	for _, c := range cursors {
		headCounts[c.actions[0].label]++
		lengths[c.actions[0].label] += len(c.actions)
	}
	holderCounts := countRemainingLabels(cursors)
	scores := map[label]float64{}
	for head, count := range headCounts {
		scores[head] = -float64(count) / float64(lengths[head])
		if holderCounts[head] == count {
			scores[head]++
		}
	}
	return findMaximumKey(scores)
}

func (m *miner) mineBlock(b block, cursors []*cursor, s scope) model.Step {
	if b.loop != nil {
		return m.mineLoop(b, cursors, s)
	}
	if len(b.labels) > 1 {
		return m.mineParallel(b.labels, cursors, s)
	}
	step := m.steps[cursors[0].actions[0].label]
	outcomes := map[*cursor][]string{}
	for _, c := range cursors {
		if exit := c.actions[0].exit; exit != nil {
			c.exit = exit
		}
		outcomes[c], c.actions = c.actions[0].outcomes, c.actions[1:]
	}
	step.Cases = m.mineCases(cursors, outcomes, s)
	return step
}

// mineCases returns a case for each unusual outcome of a call that determines what follows. A weaker
// dependence is left to the decision contexts of a choice.
func (m *miner) mineCases(cursors []*cursor, outcomes map[*cursor][]string, s scope) (cases []model.Case) {
	continuingCounts := map[string]int{}
	for c, names := range outcomes {
		for _, name := range names {
			continuingCounts[name]++
			if c.isAtExit() {
				continuingCounts[name]--
			}
		}
	}
	delete(continuingCounts, findMaximumKey(continuingCounts))
	for _, name := range slices.Sorted(maps.Keys(continuingCounts)) {
		matching, others := partitionCursors(cursors, func(c *cursor) bool { return slices.Contains(outcomes[c], name) })
		exiting, _ := partitionCursors(matching, (*cursor).isAtExit)
		switch inner := s.enterBranch(matching, others); {
		case len(matching) == 0 || len(others) == 0:
		case len(exiting) == len(matching):
			cases = append(cases, model.Case{When: name, Steps: m.mineExits(matching, s)})
			cursors = others
		case len(inner.selectActive(matching)) == len(matching):
			cases = append(cases, model.Case{When: name, Steps: m.mineSequence(matching, inner)})
			cursors = others
		}
	}
	return cases
}
