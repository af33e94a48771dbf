package opaque

import (
	"slices"

	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Each burst of the client is a call. The first burst of the server that acknowledges it is its reply. The other bursts of
// the server, such as a greeting or the rest of a slow response, are no messages.

// exchange is a call with its reply.
type exchange struct {
	call, reply burst // an absent one is empty
	// isShared says that reply follows several calls that are no evident backlog, so it need not answer them all.
	isShared bool
	// isReplyMissed says that the server has sent bytes after the call that the tap lacks.
	isReplyMissed bool
	// passedTime is that of a reply to a later call alone, or 0.
	passedTime int64
}

// machine implements dissect.Machine.
type machine struct {
	*Codec
	dissect.Roles
	session             *dissect.Session
	requests, responses *dissect.Stream
	sent, returned      []burst // of the client and of the server
	exchanges           []exchange
	handshake           encryptedHandshake
	tickets             tickets // of responses
	// requestPadding and responsePadding are those of the records of TLS 1.3.
	requestPadding, responsePadding int
	paddedAlertStarts               [2]int // by flow.Direction; see findPaddedAlerts
	// closeDemand is the input that can still show that the last bytes of a side only announce its close.
	closeDemand     dissect.Demand
	awaitsHandshake bool  // a handshake of Span has not continued yet
	lacksCall       bool  // a burst of the server in Span may answer a call before the stream
	backlogDeadline int64 // until when further bursts of the server can show that one in Span answers a backlog, or 0
}

func (m *machine) Reset(session *dissect.Session) {
	m.session, m.Roles = session, m.FindRoles(session, m.described.PortRanges, nil)
	m.requests, m.responses = &session.Streams[m.ToServer], &session.Streams[m.ToClient]
}

func (m *machine) Advance() (demand dissect.Demand) {
	session := m.session
	m.sent = m.appendBursts(m.sent[:0], m.requests, m.responses, dissect.MinPosition)
	m.closeDemand = dissect.Demand{}
	m.readHandshake()
	m.listCalls()
	m.returned = m.appendBursts(m.returned[:0], m.responses, m.requests, m.tickets.End)
	m.pairReplies()
	m.orderCloses()
	if demand.LacksCall = m.lacksCall; !session.IsOpened() && m.needsHistory() {
		demand.History, demand.IsRequired = session.MaxPause, true
	} else if !session.IsOpened() {
		demand.History = m.closeDemand.History
	}
	demand.Deadline = max(m.getBurstDeadline(m.sent), m.getBurstDeadline(m.returned), m.getTicketDeadline(), m.backlogDeadline, m.closeDemand.Deadline)
	if m.awaitsHandshake && len(session.ListClosings()) == 0 {
		demand.Deadline = session.Span.End + session.MaxReplyDelay
	}
	return demand
}

// needsHistory reports whether the first burst of either side may continue earlier bytes or follow an earlier call, and matters in Span.
func (m *machine) needsHistory() bool {
	start := m.session.Span.Start
	if m.lacksCall || m.requests.HasCurrent() && (len(m.sent) == 0 || m.sent[0].time >= start) {
		return true
	}
	if !m.responses.HasCurrent() && !m.session.EndsCallsInSpan(m.ToClient) {
		return false
	}
	// The calls that are open at the start of Span follow what the server had acknowledged with its last bytes before it.
	index := slices.IndexFunc(m.returned, func(b burst) bool { return b.time >= start })
	if index < 0 {
		index = len(m.returned)
	}
	index = m.findBacklogStart(index)
	return index == 0 || m.handshake.lacksHello || len(m.sent) > 0 && m.sent[0].Start > m.returned[index-1].received || m.mayFollowHandshake(index)
}

// mayFollowHandshake reports whether the bursts of the server before that at index can be the end of a handshake or tickets, so that the
// first call is still open.
func (m *machine) mayFollowHandshake(index int) bool {
	if m.handshake.End != dissect.MinPosition || index > maxTicketBurstCount {
		return false
	}
	contentType, _ := readRecord(m.responses, m.returned[0].Start)
	if previous := m.returned[index-1]; contentType == applicationData && previous.End-m.returned[0].Start < 2*maxTicketSize &&
		(index == len(m.returned) || m.returned[index].received == previous.received) {
		return true
	} else if len(m.sent) == 0 {
		return false
	}
	// The client's Finished need not follow a ChangeCipherSpec.
	ownType, size := readRecord(m.requests, m.sent[0].Start)
	_, isFinished := m.handshake.matchFinished(size)
	return ownType == applicationData && (contentType == handshake || isFinished && index == 1)
}

// getBurstDeadline returns until when later packets can extend the last of bursts, or close the connection right after it, or 0.
func (m *machine) getBurstDeadline(bursts []burst) int64 {
	if len(bursts) == 0 || !m.session.Span.Contains(bursts[len(bursts)-1].time) {
		return 0
	}
	last, limit := &bursts[len(bursts)-1], m.session.Span.Start+dissect.MaxFragmentDelay
	if last.isWriteOpen {
		return limit
	}
	return min(last.lastTime+dissect.MaxWriteGap, limit)
}

// listCalls sets m.exchanges to the bursts of the client, without the bytes that open or close its connection.
func (m *machine) listCalls() {
	m.exchanges, m.awaitsHandshake = m.exchanges[:0], false
	handshakeEnd := dissect.MinPosition
	for index, call := range m.sent {
		if m.isAlert(m.requests, call.Extent) {
			continue
		}
		end, _, offer := skipClearRecords(m.requests, call.Start, dissect.MinPosition)
		if offer >= call.Start && offer < call.End && !m.continuesAfter(index) { // the handshake has failed or hangs
			m.exchanges, m.awaitsHandshake = append(m.exchanges, exchange{call: call}), m.session.Span.Contains(call.time) || m.responses.HasCurrent()
			continue
		}
		if call.Start == m.handshake.Start {
			handshakeEnd = m.handshake.End
		} else if call.Start >= handshakeEnd {
			handshakeEnd = end
		}
		if handshakeEnd >= call.End {
			continue
		}
		call = m.trimBurst(m.requests, call, handshakeEnd)
		if m.isAlert(m.requests, call.Extent) || m.extendCallAcrossTickets(call) {
			continue
		}
		if m.continuesAfter(index) || !m.announcesClose(call) {
			m.exchanges = append(m.exchanges, exchange{call: call})
		}
	}
}

// extendCallAcrossTickets appends next to the previous call and returns true, if only the arrival of tickets separates them.
func (m *machine) extendCallAcrossTickets(next burst) bool {
	if len(m.exchanges) == 0 {
		return false
	}
	call := &m.exchanges[len(m.exchanges)-1].call
	if call.received < m.tickets.Start || next.received > m.tickets.End || !call.isContinuedAt(next.time) {
		return false
	}
	call.End, call.lastTime, call.isWriteOpen = next.End, next.lastTime, next.isWriteOpen
	return true
}

// trimBurst returns b, a burst of stream, from start on.
func (m *machine) trimBurst(stream *dissect.Stream, b burst, start int) burst {
	if start > b.Start {
		b.Start = max(start, stream.Ranges[stream.FindRange(start)].Start)
		b.time, b.received = stream.GetSegment(b.Start).Time, m.getReceived(stream, b.Start)
	}
	return b
}

// continuesAfter reports whether the client sends more than an alert after its burst at index.
func (m *machine) continuesAfter(index int) bool {
	return index+1 < len(m.sent) && !m.isAlert(m.requests, m.sent[index+1].Extent)
}

// pairReplies gives each call the first burst of the server that acknowledges it. One that acknowledges only bytes which the tap
// lacks is appended as an exchange without a call.
func (m *machine) pairReplies() {
	callCount, next, answered := len(m.exchanges), 0, dissect.MinPosition
	m.lacksCall, m.backlogDeadline = false, 0
	deferredCount, backlogTime := 0, int64(0) // the calls before next that the following burst answers, and the first reply to their backlog
	for index, reply := range m.returned {
		if reply.Start >= m.tickets.Start && reply.End <= m.tickets.End || m.isAlert(m.responses, reply.Extent) {
			continue
		} else if reply.Start >= m.tickets.Start {
			if reply = m.trimBurst(m.responses, reply, m.tickets.End); m.isAlert(m.responses, reply.Extent) {
				continue
			}
		}
		first := next - deferredCount
		for ; next < callCount && m.exchanges[next].call.Start < reply.received; next++ {
			if m.exchanges[next].isReplyMissed = m.responses.FindHole(m.exchanges[next].call.received) < reply.Start; m.exchanges[next].isReplyMissed {
				first = next + 1
			}
		}
		if deferredCount == 0 && next-first == 2 && m.isOneWay(m.exchanges[first].call, m.exchanges[first+1].call, reply) {
			m.exchanges[first].passedTime, first = reply.time, first+1
		}
		size, isBacklog := reply.End-reply.Start, deferredCount > 0
		if !isBacklog {
			isBacklog, backlogTime = m.isBacklog(m.exchanges[first:next], reply, index), reply.time
		}
		if (isBacklog || next-first > 2) && size < minReplySize*(next-first) && m.session.Span.Contains(reply.time) && !m.continuesReplies(index+1) {
			m.backlogDeadline = reply.lastTime + 2*maxBacklogGap
		}
		deferredCount = 0
		switch {
		case next-first <= size:
		case isBacklog && m.continuesReplies(index+1) && m.returned[index+1].time-backlogTime <= maxBacklogDuration:
			deferredCount = next - first - size
		default: // too short to answer each call, so the earlier ones are the blocks of an upload
			for ; first < next-1; first++ {
				m.exchanges[first].passedTime = reply.time
			}
		}
		for offset := range min(next-first, size, m.responses.FindHole(reply.Start)-reply.Start) {
			own := &m.exchanges[first+offset]
			own.reply, own.isShared = reply, next-first > 1 && !isBacklog
			own.reply.Start += offset // each message needs a sequence number of its own
		}
		if first == next && reply.received > answered && m.followsMissedCall(reply, index) {
			m.exchanges = append(m.exchanges, exchange{reply: reply})
			m.lacksCall = m.lacksCall || m.session.Span.Contains(reply.time) && (len(m.sent) == 0 || m.sent[0].Start >= reply.received)
		}
		answered = reply.received
	}
}

// followsMissedCall reports whether reply, the server's burst at index, directly follows bytes of the client that the stream lacks.
func (m *machine) followsMissedCall(reply burst, index int) bool {
	last := reply.received - 1
	if client := m.session.GetSender(m.ToServer); reply.received == client.Start || client.Close != nil && last >= client.Close.Position {
		return false
	}
	return m.requests.FindHole(last) == last && (index == 0 || m.returned[index-1].End == reply.Start)
}

func (m *machine) Finish() {
	session, isOpen := m.session, false
	for i := range m.exchanges {
		own := &m.exchanges[i]
		callID, hasReply := uint64(dissect.UnpairedCallID), own.reply.Start < own.reply.End
		if own.call.Start < own.call.End {
			callID = m.GetCallID(own.call.Start)
			m.addBurst(m.ToServer, own.call, callID)
		}
		if hasReply {
			if event := m.addBurst(m.ToClient, own.reply, callID); event != nil {
				event.IsCallAmbiguous, event.IsBodyUnfinished = own.isShared, m.mayBeTicket(own.reply)
			}
		} else if own.passedTime != 0 {
			if session.Span.Contains(own.passedTime) {
				session.AddSignal(dissect.OneWayCall, m.ToServer, own.passedTime).Sequence = uint32(own.call.Start)
			}
		} else if !own.isReplyMissed {
			isOpen = true
			m.reportOpenCall(own.call)
		}
	}
	session.IsIdle = m.Site != nil && !isOpen && (len(m.sent) > 0 || session.IsOpened())
	if notice := m.findNotice(m.ToServer); notice != nil && isOpen && session.Span.Contains(notice.Time) {
		session.AddSignal(dissect.Close, m.ToServer, notice.Time)
	}
	m.reportHoles(m.ToServer, m.sent)
	m.reportHoles(m.ToClient, m.returned)
}

// addBurst adds message if it starts in the session's Span, and otherwise returns nil.
func (m *machine) addBurst(direction flow.Direction, message burst, callID uint64) *wire.Event {
	if !m.session.Span.Contains(message.time) {
		return nil
	}
	stream := &m.session.Streams[direction]
	when := stream.DescribeExtent(dissect.Extent{Start: message.Start, End: message.Start + 1})
	when.First, when.Readable = message.time, max(when.Readable, message.lastTime)
	event := m.AddMessage(m.session, &m.Roles, direction, message.Extent, when)
	if event == nil {
		return nil
	}
	if event.Kind, event.Type, event.CallID = wire.KindCall, m.callType, callID; direction == m.ToClient {
		event.Kind, event.Type = wire.KindReply, m.replyType
	}
	event.Fields = m.session.AllocateValues(len(m.Types[event.Type].Fields))
	dissect.ClearLostContent(event)
	return event
}

func (m *machine) reportOpenCall(call burst) {
	if m.Callee == deployment.UnknownComponent || !m.session.EndsCalls(m.ToClient) {
		return
	}
	m.session.OpenCalls = append(m.session.OpenCalls, dissect.OpenCall{
		Message: m.DescribeCall(call.Start, call.Start, call.time), Direction: m.ToServer, ReplyStart: call.received,
	})
}

// reportHoles reports the positions of direction outside its bursts, so that a hole there is a lost message.
func (m *machine) reportHoles(direction flow.Direction, bursts []burst) {
	position := dissect.MinPosition
	if stream := &m.session.Streams[direction]; len(stream.Ranges) > 0 && (len(bursts) == 0 || stream.Ranges[0].Start < bursts[0].Start) {
		position = stream.Ranges[0].End // of a keep-alive probe
	}
	for _, b := range bursts {
		m.session.SkipBytes(direction, dissect.Extent{Start: position, End: b.Start})
		position = b.End
	}
	m.session.SkipBytes(direction, dissect.Extent{Start: position, End: dissect.MaxPosition})
}
