package protocol

import (
	"slices"
	"strings"

	"kilntrace/internal/model/wire"
)

// sciTypeSize is the size of the message type of an SCI telegram, in bytes.
const sciTypeSize = 2

func (r *resolver) resolveRaSTA(p *Protocol, path string) messageResolver {
	p.CheckCode = strings.ToUpper(p.CheckCode)
	r.Require(p.Transport == wire.UDP, path+".transport", "codec rasta requires transport udp")
	r.Require(slices.Contains([]string{"A", "B", "C", "D", "E"}, p.CheckCode), path+".check_code",
		"check_code %q is not A, B, C, D or E", p.CheckCode)
	r.Require(p.SafetyCodeSize != nil &&
		slices.Contains([]int{0, 8, 16}, *p.SafetyCodeSize), path+".safety_code_size", "safety_code_size is not 0, 8 or 16")
	r.resolveByteOrder(&p.TypeByteOrder, "type_byte_order", path)
	messagesByID := map[uint64][]*Message{}
	return func(message *Message, path string) {
		if !r.checkFixedLayout(message, sciTypeSize, path) {
			return
		}
		for _, other := range messagesByID[*message.ID] {
			isOtherProtocol := message.SCIProtocol != nil && other.SCIProtocol != nil && *message.SCIProtocol != *other.SCIProtocol
			// A status has two entries: a reply for when it answers a command, and an event otherwise.
			r.Require(isOtherProtocol || (message.Kind == wire.KindReply) != (other.Kind == wire.KindReply),
				path, "id %d of message %q also belongs to message %q of the same sci_protocol", *message.ID, message.Name, other.Name)
		}
		messagesByID[*message.ID] = append(messagesByID[*message.ID], message)
	}
}
