package http1

import (
	"bytes"
	"slices"
	"time"

	"kilntrace/internal/model/wire"
)

// Nothing in a segment shows whether it lies within a body or a tunnel, or how many requests are open. Without the SYN, the
// machine is synchronized at a turn: a request that starts where the previous response has acknowledged, and that acknowledges
// exactly that response. Both streams are at a message boundary there. Pairing also assumes that no request was open, which is
// wrong for a pipeline that has not drained.

const (
	// maxBodyDuration is how far back the header of a body is searched for a tile without anything like a start line.
	maxBodyDuration = int64(4 * time.Second)
	// The search ends after maxTurnCount turns, or after one turn and maxTurnHistorySize bytes. Neither holds for a
	// connection with a sign of pipelining.
	maxTurnCount       = 128
	maxTurnHistorySize = 4 << 20
	// promptTurnCount consecutive turns with prompt responses show that no request was open at their start. A response
	// is prompt if the pause before its request, and the difference from the previous pause, are promptFactor times longer.
	promptTurnCount = 4
	promptFactor    = 4
	// maxEchoDistance is the number of earlier requests whose fields a response is compared with.
	maxEchoDistance = 16
)

// getHistoryDemand returns dissect.Demand.History.
func (m *machine) getHistoryDemand() int64 {
	if m.requests.isOpened || m.isTunnel() {
		return 0
	}
	if m.AreRolesAssumed && m.countUndecodedTurns() < maxTurnCount {
		return m.session.GetHorizon()
	}
	if !m.session.EndsCallsInSpan(m.ToClient) && !m.requests.mayStartInSpan() && !m.responses.mayStartInSpan() {
		if count := m.countUndecodedTurns(); count >= maxTurnCount || m.surveyTurns().count > 0 ||
			!m.requests.stream.HasCurrent() && !m.responses.stream.HasCurrent() {
			return 0
		} else if count == 0 {
			return maxBodyDuration
		}
		return m.session.GetHorizon()
	}
	if m.lacksRequest() || !m.isSynchronized() {
		return m.session.GetHorizon()
	}
	return 0
}

// lacksRequest reports whether the request of a response of the session's Span precedes the stream.
func (m *machine) lacksRequest() bool {
	for i := range m.responses.messages {
		if response := &m.responses.messages[i]; response.slot == 0 && !response.isInterim() && m.isCurrent(response) {
			return true
		}
	}
	return false
}

func (m *machine) isSynchronized() bool {
	turns := m.surveyTurns()
	isLong := turns.count >= maxTurnCount || turns.count > 0 && m.requests.measureInput()+m.responses.measureInput() > maxTurnHistorySize
	if turns.hasQuietState || !isLong {
		return turns.hasQuietState || m.countUndecodedTurns() >= maxTurnCount
	}
	hasShiftedEcho := func(response message) bool {
		return m.isCurrent(&response) && !response.isInterim() && m.getRequest(&response) != nil && m.echoesEarlierRequest(&response)
	}
	return len(m.responses.messages) >= maxTurnCount*maxTurnCount ||
		!turns.isPipelined && !slices.ContainsFunc(m.responses.messages, hasShiftedEcho)
}

func (f *framer) measureInput() int {
	if len(f.stream.Ranges) == 0 {
		return 0
	}
	return f.stream.GetEnd() - f.stream.Ranges[0].Start
}

// mayStartInSpan reports whether the bytes of the session's Span can be, or begin, a start line under some framing.
func (f *framer) mayStartInSpan() bool {
	s := f.stream
	for index := s.FindRange(s.Current.Start); index < len(s.Ranges) && s.Ranges[index].Start < s.Current.End; index++ {
		data := s.Ranges[index].GetBytes(s.Ranges[index].Start)
		if s.StartsTurn(index) && mayStartMessage(data, f.isRequest) || bytes.Contains(data, httpVersion) {
			return true
		}
	}
	return false
}

// hasUnframedStart reports whether some bytes of the session's Span precede every message.
func (f *framer) hasUnframedStart() bool {
	return f.stream.HasCurrent() && (len(f.messages) == 0 || f.messages[0].Start > f.stream.Current.Start)
}

// turnSurvey describes the turns before the session's Span.
type turnSurvey struct {
	count int
	// hasQuietState says that no request was open at some turn. Alternation alone does not show that, since a client
	// that keeps several requests open alternates too.
	hasQuietState bool
	isPipelined   bool // some request was sent while another was open
	// hasIdleTurn says that the pause before some turn was promptFactor times longer than any earlier response took, as
	// between two batches of a pipeline that drains.
	hasIdleTurn bool
}

func (m *machine) surveyTurns() (survey turnSurvey) {
	var previous *message // the latest final response
	var previousPause, longestDelay int64
	promptCount := 0
	for i := range m.responses.messages {
		response := &m.responses.messages[i]
		if response.isInterim() {
			continue
		}
		request, earlier := m.getRequest(response), previous
		if previous = response; earlier == nil || request == nil {
			promptCount = 0
			continue
		}
		if request.time >= m.session.Span.Start {
			break
		}
		delay, pause := response.time-request.time, request.time-earlier.time
		longestDelay = max(longestDelay, delay)
		survey.isPipelined = survey.isPipelined || request.received <= earlier.Start
		if !earlier.hasEnd() || request.received != earlier.End || earlier.received != request.Start {
			promptCount = 0
			continue
		}
		survey.count++
		survey.hasIdleTurn = survey.hasIdleTurn || pause > promptFactor*longestDelay && survey.isPipelined
		if promptCount++; promptFactor*delay >= min(pause, max(pause-previousPause, previousPause-pause)) {
			promptCount = 0
		}
		previousPause = pause
		survey.hasQuietState = survey.hasQuietState || promptCount >= promptTurnCount
	}
	return survey
}

// mayBeShifted reports whether response may answer an earlier request than that of its slot, on a connection without its SYN.
func (m *machine) mayBeShifted(response *message, turns *turnSurvey) bool {
	return !turns.hasQuietState && (turns.isPipelined && !turns.hasIdleTurn || m.echoesEarlierRequest(response))
}

// hasDrained reports whether the request of a response up to index follows a silence in which an open one would have been answered.
func (m *machine) hasDrained(index int) bool {
	for ; index >= 0; index-- {
		response, silenceStart := &m.responses.messages[index], m.session.HistoryStart
		if index > 0 {
			silenceStart = m.responses.messages[index-1].time
		} else {
			m.session.UsesHistoryStart = true
		}
		if request := m.getRequest(response); request != nil && !response.isInterim() &&
			request.time-silenceStart > promptFactor*(response.time-request.time) {
			return true
		}
	}
	return false
}

// echoesOwnRequest reports whether a field of response equals the one with its name in its request.
func (m *machine) echoesOwnRequest(response *message) bool {
	described, values := m.readHeadValues(response)
	for field, value := range values {
		if value.Present && m.readField(m.getRequest(response), m.Types[described.Type].Fields[field].Name) == value {
			return true
		}
	}
	return false
}

// echoesEarlierRequest reports whether a field of response differs from the one with its name in its request, and equals that of
// an earlier request.
func (m *machine) echoesEarlierRequest(response *message) bool {
	described, values := m.readHeadValues(response)
	for field, value := range values {
		name := m.Types[described.Type].Fields[field].Name
		if own := m.readField(m.getRequest(response), name); !value.Present || !own.Present || own.Number == value.Number {
			continue
		}
		index := m.slots[response.slot].request
		for earlier := max(0, index-maxEchoDistance); earlier < index; earlier++ {
			if m.readField(&m.requests.messages[earlier], name) == value {
				return true
			}
		}
	}
	return false
}

// readField returns the value of the field of framed with name, which may be absent.
func (m *machine) readField(framed *message, name string) wire.Value {
	if described, values := m.readHeadValues(framed); described != nil {
		if index := m.Types[described.Type].FindField(name); index >= 0 {
			return values[index]
		}
	}
	return wire.Value{}
}
