package observe

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// ReplyFinder finds the replies to the calls of one host. It retains the last few observations that it has
// read, so a search near an earlier one does not use the Store. It is not safe for concurrent use.
type ReplyFinder struct {
	observer *Observer
	store    Store
	host     deployment.HostIndex
	recent   [4]struct { // by tile, modulo the length
		tile        timeline.Tile
		observation *indexedObservation
	}
}

// NewReplyFinder returns a ReplyFinder for host.
func (o *Observer) NewReplyFinder(store Store, host deployment.HostIndex) *ReplyFinder {
	return &ReplyFinder{observer: o, store: store, host: host}
}

// FindReply returns the reply to a call that the host sent or received, or nil if there is none within the
// model's MaxActivation, before the callee closed the connection, or before the coverage ends.
//
// missing lists the absent coverage on which the result depends. It includes ranges that were never
// captured only if they ended an unsuccessful search. A Lost reply that lies in a hole far from its call,
// or on a flow that was idle, is in no Observation.
func (f *ReplyFinder) FindReply(call *wire.Event) (reply *wire.Event, missing []timeline.Missing, err error) {
	// Nearly every reply was captured in the tile of its call or in the next.
	first := timeline.TileAt(call.Time)
	for tile := first; tile <= first+1; tile++ {
		observation, err := f.readObservation(tile)
		if err != nil {
			return nil, nil, err
		}
		if len(observation.Missing) > 0 {
			break
		}
		if reply := observation.findReply(call); reply != nil && reply.Origin != wire.Lost {
			return reply, nil, nil
		}
	}
	return f.observer.newReader(f.store, f.host).findReply(call)
}

func (f *ReplyFinder) readObservation(tile timeline.Tile) (_ *indexedObservation, err error) {
	entry := &f.recent[uint64(tile)%uint64(len(f.recent))]
	if entry.observation == nil || entry.tile != tile {
		r := f.observer.newReader(f.store, f.host)
		entry.tile = tile
		entry.observation, err = checkResult(r, r.readObservation(tile))
	}
	return entry.observation, err
}

// findReply is ReplyFinder.FindReply for the general case.
func (r *reader) findReply(call *wire.Event) (reply *wire.Event, missing []timeline.Missing, err error) {
	reply, searched := r.searchReply(call)
	if reply == nil {
		reply = r.inferLostReply(call, searched)
	}
	if r.err != nil {
		return nil, nil, r.err
	}
	if reply != nil {
		searched = timeline.Range{}
	}
	missing, _ = splitMissing(r.missing, searched)
	name := r.model.Deployment.Hosts[r.host].Name
	return reply, slices.DeleteFunc(missing, func(m timeline.Missing) bool {
		isDistant := m.Reason == timeline.NotUnderstood && m.Start > call.Time+pairingHorizon // a cause that hides replies is persistent
		return !m.IsTransient() && m.Host != name || isDistant
	}), nil
}

// lostReplyLookahead is how long after a Lost reply a captured one is still searched: a call that is merely
// slow also gets a Lost reply if its flow has a hole.
const lostReplyLookahead = 3 * pairingHorizon

// searchReply returns the reply to call from the observations, or else the range in which there is none.
func (r *reader) searchReply(call *wire.Event) (*wire.Event, timeline.Range) {
	first := timeline.TileAt(call.Time)
	searched := timeline.Range{Start: call.Time, End: call.Time + r.model.Parameters.MaxActivation}
	isCallerClosed := false
	var lost *wire.Event
	for tile := first; tile <= timeline.TileAt(searched.End-1); tile++ {
		if reply := r.findReplyInTile(call, tile); reply != nil && reply.Origin != wire.Lost {
			return reply, searched
		} else if reply != nil && lost == nil {
			lost, searched.End = reply, min(searched.End, reply.Time+lostReplyLookahead)
		}
		if tile == first+1 && timeline.TileAt(call.Time-maxClockStep) < first {
			if reply := r.findReplyInTile(call, first-1); reply != nil {
				return reply, searched
			}
		}
		for _, signal := range r.readMessages(tile).Signals {
			isFromCaller, isFromCallee := signal.Flow == call.ID.Flow, signal.Flow == call.ID.Flow.Reverse()
			if signal.Time < call.Time-burstRadius || !isFromCaller && !isFromCallee {
				continue
			}
			// A caller that closes first may expect the reply on another connection.
			isCallerClosed = isCallerClosed || signal.Kind == decode.Close && isFromCaller && r.findProtocol(call.ID.Flow).Codec != protocol.HTTP1
			if signal.Kind == decode.Reset || signal.Kind == decode.Disconnect || signal.Kind == decode.Unreachable && isFromCaller ||
				signal.Kind == decode.Close && isFromCallee && !isCallerClosed {
				searched.End = min(searched.End, max(signal.Time, call.Time)+maxClockStep)
			}
		}
		if r.isUncovered(tile) {
			searched.End = min(searched.End, tile.Range().End)
		}
	}
	return lost, searched
}

func (r *reader) findReplyInTile(call *wire.Event, tile timeline.Tile) *wire.Event {
	isNear := tile.Range().Start <= call.Time+pairingHorizon+3*timeline.TileLength // of a hole that claims call
	if !isNear && r.readMessages(tile).orphanCounts[getCallKey(call)] == 0 {
		return nil
	}
	return r.readObservation(tile).findReply(call)
}

// inferLostReply returns a lost reply to a call that has none in searched, or nil if no loss can hold it.
func (r *reader) inferLostReply(call *wire.Event, searched timeline.Range) *wire.Event {
	if call.ID.Flow.Transport == wire.TCP { // a datagram, in contrast, may not have arrived
		for _, hole := range r.listHoles(searched) {
			if hole.Flow == call.ID.Flow.Reverse() && hole.Span.End-1 > call.Time {
				return new(newCounterpart(call, r.narrowSpan(hole.Span.Intersect(searched))))
			}
		}
	}
	searched.End = min(searched.End, call.Time+pairingHorizon)
	if bursts := r.listMaskingBursts(call, searched); len(bursts) > 0 {
		return new(newCounterpart(call, bursts[0]))
	}
	return nil
}
