package live

import (
	"cmp"
	"slices"

	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/hostlog"
	"kilntrace/internal/sim/simulate"
)

// history keeps the messages of a recorded host. Unlike its log, which must stay small for long runs, it has their outcomes.
type history struct {
	events     []hostlog.Event // each send, and each message that was read from a socket
	deliveries []hostlog.Event
}

// joinHistories returns every trace and flow of a run whose hosts have stopped. It replaces the tags of the messages.
func joinHistories(hosts []*host) *simulate.Result {
	result, system := &simulate.Result{}, hosts[0].system
	var steps []*simulate.Step
	wireSteps, flows := map[hostlog.Key]*simulate.Step{}, map[packet.Flow]*simulate.Flow{}
	for _, h := range hosts {
		for _, event := range h.history.events {
			if system.Components[event.Message.From].Host != h.index {
				continue
			}
			step := &simulate.Step{Message: event.Message, SendTime: event.Time}
			step.Tag, steps = step, append(steps, step)
			if key := event.Key; event.Size > 0 {
				if flows[key.Flow] == nil {
					flows[key.Flow] = &simulate.Flow{
						Transport: step.Type.Transport, Source: key.Flow.Source, Destination: key.Flow.Destination,
						Hosts: [2]int{h.index, system.Components[step.To].Host},
					}
					result.Flows = append(result.Flows, flows[key.Flow])
				}
				wireSteps[key], step.Flow = step, flows[key.Flow]
				addSightings(step, hosts, hostlog.SizedKey{Key: key, Size: uint32(event.Size)})
			}
		}
	}
	for _, h := range hosts {
		h.history.tagReceived(wireSteps)
	}
	for _, h := range hosts {
		h.history.addReceipts()
	}
	slices.SortStableFunc(steps, func(a, b *simulate.Step) int { return cmp.Compare(a.SendTime, b.SendTime) })
	result.Traces = simulate.BuildTraces(steps)
	return result
}

func addSightings(step *simulate.Step, hosts []*host, key hostlog.SizedKey) {
	for side, host := range step.Flow.Hosts {
		step.Sightings[side] = hosts[host].log.FindSighting(key)
	}
	sequence, hasLeft := hosts[step.Flow.Hosts[simulate.Sender]].log.FindTransmission(key.Key)
	step.Sequence, step.NotSent = sequence, !hasLeft
	if step.IsObserved() {
		step.Flow.ObservedSequences = append(step.Flow.ObservedSequences, uint64(sequence))
	}
}

// tagReceived joins each decoded message with the step of its sender.
func (h *history) tagReceived(wireSteps map[hostlog.Key]*simulate.Step) {
	for _, event := range h.events {
		if step := wireSteps[event.Key]; step != nil {
			event.Message.Tag = step
			step.Link, step.Recovered = cmp.Or(step.Link, event.Message.Link), step.Recovered || event.Message.Recovered
		}
	}
}

func (h *history) addReceipts() {
	for _, event := range h.deliveries {
		step := event.Message.Tag.(*simulate.Step)
		step.ReceiveTime = event.Time
		if step.Type.Kind == app.KindReply {
			step.FindParent().Answered = true
		}
	}
}
