package mine

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/align"
	"kilntrace/internal/model/learn/profile"
	"kilntrace/internal/model/wire"
)

// maxLanes limits the concurrent calls of one signature that become separate branches.
const maxLanes = 16

// signature identifies the messages that one step can send.
type signature struct {
	operation      model.Operation
	message, class string
}

func computeSignature(message *profile.Message) signature {
	switch message.Kind {
	case wire.KindCall:
		return signature{model.Call, message.Type, message.To.Class}
	case wire.KindReply:
		return signature{model.Reply, message.Type, ""}
	}
	return signature{model.Send, message.Type, message.To.Class}
}

func (s signature) makeStep() model.Step {
	return model.Step{Operation: s.operation, Message: s.message, To: s.class}
}

// label is an index into miner.steps. Calls of one signature that overlap in time have different labels.
type label int

type labelSet map[label]bool

// action is one execution of a message step: one message, or those of a fanout.
type action struct {
	label      label
	start, end int64
	outcomes   []string // of its calls
	// hasFailed: a call of it ended with a failure. isAbandoned: one ended without a reply, and not at its timeout.
	hasFailed, isAbandoned bool
	// exit is how the activation ended in reaction to this call, without awaiting the concurrent ones. See moveEarlyExits.
	exit []action
}

// listActions converts each activation into actions sorted by start, and fills m.steps and m.failures.
// The end of an activation that never replied is an action with a return step, which counts as a failure reply.
func (m *miner) listActions(triggers []*profile.Message, fanouts *fanoutDetector, timeouts Timeouts) [][]action {
	type laneGroup struct {
		signature
		isFanout bool
	}
	lanes := map[laneGroup][]label{}
	sequences := make([][]action, len(triggers))
	for index, trigger := range triggers {
		ends := map[label]int64{}
		for _, group := range fanouts.groupMessages(trigger) {
			key := laneGroup{computeSignature(group[0]), fanouts.isFanout(group)}
			current := makeAction(trigger, group, timeouts[key.signature])
			lane := 0
			for key.operation == model.Call && lane < min(len(lanes[key]), maxLanes-1) && ends[lanes[key][lane]] > current.start {
				lane++
			}
			if lane == len(lanes[key]) {
				step := key.makeStep()
				step.FanoutAll, step.Timeout = key.isFanout, timeouts[key.signature]
				lanes[key] = append(lanes[key], label(len(m.steps)))
				m.steps = append(m.steps, step)
			}
			current.label = lanes[key][lane]
			ends[current.label], m.failures[current.label] = current.end, group[0].Failure
			sequences[index] = append(sequences[index], current)
		}
	}
	returnLabel := label(len(m.steps))
	m.steps = append(m.steps, model.Step{Operation: model.Return})
	m.failures[returnLabel] = true
	for index, trigger := range triggers {
		if fanouts.environment.EndsWithoutReply(trigger) {
			sequences[index] = append(sequences[index], action{label: returnLabel, start: math.MaxInt64, end: math.MaxInt64})
		}
	}
	return sequences
}

func makeAction(trigger *profile.Message, group []*profile.Message, timeout int64) action {
	result := action{start: group[0].SendTime, end: group[len(group)-1].SendTime}
	if group[0].Kind != wire.KindCall {
		return result
	}
	execution := align.Execution{Step: &model.Step{Timeout: timeout}, Timeout: cmp.Or(timeout, align.NoTimeout), Messages: group}
	for _, call := range group {
		execution.AssumesAbort = isLikelyAborted(trigger, call, timeout)
		if outcome := execution.FindOutcome(call); outcome.Name != "" {
			result.end = max(result.end, outcome.Time)
			result.outcomes = append(result.outcomes, outcome.Name)
			result.hasFailed = result.hasFailed || outcome.IsFailure(call)
			result.isAbandoned = result.isAbandoned || outcome.Name == model.AbortedOutcome
		}
	}
	if early := execution.FindEarlyFailure(trigger); early.Name != "" {
		result.end = early.Time
	}
	return result
}

// cursor is the part of an activation, or of one of its branches or iterations, that no step covers yet.
type cursor struct {
	actions []action
	// exit follows actions, and is how the activation ended if that was not with the usual reply.
	exit     []action
	returned bool
}

func (c *cursor) isAtExit() bool { return len(c.actions) == 0 && len(c.exit) > 0 }

// getPrefix returns the leading actions whose labels are in labels.
func (c *cursor) getPrefix(labels labelSet) []action {
	if length := slices.IndexFunc(c.actions, func(a action) bool { return !labels[a.label] }); length >= 0 {
		return c.actions[:length]
	}
	return c.actions
}

func listPrefixes(cursors []*cursor, labels labelSet) [][]action {
	prefixes := make([][]action, len(cursors))
	for index, c := range cursors {
		prefixes[index] = c.getPrefix(labels)
	}
	return prefixes
}

func partitionCursors(cursors []*cursor, predicate func(*cursor) bool) (matching, others []*cursor) {
	for _, c := range cursors {
		if predicate(c) {
			matching = append(matching, c)
		} else {
			others = append(others, c)
		}
	}
	return matching, others
}

// findMaximumKey returns the smallest key with the largest value, or the zero key of an empty map.
func findMaximumKey[K, V cmp.Ordered](values map[K]V) (best K) {
	for index, key := range slices.Sorted(maps.Keys(values)) {
		if index == 0 || values[key] > values[best] {
			best = key
		}
	}
	return best
}

func (m *miner) isReply(a action) bool { return m.isReplyLabel(a.label) }

func (m *miner) isReplyLabel(l label) bool {
	return m.steps[l].Operation == model.Reply || m.steps[l].Operation == model.Return
}

// splitExits makes a cursor for each activation. An exit is a reply other than the most frequent success,
// everything after it, and the actions before it that never accompany that success.
func (m *miner) splitExits(sequences [][]action) []*cursor {
	weights := map[label]int{}
	for _, actions := range sequences {
		if index := slices.IndexFunc(actions, m.isReply); index >= 0 && m.failures[actions[index].label] {
			weights[actions[index].label]++
		} else if index >= 0 {
			weights[actions[index].label] += len(sequences)
		}
	}
	usualReply := findMaximumKey(weights)
	usualLabels := labelSet{}
	for _, actions := range sequences {
		if index := slices.IndexFunc(actions, m.isReply); index >= 0 && actions[index].label == usualReply {
			for _, a := range actions[:index] {
				usualLabels[a.label] = true
			}
		}
	}
	cursors := make([]*cursor, len(sequences))
	for position, actions := range sequences {
		split := slices.IndexFunc(actions, m.isReply)
		if split < 0 || actions[split].label == usualReply || !isBarrier(actions, split) {
			split = len(actions)
		}
		for index := split - 1; split < len(actions) && index >= 0 && !usualLabels[actions[index].label]; index-- {
			if isBarrier(actions, index) {
				split = index
			}
		}
		cursors[position] = &cursor{actions: actions[:split], exit: actions[split:]}
	}
	m.moveEarlyExits(sequences, cursors, usualLabels)
	return cursors
}

// isBarrier reports whether all actions before index end before the action at index starts.
func isBarrier(actions []action, index int) bool {
	return !slices.ContainsFunc(actions[:index], func(a action) bool { return a.end > actions[index].start })
}
