package hostlog

import (
	"cmp"
	"context"
	"maps"
	"net/netip"
	"slices"

	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/simulate"
	"kilntrace/internal/sim/truth"
	"kilntrace/internal/sim/workload"
)

// entryID identifies an entry among all hosts.
type entryID struct {
	host  int
	index Index
}

// joiner walks from fragment to fragment. Each round asks every host for the other ends of the messages
// that the previous round found.
type joiner struct {
	*Client
	requests   []FragmentRequest // of the next round, by host
	entrySteps map[entryID]*simulate.Step
	wireSteps  map[Key]*simulate.Step
	sends      []send
	links      []pendingLink
}

// send is the sender's knowledge of a step.
type send struct {
	step          *simulate.Step
	parent, cause entryID
}

// pendingLink is the link of step, as host logged it.
type pendingLink struct {
	Link
	step *simulate.Step
	host int
}

// JoinTraces returns the true traces of the messages that queries may select, of those that they link
// to, and of the messages in wires. The id of a trace is its index. The result's flows list only the messages of these traces.
func (c *Client) JoinTraces(ctx context.Context, queries []*workload.Query, wires []truth.Wire) (*simulate.Result, error) {
	j := &joiner{
		Client: c, requests: make([]FragmentRequest, len(c.system.Hosts)),
		entrySteps: map[entryID]*simulate.Step{}, wireSteps: map[Key]*simulate.Step{},
	}
	for host := range j.requests {
		j.requests[host].Queries = slices.DeleteFunc(slices.Clone(queries), func(q *workload.Query) bool {
			return q.Host != "" && q.Host != c.system.Hosts[host].Name
		})
	}
	if err := j.fetchClosure(ctx); err != nil {
		return nil, err
	}
	j.requestUnknownWires(wires)
	for _, link := range j.links {
		j.requests[link.host].Entries = append(j.requests[link.host].Entries, link.Entries...)
	}
	links := j.links // those of the traces that are fetched next lead further, and are left out
	if err := j.fetchClosure(ctx); err != nil {
		return nil, err
	}
	j.resolveLinks(links)
	return &simulate.Result{Traces: j.buildTraces(), Flows: j.listFlows()}, nil
}

func (j *joiner) fetchClosure(ctx context.Context) error {
	isPending := func(r FragmentRequest) bool { return len(r.Entries)+len(r.Keys)+len(r.AbsoluteKeys)+len(r.Queries) > 0 }
	for slices.ContainsFunc(j.requests, isPending) {
		responses := make([][]Record, len(j.requests))
		err := j.VisitHosts(func(host int) error {
			if !isPending(j.requests[host]) {
				return nil
			}
			return j.callHost(ctx, host, fragmentsPath, j.requests[host], &responses[host])
		})
		if err != nil {
			return err
		}
		clear(j.requests)
		for host, records := range responses {
			for i := range records {
				j.addRecord(host, &records[i])
			}
		}
	}
	return nil
}

func (j *joiner) addRecord(host int, record *Record) {
	if record.Index == 0 {
		j.addUnreadMessage(host, record)
		return
	}
	id := entryID{host, record.Index}
	if j.entrySteps[id] != nil {
		return
	}
	sender, receiver := j.system.Components[record.From].Host, j.system.Components[record.To].Host
	step := &simulate.Step{}
	if key := record.Key; key != nil && j.wireSteps[*key] != nil {
		step = j.wireSteps[*key]
	} else if key != nil {
		peer := &j.requests[sender+receiver-host]
		j.wireSteps[*key] = step
		peer.Keys = append(peer.Keys, SizedKey{*key, record.Size})
	}
	j.entrySteps[id] = step
	record.fillStep(step, j.system, host, j.types[record.Type])
	if record.Link.Kind != "" {
		j.links = append(j.links, pendingLink{record.Link, step, host})
	}
	if host == sender {
		j.sends = append(j.sends, send{step, entryID{host, record.Parent}, entryID{host, record.Cause}})
	}
}

// addUnreadMessage takes what the tap of host knows of a message that the host's process never read. If an
// answer named the message, its size is not known yet, and its sender is asked first.
func (j *joiner) addUnreadMessage(host int, record *Record) {
	step := j.wireSteps[*record.Key]
	if step != nil && record.Size > 0 && step.Flow.Hosts[simulate.Receiver] == host {
		if j.system.Hosts[host].Captured {
			step.Sequence = record.Sequence
		}
		step.Sightings[simulate.Receiver] = record.Sighting.convertSighting()
		return
	}
	for sender := range j.system.Hosts {
		if step == nil && sender != host && !j.system.Hosts[sender].Captured &&
			j.system.Hosts[sender].Address == record.Key.Flow.Source.Addr() {
			j.requests[sender].Keys = append(j.requests[sender].Keys, SizedKey{Key: *record.Key})
		}
	}
}

func (j *joiner) resolveLinks(links []pendingLink) {
	for _, link := range links {
		link.step.Link = &app.Link{Kind: link.Kind}
		for _, index := range link.Entries {
			link.step.Link.Messages = append(link.step.Link.Messages, j.entrySteps[entryID{link.host, index}].Message)
		}
	}
}

func (j *joiner) requestUnknownWires(wires []truth.Wire) {
	known, capturedHosts := map[Key]bool{}, map[netip.Addr][]int{}
	for key, step := range j.wireSteps {
		known[Key{key.Flow, step.Sequence}] = true
	}
	for index, host := range j.system.Hosts {
		for _, address := range j.system.ListAddresses(index) {
			if host.Captured {
				capturedHosts[address] = append(capturedHosts[address], index)
			}
		}
	}
	for _, wire := range wires {
		key := convertWire(wire)
		if known[key] {
			continue
		}
		known[key] = true
		for _, host := range slices.Concat(capturedHosts[key.Flow.Source.Addr()], capturedHosts[key.Flow.Destination.Addr()]) {
			j.requests[host].AbsoluteKeys = append(j.requests[host].AbsoluteKeys, key)
		}
	}
}

// convertWire returns a key that matches no message if wire is malformed.
func convertWire(wire truth.Wire) Key {
	source, _ := netip.ParseAddrPort(wire.Source)
	destination, _ := netip.ParseAddrPort(wire.Destination)
	flow := packet.Flow{Source: source, Destination: destination, Protocol: packet.TCP}
	if wire.Transport == string(app.UDP) {
		flow.Protocol = packet.UDP
	}
	return Key{flow, uint32(wire.Sequence)}
}

func (j *joiner) listFlows() []*simulate.Flow {
	flows := map[packet.Flow]*simulate.Flow{}
	for key, step := range j.wireSteps {
		if step.IsObserved() {
			flow := cmp.Or(flows[key.Flow], step.Flow)
			flows[key.Flow] = flow
			flow.ObservedSequences = append(flow.ObservedSequences, uint64(step.Sequence))
		}
	}
	return slices.Collect(maps.Values(flows))
}

func (j *joiner) buildTraces() []*simulate.Trace {
	var steps []*simulate.Step
	for _, sent := range j.sends {
		step := sent.step
		steps = append(steps, step)
		if parent := j.entrySteps[sent.parent]; parent != nil {
			step.Parent = parent.Message
			parent.Answered = parent.Answered || step.Type.Kind == app.KindReply && step.ReceiveTime != 0
		}
		if cause := j.entrySteps[sent.cause]; cause != nil {
			step.Cause = cause.Message
			cause.Aborted = cause.Type.Kind == app.KindCall && step.Values[app.ReasonVariable] == app.AbortReason
			cause.TimedOut = cause.Type.Kind == app.KindCall && !cause.Aborted
		}
	}
	return simulate.BuildTraces(steps)
}
