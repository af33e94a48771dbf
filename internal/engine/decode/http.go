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
	"kilntrace/internal/packets/packet"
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
	protocol       *protocol.Protocol
	toServer       Direction
	caller, callee deployment.ComponentIndex
}

func (h httpCodec) decodeConnection(decoder *connectionDecoder) {
	c := httpConnection{connectionDecoder: decoder, protocol: h.Protocol}
	first, hasPayload := -1, false
	for direction := range directionCount {
		if lowest, _, found := findLowestSequence(c.getSegments(0, direction)); found {
			first, hasPayload = min(first, c.findFirstTransmission(direction, lowest)), true
		}
	}
	if !hasPayload {
		return
	}
	c.findRoles()
	for last := 0; ; {
		c.assembleMessages(first, last)
		if c.needsEarlierTiles(first) {
			first *= 2
		} else if c.needsLaterTile(last) {
			last++
		} else {
			break
		}
	}
	c.addRequests()
	c.addResponses()
}

// findRoles finds the server, the component that listens there, and the one that can have called it.
func (c *httpConnection) findRoles() {
	c.toServer, c.caller, c.callee = Inbound, deployment.UnknownComponent, deployment.UnknownComponent
	local, remote := c.current.Flow.Source.Port(), c.current.Flow.Destination.Port()
	if ports := c.protocol.PortRanges; ports.Contains(remote) && (!ports.Contains(local) || remote < local) {
		c.toServer = Outbound
	}
	if c.site == nil {
		return
	}
	clientHost, serverHost := c.getHosts(c.toServer)
	for _, component := range c.site.ListHostComponents(serverHost) {
		if slices.Contains(c.site.Components[component].Ports, c.current.GetFlow(c.toServer).Destination.Port()) {
			c.callee, c.caller = component, c.site.FindSoleCaller(clientHost, component)
		}
	}
}

// assembleMessages frames and pairs the messages of the tiles at the offsets first to last.
func (c *httpConnection) assembleMessages(first, last int) {
	var bases [2]uint32
	for direction := range directionCount {
		if segments := c.getSegments(0, direction); len(segments) > 0 {
			bases[direction] = segments[0].Sequence
		} else {
			bases[direction] = c.getSegments(0, direction.Reverse())[0].Acknowledgement
		}
	}
	toClient := c.toServer.Reverse()
	c.httpExchanges = newHTTPExchanges(c.assembleStream(c.toServer, bases[c.toServer], first, last), c.assembleStream(toClient, bases[toClient], first, last))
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
// the current tile, or the header of a body that reaches into it.
func (c *httpConnection) needsEarlierTiles(first int) bool {
	for offset := first; offset <= 0; offset++ {
		missing := c.read(c.tile + timeline.Tile(offset)).Missing
		if len(missing) > 0 || slices.ContainsFunc(c.getSegments(offset, c.toServer), func(s Segment) bool { return s.Flags&packet.SYN != 0 }) {
			return false
		}
	}
	for direction := range directionCount {
		s, extents := &c.streams[direction], c.extents[direction]
		current := slices.IndexFunc(s.pieces, func(p piece) bool { return c.span.Contains(p.segment.Time) })
		if current >= 0 && (len(extents) == 0 || extents[0].start > s.pieces[current].start) && -first < timeline.CountTiles(maxBodyDuration) {
			return true
		}
	}
	for i := range c.responses {
		if _, isCurrent := c.describeHead(c.responseStream, &c.responses[i]); isCurrent && !c.responses[i].isInterim() && c.slotOfResponse[i] == 0 {
			return -first < timeline.CountTiles(c.MaxReplyDelay)
		}
	}
	return false
}

// needsLaterTile reports whether the tile after offset last can complete a header of the current tile.
func (c *httpConnection) needsLaterTile(last int) bool {
	for direction := range directionCount {
		s, messages := &c.streams[direction], c.getMessages(direction)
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
			if unframed = message.end; !message.hasEnd && message.end == message.headEnd {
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
// The body plays no part, since a receiver may act before it.
func (c *httpConnection) describeHead(s *stream, message *httpMessage) (when arrival, isCurrent bool) {
	when = s.describeExtent(extent{message.start, message.headEnd})
	return when, c.span.Contains(when.first)
}

func (c *httpConnection) addRequests() {
	for i := range c.requests {
		request := &c.requests[i]
		if when, isCurrent := c.describeHead(c.requestStream, request); isCurrent {
			c.tap.countUnit("HTTP requests")
			described, texts := c.protocol.MatchRequest(string(request.method), string(request.target))
			c.addMessage(request, request, described, texts, when)
		}
	}
	c.countUndecoded(c.toServer)
}

func (c *httpConnection) addResponses() {
	for i := range c.responses {
		response := &c.responses[i]
		if when, isCurrent := c.describeHead(c.responseStream, response); isCurrent {
			if c.tap.countUnit("HTTP responses"); !response.isInterim() {
				c.addMessage(response, c.slots[c.slotOfResponse[i]].request, c.protocol.MatchStatus(response.status), nil, when)
			}
		}
	}
	c.countUndecoded(c.toServer.Reverse())
}

// addMessage adds request or a response to it. request and described are nil if they are unknown.
func (c *httpConnection) addMessage(message, request *httpMessage, described *protocol.Message, texts map[string]string, when arrival) {
	if c.site != nil && c.callee == deployment.UnknownComponent {
		c.tap.UnknownComponentCount++
		return
	}
	direction, kind, from, to := c.toServer, wire.KindCall, c.caller, c.callee
	if message != request {
		direction, kind, from, to = direction.Reverse(), wire.KindReply, to, from
	}
	event := c.addEvent(direction, uint64(c.streams[direction].getSequence(message.start)), min(message.end-message.start, math.MaxInt32), when)
	event.Kind, event.From, event.To, event.CallID = kind, from, to, UnpairedCallID
	if request != nil {
		event.CallID = uint64(c.current.GetFlow(c.toServer).Source.Port())<<32 | uint64(c.requestStream.getSequence(request.start))
	}
	if described == nil {
		c.tap.UnknownTypeCount++
		return
	}
	values := c.allocateFields(described)
	for _, field := range described.Fields {
		if text, found := texts[field.Name]; found {
			values[field.Index] = newTextValue(text)
		} else if text, found := message.findHeader(field.Header); found && field.Header != "" {
			values[field.Index] = newTextValue(string(text))
		}
	}
	c.setType(event, described, values)
}
