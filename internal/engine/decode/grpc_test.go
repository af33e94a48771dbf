package decode

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// Payloads of testdata/store.proto.
const (
	encodedKey   = "\x08\x07"
	encodedCount = "\x10\x03"
	encodedRange = "\x2d\x09\x00\x00\x00"
	encodedItem  = "\x0a\x04lamp\x10\x01\x1a\x05\x0a\x03Ada\x32\x02\x01\x02"
	itemFields   = " label=lamp state=1 owner.name=Ada"
)

// grpcSession writes frames with the encoders of x/net, as grpc-go does.
type grpcSession struct {
	*session
	pending, blocks [2]bytes.Buffer // by direction
	framers         [2]*http2.Framer
	encoders        [2]*hpack.Encoder
	nextID          uint32
	sendsDeadlines  bool
	segmentSize     int
}

func newGRPCSession(s *session) *grpcSession {
	g := &grpcSession{session: s, nextID: 1, segmentSize: 1400}
	for direction := range flow.DirectionCount {
		g.framers[direction], g.encoders[direction] = http2.NewFramer(&g.pending[direction], nil), hpack.NewEncoder(&g.blocks[direction])
	}
	g.openConnection()
	g.pending[toServer].WriteString(http2.ClientPreface)
	for direction := range flow.DirectionCount {
		g.framers[direction].WriteSettings()
		g.flushFrames(direction)
	}
	return g
}

// newOldGRPCSession returns a connection that has used each method and status before the capture starts.
func newOldGRPCSession(s *session) *grpcSession {
	s.isHidden = true
	g := newGRPCSession(s)
	for _, method := range []string{"Get", "Delete", "Put", "Watch", "Upload", "Undescribed"} {
		g.sendResponse(g.sendRequest(method, ""), "")
	}
	g.sendStatus(g.sendRequest("Get", ""), 5)
	g.nextID, s.isHidden = 1<<24+1, false
	return g
}

func (g *grpcSession) flushFrames(direction flow.Direction) {
	for data := g.pending[direction].Next(g.segmentSize); len(data) > 0; data = g.pending[direction].Next(g.segmentSize) {
		g.sendSegment(direction, packet.ACK, string(data))
	}
	g.sendSegment(direction.Reverse(), packet.ACK, "")
}

// writeHeaders writes pairs of names and values. A long block gets a CONTINUATION frame.
func (g *grpcSession) writeHeaders(direction flow.Direction, id uint32, endsStream bool, pairs ...string) {
	for pair := range slices.Chunk(pairs, 2) {
		g.encoders[direction].WriteField(hpack.HeaderField{Name: pair[0], Value: pair[1]})
	}
	first := g.blocks[direction].Next(40)
	rest := g.blocks[direction].Next(1 << 14)
	g.framers[direction].WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: first, EndStream: endsStream, EndHeaders: len(rest) == 0})
	if len(rest) > 0 {
		g.framers[direction].WriteContinuation(id, true, rest)
	}
}

func (g *grpcSession) writePayload(direction flow.Direction, id uint32, payload string) {
	prefix := []byte{0}
	if strings.HasPrefix(payload, "\x1f\x8b") {
		prefix[0] = 1
	}
	for data := range slices.Chunk(append(binary.BigEndian.AppendUint32(prefix, uint32(len(payload))), payload...), 1<<14) {
		g.framers[direction].WriteData(id, false, data)
	}
}

func (g *grpcSession) sendRequest(method string, payloads ...string) (id uint32) {
	id, g.nextID = g.nextID, g.nextID+2
	pairs := []string{":method", "POST", ":scheme", "http", ":path", "/store.Store/" + method, ":authority", "server",
		"content-type", "application/grpc", "user-agent", "grpc-go/1.85.0", "te", "trailers"}
	if g.sendsDeadlines {
		pairs = append(pairs, "grpc-timeout", fmt.Sprint(id, "u"))
	}
	g.writeHeaders(toServer, id, false, pairs...)
	for _, payload := range payloads {
		g.writePayload(toServer, id, payload)
	}
	g.flushFrames(toServer)
	return id
}

func (g *grpcSession) startResponse(id uint32, payloads ...string) {
	g.writeHeaders(toClient, id, false, ":status", "200", "content-type", "application/grpc")
	for _, payload := range payloads {
		g.writePayload(toClient, id, payload)
	}
}

func (g *grpcSession) sendResponse(id uint32, payloads ...string) {
	g.startResponse(id, payloads...)
	g.writeHeaders(toClient, id, true, "grpc-status", "0", "grpc-message", "")
	g.flushFrames(toClient)
}

func (g *grpcSession) sendStatus(id uint32, code int) {
	g.writeHeaders(toClient, id, true, ":status", "200", "content-type", "application/grpc", "grpc-status", fmt.Sprint(code), "grpc-message", "failed")
	g.flushFrames(toClient)
}

func (g *grpcSession) sendReset(direction flow.Direction, id uint32, code http2.ErrCode) {
	g.framers[direction].WriteRSTStream(id, code)
	g.flushFrames(direction)
}

func (g *grpcSession) sendPing(direction flow.Direction) {
	g.framers[direction].WriteWindowUpdate(0, 7)
	g.framers[direction].WritePing(false, [8]byte{2, 4, 16, 16, 9, 14, 7, 7})
	g.flushFrames(direction)
}

// describeGRPC returns each call of result with its reply, then the other messages, the cancellations and the holes. A type is
// followed by "~" if it is inferred, and by "?" if its confidence is below 0.95.
func describeGRPC(tap *serverTap, result Tap) string {
	var words, others []string
	calls := map[uint64]int{}
	for _, event := range result.Events {
		word := map[bool]string{false: "unknown", true: "aborted"}[event.IsConnectionFailure()]
		if event.Type != wire.UnknownType {
			described := tap.decoder.Types[event.Type]
			if word = described.Name; event.GetTypeConfidence() < 0.95 {
				word += "?"
			} else if event.TypeDoubt > 0 {
				word += "~"
			}
			for index, value := range event.Fields {
				if value.Present {
					word += " " + described.Fields[index].Name + "=" + described.Fields[index].FormatValue(value)
				}
			}
		}
		if event.IsDiscarded {
			word += " discarded"
		}
		if index, hasCall := calls[event.CallID]; event.Kind == wire.KindCall {
			calls[event.CallID], words = len(words), append(words, word)
		} else if event.Kind == wire.KindReply && hasCall {
			words[index] += ": " + word
		} else {
			others = append(others, word)
		}
	}
	for _, signal := range result.Signals {
		if signal.Kind == dissect.Cancel {
			others = append(others, "cancel")
		}
	}
	for _, hole := range result.Holes {
		others = append(others, fmt.Sprint("hole of ", hole.MessageCount))
	}
	return strings.Join(slices.Concat(words, others, slices.Repeat([]string{"cause"}, min(1, len(result.Causes)))), "; ")
}

type grpcConversation struct {
	converse func(*grpcSession)
	expected string
}

// checkGRPCConversations decodes each of conversations at both taps, in several segment sizes and positions against the tile grid.
func checkGRPCConversations(t *testing.T, connect func(*session) *grpcSession, segmentSizes []int, conversations map[string]grpcConversation) {
	template := newServerTap(t, grpcPort)
	for name, test := range conversations {
		for shift := range 12 {
			tap := &serverTap{TB: t, decoder: template.decoder, port: grpcPort}
			if shift%2 == 1 {
				tap.host = 1
			}
			g := connect(tap.newSession(0, 1<<32-500, 77777))
			g.now, g.segmentSize = 249900*time.Microsecond+time.Duration(shift*shift*shift*shift)*8*time.Microsecond, segmentSizes[shift/2%len(segmentSizes)]
			test.converse(g)
			if actual := describeGRPC(tap, tap.decodeAll()); actual != test.expected {
				t.Errorf("%s, shift %d:\n%s, expected\n%s", name, shift, actual, test.expected)
				break
			}
		}
	}
}

func TestGRPCMessagesDoNotDependOnSegmentsTilesOrTheTap(t *testing.T) {
	t.Parallel()
	longItem := encodedItem + "\x32\xc0\xb8\x02" + strings.Repeat("\x01", 40000)
	checkGRPCConversations(t, newGRPCSession, []int{1400, 7, 60}, map[string]grpcConversation{
		"multiplexed": {func(g *grpcSession) {
			first, second, third := g.sendRequest("Get", encodedKey), g.sendRequest("Delete", ""), g.sendRequest("Get", encodedKey)
			g.sendPing(toClient)
			g.sendStatus(third, 5)
			g.advanceTime(3 * time.Second)
			g.sendResponse(second, encodedCount)
			g.sendResponse(first, encodedItem+"\x21\x00\x00\x00\x00\x00\x00\xf8\x3f")
		}, "Get id=7: OK label=lamp state=1 price=1.5 owner.name=Ada; Delete id=0: OK count=-2; Get id=7: NotFound"},
		"compressed and long": {func(g *grpcSession) {
			g.sendResponse(g.sendRequest("Put", compressText(encodedItem)), compressText(encodedCount))
			g.segmentSize = 1400
			g.sendResponse(g.sendRequest("Put", longItem), "")
		}, "Put" + itemFields + ": OK count=-2; Put" + itemFields + ": OK count=0"},
		"deadline": {func(g *grpcSession) {
			first, second := g.sendRequest("Get", encodedKey), g.sendRequest("Get", encodedKey)
			g.advanceTime(time.Second)
			g.sendReset(toClient, first, http2.ErrCodeCancel)
			g.sendReset(toServer, second, http2.ErrCodeCancel)
			g.sendStatus(second, 4)
		}, "Get id=7; Get id=7: DeadlineExceeded discarded; cancel; cancel"},
		"refused stream, GOAWAY and close": {func(g *grpcSession) {
			ids := []uint32{g.sendRequest("Get", ""), g.sendRequest("Get", ""), g.sendRequest("Get", ""), g.sendRequest("Get", "")}
			g.sendReset(toClient, ids[0], http2.ErrCodeRefusedStream)
			g.advanceTime(600 * millisecond)
			g.framers[toClient].WriteGoAway(ids[2], http2.ErrCodeNo, nil)
			g.sendStatus(ids[1], 14)
			g.advanceTime(2 * time.Second)
			g.closeConnection(toClient)
		}, "Get id=0: aborted; Get id=0: Unavailable; Get id=0: aborted; Get id=0: aborted"},
		"streams": {func(g *grpcSession) {
			g.sendResponse(g.sendRequest("Upload", encodedItem, ""), encodedRange)
			id := g.sendRequest("Watch", encodedRange)
			g.startResponse(id, encodedItem)
			g.flushFrames(toClient)
			g.advanceTime(2 * time.Second)
			g.writeHeaders(toClient, id, true, "grpc-status", "13")
			g.flushFrames(toClient)
		}, "Upload: OK first=9; Watch first=9: Internal; Upload.Request" + itemFields + "; Upload.Request label= state=0; Watch.Response" + itemFields},
		"feed": {func(g *grpcSession) {
			id := g.sendRequest("Watch", encodedRange)
			g.startResponse(id)
			for range 2 {
				g.writePayload(toClient, id, encodedItem)
				g.flushFrames(toClient)
				g.advanceTime(30 * time.Second)
			}
		}, "Watch first=9: OK" + strings.Repeat("; Watch.Response"+itemFields, 2)},
		"proxy error": {func(g *grpcSession) {
			id := g.sendRequest("Get", "")
			g.writeHeaders(toClient, id, false, ":status", "502", "content-type", "text/html")
			g.framers[toClient].WriteData(id, true, []byte("<html>"))
			g.flushFrames(toClient)
		}, "Get id=0: Unavailable"},
		"undescribed method":      {func(g *grpcSession) { g.sendResponse(g.sendRequest("Undescribed", encodedKey), "") }, "unknown: OK"},
		"payload of another type": {func(g *grpcSession) { g.sendRequest("Get", encodedItem) }, "Get; cause"},
		"malformed frame": {func(g *grpcSession) {
			g.pending[toServer].WriteString("\x00\x00\x03\x06\x00\x00\x00\x00\x00abc")
			g.flushFrames(toServer)
		}, "cause"},
		"malformed block": {func(g *grpcSession) {
			g.framers[toClient].WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0x40, 0x7f}, EndHeaders: true})
			g.flushFrames(toClient)
		}, "cause"},
	})
}

func TestGRPCOnAConnectionThatIsOlderThanTheCapture(t *testing.T) {
	t.Parallel()
	checkGRPCConversations(t, newOldGRPCSession, []int{1400}, map[string]grpcConversation{
		"shapes of requests and responses": {func(g *grpcSession) {
			g.sendResponse(g.sendRequest("Get", encodedKey), encodedItem)
			g.sendResponse(g.sendRequest("Delete", encodedKey), encodedCount)
			g.advanceTime(time.Second)
			g.sendStatus(g.sendRequest("Delete", encodedKey), 5)
			g.sendStatus(g.sendRequest("Get", encodedKey), 7)
		}, "Get~ id=7: OK~" + itemFields + "; Delete~ id=7: OK~ count=-2; Delete~ id=7: Error; Get~ id=7: PermissionDenied~"},
		"the other entry is settled": {func(g *grpcSession) {
			for range 2 {
				g.sendResponse(g.sendRequest("Get", encodedKey), encodedItem+"\x21\x00\x00\x00\x00\x00\x00\x00\x00")
				g.sendStatus(g.sendRequest("Delete", encodedKey), 5)
			}
		}, strings.Repeat("; Get~ id=7: OK~ label=lamp state=1 price=0 owner.name=Ada; Delete~ id=7: Error", 2)[2:]},
		"equal shapes":  {func(g *grpcSession) { g.sendStatus(g.sendRequest("Delete", encodedKey), 5) }, "Get? id=7: Error"},
		"no shape fits": {func(g *grpcSession) { g.sendRequest("Undescribed", "\x09\x00\x00\x00\x00\x00\x00\x00\x00\x2a\x00") }, "unknown"},
		"old stream": {func(g *grpcSession) {
			for range 2 {
				g.writePayload(toClient, 7, encodedItem)
			}
			g.flushFrames(toClient)
		}, "Watch.Response~" + itemFields + "; Watch.Response~" + itemFields},
	})
}

func TestHolesOfGRPCHoldOnlyTheMessagesThatTheStreamsLack(t *testing.T) {
	t.Parallel()
	sendMissed := func(g *grpcSession, send func()) {
		g.isHidden = true
		send()
		g.isHidden = false
	}
	const exchange = "Put" + itemFields + ": OK count=-2"
	converse := func(missed func(g *grpcSession)) func(*grpcSession) {
		return func(g *grpcSession) {
			g.sendResponse(g.sendRequest("Put", encodedItem), encodedCount)
			missed(g)
			g.sendResponse(g.sendRequest("Put", encodedItem), encodedCount)
		}
	}
	checkGRPCConversations(t, newGRPCSession, []int{1400}, map[string]grpcConversation{
		"pings": {converse(func(g *grpcSession) { sendMissed(g, func() { g.sendPing(toServer); g.sendPing(toClient) }) }),
			exchange + "; Put~" + itemFields + ": OK~ count=-2"},
		// The missed block has inserted a path, so the index of Put now names another entry than the tap has seen there.
		"call": {converse(func(g *grpcSession) {
			var id uint32
			sendMissed(g, func() { id = g.sendRequest("Get", encodedKey) })
			g.sendStatus(id, 5)
		}), exchange + "; Put~" + itemFields + ": OK count=-2; NotFound; hole of 1"},
		"two replies": {converse(func(g *grpcSession) {
			first, second := g.sendRequest("Get", encodedKey), g.sendRequest("Get", encodedKey)
			sendMissed(g, func() { g.sendStatus(first, 5); g.sendStatus(second, 5) })
		}), exchange + "; Get id=7; Get id=7; Put" + itemFields + ": OK~ count=-2; hole of 2"},
	})
}

// Deadlines evict the table, so the paths recur. The two methods have equal requests, and both fail.
func TestGRPCMethodIsNamedOrDoubtedUnderLoss(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		tap, random := newServerTap(t, grpcPort), rand.New(rand.NewPCG(seed, 8))
		g, methods := newOldGRPCSession(tap.newSession(0, 1, 2)), map[uint32]string{}
		g.sendsDeadlines = true
		for range 1000 {
			method := []string{"Get", "Delete"}[random.IntN(2)]
			g.isHidden = random.IntN(200) == 0
			id := g.sendRequest(method, encodedKey)
			methods[id], g.isHidden = method, false
			g.sendStatus(id, 5)
			g.advanceTime(5 * millisecond)
		}
		namedCount := 0
		for _, event := range tap.decodeAll().Events {
			if event.Kind != wire.KindCall || event.GetTypeConfidence() < 0.99 {
				continue
			} else if namedCount++; tap.decoder.Types[event.Type].Name != methods[uint32(event.CallID)] {
				t.Fatalf("seed %d: the call %+v is %s", seed, event, methods[uint32(event.CallID)])
			}
		}
		if namedCount < 500 {
			t.Errorf("seed %d: %d of 1000 calls are named, expected at least 500", seed, namedCount)
		}
	}
}

func TestOtherProtocolOnAGRPCPortIsNamed(t *testing.T) {
	tap := newServerTap(t, grpcPort)
	s := tap.newSession(0, 1, 2)
	s.sendPayload(toServer, string(encodeRequest(1)))
	s.sendPayload(toClient, string(encodeResponse(1)))
	if actual := describeGRPC(tap, tap.decodeAll()); actual != "cause" {
		t.Errorf("the result is %q, expected a cause", actual)
	}
}

func FuzzGRPC(f *testing.F) {
	tap := newServerTap(f, grpcPort)
	g := newGRPCSession(tap.newSession(0, 1, 2))
	g.sendResponse(g.sendRequest("Put", compressText(encodedItem)), encodedCount)
	g.sendResponse(g.sendRequest("Watch", encodedRange), encodedItem, encodedItem)
	g.sendReset(toClient, g.sendRequest("Upload", encodedItem), http2.ErrCodeInternal)
	g.framers[toClient].WriteGoAway(1, http2.ErrCodeNo, nil)
	g.flushFrames(toClient)
	var streams [2][]byte
	connection := &tap.parseFrames(tap.frames).Connections[0]
	for direction, segment := range connection.IterateSegments() {
		streams[direction] = append(streams[direction], connection.GetPayload(segment)...)
	}
	fuzzConnection(f, grpcPort, streams[toServer], streams[toClient])
}

// BenchmarkGRPC compares gRPC with HTTP/1.1 on connections with Poisson requests. Each payload of gRPC gets the PING and the
// WINDOW_UPDATE that grpc-go sends for it.
func BenchmarkGRPC(b *testing.B) {
	const callCount = 8000
	request := "GET /1 HTTP/1.1\r\nHost: timetable\r\nUser-Agent: Go-http-client/1.1\r\nAccept: */*\r\nAccept-Encoding: gzip\r\n\r\n"
	response := "HTTP/1.1 200 OK\r\nDate: Fri, 08 Jan 2027 00:00:00 GMT\r\nContent-Type: application/json\r\nContent-Length: 2\r\n\r\n{}"
	for _, rate := range []int{1000, 100, 20} {
		for _, variant := range []string{"http1", "new", "old", "old-with-deadlines", "old-with-failures"} {
			tap := newServerTap(b, map[bool]uint16{true: httpPort, false: grpcPort}[variant == "http1"])
			for client := range 1000 / rate {
				s, random := tap.newSession(0, uint32(client)<<16, 1), rand.New(rand.NewPCG(uint64(client), 1))
				s.ports[toServer] += uint16(client)
				var g *grpcSession
				if variant != "http1" {
					g = map[bool]func(*session) *grpcSession{true: newGRPCSession, false: newOldGRPCSession}[variant == "new"](s)
					g.sendsDeadlines = variant == "old-with-deadlines"
				}
				for number := range callCount * rate / 1000 {
					s.advanceTime(time.Duration(random.ExpFloat64() * float64(time.Second) / float64(rate)))
					if g == nil {
						s.sendPayload(toServer, request)
						s.sendPayload(toClient, response)
						continue
					}
					id := g.sendRequest("Put", encodedItem+"\x21\x00\x00\x00\x00\x00\x00\xf8\x3f")
					if g.sendPing(toClient); variant == "old-with-failures" && number%10 == 0 {
						g.sendStatus(id, 5)
					} else {
						g.sendResponse(id, encodedCount)
					}
					g.sendPing(toServer)
				}
			}
			measureDecoding(b, tap, fmt.Sprintf("rate=%d/%s", rate, variant), 2*callCount)
		}
	}
}
