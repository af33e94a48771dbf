package decode

import (
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// minBodyDelay is the least wire.Event.BodyDelay other than 0. The delays of a profile include shorter ones.
const minBodyDelay = int64(time.Millisecond)

// awaitsRequestBody reports whether the host has received only a part of a request that starts in the current tile.
func (c *httpConnection) awaitsRequestBody() bool {
	if c.toServer != flow.Inbound || len(c.requests) == 0 {
		return false
	}
	request := &c.requests[len(c.requests)-1]
	_, isCurrent := c.describeHead(c.requestStream, request)
	return isCurrent && request.exceedsStream(c.requestStream)
}

// measureBodyDelay returns the wire.Event.BodyDelay of a received message of s, whose header was readable at headTime.
func (c *httpConnection) measureBodyDelay(s *stream, message *httpMessage, headTime int64) int64 {
	end := headTime + wire.MaxBodyDelay
	if !message.exceedsStream(s) && !c.awaitsRetransmission(s, message) {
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
	if end-headTime == wire.MaxBodyDelay {
		end = max(end, c.findMessageEnd(s, message))
	}
	return end - headTime
}

// awaitsRetransmission reports whether message is a request with a hole in s, whose end the host has not acknowledged.
func (c *httpConnection) awaitsRetransmission(s *stream, message *httpMessage) bool {
	return s == c.requestStream && message.hasEnd && s.describeExtent(message.extent).origin == wire.Lost &&
		!c.isAcknowledged(flow.Inbound, s.getSequence(message.end))
}

// findMessageEnd returns when the host had received the whole of message. It returns 0 if its own payload, a close, the end of the
// capture or Decoder.MaxReplyDelay comes first. The tiles after the stream are not reassembled.
func (c *httpConnection) findMessageEnd(s *stream, message *httpMessage) (end int64) {
	if !message.exceedsStream(s) && !c.awaitsRetransmission(s, message) {
		return s.describeExtent(message.extent).readable
	}
	if s == c.responseStream && (!message.hasEnd || message.isDelimitedByClose || message.end-message.start > maxAwaitedBodySize) {
		return 0 // findBodyEnd decides how long such a response is awaited
	}
	lastTime := s.pieces[len(s.pieces)-1].segment.Time
	var startSequence, endSequence uint32 // of the latest segment that can hold the last byte
	isAcknowledged := false
	for offset := 0; offset <= timeline.CountTiles(c.MaxReplyDelay) && !c.isAlone && !c.lacksWholeTile(offset); offset++ {
		connection := c.getConnection(offset)
		for direction, segment := range connection.IterateSegments() {
			switch {
			case segment.Time < lastTime:
			case direction == flow.Inbound && segment.Length > 0 && end != 0 && flow.Subtract(segment.GetEnd(), endSequence) <= 0:
				if !isAcknowledged && flow.Subtract(segment.Sequence, startSequence) < 0 { // the retransmission can fill a hole
					end = segment.Time
				}
			case direction == flow.Inbound && segment.Length > 0:
				if message.mayEndWith(connection, segment, s.base) {
					end, startSequence, endSequence, isAcknowledged = segment.Time, segment.Sequence, segment.GetEnd(), false
				} else {
					end = 0
				}
			case direction == flow.Inbound:
				if segment.Flags&packet.RST != 0 {
					return end
				}
			case segment.IsClosing() || segment.Length > 0 && !isInterimResponse(connection.GetPayload(segment)):
				return end
			case message.hasEnd && segment.Acknowledges(s.getSequence(message.end)):
				if end == 0 && s == c.requestStream { // the tap has missed the last segment
					return segment.Time
				}
				return end
			default:
				isAcknowledged = isAcknowledged || segment.Acknowledges(endSequence)
			}
		}
	}
	return end
}

func isInterimResponse(payload []byte) bool {
	var response httpMessage
	return response.parseStartLine(payload, false) > 0 && response.isInterim()
}
