package decode

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// rastaHorizon is how far from a telegram its retransmission is searched, unless confirmations show a longer outage. After that time, a command is also
// superseded by the next one.
const rastaHorizon = int64(2 * time.Second)

// rastaCodec decodes EULYNX SCI telegrams over RaSTA.
type rastaCodec struct {
	*protocol.Protocol
	checkCode checkCode
	layouts   []*messageLayout // parallel to Messages
}

func newRaSTACodec(p *protocol.Protocol, types []wire.Type) rastaCodec {
	r := rastaCodec{Protocol: p, checkCode: checkCodes[p.CheckCode]}
	for i := range p.Messages {
		r.layouts = append(r.layouts, newMessageLayout(&p.Messages[i], &types[p.Messages[i].Type], true))
	}
	return r
}

func (r rastaCodec) GetSequenceBits() int { return 32 }

func (r rastaCodec) MeasureDatagram(payload []byte) int {
	if size := int(readInteger(payload[:min(2, len(payload))], true)); size < len(payload) && r.checkCode.isIntact(payload[:size]) {
		return size
	}
	return len(payload)
}

func (r rastaCodec) NumberDatagram(payload []byte) (first, count uint32) {
	if !r.checkCode.isIntact(payload) {
		return 0, 0
	}
	pdu, _ := parseRaSTAHeader(payload)
	return pdu.sequence, 1
}

func (r rastaCodec) identifyEndpoints(payload []byte) (source, destination uint16, valid bool) {
	pdu, valid := parseRaSTAHeader(payload)
	return uint16(pdu.sender ^ pdu.sender>>16), uint16(pdu.receiver ^ pdu.receiver>>16), valid
}

// appendPDUs appends the PDUs of the tile at offset to pdus.
func (r rastaCodec) appendPDUs(pdus []capturedPDU, c *connectionDecoder, offset int, direction flow.Direction) []capturedPDU {
	connection := c.getConnection(offset)
	pdus = slices.Grow(pdus, len(connection.Segments[direction]))
	for i := range connection.Segments[direction] {
		segment := &connection.Segments[direction][i]
		const bodyStart = redundancyHeaderSize + safetyHeaderSize
		payload := connection.GetPayload(segment)
		if pdu, valid := parseRaSTAHeader(payload); valid {
			pdu.body = payload[bodyStart:max(bodyStart, len(payload)-r.checkCode.size-*r.SafetyCodeSize)]
			pdus = append(pdus, capturedPDU{rastaPDU: pdu, when: describeSegment(connection, segment)})
		}
	}
	return pdus
}

// readFlows returns both directions from the tile at offset first to that at offset last, and on until the PDUs of the
// current tile are confirmed and a slow channel has delivered those before them.
func (r rastaCodec) readFlows(c *connectionDecoder, first, last int) (flows [2]rastaFlow) {
	horizon := timeline.CountTiles(rastaHorizon)
	isInOutage := false
	var pdus [2][]capturedPDU
	for offset, isOpen := first, true; offset <= last || offset <= horizon && isOpen || isInOutage; offset++ {
		for direction := range flow.DirectionCount {
			pdus[direction] = r.appendPDUs(pdus[direction], c, offset, direction)
		}
		if offset < last {
			continue
		}
		flows, isOpen = newRaSTAFlows(pdus), false
		for direction := range flow.DirectionCount {
			isOpen = isOpen || flows[direction].hasUnconfirmedPDU(c.span) || flows[direction].lacksConfirmedPDU(c.span)
		}
		isInOutage = isOpen && horizon <= offset && offset < timeline.CountTiles(c.MaxReplyDelay) && !c.lacksWholeTile(offset) &&
			(flows[flow.Inbound].mayRetransmit(c.span) || flows[flow.Outbound].mayRetransmit(c.span))
	}
	for direction := range flow.DirectionCount {
		flows[direction].indexRequests()
	}
	return flows
}

func (r rastaCodec) isAwaited(c *connectionDecoder, hole Hole) bool {
	flows := r.readFlows(c, -timeline.CountTiles(rastaHorizon), 0)
	next := flows[flow.Inbound].findLastPDU(hole.Span)
	return next != nil && flows[flow.Inbound].isRejected(hole.Start+next.shift)
}

// sciMessage is a telegram that an application sent or received.
type sciMessage struct {
	telegram
	when      arrival
	sendBound int64 // when.first, or the time of a message that shows it to be earlier; set by sortCausally
	direction flow.Direction
	sequence  uint32
	confirmed uint32
	shift     uint32 // see capturedPDU
	ordinal   uint32
	// asReply and asRequest are its descriptions as a reply and as a call or an event. Each may be nil.
	asReply, asRequest *messageLayout
	command            *sciMessage // the call that it answers, or nil
	alternative        *sciMessage // of a failure: a superseded call with equal fields, or nil
	isAmbiguous        bool        // as far as the packets show, it may answer another call
	successor          *sciMessage // of a call: the first one that supersedes it, or nil
}

func (m *sciMessage) getCallID() uint64 { return uint64(m.sequence-m.shift)<<16 | uint64(m.ordinal) }

// confirmsCommand reports whether the sender of m had accepted command when it sent m.
func (m *sciMessage) confirmsCommand(command *sciMessage) bool {
	return !isAfter(command.sequence, m.confirmed)
}

// isSupersededFor reports whether the sender of status had accepted a command that supersedes m.
func (m *sciMessage) isSupersededFor(status *sciMessage) bool {
	return m.successor != nil && status.confirmsCommand(m.successor)
}

func (r rastaCodec) decodeConnection(c *connectionDecoder) {
	if hasData := r.addSignals(c); !hasData {
		return
	}
	limit := -timeline.CountTiles(max(c.MaxReplyDelay, rastaHorizon))
	horizon := -timeline.CountTiles(rastaHorizon)
	pairing := statusPairing{types: c.types, span: c.span, maxDelay: max(c.MaxReplyDelay, rastaHorizon)}
	for first, last := -1, 0; ; {
		flows := r.readFlows(c, first, last)
		if first > horizon && (flows[flow.Inbound].hasRetransmission() || flows[flow.Outbound].hasRetransmission() || c.hasRetransmission(horizon, first-1)) {
			first *= 2
			continue
		}
		// If the tap has only the slow copy of a connection request, the connection is older.
		mayPrecedeOpening := len(flows[flow.Inbound].openings) > 0 && flows[flow.Inbound].openings[0]-maxChannelDelay < c.getSpan(first).Start
		if (mayPrecedeOpening || flows[flow.Inbound].lacksRequestedPDU() || flows[flow.Outbound].lacksRequestedPDU()) && first > limit && !c.lacksWholeTile(first) {
			first = max(2*first, limit)
			continue
		}
		messages := make([]sciMessage, 0, len(flows[flow.Inbound].sent)+len(flows[flow.Outbound].sent))
		messages = r.appendMessages(messages, flows[flow.Inbound].listAccepted(), flow.Inbound)
		messages = r.appendMessages(messages, flows[flow.Outbound].listTransmissions(), flow.Outbound)
		slices.SortStableFunc(messages, func(a, b sciMessage) int { return cmp.Compare(a.when.first, b.when.first) })
		sortCausally(messages)
		pairing.pairStatuses(messages, &flows)
		if pairing.requiredStart < c.getSpan(first).Start && first > limit && !c.lacksWholeTile(first) {
			first = max(2*first, limit)
			continue
		}
		if pairing.isAmbiguous && last == 0 {
			last = -horizon
			continue
		}
		for i := range messages {
			if c.span.Contains(messages[i].when.first) {
				r.addMessage(c, &messages[i])
			}
		}
		return
	}
}

// hasRetransmission reports whether one of the tiles at the offsets first to last has a PDU of a retransmission.
func (h *history) hasRetransmission(first, last int) bool {
	for offset := first; offset <= last; offset++ {
		connection := h.readConnection(offset)
		for _, segments := range connection.Segments {
			for i := range segments {
				if isOfRetransmission(readPDUKind(connection.GetPayload(&segments[i]))) {
					return true
				}
			}
		}
	}
	return false
}

// addSignals adds the heartbeats and disconnections of the tile, and counts its PDUs and telegrams.
func (r rastaCodec) addSignals(c *connectionDecoder) (hasData bool) {
	for direction := range flow.DirectionCount {
		for _, pdu := range r.appendPDUs(nil, c, 0, direction) {
			if c.site == nil { // only an inspection reads the counts
				c.tap.countUnit(fmt.Sprintf("RaSTA PDUs of type %d", pdu.kind))
			}
			switch {
			case pdu.kind == heartbeatPDU:
				c.addSignal(Heartbeat, direction, pdu.when.first)
			case pdu.kind == disconnectionPDU && len(pdu.body) >= 4:
				c.addSignal(Disconnect, direction, pdu.when.first)
			case pdu.isData():
				telegrams, undecodedCount := pdu.splitTelegrams()
				for i := 0; i < len(telegrams) && c.site == nil; i++ {
					c.tap.countUnit(fmt.Sprintf("SCI telegrams of protocol 0x%02x", telegrams[i][0]))
				}
				c.tap.UndecodedByteCount, hasData = c.tap.UndecodedByteCount+undecodedCount, true
			}
		}
	}
	return hasData
}

func (r rastaCodec) appendMessages(messages []sciMessage, pdus []capturedPDU, direction flow.Direction) []sciMessage {
	for _, pdu := range pdus {
		telegrams, _ := pdu.splitTelegrams()
		for ordinal, telegram := range telegrams {
			message := sciMessage{
				telegram:  telegram,
				when:      pdu.when,
				direction: direction,
				sequence:  pdu.sequence,
				confirmed: pdu.confirmed,
				shift:     pdu.shift,
				ordinal:   uint32(ordinal),
			}
			message.asReply, message.asRequest = r.describeTelegram(telegram)
			messages = append(messages, message)
		}
	}
	return messages
}

func (r rastaCodec) describeTelegram(t telegram) (asReply, asRequest *messageLayout) {
	id := readInteger(t[1:3], r.TypeByteOrder == protocol.LittleEndian)
	for i := range r.Messages {
		switch message := &r.Messages[i]; {
		case *message.ID != id || message.SCIProtocol != nil && *message.SCIProtocol != t[0]:
		case message.Kind == wire.KindReply:
			asReply = r.layouts[i]
		default:
			asRequest = r.layouts[i]
		}
	}
	return asReply, asRequest
}

func (r rastaCodec) addMessage(c *connectionDecoder, message *sciMessage) {
	from, to := deployment.UnknownComponent, deployment.UnknownComponent
	if c.site != nil {
		from, _ = c.site.FindComponent(message.getSender())
		to, _ = c.site.FindComponent(message.getReceiver())
		if from == deployment.UnknownComponent || to == deployment.UnknownComponent {
			c.tap.UnknownComponentCount++
			return
		}
	}
	event := c.addEvent(message.direction, uint64(message.sequence-message.shift), len(message.telegram), message.when)
	event.ID.Ordinal = message.ordinal
	event.Kind = wire.KindEvent
	event.From = from
	event.To = to
	event.CallID = message.getCallID()
	described := message.asRequest
	if message.command != nil {
		described = message.asReply
		event.CallID, event.IsCallAmbiguous = message.command.getCallID(), message.isAmbiguous
	} else if described == nil && message.asReply != nil {
		described, event.CallID = message.asReply, UnpairedCallID
	}
	if described == nil {
		c.tap.UnknownTypeCount++
		return
	}
	c.readMessage(event, described, message.telegram)
}
