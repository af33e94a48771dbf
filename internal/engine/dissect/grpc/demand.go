package grpc

import (
	"kilntrace/internal/engine/dissect"
)

// A name is in the header block that first used it, or that sent it again after its eviction. Clients that send deadlines evict
// every entry within about a hundred calls. Otherwise only the start of the connection has it, and the id of a stream tells how many
// calls ago that was.
const (
	// maxEvictionCallCount is the number of calls that are replayed for a name.
	maxEvictionCallCount = 128
	// maxYoungCallCount is the age in calls up to which a connection is replayed from its start, for a name that nothing else settles.
	maxYoungCallCount = 1 << 14
	// maxNewCallCount is that age for any other name.
	maxNewCallCount = 16
)

func (m *machine) computeDemand() (demand dissect.Demand) {
	session := m.session
	if session.HasInputEnded() {
		return demand
	}
	for from := range m.frames {
		m.demandFrames(&demand, &m.frames[from])
	}
	for i := range m.calls {
		m.demandCall(&demand, &m.calls[i])
	}
	for i := range m.payloads {
		if m.hasStreams && m.isPayloadCurrent(&m.payloads[i]) {
			m.demandStreamedPayload(&demand, &m.payloads[i])
		}
	}
	if session.EndsCallsInSpan(m.ToClient) || m.isCurrent(&m.goAway) && (m.firstID == 0 || m.firstID > m.lastID) {
		demand.History = max(demand.History, session.MaxPause)
	}
	if session.HasHoles { // the streams around a hole show what it holds
		demand.Deadline = max(demand.Deadline, session.Span.Start+dissect.MaxFragmentDelay)
	}
	if session.IsOpened() {
		demand.History = 0
	}
	if len(session.ListClosings()) > 0 {
		demand.Deadline = min(demand.Deadline, session.Span.End)
	}
	return demand
}

// demandFrames adds what the bytes of the session's Span need to be whole frames.
func (m *machine) demandFrames(demand *dissect.Demand, frames *frameReader) {
	current := frames.stream.Current
	if !frames.stream.HasCurrent() {
		return
	}
	if frames.firstStart > current.Start {
		demand.History = max(demand.History, dissect.MaxFragmentDelay)
	}
	if frames.position >= current.Start && frames.position < current.End || !frames.isFramed && frames.position < current.End {
		deadline := m.session.Span.Start + dissect.MaxFragmentDelay
		if frames.isFramed {
			deadline = m.session.Span.End + m.session.MaxPause
		}
		demand.Deadline = max(demand.Deadline, deadline)
	}
}

// demandCall adds what the call and the reply of own need, if they are in the session's Span.
func (m *machine) demandCall(demand *dissect.Demand, own *call) {
	session := m.session
	isOpening, isEnding := m.isCurrent(&own.opening), m.isCurrent(&own.trailers) || m.isCurrent(&own.resets[server])
	if !isOpening && !isEnding && !m.isCurrent(&own.response) {
		return
	}
	if !own.opening.exists() && !m.isOpeningMissed(own) {
		demand.History, demand.LacksCall = max(demand.History, session.MaxReplyDelay), true
		return
	}
	found, doubt := m.identifyMethod(own)
	if doubt > 0 {
		m.demandName(demand, own, client, &own.opening, doubt > maxSettledDoubt)
	}
	if m.isCurrent(&own.trailers) && (!own.status.isKnown || own.status.doubt > 0) {
		replyType, doubt := m.identifyStatus(own)
		m.demandName(demand, own, server, &own.trailers, replyType == m.errorType || doubt > maxSettledDoubt)
	}
	request := &own.payloads[client]
	awaitsRequest := request.epoch == m.frames[client].epoch && (request.count == 0 || !m.payloads[request.current].isEnded)
	switch {
	case m.isEnded(own):
	case m.isCurrent(&own.response) && m.mayBeFeed(own):
		demand.Deadline = max(demand.Deadline, own.response.time+session.MaxReplyDelay)
	case isOpening && awaitsRequest && doubt <= maxSettledDoubt && found != nil && !found.Request.IsStream:
		demand.Deadline = max(demand.Deadline, own.opening.time+session.MaxReplyDelay)
	case isOpening && doubt > maxSettledDoubt && (awaitsRequest || own.identity.sampleCounts[server] == 0):
		demand.Deadline = max(demand.Deadline, session.Span.Start+dissect.MaxFragmentDelay)
	}
}

// mayOpenWithin reports whether the connection opens callCount calls within duration, at twice its present rate.
func (m *machine) mayOpenWithin(callCount, duration int64) bool {
	window := m.session.Window
	return float64(callCount)*float64(window.End-window.Start)/2 < float64(max(m.openedCount, 1))*float64(duration)
}

// demandName adds the history that may name what a block of own refers to, which from has sent at k.
func (m *machine) demandName(demand *dissect.Demand, own *call, from side, k *mark, isUnsettled bool) {
	age := int64(own.id / 2)
	isStartNear := age < maxYoungCallCount && m.mayOpenWithin(age, m.session.GetHorizon())
	// Earlier calls are samples of a method too. A status recurs only in a table that changes.
	mayRecur := m.openedCount < maxEvictionCallCount && (from == client || len(m.tables[from].entries) > 0)
	if shared := own.status.shared; from == server && shared != nil && shared.table.sampleCount < minStatusSampleCount {
		mayRecur = mayRecur || shared.getWeight() > 0
	}
	if followsHole := k.epoch > 1; k.exists() && !followsHole && (age < maxNewCallCount || isUnsettled && (isStartNear || mayRecur)) {
		demand.History = m.session.GetHorizon()
	}
}

// demandStreamedPayload adds what p, which starts in the session's Span, needs if it may be an event.
func (m *machine) demandStreamedPayload(demand *dissect.Demand, p *payload) {
	own := &m.calls[p.call]
	found, doubt := m.identifyMethod(own)
	isOpeningNear := m.firstID == 0 || m.mayOpenWithin((int64(m.firstID)-int64(own.id))/2, m.session.MaxReplyDelay)
	if !own.opening.exists() && !m.isOpeningMissed(own) && (own.payloads[p.side].count < minSampleCount || doubt > maxSettledDoubt && isOpeningNear) {
		demand.History = max(demand.History, m.session.MaxReplyDelay)
	}
	if found != nil && found.formats[p.side].isStream && !p.isEnded && !m.isEnded(own) && own.payloads[p.side].epoch == m.frames[p.side].epoch {
		demand.Deadline = max(demand.Deadline, m.session.Span.End+m.session.MaxPause)
	}
}

func (m *machine) isPayloadCurrent(p *payload) bool {
	stream := m.frames[p.side].stream
	return p.Start >= stream.Current.Start && p.Start < stream.Current.End && m.session.Span.Contains(stream.GetSegment(p.Start).Time)
}
