package http1

import (
	"fmt"

	"kilntrace/internal/engine/dissect"
)

// diagnoseUndecoded adds a cause if bytes of the session's Span are a call or a reply that is no HTTP message.
func (m *machine) diagnoseUndecoded() {
	session := m.session
	clientHost, _ := session.GetHosts(m.ToServer)
	switch {
	case m.isTunnel() && m.responses.getLast().switchesToCalls() && (m.requests.stream.HasCurrent() || m.responses.stream.HasCurrent()):
		session.Causes = append(session.Causes, fmt.Sprintf(
			"a connection of protocol %q is upgraded to HTTP/2 or TLS, which the codec http1 cannot decode; disable that upgrade", m.described.Name))
	case m.hasMalformedResponse():
		session.Causes = append(session.Causes, fmt.Sprintf(
			"a response on the ports of protocol %q has no valid HTTP/1 status line; see kilntrace capture inspect", m.described.Name))
	case (m.requests.hasUnframedStart() || m.responses.hasUnframedStart()) && m.HasComponents(clientHost) &&
		m.countUndecodedTurns() > 0 && !m.isWebSocket():
		session.IsUndecodable = true
	}
}

// hasMalformedResponse reports whether the server answers an open request, in the session's Span, with a line that is no
// status line. The call would otherwise pass for unanswered.
func (m *machine) hasMalformedResponse() bool {
	open, last := m.listOpenRequests(), m.responses.getLast()
	if len(open) == 0 || last != nil && last.phase != complete || last == nil && !m.requests.isOpened {
		return false
	}
	s, position := m.responses.stream, open[0].received
	if last != nil {
		position = last.End
	}
	line, _ := cutLine(peekLine(s, position))
	return len(line) > 0 && m.session.Span.Contains(s.GetSegment(position).Time) && (m.requests.isOpened || m.surveyTurns().count > 0)
}

// countUndecodedTurns returns how often each side has at least answered the other before its first message. A body does not
// alternate with the other direction, so those bytes are of another protocol.
func (m *machine) countUndecodedTurns() int {
	if m.isTunnel() {
		return 0
	}
	return min(m.requests.countUnframedTurns(nil), m.responses.countUnframedTurns(nil))
}

// countUnframedTurns counts the ranges before the first message that certainly start a turn, and that isCounted accepts unless it is nil.
func (f *framer) countUnframedTurns(isCounted func(data []byte) bool) (count int) {
	s, end := f.stream, dissect.MaxPosition
	if len(f.messages) > 0 {
		end = f.messages[0].Start
	}
	for index := 0; index < len(s.Ranges) && s.Ranges[index].End <= end; index++ {
		r := &s.Ranges[index]
		startsTurn := index == 0 && f.isOpened && r.Start == f.start || index > 0 && s.Ranges[index-1].End == r.Start && s.StartsTurn(index)
		if data := r.GetBytes(r.Start); startsTurn && len(data) > 1 && (isCounted == nil || isCounted(data)) {
			count++
		}
	}
	return count
}

// isWebSocket reports whether most turns of the client start with a masked frame (RFC 6455, section 5.2). Such a connection
// was upgraded before its history, and carries no calls.
func (m *machine) isWebSocket() bool {
	const reservedBits, maskBit, controlBit, maxOpcode = 0x34, 0x80, 0x08, 2
	isFrame := func(data []byte) bool {
		return data[0]&reservedBits == 0 && data[0]&(controlBit-1) <= maxOpcode && data[1]&maskBit != 0
	}
	return !m.requests.isOpened && 2*m.requests.countUnframedTurns(isFrame) > m.requests.countUnframedTurns(nil)
}
