package http1

import (
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// machine implements dissect.Machine.
type machine struct {
	*Codec
	pairing
	dissect.Roles
	session *dissect.Session
	matcher protocol.RequestMatcher
	json    jsonReader
}

func (m *machine) Reset(session *dissect.Session) {
	m.session, m.Roles = session, m.FindRoles(session, m.described.PortRanges, judgeSender)
	requests, responses := &session.Streams[m.ToServer], &session.Streams[m.ToClient]
	clear(m.requests.messages)
	clear(m.responses.messages)
	m.requests = framer{stream: requests, reverse: responses, isRequest: true, messages: m.requests.messages[:0]}
	m.responses = framer{stream: responses, reverse: requests, messages: m.responses.messages[:0]}
	m.requests.position, m.responses.position, m.bounds = dissect.MinPosition, dissect.MinPosition, forwardBounds{}
	if session.IsOpened() {
		m.requests.isOpened, m.requests.start = true, session.GetSender(m.ToServer).Start
		m.responses.isOpened, m.responses.start = true, session.GetSender(m.ToClient).Start
	}
}

// judgeSender is a dissect.SenderJudge.
func judgeSender(payload []byte) (isClient, isServer bool) {
	return startsMessage(payload, true), startsMessage(payload, false)
}

func (m *machine) Advance() dissect.Demand {
	m.consumeStreams()
	lacksRequest := m.lacksRequest()
	return dissect.Demand{
		History:    m.getHistoryDemand(),
		IsRequired: lacksRequest,
		LacksCall:  lacksRequest,
		Deadline: max(m.getHeadDeadline(m.ToServer), m.getHeadDeadline(m.ToClient), m.getUploadDeadline(), m.getResponseDeadline(),
			m.getBodyFieldDeadline(m.ToServer), m.getBodyFieldDeadline(m.ToClient)),
	}
}

func (m *machine) Finish() {
	m.addRequests()
	m.addResponses()
	m.reportSkipped(m.ToServer)
	m.reportSkipped(m.ToClient)
	if m.Callee != deployment.UnknownComponent {
		m.diagnoseUndecoded()
	}
	open, last := m.listOpenRequests(), m.responses.getLast()
	m.session.HasUnfinishedReply = last != nil && (last.phase == untilClose || m.responses.isIncomplete(last))
	m.session.IsIdle = m.Site != nil && len(open) == 0 && (last == nil || !m.responses.isIncomplete(last)) &&
		(len(m.requests.messages) > 0 || m.requests.isOpened && len(m.requests.stream.Ranges) == 0)
	if m.Callee != deployment.UnknownComponent && m.session.EndsCalls(m.ToClient) {
		for i := range open {
			m.reportOpenRequest(&open[i])
		}
	}
}

func (m *machine) getFramer(direction flow.Direction) *framer {
	if direction == m.ToServer {
		return &m.requests
	}
	return &m.responses
}

func (m *machine) isCurrent(framed *message) bool { return m.session.Span.Contains(framed.time) }

// describeHead returns the arrival of the header of framed. The body is ignored, since a receiver may act before it.
func (f *framer) describeHead(framed *message) dissect.Arrival {
	return f.stream.DescribeExtent(dissect.Extent{Start: framed.Start, End: framed.getHeadEnd()})
}

func (m *machine) addRequests() {
	for i := range m.requests.messages {
		if request := &m.requests.messages[i]; m.isCurrent(request) {
			m.session.CountUnit("HTTP requests")
			if event := m.addEvent(m.ToServer, request, m.requests.describeHead(request)); event != nil {
				event.Kind, event.CallID = wire.KindCall, m.GetCallID(request.Start)
				m.readContent(event, m.ToServer, request)
			}
		}
	}
}

func (m *machine) addResponses() {
	var turns *turnSurvey
	for i := range m.responses.messages {
		response := &m.responses.messages[i]
		if !m.isCurrent(response) && !response.isEarly {
			continue
		}
		request, when := m.getRequest(response), m.responses.describeHead(response)
		if response.isEarly { // it has crossed its request, which it must follow
			if when.DelayPast(request.time); !m.session.Span.Contains(when.First) {
				continue
			}
		}
		m.session.CountUnit("HTTP responses")
		if response.isInterim() || response.switchesToCalls() || request == nil && !m.mayAnswerLostRequest(response) {
			continue
		}
		if event := m.addResponse(request, response, when); event != nil && request != nil && !m.requests.isOpened {
			if turns == nil {
				turns = new(m.surveyTurns())
			}
			event.IsCallAmbiguous = event.IsCallAmbiguous || m.mayBeShifted(response, turns)
			event.IsCallAssumed = !turns.hasQuietState && !m.hasDrained(i) && !m.echoesOwnRequest(response)
		}
	}
}

// addResponse returns the reply that it adds, or nil if the caller got none. request may be nil.
func (m *machine) addResponse(request, response *message, when dissect.Arrival) *wire.Event {
	pause := noPause
	if m.dependsOnBody(response) {
		if cut := m.findCut(response); cut != nil {
			m.addCutResponse(request, when, cut)
			return nil
		}
		pause = m.classifyPause(response)
	}
	if pause == probableHang {
		m.session.AddSignal(dissect.UnfinishedBody, m.ToClient, when.First)
	}
	if pause >= probableHang {
		return nil
	}
	event := m.addEvent(m.ToClient, response, when)
	if event == nil {
		return nil
	}
	event.Kind, event.CallID = wire.KindReply, dissect.UnpairedCallID
	event.IsBodyUnfinished = pause == probableFeed
	if event.IsBodyUnfinished && m.ToClient == flow.Outbound {
		event.BodyDelay = m.measurePartialRead(response, when.Readable)
	}
	if request != nil {
		event.CallID, event.IsCallAmbiguous = m.GetCallID(request.Start), response.mayAnswerEarlierSlot
	}
	m.readContent(event, m.ToClient, response)
	return event
}

// addCutResponse adds the connection failure of request. It must lie in the tile of the response, whose header has the arrival when.
func (m *machine) addCutResponse(request *message, when dissect.Arrival, closing *dissect.Closing) {
	isLater := closing.First >= m.session.Span.End
	if m.session.Span.Contains(closing.First) {
		when = closing.Arrival
	}
	if abort := m.session.AddConnectionFailure(m.describeCall(request), m.ToServer, wire.ConnectionAborted, when); abort != nil {
		if abort.IsCutResponse = true; isLater {
			abort.BodyDelay = closing.First - abort.Time
		}
		if isLater && closing.Origin == wire.Recovered {
			abort.Uncertainty = max(abort.Uncertainty, int64(closing.Uncertainty), 1)
		}
	}
}

// mayAnswerLostRequest reports whether the tap may lack the request of response. Otherwise the server has
// timed out an idle connection, or rejected bytes that are no request.
func (m *machine) mayAnswerLostRequest(response *message) bool {
	const finLength = 1
	requests := &m.requests
	return response.status != statusRequestTimeout &&
		(!requests.isOpened || len(requests.messages) > 0 || response.received > requests.stream.FindHole(requests.start)+finLength)
}

func (m *machine) describeCall(request *message) wire.Message {
	return m.DescribeCall(request.Start, request.Start, request.time)
}

// addEvent adds framed as a message of unknown type, or returns nil if no component listens at the server.
func (m *machine) addEvent(direction flow.Direction, framed *message, when dissect.Arrival) *wire.Event {
	event := m.AddMessage(m.session, &m.Roles, direction, framed.Extent, when)
	if event != nil && direction == flow.Inbound {
		event.BodyDelay = m.measureBodyDelay(framed, when.Readable)
	}
	return event
}

// readContent gives event the type and the fields of framed.
func (m *machine) readContent(event *wire.Event, direction flow.Direction, framed *message) {
	described, values := m.readHeadValues(framed)
	if described == nil {
		m.session.UnknownTypeCount++
		return
	}
	if event.Type, event.Fields = described.Type, values; m.hasJSONFields {
		m.readBodyFields(event, direction, framed, described)
	}
	event.Failure = m.Types[described.Type].IsFailure(values)
	dissect.ClearLostContent(event)
}

// readHeadValues returns the description that framed matches, or nil, and the fields of its head.
func (m *machine) readHeadValues(framed *message) (*protocol.Message, []wire.Value) {
	var described *protocol.Message
	var texts []protocol.FieldText
	if framed.status == 0 {
		described = m.matcher.MatchRequest(m.described, framed.method, string(framed.target))
		texts = m.matcher.Fields
	} else {
		described = m.described.MatchStatus(framed.status)
	}
	if described == nil {
		return nil, nil
	}
	values := m.session.AllocateValues(len(m.Types[described.Type].Fields))
	for _, text := range texts {
		values[text.Index] = wire.NewTextValue(text.Text)
	}
	for i := range described.Fields {
		if field := &described.Fields[i]; field.Header != "" {
			if text, found := framed.findHeader(field.Header); found {
				values[field.Index] = wire.NewTextValue(string(text))
			}
		}
	}
	return described, values
}

// reportSkipped reports the positions of direction outside its messages and its tunnel.
func (m *machine) reportSkipped(direction flow.Direction) {
	position, messages := dissect.MinPosition, m.getFramer(direction).messages
	for i := range messages {
		if !messages[i].followsPrevious {
			m.session.SkipBytes(direction, dissect.Extent{Start: position, End: messages[i].Start})
		}
		position = messages[i].End
	}
	if !m.isTunnel() {
		m.session.SkipBytes(direction, dissect.Extent{Start: position, End: dissect.MaxPosition})
	}
}

func (m *machine) reportOpenRequest(request *message) {
	if closing := m.session.FindFirstClose(m.ToServer); closing != nil && closing.Position < request.End {
		return // the client has given up, and not half-closed
	}
	call := dissect.OpenCall{Message: m.describeCall(request), Direction: m.ToServer, ReplyStart: request.received}
	if last := m.responses.getLast(); last != nil {
		call.ReplyStart = max(call.ReplyStart, last.End)
	}
	// A whole line that is no status line may be a malformed response.
	if _, lineSize := cutLine(peekLine(m.responses.stream, call.ReplyStart)); lineSize == 0 {
		m.session.OpenCalls = append(m.session.OpenCalls, call)
	}
}
