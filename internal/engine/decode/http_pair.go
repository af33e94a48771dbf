package decode

import (
	"math"
	"slices"
	"sort"
)

// requestSlot is a request, or a range of the stream that holds an unknown number of requests.
type requestSlot struct {
	start   int
	request *httpMessage // nil for a range
}

// httpExchanges is a reassembled part of an HTTP connection.
type httpExchanges struct {
	requestStream, responseStream *stream
	requests, responses           []httpMessage
	slots                         []requestSlot // slots[0] stands for everything before requestStream
	slotOfResponse                []int         // unused for an interim response
}

// frameStreams replaces the content of x, whose buffers it reuses.
func (x *httpExchanges) frameStreams(requestStream, responseStream *stream) {
	x.requestStream, x.responseStream = requestStream, responseStream
	x.requests = frameHTTP(x.requests[:0], requestStream, true, false)
	hasHeadRequest := slices.ContainsFunc(x.requests, func(m httpMessage) bool { return string(m.method) == "HEAD" })
	x.responses = frameHTTP(x.responses[:0], responseStream, false, hasHeadRequest)
	x.markIdleTimeout()
	x.listSlots()
	x.pairResponses()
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
	return Subtract(s.pieces[s.findPiece(position)].segment.Acknowledgement, other.base)
}

func (x *httpExchanges) listSlots() {
	x.slots = append(x.slots[:0], requestSlot{start: math.MinInt})
	for i := range x.requests {
		request := &x.requests[i]
		x.slots = append(x.slots, requestSlot{request.start, request})
		// A FIN or an empty line after a request is too short to be another one.
		if next := request.end + len("\r\n"); request.hasEnd && (i+1 == len(x.requests) || x.requests[i+1].start > next) {
			x.slots = append(x.slots, requestSlot{start: next})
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
		acknowledged := x.responseStream.getAcknowledged(response.start, x.requestStream)
		limit = min(limit, sort.Search(len(x.slots), func(slot int) bool { return x.slots[slot].start >= acknowledged })-1)
		x.slotOfResponse[i] = limit
		if x.slots[limit].request != nil {
			limit--
		}
	}
	acknowledging := 0
	for i, response := range x.responses {
		if i == 0 || !x.responses[i-1].hasEnd || x.responses[i-1].end != response.start {
			limit = len(x.slots)
		}
		acknowledging = x.findAcknowledgingSlot(acknowledging, response.start)
		limit = min(limit, acknowledging)
		if !response.isInterim() {
			x.slotOfResponse[i] = min(x.slotOfResponse[i], limit)
			limit = x.slotOfResponse[i] + 1
		}
	}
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
