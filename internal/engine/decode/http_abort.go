package decode

import (
	"bytes"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// addAborts adds a connection failure for each request that is open when the server closes the connection.
// The streams hold the tiles at the offsets first to last.
func (c *httpConnection) addAborts(first, last int) {
	open := c.listOpenRequests()
	c.isIdle = len(open) == 0 && (len(c.requests) > 0 || c.isOpened && len(c.requestStream.pieces) == 0)
	if len(open) == 0 || c.callee == deployment.UnknownComponent {
		return
	}
	closing, found := c.findFirstClose(c.toServer.Reverse(), first, last)
	for i := 0; i < len(open) && found; i++ {
		// The response may be among bytes that the tap lacks.
		accounted := c.requestStream.getAcknowledged(open[i].start, c.responseStream)
		if len(c.responses) > 0 {
			accounted = max(accounted, c.responses[len(c.responses)-1].end)
		}
		if closing.follows(c.responseStream.getSequence(accounted)) {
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

// findIncompleteExchange returns the request of the last response if that reports success, starts in the
// current tile and needs more bytes than its stream holds. Otherwise it returns nil.
func (c *httpConnection) findIncompleteExchange() (request *httpMessage) {
	const firstErrorStatus = 400
	if len(c.responses) == 0 || c.callee == deployment.UnknownComponent || c.isAlone {
		return nil
	}
	index := len(c.responses) - 1
	response, request := &c.responses[index], c.slots[c.slotOfResponse[index]].request
	if request == nil || string(request.method) == "HEAD" || response.isInterim() || response.status >= firstErrorStatus {
		return nil
	}
	if _, isCurrent := c.describeHead(c.responseStream, response); !isCurrent || !response.exceedsStream(c.responseStream) {
		return nil
	}
	return request
}

// maxAwaitedBodySize is the number of bytes of a response up to which its end is awaited, since they are reassembled.
const maxAwaitedBodySize = 1 << 28

// findBodyEnd returns the offset of the first tile after last that can show whether an incomplete response of the
// current tile is completed or cut. It searches up to Decoder.MaxReplyDelay.
func (c *httpConnection) findBodyEnd(last int) (offset int, found bool) {
	toClient := c.toServer.Reverse()
	if c.findIncompleteExchange() == nil {
		return 0, false
	}
	if _, isClosed := c.findSegment(toClient, 0, last, (*Segment).isClosing); isClosed {
		return 0, false
	}
	response, base := &c.responses[len(c.responses)-1], c.responseStream.base
	isReceived := func(s *Segment) bool { return response.hasEnd && s.Acknowledges(base+uint32(response.end)) }
	if _, hasArrived := c.findSegment(c.toServer, 0, last, isReceived); hasArrived || response.isEventStream() {
		return 0, false
	}
	isPastLimit := func(s Segment) bool { return Subtract(s.GetEnd(), base)-response.start > maxAwaitedBodySize }
	for offset = last + 1; offset <= timeline.CountTiles(c.MaxReplyDelay) && !c.lacksWholeTile(offset); offset++ {
		connection := c.getConnection(offset)
		if slices.ContainsFunc(connection.Segments[toClient], isPastLimit) {
			break
		}
		for direction, segment := range connection.iterateSegments() {
			if direction == toClient && (segment.isClosing() || response.mayEndWith(connection, segment, base)) {
				return offset, true
			}
			if direction == c.toServer && segment.isClosing() {
				return 0, false // the caller ended the exchange
			}
			if direction == c.toServer && (segment.Length > 0 || isReceived(segment)) {
				return offset, true
			}
		}
	}
	return 0, false
}

// isEventStream reports whether m starts server-sent events. Its body has no end that would be a success.
func (m *httpMessage) isEventStream() bool {
	mediaType, _ := m.findHeader("Content-Type")
	mediaType, _, _ = bytes.Cut(mediaType, []byte(";"))
	return bytes.EqualFold(bytes.TrimSpace(mediaType), []byte("text/event-stream"))
}

// mayEndWith reports whether segment, of connection, can hold the last byte of m, whose stream starts at base.
func (m *httpMessage) mayEndWith(connection *Connection, segment *Segment, base uint32) bool {
	const lastChunk = "0\r\n\r\n"
	if m.hasEnd {
		return Subtract(segment.GetEnd(), base) >= m.end
	}
	payload := connection.GetPayload(segment)
	return segment.Length > 0 && (!segment.isWhole() || len(payload) < len(lastChunk) || bytes.HasSuffix(payload, []byte(lastChunk)))
}

// addCutResponse adds a connection failure in place of the last response, whose header has the arrival when, if
// the server closed the connection within it. The streams reach to the tile at offset last.
func (c *httpConnection) addCutResponse(when arrival, last int) (isCut bool) {
	request := c.findIncompleteExchange()
	if request == nil {
		return false
	}
	s := c.responseStream
	closing, isClosed := c.findFirstClose(c.toServer.Reverse(), 0, last)
	if !isClosed || Subtract(closing.GetEnd(), s.base) > s.pieces[len(s.pieces)-1].end {
		return false
	}
	if closing.offset == 0 { // the event must lie in this tile
		when = closing.getArrival()
	}
	c.abortRequest(request, when)
	return true
}
