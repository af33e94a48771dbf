package program

import (
	"slices"

	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// IsOverdue reports whether wait is far longer than the call i usually takes.
func (i *Instruction) IsOverdue(wait delay.Ticks) bool {
	return isOverdue(wait, i.CalleeDuration) && wait > i.minTimeout
}

// IsOverdue reports whether wait is far longer than h usually takes to reply.
func (h *Handler) IsOverdue(wait delay.Ticks) bool { return isOverdue(wait, h.Duration) }

// IsSilenceOverdue reports whether wait is far longer than a run of p usually takes to reply, and to send its first wire message.
func (p *Program) IsSilenceOverdue(wait delay.Ticks) bool {
	return p.IsOverdue(wait) && !slices.ContainsFunc(p.Summary.StartDelay, func(usual delay.Ticks) bool { return !isOverdue(wait, usual) })
}

func isOverdue(wait, usual delay.Ticks) bool { return (wait-minTimeout)/overdueFactor > usual }

// EstimateTimeout returns the timeout of the call i, or else a guess: twice the wait at which it is overdue.
func (i *Instruction) EstimateTimeout() delay.Ticks {
	if i.Timeout > 0 {
		return i.Timeout
	}
	return delay.Ticks(min(2*int64(i.GetOverdueWait()), int64(delay.MaxTicks)))
}

// GetOverdueWait returns the wait beyond which the call i is overdue.
func (i *Instruction) GetOverdueWait() delay.Ticks {
	return delay.Ticks(min(max(overdueFactor*int64(i.CalleeDuration)+int64(minTimeout), int64(i.minTimeout)), int64(delay.MaxTicks)))
}

// EstimateExpiry returns the probability that the call i has a timeout of at most wait that the model lacks. The profile would have shown
// one that usual calls reach, and few are hardly longer than the waits that are known to be completed.
func (i *Instruction) EstimateExpiry(wait delay.Ticks) float64 {
	if i.Timeout > 0 && !i.IsTimeoutRevealed || !i.IsOverdue(wait) {
		return earlyTimeoutProbability
	} else if i.IsTimeoutRevealed {
		return misattributedTimeoutProbability
	}
	completed, probability := float64(max(minTimeout, i.minTimeout)), unstatedTimeoutProbability
	if i.IsMined {
		probability = minedTimeoutProbability
	}
	return max(float64(probability*(float64(wait)-completed))/(float64(wait)+completed+float64(2*minTimeout)), earlyTimeoutProbability)
}

// EstimateDeadline returns the probability that call expires by a deadline of the request of h. The call was sent spent after that request, which failed
// after elapsed.
func (h *Handler) EstimateDeadline(call *Instruction, spent, elapsed delay.Ticks) float64 {
	switch {
	case !slices.Contains(h.Messages, call):
		// The call is that of a hidden callee. The enclosing call expires at the same time, and explains the failure.
	case call.Timeout > 0:
		// A known timeout is the whole deadline.
		tolerance := call.Timeout / deadlineToleranceDivisor
		if spent > 2*tolerance && max(elapsed-call.Timeout, call.Timeout-elapsed) < tolerance {
			return sharedDeadlineProbability
		}
	case 2*spent < elapsed:
		// The call has had most of the time, so a timeout of its own explains it. Any equal request could take it for its last one.
	case call.IsMined && spent > h.Duration && h.IsOverdue(elapsed):
		return sharedDeadlineProbability
	case call.IsMined && elapsed > h.Duration:
		return earlyTimeoutProbability
	}
	return 0
}

// EstimateUnstatedDeadline returns the probability that a request of h, which failed after elapsed, has a deadline that ends call before its
// stated timeout. Usual requests would have shown a deadline within their duration.
func (h *Handler) EstimateUnstatedDeadline(call *Instruction, elapsed delay.Ticks) float64 {
	if call.Timeout == 0 || call.IsTimeoutRevealed || elapsed <= max(h.Duration, minTimeout) {
		return 0
	}
	return unstatedDeadlineProbability
}

// AwaitsOnly reports whether h has a call of callType, and waits for no other call at the same time.
func (h *Handler) AwaitsOnly(callType wire.TypeIndex) bool {
	return slices.ContainsFunc(h.Messages, func(call *Instruction) bool {
		return call.Type == callType && !slices.ContainsFunc(h.Messages, func(other *Instruction) bool {
			return other.Operation == Call && other.Type != callType && other.IsConcurrentWith(call)
		})
	})
}

// canReach reports whether an activation of p can be one of target, or start one by hidden calls.
func (p *Program) canReach(target *Program, visited map[*Program]bool) bool {
	if p == target || visited[p] {
		return p == target
	}
	visited[p] = true
	return slices.ContainsFunc(p.Messages, func(call *Instruction) bool {
		return call.Operation == Call && p.Targets[call.Index].canReach(target, visited)
	})
}

func (t *Targets) canReach(target *Program, visited map[*Program]bool) bool {
	return slices.ContainsFunc(t.Hidden, func(receiver *Program) bool { return receiver.canReach(target, visited) })
}

// Awaits reports whether an activation of p can be one of target, or wait for one through hidden calls.
func (p *Program) Awaits(target *Program) bool { return p.canReach(target, map[*Program]bool{}) }

// ListFailureSenders returns the programs whose rule has failure, a sent message. For an event it adds the other mined programs of
// its sender, since one component often reports the timeouts of all its handlers alike. For a reply that no rule has, it returns the handlers of calls.
func (h *Host) ListFailureSenders(failure *wire.Event) []*Program {
	var senders, others []*Program
	for _, sender := range h.Programs {
		if sender.Component != failure.From {
			continue
		}
		if slices.ContainsFunc(sender.Messages, func(message *Instruction) bool { return message.Type == failure.Type && !message.IsReport() }) {
			senders = append(senders, sender)
		} else if sender.Mined && failure.Kind == wire.KindEvent || sender.UnprofiledReply != nil && failure.Kind == wire.KindReply {
			others = append(others, sender)
		}
	}
	if len(senders) == 0 || failure.Kind == wire.KindEvent {
		return append(senders, others...)
	}
	return senders
}

// HasEnclosingTimeout reports whether handler can run within a hidden call for which the model has a timeout.
func (h *Host) HasEnclosingTimeout(handler *Program) bool {
	return slices.ContainsFunc(h.Programs, func(caller *Program) bool {
		return slices.ContainsFunc(caller.Messages, func(call *Instruction) bool {
			return call.Timeout > 0 && caller.Targets[call.Index].canReach(handler, map[*Program]bool{})
		})
	})
}

// hasStream reports whether isSelected holds for a stream that can hold the sent message.
func (h *Host) hasStream(message *wire.Event, isSelected func(stream int32) bool) bool {
	return slices.ContainsFunc(h.GetTraits(message.Type).Streams, func(stream int32) bool {
		return (message.From == deployment.UnknownComponent || message.From == h.Streams[stream].From) && isSelected(stream)
	})
}

// CanSend reports whether a run of handler can send message.
func (h *Host) CanSend(handler *Program, message *wire.Event) bool {
	return h.hasStream(message, func(stream int32) bool { return handler.Summary.Sends[stream] > 0 })
}

// CanFanOut reports whether a step that addresses all its peers can send message.
func (h *Host) CanFanOut(message *wire.Event) bool {
	return h.hasStream(message, func(stream int32) bool {
		return slices.ContainsFunc(h.Senders[stream], func(sender Sender) bool { return sender.FanoutAll })
	})
}

// MayHaveFailed reports whether a sent call has got a failure by the time now, or is still open and may have timed out. reply may be nil.
func (h *Host) MayHaveFailed(call, reply *wire.Event, now int64) bool {
	if reply != nil && reply.Time <= now {
		return reply.Failure
	}
	wait := delay.FromNanoseconds(now - call.Time)
	return h.hasStream(call, func(stream int32) bool {
		return slices.ContainsFunc(h.Senders[stream], func(sender Sender) bool {
			if sender.Timeout > 0 && !call.IsConnectionAttempt() {
				return wait >= sender.Timeout
			}
			return sender.IsOverdue(wait)
		})
	})
}
