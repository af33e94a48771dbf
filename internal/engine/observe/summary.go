package observe

import (
	"bytes"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// summary is the part of a delta that says which messages the host's tap captured in the tile.
type summary struct {
	types      []wire.TypeIndex            // sorted
	components []deployment.ComponentIndex // the senders and receivers, sorted
	failures   []failureSummary            // in time order
	// openCalls summarizes the calls without a reply in the tile. openCallParts has a bit for each part that holds one.
	openCalls     callDigest
	openCallParts uint64
	tapMissing    []timeline.Missing // as in wire.Observation
	isAwaiting    bool               // wire.Observation.Awaited is not empty
}

// A summary gives times as one of tilePartCount parts of the tile.
const (
	tilePartCount  = 64
	tilePartLength = timeline.TileLength / tilePartCount
)

func getTilePart(time int64) uint8 {
	return uint8((time - timeline.TileAt(time).Range().Start) / tilePartLength)
}

type failureSummary struct {
	part        uint8
	messageType wire.TypeIndex
	from, to    deployment.ComponentIndex
}

// callDigest identifies a set of calls by their times.
type callDigest struct{ count, sum uint32 }

func (d *callDigest) addCall(time int64) {
	d.count++
	d.sum += uint32(uint64(time) * hashMultiplier >> 40)
}

func (o *Observer) summarizeObservation(observation *wire.Observation, openCalls []*wire.Event) summary {
	result := summary{tapMissing: observation.TapMissing, isAwaiting: len(observation.Awaited) > 0}
	// The sets are offset by one, for the unknown type and component.
	hasType, hasComponent := make([]byte, len(o.model.Types)+1), make([]byte, len(o.primaryHosts)+1)
	var failedCalls []wire.Ref
	for i := range observation.Events {
		if event := &observation.Events[i]; event.MayEndCallInFailure() && event.Call != nil {
			failedCalls = append(failedCalls, *event.Call)
		}
	}
	for i := range observation.Events {
		if event := &observation.Events[i]; event.Origin == wire.Captured || event.IsPartlyCaptured || event.LostFailure != 0 {
			messageType := max(event.Type, event.GetLostFailureType())
			hasType[messageType+1] = 1
			hasComponent[event.From+1] = 1
			hasComponent[event.To+1] = 1
			if event.Failure || event.LostFailure != 0 || event.IsConnectionAttempt() ||
				len(failedCalls) > 0 && slices.Contains(failedCalls, event.Ref()) {
				result.failures = append(result.failures, failureSummary{
					part:        getTilePart(event.Time),
					messageType: messageType,
					from:        event.From,
					to:          event.To,
				})
			}
		}
	}
	result.failures = slices.Compact(result.failures)
	result.types = listMembers[wire.TypeIndex](hasType)
	result.components = listMembers[deployment.ComponentIndex](hasComponent)
	for _, call := range openCalls {
		result.openCalls.addCall(call.Time)
		result.openCallParts |= 1 << getTilePart(call.Time)
	}
	return result
}

// listMembers returns the index of each 1 in offsetSet, minus one.
func listMembers[Index ~int32](offsetSet []byte) []Index {
	members := make([]Index, bytes.Count(offsetSet, []byte{1}))
	for i, next := 0, 0; i < len(members); i++ {
		next += bytes.IndexByte(offsetSet[next:], 1) + 1
		members[i] = Index(next - 2)
	}
	return members
}

// Screen is the part of a query's filter that a delta can test.
type Screen struct {
	Type      wire.TypeIndex            // UnknownType stands for any
	Component deployment.ComponentIndex // UnknownComponent stands for any
	Failures  bool                      // only failures and unanswered calls match
}

// matchesType reports whether a message of messageType can match screen. One of unknown type may be a connection attempt,
// which stands for a call.
func (o *Observer) matchesType(screen Screen, messageType wire.TypeIndex) bool {
	return screen.Type == wire.UnknownType || screen.Type == messageType ||
		messageType == wire.UnknownType && o.model.Types[screen.Type].Kind == wire.KindCall
}

func (o *Observer) matchesFailure(s Screen, failure failureSummary) bool {
	return o.matchesType(s, failure.messageType) &&
		(s.matchesComponent(failure.from) || s.matchesComponent(failure.to))
}

// matchesComponent holds for an unknown sender or receiver too, since inference may identify it.
func (s Screen) matchesComponent(component deployment.ComponentIndex) bool {
	return s.Component == deployment.UnknownComponent || component == deployment.UnknownComponent || component == s.Component
}

// ScreenTile reports whether host can have captured a message in span, which lies in one tile, that matches screen. It
// calls only Store.ReadDelta, and returns true for a tile without a delta. After false, tapMissing is that of the
// observation, and FindReply finds a reply, with nothing missing, to each call in span that matches the rest of screen.
func (o *Observer) ScreenTile(
	store Store, host deployment.HostIndex, span timeline.Range, screen Screen,
) (isPossible bool, tapMissing []timeline.Missing, err error) {
	r := &reader{Observer: o, store: store, host: host}
	tile := timeline.TileAt(span.Start)
	stored := r.readDelta(tile)
	if stored == nil {
		return true, nil, r.err
	}
	decoded, isValid := decodePart(o, stored.summary, tile, (*deltaCoder).codeSummary)
	if !isValid || decoded.isAwaiting {
		return true, nil, nil
	}
	if !slices.ContainsFunc(decoded.types, func(other wire.TypeIndex) bool { return o.matchesType(screen, other) }) ||
		!slices.ContainsFunc(decoded.components, screen.matchesComponent) {
		return false, decoded.tapMissing, nil
	}
	first, last := getTilePart(span.Start), getTilePart(min(span.End, tile.Range().End)-1)
	if !screen.Failures || slices.ContainsFunc(decoded.failures, func(failure failureSummary) bool {
		return first <= failure.part && failure.part <= last && o.matchesFailure(screen, failure)
	}) {
		return true, nil, nil
	}
	matchesCalls := o.matchesType(screen, wire.UnknownType)
	if matchesCalls && decoded.openCallParts>>first<<(tilePartCount-1-last+first) != 0 && !r.areAnswered(decoded.openCalls, tile) {
		return true, nil, r.err
	}
	return false, decoded.tapMissing, nil
}

// maxFastReplyTiles is the number of later tiles whose deltas areAnswered reads.
const maxFastReplyTiles = timeline.Tile((ledger.PromptDelay + ledger.SettleDelay) / timeline.TileLength)

// areAnswered reports whether stored deltas show that FindReply finds a captured reply to each open call of tile.
func (r *reader) areAnswered(open callDigest, tile timeline.Tile) bool {
	var answered callDigest
	canEndSearch := false // FindReply always reads the next tile, but may stop after that
	last := tile + max(1, min(maxFastReplyTiles, timeline.Tile(r.model.Parameters.MaxActivation/timeline.TileLength)-1))
	for next := tile; next <= last && (next <= tile+1 || !canEndSearch); next++ {
		stored := r.readStoredOutline(next)
		if stored == nil {
			return false
		}
		for _, call := range stored.linkedCalls {
			if timeline.TileAt(call.time) != tile {
				continue
			}
			if call.isObserved {
				answered.addCall(call.time)
			}
			canEndSearch = canEndSearch || !call.isObserved
		}
		if answered == open {
			return true
		}
		canEndSearch = canEndSearch || stored.IsUncovered || len(stored.Signals) > 0
	}
	return false
}
