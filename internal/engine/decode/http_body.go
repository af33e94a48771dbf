package decode

import (
	"time"

	"kilntrace/internal/model/wire"
)

// minBodyDelay is the least wire.Event.BodyDelay other than 0. The delays of a profile include shorter ones.
const minBodyDelay = int64(time.Millisecond)

// awaitsRequestBody reports whether the host has received only a part of a request that starts in the current tile.
func (c *httpConnection) awaitsRequestBody() bool {
	if c.toServer != Inbound || len(c.requests) == 0 {
		return false
	}
	request := &c.requests[len(c.requests)-1]
	_, isCurrent := c.describeHead(c.requestStream, request)
	return isCurrent && request.exceedsStream(c.requestStream)
}

// measureBodyDelay returns the wire.Event.BodyDelay of a received message of s, whose header was readable at headTime.
func (c *httpConnection) measureBodyDelay(s *stream, message *httpMessage, headTime int64) int32 {
	end := headTime + wire.MaxBodyDelay
	if !message.exceedsStream(s) {
		end = min(end, s.describeExtent(message.extent).readable)
	}
	if end-headTime < minBodyDelay {
		return 0
	}
	isAnswered := false
	for index := range c.responses {
		response := &c.responses[index]
		isAnswered = isAnswered || !response.isInterim() && c.slots[c.slotOfResponse[index]].request == message &&
			c.responseStream.getSegment(response.start).Time < end
	}
	if isAnswered { // the handler has not waited, or the tap has missed the end of the body
		return 0
	}
	return int32(end - headTime)
}
