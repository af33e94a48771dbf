package decode

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// connectionCase is a scripted connection with its result from describeExchanges.
type connectionCase struct {
	name, expected string
	script         func(s *session)
}

// checkConnectionCases runs each case at both taps, and with a tile boundary after each of its first packets.
func checkConnectionCases(t *testing.T, port uint16, cases []connectionCase) {
	template := newServerTap(t, port)
	for _, test := range cases {
		for start := 250*millisecond - 250*time.Microsecond; start <= 250*millisecond; start += 20 * time.Microsecond {
			var identifiers [2][]wire.ID
			for host := range deployment.HostIndex(2) {
				tap := &serverTap{TB: t, decoder: template.decoder, port: port, host: host}
				test.script(tap.newSession(start, 1<<32-20, 77777))
				result := tap.decodeAll()
				if actual := describeExchanges(result); actual != test.expected {
					t.Fatalf("port %d, host %d, %s from %v: result is %q, expected %q", port, host, test.name, start, actual, test.expected)
				}
				for _, event := range result.Events {
					identifiers[host] = append(identifiers[host], event.ID)
					if event.From != 1 && event.From != 0 || event.To != 1-event.From || event.Failure != event.IsConnectionFailure() {
						t.Errorf("port %d, %s: event is %+v", port, test.name, event)
					}
				}
			}
			if !slices.Equal(identifiers[0], identifiers[1]) {
				t.Errorf("port %d, %s: the taps give the ids %v", port, test.name, identifiers)
			}
		}
	}
}

// repeatSYN sends a SYN, and again after each of intervals, which are in seconds.
func repeatSYN(s *session, intervals ...time.Duration) {
	for _, interval := range intervals {
		s.sendAgain(toServer, packet.SYN, "")
		s.advanceTime(interval * (time.Second + 30*millisecond))
	}
}

// newExchange returns a script that opens a connection, makes one answered call and then runs rest.
func newExchange(rest func(s *session)) func(s *session) {
	return func(s *session) {
		s.openConnection()
		s.sendCall(1)
		s.sendReply(1)
		rest(s)
	}
}

var connectionErrorCases = []connectionCase{
	{"refused", "attempt:refused", (*session).refuseConnection},
	{"refused after a lost SYN", "attempt:refused", func(s *session) {
		repeatSYN(s, 1)
		s.refuseConnection()
	}},
	{"refused three times", "attempt:refused", func(s *session) {
		for range 3 {
			initial := s.next[toServer]
			s.refuseConnection()
			s.next[toServer] = initial
			s.advanceTime(500 * millisecond)
		}
	}},
	{"accepted after a refusal", "call:reply", func(s *session) {
		initial := s.next
		s.refuseConnection()
		s.next = initial
		s.advanceTime(500 * millisecond)
		newExchange(func(*session) {})(s)
	}},
	{"established at a second SYN after 3 s", "call:reply", func(s *session) {
		repeatSYN(s, 3)
		newExchange(func(*session) {})(s)
	}},
	{"never answered in two minutes", "attempt", func(s *session) { repeatSYN(s, 1, 2, 4, 8, 16, 32, 64, 0) }},
	{"refused with payload", "attempt:refused", func(s *session) {
		s.sendAgain(toServer, packet.SYN, s.encodeCall(1))
		s.next = [2]uint32{s.next[toServer] + 1, 0}
		s.sendSegment(toClient, packet.RST|packet.ACK, "")
	}},
	{"never answered with payload", "attempt", func(s *session) {
		s.sendAgain(toServer, packet.SYN, s.encodeCall(1))
		s.advanceTime(time.Second)
		repeatSYN(s, 2, 4, 0)
	}},
	{"reset with a diagnostic text", "call:reply call:aborted", newExchange(func(s *session) {
		s.sendCall(2)
		s.sendSegment(toClient, packet.RST|packet.ACK, "out of memory")
	})},
	{"reset with an old sequence number", "call:reply call:reply", newExchange(func(s *session) {
		s.sendCall(2)
		s.advanceTime(600 * millisecond)
		s.next[toClient] -= 5
		s.sendAgain(toClient, packet.RST, "")
		s.next[toClient] += 5
		s.advanceTime(600 * millisecond)
		s.sendReply(2)
	})},
	{"reset after 20 s", "call:reply call:aborted", newExchange(func(s *session) {
		s.sendCall(2)
		s.advanceTime(20 * time.Second)
		s.sendSegment(toClient, packet.RST, "")
	})},
	{"never answered", "attempt", func(s *session) { repeatSYN(s, 1, 2, 4, 8, 16, 0) }},
	{"abandoned after one SYN", "attempt", func(s *session) { repeatSYN(s, 0) }},
	{"unreachable after ARP", "attempt:unreachable", func(s *session) {
		repeatSYN(s, 1, 1, 1)
		s.sendUnreachable()
	}},
	{"established at the third SYN", "call:reply", func(s *session) {
		repeatSYN(s, 1, 2)
		newExchange(func(*session) {})(s)
	}},
	{"answer that a caller resets after giving up", "attempt", func(s *session) {
		s.sendSegment(toServer, packet.SYN, "")
		s.advanceTime(time.Second)
		s.sendSegment(toClient, packet.SYN|packet.ACK, "")
		s.sendSegment(toServer, packet.RST, "")
	}},
	{"answers that the caller never gets", "attempt", func(s *session) {
		for range 3 {
			initial := s.next
			s.sendSegment(toServer, packet.SYN, "")
			s.sendSegment(toClient, packet.SYN|packet.ACK, "")
			s.next = initial
			s.advanceTime(time.Second)
		}
	}},
	{"half-open probe", "", func(s *session) {
		s.sendSegment(toServer, packet.SYN, "")
		s.sendSegment(toClient, packet.SYN|packet.ACK, "")
		s.sendSegment(toServer, packet.RST, "")
	}},
	{"tap misses the end of the handshake", "", func(s *session) {
		s.sendSegment(toServer, packet.SYN, "")
		s.sendSegment(toClient, packet.SYN|packet.ACK, "")
	}},
	{"reset on accept", "attempt:aborted", func(s *session) {
		s.openConnection()
		s.sendSegment(toClient, packet.RST|packet.ACK, "")
	}},
	{"connect probe", "", func(s *session) {
		s.openConnection()
		s.closeConnection(toServer)
	}},
	{"probe that resets", "", func(s *session) {
		s.openConnection()
		s.sendSegment(toServer, packet.RST|packet.ACK, "")
	}},
	{"idle timeout without a call", "", func(s *session) {
		s.openConnection()
		s.advanceTime(2 * time.Second)
		s.closeConnection(toClient)
	}},
	{"idle timeout", "call:reply", newExchange(func(s *session) {
		s.advanceTime(2 * time.Second)
		s.closeConnection(toClient)
	})},
	{"close after the reply", "call:reply", newExchange(func(s *session) { s.closeConnection(toClient) })},
	{"close without a reply", "call:reply call:aborted", newExchange(func(s *session) {
		s.sendCall(2)
		s.closeConnection(toClient)
	})},
	{"late reset of two calls", "call:reply call:aborted call:aborted", newExchange(func(s *session) {
		s.sendCall(2)
		s.sendCall(3)
		s.advanceTime(3 * time.Second)
		s.sendSegment(toClient, packet.RST, "")
	})},
	{"call that crosses the close", "call:reply call:aborted", newExchange(func(s *session) {
		s.sendAgain(toClient, packet.FIN|packet.ACK, "")
		s.sendCall(2)
		s.sendSegment(toClient, packet.RST, "")
	})},
	{"caller closes first", "call:reply call", newExchange(func(s *session) {
		s.sendCall(2)
		s.advanceTime(time.Second)
		s.closeConnection(toServer)
	})},
	{"tap misses the reply", "call:reply call hole", newExchange(func(s *session) {
		s.sendCall(2)
		s.isHidden = true
		s.sendReply(2)
		s.isHidden = false
		s.sendSegment(toClient, packet.FIN|packet.ACK, "")
		s.sendSegment(toServer, packet.ACK, "")
	})},
}

func TestFailedConnectionsBecomeEventsAtBothTaps(t *testing.T) {
	checkConnectionCases(t, httpPort, connectionErrorCases)
	checkConnectionCases(t, streamPort, connectionErrorCases)
}

func TestReplyOnAnotherConnectionIsNoAbort(t *testing.T) {
	checkConnectionCases(t, streamPort, []connectionCase{{"one-way connections", "call:reply", func(s *session) {
		s.openConnection()
		s.sendCall(1)
		other := s.tap.newSession(s.now, 5, 6)
		other.ports = [2]uint16{streamPort, clientPort + 1}
		other.sendReply(1)
		s.advanceTime(time.Second)
		s.closeConnection(toClient)
	}}})
}

func TestScansAreNoAttempts(t *testing.T) {
	refusePorts := func(tap *serverTap, ports ...uint16) {
		for _, port := range ports {
			s := tap.newSession(0, 1, 2)
			s.ports[toClient] = port
			s.refuseConnection()
		}
	}
	scanned, unlisted := newServerTap(t, streamPort), newServerTap(t, httpPort)
	refusePorts(scanned, 7010, 7011, 7012)
	unlisted.decoder.Site.Components[1].Peers = []string{}
	refusePorts(unlisted, httpPort)
	for _, tap := range []*serverTap{scanned, unlisted} {
		if actual := describeExchanges(tap.decodeAll()); actual != "" {
			t.Errorf("port %d: result is %q", tap.port, actual)
		}
	}
}

// TestConnectionsOfOneFlowStaySeparate reuses one client port on two VLANs, on one of which the tap gets each
// frame a second time with another tag.
func TestConnectionsOfOneFlowStaySeparate(t *testing.T) {
	for seed := range uint64(48) {
		random := rand.New(rand.NewPCG(seed, 0))
		tap := newServerTap(t, []uint16{httpPort, streamPort}[seed%2])
		callCount := 0
		for index, vlans := range [][]uint16{{10}, {20, 30}} {
			base, now := uint32(index)*[]uint32{100_000, 1 << 30}[seed/8%2], time.Duration(0)
			for range 12 {
				// The initial sequence numbers are random, follow a clock, rise slowly or are constant.
				initial := base + []uint32{random.Uint32(), uint32(now / 64), uint32(now / (4 * millisecond)), 0}[seed/2%4]
				s := tap.newSession(now, initial, 3*initial)
				s.vlans = vlans
				s.openConnection()
				for range 1 + random.IntN(3) {
					callCount++
					s.advanceTime([]time.Duration{0, 5, 300}[random.IntN(3)] * millisecond)
					s.sendCall(callCount)
					s.advanceTime([]time.Duration{0, 5, 300}[random.IntN(3)] * millisecond)
					s.sendReply(callCount)
				}
				s.closeConnection(flow.Direction(random.IntN(2)))
				now = s.now + []time.Duration{25, 100, 400}[random.IntN(3)]*millisecond
			}
		}
		actual := describeExchanges(tap.decodeAll())
		expected := strings.TrimSpace(strings.Repeat("call:reply ", callCount))
		if actual != expected {
			t.Errorf("seed %d: result is %q, expected %d answered calls", seed, strings.ReplaceAll(actual, "call:reply", "."), callCount)
		}
	}
}

func TestStalledSenderRepeatsNoMessage(t *testing.T) {
	for port, call := range map[uint16]string{httpPort: string(encodeRequest(2)), streamPort: "KM\x00\x0c\x14\x02\x01\x00\x02\x00ab"} {
		nextCall := strings.NewReplacer("002", "003", "\x00\x02", "\x00\x03").Replace(call)
		newStall := func(repeated string, intervals ...time.Duration) func(*session) {
			return newExchange(func(s *session) {
				s.advanceTime(2 * time.Second)
				for _, interval := range intervals {
					s.sendAgain(toServer, packet.ACK, repeated)
					s.sendAgain(toClient, packet.ACK, "")
					s.advanceTime(interval * millisecond)
				}
				s.sendAgain(toClient, packet.ACK, "") // the window opens
				s.sendPayload(toServer, call)
				s.sendReply(2)
			})
		}
		// newOutage repeats the first of two calls until the timeout has doubled past limit, and then both.
		newOutage := func(limit time.Duration) func(*session) {
			return newExchange(func(s *session) {
				s.advanceTime(20 * time.Second)
				before := s.next
				s.sendSegment(toServer, packet.ACK, call)
				s.sendAgain(toServer, packet.ACK, nextCall)
				s.next = before
				interval := 200 * millisecond
				for ; interval < limit; interval *= 2 {
					s.advanceTime(min(interval, 2*time.Minute))
					s.sendAgain(toServer, packet.ACK, call)
				}
				// With some start times, a tile ends between the two retransmissions.
				s.advanceTime(min(interval, 2*time.Minute))
				s.advanceTime(250*millisecond - s.now.Round(50*millisecond)%(250*millisecond) - 200*time.Microsecond)
				s.sendPayload(toServer, call)
				s.sendPayload(toServer, nextCall)
				s.sendReply(2)
				s.sendReply(3)
			})
		}
		checkConnectionCases(t, port, []connectionCase{
			{"zero-window probes", "call:reply call:reply", newStall(call[:1], 400, 800, 1600, 3200)},
			{"retransmissions", "call:reply call:reply", newStall(call, 200, 400, 800, 1600, 3200)},
			{"outage of 25 s", "call:reply call:reply call:reply", newOutage(7 * time.Second)},
			{"outage of 51 s", "call:reply call:reply call:reply", newOutage(13 * time.Second)},
			{"outage of 10 minutes", "call:reply call:reply call:reply", newOutage(500 * time.Second)},
			{"lost acknowledgement before an outage", "call:reply call:reply", newExchange(func(s *session) {
				s.advanceTime(200 * time.Second)
				before := s.next
				s.sendPayload(toServer, call)
				s.next = before
				s.advanceTime(25 * time.Second)
				s.sendPayload(toServer, call)
				s.sendReply(2)
			})},
			{"idle connection", "call:reply call:reply", newExchange(func(s *session) {
				s.advanceTime(time.Minute)
				s.sendCall(2)
				s.advanceTime(30 * time.Second)
				s.sendReply(2)
			})},
			{"dead receiver", "call:reply call", newExchange(func(s *session) {
				for interval := 200 * millisecond; interval < 4*time.Minute; interval *= 2 {
					s.sendAgain(toServer, packet.ACK, call)
					s.advanceTime(min(interval, 2*time.Minute))
				}
			})},
			{"window closes within the message", "call:reply call:reply", newExchange(func(s *session) {
				s.sendPayload(toServer, call[:11])
				s.advanceTime(3 * time.Second)
				s.sendPayload(toServer, call[11:])
				s.sendReply(2)
			})},
		})
	}
}

func TestHTTPFramingOfOrdinaryVariants(t *testing.T) {
	const chunkedJSON = "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nTransfer-Encoding: chunked\r\n\r\n"
	const get, ok = "GET /1 HTTP/1.1\r\n\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n"
	// newDialogue alternates between the client and the server. An empty payload is no segment.
	newDialogue := func(payloads ...string) func(*session) {
		return func(s *session) {
			s.openConnection()
			for index, payload := range payloads {
				if payload != "" {
					s.sendPayload(flow.Direction(index%2), payload)
				}
				s.advanceTime(time.Duration(index%2) * 450 * millisecond)
			}
			s.closeConnection(toClient)
		}
	}
	// newSlowResponse sends each part of a response after interval, and then calls end.
	newSlowResponse := func(interval time.Duration, end func(*session), parts ...string) func(*session) {
		return func(s *session) {
			s.openConnection()
			s.sendPayload(toServer, get)
			for _, part := range parts {
				s.sendPayload(toClient, part)
				s.advanceTime(interval)
			}
			end(s)
		}
	}
	const sized, chunked = "HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\na", "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"
	large := "HTTP/1.1 200 OK\r\nContent-Length: 99000\r\n\r\n" + strings.Repeat("a", 60000)
	closeServer := func(s *session) { s.closeConnection(toClient) }
	closeClient := func(s *session) { s.closeConnection(toServer) }
	resetServer := func(s *session) { s.sendSegment(toClient, packet.RST, "") }
	const one, two = "call:reply", "call:reply call:reply"
	checkConnectionCases(t, httpPort, []connectionCase{
		{"HEAD", two, newDialogue("HEAD /1 HTTP/1.1\r\n\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 900\r\n\r\n", get, ok)},
		{"HEAD of a chunked body", two,
			newDialogue("HEAD /1 HTTP/1.1\r\n\r\n", "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n", get, ok)},
		{"upgrade", one, newDialogue(get, "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\n\r\n", "\x81\x01a", "\x81\x01b")},
		{
			"two transfer codings",
			two,
			newDialogue(get,
				"HTTP/1.1 200 OK\r\nTransfer-Encoding: gzip\r\ntransfer-encoding: Chunked\r\n\r\n1\r\na\r\n0\r\n\r\n",
				get, ok),
		},
		{"joined lengths", two, newDialogue(get, "HTTP/1.1 200 OK\r\nContent-Length: 1, 1\r\n\r\na", get, ok)},
		{"empty line", two, newDialogue(get, ok, "\r\nPROPFIND /1 HTTP/1.1\r\n\r\n", ok)},
		{"refused expectation", two, newDialogue("PUT /1 HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 500\r\n\r\n", ok, get, ok)},
		{
			"met expectation",
			two,
			newDialogue("PUT /1 HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n",
				"HTTP/1.1 100 Continue\r\n\r\n", "ab", ok, get, ok),
		},
		{"early hints", one, newDialogue(get, "HTTP/1.1 103 Early Hints\r\n\r\n", "", ok)},
		{"PROXY protocol", one, newDialogue("PROXY TCP4 198.51.100.7 198.51.100.1 1 80\r\n"+get, ok)},
		{"line feeds only", two, newDialogue("GET /1 HTTP/1.1\n\n", "HTTP/1.1 204\n\n", get, ok)},
		{"whitespace in start lines", two, newDialogue("GET  /1\tHTTP/1.1 \r\n\r\n", "HTTP/1.1  204  None\r\n\r\n", get, "HTTP/1.1 204None\r\n\r\n")},
		{"folded coding", two, newDialogue(get, "HTTP/1.1 200 OK\r\nTransfer-Encoding:\r\n chunked\r\n\r\n0\r\n\r\n", get, ok)},
		{"space before a colon", two, newDialogue(get, "HTTP/1.1 200 OK\r\nContent-Length : 1\r\n\r\na", get, ok)},
		{"HTTP after an upgrade", one, newDialogue(get, "HTTP/1.1 101 Switching Protocols\r\n\r\n", get, ok, get, ok, get, "")},
		{"tunnel with a coding", one,
			newDialogue("CONNECT a:1 HTTP/1.1\r\n\r\n", "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n", get, ok, "ab", "cd")},
		{"response before its request", one, newDialogue("", "HTTP/1.1 503 Busy\r\nContent-Length: 0\r\n\r\n", get)},
		{"response to no request", one, newDialogue(get, ok, "", "HTTP/1.1 503 Busy\r\nContent-Length: 0\r\n\r\n")},
		{"body that ends with the connection", one, newDialogue("GET /1 HTTP/1.0\r\n\r\n", "HTTP/1.0 200 OK\r\n\r\nbody", "", "more")},
		{"408 on an unused connection", "", newDialogue("", "", "", "HTTP/1.1 408 Request Timeout\r\n\r\n")},
		{"408 on an idle connection", one, newDialogue(get, ok, "", "HTTP/1.1 408 Request Timeout\r\n\r\n")},
		{"400 to a scanner", "", newDialogue("\x16\x03\x01\x00\x05hello", "HTTP/1.1 400 Bad Request\r\n\r\n")},
		{"cut body", "call:aborted", newDialogue(get, "HTTP/1.1 200 OK\r\nContent-Length: 900\r\n\r\nabc")},
		{"cut chunks", "call:aborted", newDialogue(get, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n")},
		{"body cut after 1.2 s", "call:aborted", newSlowResponse(1200*millisecond, closeServer, sized)},
		{"body reset after 30 s", "call:aborted", newSlowResponse(15*time.Second, resetServer, sized, "b")},
		{"chunks cut after 24 s", "call:aborted", newSlowResponse(8*time.Second, closeServer, chunked, "3\r\n0\r\n\r\n", "1\r\na\r\n")},
		{"body completed after 20 s", one, newSlowResponse(10*time.Second, resetServer, sized, "b", "c")},
		{"chunks completed after 20 s", one, newSlowResponse(10*time.Second, closeServer, chunked, "1\r\na\r\n", "0\r\n\r\n")},
		{"chunks completed by a trailer", one, newSlowResponse(2*time.Second, closeServer, chunked, "0\r\nSum: a\r\n\r\n")},
		{
			"event stream that ends after 10 s",
			one,
			newSlowResponse(5*time.Second, closeServer,
				strings.Replace(chunked, "OK", "OK\r\nContent-Type: text/event-stream; charset=utf-8", 1),
				"1\r\na\r\n"),
		},
		{"event stream reset within a chunk", "call:aborted", newSlowResponse(500*millisecond, resetServer,
			strings.Replace(chunked, "OK", "OK\r\nContent-Type: text/event-stream", 1), "40\r\ndata: ")},
		{"body reset after 60 s", "call:aborted", newSlowResponse(30*time.Second, resetServer, sized, "b")},
		{"reset of a body without a length", "call:aborted", newSlowResponse(time.Second, resetServer, "HTTP/1.0 200 OK\r\n\r\na", "b")},
		{"reset within the status line", "call:aborted", newSlowResponse(time.Second, resetServer, "HTTP/1.1 20")},
		{"pause within the status line", one, newSlowResponse(3*time.Second, closeServer, ok[:6], ok[6:])},
		{"caller gives up on a stalled body", "call",
			newSlowResponse(time.Second, func(s *session) { s.sendSegment(toServer, packet.RST|packet.ACK, "") }, sized)},
		{"callee hangs within a body", "call", newSlowResponse(time.Second, func(*session) {}, sized, "b")},
		{"callee hangs within a header", "call", newSlowResponse(time.Second, func(*session) {}, sized[:20])},
		{"callee hangs within a chunk", "call", newSlowResponse(0, func(*session) {}, chunked, "40\r\na\n")},
		{"callee hangs after a chunk", "call", newSlowResponse(0, func(*session) {}, chunked, "1\r\na\r\n")},
		{"callee hangs after slow chunks", "call", newSlowResponse(3*time.Second, func(*session) {}, chunked, "2\r\na\n\r\n", "1\r\nb\r\n")},
		{"callee hangs within indented JSON", "call", newSlowResponse(0, func(*session) {}, chunked, "6\r\n[\n 1,\n\r\n")},
		{"callee hangs before the chunks of a page", "call", newSlowResponse(0, func(*session) {},
			strings.Replace(chunked, "OK", "OK\r\nContent-Type: text/html", 1))},
		{"feed is idle after a line", one, newSlowResponse(time.Second, func(*session) {}, chunked, "1\r\n{\r\n", "2\r\n}\n\r\n")},
		{"JSON feed is idle without a newline", one, newSlowResponse(0, func(*session) {}, chunkedJSON, "5\r\n[\"\\\"[\r\n", "2\r\n\"]\r\n")},
		{"feed of plain bytes is idle", one, newSlowResponse(0, func(*session) {},
			strings.Replace(chunkedJSON, "json", "octet-stream", 1), "1\r\na\r\n")},
		{"feed without lines is idle again", one, newSlowResponse(3*time.Second, func(*session) {}, chunked, "1\r\na\r\n", "1\r\nb\r\n")},
		{"feed in a JSON array is idle again", one,
			newSlowResponse(3*time.Second, func(*session) {}, chunkedJSON, "4\r\n[{}\n\r\n", "4\r\n,{}\n\r\n")},
		{"frequent feed in a JSON array is idle", one,
			newSlowResponse(50*millisecond, func(*session) {}, append([]string{chunkedJSON + "4\r\n[{}\n\r\n"}, slices.Repeat([]string{"4\r\n,{}\n\r\n"}, 30)...)...)},
		{"feed in a JSON array without lines is idle", one,
			newSlowResponse(500*millisecond, func(*session) {}, chunkedJSON, "3\r\n[{}\r\n", "3\r\n,{}\r\n")},
		{"caller ends a feed in a JSON array", one,
			newSlowResponse(500*millisecond, closeClient, chunkedJSON, "4\r\n[{}\n\r\n", "4\r\n,{}\n\r\n")},
		{"caller times out within a slow JSON array", "call", newSlowResponse(200*millisecond, func(s *session) {
			s.advanceTime(3 * time.Second)
			closeClient(s)
		}, chunkedJSON, "4\r\n[{}\n\r\n", "4\r\n,{}\n\r\n")},
		{"callee hangs within an element of a slow JSON array", "call",
			newSlowResponse(500*millisecond, func(*session) {}, chunkedJSON, "3\r\n[{}\r\n", "4\r\n,[{}\r\n")},
		{"callee hangs within a JSON array", "call", newSlowResponse(0, func(*session) {}, chunkedJSON, "4\r\n[{}\n\r\n")},
		{"caller times out within a JSON array", "call", newSlowResponse(time.Second, closeClient, chunkedJSON+"4\r\n[{}\n\r\n")},
		{"compressed feed is idle", one, newSlowResponse(0, func(*session) {}, chunked, "5\r\na\x00\x00\xff\xff\r\n")},
		{"binary feed is idle", one, newSlowResponse(0, func(*session) {},
			strings.Replace(chunked, "OK", "OK\r\nContent-Type: application/grpc-web", 1), "1\r\na\r\n")},
		{"chunks completed after 60 s", one, newSlowResponse(30*time.Second, func(*session) {}, chunked, "1\r\na\r\n", "0\r\n\r\n")},
		{"late trailer on an open connection", one, newSlowResponse(time.Second, func(*session) {}, chunked+"1\r\na\r\n", "0\r\nSum: a\r\n\r\n")},
		{"tap misses the last chunk", one + " hole", newSlowResponse(0, func(s *session) {
			s.next[toClient] += uint32(len("0\r\n\r\n"))
			s.sendSegment(toServer, packet.ACK, "")
		}, chunked, "1\r\na\r\n")},
		{"caller blocks a large body for good", one, newSlowResponse(300*millisecond, func(s *session) {
			s.next[toClient]--
			s.sendAgain(toClient, packet.ACK, "")
		}, large)},
		{"method in lower case", two, newDialogue("patch /1 HTTP/1.1\r\n\r\n", ok, "get /1 HTTP/1.1\r\n\r\n", ok)},
		{"caller gives up on stalled chunks", "call", newSlowResponse(time.Second, closeClient, chunked, "1\r\na\r\n")},
		{"caller ends a feed after a chunk", one, newSlowResponse(0, closeClient, chunked, "1\r\na\r\n")},
		{"caller ends an idle feed", one, newSlowResponse(time.Second, closeClient,
			strings.Replace(chunked, "OK", "OK\r\nContent-Type: application/x-ndjson", 1), "1\r\na\r\n")},
		{"caller ends a watch", one, newSlowResponse(time.Second, closeClient,
			strings.Replace(chunked, "OK", "OK\r\nContent-Type: application/json", 1)+"3\r\n{}\n\r\n")},
		{"caller ends a log within a usual pause", one, newSlowResponse(300*millisecond, closeClient, chunked, "2\r\na\n\r\n", "2\r\nb\n\r\n")},
		{"caller gives up after a line of text", "call", newSlowResponse(time.Second, closeClient, chunked+"2\r\na\n\r\n")},
		{"tap misses the end of a body and its acknowledgement", one, newSlowResponse(0, func(s *session) {
			s.sendSegment(toClient, packet.ACK, sized)
		})},
		{"caller leaves a large body unread", one,
			newSlowResponse(300*millisecond, func(s *session) { s.sendSegment(toServer, packet.RST|packet.ACK, "") }, large)},
		{"caller resets a stalled body of 20 kB", "call",
			newSlowResponse(time.Second, func(s *session) { s.sendSegment(toServer, packet.RST|packet.ACK, "") }, large[:20000])},
		{"caller gives up on a large stalled body", "call", newSlowResponse(time.Second, func(s *session) { s.closeConnection(toServer) }, large)},
		{"response without a length on a reused connection", two, newDialogue(get, "HTTP/1.1 205 Reset Content\r\n\r\n", get, ok)},
		{"request with an excessive length", two, newDialogue("GET /1 HTTP/1.1\r\nContent-Length: 900\r\n\r\n", ok, get, ok)},
		{"request after one-byte keep-alive probes", two, func(s *session) {
			s.openConnection()
			s.sendPayload(toServer, get)
			s.sendPayload(toClient, ok)
			for range 6 {
				s.advanceTime(15 * time.Second)
				s.next[toServer]--
				s.sendPayload(toServer, "\x00")
			}
			s.advanceTime(8 * time.Second)
			s.sendPayload(toServer, get)
			s.sendPayload(toClient, ok)
		}},
		{"caller does not want the body", one, newSlowResponse(0, func(s *session) { s.closeConnection(toServer) }, sized)},
		{"cut response after HEAD", "call:reply call:aborted",
			newDialogue("HEAD /1 HTTP/1.1\r\n\r\n", ok, get, "HTTP/1.1 200 OK\r\nContent-Length: 900\r\n\r\n")},
		{"close after a slow upload", "call:aborted",
			newDialogue("PUT /1 HTTP/1.1\r\nContent-Length: 2\r\n\r\n", "", "a", "", "b", "")},
		{"cut response after a half-close", "call:aborted", func(s *session) {
			s.openConnection()
			s.sendPayload(toServer, get)
			s.sendSegment(toServer, packet.FIN|packet.ACK, "")
			s.sendPayload(toClient, sized)
			s.sendSegment(toClient, packet.FIN|packet.ACK, "")
		}},
		{"reset before a retransmission", "call:aborted", func(s *session) {
			s.openConnection()
			s.sendPayload(toServer, get)
			s.sendPayload(toClient, sized)
			received := s.next[toClient]
			s.sendSegment(toClient, packet.ACK, "b")
			s.sendSegment(toClient, packet.ACK, "c")
			s.sendSegment(toClient, packet.RST|packet.ACK, "")
			s.next[toClient] = received
			s.sendSegment(toServer, packet.ACK, "")
		}},
		{"cut header", "call:aborted", newDialogue(get, "HTTP/1.1 200 OK\r\nContent-Le")},
		{"cut body of an error", one, newDialogue(get, "HTTP/1.1 500 Error\r\nContent-Length: 900\r\n\r\nabc")},
		{"slow body", one, newDialogue(get, "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\na", "", "b")},
		{"close after HEAD", one, newDialogue("HEAD /1 HTTP/1.1\r\n\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 900\r\n\r\n")},
		{"tap misses the end of the body", one, func(s *session) {
			s.openConnection()
			s.sendPayload(toServer, get)
			s.sendPayload(toClient, "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\na")
			s.next[toClient]++
			s.closeConnection(toClient)
		}},
		{"close on accept", "attempt:aborted", newDialogue()},
	})
}

func TestRepeatedSYNIsATimeoutDespiteDrops(t *testing.T) {
	for _, isRepeated := range []bool{true, false} {
		tap := newServerTap(t, httpPort)
		tap.hasDrops = true
		if s := tap.newSession(0, 1, 2); isRepeated {
			repeatSYN(s, 1, 2, 0)
		} else {
			repeatSYN(s, 0)
		}
		if result := tap.decodeAll(); (describeExchanges(result) == "attempt") != isRepeated || (len(result.Causes) == 0) != isRepeated {
			t.Errorf("repeated: %t: result %q with the causes %q", isRepeated, describeExchanges(result), result.Causes)
		}
	}
}

func TestBinaryMessagesThatEndLate(t *testing.T) {
	const reply = "KM\x00\x0e\x15\x01\x02\x00\x02\x00abcd"
	newPause := func(size int, pause time.Duration, finish func(*session)) func(*session) {
		return newExchange(func(s *session) {
			s.sendCall(2)
			s.sendPayload(toClient, reply[:size])
			s.advanceTime(pause)
			finish(s)
		})
	}
	checkConnectionCases(t, streamPort, []connectionCase{
		{"pause within the header", "call:reply call:reply", newPause(4, 2*time.Second, func(s *session) { s.sendPayload(toClient, reply[4:]) })},
		{"pause of 20 s", "call:reply call:reply", newPause(12, 20*time.Second, func(s *session) { s.sendPayload(toClient, reply[12:]) })},
		{"callee hangs within the reply", "call:reply call", newPause(12, 0, func(*session) {})},
		{"caller gives up within the reply", "call:reply call", newPause(12, 2*time.Second, func(s *session) {
			s.sendSegment(toServer, packet.FIN|packet.ACK, "")
		})},
		{"pause after a half-close", "call:reply call:reply", newPause(12, 0, func(s *session) {
			s.sendSegment(toServer, packet.FIN|packet.ACK, "")
			s.advanceTime(3 * time.Second)
			s.sendPayload(toClient, reply[12:])
		})},
		{"close within the reply", "call:reply call:aborted", newPause(12, 0, func(s *session) { s.closeConnection(toClient) })},
		{"late close within the reply", "call:reply call:aborted", newPause(12, 3*time.Second, func(s *session) { s.closeConnection(toClient) })},
	})
}

func TestMalformedStatusLineIsNotUnderstood(t *testing.T) {
	tap := newServerTap(t, httpPort)
	s := tap.newSession(0, 1, 2)
	s.openConnection()
	s.sendCall(1)
	s.sendPayload(toClient, "ICY 200 OK\r\n\r\n")
	if causes := tap.decodeAll().Causes; len(causes) != 1 {
		t.Errorf("causes %q, expected one", causes)
	}
}

func TestListeningPortDecidesTheRoles(t *testing.T) {
	tap := newServerTap(t, httpPort)
	tap.decoder.Description.Protocols[4].PortRanges[0].First = httpPort - 1
	s := tap.newSession(0, 1, 2)
	s.ports[toServer] = httpPort - 1
	newExchange(func(*session) {})(s)
	if actual := describeExchanges(tap.decodeAll()); actual != "call:reply" {
		t.Errorf("result is %q", actual)
	}
}
