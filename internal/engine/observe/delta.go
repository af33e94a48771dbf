package observe

import (
	"encoding/json"
	"slices"

	"github.com/cespare/xxhash/v2"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/codec"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// A delta is what an observation has beyond the packets of its own tile. The base is those packets decoded as if
// no other tile existed. The delta lists the base events to delete, the events to insert, and the calls of the replies
// that the tile alone does not pair. So it needs no knowledge of any protocol. A checksum of the result rejects a delta
// that belongs to other packets or to another decoder.

// deltaRevision increases with every change to the encoding of a delta.
const deltaRevision = 21

// Lookahead is how far past the end of its tile an observation usually reads the packets of the host and its peers.
const Lookahead = 2 * timeline.TileLength

// delta holds the parts of an encoded delta, each of which is decoded only where it is needed.
type delta struct {
	summary     []byte
	outline     []byte
	patch       []byte // coded against the packets
	links       []byte // coded against the packets and the patched events
	flowSummary []byte
	checksum    uint32
}

// patch turns the base events into those of the observation, without their calls.
type patch struct {
	deletions    []eventKey  // in the order of the base
	insertions   []insertion // by index
	possibleLoss []timeline.Range
	lostInputs   []wire.LostInput
	resets       []wire.Message
	hasMoves     bool
}

// eventKey identifies a base event within its tile.
type eventKey struct {
	time int64
	hash uint32
}

func getEventKey(event *wire.Event) eventKey {
	return eventKey{event.Time, uint32(hashEvent(event) >> 44)}
}

type insertion struct {
	index int // in the observation
	event wire.Event
}

// Fingerprint returns a hash of everything besides the packets on which a delta depends. Models that differ only in
// their probabilities, delays and data flow usually have the same one.
func (o *Observer) Fingerprint() uint64 {
	requirements := slices.Concat(o.getRequirements()...)
	hash := xxhash.New()
	_ = json.NewEncoder(hash).Encode([]any{ // cannot fail
		deltaRevision, model.SolverRevision, o.model.Protocol, o.model.Deployment, o.model.Parameters.MaxActivation,
		o.getNeighbours(), requirements, o.getCaseRequirements(),
	})
	return hash.Sum64()
}

// EncodeDelta returns the delta of the observation of host in tile, for Store.ReadDelta.
func (o *Observer) EncodeDelta(store Store, host deployment.HostIndex, tile timeline.Tile) ([]byte, error) {
	r := o.newReader(store, host)
	observation := r.readObservation(tile)
	decoded := r.readMessages(tile)
	own := r.readPackets(tile)
	contextFlows := slices.Concat(decoded.ContextFlows, r.readRepaired(tile).contextFlows)
	resolutions := r.listResolutions(tile)
	if r.err != nil {
		return nil, r.err
	}
	r.prefetchSlotCalls(tile)
	changes := patch{possibleLoss: observation.PossibleLoss, lostInputs: observation.LostInputs, resets: observation.Resets, hasMoves: observation.HasMoves}
	changes.deletions, changes.insertions = r.compareWithBase(observation.Events, tile, contextFlows)
	summarized := o.summarizeObservation(&observation.Observation, decoded.openCalls)
	outlined := outline{
		Losses:          observation.losses,
		missing:         observation.Missing,
		optionalMissing: observation.OptionalMissing,
		awaited:         observation.Awaited,
		blocks:          observation.Blocks,
	}
	unpaired := decoded.orphans
	if len(observation.Events) == 0 || len(decoded.Events) == 0 || &observation.Events[0] != &decoded.Events[0] {
		unpaired = listUnpairedReplies(observation.Events, decoded.orphans)
	}
	outlined.linkedCalls = make([]linkedCall, 0, len(unpaired))
	for _, reply := range unpaired {
		if reply.Call != nil {
			isObserved := reply.Origin != wire.Lost && !ledger.IsDerived(reply.Call.ID) && !reply.MayEndCallInFailure()
			outlined.linkedCalls = append(outlined.linkedCalls, linkedCall{reply.Call.Time, isObserved})
		}
	}
	coder := deltaCoder{Observer: o, start: tile.Range().Start, packets: own}
	encoded := delta{
		summary:     codec.Encode(&summarized, coder.codeSummary),
		outline:     codec.Encode(&outlined, coder.codeOutline),
		patch:       codec.Encode(&resolvedPatch{resolutions, changes}, coder.codeResolvedPatch),
		links:       codec.Encode(&linkList{replies: unpaired, calls: outlined.linkedCalls}, coder.codeLinks),
		flowSummary: flow.SummarizeTile(r.readCapturedPackets(tile)),
	}
	encoded.checksum = encoded.computeChecksum(observation.Events, own.Missing)
	return codec.Encode(&encoded, codeDelta), r.err
}

// listUnpairedReplies returns those of the events of an observation that are orphans or derived replies.
func listUnpairedReplies(events []wire.Event, orphans []*wire.Event) (replies []*wire.Event) {
	replies = make([]*wire.Event, 0, len(orphans))
	for i := range events {
		event := &events[i]
		isOrphan := len(orphans) > 0 && event.Time == orphans[0].Time && event.ID == orphans[0].ID
		if isOrphan {
			orphans = orphans[1:]
		}
		if isOrphan || event.Kind == wire.KindReply && ledger.IsDerived(event.ID) {
			replies = append(replies, event)
		}
	}
	return replies
}

// decodeBase returns the base events of packets, in an arena with the spare capacity spare.
func (r *reader) decodeBase(packets *flow.Packets, tile timeline.Tile, resolutions []resolution, spare wire.ArenaSize) wire.Arena {
	base := r.decoder.DecodeIntoArena(r.host, tile, packets, spare)
	applyHandovers(base.Events, resolutions)
	return base
}

// compareWithBase returns the difference between the base and events, an observation of tile. Besides the events that
// the tap did not capture, only the connections with contextFlows can differ, so only they are decoded again.
func (r *reader) compareWithBase(
	events []wire.Event, tile timeline.Tile, contextFlows []wire.Flow,
) (deletions []eventKey, insertions []insertion) {
	own := r.readPackets(tile)
	var selected []flow.Connection
	var hasPorts [1 << portHashBits]bool
	for i := 0; i < len(own.Connections) && len(contextFlows) > 0; i++ {
		if connection := &own.Connections[i]; slices.Contains(contextFlows, connection.Flow) {
			selected = append(selected, *connection)
			hasPorts[hashPorts(connection.Flow)] = true
		}
	}
	compared := flow.NewPackets(selected)
	var base []wire.Event
	if len(selected) > 0 {
		base = r.decodeBase(compared, tile, r.listResolutions(tile), wire.ArenaSize{}).Events
	}
	for i := range events {
		event := &events[i]
		if event.Origin == wire.Captured &&
			(!hasPorts[hashPorts(event.ID.Flow)] || !hasConnection(compared, getOutboundFlow(event.ID.Flow, event.Outbound))) {
			continue
		}
		for len(base) > 0 && base[0].Time < event.Time {
			deletions = append(deletions, getEventKey(&base[0]))
			base = base[1:]
		}
		match := 0
		for match < len(base) && base[match].Time == event.Time && !isSameEvent(&base[match], event) {
			match++
		}
		if event.Origin != wire.Captured || match == len(base) || base[match].Time != event.Time {
			insertions = append(insertions, insertion{i, *event})
			continue
		}
		for j := range base[:match] {
			deletions = append(deletions, getEventKey(&base[j]))
		}
		base = base[match+1:]
	}
	for i := range base {
		deletions = append(deletions, getEventKey(&base[i]))
	}
	return deletions, insertions
}

func hasConnection(packets *flow.Packets, flow wire.Flow) bool {
	return packets.FindConnection(flow).Flow == flow
}

const portHashBits = 10

// hashPorts is the same for both directions of a connection.
func hashPorts(flow wire.Flow) int {
	return hashInteger(uint64(flow.Source.Port())*uint64(flow.Destination.Port()), 1<<portHashBits)
}

// readDelta returns the stored delta of tile, or nil if there is none that is well-formed.
func (r *reader) readDelta(tile timeline.Tile) *delta {
	if r.err != nil {
		return nil
	}
	var data []byte
	data, r.err = r.store.ReadDelta(r.host, tile)
	if data == nil || r.err != nil {
		return nil
	}
	decoded, err := codec.Decode(data, codeDelta)
	if err != nil {
		return nil
	}
	return &decoded
}

// applyDelta returns the observation of tile from its packets and stored, or nil if they do not belong together.
func (r *reader) applyDelta(stored *delta, tile timeline.Tile) (observation *indexedObservation) {
	outlined, isValid := decodePart(r.Observer, stored.outline, tile, (*deltaCoder).codeOutline)
	if !isValid {
		return nil
	}
	window, err := r.store.ReadWindow(r.host, tile)
	r.err = err
	if err != nil {
		return nil
	}
	r.err = r.decoder.VisitWindow(r.host, window, func(captured *flow.Packets) {
		observation = r.patchBase(stored, &outlined, captured, tile)
	})
	if observation != nil {
		r.missing = slices.Concat(outlined.missing, outlined.optionalMissing)
	}
	return observation
}

// patchBase is applyDelta for the packets of tile. The result does not alias them.
func (r *reader) patchBase(stored *delta, outlined *outline, captured *flow.Packets, tile timeline.Tile) *indexedObservation {
	coder := deltaCoder{Observer: r.Observer, start: tile.Range().Start, packets: captured, isDecoding: true}
	changes, err := codec.Decode(stored.patch, coder.codeResolvedPatch)
	if err != nil || coder.isInvalid {
		return nil
	}
	spare := wire.ArenaSize{ReferenceCount: len(outlined.linkedCalls)}
	for i := range changes.insertions {
		spare.AddEvent(&changes.insertions[i].event)
	}
	arena := r.decodeBase(coder.packets, tile, changes.resolutions, spare)
	if !changes.applyTo(&arena) {
		return nil
	}
	events := slices.Clip(arena.Events)
	pairs := r.pairEvents(events)
	defer pairs.returnToPool()
	links := linkList{replies: make([]*wire.Event, len(pairs.unpaired)), calls: outlined.linkedCalls, arena: &arena}
	for i, index := range pairs.unpaired {
		links.replies[i] = &events[index]
	}
	if _, err := codec.Decode(stored.links, func(c *codec.Coder, _ *struct{}) { coder.codeLinks(c, &links) }); err != nil ||
		coder.isInvalid ||
		stored.computeChecksum(events, captured.Missing) != stored.checksum {
		return nil
	}
	wire.MarkBacklogs(events, outlined.blocks)
	return &indexedObservation{eventSize: arena.Size(), losses: outlined.Losses, replies: ledger.Events{List: events}, Observation: wire.Observation{
		Events:          events,
		PossibleLoss:    changes.possibleLoss,
		LostInputs:      changes.lostInputs,
		Resets:          changes.resets,
		HasMoves:        changes.hasMoves,
		SendsMulticast:  sendsMulticast(captured),
		Missing:         outlined.missing,
		OptionalMissing: outlined.optionalMissing,
		Awaited:         outlined.awaited,
		Blocks:          outlined.blocks,
		TapMissing:      r.selectOwnMissing(outlined.missing, tile.Range()),
	}}
}

// applyTo patches the events of arena, which has spare capacity for the insertions. It reports whether p fits them.
func (p *patch) applyTo(arena *wire.Arena) (isValid bool) {
	events := arena.Events
	if deletions := p.deletions; len(deletions) > 0 {
		keptCount := 0
		for i := range events {
			if len(deletions) > 0 && deletions[0].time == events[i].Time && deletions[0] == getEventKey(&events[i]) {
				deletions = deletions[1:]
				continue
			}
			events[keptCount] = events[i]
			keptCount++
		}
		if len(deletions) > 0 {
			return false
		}
		events = events[:keptCount]
	}
	end := len(events) // of the events that have yet to be moved
	events = events[:end+len(p.insertions)]
	for earlierCount := len(p.insertions) - 1; earlierCount >= 0; earlierCount-- {
		inserted := &p.insertions[earlierCount]
		start := inserted.index - earlierCount
		if start < 0 || start > end {
			return false
		}
		copy(events[inserted.index+1:], events[start:end])
		arena.CopyEvent(&events[inserted.index], &inserted.event)
		end = start
	}
	arena.Events = events
	return true
}
