package rasta

import (
	"fmt"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// horizon is how far from a telegram its retransmission is searched, unless confirmations show a longer outage. After that time, a
// command is also superseded by the next one.
const horizon = MaxChannelDelay

// machine implements dissect.Machine and dissect.Retransmitter. A later PDU can revoke an earlier one, so its state is the
// PDUs of the session's Window, from which each Advance derives the messages.
type machine struct {
	*Codec
	session   *dissect.Session
	partCount int              // of the session's parts in pdus
	pdus      [2][]capturedPDU // by flow.Direction
	hasData   bool             // in the session's Span
	flows     [2]pduFlow
	messages  []sciMessage
	isPaired  bool // messages reflects pdus
}

func (m *machine) Reset(session *dissect.Session) {
	*m = machine{Codec: m.Codec, session: session, pdus: [2][]capturedPDU{m.pdus[0][:0], m.pdus[1][:0]}, messages: m.messages[:0]}
}

func (m *machine) Advance() (demand dissect.Demand) {
	session := m.session
	if session.HasInputEnded() && m.isPaired && m.partCount == len(session.Parts) {
		return demand
	}
	m.isPaired = false
	for ; m.partCount < len(session.Parts); m.partCount++ {
		m.consumePart(session.Parts[m.partCount])
	}
	if !m.hasData && !session.HasHoles {
		return demand
	}
	m.flows = newFlows(m.pdus)
	maxDelay := max(session.MaxReplyDelay, horizon)
	for direction := range m.flows {
		f := &m.flows[direction]
		f.linkRetransmissions()
		if f.hasRetransmission || f.mayFollowRequest(session.Span) || session.HasHoles {
			demand.History = max(demand.History, horizon)
		}
		// If the tap has only the slow copy of a connection request, the connection is older.
		if f.lacksRequestedPDU() || len(f.openings) > 0 && f.openings[0]-MaxChannelDelay < session.Window.Start {
			demand.History = maxDelay
		}
		if f.hasUnconfirmedPDU(session.Span) || f.lacksConfirmedPDU(session.Span) {
			demand.Deadline = max(demand.Deadline, session.Span.Start+horizon)
		}
		if wait := f.measureRetransmissionWait(session.Span, maxDelay); wait > 0 {
			demand.Deadline = max(demand.Deadline, session.Span.Start+wait)
		}
	}
	if demand.Deadline >= session.Window.End && !session.HasInputEnded() {
		return demand // an outage would otherwise pair the whole window again for each of its tiles
	}
	pairing := statusPairing{types: m.Types, span: session.Span, maxDelay: maxDelay}
	m.listMessages()
	m.isPaired = true
	pairing.pairStatuses(m.messages, &m.flows)
	if pairing.requiredStart < session.Window.Start {
		demand.History = max(demand.History, min(session.Span.Start-pairing.requiredStart, maxDelay))
	}
	if pairing.isAmbiguous {
		demand.Deadline = max(demand.Deadline, session.Span.Start+horizon)
	}
	return demand
}

func (m *machine) consumePart(part *flow.Connection) {
	for direction, datagrams := range part.Segments {
		m.pdus[direction] = slices.Grow(m.pdus[direction], len(datagrams))
		for i := range datagrams {
			payload := part.GetPayload(&datagrams[i])
			if pdu, valid := parseHeader(payload); valid {
				pdu.body = m.getBody(payload, *m.described.SafetyCodeSize)
				m.pdus[direction] = append(m.pdus[direction], capturedPDU{safetyPDU: pdu, datagram: payload, when: dissect.DescribeSegment(part, &datagrams[i])})
				m.hasData = m.hasData || pdu.isData() && part == m.session.Current
			}
		}
	}
}

// listMessages sets m.messages, in causal order.
func (m *machine) listMessages() {
	hasPeerTap := m.Site == nil || m.Site.Hosts[m.session.Current.Peer].IsCaptured()
	received, sent := m.flows[flow.Inbound].listAccepted(m.session.Span, hasPeerTap), m.flows[flow.Outbound].listTransmissions(m.session.Span)
	for m.messages = m.messages[:0]; len(received)+len(sent) > 0; {
		if len(sent) == 0 || len(received) > 0 && received[0].when.First <= sent[0].when.First {
			m.messages, received = m.appendMessages(m.messages, received[0], flow.Inbound), received[1:]
		} else {
			m.messages, sent = m.appendMessages(m.messages, sent[0], flow.Outbound), sent[1:]
		}
	}
	sortCausally(m.messages)
}

func (m *machine) Finish() {
	for direction, pdus := range m.pdus {
		for _, pdu := range pdus[findFirstPDU(pdus, m.session.Span.Start):findFirstPDU(pdus, m.session.Span.End)] {
			m.reportPDU(flow.Direction(direction), &pdu)
		}
		m.diagnoseIDs(pdus)
	}
	for i := range m.messages {
		if m.session.Span.Contains(m.messages[i].when.First) {
			m.addMessage(&m.messages[i])
		}
	}
}

func (m *machine) AwaitsRetransmission(direction flow.Direction, first, last uint32, span timeline.Range) bool {
	next := m.flows[direction].findLastPDU(span)
	return next != nil && m.flows[direction].isRejected(first+next.shift, last+next.shift)
}

// reportPDU adds the signal of a heartbeat or a disconnection, and counts pdu and its telegrams.
func (m *machine) reportPDU(direction flow.Direction, pdu *capturedPDU) {
	isCounted := m.Site == nil // only an inspection reads the counts
	if isCounted {
		m.session.CountUnit(fmt.Sprintf("RaSTA PDUs of type %d", pdu.kind))
	}
	switch {
	case pdu.kind == heartbeatPDU:
		m.session.AddSignal(dissect.Heartbeat, direction, pdu.when.First)
	case pdu.kind == disconnectionPDU && len(pdu.body) >= 4:
		m.session.AddSignal(dissect.Disconnect, direction, pdu.when.First)
	case pdu.isData():
		telegrams, undecodedCount := pdu.splitTelegrams()
		for i := 0; i < len(telegrams) && isCounted; i++ {
			m.session.CountUnit(fmt.Sprintf("SCI telegrams of protocol 0x%02x", telegrams[i][0]))
		}
		if m.session.UndecodedByteCount += undecodedCount; undecodedCount > 0 {
			m.diagnoseSafetyCode(pdu.datagram, len(telegrams))
		}
	}
}

func (m *machine) addMessage(message *sciMessage) {
	from, to := deployment.UnknownComponent, deployment.UnknownComponent
	if m.Site != nil {
		from, _ = m.Site.FindComponent(message.getSender())
		to, _ = m.Site.FindComponent(message.getReceiver())
		if from == deployment.UnknownComponent || to == deployment.UnknownComponent {
			m.session.UnknownComponentCount++
			return
		}
	}
	event := m.session.AddEvent(message.direction, uint64(message.sequence-message.shift), len(message.telegram), message.when)
	event.ID.Ordinal, event.CallID = message.ordinal, message.getCallID()
	event.Kind, event.From, event.To = wire.KindEvent, from, to
	if event.IsDiscarded = message.isAbandoned; event.IsDiscarded && !event.Outbound {
		event.DeliveryUnknown = true // so it starts no run
	}
	described := message.asRequest
	if message.command != nil {
		described = message.asReply
		event.CallID, event.IsCallAmbiguous = message.command.getCallID(), message.isAmbiguous
	} else if described == nil && message.asReply != nil {
		described, event.CallID = message.asReply, dissect.UnpairedCallID
	}
	if described == nil {
		m.session.UnknownTypeCount++
		m.diagnoseByteOrder(message.telegram)
		return
	}
	m.session.ReadMessage(event, described, message.telegram)
}
