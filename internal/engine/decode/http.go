package decode

import (
	"math"
	"slices"
	"time"
	"unicode"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// UnpairedCallID is the CallID of an HTTP response whose request was not captured. Any other HTTP message
// has the client's port and the sequence number of the request.
const UnpairedCallID = math.MaxUint64

const (
	// maxRequestHeadDuration is how long a client may take to send the header of a request.
	maxRequestHeadDuration = int64(16 * time.Second)
	// maxBodyDuration is how far back the header of a body is searched. Later bytes count as undecoded.
	maxBodyDuration = int64(4 * time.Second)
)

// httpCodec decodes HTTP/1.0 and HTTP/1.1.
type httpCodec struct{ *protocol.Protocol }

// httpConnection is the state of httpCodec for one connection in one tile.
type httpConnection struct {
	*connectionDecoder
	*httpExchanges
	protocol        *protocol.Protocol
	toServer        Direction
	caller, callee  deployment.ComponentIndex
	isServerClosing bool // in the current tile, and before the client
	isOpened        bool // the streams start with the SYN in opening
	opening         locatedSegment
}

func (h httpCodec) decodeConnection(decoder *connectionDecoder) {
	c := httpConnection{connectionDecoder: decoder, httpExchanges: &decoder.exchanges, protocol: h.Protocol}
	first, hasPayload := -1, false
	for direction := range directionCount {
		if lowest, _, found := c.current.findLowestSequence(direction); found {
			offset, _ := c.findFirstTransmission(direction, lowest)
			first, hasPayload = min(first, offset), true
		}
	}
	c.findRoles()
	c.isServerClosing = c.site != nil && !c.isAlone && c.isClosedFirst(c.toServer.Reverse())
	if !hasPayload && !c.isServerClosing {
		c.isSelfContained = true
		return
	}
	last := 0
	for {
		c.assembleMessages(first, last)
		if c.needsEarlierTiles(first) {
			first = max(2*first, -timeline.CountTiles(max(c.MaxReplyDelay, maxAbortDelay)))
		} else if c.needsLaterTile(last) {
			last++
		} else if end, found := c.findBodyEnd(last); found {
			last = end
		} else {
			break
		}
	}
	c.addRequests()
	c.addResponses(last)
	c.isSelfContained = !c.hasReadOtherSegments()
	if c.site != nil && !c.isAlone {
		c.addAborts(first, last)
	}
}

// findRoles finds the server, the component that listens there, and the one that can have called it.
func (c *httpConnection) findRoles() {
	c.toServer = Inbound
	c.caller = deployment.UnknownComponent
	c.callee = deployment.UnknownComponent
	local, remote := c.current.Flow.Source.Port(), c.current.Flow.Destination.Port()
	if ports := c.protocol.PortRanges; ports.Contains(remote) && (!ports.Contains(local) || remote < local) {
		c.toServer = Outbound
	}
	if c.site == nil {
		return
	}
	clientHost, serverHost := c.getHosts(c.toServer)
	c.callee = c.site.FindListener(serverHost, c.flows[c.toServer].Destination.Port())
	if c.callee != deployment.UnknownComponent {
		c.caller = c.site.FindSoleCaller(clientHost, c.callee)
	}
}

// assembleMessages frames and pairs the messages of the tiles at the offsets first to last.
func (c *httpConnection) assembleMessages(first, last int) {
	toClient := c.toServer.Reverse()
	requestStream := c.assembleStream(c.toServer, c.findBase(c.toServer), first, last)
	c.frameStreams(requestStream, c.assembleStream(toClient, c.findBase(toClient), first, last))
	c.opening, c.isOpened = c.findSegment(c.toServer, first, 0, (*Segment).isOpening)
	for direction := range directionCount {
		c.extents[direction] = c.extents[direction][:0]
		for _, message := range c.getMessages(direction) {
			c.extents[direction] = append(c.extents[direction], message.extent)
		}
	}
}

func (c *httpConnection) getMessages(direction Direction) []httpMessage {
	if direction == c.toServer {
		return c.requests
	}
	return c.responses
}

// needsEarlierTiles reports whether the tiles before offset first can hold the request of a response of
// the current tile, the header of a body that reaches into it, or a request that its close aborts.
func (c *httpConnection) needsEarlierTiles(first int) bool {
	for offset := first; offset <= 0; offset++ {
		if c.isOpened || len(c.listMissing(offset)) > 0 {
			return false
		}
	}
	if len(c.requestStream.pieces)+len(c.responseStream.pieces) == 0 {
		return -first < timeline.CountTiles(maxAbortDelay)
	}
	for direction := range directionCount {
		s, extents := &c.streams[direction], c.extents[direction]
		current := slices.IndexFunc(s.pieces, func(p piece) bool { return c.span.Contains(p.segment.Time) })
		if current >= 0 && (len(extents) == 0 || extents[0].start > s.pieces[current].start) &&
			-first < timeline.CountTiles(maxBodyDuration) {
			return true
		}
	}
	for i := range c.responses {
		_, isCurrent := c.describeHead(c.responseStream, &c.responses[i])
		if isCurrent && !c.responses[i].isInterim() && c.slotOfResponse[i] == 0 {
			return -first < timeline.CountTiles(c.MaxReplyDelay)
		}
	}
	return false
}

// needsLaterTile reports whether the tile after offset last can complete a header of the current tile.
func (c *httpConnection) needsLaterTile(last int) bool {
	for direction := range directionCount {
		s := &c.streams[direction]
		messages := c.getMessages(direction)
		if len(s.pieces) == 0 {
			continue
		}
		final := s.pieces[len(s.pieces)-1]
		if last == 0 && s.pieces[0].runEnd < final.end {
			return true
		}
		unframed := s.pieces[0].start
		if len(messages) > 0 {
			message := &messages[len(messages)-1]
			unframed = message.end
			if !message.hasEnd && message.end == message.headEnd {
				unframed = message.start
			}
		}
		limit := maxLookahead
		if head := s.getBytes(unframed); direction == c.toServer && len(head) > 0 && unicode.IsUpper(rune(head[0])) {
			limit = maxRequestHeadDuration
		}
		if unframed < final.end && c.span.Contains(s.pieces[s.findPiece(unframed)].segment.Time) && last < timeline.CountTiles(limit) {
			return true
		}
	}
	return false
}

// describeHead returns the arrival of the header of message, and whether it starts in the current tile.
// The body is ignored, since a receiver may act before it.
func (c *httpConnection) describeHead(s *stream, message *httpMessage) (when arrival, isCurrent bool) {
	when = s.describeExtent(extent{message.start, message.headEnd})
	return when, c.span.Contains(when.first)
}

func (c *httpConnection) addRequests() {
	for i := range c.requests {
		request := &c.requests[i]
		if when, isCurrent := c.describeHead(c.requestStream, request); isCurrent {
			c.tap.countUnit("HTTP requests")
			described := c.matcher.MatchRequest(c.protocol, request.method, string(request.target))
			c.addMessage(request, request, described, c.matcher.Fields, when)
		}
	}
	c.countUndecoded(c.toServer)
}

// addResponses adds those of the current tile. The streams reach to the tile at offset last.
func (c *httpConnection) addResponses(last int) {
	for i := range c.responses {
		response := &c.responses[i]
		when, isCurrent := c.describeHead(c.responseStream, response)
		if !isCurrent {
			continue
		}
		c.tap.countUnit("HTTP responses")
		request := c.slots[c.slotOfResponse[i]].request
		if response.isInterim() || request == nil && !c.mayAnswerLostRequest(response) {
			continue
		}
		if i+1 < len(c.responses) || !c.addCutResponse(when, last) {
			c.addMessage(response, request, c.protocol.MatchStatus(response.status), nil, when)
		}
	}
	c.countUndecoded(c.toServer.Reverse())
}

// mayAnswerLostRequest reports whether the tap may lack the request of response. Otherwise the server has
// timed out an idle connection, or rejected bytes that are no request.
func (c *httpConnection) mayAnswerLostRequest(response *httpMessage) bool {
	if response.status == statusRequestTimeout {
		return false
	}
	if !c.isOpened || len(c.requests) > 0 {
		return true
	}
	start := Subtract(c.opening.Sequence, c.requestStream.base)
	// The acknowledgement may include a FIN.
	return c.responseStream.getAcknowledged(response.start, c.requestStream) > start+len(c.requestStream.getBytes(start))+1
}

func (c *httpConnection) getCallID(request *httpMessage) uint64 {
	return uint64(c.flows[c.toServer].Source.Port())<<32 | uint64(c.requestStream.getSequence(request.start))
}

// addMessage adds request or a response to it. request and described are nil if they are unknown.
func (c *httpConnection) addMessage(message, request *httpMessage, described *protocol.Message, texts []protocol.FieldText, when arrival) {
	if c.site != nil && c.callee == deployment.UnknownComponent {
		c.tap.UnknownComponentCount++
		return
	}
	direction := c.toServer
	kind := wire.KindCall
	from := c.caller
	to := c.callee
	if message != request {
		direction = direction.Reverse()
		kind = wire.KindReply
		from, to = to, from
	}
	event := c.addEvent(direction, uint64(c.streams[direction].getSequence(message.start)),
		min(message.end-message.start, math.MaxInt32), when)
	event.Kind = kind
	event.From = from
	event.To = to
	event.CallID = UnpairedCallID
	if request != nil {
		event.CallID = c.getCallID(request)
	}
	if described == nil {
		c.tap.UnknownTypeCount++
		return
	}
	if event.Origin == wire.Lost {
		return
	}
	values := c.allocateValues(len(c.types[described.Type].Fields))
	for _, text := range texts {
		values[text.Index] = newTextValue(text.Text)
	}
	for i := range described.Fields {
		if field := &described.Fields[i]; field.Header != "" {
			if text, found := message.findHeader(field.Header); found {
				values[field.Index] = newTextValue(string(text))
			}
		}
	}
	event.Type, event.Fields = described.Type, values
	event.Failure = c.types[described.Type].IsFailure(values)
}
