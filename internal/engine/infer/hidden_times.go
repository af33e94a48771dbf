package infer

import (
	"cmp"
	"math"
	"slices"

	"kilntrace/internal/model/wire"
)

// bound is the earliest wire event that waits for a step.
type bound struct {
	time      int64
	remaining int64 // typical delay from the step to that event
	// tight: nothing else delays that event, so hidden delays stretch to fill the time.
	tight bool
}

// estimateTimes places the hidden steps between the wire events around them, in proportion to their
// typical delays.
func (r *replayer) estimateTimes() {
	transit := max(r.library.Transit.Median.Nanoseconds(), 1)
	findDelay := func(index int) int64 { return max(r.details[index].instruction.Delay.Median.Nanoseconds(), 1) }
	r.bounds = r.bounds[:0]
	for range r.steps {
		r.bounds = append(r.bounds, bound{time: math.MaxInt64})
	}
	bounds := r.bounds
	for index := len(r.steps) - 1; index > 0; index-- {
		next := bounds[index]
		next.remaining += transit
		if step := &r.steps[index]; step.Event != nil && (!step.isQueued() || step.SendTime < next.time) {
			next = bound{time: step.SendTime, tight: !step.isQueued()}
		} else if (step.IsUnsent || step.isQueued()) && step.Kind == wire.KindCall && !step.TimedOut {
			next.tight, bounds[index].tight = false, false // the block explains the time until the next event
		}
		for _, wait := range r.details[index].waits {
			if next.time != math.MaxInt64 && next.tight && r.isDatedByTimeout(wait, r.details[index].waits, next.time) {
				bounds[wait.step] = bound{time: min(next.time-wait.offset-next.remaining-findDelay(index), bounds[wait.step].time), tight: true}
			} else if next.time != math.MaxInt64 && next.time-wait.offset < bounds[wait.step].time {
				bounds[wait.step] = bound{
					next.time - wait.offset,
					next.remaining + findDelay(index),
					next.tight && len(r.details[index].waits) == 1 && !r.hasAssumedTimeout(wait.step),
				}
			}
		}
	}
	if timer := &r.steps[0]; timer.Event == nil {
		timer.SendTime = bounds[0].time - bounds[0].remaining
		timer.ReceiveTime = timer.SendTime
	}
	for index := 1; index < len(r.steps); index++ {
		step, next := &r.steps[index], bounds[index]
		if step.Event != nil && !step.isQueued() {
			continue
		}
		ready, typical := int64(math.MinInt64), findDelay(index)+transit+next.remaining
		for _, wait := range r.details[index].waits {
			if ready = max(ready, r.findTime(wait)); r.steps[wait.step].IsUnsent && r.steps[wait.step].Aborted {
				ready = max(ready, min(r.findAbortTime(wait.step), next.time-typical))
			} else if r.hasAssumedTimeout(wait.step) && next.tight {
				ready = max(ready, next.time-typical)
			} else if r.hasAssumedTimeout(wait.step) {
				ready = max(ready, min(r.estimateExpiry(wait.step), next.time-typical))
			}
		}
		scale := 1.0
		if available := next.time - ready; next.tight || available < typical {
			scale = float64(max(available, 0)) / float64(typical)
		}
		step.SendTime = ready + int64(scale*float64(findDelay(index)))
		// The time of a lost message, a timeout or the order of a spliced run can contradict a captured send.
		if step.SendTime-minStall > r.deadlines[index] {
			step.SendTime = r.deadlines[index]
		}
		step.ReceiveTime = step.SendTime + max(int64(min(scale, 1)*float64(transit)), 1)
		if step.isQueued() {
			step.SendTime = min(max(step.SendTime, step.Event.GetEarliestWriteTime()), step.Event.Time)
			step.ReceiveTime = step.SendTime
		}
	}
}

// isDatedByTimeout reports whether wait is the timeout of a call to a blocked flow, and the only one of waits that can last until end. No
// packet shows that write, and it can have waited in a queue, so the message after the timeout dates it.
func (r *replayer) isDatedByTimeout(wait instant, waits []instant, end int64) bool {
	call := &r.steps[wait.step]
	return wait.offset > 0 && (call.IsUnsent || call.isQueued()) && !slices.ContainsFunc(waits, func(other instant) bool {
		step := &r.steps[other.step]
		if other.offset > 0 {
			return other.offset > wait.offset
		}
		return step.TimedOut || step.Aborted || step.Kind == wire.KindReply && (step.Event == nil || step.ReceiveTime > end-minStall)
	})
}

// hasAssumedTimeout reports whether the step at index is a call that ended by a timeout of unknown length.
func (r *replayer) hasAssumedTimeout(index int) bool {
	return r.steps[index].TimedOut && r.details[index].instruction != nil && r.details[index].instruction.Timeout == 0
}

// estimateExpiry returns when the timeout of call fired. One of unknown length precedes a captured reply.
func (r *replayer) estimateExpiry(call int) int64 {
	expiry := r.estimateSendTime(call) + r.details[call].instruction.EstimateTimeout().Nanoseconds()
	if reply := r.details[call].reply; r.hasAssumedTimeout(call) && reply != NoStep && r.steps[reply].Event != nil && !r.leaveTogether(call, call) {
		return min(expiry, r.steps[reply].ReceiveTime)
	}
	return expiry
}

// findAbortTime returns the end of the first blocked connection that can have held the unsent call, or else its send time.
func (r *replayer) findAbortTime(call int) int64 {
	step, first := &r.steps[call], int64(wire.OpenEnd)
	for index := range r.blocks {
		if block := &r.blocks[index]; block.IsAborted && block.Reason != wire.Backoff && block.End >= step.SendTime && r.library.MayCarry(block, step.Type, step.To) {
			first = min(first, block.End)
		}
	}
	if first == wire.OpenEnd {
		return step.SendTime
	}
	return first
}

// isQueued reports whether the step was written at an unknown time before its transmission.
func (s *Step) isQueued() bool { return s.Event != nil && s.Event.MaxQueueDelay > 0 }

// measureStalls sets Step.Stall.
func (r *replayer) measureStalls() {
	first := &r.steps[0]
	last := slices.MaxFunc(r.steps, func(a, b Step) int { return cmp.Compare(a.SendTime, b.SendTime) })
	if last.SendTime-first.SendTime < minStall || len(r.joins) > 0 {
		return
	}
	// limits holds the latest plausible time of each step.
	r.limits = append(r.limits[:0], first.ReceiveTime)
	if first.Event != nil {
		r.limits[0] = first.Event.GetLatestReadTime()
	}
	for index := 1; index < len(r.steps); index++ {
		step, more := &r.steps[index], &r.details[index]
		limit := step.SendTime
		if more.instruction != nil {
			limit = r.findLatestWait(more) + more.instruction.Delay.Longest.Nanoseconds() + r.library.Transit.Longest.Nanoseconds()
		}
		if step.Event != nil {
			if excess := step.SendTime - step.Event.Uncertainty - limit; excess >= minStall {
				step.Stall = excess
			}
			limit = step.SendTime + step.Event.Uncertainty
		}
		r.limits = append(r.limits, limit)
	}
}

// findLatestWait returns the latest plausible time at which the delay of a step begins. A reply that reached the tap
// before the timeout of its call would have ended the wait, had the process been running.
func (r *replayer) findLatestWait(more *stepDetail) int64 {
	latest := int64(math.MinInt64)
	for _, wait := range more.waits {
		end := r.limits[wait.step] + wait.offset
		if reply := r.details[wait.step].reply; wait.offset > 0 && reply != NoStep && r.steps[reply].Event != nil {
			end = min(end, r.limits[reply])
		}
		if r.steps[wait.step].TimedOut && wait.offset == 0 || r.steps[wait.step].Aborted && r.steps[wait.step].Event == nil {
			return math.MaxInt64 / 2 // the model lacks the length of this wait
		}
		latest = max(latest, end)
	}
	return latest
}
