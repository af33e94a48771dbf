package decode

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/packet"
)

// The directions of a session, which are those at the server's tap.
const (
	toServer = flow.Inbound
	toClient = flow.Outbound
)

// session writes the segments of one TCP connection to a serverTap.
type session struct {
	tap      *serverTap
	now      time.Duration
	ports    [2]uint16 // of the sender, by direction
	next     [2]uint32 // sequence numbers, by direction
	vlans    []uint16  // each gets a copy of every frame; 0 is untagged
	isHidden bool      // the tap misses the frames
	window   uint16    // that every segment advertises
}

func (s *serverTap) newSession(start time.Duration, clientISN, serverISN uint32) *session {
	return &session{tap: s, now: start, ports: [2]uint16{clientPort, s.port}, next: [2]uint32{clientISN, serverISN}, vlans: []uint16{0}}
}

func (s *session) advanceTime(duration time.Duration) { s.now += duration }

// buildSegment returns the layers from the IP header on.
func (s *session) buildSegment(direction flow.Direction, flags packet.Flags, payload string) []gopacket.SerializableLayer {
	hosts := [2]byte{2, 1}
	header := &layers.TCP{
		SrcPort: layers.TCPPort(s.ports[direction]), DstPort: layers.TCPPort(s.ports[direction.Reverse()]), Seq: s.next[direction],
		SYN: flags&packet.SYN != 0, FIN: flags&packet.FIN != 0, RST: flags&packet.RST != 0, ACK: flags&packet.ACK != 0,
		PSH: flags&packet.PSH != 0, Window: s.window,
	}
	if header.ACK {
		header.Ack = s.next[direction.Reverse()]
	}
	return []gopacket.SerializableLayer{
		capturetest.NewIPv4(hosts[direction], hosts[direction.Reverse()], layers.IPProtocolTCP),
		header,
		gopacket.Payload(payload),
	}
}

func (s *session) addFrame(ipLayers []gopacket.SerializableLayer) {
	for _, vlan := range s.vlans {
		link := []gopacket.SerializableLayer{
			capturetest.NewEthernet(1, 2, layers.EthernetTypeDot1Q),
			&layers.Dot1Q{VLANIdentifier: vlan, Type: layers.EthernetTypeIPv4},
		}
		frame := capturetest.BuildFrame(s.tap, slices.Concat(link, ipLayers)...)
		s.advanceTime(20 * time.Microsecond)
		frame.Time = capturetest.StartTime + int64(s.now)
		if !s.isHidden {
			s.tap.frames = append(s.tap.frames, frame)
		}
	}
}

// sendAgain sends a segment without advancing the sequence number.
func (s *session) sendAgain(direction flow.Direction, flags packet.Flags, payload string) {
	s.addFrame(s.buildSegment(direction, flags, payload))
}

func (s *session) sendSegment(direction flow.Direction, flags packet.Flags, payload string) {
	s.sendAgain(direction, flags, payload)
	s.next[direction] += uint32(len(payload))
	if flags&(packet.SYN|packet.FIN) != 0 {
		s.next[direction]++
	}
}

// sendPayload sends payload and its acknowledgement.
func (s *session) sendPayload(direction flow.Direction, payload string) {
	s.sendSegment(direction, packet.ACK, payload)
	s.sendSegment(direction.Reverse(), packet.ACK, "")
}

func (s *session) openConnection() {
	s.sendSegment(toServer, packet.SYN, "")
	s.sendSegment(toClient, packet.SYN|packet.ACK, "")
	s.sendSegment(toServer, packet.ACK, "")
}

func (s *session) closeConnection(first flow.Direction) {
	s.sendSegment(first, packet.FIN|packet.ACK, "")
	s.sendSegment(first.Reverse(), packet.FIN|packet.ACK, "")
	s.sendSegment(first, packet.ACK, "")
}

func (s *session) refuseConnection() {
	s.sendSegment(toServer, packet.SYN, "")
	s.next[toClient] = 0
	s.sendSegment(toClient, packet.RST|packet.ACK, "")
}

// sendUnreachable sends the ICMP error for a SYN that sendAgain has sent.
func (s *session) sendUnreachable() {
	quoted := capturetest.BuildFrame(s.tap, s.buildSegment(toServer, packet.SYN, "")...).Data
	s.addFrame([]gopacket.SerializableLayer{
		capturetest.NewIPv4(9, 2, layers.IPProtocolICMPv4),
		gopacket.Payload{0: 3, 1: 1, 7: 0},
		gopacket.Payload(quoted[:28]),
	})
}

// encodeCall returns a call of the tap's protocol.
func (s *session) encodeCall(number int) string {
	if s.tap.port == httpPort {
		return string(encodeRequest(number))
	}
	return string([]byte{'K', 'M', 0, 10, 20, 2, 1, byte(number >> 8), byte(number), 0})
}

func (s *session) sendCall(number int) { s.sendPayload(toServer, s.encodeCall(number)) }

func (s *session) sendReply(number int) {
	if s.tap.port == httpPort {
		s.sendPayload(toClient, string(encodeResponse(number)))
	} else {
		s.sendPayload(toClient, string([]byte{'K', 'M', 0, 10, 21, 1, 2, byte(number >> 8), byte(number), 0}))
	}
}

// describeExchanges returns, for each call of tap in time order, its kind and that of its reply.
// Replies without a call and holes follow.
func describeExchanges(tap Tap) string {
	var words, others []string
	open := map[uint64]int{} // index into words, by call id
	for _, event := range tap.Events {
		index, hasCall := open[event.CallID]
		switch {
		case event.Kind == wire.KindCall:
			open[event.CallID] = len(words)
			words = append(words, map[bool]string{false: "call", true: "attempt"}[event.IsConnectionAttempt()])
		case event.Kind == wire.KindReply && hasCall:
			words[index] += [...]string{":reply", ":refused", ":unreachable", ":timeout", ":aborted"}[event.ConnectionError]
			delete(open, event.CallID)
		default:
			others = append(others, fmt.Sprint("unpaired-", event.Kind))
		}
	}
	return strings.Join(slices.Concat(words, others, slices.Repeat([]string{"hole"}, len(tap.Holes))), " ")
}
