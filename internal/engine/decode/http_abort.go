package decode

import (
	"bytes"
	"regexp"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

const (
	// maxAwaitedBodySize is the number of bytes of a response up to which its end is awaited, since they are reassembled.
	maxAwaitedBodySize = 1 << 28
	// maxEventStreamDelay is how long after its header the close of an event stream may cut it.
	maxEventStreamDelay = int64(4 * time.Second)
	// minStallDuration is the silence within a body after which the caller's close is a timeout. A caller that does not
	// want the body closes sooner.
	minStallDuration = int64(100 * time.Millisecond)
	// minReceiveBufferSize is the number of bytes of a response from which a full receive window can explain that silence,
	// if the tap has missed that window. It is half of the usual initial window.
	minReceiveBufferSize = 32 << 10
	// maxFirstProbeDelay is how soon Linux and Windows probe a full receive window.
	maxFirstProbeDelay = int64(time.Second)
	// maxAnyProbeDelay is how soon any stack does. A keep-alive probe comes later.
	maxAnyProbeDelay = int64(6 * time.Second)
)

// addAborts adds a connection failure for each request that is open when the server closes the connection.
func (c *httpConnection) addAborts(window httpWindow) {
	open := c.listOpenRequests()
	isReceiving := len(c.responses) > 0 && c.responses[len(c.responses)-1].exceedsStream(c.responseStream)
	c.isIdle = len(open) == 0 && !isReceiving && (len(c.requests) > 0 || c.isOpened && len(c.requestStream.pieces) == 0)
	if len(open) == 0 || c.callee == deployment.UnknownComponent {
		return
	}
	closing, found := c.findFirstClose(c.toServer.Reverse(), window.first, window.last)
	for i := 0; i < len(open) && found; i++ {
		// The response may be among bytes that the tap lacks.
		accounted := c.requestStream.getAcknowledged(open[i].start, c.responseStream)
		if len(c.responses) > 0 {
			accounted = max(accounted, c.responses[len(c.responses)-1].end)
		}
		if rest := c.responseStream.getBytes(accounted); !bytes.ContainsRune(rest, '\n') { // a part of a status line
			accounted += len(rest)
		}
		end := c.responseStream.getSequence(accounted)
		if (closing.Follows(end) || c.findAcceptedClose(c.toServer.Reverse(), closing).Follows(end)) && !c.isOutdated(&open[i]) {
			c.abortRequest(&open[i], closing.getArrival())
		}
	}
}

func (c *httpConnection) abortRequest(request *httpMessage, when arrival) {
	call := wire.Message{From: c.caller, To: c.callee, CallID: c.getCallID(request)}
	call.ID.Sequence = uint64(c.requestStream.getSequence(request.start))
	sent, _ := c.describeHead(c.requestStream, request)
	c.addConnectionFailure(call, sent.first, c.toServer, wire.ConnectionAborted, when)
}

// findSuccessfulExchange returns the last response and its request, if that response reports success, starts in the
// current tile and may have a body. Otherwise it returns nil.
func (c *httpConnection) findSuccessfulExchange() (request, response *httpMessage) {
	const firstErrorStatus = 400
	if len(c.responses) == 0 || c.callee == deployment.UnknownComponent || c.isAlone || c.isTunnel {
		return nil, nil
	}
	index := len(c.responses) - 1
	response, request = &c.responses[index], c.slots[c.slotOfResponse[index]].request
	if request == nil || string(request.method) == "HEAD" || response.isInterim() || response.status >= firstErrorStatus {
		return nil, nil
	}
	if _, isCurrent := c.describeResponse(index); !isCurrent {
		return nil, nil
	}
	return request, response
}

// findCallerEnd returns the segment up to the tile at offset last with which the caller has stopped reading response. A
// FIN before the response is a half-close, or else an RST follows.
func (c *httpConnection) findCallerEnd(response *httpMessage, last int) (end locatedSegment, found bool) {
	isReading := func(s *flow.Segment) bool { return s.Acknowledges(c.responseStream.getSequence(response.start + 1)) }
	if end, found = c.findClose(c.toServer, 0, last); found && end.Flags&packet.RST == 0 && !isReading(end.Segment) {
		return c.findSegment(c.toServer, 0, last, func(s *flow.Segment) bool { return s.Flags&packet.RST != 0 })
	}
	return end, found
}

// findBodyEnd returns the offset of the first tile after last that can show whether an incomplete response of the
// current tile is completed or cut. It searches up to Decoder.MaxReplyDelay; if the response states its length, from its
// latest bytes. Chunks that do not end by then give their last tile, which shows whether the server may have hung.
func (c *httpConnection) findBodyEnd(last int) (offset int, found bool) {
	toClient := c.toServer.Reverse()
	_, response := c.findSuccessfulExchange()
	if response == nil || !response.isDelimitedByClose && !response.exceedsStream(c.responseStream) {
		return 0, false
	}
	s := c.responseStream
	hasLength := response.hasEnd && !response.isDelimitedByClose
	isReceived := func(segment *flow.Segment) bool {
		return hasLength && segment.Acknowledges(s.getSequence(response.end))
	}
	_, isClosed := c.findClose(toClient, 0, last)
	_, isAbandoned := c.findCallerEnd(response, last)
	if _, hasArrived := c.findSegment(c.toServer, 0, last, isReceived); hasArrived || isClosed || isAbandoned {
		return 0, false
	}
	limit := timeline.CountTiles(c.MaxReplyDelay)
	if response.isEventStream() {
		limit, hasLength = timeline.CountTiles(maxEventStreamDelay), false
	}
	isPastLimit := func(segment flow.Segment) bool {
		return flow.Subtract(segment.GetEnd(), s.base)-response.start > maxAwaitedBodySize
	}
	progressOffset, chunkOffset := 0, 0
	if hasLength {
		progressOffset = int(timeline.TileAt(s.pieces[len(s.pieces)-1].segment.Time) - c.tile)
	}
	for offset = last + 1; offset <= min(progressOffset+limit, timeline.CountTiles(maxOutage)) && !c.lacksWholeTile(offset); offset++ {
		connection := c.getConnection(offset)
		if slices.ContainsFunc(connection.Segments[toClient], isPastLimit) {
			return 0, false
		}
		for direction, segment := range connection.IterateSegments() {
			if segment.IsClosing() || direction == toClient && response.mayEndWith(connection, segment, s.base) ||
				direction == c.toServer && (segment.Length > 0 || isReceived(segment)) {
				return offset, true
			}
			if hasLength && segment.Length > 0 {
				progressOffset = offset
			} else if segment.Length > 0 {
				chunkOffset = offset
			}
		}
	}
	return chunkOffset, chunkOffset > 0 && response.isChunked && !response.isEndless()
}

// mayEndWith reports whether segment, of connection, can hold the last byte of m, whose stream starts at base.
func (m *httpMessage) mayEndWith(connection *flow.Connection, segment *flow.Segment, base uint32) bool {
	const lastChunk = "0\r\n\r\n"
	if m.hasEnd {
		return !m.isDelimitedByClose && flow.Subtract(segment.GetEnd(), base) >= m.end
	}
	payload := connection.GetPayload(segment)
	return segment.Length > 0 && (!segment.IsWhole() || len(payload) < len(lastChunk) || bytes.HasSuffix(payload, []byte(lastChunk)) ||
		bytes.HasSuffix(payload, []byte("\r\n\r\n")) && trailerPattern.Match(payload))
}

// trailerPattern matches the last chunk of a body and the fields that follow it.
var trailerPattern = regexp.MustCompile(`(^|\r\n)0\r\n([^\r\n]+:[^\r\n]*\r\n)+\r\n$`)

// addCutResponse reports whether the connection has ended within the last response, whose header has the arrival when.
// The call then has no reply. If the server has ended it, it adds a connection failure.
func (c *httpConnection) addCutResponse(when arrival, window httpWindow) (isCut bool) {
	request, response := c.findSuccessfulExchange()
	if request == nil {
		return false
	}
	closing, isCut := c.findCuttingClose(response, window)
	if !isCut {
		closing, isCut = c.findResetBeforeDelivery(response)
	}
	if !isCut {
		return c.isAbandoned(response, window.last) || c.hasServerHung(response)
	}
	if closing.offset == 0 { // the event must lie in this tile
		when = closing.getArrival()
	}
	count := len(c.events)
	if c.abortRequest(request, when); len(c.events) > count {
		abort := &c.events[count]
		abort.IsCutResponse = true
		if closing.offset > 0 {
			abort.BodyDelay = max(closing.Time-abort.Time, 0)
			if closing.Recovered {
				abort.Uncertainty = max(abort.Uncertainty, int64(closing.getArrival().uncertainty), 1)
			}
		}
	}
	return true
}

// findCuttingClose returns the server's close, if that precedes the end of response and the caller was still reading.
func (c *httpConnection) findCuttingClose(response *httpMessage, window httpWindow) (closing locatedSegment, found bool) {
	s := c.responseStream
	end := s.pieces[len(s.pieces)-1].end
	closing, found = c.findClose(c.toServer.Reverse(), 0, window.last)
	if !found {
		return closing, false
	}
	// A coarse clock can give both closes one time. The caller's then acknowledges the FIN that it follows.
	if callerEnd, isEnded := c.findCallerEnd(response, closing.offset); isEnded && callerEnd.Time <= closing.Time &&
		!callerEnd.Acknowledges(closing.GetEnd()+1) {
		return closing, false
	}
	isReset := closing.Flags&packet.RST != 0
	if response.isEventStream() {
		isWithinChunk := !response.isDelimitedByClose && response.end > end
		if closing.Time-s.getSegment(response.start).Time > maxEventStreamDelay || !isReset && !isWithinChunk {
			return closing, false
		}
	}
	if response.isDelimitedByClose {
		return closing, isReset
	}
	closeEnd := flow.Subtract(closing.GetEnd(), s.base)
	return closing, response.exceedsStream(s) &&
		(closeEnd <= end || closeEnd < response.end || response.isUnfinished && closeEnd == response.end)
}

// findResetBeforeDelivery returns the server's RST, if the caller has repeated its acknowledgement of only a part of
// response, and never acknowledges more: the network has lost a segment, which the server no longer retransmits.
func (c *httpConnection) findResetBeforeDelivery(response *httpMessage) (reset locatedSegment, found bool) {
	s := c.responseStream
	if !response.hasEnd || s.findPiece(response.start) == len(s.pieces)-1 {
		return reset, false
	}
	acknowledged, repeatCount := response.start, 0
	limit := 1 // the last tile to read
	for offset := 0; offset <= limit && !c.lacksWholeTile(offset); offset++ {
		connection := c.getConnection(offset)
		for direction, segment := range connection.IterateSegments() {
			switch position := flow.Subtract(segment.Acknowledgement, s.base); {
			case direction != c.toServer:
				if !found && segment.Flags&packet.RST != 0 && flow.Subtract(segment.Sequence, s.base) >= acknowledged {
					reset, found, limit = locatedSegment{segment, connection, offset}, true, offset+1
				}
			case segment.IsClosing() && !found, segment.Acknowledges(s.getSequence(response.end)):
				return reset, false
			case segment.Flags != packet.ACK || segment.Length > 0:
			case position > acknowledged:
				acknowledged, repeatCount = position, 0
			case position == acknowledged && position > response.start:
				if repeatCount++; !found {
					limit = timeline.CountTiles(c.MaxReplyDelay)
				}
			}
		}
	}
	return reset, found && repeatCount > 0
}

// isAbandoned reports whether the caller has closed the connection, up to the tile at offset last, after the server had
// stalled within the header of response or within a body that has an end.
func (c *httpConnection) isAbandoned(response *httpMessage, last int) bool {
	s := c.responseStream
	final := &s.pieces[len(s.pieces)-1]
	if !response.exceedsStream(s) || response.isChunked && response.isEndless() {
		return false
	}
	callerEnd, found := c.findCallerEnd(response, last)
	if !found || callerEnd.Acknowledges(s.getSequence(final.end+1)) {
		return false
	}
	index := len(s.pieces) - 1
	for index > 0 && s.pieces[index].segment.Time > callerEnd.Time {
		index--
	}
	receivedSize := s.pieces[index].end - response.start
	// A close with unread bytes sends an RST. A caller that waits for the server has read all of them, and sends a FIN.
	isBlocked, isKnown := c.isWindowFull(s.getSequence(s.pieces[index].end), callerEnd.offset, callerEnd.Time-minStallDuration)
	if !isKnown {
		isBlocked = receivedSize >= minReceiveBufferSize && !c.hasNothingToSend(s.pieces[index].segment, callerEnd)
	}
	isBlockedByCaller := callerEnd.Flags&packet.RST != 0 && isBlocked
	silence := callerEnd.Time - s.pieces[index].segment.Time
	return receivedSize > 0 && !isBlockedByCaller && silence >= minStallDuration && !response.isEndedFeed(s, silence)
}

// hasServerHung reports whether the server sends no byte of response, which is incomplete and no idle feed,
// for Decoder.MaxReplyDelay, although the connection stays open and the caller's window does not block it.
func (c *httpConnection) hasServerHung(response *httpMessage) bool {
	s, toClient := c.responseStream, c.toServer.Reverse()
	if !response.exceedsStream(s) || response.mayBeIdleFeed(s) {
		return false
	}
	final, hasProbed := s.pieces[len(s.pieces)-1].segment, false
	isComplete := func(end uint32) bool { return response.hasEnd && flow.Subtract(end, s.base) >= response.end }
	last := 0
	for ; c.getSpan(last).Start <= final.Time+c.MaxReplyDelay; last++ {
		for direction, segment := range c.getConnection(last).IterateSegments() {
			switch {
			case segment.IsClosing() || direction == c.toServer && segment.Time > final.Time && segment.Length > 1:
				return false
			case direction == c.toServer:
				if segment.Flags&packet.ACK != 0 && isComplete(segment.Acknowledgement) {
					return false
				}
			case segment.Length > 0 && flow.Subtract(segment.GetEnd(), final.GetEnd()) > 0:
				final, hasProbed = segment, false
				if !response.hasEnd || isComplete(final.GetEnd()) || flow.Subtract(final.GetEnd(), s.base)-response.start > maxAwaitedBodySize {
					return false
				}
			case segment.Time > final.Time && segment.Time < final.Time+maxAnyProbeDelay:
				hasProbed = true
			}
		}
		if last >= timeline.CountTiles(maxOutage) || c.lacksWholeTile(last) {
			return false
		}
	}
	isBlocked, isKnown := c.isWindowFull(final.GetEnd(), last-1, c.getSpan(last).Start-minStallDuration)
	if !isKnown {
		isBlocked = hasProbed && flow.Subtract(final.GetEnd(), s.base)-response.start >= minReceiveBufferSize
	}
	return !isBlocked && c.hangsAt(toClient, final.GetEnd(), last-1)
}

// hasNothingToSend reports whether the server's send buffer was empty from its segment final until callerEnd. A sender that a
// full window blocks probes it. BSD does so only after 5 s, but sets PSH only on the last byte of its buffer.
func (c *httpConnection) hasNothingToSend(final *flow.Segment, callerEnd locatedSegment) bool {
	_, hasProbed := c.findSegment(c.toServer.Reverse(), 0, callerEnd.offset, func(s *flow.Segment) bool {
		return final.Time < s.Time && s.Time < callerEnd.Time
	})
	return final.Flags&packet.PSH != 0 && !hasProbed && callerEnd.Time-final.Time >= maxFirstProbeDelay
}
