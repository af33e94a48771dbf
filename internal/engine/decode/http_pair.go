package decode

import (
	"math"
	"slices"
	"sort"

	"kilntrace/internal/engine/flow"
)

// requestSlot is a request, or a range of the stream that holds an unknown number of requests.
type requestSlot struct {
	start      int
	request    *httpMessage // nil for a range
	mayBeEmpty bool         // the range may hold only the rest of the request before it
}

// httpExchanges is a reassembled part of an HTTP connection.
type httpExchanges struct {
	requestStream, responseStream *stream
	requests, responses           []httpMessage
	slots                         []requestSlot // slots[0] stands for everything before requestStream
	slotOfResponse                []int         // unused for an interim response
	isTunnel                      bool          // another protocol follows the last response
}

// frameStreams replaces the content of x, whose buffers it reuses.
func (x *httpExchanges) frameStreams(requestStream, responseStream *stream, options framingOptions) {
	x.requestStream, x.responseStream = requestStream, responseStream
	options.reverse = responseStream
	x.requests = frameHTTP(x.requests[:0], requestStream, true, &options)
	x.listSlots()
	options.pairer, options.reverse = forwardPairer{httpExchanges: x}, requestStream
	x.responses = frameHTTP(x.responses[:0], responseStream, false, &options)
	x.markIdleTimeout()
	x.pairResponses()
	x.removeTunnel()
}

// removeTunnel removes the messages that follow an upgrade or a successful CONNECT, which are of another protocol.
func (x *httpExchanges) removeTunnel() {
	x.isTunnel = false
	for i := range x.responses {
		response, request := &x.responses[i], x.slots[x.slotOfResponse[i]].request
		isConnected := request != nil && response.status/100 == 2 && string(request.method) == "CONNECT"
		if response.status != statusSwitchingProtocols && !isConnected {
			continue
		}
		lastStart := x.responseStream.getAcknowledged(response.start, x.requestStream) - 1
		if request != nil {
			lastStart = request.start
		}
		response.end = x.responseStream.pieces[len(x.responseStream.pieces)-1].end
		response.hasEnd, response.isUnfinished, response.isDelimitedByClose = true, false, false
		x.responses, x.isTunnel = x.responses[:i+1], true
		x.requests = x.requests[:sort.Search(len(x.requests), func(i int) bool { return x.requests[i].start > lastStart })]
		x.listSlots()
		x.pairResponses()
		return
	}
}

// pairEarlyResponse handles a last response that the server sent while no request was open, as when it refuses a new
// connection. The client reads it as the response to its next request. The request stream was opened at start.
func (x *httpExchanges) pairEarlyResponse(start int) {
	index := len(x.responses) - 1
	if index < 0 || x.responses[index].isInterim() || x.responses[index].status == statusRequestTimeout {
		return
	}
	response := &x.responses[index]
	answeredCount := 0
	for i := range index {
		if x.responses[i].isInterim() {
			continue
		}
		// After a surplus response, the count includes a request that is still open.
		if answeredCount == len(x.requests) ||
			x.responseStream.getAcknowledged(x.responses[i].start, x.requestStream) <= x.requests[answeredCount].start {
			return
		}
		answeredCount++
	}
	for _, request := range x.requests[:answeredCount] {
		if request.start != start { // the tap lacks a request, which one of the responses answers
			return
		}
		start = request.end
	}
	if x.responseStream.getAcknowledged(response.start, x.requestStream) != start {
		return
	}
	response.isUnsolicited = true
	x.pairResponses()
	if answeredCount < len(x.requests) && x.requests[answeredCount].start == start {
		response.isUnsolicited, response.isEarly = false, true
		x.slotOfResponse[index] = slices.IndexFunc(x.slots, func(slot requestSlot) bool { return slot.request == &x.requests[answeredCount] })
	}
}

// markIdleTimeout marks a last response with status 408 that acknowledges nothing new.
func (x *httpExchanges) markIdleTimeout() {
	if count := len(x.responses); count > 1 && x.responses[count-1].status == statusRequestTimeout {
		previous, last := &x.responses[count-2], &x.responses[count-1]
		acknowledged := x.responseStream.getAcknowledged(previous.start, x.requestStream)
		last.isUnsolicited = !previous.isInterim() && (len(x.requests) == 0 || x.requests[len(x.requests)-1].start < acknowledged)
	}
}

// listOpenRequests returns the requests after the last one that has a response.
func (x *httpExchanges) listOpenRequests() []httpMessage {
	answered := math.MinInt
	for i := range x.responses {
		if !x.responses[i].isInterim() {
			answered = max(answered, x.slots[x.slotOfResponse[i]].start)
		}
	}
	return x.requests[sort.Search(len(x.requests), func(i int) bool { return x.requests[i].start > answered }):]
}

// getAcknowledged returns the position in other up to which the sender of position in s had received.
func (s *stream) getAcknowledged(position int, other *stream) int {
	return flow.Subtract(s.getSegment(position).Acknowledgement, other.base)
}

func (x *httpExchanges) listSlots() {
	x.slots = append(x.slots[:0], requestSlot{start: math.MinInt})
	for i := range x.requests {
		request := &x.requests[i]
		x.slots = append(x.slots, requestSlot{start: request.start, request: request})
		// A FIN or an empty line after a request is too short to be another one. The bytes that hold the unknown end of a
		// request can hold others too.
		if next := request.end + len("\r\n"); i+1 == len(x.requests) || x.requests[i+1].start > next {
			x.slots = append(x.slots, requestSlot{start: next, mayBeEmpty: !request.hasEnd})
		}
	}
}

// pairResponses gives each final response the latest slot that it can answer. Counting from the start of
// the connection would fail after a hole and in a capture that starts mid-stream. These bounds hold
// anywhere, and are tight around every moment at which no request is outstanding:
//
//   - a response answers a request that its segment acknowledges;
//   - it answers an earlier request than the next response does;
//   - if no response is missing before it, it answers at most the request after that of the previous one;
//   - it answers at most the first request that acknowledges everything before it.
func (x *httpExchanges) pairResponses() {
	x.slotOfResponse = append(x.slotOfResponse[:0], make([]int, len(x.responses))...)
	limit := len(x.slots)
	for i, response := range slices.Backward(x.responses) {
		if response.isInterim() {
			continue
		}
		limit = min(limit, x.findAcknowledgedSlot(response.start))
		x.slotOfResponse[i] = limit
		if x.slots[limit].request != nil {
			limit--
		}
	}
	pairer := forwardPairer{httpExchanges: x}
	for i := range x.responses {
		x.slotOfResponse[i] = pairer.pairResponse(x.responses[:i], &x.responses[i], x.slotOfResponse[i])
	}
}

// findAcknowledgedSlot returns the last slot whose start the response at position acknowledges.
func (x *httpExchanges) findAcknowledgedSlot(position int) int {
	acknowledged := x.responseStream.getAcknowledged(position, x.requestStream)
	return sort.Search(len(x.slots), func(slot int) bool { return x.slots[slot].start >= acknowledged }) - 1
}

// forwardPairer applies the bounds of pairResponses that follow from the earlier responses.
type forwardPairer struct {
	*httpExchanges
	acknowledging, limit int
}

// pairResponse returns the latest slot up to maxSlot that response can answer. It has been called for each of earlier.
func (p *forwardPairer) pairResponse(earlier []httpMessage, response *httpMessage, maxSlot int) (slot int) {
	if last := len(earlier) - 1; last < 0 || !earlier[last].hasEnd || earlier[last].end != response.start {
		p.limit = len(p.slots)
	}
	p.acknowledging = p.findAcknowledgingSlot(p.acknowledging, response.start)
	p.limit = min(p.limit, p.acknowledging)
	slot = min(maxSlot, p.limit)
	if !response.isInterim() {
		if p.limit = slot + 1; p.limit < len(p.slots) && p.slots[p.limit].mayBeEmpty {
			p.limit++
		}
	}
	return slot
}

// findRequest is pairResponse for a response whose successors are not framed yet. It returns nil if the request is unknown.
func (p *forwardPairer) findRequest(earlier []httpMessage, response *httpMessage) *httpMessage {
	return p.slots[p.pairResponse(earlier, response, p.findAcknowledgedSlot(response.start))].request
}

// mayAnswerHEAD reports whether response, which seems to answer the pipelined request, has no body since it may answer a
// HEAD instead: a missed message shifts the pairing, and a status line follows its header. request is nil if it is unknown.
func (x *httpExchanges) mayAnswerHEAD(request, response *httpMessage) bool {
	if request != nil && x.requestStream.getAcknowledged(request.start, x.responseStream) >= response.start ||
		new(httpMessage).parseStartLine(x.responseStream.getBytes(response.headEnd), false) == 0 {
		return false
	}
	return x.requestStream.hasGapBefore(len(x.requestStream.pieces)-1) ||
		request != nil && slices.ContainsFunc(x.requests, func(other httpMessage) bool { return string(other.method) == "HEAD" })
}

// findAcknowledgingSlot returns the first slot from first on whose request acknowledges the response
// stream up to position, or len(x.slots).
func (x *httpExchanges) findAcknowledgingSlot(first, position int) int {
	for i, slot := range x.slots[first:] {
		if slot.request != nil && x.requestStream.getAcknowledged(slot.start, x.responseStream) >= position {
			return first + i
		}
	}
	return len(x.slots)
}
