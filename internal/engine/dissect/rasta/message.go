package rasta

import (
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// sciMessage is a telegram that an application sent or received.
type sciMessage struct {
	telegram
	when        dissect.Arrival
	sendBound   int64 // when.First, or the time of a message that shows it to be earlier; set by sortCausally
	direction   flow.Direction
	sequence    uint32
	confirmed   uint32
	shift       uint32 // see capturedPDU
	ordinal     uint32
	isAbandoned bool // see pduFlow.isAbandoned
	// asReply and asRequest are its descriptions as a reply and as a call or an event. Each may be nil.
	asReply, asRequest *dissect.Layout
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

func (c *Codec) appendMessages(messages []sciMessage, pdu applicationPDU, direction flow.Direction) []sciMessage {
	telegrams, _ := pdu.splitTelegrams()
	for ordinal, telegram := range telegrams {
		message := sciMessage{
			telegram:    telegram,
			when:        pdu.when,
			direction:   direction,
			sequence:    pdu.lastSequence,
			confirmed:   pdu.confirmed,
			shift:       pdu.shift,
			ordinal:     uint32(ordinal),
			isAbandoned: pdu.isAbandoned,
		}
		message.asReply, message.asRequest = c.describeTelegram(telegram)
		messages = append(messages, message)
	}
	return messages
}

func (c *Codec) describeTelegram(t telegram) (asReply, asRequest *dissect.Layout) {
	return c.describeType(t, c.described.TypeByteOrder == protocol.LittleEndian)
}

// describeType is describeTelegram for the given byte order of the type.
func (c *Codec) describeType(t telegram, isLittleEndian bool) (asReply, asRequest *dissect.Layout) {
	id := dissect.ReadInteger(t[1:3], isLittleEndian)
	for i := range c.described.Messages {
		switch message := &c.described.Messages[i]; {
		case *message.ID != id || message.SCIProtocol != nil && *message.SCIProtocol != t[0]:
		case message.Kind == wire.KindReply:
			asReply = c.layouts[i]
		default:
			asRequest = c.layouts[i]
		}
	}
	return asReply, asRequest
}
