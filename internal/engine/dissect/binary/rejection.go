package binary

import (
	"slices"
	"sort"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// A connected socket reports an ICMP error to its caller at once, so the error ends the call that it rejects.

// maxRejectionDelay is how soon after a datagram its ICMP error is captured.
const maxRejectionDelay = int64(10 * time.Millisecond)

// sentMessage is a message of the session's Window.
type sentMessage struct {
	wire.Message // with Time, Kind, From, To, CallID and ID.Sequence
	datagram     []byte
	isRejected   bool // each error concerns another message
}

// rejectedCall is a call that an ICMP error ends at time.
type rejectedCall struct {
	*sentMessage
	direction flow.Direction
	time      int64
}

// listMessages returns the messages of the session's Window, by direction and in time order.
func (m *datagramMachine) listMessages() (messages [2][]sentMessage) {
	for _, part := range m.session.Parts {
		for direction, datagram := range part.IterateSegments() {
			payload := part.GetPayload(datagram)
			for data := payload; m.readSize(data) > 0; data = data[min(m.readSize(data), len(data)):] {
				if header := m.readHeader(data); m.hasComponents(header) {
					messages[direction] = append(messages[direction], sentMessage{datagram: payload, Message: wire.Message{
						ID: wire.ID{Sequence: m.format.Sequence.ReadValue(data)}, Time: datagram.Time, Kind: m.getKind(header),
						From: header.From, To: header.To, CallID: m.format.CallID.ReadValue(data),
					}})
				}
			}
		}
	}
	return messages
}

// matchRejections sets m.rejectedCalls, and returns the input that can still change them.
func (m *datagramMachine) matchRejections() (demand dissect.Demand) {
	session, messages := m.session, m.listMessages()
	if session.Current.Rejections[0].Time-maxRejectionDelay < session.Window.Start {
		demand.History = maxRejectionDelay
	}
	m.rejectedCalls = nil
	for _, part := range session.Parts {
		for _, rejection := range part.Rejections {
			sent, received := messages[rejection.Direction], messages[rejection.Direction.Reverse()]
			message := findRejected(rejection, sent, received)
			if message == nil {
				continue
			}
			if message.isRejected = true; part != session.Current || message.Kind != wire.KindCall {
				continue
			}
			// A caller that ignores the error and sends the same datagram again gets a reply to what counts as one message.
			next := findNextUse(message, sent, received)
			if next == nil {
				demand.Deadline = session.Span.Start + session.MaxDatagramDelay
			}
			if next == nil || next.Kind == wire.KindCall {
				m.rejectedCalls = append(m.rejectedCalls, rejectedCall{message, rejection.Direction, rejection.Time})
			}
		}
	}
	return demand
}

// findRejected returns the one of sent that rejection concerns, or nil. The error need not quote enough to tell several datagrams
// apart. Those with a reply have arrived, and a receiver that is down rejects the latest too.
func findRejected(rejection flow.Rejection, sent, received []sentMessage) *sentMessage {
	var recent, quoted []*sentMessage
	for i := findFirstMessage(sent, rejection.Time-maxRejectionDelay); i < len(sent) && sent[i].Time < rejection.Time; i++ {
		if message := &sent[i]; !message.isRejected {
			if recent = append(recent, message); packet.HashDatagram(message.datagram) == rejection.Sequence {
				quoted = append(quoted, message)
			}
		}
	}
	if rejection.Sequence != 0 {
		recent = quoted
	}
	if len(recent) > 1 {
		recent = slices.DeleteFunc(recent, func(message *sentMessage) bool {
			next := findNextUse(message, sent, received)
			return message.Kind == wire.KindCall && next != nil && next.Kind == wire.KindReply
		})
	}
	next := findFirstMessage(received, rejection.Time)
	if len(recent) == 0 || len(recent) > 1 && next < len(received) && received[next].Time < rejection.Time+timeline.TileLength {
		return nil
	}
	return recent[len(recent)-1]
}

// findFirstMessage returns the index of the first of messages from start on.
func findFirstMessage(messages []sentMessage, start int64) int {
	return sort.Search(len(messages), func(i int) bool { return messages[i].Time >= start })
}

// findNextUse returns the first reply among received, or later call among sent, that has the id and the components of call, or nil.
func findNextUse(call *sentMessage, sent, received []sentMessage) (next *sentMessage) {
	for i := findFirstMessage(received, call.Time); i < len(received) && next == nil; i++ {
		if reply := &received[i]; reply.CallID == call.CallID && reply.Kind == wire.KindReply && reply.From == call.To && reply.To == call.From {
			next = reply
		}
	}
	for i := findFirstMessage(sent, call.Time+1); i < len(sent) && (next == nil || sent[i].Time < next.Time); i++ {
		if retry := &sent[i]; retry.CallID == call.CallID && retry.Kind == wire.KindCall && retry.From == call.From && retry.To == call.To {
			return retry
		}
	}
	return next
}
