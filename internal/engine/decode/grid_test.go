package decode

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// conversation writes a seeded connection to a session, and returns its true messages in the form of describeMessages.
type conversation func(s *session, random *rand.Rand) (expected []string)

// checkGridIndependence decodes each conversation at several positions against the tile grid, and at both taps.
func checkGridIndependence(t *testing.T, port uint16, seedCount uint64, converse conversation) {
	template := newServerTap(t, port)
	for seed := range seedCount {
		for shift := range 4 {
			tap := &serverTap{TB: t, decoder: template.decoder, port: port}
			if shift%2 == 1 {
				tap.host = 1
			}
			s := tap.newSession(time.Duration(shift)*67*millisecond+time.Duration(seed)*millisecond, 1<<32-500, 77777)
			s.openConnection()
			expected := converse(s, rand.New(rand.NewPCG(seed, 6)))
			result := tap.decodeAll()
			actual := describeMessages(result)
			slices.Sort(expected)
			if !slices.Equal(actual, expected) || len(result.Holes)+len(result.Causes) > 0 {
				t.Fatalf("seed %d, shift %d: %d holes, causes %q, messages\n%q, expected\n%q", seed, shift, len(result.Holes),
					result.Causes, actual, expected)
			}
		}
	}
}

// describeMessages returns, sorted, the number of each call and event, and of each reply with that of its call.
func describeMessages(tap Tap) (descriptions []string) {
	getNumber := func(event *wire.Event) string {
		if len(event.Fields) > 0 && event.Fields[0].Text != "" {
			return strings.TrimLeft(event.Fields[0].Text, "0")
		}
		return fmt.Sprint(event.CallID)
	}
	callNumbers := map[uint64]string{}
	for i := range tap.Events {
		switch event := &tap.Events[i]; {
		case event.Kind != wire.KindReply:
			callNumbers[event.CallID] = getNumber(event)
			descriptions = append(descriptions, getNumber(event))
		case event.ConnectionError != wire.NoConnectionError:
			descriptions = append(descriptions, callNumbers[event.CallID]+" aborted")
		default:
			descriptions = append(descriptions, callNumbers[event.CallID]+" answered by "+getNumber(event))
		}
	}
	slices.Sort(descriptions)
	return descriptions
}

func chooseDuration(random *rand.Rand, milliseconds ...time.Duration) time.Duration {
	return milliseconds[random.IntN(len(milliseconds))] * millisecond
}

// sendInParts sends payload in segments that end at random bytes or lines, with pauses.
func sendInParts(s *session, random *rand.Rand, direction flow.Direction, payload string) {
	for payload != "" {
		size := []int{len(payload), 1 + random.IntN(len(payload)), strings.IndexByte(payload, '\n') + 1}[random.IntN(3)]
		if size == 0 {
			size = len(payload)
		}
		s.sendPayload(direction, payload[:size])
		if payload = payload[size:]; payload != "" {
			s.advanceTime(chooseDuration(random, 0, 0, 0, 90, 300))
		}
	}
}

// encodeBody returns the rest of a header, and a body that resembles HTTP messages.
func encodeBody(random *rand.Rand) (header, body string) {
	parts := []string{string(encodeRequest(999)), string(encodeResponse(999)), "HTTP/1.1 503 Busy\r\n\r\n", `"OUTPUT 4"}`, "text\r\n"}
	for range random.IntN(5) {
		body += parts[random.IntN(len(parts))]
	}
	if body != "" && random.IntN(2) == 0 {
		return "Transfer-Encoding: chunked\r\n\r\n", fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(body), body)
	}
	return fmt.Sprintf("Content-Length: %d\r\n\r\n", len(body)), body
}

func TestHTTPBodiesDoNotDependOnTheTileGrid(t *testing.T) {
	checkGridIndependence(t, httpPort, 200, func(s *session, random *rand.Rand) (expected []string) {
		for number := 1; ; number++ {
			s.advanceTime(chooseDuration(random, 0, 30, 400, 3000))
			method := []string{"POST", "POST", "PROPFIND", "HEAD"}[random.IntN(4)]
			header, body := encodeBody(random)
			sendInParts(s, random, toServer, fmt.Sprintf("%s /%d HTTP/1.1\r\n%s%s", method, number, header, body))
			expected = append(expected, fmt.Sprint(number))
			s.advanceTime(chooseDuration(random, 0, 2, 300, 2000))
			header, body = encodeBody(random)
			if method == "HEAD" {
				body = ""
			}
			response := fmt.Sprintf("HTTP/1.1 200 OK\r\nItem: %d\r\n%s%s", number, header, body)
			if method != "HEAD" && random.IntN(12) == 0 {
				sendInParts(s, random, toClient, response[:random.IntN(len(response))])
				s.advanceTime(chooseDuration(random, 0, 300, 2000))
				s.sendSegment(toClient, packet.ACK|[]packet.Flags{packet.FIN, packet.RST}[random.IntN(2)], "")
				return append(expected, fmt.Sprint(number, " aborted"))
			}
			sendInParts(s, random, toClient, response)
			if expected = append(expected, fmt.Sprint(number, " answered by ", number)); number == 15 {
				s.closeConnection(flow.Direction(random.IntN(2)))
				return expected
			}
		}
	})
}

func TestPipelinedResponsesDoNotDependOnTheTileGrid(t *testing.T) {
	checkGridIndependence(t, httpPort, 60, func(s *session, random *rand.Rand) (expected []string) {
		const requestCount = 40
		interval, latency := chooseDuration(random, 30, 100, 400), chooseDuration(random, 20, 410, 801, 1100, 3000)
		jitter := chooseDuration(random, 0, 0, 200)
		sendTimes := []time.Duration{s.now}
		for range requestCount {
			sendTimes = append(sendTimes, sendTimes[len(sendTimes)-1]+interval+time.Duration(random.Int64N(int64(jitter)+1)))
		}
		for sent, answered := 0, 0; answered < requestCount; {
			if sent < requestCount && sendTimes[sent+1] <= sendTimes[answered+1]+latency {
				sent++
				s.now = max(s.now, sendTimes[sent])
				s.sendCall(sent)
				expected = append(expected, fmt.Sprint(sent))
				continue
			}
			answered++
			s.now = max(s.now, sendTimes[answered]+latency)
			s.sendReply(answered)
			expected = append(expected, fmt.Sprint(answered, " answered by ", answered))
		}
		return expected
	})
}

func TestBinaryPayloadsDoNotDependOnTheTileGrid(t *testing.T) {
	for _, port := range []uint16{streamPort, noMagicPort} {
		checkGridIndependence(t, port, 40, func(s *session, random *rand.Rand) (expected []string) {
			segmentSize := []int{530, 1400, 1448}[random.IntN(3)] // the first two are multiples of the embedded size
			for number := 1; number <= 12; number++ {
				s.advanceTime(chooseDuration(random, 0, 30, 400, 3000))
				embedded := bytes.Repeat(encodeReport(999, nil), []int{0, 3, 200, 4000}[random.IntN(4)])
				pace := chooseDuration(random, 0, 5, 40)
				for segment := range slices.Chunk(encodeReport(number, embedded), segmentSize) {
					s.sendPayload(toServer, string(segment))
					s.advanceTime(pace + chooseDuration(random, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 600))
				}
				expected = append(expected, fmt.Sprint(number))
			}
			return expected
		})
	}
}

func TestStatusLineInAnEndlessBodyIsNoResponse(t *testing.T) {
	checkGridIndependence(t, httpPort, 1, func(s *session, _ *rand.Rand) []string {
		s.sendCall(1)
		s.sendPayload(toClient, "HTTP/1.1 200 OK\r\nItem: 1\r\nTransfer-Encoding: chunked\r\n\r\n")
		for range 100 {
			s.advanceTime(time.Second)
			s.sendPayload(toClient, "13\r\nHTTP/1.1 503 Busy\r\n\r\n")
		}
		s.sendPayload(toClient, "0\r\n\r\n")
		s.sendCall(2)
		s.sendReply(2)
		return []string{"1", "1 answered by 1", "2", "2 answered by 2"}
	})
}

func TestSurplusResponseHidesNoLaterResponse(t *testing.T) {
	tap := newServerTap(t, httpPort)
	s := tap.newSession(0, 1, 2)
	s.openConnection()
	s.sendCall(1)
	s.sendPayload(toClient, string(encodeResponse(1))+string(encodeResponse(999)))
	for number := 2; number <= 10; number++ {
		s.advanceTime(time.Second)
		s.sendCall(number)
		s.sendReply(number)
	}
	actual := describeMessages(tap.decodeAll())
	for number := 2; number <= 10; number++ {
		if !slices.Contains(actual, fmt.Sprint(number, " answered by ", number)) {
			t.Fatalf("request %d lacks its own response in %q", number, actual)
		}
	}
}

func TestMissedMessageBesideAPipelinedHEADHidesNoLaterResponse(t *testing.T) {
	for missedIndex := range 4 {
		tap := newServerTap(t, httpPort)
		s := tap.newSession(0, 1, 2)
		s.openConnection()
		for index, payload := range []string{
			s.encodeCall(1), "HEAD /2 HTTP/1.1\r\n\r\n", s.encodeCall(3),
			string(encodeResponse(1)), "HTTP/1.1 200 OK\r\nContent-Length: 9000\r\n\r\n", string(encodeResponse(3)),
		} {
			s.isHidden = index == missedIndex
			s.sendPayload(flow.Direction(index/3), payload)
		}
		s.advanceTime(5 * time.Second)
		s.sendCall(4)
		s.sendReply(4)
		if actual := describeMessages(tap.decodeAll()); !slices.Contains(actual, "4 answered by 4") {
			t.Errorf("without message %d, request 4 lacks its response in %q", missedIndex, actual)
		}
	}
}

func TestMissedMessagesShiftNoResponse(t *testing.T) {
	template := newServerTap(t, httpPort)
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 1))
		tap := &serverTap{TB: t, decoder: template.decoder, port: httpPort}
		s := tap.newSession(time.Duration(seed)*millisecond, 5, 9)
		s.isHidden = seed%2 == 0
		s.openConnection()
		var expected []string
		for number := 1; number <= 30; number++ {
			callNumber := ""
			s.advanceTime(chooseDuration(random, 0, 30, 30, 400, 3000))
			if s.isHidden = random.IntN(8) == 0; !s.isHidden {
				callNumber = fmt.Sprint(number)
				expected = append(expected, callNumber)
			}
			s.sendCall(number)
			s.advanceTime(chooseDuration(random, 0, 2, 300))
			if s.isHidden = random.IntN(8) == 0; !s.isHidden {
				expected = append(expected, fmt.Sprint(callNumber, " answered by ", number))
			}
			s.sendReply(number)
		}
		slices.Sort(expected)
		if actual := describeMessages(tap.decodeAll()); !slices.Equal(actual, expected) {
			t.Errorf("seed %d: messages\n%q, expected\n%q", seed, actual, expected)
		}
	}
}

func TestPipelineThatIsOlderThanTheHistoryHasNoCertainWrongPair(t *testing.T) {
	tap := newServerTap(t, httpPort)
	s := tap.newSession(0, 1, 2)
	s.openConnection()
	s.sendCall(1)
	for number := 2; number <= 200; number++ { // one or two requests are open at all times
		s.advanceTime(500 * millisecond)
		s.sendCall(number)
		s.advanceTime(500 * millisecond)
		s.sendReply(number - 1)
	}
	result := tap.decodeAll()
	if !slices.Contains(describeMessages(result), "90 answered by 90") {
		t.Error("request 90 lacks its own response")
	}
	result.Events = slices.DeleteFunc(result.Events, func(event wire.Event) bool { return event.IsCallAssumed })
	for _, description := range describeMessages(result) {
		if request, response, isPair := strings.Cut(description, " answered by "); isPair && request != response {
			t.Errorf("%s without IsCallAssumed", description)
		}
	}
}

// listReplies returns the numbers of the ambiguous replies of tap, and of the others that have the wrong call.
func listReplies(tap Tap) (ambiguous, mispaired []string) {
	callNumbers := map[uint64]string{}
	for _, event := range tap.Events {
		switch number := event.Fields[0].Text; {
		case event.Kind == wire.KindCall:
			callNumbers[event.CallID] = number
		case event.IsCallAmbiguous:
			ambiguous = append(ambiguous, number)
		case callNumbers[event.CallID] != number:
			mispaired = append(mispaired, number)
		}
	}
	return ambiguous, mispaired
}

func TestOldPipelineThatShowsInItsHistoryHasNoCertainWrongPair(t *testing.T) {
	// A response that repeats a field of its request shows the pipeline, and so do two requests in a row.
	for _, test := range []struct {
		replyField string
		batchSize  int
	}{{"item", 1}, {"other", 2}} {
		tap := newServerTap(t, httpPort)
		for index := range tap.decoder.Types {
			if described := &tap.decoder.Types[index]; described.Name == "Ok" {
				described.Fields[0].Name = test.replyField
			}
		}
		s := tap.newSession(0, 1, 2)
		s.openConnection()
		s.sendCall(1)
		for number := 2; number <= 200; number += test.batchSize {
			s.advanceTime(500 * millisecond)
			for index := range test.batchSize {
				s.sendCall(number + index)
			}
			s.advanceTime(500 * millisecond)
			for index := range test.batchSize {
				s.sendReply(number + index - 1)
			}
		}
		if _, mispaired := listReplies(tap.decodeAll()); len(mispaired) > 0 {
			t.Errorf("%+v: the replies %v have the wrong call, and are not ambiguous", test, mispaired)
		}
	}
}

func TestFastPipelineWhoseResponsesRepeatAFieldKeepsItsPairs(t *testing.T) {
	checkGridIndependence(t, httpPort, 1, func(s *session, _ *rand.Rand) (expected []string) {
		const depth, requestCount = 3, 600
		for number := 1; number <= requestCount+depth; number++ {
			if s.advanceTime(5 * millisecond); number > depth {
				s.sendReply(number - depth)
			}
			if s.advanceTime(5 * millisecond); number <= requestCount {
				s.sendCall(number)
				expected = append(expected, fmt.Sprint(number), fmt.Sprint(number, " answered by ", number))
			}
		}
		return expected
	})
}

func TestOldConnectionThatDrainsHasNoAmbiguousPair(t *testing.T) {
	for _, test := range []struct {
		batchSize      int
		pause, latency time.Duration
	}{{1, 500 * millisecond, 500 * millisecond}, {1, 0, 400 * millisecond}, {3, time.Second, 5 * millisecond}} {
		tap := newServerTap(t, httpPort)
		s := tap.newSession(0, 1, 2)
		s.openConnection()
		for number := 1; number <= 200; number += test.batchSize {
			s.advanceTime(test.pause)
			for index := range test.batchSize {
				s.sendCall(number + index)
			}
			s.advanceTime(test.latency)
			for index := range test.batchSize {
				s.sendReply(number + index)
			}
		}
		if ambiguous, mispaired := listReplies(tap.decodeAll()); len(ambiguous)+len(mispaired) > 0 {
			t.Errorf("%+v: the replies %v are ambiguous, and %v have the wrong call", test, ambiguous, mispaired)
		}
	}
}

func TestEmbeddedMessagesOfOtherComponentsStartNoFraming(t *testing.T) {
	checkGridIndependence(t, streamPort, 1, func(s *session, _ *rand.Rand) []string {
		embedded := encodeReport(999, nil)
		embedded[5], embedded[6] = embedded[6], embedded[5] // as in a journal of the messages that the client has received
		for segment := range slices.Chunk(encodeReport(1, bytes.Repeat(embedded, 30)), len(embedded)) {
			s.sendPayload(toServer, string(segment))
			s.advanceTime(100 * millisecond)
		}
		s.sendPayload(toServer, string(encodeReport(2, nil)))
		return []string{"1", "2"}
	})
}

func TestMessageInSmallSegmentsOfEmbeddedMessagesIsOneMessage(t *testing.T) {
	tap := newServerTap(t, streamPort)
	s := tap.newSession(0, 1, 2)
	s.openConnection()
	embedded := encodeReport(999, nil)
	for segment := range slices.Chunk(encodeReport(1, bytes.Repeat(embedded, 10)), len(embedded)) {
		s.sendPayload(toServer, string(segment))
		s.advanceTime(100 * millisecond)
	}
	result := tap.decodeAll()
	actual := describeMessages(result)
	if len(actual) != 1 && len(result.Causes) == 0 {
		t.Errorf("messages %q and no cause, expected one message or a cause", actual)
	}
	testutil.ExpectFailure(t, "6.1", func(t testing.TB) {
		if len(actual) != 1 {
			t.Errorf("messages %q, expected one", actual)
		}
	})
}

func TestHTTPInATunnelThatIsOlderThanTheHistoryIsNotDecoded(t *testing.T) {
	decodeTunnel := func(exchangeCount int) []string {
		tap := newServerTap(t, httpPort)
		s := tap.newSession(0, 1, 2)
		s.openConnection()
		s.sendCall(1)
		s.sendPayload(toClient, "HTTP/1.1 101 Switching Protocols\r\nItem: 1\r\n\r\n")
		for index := range exchangeCount {
			s.advanceTime(time.Second)
			s.sendCall(2 + index)
			s.sendReply(2 + index)
		}
		return describeMessages(tap.decodeAll())
	}
	expected := decodeTunnel(0)
	if actual := decodeTunnel(3); !slices.Equal(actual, expected) {
		t.Errorf("messages %q in a tunnel of 3 s, expected %q", actual, expected)
	}
	actual := decodeTunnel(60)
	if !slices.Equal(actual, expected) {
		t.Errorf("messages %q in a tunnel of 60 s, expected %q", actual, expected)
	}
	actual = decodeTunnel(200)
	testutil.ExpectFailure(t, "6.1", func(t testing.TB) {
		if !slices.Equal(actual, expected) {
			t.Errorf("messages %q in a tunnel of 200 s, expected %q", actual, expected)
		}
	})
}

func TestBodyAfterAContinueResponseIsNoRequest(t *testing.T) {
	checkGridIndependence(t, httpPort, 1, func(s *session, _ *rand.Rand) []string {
		body := s.encodeCall(999)
		s.sendPayload(toServer, fmt.Sprintf("POST /1 HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", len(body)))
		s.sendPayload(toClient, "HTTP/1.1 100 Continue\r\n\r\n")
		s.advanceTime(100 * millisecond)
		s.sendPayload(toServer, body)
		s.sendReply(1)
		s.advanceTime(time.Second)
		s.sendCall(2)
		s.sendReply(2)
		return []string{"1", "1 answered by 1", "2", "2 answered by 2"}
	})
}

func TestResetOfALargeStalledBodyWithAnOpenWindowIsNoSuccess(t *testing.T) {
	decodeStall := func(duration time.Duration, isBlocked bool) string {
		tap := newServerTap(t, httpPort)
		s := tap.newSession(0, 1, 2)
		s.window = 60000
		s.openConnection()
		s.sendCall(1)
		s.sendSegment(toClient, packet.PSH|packet.ACK, "HTTP/1.1 200 OK\r\nContent-Length: 99000\r\n\r\n"+strings.Repeat("a", 50000))
		if isBlocked {
			s.window = 0
		}
		s.sendSegment(toServer, packet.ACK, "")
		if s.advanceTime(duration / 4); isBlocked { // a window probe
			s.next[toClient]--
			s.sendAgain(toClient, packet.ACK, "")
			s.next[toClient]++
		}
		s.advanceTime(duration * 3 / 4)
		s.sendSegment(toServer, packet.RST|packet.ACK, "")
		return describeExchanges(tap.decodeAll())
	}
	if stalled, blocked := decodeStall(time.Second, false), decodeStall(time.Second, true); stalled != "call" || blocked != "call:reply" {
		t.Errorf("a stalled body gives %q and an unread one %q, expected a reply only for the second", stalled, blocked)
	}
	if actual := decodeStall(500*millisecond, false); actual != "call" {
		t.Errorf("exchanges %q after 500 ms, expected a call without a reply", actual)
	}
}

func TestReceiveWindowShowsWhoHasStoppedABody(t *testing.T) {
	// newStall returns a response whose first size bytes leave the caller's window at the value window, until finish.
	newStall := func(size int, window uint16, finish func(*session)) func(*session) {
		return func(s *session) {
			s.window = 4000
			s.openConnection()
			s.sendCall(1)
			s.sendSegment(toClient, packet.ACK, "HTTP/1.1 200 OK\r\nContent-Length: 99000\r\n\r\n"+strings.Repeat("a", size))
			s.window = window
			s.sendSegment(toServer, packet.ACK, "")
			s.advanceTime(300 * millisecond)
			finish(s)
		}
	}
	sendReset := func(s *session) { s.sendSegment(toServer, packet.RST|packet.ACK, "") }
	checkConnectionCases(t, httpPort, []connectionCase{
		{"open window", "call", newStall(50000, 4000, sendReset)},
		{"full small window", "call:reply", newStall(3900, 0, sendReset)},
		{"window below one segment", "call:reply", newStall(2900, 1100, sendReset)},
		{"window that opens at the reset", "call:reply", newStall(50000, 0, func(s *session) {
			s.window = 4000
			s.sendSegment(toServer, packet.ACK, "")
			sendReset(s)
		})},
		{"open window without a close", "call", newStall(50000, 4000, func(*session) {})},
		{"full small window without a close", "call:reply", newStall(3900, 0, func(*session) {})},
	})
}
