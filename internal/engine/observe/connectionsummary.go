package observe

import (
	"math"
	"slices"
	"unsafe"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// connectionRange selects the captured messages of one connection in the tiles first to last.
type connectionRange struct {
	callerFlow    wire.Flow
	peer          deployment.HostIndex
	first, last   timeline.Tile
	startsAtReply bool // the account omits the messages before the first reply
}

// connectionSummary is what the proofs of all calls of a connectionRange share. It refers to no event, and so retains no observation.
type connectionSummary struct {
	selection connectionRange
	// Unless isCovered, the messages start with the latest tile of which the host lacks a part.
	isCovered, hasReply    bool
	firstReplyTime         int64
	latestAnsweredCallTime int64
	account                connectionAccount // empty on HTTP
}

func (c *connectionSummary) Size() int { return int(unsafe.Sizeof(*c)) + c.account.measureHeapSize() }

// readConnection returns the summary of the call's connection in the tiles first to last, and records the absent coverage on which
// it depends.
func (s *replySearch) readConnection(first, last timeline.Tile, startsAtReply bool) *connectionSummary {
	r := s.observer.acquireReader(s.store, s.host)
	defer r.returnToPool()
	r.err = s.err
	summary := r.readConnectionSummary(connectionRange{s.call.ID.Flow, s.call.Peer, first, last, startsAtReply})
	s.missing, s.err = append(s.missing, r.missing...), r.err
	return summary
}

// readConnectionSummary returns the memoized result of summarizeConnection. Its Key holds the exact tiles but only a hash of the
// connection, so a colliding result has the same inputs and the same absent coverage.
func (r *reader) readConnectionSummary(selection connectionRange) *connectionSummary {
	if distance := selection.last - selection.first; distance <= math.MaxUint16 {
		hash := hashInteger(uint64(hashFlow(selection.callerFlow)), 1<<15)<<1 | convertBool(selection.startsAtReply)
		key := Key{Tile: selection.last, Host: r.host, Stage: connectionStage, Part: int32(hash)<<16 | int32(distance)}
		cached := readPart(r, key, func(r *reader, _ timeline.Tile) *connectionSummary { return r.summarizeConnection(selection) })
		if cached.selection == selection {
			return cached
		}
	}
	return r.summarizeConnection(selection)
}

func (r *reader) summarizeConnection(selection connectionRange) *connectionSummary {
	messages, isCovered := r.listConnectionMessages(selection)
	summary := &connectionSummary{selection: selection, isCovered: isCovered, latestAnsweredCallTime: math.MinInt64}
	firstReply := slices.IndexFunc(messages, func(message *wire.Event) bool { return message.Kind == wire.KindReply })
	if firstReply < 0 {
		return summary
	}
	summary.hasReply, summary.firstReplyTime = true, messages[firstReply].Time
	if selection.startsAtReply {
		messages = messages[firstReply:]
	}
	if r.findProtocol(selection.callerFlow).Codec != protocol.HTTP1 {
		summary.account = newConnectionAccount(selection.callerFlow, messages)
		return summary
	}
	for _, message := range messages {
		if message.Call != nil {
			summary.latestAnsweredCallTime = max(summary.latestAnsweredCallTime, message.Call.Time)
		}
	}
	return summary
}

// listConnectionMessages returns the messages of selection in time order. See connectionSummary for isCovered.
func (r *reader) listConnectionMessages(selection connectionRange) (messages []*wire.Event, isCovered bool) {
	// A separate reader, since only the absent coverage that each observation names counts, and not all that its stages recorded.
	source := r.acquireReader(r.store, r.host)
	defer source.returnToPool()
	callerFlow, calleeFlow := selection.callerFlow, selection.callerFlow.Reverse()
	isCovered = r.err == nil
	for tile := selection.last; tile >= selection.first && isCovered; tile-- {
		observation := source.readObservation(tile)
		for i := len(observation.Events) - 1; i >= 0; i-- {
			if event := &observation.Events[i]; event.Peer == selection.peer && (event.ID.Flow == callerFlow || event.ID.Flow == calleeFlow) &&
				event.Origin != wire.Lost && event.ConnectionError == wire.NoConnectionError {
				messages = append(messages, event)
			}
		}
		r.missing, r.err = append(append(r.missing, observation.Missing...), observation.OptionalMissing...), source.err
		isCovered = r.err == nil && !observation.losses.isUncovered && len(observation.TapMissing) == 0
	}
	slices.Reverse(messages)
	return messages, isCovered
}
