package agent

import (
	"cmp"
	"net/netip"

	"kilntrace/internal/packets/packet"
)

// handshakeTracker locates a tap by TCP handshakes: the end at the tap responds at once, and the other one after a round trip.
type handshakeTracker struct {
	pending map[packet.Flow]handshakeTimes // by the flow of the client
	balance map[netip.Addr]int             // the handshakes in which an address responded slower, minus those in which it responded faster
}

type handshakeTimes struct{ syn, synAck int64 }

func newHandshakeTracker() *handshakeTracker {
	return &handshakeTracker{pending: map[packet.Flow]handshakeTimes{}, balance: map[netip.Addr]int{}}
}

func (h *handshakeTracker) addPacket(captureTime int64, parsed *packet.Packet) {
	if parsed.Protocol != packet.TCP || parsed.Unreachable {
		return
	}
	switch parsed.Flags & (packet.SYN | packet.ACK) {
	case packet.SYN:
		h.pending[parsed.Flow] = handshakeTimes{syn: captureTime}
	case packet.SYN | packet.ACK:
		if times, isPending := h.pending[parsed.Reverse()]; isPending && times.synAck == 0 {
			h.pending[parsed.Reverse()] = handshakeTimes{times.syn, captureTime}
		}
	case packet.ACK:
		if times := h.pending[parsed.Flow]; times.synAck != 0 {
			delete(h.pending, parsed.Flow)
			order := cmp.Compare(captureTime-times.synAck, times.synAck-times.syn)
			h.balance[parsed.Source.Addr()] += order
			h.balance[parsed.Destination.Addr()] -= order
		}
	}
}

// isRemote reports whether most handshakes of address show that the tap is at their other end.
func (h *handshakeTracker) isRemote(address netip.Addr) bool { return h.balance[address] > 0 }
