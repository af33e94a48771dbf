package infer

import (
	"math"
	"slices"

	"kilntrace/internal/model/wire"
)

// detachUnawaitedReplies sets r.deadlines, and removes each dependency on a reply that the tap captured well after a message which
// depends on it. A tile can choose a path before the reply arrives. Either the run did not wait for that call,
// or the call belongs to another run.
func (r *replayer) detachUnawaitedReplies() {
	r.deadlines = r.deadlines[:0]
	for index := range r.steps {
		limit := int64(math.MaxInt64)
		if event := r.steps[index].Event; event != nil && event.Outbound && event.Origin == wire.Captured {
			limit = event.Time
		}
		r.deadlines = append(r.deadlines, limit)
	}
	for index := len(r.steps) - 1; index > 0; index-- {
		step, waits := &r.steps[index], r.details[index].waits
		for position := range waits {
			if awaited := waits[position].step; r.isReplyTooLate(awaited, index) {
				waits[position] = instant{step: r.steps[awaited].Parent}
				r.detachReply(awaited)
			}
			r.deadlines[waits[position].step] = min(r.deadlines[waits[position].step], r.deadlines[index])
		}
		r.deadlines[step.Parent] = min(r.deadlines[step.Parent], r.deadlines[index])
	}
}

// isReplyTooLate reports whether the step at replyIndex is a reply from the wire that the step at index cannot have followed.
func (r *replayer) isReplyTooLate(replyIndex, index int) bool {
	reply := r.steps[replyIndex].Event
	return replyIndex > 0 && reply != nil && reply.Kind == wire.KindReply && reply.Time-reply.Uncertainty-minStall > r.deadlines[index]
}

// detachReply makes the steps for which the reply at replyIndex is too late follow what its call follows.
func (r *replayer) detachReply(replyIndex int) {
	call := &r.steps[r.steps[replyIndex].Parent]
	call.Confidence = min(call.Confidence, unknownConfidence)
	for index := replyIndex + 1; index < len(r.steps); index++ {
		if step := &r.steps[index]; slices.Contains(step.After, replyIndex) && r.isReplyTooLate(replyIndex, index) {
			after := slices.DeleteFunc(slices.Concat(step.After, call.After), func(other int) bool { return other == replyIndex })
			slices.Sort(after)
			step.After = slices.Compact(after)
		}
	}
}
