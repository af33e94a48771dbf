package opaque

import (
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/packets/packet"
)

// Some commands get no response: those that end a session, and others such as the COM_STMT_CLOSE of MySQL.

const (
	// maxOneWaySize bounds such a command, and maxBareCommandSize one without an argument, such as the Terminate of PostgreSQL.
	maxOneWaySize, maxBareCommandSize = 32, len("quit\r\n")
	// minOneWayRatio is how many times longer a server has been silent after a one-way command than after the call that it then answers.
	minOneWayRatio = 16
)

// isOneWay reports whether reply, which follows the calls earlier and later, answers only the latter. A server that recovers from a stall
// rarely does so just after a call.
func (m *machine) isOneWay(earlier, later, reply burst) bool {
	return measureContent(m.requests, earlier.Extent) <= maxOneWaySize && later.time-earlier.lastTime > minOneWayRatio*(reply.time-later.lastTime)
}

// announcesClose reports whether b, the last message of the client, only ends its session: it is short, and one side closes at once without
// a response. The server can be first, since it may run before the client continues. The only request of a connection ends none, since its
// sender may have half-closed it.
func (m *machine) announcesClose(b burst) bool {
	size, deadline := measureContent(m.requests, b.Extent), b.lastTime+dissect.MaxWriteGap
	if size > maxOneWaySize {
		return false
	}
	response := dissect.Extent{Start: b.received, End: max(b.received, m.responses.GetEnd())}
	hasAlert := isAlert(m.responses, response)
	if hasAlert && m.responses.GetSegment(response.Start).Time <= deadline && m.responses.GetAcknowledged(response.Start, m.requests) > b.Start {
		return true
	} else if len(m.session.ListClosings()) == 0 {
		return false
	}
	client, server := m.session.GetSender(m.ToServer), m.session.GetSender(m.ToClient)
	if b.Start == client.Start {
		return false
	}
	if closing := client.Close; closing != nil && closing.First <= deadline &&
		(closing.Segment.Flags&packet.ACK == 0 || m.responses.GetPosition(closing.Segment.Acknowledgement, closing.Segment.Time) <= b.received) {
		return true
	}
	// A server that dies closes too, but probably not just at a command without an argument.
	return size <= maxBareCommandSize && server.Close != nil && (server.Close.Position == b.received || hasAlert) &&
		(server.Close.First <= deadline || client.Close != nil && client.Close.First <= deadline)
}
