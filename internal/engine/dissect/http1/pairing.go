package http1

import (
	"math"
	"slices"
	"sort"

	"kilntrace/internal/engine/dissect"
)

// requestSlot is a request, or a range of the stream that holds an unknown number of requests.
type requestSlot struct {
	start      int
	request    int  // index into the requests, or noRequest for a range
	mayBeEmpty bool // the range may hold only the rest of the request before it
}

const noRequest = -1

// pairing frames both directions, and gives each final response the latest slot that it can answer. Counting from the start of
// the connection would fail after a hole and in a capture that starts mid-stream. These bounds hold
// anywhere, and are tight around every moment at which no request is outstanding:
//
//   - a response answers a request that its segment acknowledges;
//   - it answers an earlier request than the next response does;
//   - if no response is missing before it, it answers at most the request after that of the previous one;
//   - it answers at most the first request that acknowledges everything before it.
type pairing struct {
	requests, responses framer
	slots               []requestSlot // slots[0] stands for everything before the first request
	bounds              forwardBounds // of the next response to be framed
}

// forwardBounds holds the bounds that follow from the earlier responses, as indexes into the slots.
type forwardBounds struct{ acknowledging, limit int }

// consumeStreams frames the new input. The requests come first, since the body of a response depends on its request.
func (p *pairing) consumeStreams() {
	for !p.isTunnel() {
		request := p.requests.readMessage()
		if request == nil {
			break
		}
		if request.isWhole {
			p.requests.startBody(request)
		}
	}
	p.listSlots()
	for response := p.responses.readMessage(); response != nil; response = p.responses.readMessage() {
		p.boundResponse(&p.bounds, response, p.findAcknowledgedSlot(response))
		if response.isWhole {
			p.startResponseBody(response)
		}
	}
	p.pairResponses()
}

func (p *pairing) isTunnel() bool {
	last := p.responses.getLast()
	return last != nil && last.phase == inTunnel
}

// getRequest returns the request of response, or nil if it is unknown.
func (p *pairing) getRequest(response *message) *message {
	if index := p.slots[response.slot].request; index != noRequest {
		return &p.requests.messages[index]
	}
	return nil
}

func (p *pairing) startResponseBody(response *message) {
	request, method := p.getRequest(response), ""
	if request != nil {
		method = string(request.method)
	}
	switch status := response.status; {
	case status == statusSwitchingProtocols || status/100 == 2 && method == "CONNECT":
		p.startTunnel(request, response)
	case response.isInformational() || status == statusNoContent || status == statusNotModified || method == "HEAD" ||
		p.mayAnswerHEAD(request, response):
		response.phase = complete
	default:
		p.responses.startBody(response)
	}
}

// startTunnel removes what was framed after request, which may be nil, since that is of another protocol.
func (p *pairing) startTunnel(request, response *message) {
	response.phase = inTunnel
	lastStart, requests := response.received-1, &p.requests.messages
	if request != nil {
		lastStart = request.Start
	}
	*requests = (*requests)[:sort.Search(len(*requests), func(i int) bool { return (*requests)[i].Start > lastStart })]
	p.listSlots()
}

// mayAnswerHEAD reports whether response, which seems to answer the pipelined request, has no body since it may answer a
// HEAD instead: a missed message shifts the pairing, and a status line follows its header. request is nil if it is unknown.
func (p *pairing) mayAnswerHEAD(request, response *message) bool {
	if request != nil && request.received >= response.Start ||
		!startsMessage(peekLine(p.responses.stream, response.getHeadEnd()), false) {
		return false
	}
	s := p.requests.stream
	return len(s.Ranges) > 0 && s.FindHole(s.Ranges[0].Start) < s.GetEnd() ||
		request != nil && slices.ContainsFunc(p.requests.messages, func(other message) bool { return string(other.method) == "HEAD" })
}

func (p *pairing) listSlots() {
	p.slots = append(p.slots[:0], requestSlot{start: dissect.MinPosition, request: noRequest})
	for i := range p.requests.messages {
		request := &p.requests.messages[i]
		p.slots = append(p.slots, requestSlot{start: request.Start, request: i})
		// A FIN or an empty line after a request is too short to be another one. The bytes that hold the unknown end of a
		// request can hold others too.
		if next := request.End + len("\r\n"); request == p.requests.getLast() ||
			p.requests.messages[i+1].Start > next && !p.requests.messages[i+1].followsPrevious {
			p.slots = append(p.slots, requestSlot{start: next, request: noRequest, mayBeEmpty: !request.hasEnd()})
		}
	}
}

// pairResponses sets the slot of each response from all bounds.
func (p *pairing) pairResponses() {
	responses := p.responses.messages
	for i := range responses {
		responses[i].isUnsolicited, responses[i].isEarly = false, false
	}
	earlyRequest := p.classifyLastResponse()
	limit := len(p.slots)
	for i := len(responses) - 1; i >= 0; i-- {
		if responses[i].slot = 0; !responses[i].isInterim() {
			limit = min(limit, p.findAcknowledgedSlot(&responses[i]))
			if responses[i].slot = limit; p.slots[limit].request != noRequest {
				limit--
			}
		}
	}
	var bounds forwardBounds
	for i := range responses {
		p.boundResponse(&bounds, &responses[i], responses[i].slot)
	}
	p.markUncountedResponses()
	if last := p.responses.getLast(); earlyRequest != noRequest {
		last.isUnsolicited, last.isEarly = false, true
		last.slot = slices.IndexFunc(p.slots, func(slot requestSlot) bool { return slot.request == earlyRequest })
	}
}

// markUncountedResponses sets mayAnswerEarlierSlot. No bound limits the responses in a hole from below, other than to one. The
// doubt ends at the first request that was sent after all earlier responses.
func (p *pairing) markUncountedResponses() {
	var previous *message
	for i := range p.responses.messages {
		response := &p.responses.messages[i]
		if response.isInterim() {
			continue
		}
		request := p.getRequest(response)
		response.mayAnswerEarlierSlot = previous != nil && request != nil && request.received < response.Start &&
			(previous.mayAnswerEarlierSlot || !response.followsPrevious && response.slot > previous.slot+2)
		previous = response
	}
}

// findAcknowledgedSlot returns the last slot whose start response acknowledges.
func (p *pairing) findAcknowledgedSlot(response *message) int {
	received := response.received
	return sort.Search(len(p.slots), func(slot int) bool { return p.slots[slot].start >= received }) - 1
}

// boundResponse gives response the latest slot up to maxSlot that bounds allow, and updates them.
func (p *pairing) boundResponse(bounds *forwardBounds, response *message, maxSlot int) {
	if !response.followsPrevious {
		bounds.limit = math.MaxInt
	}
	if p.isFirstRequestMissed() && response.Start == p.responses.start {
		bounds.limit = 0
	}
	for ; bounds.acknowledging < len(p.slots)-1; bounds.acknowledging++ { // the last slot is a range
		if index := p.slots[bounds.acknowledging].request; index != noRequest && p.requests.messages[index].received >= response.Start {
			bounds.limit = min(bounds.limit, bounds.acknowledging)
			break
		}
	}
	if response.slot = min(maxSlot, bounds.limit); !response.isInterim() {
		if bounds.limit = response.slot + 1; bounds.limit < len(p.slots) && p.slots[bounds.limit].mayBeEmpty {
			bounds.limit++
		}
	}
}

// isFirstRequestMissed reports whether the tap has the SYN, and lacks the bytes that follow it. slots[0] then holds a request.
func (p *pairing) isFirstRequestMissed() bool {
	requests := &p.requests
	return requests.isOpened && requests.start != dissect.MinPosition && len(requests.messages) > 0 &&
		requests.messages[0].Start > requests.start+len("\r\n") && requests.stream.FindHole(requests.start) == requests.start
}

// classifyLastResponse marks a last response that the server sent while no request was open, as when it times out an idle
// connection or refuses a new one. The client reads the latter as the response to its next request, whose index is the result.
func (p *pairing) classifyLastResponse() (earlyRequest int) {
	requests, responses, last := p.requests.messages, p.responses.messages, p.responses.getLast()
	if last == nil || last.isInterim() {
		return noRequest
	}
	if last.status == statusRequestTimeout {
		if len(responses) > 1 {
			previous := &responses[len(responses)-2]
			last.isUnsolicited = !previous.isInterim() && (len(requests) == 0 || p.requests.getLast().Start < previous.received)
		}
		return noRequest
	}
	next, end := 0, p.requests.start
	for i := 0; i < len(responses)-1 && p.requests.isOpened; i++ {
		if responses[i].isInterim() {
			continue
		}
		// Counting needs every request, and no surplus response.
		if next == len(requests) || requests[next].Start != end || responses[i].received <= end {
			return noRequest
		}
		next, end = next+1, requests[next].End
	}
	last.isUnsolicited = p.requests.isOpened && last.received == end
	if last.isUnsolicited && next < len(requests) && requests[next].Start == end {
		return next
	}
	return noRequest
}

// listOpenRequests returns the requests after the last one that has a response.
func (p *pairing) listOpenRequests() []message {
	answered, requests := dissect.MinPosition, p.requests.messages
	for i := range p.responses.messages {
		if response := &p.responses.messages[i]; !response.isInterim() {
			answered = max(answered, p.slots[response.slot].start)
		}
	}
	return requests[sort.Search(len(requests), func(i int) bool { return requests[i].Start > answered }):]
}
