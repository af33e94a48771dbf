package opaque

import (
	"time"

	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/packets/packet"
)

// Some commands get no response: those that end a session, and others such as the COM_STMT_CLOSE of MySQL.

const (
	// maxOneWaySize bounds such a command, and maxBareCommandSize one without an argument, such as the Terminate of PostgreSQL.
	maxOneWaySize, maxBareCommandSize = 32, len("quit\r\n")
	// minOneWayRatio is how many times longer a server has been silent after a one-way command than after the call that it then answers.
	minOneWayRatio = 16
	// minCallTimeout is the time within which a client that closes has not timed out.
	minCallTimeout = int64(50 * time.Millisecond)
)

// isOneWay reports whether reply, which follows the calls earlier and later, answers only the latter. A server that recovers from a stall
// rarely does so just after a call.
func (m *machine) isOneWay(earlier, later, reply burst) bool {
	return m.measureContent(m.requests, earlier.Extent) <= maxOneWaySize && later.time-earlier.lastTime > minOneWayRatio*(reply.time-later.lastTime)
}

// announcesClose reports whether b, the last message of the client, only ends its session: it is short, and one side closes without a
// response. The server can be first, since it may run before the client continues. The only request of a connection ends none, since its
// sender may have half-closed it.
func (m *machine) announcesClose(b burst) bool {
	size, deadline := m.measureContent(m.requests, b.Extent), b.lastTime+dissect.MaxWriteGap
	if size > maxOneWaySize {
		return false
	}
	response := dissect.Extent{Start: b.received, End: max(b.received, m.responses.GetEnd())}
	hasAlert := m.isAlert(m.responses, response)
	if hasAlert && m.responses.GetSegment(response.Start).Time <= deadline && m.responses.GetAcknowledged(response.Start, m.requests) > b.Start {
		return true
	}
	// A server that dies closes too, but probably not just at a command without an argument.
	isBare := size <= maxBareCommandSize && (hasAlert || response.Start == response.End)
	_, recordSize := readRecord(m.responses, response.Start)
	if isUndecided := response.Start == response.End || response.Start+recordSize > response.End; isUndecided && size <= maxBareCommandSize &&
		m.session.Span.Contains(b.time) && m.findClose(m.ToClient) == nil {
		m.closeDemand.Deadline = max(m.closeDemand.Deadline, b.lastTime+dissect.MaxFragmentDelay)
	}
	if len(m.session.ListClosings()) == 0 && !hasAlert {
		return false
	}
	client, server := m.session.GetSender(m.ToServer), m.session.GetSender(m.ToClient)
	if b.Start == client.Start {
		return false
	}
	isClientPrompt := client.Close != nil && client.Close.First <= deadline
	if isClientPrompt && getAcknowledged(client.Close.Segment, m.responses) <= b.received {
		return true
	} else if !isBare || !hasAlert && (server.Close == nil || server.Close.Position != b.received) {
		return false
	}
	if isClientPrompt || server.Close != nil && server.Close.First <= deadline {
		return true
	} else if hasAlert {
		return m.precedesSlowClose(b, m.responses.GetSegment(response.Start))
	}
	return m.precedesSlowClose(b, server.Close.Segment)
}

// precedesSlowClose reports whether the bare command b ends its session, although the server closes only later, with the segment server.
// Within TLS, b must have the size of such a command, and the previous call another. Either the server sends an alert, which one that
// dies does not, or the client closes first; but not at its timeout.
func (m *machine) precedesSlowClose(b burst, server *flow.Segment) bool {
	if server.Time > b.lastTime+dissect.MaxFragmentDelay {
		return false
	} else if contentType, _ := readRecord(m.requests, b.Start); contentType != applicationData {
		return isSessionEnd(m.requests, b.Extent)
	}
	client := m.findClose(m.ToServer)
	isClientFirst := client != nil && client.Time < server.Time
	if m.measureContent(m.requests, b.Extent) != len(terminateCommand) || server.Flags&packet.RST != 0 || getAcknowledged(server, m.requests) < b.End ||
		isClientFirst && client.Time > b.lastTime+minCallTimeout || !isClientFirst && server.Length == 0 {
		return false
	} else if len(m.exchanges) == 0 {
		m.closeDemand.History = m.session.MaxPause
		return m.handshake.End != b.Start
	}
	return m.measureContent(m.requests, m.exchanges[len(m.exchanges)-1].call.Extent) != len(terminateCommand)
}
