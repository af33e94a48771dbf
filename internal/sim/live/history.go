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
	type path struct {
		packet.Flow
		hosts [2]int
	}
	wireSteps, flows := map[hostlog.Key]*simulate.Step{}, map[path]*simulate.Flow{}
	readers := listReaders(hosts)
	for _, h := range hosts {
		for _, event := range h.history.events {
			if h.isReceipt(event) {
				continue
			}
			if reader, isRead := readers[getReaderKey(event.Key)]; isRead { // a service address can have moved since the write
				event.Message.To = system.FindInstance(event.Message.To, reader)
			}
			step := &simulate.Step{Message: event.Message, SendTime: event.Time}
			step.Tag, steps = step, append(steps, step)
			if key := event.Key; event.Size > 0 {
				id := path{key.Flow, [2]int{h.index, system.Components[step.To].Host}}
				if flows[id] == nil {
					flows[id] = &simulate.Flow{Transport: step.Type.Transport, Source: id.Source, Destination: id.Destination, Hosts: id.hosts}
					result.Flows = append(result.Flows, flows[id])
				}
				wireSteps[key], step.Flow = step, flows[id]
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

func (h *host) isReceipt(event hostlog.Event) bool {
	return h.system.Components[event.Message.From].Host != h.index
}

// getReaderKey returns one key for all the messages of a TCP flow.
func getReaderKey(key hostlog.Key) hostlog.Key {
	if key.Flow.Protocol == packet.TCP {
		return hostlog.Key{Flow: key.Flow}
	}
	return key
}

// listReaders returns the host that read each message, by getReaderKey.
func listReaders(hosts []*host) map[hostlog.Key]int {
	readers := map[hostlog.Key]int{}
	for _, h := range hosts {
		for _, event := range h.history.events {
			if h.isReceipt(event) {
				readers[getReaderKey(event.Key)] = h.index
			}
		}
	}
	return readers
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
