package lattice

import (
	"slices"

	"kilntrace/internal/deployment"
	"kilntrace/internal/infer/assign"
	"kilntrace/internal/infer/delay"
	"kilntrace/internal/infer/program"
	"kilntrace/internal/wire"
)

// A burst is the messages of one fanout. They leave together, so they can be grouped before any run is
// known. Only the message to the first peer, the leader, then takes part in the assignment: the followers
// go wherever it goes. Messages that do not form a whole burst are assigned one by one.

// maxBurstSpread is the median spread of a fanout up to which it is taken to be atomic.
const maxBurstSpread = 30 * delay.Microsecond

// listFanoutPeers returns the remote receivers of a fanout. Where the deployment does not list them, they are
// the instances that receive any message of the stream.
func (w *Window) listFanoutPeers(targets *program.Targets) []deployment.ComponentIndex {
	if targets.IsAssumed && targets.Stream >= 0 && len(w.streams[targets.Stream].receivers)+len(targets.Hidden) > 0 {
		return w.streams[targets.Stream].receivers
	}
	return targets.Remote
}

// groupBursts links the bursts of a stream that only fanouts send on. Since a fanout is atomic, the n-th
// message to one peer belongs with the n-th to every other.
func (w *Window) groupBursts(target *stream, senders []program.Sender) {
	for _, sender := range senders {
		if !sender.FanoutAll || len(w.listFanoutPeers(&sender.Targets)) < 2 || sender.Spread.Median > maxBurstSpread {
			return
		}
	}
	w.groupWithin(target, senders, reorderLimit)
	w.groupWithin(target, senders, maxReorder)
}

// groupWithin groups the messages that are in no burst yet and lie within radius of a leader.
func (w *Window) groupWithin(target *stream, senders []program.Sender, radius delay.Ticks) {
	peers := w.listFanoutPeers(&senders[0].Targets)
	var members []int32
	first := 0
	for _, leader := range target.candidates {
		if leader.to != peers[0] || w.Events[leader.event].Next != assign.None {
			continue
		}
		for target.candidates[first].time < leader.time-radius {
			first++
		}
		members = append(members[:0], leader.event)
		for _, peer := range peers[1:] {
			for _, other := range target.candidates[first:] {
				if other.time > leader.time+radius {
					break
				}
				if other.to == peer && !w.Events[other.event].IsFollower && w.shareFields(senders[0].Bindings, leader.event, other.event) {
					members = append(members, other.event)
					break
				}
			}
		}
		if len(members) == len(peers) && w.haveCertainOutcomes(members, senders) {
			for position, follower := range members[1:] {
				w.Events[members[position]].Next = follower
				w.Events[follower].IsFollower, w.Events[follower].Stream = true, -1
				// The tap can only delay a message, so the earliest captured one gives the time of the send.
				if best, other := &w.Events[leader.event], &w.Events[follower]; other.Uncertainty == 0 && (other.Time < best.Time || best.Uncertainty > 0) {
					best.Time, best.Uncertainty = other.Time, 0
				}
			}
		}
	}
	target.candidates = slices.DeleteFunc(target.candidates, func(entry candidate) bool { return w.Events[entry.event].IsFollower })
	for index := range target.candidates {
		target.candidates[index].time = w.Events[target.candidates[index].event].Time
	}
	target.sort()
}

// minSharedFidelity is how reliable a copy must be for all messages of a burst to have its value.
const minSharedFidelity = 0.99

func (w *Window) shareFields(bindings []program.Binding, a, b int32) bool {
	left, right := w.Events[a].Source.Fields, w.Events[b].Source.Fields
	for index := range bindings {
		binding := &bindings[index]
		isShared := binding.Slot != program.NoSlot && !binding.Fresh && binding.Fidelity >= minSharedFidelity
		if isShared && binding.Field < min(len(left), len(right)) && left[binding.Field].Number != right[binding.Field].Number {
			return false
		}
	}
	return true
}

func (w *Window) haveCertainOutcomes(members []int32, senders []program.Sender) bool {
	for _, sender := range senders {
		for _, member := range members {
			if _, isCertain := w.FindOutcome(&w.Events[member], sender.Instruction); !isCertain {
				return false
			}
		}
	}
	return true
}

// FindOutcome returns how a wire message ended if instruction sent it: nil for an event, and for a call that
// is open at the horizon. It is not certain if the reply is lost, or arrived near the timeout.
func (w *Window) FindOutcome(message *Event, instruction *program.Instruction) (outcome *program.Outcome, isCertain bool) {
	if instruction.Operation == program.Send {
		return nil, true
	}
	expiry, slack := message.Time+instruction.Timeout, findTimeoutSlack(instruction)
	if message.Partner == assign.None {
		if instruction.Timeout == 0 || expiry-slack >= w.Horizon {
			return nil, true
		}
		outcome = instruction.FindOutcome(program.Timeout)
		return outcome, outcome != nil
	}
	reply := &w.Events[message.Partner]
	switch {
	case instruction.Timeout == 0 || reply.Time < expiry-slack:
		outcome = instruction.FindOutcome(reply.Source.Type)
	case reply.Time > expiry+slack:
		outcome = instruction.FindOutcome(program.Timeout)
	}
	return outcome, outcome != nil && reply.Source.Origin != wire.Lost && !reply.Source.DeliveryUnknown
}

// consumeBurst takes a state, whose clock is the time of the leader, to the end of all calls of the burst.
// It reports whether that is possible.
func (b *Builder) consumeBurst(s *state, label *Label) bool {
	end, call := s.clock, label.Instruction
	for member := label.Event; member != assign.None; member = b.Window.Events[member].Next {
		event := &b.Window.Events[member]
		switch outcome, _ := b.Window.FindOutcome(event, call); {
		case call.AssumedTimeout != nil && s.bounded && (outcome == nil || b.Window.Events[event.Partner].Time > b.deadline):
			b.assumeTimeout(s, call, event)
			end, label.Outcome = s.clock, program.Timeout
		case event.Partner == assign.None && s.bounded && (outcome == nil || event.Time+call.Timeout-findTimeoutSlack(call) > b.deadline):
			// The run went on, so the reply arrived and no tap shows it.
			s.addScore(undetectedLossScore)
			label.Outcome = wire.UnknownType
			continue
		case outcome == nil:
			s.status = suspended
			continue
		case outcome.Type == program.Timeout:
			s.clock = clock{{b.Trie.AfterOutbound, event.Time, event.Uncertainty}}
			s.expire(call, outcome)
		default:
			reply := &b.Window.Events[event.Partner]
			s.clock = clock{{b.Trie.AfterInbound, reply.Time, reply.Uncertainty}}
			b.takeKnownReply(s, outcome, event, reply)
		}
		if s.clock[0].anchor > end[0].anchor {
			end = s.clock
		}
	}
	s.clock = end
	return !s.bounded || end[0].anchor-2*end[0].uncertainty <= b.deadline
}
