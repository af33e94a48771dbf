package lattice

import (
	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/wire"
)

// noTime is the time of something that does not happen.
const noTime = -delay.MaxTicks

// activity bounds when an activation, with the hidden ones under it, can send calls and events, given how long
// the calls of the window take.
type activity struct {
	// reply and lastSend count from the trigger.
	reply, lastSend delay.Ticks
	// tail is lastSend counted from the reply. It holds unless a hidden call has timed out, which takes at
	// least minTimeout.
	tail, minTimeout delay.Ticks
	isKnown          bool
}

type activityKey struct {
	program    *program.Program
	withStalls bool
}

type iterationKey struct {
	activityKey
	loop *program.Instruction
}

// progress bounds the time that has passed at some point of a handler.
type progress struct{ sinceTrigger, sinceReply delay.Ticks }

func addTicks(a, b delay.Ticks) delay.Ticks {
	if a == noTime || b == noTime {
		return noTime
	}
	return min(a+b, delay.MaxTicks)
}

func (p progress) addDelay(duration delay.Ticks) progress {
	return progress{addTicks(p.sinceTrigger, duration), addTicks(p.sinceReply, duration)}
}

func (p progress) joinBranch(other progress) progress {
	return progress{max(p.sinceTrigger, other.sinceTrigger), max(p.sinceReply, other.sinceReply)}
}

// CanSendInFocus reports whether a run of handler that starts with an event outside the core can send a call
// or an event in the focus. withStalls also allows for hidden steps that take far longer than usual.
func (w *Window) CanSendInFocus(start *Event, handler *program.Program, withStalls bool) bool {
	bound := w.boundActivity(activityKey{handler, withStalls || w.hasFailureAfter(w.FocusStart, handler)})
	latest := addTicks(start.Time+start.Uncertainty+delay.FromNanoseconds(start.Source.BodyDelay), bound.lastSend)
	if !start.IsOutbound && start.Partner != assign.None && w.Events[start.Partner].Origin != wire.Lost {
		reply := &w.Events[start.Partner]
		// A reply that is later than its bound shows a stall, which may have delayed any step.
		if withStalls && handler.Summary.SendsLate || bound.lastSend != noTime && reply.Time-start.Time > bound.reply {
			latest = max(latest, reply.Time)
		}
		if reply.Time-start.Time < bound.minTimeout-bound.minTimeout/8 {
			latest = min(latest, reply.Time+reply.Uncertainty+bound.tail)
		}
	}
	return latest >= w.FocusStart
}

func (k activityKey) getIndex() int {
	if k.withStalls {
		return 2*k.program.Index + 1
	}
	return 2 * k.program.Index
}

func (w *Window) boundActivity(key activityKey) activity {
	if known := w.activities[key.getIndex()]; known.isKnown {
		return known
	}
	// for recursive references
	w.activities[key.getIndex()] = activity{reply: delay.MaxTicks, lastSend: delay.MaxTicks, tail: delay.MaxTicks, isKnown: true}
	bound := activity{lastSend: noTime, minTimeout: delay.MaxTicks, isKnown: true}
	w.boundBlock(key, &bound, key.program.Body, progress{0, noTime})
	w.activities[key.getIndex()] = bound
	return bound
}

func (w *Window) boundBlock(key activityKey, bound *activity, block []program.Instruction, at progress) progress {
	for index := range block {
		instruction := &block[index]
		switch instruction.Operation {
		case program.Return:
			return progress{noTime, noTime}
		case program.Loop:
			// Only the last iteration matters.
			count := instruction.UsualIterations
			if key.withStalls || w.hasFailedCall(key.program, instruction.Branches[0]) {
				count = instruction.LikelyIterations
			}
			earlier := int64(w.boundIteration(key, instruction)) * int64(count-1)
			at = at.addDelay(delay.Ticks(min(earlier, int64(delay.MaxTicks))))
		case program.Parallel:
			if instruction.Replies {
				at.sinceReply = max(at.sinceReply, 0)
			}
		case program.Call, program.Send, program.Reply:
			at = w.boundMessage(key, bound, instruction, at)
		}
		start := at
		for _, branch := range instruction.Branches {
			at = at.joinBranch(w.boundBlock(key, bound, branch, start))
		}
	}
	return at
}

// hasFailedCall reports whether a call of block, or of its branches, is on a stream on which one failed before the origin.
func (w *Window) hasFailedCall(handler *program.Program, block []program.Instruction) bool {
	for index := range block {
		instruction := &block[index]
		if instruction.Operation == program.Call {
			if stream := handler.Targets[instruction.Index].Stream; stream >= 0 && w.streams[stream].hasFailedCall {
				return true
			}
		}
		for _, branch := range instruction.Branches {
			if w.hasFailedCall(handler, branch) {
				return true
			}
		}
	}
	return false
}

// boundIteration returns the duration of one iteration of a loop. Remembering it keeps the cost of nested loops from
// doubling with each level.
func (w *Window) boundIteration(key activityKey, loop *program.Instruction) delay.Ticks {
	duration, found := w.iterations[iterationKey{key, loop}]
	if !found {
		duration = max(w.boundBlock(key, new(activity), loop.Branches[0], progress{0, noTime}).sinceTrigger, 0)
		if w.iterations == nil {
			w.iterations = map[iterationKey]delay.Ticks{}
		}
		w.iterations[iterationKey{key, loop}] = duration
	}
	return duration
}

func (w *Window) boundMessage(key activityKey, bound *activity, instruction *program.Instruction, at progress) progress {
	if key.withStalls {
		at = at.addDelay(instruction.Delay.Longest)
	} else {
		at = at.addDelay(min(instruction.Delay.Longest, 4*instruction.Delay.Median))
	}
	if instruction.Operation == program.Reply {
		bound.reply = max(bound.reply, at.sinceTrigger)
		return progress{at.sinceTrigger, max(at.sinceReply, 0)}
	}
	targets := &key.program.Targets[instruction.Index]
	var duration delay.Ticks
	if targets.Stream >= 0 {
		target := &w.streams[targets.Stream]
		duration = target.longestCall
		if w.hasEventInFocus(target) {
			sent := at.addDelay(target.boundQueueDelay(instruction))
			bound.lastSend, bound.tail = max(bound.lastSend, sent.sinceTrigger), max(bound.tail, sent.sinceReply)
		}
	}
	for _, receiver := range targets.Hidden {
		hidden := w.boundActivity(activityKey{receiver, key.withStalls})
		last := at.addDelay(hidden.lastSend)
		bound.lastSend = max(bound.lastSend, last.sinceTrigger)
		bound.tail = max(bound.tail, last.sinceReply, hidden.tail)
		bound.minTimeout, duration = min(bound.minTimeout, hidden.minTimeout), max(duration, hidden.reply)
		if instruction.Operation == program.Send {
			bound.tail = max(bound.tail, hidden.lastSend)
		} else if instruction.Timeout > 0 && hidden.lastSend != noTime {
			bound.minTimeout = min(bound.minTimeout, instruction.Timeout)
		}
		if key.withStalls {
			duration = max(duration, instruction.Timeout)
		}
	}
	if instruction.Operation == program.Send {
		return at
	}
	if instruction.Timeout > 0 {
		duration = min(duration, instruction.LongestWait)
	}
	return at.addDelay(duration)
}

func (w *Window) hasEventInFocus(target *stream) bool {
	first := findFirstCandidate(target.candidates, w.FocusStart)
	return w.hasLossInFocus || first < len(target.candidates) && target.candidates[first].time <= w.FocusEnd
}

// boundQueueDelay returns how long before its transmission instruction can have written a message that its lattice takes.
func (s *stream) boundQueueDelay(instruction *program.Instruction) (longest delay.Ticks) {
	for index := range s.queuedMessages {
		message := &s.queuedMessages[index]
		longest = max(longest, message.time-message.findEarliestWrite(instruction))
	}
	return longest
}
