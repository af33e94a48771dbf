package observe

import (
	"cmp"
	"slices"
	"time"
	"unsafe"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/model/wire"
)

const (
	maxClockStep = ledger.MaxClockStep
	// lostCallLookback is how far back the call of a reply that is usually fast is searched, once a
	// loss can explain its absence.
	lostCallLookback = int64(time.Second)
	// maxNextCallTiles is how long after a second reply the caller's next datagram is awaited.
	maxNextCallTiles = routineOffsetAge
	// maxIDDistance is the largest difference between the ids of two successive calls that are in order.
	maxIDDistance = 1024
)

// callLink is the result of the search for the call of a reply. If the search failed, it is the zero value.
type callLink struct {
	call *wire.Ref // the call, if a tap captured it; it points into the events of its tile
	// If every tap missed the call, it lies in lossSpan, and in hole unless that is the zero value.
	lossSpan timeline.Range
	hole     decode.Hole
	// possibleLoss is the range in which every tap can have missed a retry of call, without a sign so far.
	possibleLoss timeline.Range
}

// pairing holds a link for each of decoded.orphans. If the coverage changes during a computation, another read of the
// message stage may have other orphans, so the two are kept together.
type pairing struct {
	decoded *messages
	links   []callLink
	// interruptions holds the holes of the capture that a search has reached without finding its call.
	interruptions []timeline.Missing
}

func (p *pairing) Size() int {
	return len(p.links) * int(unsafe.Sizeof(callLink{}))
}

// isLinked reports whether an orphan with key has call as its call.
func (p *pairing) isLinked(key callKey, call wire.Ref) bool {
	if len(p.links) == 0 {
		return false
	}
	first, end := p.decoded.sortedOrphans.findKey(key)
	return slices.ContainsFunc(p.decoded.sortedOrphans.keys[first:end], func(orphan indexedKey) bool {
		index, _ := slices.BinarySearch(p.decoded.orphanIndexes, orphan.index)
		return p.links[index].call != nil && *p.links[index].call == call
	})
}

func (r *reader) readPairing(tile timeline.Tile) *pairing {
	return readStage(r, pairingStage, tile, func(r *reader, tile timeline.Tile) *pairing {
		decoded := r.readMessages(tile)
		orphans := decoded.orphans
		result := &pairing{decoded: decoded, links: make([]callLink, len(orphans))}
		for i, reply := range orphans {
			search := callSearch{reader: r, decoded: decoded, reply: reply, key: getCallKey(reply), tile: tile, firstTile: tile}
			if result.links[i] = search.findCall(); result.links[i].call == nil {
				searched := timeline.Range{Start: search.firstTile.Range().Start, End: reply.Time}.Hull(result.links[i].lossSpan)
				result.interruptions = timeline.NormalizeMissing(append(result.interruptions, selectInterruptions(search.listOwnMissing(searched))...))
			}
		}
		return result
	})
}

// callSearch goes backward from a reply until it finds the call or a loss that explains its absence.
//
// A loss alone explains nothing, since the reply may be late. But call ids usually count up, so the call
// lies between the calls with the ids next to its own. If those enclose a loss, the search ends.
type callSearch struct {
	*reader
	decoded *messages // of tile
	reply   *wire.Event
	key     callKey
	tile    timeline.Tile
	// firstTile is the earliest tile that findCall has searched.
	firstTile timeline.Tile
	idBits    int         // the width of key.id; set once the call is not in the preceding tile
	flows     []wire.Flow // on which the call can have been sent, besides the reverse of the reply's
	// upper is the time of the call with the next higher id, and at first that of the reply. isPassed is
	// set once a call with a lower id has been found before upper.
	upper    int64
	isPassed bool
	// lower is the time of the latest call whose id is equal or slightly lower, or 0.
	lower int64
	// fallback is the range between the calls with the adjacent ids, if it shows no loss.
	fallback timeline.Range
	// sibling is the latest open call with the key on a sibling of the reply's connection, or nil.
	sibling *wire.Event
	// answered is the latest call with the key on the reply's connection, if no call with a lower id follows it. sameIDCount
	// is the length of the series of calls with that id that it ends, and isSeriesCounted is set at the call before those.
	answered        *wire.Event
	sameIDCount     int
	isSeriesCounted bool
	// idUseCount is the number of all scanned calls with the key on that connection, and latestUse the latest of them.
	idUseCount int
	latestUse  *wire.Event
}

// findCall skips the latest open calls with the key that belong to earlier replies.
func (s *callSearch) findCall() callLink {
	rivals := s.decoded.listOrphans(s.key)
	skipCount := s.countCompetitors(rivals[:slices.Index(rivals, s.reply)])
	isUnpaired := s.reply.CallID == dissect.UnpairedCallID && s.decoder.GetTraits(s.reply.ID.Flow).CallIDBits == 0
	s.upper = s.reply.Time
	if call := s.findSameTileCall(); call != nil {
		return callLink{call: call.ShareRef()}
	}
	isCut := false
	maxDistance := timeline.CountTiles(s.model.Parameters.MaxActivation)
	for distance := 1; !isUnpaired && distance <= maxDistance; distance++ {
		tile := s.tile - timeline.Tile(distance)
		if distance > timeline.CountTiles(lostCallLookback) {
			if count := s.skipSlot(tile, s.tile-timeline.Tile(maxDistance)); count > 0 {
				distance, s.firstTile = distance+count-1, tile-timeline.Tile(count-1)
				continue
			}
		}
		earlier := s.readMessages(tile)
		open := s.listOpenCalls(earlier)
		s.firstTile = tile
		if s.isSiblingLatestUse(tile, open) {
			return callLink{call: s.sibling.ShareRef()}
		}
		if skipCount < len(open) {
			return callLink{call: open[len(open)-1-skipCount].ShareRef()} // loading the call would miss the processor's cache
		}
		skipCount += s.countCompetitors(earlier.listOrphans(s.key)) - len(open)
		if distance == 1 {
			s.idBits = s.getIDBits()
			if call := s.findRecentCall(skipCount); call != nil {
				return callLink{call: call.ShareRef()}
			}
			if call := s.findLaterCall(); call != nil && !s.isSiblingOpen() {
				return callLink{call: call.ShareRef()}
			}
			if link, found := s.scanCalls(s.tile); found {
				return link
			}
		}
		if link, found := s.scanCalls(tile); found {
			return link
		}
		if s.isPassed && s.acceptsSibling() {
			return callLink{call: s.sibling.ShareRef()}
		}
		// An id that is wide enough proves its call at any distance. A narrower one may match a call whose reply was lost.
		if distance == timeline.CountTiles(lostCallLookback) && s.idBits < 32 && s.hasRecentSameTileReply() {
			if link, found := s.findHole(timeline.Range{Start: s.reply.Time - timeline.TileLength, End: s.upper}); found {
				return link
			}
		}
		if isCut = s.isUncovered(tile); isCut {
			break
		}
	}
	if link, found := s.findLoss(timeline.Range{Start: s.reply.Time - lostCallLookback, End: s.reply.Time}); found {
		return link
	}
	if span := s.findOwnIdleHole(); !span.IsEmpty() {
		return callLink{lossSpan: span}
	}
	searched := timeline.Range{Start: s.firstTile.Range().Start, End: s.reply.Time}
	if s.acceptsSibling() && (len(s.listOwnMissing(searched)) == 0 || s.hasCommonCounter() || s.isOpenedAfter(s.firstTile.Range().Start)) {
		return callLink{call: s.sibling.ShareRef()}
	}
	// Ids need not count up. One that only one call has used identifies that call, unless a counter can have wrapped to it.
	if s.idUseCount == 1 && (s.idBits >= 32 || s.idBits >= 16 && s.fallback.IsEmpty()) && s.repeatsReplyTo(s.latestUse) {
		s.answered, s.sameIDCount = s.latestUse, 1
	}
	if s.sameIDCount == 1 { // the callee may repeat its reply; an id that successive calls share would not show that
		return s.linkSecondReply()
	}
	if !isUnpaired && !isCut && s.idBits >= 32 && s.lower == 0 {
		if call := s.findDistantCall(s.firstTile - 1); call != nil {
			return callLink{call: call.ShareRef()}
		}
	}
	possible := s.fallback
	if s.fallback.IsEmpty() && !isUnpaired && s.isCovered(s.reply.Time-lostCallLookback) && s.hasRecentSameTileReply() {
		// A loss without a sign is more probable than a call from before the capture, or from beyond MaxActivation.
		s.fallback = timeline.Range{Start: s.reply.Time - burstRadius, End: s.reply.Time}
		possible = searched
		if s.mayLieInDowntime(s.firstTile) {
			return callLink{}
		}
	}
	if hasUnreadable(s.listOwnMissing(possible)) { // the tap may have captured the call there
		return callLink{}
	}
	return callLink{lossSpan: s.fallback}
}

// mayLieInDowntime reports whether the call can lie in time that was not captured, given a search that ended at firstTile. The
// time before the start of the capture counts only if a call with a higher id precedes the reply.
func (s *callSearch) mayLieInDowntime(firstTile timeline.Tile) bool {
	span := timeline.Range{Start: max(firstTile.Range().Start, s.lower), End: s.reply.Time}
	if !timeline.HasReason(s.listOwnMissing(span), timeline.NotCaptured) {
		return false
	}
	if s.upper < s.reply.Time && !s.isSeriesCounted {
		return true
	}
	for tile := firstTile; tile >= s.tile-timeline.Tile(timeline.CountTiles(s.model.Parameters.MaxActivation)); tile-- {
		if s.isCovered(tile.Range().Start) || s.endsSignSearch(tile) {
			return true
		}
	}
	return false
}

// listOwnMissing returns the absent coverage of the host's capture within span.
func (s *callSearch) listOwnMissing(span timeline.Range) (missing []timeline.Missing) {
	for tile := timeline.TileAt(span.Start); !span.IsEmpty() && tile <= timeline.TileAt(span.End-1); tile++ {
		if tile >= s.tile-slotTileCount || !s.readCachedSummary(tile).IsCovered() {
			missing = append(missing, s.selectOwnMissing(s.readPackets(tile).Missing, span)...)
		}
	}
	return missing
}

// findDistantCall continues the search beyond the longest activation, from the tile last on, so that a late reply can name its call.
func (s *callSearch) findDistantCall(last timeline.Tile) *wire.Event {
	scan, first := s.newConnectionScan(s.reply), s.tile-timeline.Tile(timeline.CountTiles(dissect.Horizon))
	for tile, found := scan.findPreviousTile(first, last); found; tile, found = scan.findPreviousTile(first, tile-1) {
		earlier := s.readMessages(tile)
		if open := s.listOpenCalls(earlier); len(open) > 0 {
			return open[len(open)-1]
		}
		if s.scanCalls(tile); s.lower != 0 {
			break
		}
	}
	return nil
}

// linkSecondReply returns s.answered, unless every tap missed a datagram with its id. The caller's next datagram decides that. It is
// awaited unless two taps show the repetition of a reply of the same type.
func (s *callSearch) linkSecondReply() callLink {
	link := callLink{call: s.answered.ShareRef()}
	if s.reply.ID.Flow.Transport != wire.UDP {
		return link
	}
	between, last := timeline.Range{Start: s.answered.Time + 1, End: s.reply.Time}, s.tile+1
	previous := s.findPreviousReply(between)
	isChanged := previous != nil && previous.Type != s.reply.Type
	if isChanged || !s.isCaptured(s.reply.Peer) {
		last = s.tile + maxNextCallTiles
	}
	search := s.newReader(s.store, s.host) // the final ranges in distant tiles do not concern the caller
	search.err, link.possibleLoss = s.err, between
	scan := search.newConnectionScan(s.reply)
	for tile := timeline.TileAt(between.Start); tile <= last && !link.possibleLoss.IsEmpty() && search.err == nil; tile++ {
		for _, span := range scan.listIdleSpans(tile, between) {
			link.call, link.lossSpan = nil, span
		}
		if scan.measureActivity(search.readPackets(tile)).End > s.reply.Time {
			link.possibleLoss = timeline.Range{}
		}
	}
	s.missing, s.err = append(s.missing, selectUnreadable(search.missing)...), search.err
	return link
}

// findLastIdleHole returns the part of span that lies in a hole of the caller's flow, in one of the two idle times
// before the reply: the callee may have acknowledged the lost call long before. Without one, it returns an empty range.
func (s *callSearch) findLastIdleHole(span timeline.Range) timeline.Range {
	scan := s.newConnectionScan(s.reply)
	spans := scan.listIdleSpans(s.tile, span)
	if previous, found := scan.findPreviousTile(timeline.TileAt(span.Start), s.tile-1); found && len(spans) == 0 &&
		!slices.ContainsFunc(s.readPackets(previous).FindConnection(scan.flow).Segments[:], hasPayload) {
		spans = scan.listIdleSpans(previous, span)
	}
	if len(spans) == 0 {
		return timeline.Range{}
	}
	return spans[len(spans)-1]
}

// repeatsReplyTo reports whether no earlier reply to call differs from s.reply in its type or fields.
func (s *callSearch) repeatsReplyTo(call *wire.Event) bool {
	previous := s.findPreviousReply(timeline.Range{Start: call.Time + 1, End: s.reply.Time})
	return previous == nil || previous.Type == s.reply.Type && slices.Equal(previous.Fields, s.reply.Fields)
}

// findPreviousReply returns the latest reply with the key in span, or nil.
func (s *callSearch) findPreviousReply(span timeline.Range) *wire.Event {
	for tile := timeline.TileAt(span.End); tile >= timeline.TileAt(span.Start); tile-- {
		events := s.readMessages(tile).Events
		for i := len(events) - 1; i >= 0; i-- {
			if event := &events[i]; event.Kind == wire.KindReply && span.Contains(event.Time) && getCallKey(event) == s.key {
				return event
			}
		}
	}
	return nil
}

// findSameTileCall sets s.sibling from the reply's tile. It returns the call if pairEvents has left the choice between that
// sibling and a call on the reply's own connection to other tiles, or else nil.
func (s *callSearch) findSameTileCall() *wire.Event {
	for _, call := range slices.Backward(s.listOpenCalls(s.decoded)) {
		if call.Time >= s.reply.Time || call.ID.Flow != s.reply.ID.Flow.Reverse() || ledger.IsDerived(s.reply.ID) {
			continue
		}
		if s.sibling != nil && s.sibling.Time > call.Time && s.isSiblingOpen() {
			return s.sibling
		}
		return call
	}
	return nil
}

func (s *callSearch) isSibling(callFlow wire.Flow) bool {
	return s.decoder.IsSibling(callFlow, s.reply.ID.Flow)
}

// countCompetitors returns the number of orphans, which have the key, that can have the same call.
func (s *callSearch) countCompetitors(orphans []*wire.Event) (count int) {
	for _, other := range orphans {
		count += convertBool(!s.isSibling(other.ID.Flow.Reverse()))
	}
	return count
}

// listOpenCalls returns the open calls of decoded with the key, other than those on a sibling, from which it sets s.sibling.
func (s *callSearch) listOpenCalls(decoded *messages) []*wire.Event {
	open := decoded.listOpenCalls(s.key)
	isOnSibling := func(call *wire.Event) bool { return s.isSibling(call.ID.Flow) }
	if !slices.ContainsFunc(open, isOnSibling) {
		return open
	}
	for _, call := range open {
		if isOnSibling(call) && call.Time <= s.reply.Time && (s.sibling == nil || call.Time > s.sibling.Time) {
			s.sibling = call
		}
	}
	return slices.DeleteFunc(slices.Clone(open), isOnSibling)
}

// acceptsSibling reports whether s.sibling can be the call, once the reply's own connection has none. It cannot if its own
// connection answers it, if the reply's has lost bytes, or if the connections evidently number their calls separately.
func (s *callSearch) acceptsSibling() bool {
	if s.sibling == nil {
		return false
	}
	isOwnReply := func(reply *wire.Event) bool {
		return reply.ID.Flow == s.sibling.ID.Flow.Reverse() && reply.Time >= s.sibling.Time && !s.isIDReusedBefore(reply.Time)
	}
	for tile := timeline.TileAt(s.sibling.Time) - 1; tile <= s.tile+1; tile++ {
		decoded := s.readMessages(tile)
		if s.err != nil || slices.ContainsFunc(decoded.listOrphans(s.key), isOwnReply) {
			return false
		}
		if series := decoded.getCallSeries()[s.key.getSeriesKey()]; series != nil && len(series.flows) > 1 && series.hasSharedID() {
			return false
		}
	}
	return s.findOwnIdleHole().IsEmpty() || s.hasCommonCounter()
}

// findOwnIdleHole is findLastIdleHole for any call of the reply. It returns an empty range unless that is on TCP.
func (s *callSearch) findOwnIdleHole() timeline.Range {
	if s.reply.ID.Flow.Transport != wire.TCP {
		return timeline.Range{}
	}
	return s.findLastIdleHole(timeline.Range{Start: s.reply.Time - s.model.Parameters.MaxActivation, End: s.reply.Time + 1})
}

// hasCommonCounter reports whether the connections of the pool use one counter of call ids in the tiles around s.sibling.
// If those have too few calls to show it, the earlier calls within MaxActivation decide.
func (s *callSearch) hasCommonCounter() bool {
	center, calls := timeline.TileAt(s.sibling.Time), []*wire.Event(nil)
	for tile := center - 1; tile <= center+1; tile++ {
		decoded := s.readMessages(tile)
		if s.err != nil {
			return false
		}
		if series := decoded.getCallSeries()[s.key.getSeriesKey()]; series != nil {
			calls = append(calls, series.calls...)
		}
	}
	if hasCommonCounter(calls, s.getIDBits()) {
		return true
	}
	if len(calls) >= sparseSampleCount || !areIDsInOrder(calls, s.getIDBits()) {
		return false
	}
	first := center - timeline.Tile(timeline.CountTiles(s.model.Parameters.MaxActivation))
	for tile := center - 2; tile >= first && len(calls) < sparseSampleCount && !s.isUncovered(tile+1); tile-- {
		decoded := s.readMessages(tile)
		if s.err != nil {
			return false
		}
		if series := decoded.getCallSeries()[s.key.getSeriesKey()]; series != nil {
			calls = slices.Concat(series.calls, calls)
		}
	}
	return areIDsInOrder(calls, s.getIDBits()) && hasCommonCounter(calls, s.getIDBits())
}

// hasOrphanIn reports whether a reply with the key and without a call in its tile lies in span.
func (s *callSearch) hasOrphanIn(span timeline.Range) bool {
	isInSpan := func(reply *wire.Event) bool { return span.Contains(reply.Time) }
	for tile := timeline.TileAt(span.Start); tile <= timeline.TileAt(span.End-1); tile++ {
		if slices.ContainsFunc(s.readMessages(tile).listOrphans(s.key), isInSpan) {
			return true
		}
	}
	return false
}

// isSiblingLatestUse reports whether s.sibling is the call because it is the latest use of an id from a common counter, and has
// no reply yet. open holds the other open calls of tile. An earlier one must have had a reply on a sibling, or precede the wrap
// of an 8-bit id.
func (s *callSearch) isSiblingLatestUse(tile timeline.Tile, open []*wire.Event) bool {
	if s.sibling == nil || len(open) > 0 && open[len(open)-1].Time >= s.sibling.Time {
		return false
	}
	isLatest := min(timeline.TileAt(s.sibling.Time), s.tile-1) == tile && s.getIDBits() <= 8 ||
		len(open) > 0 && s.hasOrphanIn(timeline.Range{Start: open[len(open)-1].Time, End: s.sibling.Time})
	return isLatest && s.isSiblingOpen()
}

// isSiblingOpen reports whether s.sibling has its id from a common counter, and no reply before this one.
func (s *callSearch) isSiblingOpen() bool {
	return s.sibling != nil && !s.hasOrphanIn(timeline.Range{Start: s.sibling.Time, End: s.reply.Time}) && s.hasCommonCounter()
}

// isIDReusedBefore reports whether another call takes the id from a common counter between the reply and end.
func (s *callSearch) isIDReusedBefore(end int64) bool {
	for tile := s.tile; tile <= timeline.TileAt(end); tile++ {
		if slices.ContainsFunc(s.readMessages(tile).listOpenCalls(s.key), func(call *wire.Event) bool {
			return call.Time > s.reply.Time && call.Time <= end
		}) {
			return s.hasCommonCounter()
		}
	}
	return false
}

// isOpenedAfter reports whether the reply's connection has a SYN after time, so that it cannot have carried an earlier call.
func (s *callSearch) isOpenedAfter(time int64) bool {
	for tile := timeline.TileAt(time); tile <= s.tile; tile++ {
		connection := s.readPackets(tile).FindConnection(getOutboundFlow(s.reply.ID.Flow, s.reply.Outbound))
		if slices.ContainsFunc(connection.Segments[flow.Outbound], isOpening) {
			return true
		}
	}
	return false
}

// findRecentCall returns the call from the tiles within lostCallLookback if its id is too wide to have wrapped, or nil.
// Most slow calls then need no search for a loss.
func (s *callSearch) findRecentCall(skipCount int) *wire.Event {
	for distance := 2; distance <= timeline.CountTiles(lostCallLookback) && s.idBits >= 32 && skipCount == 0; distance++ {
		tile := s.tile - timeline.Tile(distance)
		earlier := s.readMessages(tile)
		if open := s.listOpenCalls(earlier); s.isSiblingLatestUse(tile, open) {
			return s.sibling
		} else if len(open) > 0 {
			return open[len(open)-1]
		}
		skipCount = s.countCompetitors(earlier.listOrphans(s.key))
	}
	return nil
}

// findLaterCall returns a call that an estimated time or a clock step has placed after the reply, or nil.
func (s *callSearch) findLaterCall() *wire.Event {
	tolerance := ledger.GetMaxReplyLead(s.reply)
	if s.idBits <= 8 { // the id may be in use again by then
		tolerance = assumedSkew
	}
	for tile := s.tile; tile <= timeline.TileAt(s.reply.Time+tolerance); tile++ {
		for _, call := range s.listOpenCalls(s.readMessages(tile)) {
			if call.Time >= s.reply.Time && call.Time <= s.reply.Time+tolerance && s.countCompetitors(s.readMessages(tile+1).listOrphans(s.key)) == 0 {
				return call
			}
		}
	}
	return nil
}

// getIDBits returns the width of the reply's call id.
func (s *callSearch) getIDBits() int { return s.getCallIDBits(s.reply.ID.Flow) }

// getCallIDBits returns the width of the call ids on flow.
func (o *Observer) getCallIDBits(flow wire.Flow) int {
	return cmp.Or(o.decoder.GetTraits(flow).CallIDBits, 64)
}

// scanCalls goes backward through the calls of tile between the reply's two components.
func (s *callSearch) scanCalls(tile timeline.Tile) (link callLink, found bool) {
	decoded := s.readMessages(tile)
	if s.err != nil {
		return link, false
	}
	series := decoded.getCallSeries()[s.key.getSeriesKey()]
	bits := s.idBits
	if series == nil {
		return link, false
	}
	if tile < s.tile && series.followsID(s.key.id, bits) && !slices.ContainsFunc(series.flows, s.isSibling) {
		for _, flow := range series.flows {
			s.flows = addFlow(s.flows, flow)
		}
		s.upper, s.isPassed = series.calls[0].Time, false
		return link, false
	}
	for _, call := range slices.Backward(series.calls) {
		if call.Time > s.reply.Time || s.isSibling(call.ID.Flow) {
			continue
		}
		s.flows = addFlow(s.flows, call.ID.Flow)
		difference := subtractIDs(call.CallID, s.key.id, bits)
		if difference > 0 {
			s.upper, s.isPassed = call.Time, false
			continue
		}
		if s.isSeriesCounted = s.isSeriesCounted || difference < 0; !s.isSeriesCounted && call.ID.Flow == s.reply.ID.Flow.Reverse() {
			s.answered, s.sameIDCount = cmp.Or(s.answered, call), s.sameIDCount+1
		}
		if difference == 0 && call.ID.Flow == s.reply.ID.Flow.Reverse() {
			s.latestUse, s.idUseCount = cmp.Or(s.latestUse, call), s.idUseCount+1
		}
		isInOrder := s.isInOrder(difference)
		if isInOrder {
			s.lower = max(s.lower, call.Time)
		}
		if !s.isPassed && difference < 0 && isInOrder {
			between := timeline.Range{Start: call.Time, End: s.upper + 1}
			if link, found = s.findLoss(between); found {
				return link, true
			}
			if difference == -1 && s.fallback.IsEmpty() {
				s.fallback = between
			}
		}
		s.isPassed = true
	}
	return link, false
}

// isInOrder reports whether a call can closely precede that of the reply, given the difference of their ids, which is not positive.
func (s *callSearch) isInOrder(difference int64) bool {
	return difference >= -min(maxIDDistance, int64(1)<<(s.idBits-4))
}

// findLoss returns the latest hole in span on a flow that can have carried the call. Without one, it
// returns the latest range in span in which every tap between the two hosts may have missed packets.
func (s *callSearch) findLoss(span timeline.Range) (link callLink, found bool) {
	if link, found = s.findHole(span); found || span.IsEmpty() {
		return link, found
	}
	if bursts := s.listMaskingBursts(s.reply, span); len(bursts) > 0 {
		return callLink{lossSpan: bursts[len(bursts)-1]}, true
	}
	return link, false
}

// findHole is findLoss for the holes alone.
func (s *callSearch) findHole(span timeline.Range) (link callLink, found bool) {
	if span.IsEmpty() {
		return link, false
	}
	for _, hole := range slices.Backward(s.listHoles(span)) {
		if (hole.Flow == s.reply.ID.Flow.Reverse() || slices.Contains(s.flows, hole.Flow)) && hole.Span.End-1 > span.Start {
			return callLink{lossSpan: hole.Span.Intersect(span), hole: hole}, true
		}
	}
	return link, false
}

// hasRecentSameTileReply reports whether a recent reply of the same type lies in the tile of its call.
func (s *callSearch) hasRecentSameTileReply() bool {
	for distance := range timeline.CountTiles(lostCallLookback) + 1 {
		decoded := s.readMessages(s.tile - timeline.Tile(distance))
		for i := range decoded.Events {
			if event := &decoded.Events[i]; event.Type != s.reply.Type || event.Kind != wire.KindReply {
				continue
			}
			if _, isOrphan := slices.BinarySearch(decoded.orphanIndexes, int32(i)); !isOrphan {
				return true
			}
		}
	}
	return false
}
