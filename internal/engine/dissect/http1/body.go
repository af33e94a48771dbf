package http1

import (
	"slices"
	"time"

	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

const (
	// minStallDuration is the wait for a body after which the caller's close can be a timeout. A caller that does not
	// want the body closes sooner.
	minStallDuration = int64(100 * time.Millisecond)
	// minReceiveBufferSize is the number of bytes of a response from which a full receive window can explain that silence,
	// if the tap has missed that window. It is half of the usual initial window.
	minReceiveBufferSize = 32 << 10
	// maxProbeDelay is how soon a sender probes a full receive window. A keep-alive probe comes later.
	maxProbeDelay = int64(6 * time.Second)
	// minBodyDelay is the least wire.Event.BodyDelay other than 0. The delays of a profile include shorter ones.
	minBodyDelay = int64(time.Millisecond)
)

// getHeadDeadline returns until when later packets can complete a head of direction that starts in the session's Span, or 0.
func (m *machine) getHeadDeadline(direction flow.Direction) int64 {
	f, session := m.getFramer(direction), m.session
	if last := f.getLast(); f.position < f.stream.Current.Start && f.isAtBoundary || f.position >= f.stream.Current.End ||
		last != nil && f.position <= last.Start || m.isTunnel() {
		return 0
	}
	if session.GetSender(direction).Close != nil {
		return session.Span.End
	} else if mayStartMessage(f.stream.Peek(f.position, len(httpVersion)), f.isRequest) {
		return session.Span.End + session.MaxPause
	}
	return session.Span.Start + dissect.MaxFragmentDelay
}

// getUploadDeadline is getHeadDeadline for the body of a request that the host receives, at whose end its handler may start.
func (m *machine) getUploadDeadline() int64 {
	request, session := m.requests.getLast(), m.session
	if m.ToServer != flow.Inbound || request == nil || !m.isCurrent(request) || !m.requests.isIncomplete(request) {
		return 0
	}
	client := session.GetSender(m.ToServer)
	if client.Reset != nil || session.GetSender(m.ToClient).Close != nil || request.hasEnd() && client.Acknowledged >= request.End ||
		m.findResponse(request) != nil {
		return session.Span.End
	}
	return session.Span.End + session.MaxReplyDelay
}

// findResponse returns the final response to request, or nil.
func (m *machine) findResponse(request *message) *message {
	for i := len(m.responses.messages) - 1; i >= 0 && m.responses.messages[i].received >= request.Start; i-- {
		if response := &m.responses.messages[i]; !response.isInterim() && m.getRequest(response) == request {
			return response
		}
	}
	return nil
}

// dependsOnBody reports whether response starts in the session's Span and reports a success, which the end of its body can revoke.
func (m *machine) dependsOnBody(response *message) bool {
	if response == nil || response != m.responses.getLast() || m.Callee == deployment.UnknownComponent || !m.isCurrent(response) ||
		response.isInterim() || response.status >= firstErrorStatus || response.phase == inTunnel {
		return false
	}
	request := m.getRequest(response)
	return request != nil && string(request.method) != "HEAD"
}

// getResponseDeadline returns until when later packets can change the result of findCut, classifyPause or measureBodyDelay, or 0.
func (m *machine) getResponseDeadline() int64 {
	response, session, s := m.responses.getLast(), m.session, m.responses.stream
	// The wait for any received body of known length is no stall of its caller.
	if !m.dependsOnBody(response) && (response == nil || response.phase != inBody || m.ToClient != flow.Inbound || !m.isCurrent(response)) {
		return 0
	}
	if response.phase != untilClose && !m.responses.isIncomplete(response) {
		return m.getDeliveryDeadline(response)
	}
	switch server := session.GetSender(m.ToClient); {
	case s.Limit < s.GetEnd():
		return session.Window.End
	case server.Close != nil || m.findCallerEnd(response) != nil || response.phase == inBody && server.Acknowledged >= response.End:
		return 0
	case response.isEventStream():
		return response.time + maxBodyDuration
	case response.phase == inBody || response.isChunked && !response.declaresFeed() && server.ProgressTime <= response.time+session.MaxReplyDelay:
		return server.ProgressTime + session.MaxReplyDelay
	}
	return response.time + session.MaxReplyDelay
}

// getDeliveryDeadline is getResponseDeadline for a whole response. The network may have lost one of its segments.
func (m *machine) getDeliveryDeadline(response *message) int64 {
	if s := m.responses.stream; !response.hasEnd() || s.FindRange(response.Start) == len(s.Ranges)-1 {
		return 0
	}
	switch server := m.session.GetSender(m.ToClient); {
	case server.Acknowledged >= response.End || m.session.GetSender(m.ToServer).Close != nil:
		return 0
	case server.Reset != nil:
		return server.Reset.First + minStallDuration
	case server.RepeatCount > 0 && server.Acknowledged > response.Start:
		return response.time + m.session.MaxReplyDelay
	}
	return m.session.Span.End
}

// findCallerEnd returns the close with which the caller has stopped reading response, or nil. A FIN before the response is a
// half-close, or else an RST follows.
func (m *machine) findCallerEnd(response *message) *dissect.Closing {
	client := m.session.GetSender(m.ToServer)
	if client.Close != nil && client.Close.Segment.Acknowledges(uint32(response.Start+1)) {
		return client.Close
	}
	return client.Reset
}

// bodyPause is the meaning of a silence within the body of a response.
type bodyPause uint8

const (
	noPause      bodyPause = iota // or one within a declared feed
	probableFeed                  // or a caller that needs only a part of the body; a timeout gives the same packets
	probableHang                  // an idle feed gives the same packets
	certainHang
)

// classifyPause judges the end of response, if the server has sent no more of it until the caller closed, or until the wait has ended.
func (m *machine) classifyPause(response *message) bodyPause {
	if !m.responses.isIncomplete(response) || response.isChunked && response.declaresFeed() {
		return noPause
	}
	s := m.responses.stream
	if callerEnd := m.findCallerEnd(response); callerEnd != nil {
		switch silence := m.measureAbandonment(response, callerEnd); {
		case silence == 0 && m.hasAwaitedBody(response, callerEnd):
			return probableFeed
		case silence == 0:
			return noPause
		case response.isEndedFeed(s, silence):
			return probableFeed
		}
		return certainHang
	}
	switch {
	case !m.hasServerHung(response):
		return noPause
	case response.mayBeIdleFeed(s):
		return probableFeed
	case response.isChunked && response.scanChunks(s).isBetweenElements():
		return probableHang
	}
	return certainHang
}

// findCut returns the server's close, if the caller was still reading and got only a part of response. Otherwise it returns nil.
func (m *machine) findCut(response *message) *dissect.Closing {
	if len(m.session.ListClosings()) == 0 {
		return nil
	}
	server, end := m.session.GetSender(m.ToClient), m.responses.stream.GetEnd()
	closing, callerEnd := server.Close, m.findCallerEnd(response)
	// A coarse clock can give both closes one time. The caller's then acknowledges the FIN that it follows.
	if closing == nil || callerEnd != nil && callerEnd.First <= closing.First && !callerEnd.Segment.Acknowledges(uint32(closing.Position+1)) {
		return nil
	}
	if response.isEventStream() && (closing.First-response.time > maxBodyDuration || !closing.IsReset && response.End <= end) {
		return nil
	}
	isWithin := closing.Position <= end || closing.Position < response.End || closing.Position == response.End && !response.hasEnd() ||
		closing.IsReset && !response.hasEnd() && server.Acknowledged <= end // the network has lost the further chunks
	if response.phase == untilClose && closing.IsReset || m.responses.isIncomplete(response) && isWithin {
		return closing
	}
	// After an RST, the server no longer retransmits a segment that the network has lost.
	if response.hasEnd() && server.RepeatCount > 0 && response.Start < server.Acknowledged && server.Acknowledged < response.End {
		return server.Reset
	}
	return nil
}

// measureAbandonment returns for how long the server had stalled within response before callerEnd, or 0.
func (m *machine) measureAbandonment(response *message, callerEnd *dissect.Closing) (silence int64) {
	s := m.responses.stream
	received := s.Ranges[s.FindRange(response.Start):]
	if count := slices.IndexFunc(received, func(r dissect.Range) bool { return r.Segment.Time > callerEnd.First }); count >= 0 {
		received = received[:count]
	}
	if len(received) == 0 || callerEnd.Segment.Acknowledges(uint32(s.GetEnd()+1)) {
		return 0
	}
	last := &received[len(received)-1]
	silence = callerEnd.First - last.Segment.Time
	// A close with unread bytes sends an RST. A caller that waits for the server has read all of them, and sends a FIN.
	if silence < minStallDuration || callerEnd.IsReset && m.isBlockedByCaller(response, last, callerEnd.First) {
		return 0
	}
	return silence
}

// hasAwaitedBody reports whether the caller has read the body of response as it arrived, for minStallDuration, and has then closed
// within it. A close with unread bytes sends an RST.
func (m *machine) hasAwaitedBody(response *message, callerEnd *dissect.Closing) bool {
	return !callerEnd.IsReset && callerEnd.First-response.time >= minStallDuration && m.isAbandoned(response, callerEnd) &&
		!response.mayBeIdleFeed(m.responses.stream)
}

// isAbandoned reports whether callerEnd precedes the end of response, which the tap lacks. Otherwise the tap may have missed that end.
func (m *machine) isAbandoned(response *message, callerEnd *dissect.Closing) bool {
	end := m.responses.stream.GetEnd() + 1
	if response.phase == inBody {
		end = response.End
	}
	if callerEnd.Segment.Flags&packet.ACK == 0 {
		return m.session.GetSender(m.ToClient).Acknowledged < end
	}
	return !callerEnd.Segment.Acknowledges(uint32(end))
}

// hasServerHung reports whether the server sends no byte of response for MaxReplyDelay, although the connection stays open.
func (m *machine) hasServerHung(response *message) bool {
	session, ranges := m.session, m.responses.stream.Ranges
	return len(session.ListClosings()) == 0 && session.HasStalled(m.ToClient, session.MaxReplyDelay) &&
		session.GetSender(m.ToServer).ProgressTime <= session.GetSender(m.ToClient).ProgressTime &&
		!m.isBlockedByCaller(response, &ranges[len(ranges)-1], session.Window.End)
}

// isBlockedByCaller reports whether the caller's receive window has held back response from last until time. If the tap has missed
// that window, the server's segments decide: a blocked sender probes the window, and sets PSH only on the last byte of its buffer.
func (m *machine) isBlockedByCaller(response *message, last *dissect.Range, time int64) bool {
	if isFull, isKnown := m.session.IsWindowFull(m.ToClient, last.End, time-minStallDuration); isKnown {
		return isFull
	}
	probeTime, probeDeadline := m.session.GetSender(m.ToClient).ProbeTime, last.Segment.Time+maxProbeDelay
	hasProbed := probeTime != 0 && probeTime < min(time, probeDeadline)
	return last.End-response.Start >= minReceiveBufferSize && (hasProbed || time < probeDeadline && last.Segment.Flags&packet.PSH == 0)
}

// measureBodyDelay returns the wire.Event.BodyDelay of a message that the host has received, whose header was readable at headTime.
func (m *machine) measureBodyDelay(framed *message, headTime int64) int64 {
	if framed.End == framed.getHeadEnd() && framed.phase == complete || framed.phase == inTunnel {
		return 0
	}
	f := m.getFramer(flow.Inbound)
	when := f.stream.DescribeExtent(framed.Extent)
	end := when.Readable
	if callerEnd := m.findAbandonment(framed); callerEnd != nil { // a failure with which the host reacts to its timeout lies within the body
		end = max(callerEnd.First, headTime) + flow.MaxProcessReaction
	} else if f.isIncomplete(framed) {
		end = headTime + wire.MaxBodyDelay
	}
	if f.isRequest {
		end = m.boundUploadEnd(framed, headTime, end)
	}
	if end-headTime < minBodyDelay {
		return 0
	}
	return end - headTime
}

// measurePartialRead returns the wire.Event.BodyDelay of response, whose header the host has sent at headTime. It is 0 unless the
// caller has closed while the host was still sending the body.
func (m *machine) measurePartialRead(response *message, headTime int64) int64 {
	if callerEnd := m.findCallerEnd(response); callerEnd != nil && m.measureAbandonment(response, callerEnd) == 0 {
		return max(callerEnd.First-headTime, 0) + flow.MaxProcessReaction
	}
	return 0
}

// findAbandonment returns the close with which the host has stopped reading framed, a successful response, before its end, or nil.
func (m *machine) findAbandonment(framed *message) *dissect.Closing {
	if m.ToClient != flow.Inbound || framed.phase != untilClose && !m.responses.isIncomplete(framed) || !m.dependsOnBody(framed) {
		return nil
	}
	if callerEnd := m.findCallerEnd(framed); callerEnd != nil && m.isAbandoned(framed, callerEnd) && !framed.declaresFeed() {
		return callerEnd
	}
	return nil
}

// boundUploadEnd returns the latest time at which the handler of request can have started. The captured bytes end at capturedEnd.
func (m *machine) boundUploadEnd(request *message, headTime, capturedEnd int64) int64 {
	s, response := m.requests.stream, m.findResponse(request)
	received := m.session.GetSender(m.ToServer).Acknowledged
	if response != nil {
		received = response.received
	}
	if request.hasEnd() {
		received = min(received, request.End)
	}
	isEndMissed := received > request.getHeadEnd() && s.FindHole(received-1) < received
	switch isUnfinished := m.requests.isIncomplete(request) || request.hasEnd() && received < request.End; {
	case isEndMissed: // only its acknowledgement dates it
		return m.session.FindAcknowledgementTime(m.ToServer, received)
	case response == nil && isUnfinished && s.FindHole(request.Start) < request.End:
		return headTime + wire.MaxBodyDelay
	case response == nil || !isUnfinished && response.time >= capturedEnd:
		return capturedEnd
	case response.time < headTime+wire.MaxBodyDelay:
		return headTime // the handler has not waited
	}
	return response.time
}
