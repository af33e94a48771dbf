package decode

import (
	"fmt"
	"math"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// UnpairedCallID is the CallID of an HTTP response whose request was not captured. Any other HTTP message
// has the client's port and the sequence number of the request.
const UnpairedCallID = math.MaxUint64

// httpCodec decodes HTTP/1.0 and HTTP/1.1.
type httpCodec struct{ *protocol.Protocol }

// httpConnection is the state of httpCodec for one connection in one tile.
type httpConnection struct {
	*connectionDecoder
	*httpExchanges
	protocol        *protocol.Protocol
	toServer        flow.Direction
	caller, callee  deployment.ComponentIndex
	isServerClosing bool // in the current tile, and before the client
	isOpened        bool // the streams start with the SYN in opening
	opening         locatedSegment
	oldestCallTime  int64       // of a request that the current tile may end
	survey          *turnSurvey // of the final window, or nil until it is needed
}

func (h httpCodec) decodeConnection(decoder *connectionDecoder) {
	c := httpConnection{connectionDecoder: decoder, httpExchanges: &decoder.exchanges, protocol: h.Protocol}
	first, hasPayload := -1, false
	for direction := range flow.DirectionCount {
		if lowest, _, found := c.current.FindLowestSequence(direction); found {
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
	c.oldestCallTime = c.getSpan(min(first, -timeline.CountTiles(c.getMaxCallAge()))).Start
	window := c.assembleWindow(first)
	c.addRequests()
	c.addResponses(window)
	c.isSelfContained = !c.hasReadOtherSegments()
	if c.site != nil && !c.isAlone {
		c.addAborts(window)
	}
}

// findRoles finds the server, the component that listens there, and the one that can have called it.
func (c *httpConnection) findRoles() {
	c.toServer = flow.Inbound
	c.caller = deployment.UnknownComponent
	c.callee = deployment.UnknownComponent
	local, remote := c.current.Flow.Source.Port(), c.current.Flow.Destination.Port()
	ports := c.protocol.PortRanges
	if ports.Contains(remote) && (!ports.Contains(local) || remote < local) {
		c.toServer = flow.Outbound
	}
	// The kernel may have given the client a port of the protocol, even one that a component of its host lists.
	if ports.Contains(local) && ports.Contains(remote) {
		if c.site == nil || c.hasListener(flow.Inbound) == c.hasListener(flow.Outbound) {
			c.findRolesInPackets()
		} else if !c.hasListener(c.toServer) {
			c.toServer = c.toServer.Reverse()
		}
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

// findRolesInPackets sets c.toServer by the first SYN or start line of the latest tile that has one.
func (c *httpConnection) findRolesInPackets() {
	c.isSearching = true
	defer func() { c.isSearching = false }()
	for offset := 0; offset >= -c.getHistoryTileCount() && !c.lacksWholeTile(offset); offset-- {
		connection := c.getConnection(offset)
		for direction, segment := range connection.IterateSegments() {
			switch payload := connection.GetPayload(segment); {
			case segment.IsOpening() || new(httpMessage).parseStartLine(payload, true) > 0:
				c.toServer = direction
			case segment.Flags&packet.SYN != 0 || new(httpMessage).parseStartLine(payload, false) > 0:
				c.toServer = direction.Reverse()
			default:
				continue
			}
			if offset < 0 && !c.isAlone {
				c.addContextFlow()
			}
			return
		}
	}
}

// hasListener reports whether the deployment has a component that listens at the destination of direction.
func (c *httpConnection) hasListener(direction flow.Direction) bool {
	_, host := c.getHosts(direction)
	return c.site.MayRunOn(c.site.FindListener(host, c.flows[direction].Destination.Port()), host)
}

// assembleMessages frames and pairs the messages of the tiles in window.
func (c *httpConnection) assembleMessages(window httpWindow) {
	toClient := c.toServer.Reverse()
	requestStream := c.assembleStream(c.toServer, c.findBase(c.toServer), window.first, window.last)
	responseStream := c.assembleStream(toClient, c.findBase(toClient), window.first, window.last)
	c.opening, c.isOpened = c.findSegment(c.toServer, window.first, 0, (*flow.Segment).IsOpening)
	options := framingOptions{mayStartInBody: window.isCutOff}
	options.firstResponseTime = min(c.getSpan(window.first).Start+maxBodyDuration, c.span.Start)
	c.frameStreams(requestStream, responseStream, options)
	if c.isOpened {
		c.pairEarlyResponse(flow.Subtract(c.opening.Sequence, requestStream.base))
	}
	for direction := range flow.DirectionCount {
		c.extents[direction] = c.extents[direction][:0]
		for _, message := range c.getMessages(direction) {
			c.extents[direction] = append(c.extents[direction], message.extent)
		}
	}
}

func (c *httpConnection) getMessages(direction flow.Direction) []httpMessage {
	if direction == c.toServer {
		return c.requests
	}
	return c.responses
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

// addResponses adds those of the current tile.
func (c *httpConnection) addResponses(window httpWindow) {
	for i := range c.responses {
		response := &c.responses[i]
		when, isCurrent := c.describeResponse(i)
		if !isCurrent {
			continue
		}
		c.tap.countUnit("HTTP responses")
		request := c.slots[c.slotOfResponse[i]].request
		if response.isInterim() || request == nil && !c.mayAnswerLostRequest(response) {
			continue
		}
		if request != nil && c.isOutdated(request) {
			request = nil
		}
		if i+1 < len(c.responses) || request == nil || !c.addCutResponse(when, window) {
			described, count := c.protocol.MatchStatus(response.status), len(c.events)
			c.addMessage(response, request, described, nil, when)
			if request != nil && len(c.events) > count {
				c.events[count].IsCallAmbiguous = c.mayBeShifted(i, described)
			}
		} else {
			c.addContextFlow()
		}
	}
	c.countUndecoded(c.toServer.Reverse())
	c.diagnoseResponses()
}

// describeResponse is describeHead for the response at index. One that has crossed its request follows it.
func (c *httpConnection) describeResponse(index int) (when arrival, isCurrent bool) {
	when, _ = c.describeHead(c.responseStream, &c.responses[index])
	if c.responses[index].isEarly {
		sent, _ := c.describeHead(c.requestStream, c.slots[c.slotOfResponse[index]].request)
		when.delayPast(sent.first)
	}
	return when, c.span.Contains(when.first)
}

// isOutdated reports whether request is too old for a reply in the current tile.
func (c *httpConnection) isOutdated(request *httpMessage) bool {
	return c.requestStream.getSegment(request.start).Time < c.oldestCallTime
}

// diagnoseResponses adds a cause if the server answers an open request, in the current tile, with a line that is no
// status line. The call would otherwise pass for unanswered.
func (c *httpConnection) diagnoseResponses() {
	open := c.listOpenRequests()
	if len(open) == 0 || c.callee == deployment.UnknownComponent || c.isAlone {
		return
	}
	s, position := c.responseStream, c.requestStream.getAcknowledged(open[0].start, c.responseStream)
	if count := len(c.responses); count > 0 && !c.responses[count-1].hasEnd {
		return
	} else if count > 0 {
		position = c.responses[count-1].end
	} else if !c.isOpened {
		return
	}
	if _, size := cutLine(s.getBytes(position)); size > 0 && c.span.Contains(s.getSegment(position).Time) &&
		(c.isOpened || c.surveyTurns().hasTurn) {
		c.tap.Causes = normalizeCauses(append(c.tap.Causes, fmt.Sprintf(
			"a response on the ports of protocol %q has no valid HTTP/1 status line; see kilntrace capture inspect", c.protocol.Name)))
	}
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
	start := flow.Subtract(c.opening.Sequence, c.requestStream.base)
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
	if direction == flow.Inbound {
		event.BodyDelay = c.measureBodyDelay(&c.streams[direction], message, when.readable)
	}
	event.CallID = UnpairedCallID
	if request != nil {
		event.CallID = c.getCallID(request)
	}
	if described == nil {
		c.tap.UnknownTypeCount++
		return
	}
	event.Type, event.Fields = described.Type, c.readValues(message, described, texts)
	event.Failure = c.types[described.Type].IsFailure(event.Fields)
	clearLostContent(event)
}

// readValues returns the fields of message, which matches described. texts are those of its start line.
func (c *httpConnection) readValues(message *httpMessage, described *protocol.Message, texts []protocol.FieldText) []wire.Value {
	values := c.allocateValues(len(c.types[described.Type].Fields))
	for _, text := range texts {
		values[text.Index] = wire.NewTextValue(text.Text)
	}
	for i := range described.Fields {
		if field := &described.Fields[i]; field.Header != "" {
			if text, found := message.findHeader(field.Header); found {
				values[field.Index] = wire.NewTextValue(string(text))
			}
		}
	}
	return values
}
