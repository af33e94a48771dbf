package grpc

import (
	"fmt"
	"slices"

	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

func (m *machine) Finish() {
	session, hasOpenCall := m.session, false
	for i := range m.calls {
		own := &m.calls[i]
		if m.isCurrent(&own.opening) {
			if m.addCall(own); m.mayStayOpen(own) {
				session.AddSignal(dissect.OpenStream, m.ToServer, own.opening.time).Sequence = own.id
			}
		}
		if m.isCurrent(&own.response) && m.hasHeaderAsReply(own) {
			m.addHeaderAsReply(own)
		}
		if m.isCurrent(&own.trailers) {
			m.addTrailers(own)
		}
		hasOpenCall = m.addEndWithoutReply(own) || hasOpenCall
	}
	for i := range m.payloads {
		if m.hasStreams && m.isPayloadCurrent(&m.payloads[i]) {
			m.addStreamedPayload(&m.payloads[i])
		}
	}
	session.IsIdle = m.Site != nil && !hasOpenCall && (session.IsOpened() || session.EndsCallsInSpan(m.ToClient))
	for from, direction := range m.directions {
		frames := &m.frames[from]
		for _, skipped := range frames.skipped {
			session.SkipBytes(direction, skipped)
		}
		session.SkipBytes(direction, dissect.Extent{Start: frames.position, End: dissect.MaxPosition})
	}
	m.diagnoseUndecoded()
}

// addEvent adds the bytes of extent as a message of own, or returns nil if no component listens at the server.
func (m *machine) addEvent(own *call, from side, extent dissect.Extent, kind wire.Kind) *wire.Event {
	event := m.AddMessage(m.session, &m.Roles, m.directions[from], extent, m.frames[from].stream.DescribeExtent(extent))
	if event != nil {
		event.Kind, event.CallID = kind, m.GetCallID(int(own.id))
	}
	return event
}

// setContent gives event its type, and the fields of p in format unless that is nil.
func (m *machine) setContent(event *wire.Event, messageType wire.TypeIndex, doubt uint16, p *payload, format *payloadFormat) {
	described := &m.Types[messageType]
	event.Type, event.Failure, event.TypeDoubt = messageType, described.Failure, doubt
	event.Fields = m.session.AllocateValues(len(described.Fields))
	if p != nil && format != nil {
		if data, isCut := m.readContent(p); !format.layout.readValues(event.Fields, data, isCut) {
			clear(event.Fields)
			m.session.Causes = append(m.session.Causes, fmt.Sprintf(
				"the payload of a message %q does not fit its .proto file, so its fields are unknown; update proto_files", described.Name))
		}
	}
	dissect.ClearLostContent(event)
}

// findSolePayload returns the payload that from has sent on own, and its format, if found has no stream there. Either may be nil.
func (m *machine) findSolePayload(own *call, from side, found *method) (*payload, *payloadFormat) {
	if found == nil || found.formats[from].isStream || own.payloads[from].count != 1 {
		return nil, nil
	}
	return &m.payloads[own.payloads[from].current], &found.formats[from]
}

func (m *machine) addCall(own *call) {
	m.session.CountUnit("gRPC calls")
	event := m.addEvent(own, client, own.opening.Extent, wire.KindCall)
	found, doubt := m.identifyMethod(own)
	if event == nil {
		return
	} else if found == nil {
		m.session.UnknownTypeCount++
		return
	}
	if doubt > 0 {
		m.session.CountUnit("gRPC calls whose method is inferred")
	}
	request, format := m.findSolePayload(own, client, found)
	if stream := m.frames[client].stream; request != nil && !event.Outbound && request.End <= stream.GetEnd() {
		// The handler starts once it has the request.
		last := stream.Ranges[stream.FindRange(request.End-1)].Start
		event.EffectiveTime = max(event.EffectiveTime, stream.DescribeExtent(dissect.Extent{Start: last, End: last + 1}).Readable)
	}
	m.setContent(event, found.callType, doubt, request, format)
}

func (m *machine) addTrailers(own *call) {
	replyType, doubt := m.identifyStatus(own)
	if !m.hasHeaderAsReply(own) {
		m.addReply(own, &own.trailers, replyType, doubt)
	} else if replyType != m.statusTypes[statusOK] && m.findCancellation(own) == nil {
		if event := m.addReply(own, &own.trailers, replyType, doubt); event != nil { // its call has had a reply
			event.CallID = dissect.UnpairedCallID
		}
	}
}

// addReply adds the frame at k as the reply of own, or returns nil.
func (m *machine) addReply(own *call, k *mark, replyType wire.TypeIndex, doubt uint16) *wire.Event {
	m.session.CountUnit("gRPC replies")
	event := m.addEvent(own, server, k.Extent, wire.KindReply)
	if event == nil {
		return nil
	}
	var response *payload
	var format *payloadFormat
	// The fields of an uncertain method could have wrong names.
	if found, methodDoubt := m.identifyMethod(own); replyType == m.statusTypes[statusOK] && (own.opening.exists() || methodDoubt <= maxSettledDoubt) {
		response, format = m.findSolePayload(own, server, found)
	}
	if format != nil && format.messageType != replyType {
		format = nil
	}
	event.IsDiscarded = k == &own.trailers && m.findCancellation(own) != nil
	m.setContent(event, replyType, doubt, response, format)
	return event
}

// addEndWithoutReply reports the cancellation or the abort of own. isOpen says that nothing has ended it.
func (m *machine) addEndWithoutReply(own *call) (isOpen bool) {
	session := m.session
	if cancellation := m.findCancellation(own); cancellation != nil && m.isCurrent(cancellation) {
		session.CountUnit("gRPC cancellations")
		session.AddSignal(dissect.Cancel, m.ToServer, cancellation.time).Sequence = own.id
	}
	abort := m.findAbort(own)
	if !own.opening.exists() || m.isEnded(own) && abort == nil || m.hasHeaderAsReply(own) {
		return false
	}
	described := m.DescribeCall(int(own.id), own.opening.Start, own.opening.time)
	switch streams := [2]*dissect.Stream{m.frames[client].stream, m.frames[server].stream}; {
	case m.Site != nil && m.Callee == deployment.UnknownComponent:
	case abort != nil:
		session.AddConnectionFailure(described, m.ToServer, wire.ConnectionAborted, streams[server].DescribeExtent(dissect.Extent{Start: abort.Start, End: abort.Start + 1}))
	case m.Site != nil && session.EndsCalls(m.ToClient):
		session.OpenCalls = append(session.OpenCalls, dissect.OpenCall{
			Message: described, Direction: m.ToServer, ReplyStart: m.findReplyStart(own),
		})
	}
	return abort == nil
}

// addStreamedPayload adds p as an event, if it is one of a stream.
func (m *machine) addStreamedPayload(p *payload) {
	own := &m.calls[p.call]
	found, doubt := m.identifyMethod(own)
	isRepeated := own.payloads[p.side].count > 1
	if found != nil && !found.formats[p.side].isStream || !isRepeated && (found == nil || m.isOpeningMissed(own)) {
		return
	}
	m.session.CountUnit("gRPC streamed messages")
	// The frames of other streams can lie within a long payload, so its start stands for it.
	event := m.addEvent(own, p.side, dissect.Extent{Start: p.Start, End: max(p.Start+1, min(p.End, p.Start+prefixSize+len(p.data)))}, wire.KindEvent)
	if event == nil {
		return
	}
	if event.CallID = 0; found == nil {
		m.session.UnknownTypeCount++
		return
	}
	m.setContent(event, found.formats[p.side].messageType, doubt, p, &found.formats[p.side])
}

// diagnoseUndecoded reports the bytes of the session's Span that are of another protocol, or malformed.
func (m *machine) diagnoseUndecoded() {
	session := m.session
	if clientHost, _ := session.GetHosts(m.ToServer); m.Site == nil || m.Callee == deployment.UnknownComponent || !m.HasComponents(clientHost) {
		return
	}
	isMalformed, isUnframed := m.isMalformed, true
	for from := range m.frames {
		frames := &m.frames[from]
		isUnframed = isUnframed && frames.firstStart == dissect.MaxPosition && len(frames.stream.Ranges) > 0
		isMalformed = isMalformed || frames.firstStart != dissect.MaxPosition && slices.ContainsFunc(frames.malformed, func(position int) bool {
			return session.Span.Contains(frames.stream.GetSegment(position).Time)
		})
	}
	if session.IsUndecodable = isUnframed && session.Current.HasPayload(); isMalformed {
		session.Causes = append(session.Causes, fmt.Sprintf(
			"a connection of protocol %q has a malformed HTTP/2 frame, header block or gRPC message; see kilntrace capture inspect", m.described.Name))
	}
}
