package decode

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

func TestCoalescedMessagesNeedNoLongHistory(t *testing.T) {
	for _, bodySize := range []int{90, 600} {
		tap := newServerTap(t, streamPort)
		s := tap.newSession(0, 1, 2)
		for number := range 100 {
			s.advanceTime(250 * millisecond)
			body := make([]byte, bodySize)
			s.sendSegment(toServer, packet.PSH|packet.ACK, string(encodeReport(2*number, body))+string(encodeReport(2*number+1, body)))
			s.sendSegment(toClient, packet.ACK, "")
		}
		windows := map[timeline.Tile]packet.Frames{}
		var last timeline.Tile
		for _, frame := range tap.frames {
			last = timeline.TileAt(frame.Time)
			windows[last] = append(windows[last], frame)
		}
		earliest := last
		result := tap.decoder.DecodeTile(tap.host, last, func(tile timeline.Tile) *flow.Packets {
			earliest = min(earliest, tile)
			return tap.parseFrames(windows[tile])
		})
		if len(result.Events) != 2 || last-earliest > unfilteredTileCount || len(result.ContextFlows) > 0 {
			t.Errorf("body size %d: %d messages from %d earlier tiles, expected 2 from at most %d without reassembly",
				bodySize, len(result.Events), last-earliest, unfilteredTileCount)
		}
	}
}

func TestRequestAfterABodyWithoutItsHeadIsDecoded(t *testing.T) {
	for _, body := range []string{`{"name": "OUTPUT 4"}`, "ROUTE 7 LOCKED", "ABC"} {
		tap := newServerTap(t, httpPort)
		s := tap.newSession(0, 1, 2)
		s.openConnection()
		s.isHidden = true
		s.sendPayload(toServer, fmt.Sprintf("POST /1 HTTP/1.1\r\nContent-Length: %d\r\n\r\n", len(body)))
		s.isHidden = false
		s.sendPayload(toServer, body)
		s.sendReply(1)
		start := uint64(s.next[toServer])
		s.sendCall(2)
		s.sendReply(2)
		if events := tap.decodeAll().Events; len(events) != 3 || events[1].ID.Sequence != start || events[2].CallID != events[1].CallID {
			t.Errorf("body %q: events %+v lack the answered request at sequence number %d", body, events, start)
		}
	}
}

func TestExcessiveContentLengthHidesNoLaterResponse(t *testing.T) {
	checkGridIndependence(t, httpPort, 10, func(s *session, random *rand.Rand) []string {
		s.sendCall(1)
		s.sendPayload(toClient, "HTTP/1.1 200 OK\r\nItem: 1\r\nContent-Length: 9000\r\n\r\nok")
		for number := 2; number <= 3; number++ {
			s.advanceTime(chooseDuration(random, 0, 400, 3000))
			s.sendCall(number)
			s.advanceTime(chooseDuration(random, 0, 400))
			s.sendReply(number)
		}
		s.closeConnection(flow.Direction(random.IntN(2)))
		return []string{"1", "1 answered by 1", "2", "2 answered by 2", "3", "3 answered by 3"}
	})
}

func TestPathLiteralMayBePercentEncoded(t *testing.T) {
	for _, path := range []string{"/main%20line", "/main line"} {
		described := protocol.Protocol{Codec: protocol.HTTP1, Messages: []protocol.Message{{Kind: wire.KindCall, Path: path}}}
		if message, _ := described.MatchRequest("GET", "/main%20line"); message == nil {
			t.Errorf("path %q does not match its request", path)
		}
	}
}

func TestResponseWithASlowHeaderIsAReply(t *testing.T) {
	tap := newServerTap(t, httpPort)
	s := tap.newSession(0, 1, 2)
	s.openConnection()
	s.sendCall(1)
	response := string(encodeResponse(1))
	s.sendPayload(toClient, response[:5])
	s.advanceTime(17 * time.Second)
	s.sendPayload(toClient, response[5:])
	actual := describeExchanges(tap.decodeAll())
	if actual != "call:reply" {
		t.Errorf("result is %q, expected an answered call", actual)
	}
}

func TestClientMayUseAPortThatItsHostLists(t *testing.T) {
	tap := newServerTap(t, httpPort)
	tap.host = 1
	s := tap.newSession(0, 1, 2)
	s.ports[toServer] = httpPort
	s.openConnection()
	for number := range 2 {
		s.sendCall(number)
		s.advanceTime(time.Second)
		s.sendReply(number)
		s.advanceTime(time.Minute)
	}
	s.sendCall(2)
	s.advanceTime(time.Second)
	s.closeConnection(toClient)
	if actual := describeExchanges(tap.decodeAll()); actual != "call:reply call:reply call:aborted" {
		t.Errorf("result is %q, expected two answered calls and an aborted one", actual)
	}
}

func TestFailureWithoutItsOpaqueEndIsAFailure(t *testing.T) {
	tap := newServerTap(t, streamPort)
	s := tap.newSession(0, 1, 2)
	s.openConnection()
	jammed := string(encodeReport(1, []byte{2: 5 << 4, 1999: 0}))
	s.sendPayload(toServer, jammed[:1400])
	s.isHidden = true
	s.sendPayload(toServer, jammed[1400:])
	s.isHidden = false
	s.closeConnection(toServer)
	events := tap.decodeAll().Events
	intactTap := newServerTap(t, streamPort)
	s = intactTap.newSession(0, 1, 2)
	s.openConnection()
	s.sendPayload(toServer, jammed[:1400])
	s.sendPayload(toServer, jammed[1400:])
	intact := intactTap.decodeAll().Events
	if len(events) != 1 || len(intact) != 1 || !intact[0].Failure {
		t.Fatalf("the events are %+v, and %+v without the loss, expected one failure each", events, intact)
	}
	lost, whole := &events[0], &intact[0]
	if lost.Origin != wire.Lost || lost.GetLostFailureType() != whole.Type || lost.Ref() != whole.Ref() || lost.Kind != whole.Kind ||
		lost.From != whole.From || lost.To != whole.To || lost.CallID != whole.CallID || lost.Size != whole.Size {
		t.Errorf("the event is %+v, expected a lost failure with the type and identity of %+v", lost, whole)
	}
}

func TestCutChunkedBodyWithAMissedSegmentIsAborted(t *testing.T) {
	checkOutcome := func(t testing.TB, missedIndex int) {
		tap := newServerTap(t, httpPort)
		s := tap.newSession(0, 1, 2)
		s.openConnection()
		s.sendCall(1)
		for index, part := range []string{"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n", "ff\r\n", "first", "second"} {
			s.isHidden = index == missedIndex
			s.sendPayload(toClient, part)
		}
		s.isHidden = false
		s.closeConnection(toClient)
		if actual := describeMessages(tap.decodeAll()); !slices.Equal(actual, []string{"1", "1 aborted"}) {
			t.Errorf("without segment %d: messages %q, expected an aborted call", missedIndex, actual)
		}
	}
	checkOutcome(t, 2)
	checkOutcome(t, 3)
	checkOutcome(t, 1)
}

func TestCloseThatAcknowledgesAMissedFINAbortsNoCall(t *testing.T) {
	for _, port := range []uint16{httpPort, streamPort} {
		tap := newServerTap(t, port)
		s := tap.newSession(0, 1, 2)
		s.openConnection()
		s.sendCall(1)
		s.advanceTime(time.Second)
		s.isHidden = true
		s.sendSegment(toServer, packet.FIN|packet.ACK, "")
		s.isHidden = false
		s.sendSegment(toClient, packet.FIN|packet.ACK, "")
		s.sendSegment(toServer, packet.ACK, "")
		if actual := describeExchanges(tap.decodeAll()); actual != "call" {
			t.Errorf("port %d: result is %q, expected a call without a reply", port, actual)
		}
	}
}

func TestBinaryMessageThatItsReceiverAbandonsIsNotLost(t *testing.T) {
	const reply = "KM\x00\x0e\x15\x01\x02\x00\x01\x00abcd"
	sendFIN := func(s *session) { s.sendSegment(toServer, packet.FIN|packet.ACK, "") }
	sendUnread := func(s *session, end int) {
		sendFIN(s)
		s.advanceTime(300 * millisecond)
		s.sendSegment(toClient, packet.ACK, reply[12:end])
		s.sendSegment(toServer, packet.RST, "")
	}
	for _, test := range []struct {
		name, expected string
		finish         func(*session)
	}{
		{"rest after the close", "discarded", func(s *session) { sendUnread(s, len(reply)) }},
		{"rest at once after the close", "discarded", func(s *session) {
			sendFIN(s)
			s.sendSegment(toClient, packet.ACK, reply[12:])
			s.sendSegment(toServer, packet.RST, "")
		}},
		{"rest after a half-close", "captured", func(s *session) {
			sendFIN(s)
			s.advanceTime(2 * time.Second)
			s.sendPayload(toClient, reply[12:])
		}},
		{"one more byte after the close", "", func(s *session) { sendUnread(s, 13) }},
		{"close", "", sendFIN},
		{"reset", "", func(s *session) { s.sendSegment(toServer, packet.RST|packet.ACK, "") }},
		{"callee hangs", "", func(*session) {}},
		{"tap misses the rest", "lost", func(s *session) {
			s.isHidden = true
			s.sendPayload(toClient, reply[12:])
			s.isHidden = false
			sendFIN(s)
		}},
		{"tap misses the rest after a half-close", "lost", func(s *session) {
			sendFIN(s)
			s.advanceTime(2 * time.Second)
			s.next[toClient] += 2
			s.sendSegment(toServer, packet.ACK, "")
		}},
	} {
		for _, pause := range []time.Duration{0, 300 * millisecond, time.Second, 3 * time.Second} {
			for host := range deployment.HostIndex(2) {
				tap := newServerTap(t, streamPort)
				tap.host = host
				s := tap.newSession(0, 1, 2)
				s.openConnection()
				s.sendCall(1)
				s.sendPayload(toClient, reply[:12])
				s.advanceTime(pause)
				test.finish(s)
				actual := ""
				for _, event := range tap.decodeAll().Events {
					switch {
					case event.Origin == wire.Lost:
						actual += "lost"
					case event.IsDiscarded:
						actual += "discarded"
					case event.Kind == wire.KindReply:
						actual += "captured"
					}
				}
				if actual != test.expected {
					t.Errorf("%s, pause %v, host %d: the reply is %q, expected %q", test.name, pause, host, actual, test.expected)
				}
			}
		}
	}
}

func TestBinaryEventThatACloseCutsIsNotLost(t *testing.T) {
	for closer := range flow.DirectionCount {
		tap := newServerTap(t, streamPort)
		s := tap.newSession(0, 1, 2)
		s.openConnection()
		s.sendPayload(toServer, string(encodeReport(1, make([]byte, 100))[:50]))
		s.advanceTime(2 * time.Second)
		s.sendSegment(closer, packet.RST|packet.ACK, "")
		if events := tap.decodeAll().Events; len(events) != 1 || events[0].Origin != wire.Captured {
			t.Errorf("reset in direction %d: events %+v, expected a captured one", closer, events)
		}
	}
}
