package decode

import (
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

// tlsConnection describes a generated connection of TLS 1.3.
type tlsConnection struct {
	padding                        [2]int // by direction
	hashSize                       int
	hasRetry, hasCompatibilityMode bool
	isResumed, hasCertificate      bool // of the client
	isServerFlightJoined           bool
	ticketCount, earlyTicketCount  int // the early ones precede the first request
	answeredCount                  int
	ending                         string
	// isNoticeAwaited says that the side that closes first awaits the other's FIN before it sends its own.
	isNoticeAwaited    bool
	isOlderThanCapture bool // which then lacks the handshake and the tickets
}

func selectRandomly[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func generateTLSConnection(random *rand.Rand) tlsConnection {
	drawBool := func() bool { return random.IntN(2) == 0 }
	c := tlsConnection{
		padding: [2]int{selectRandomly(random, 0, 16), selectRandomly(random, 0, 16)}, hashSize: selectRandomly(random, 32, 48),
		hasRetry: drawBool(), hasCompatibilityMode: drawBool(), isResumed: drawBool(), hasCertificate: drawBool(), isServerFlightJoined: drawBool(),
		ticketCount: random.IntN(5), answeredCount: random.IntN(3), ending: selectRandomly(random, "close", "timeout", "abort"), isNoticeAwaited: drawBool(),
	}
	if c.padding[toClient] > 0 { // the JDK
		c.ticketCount = 1
	}
	c.earlyTicketCount = selectRandomly(random, 0, random.IntN(c.ticketCount+1))
	if c.isOlderThanCapture = random.IntN(4) == 0; c.isOlderThanCapture {
		c.earlyTicketCount = c.ticketCount
	}
	return c
}

// isUndecidable reports whether the server's only record is a ticket that nothing tells from a response, or the converse. A padded
// alert of a server whose padding is unknown is a response too, if the client closes in answer to it or the version is unknown.
func (c *tlsConnection) isUndecidable() bool {
	isTicketExpected := c.isResumed || c.padding[toClient] > 0 && !c.isServerFlightJoined
	return c.padding[toClient] > 0 && c.isServerFlightJoined && (c.isNoticeAwaited || c.isOlderThanCapture) && c.ending != "timeout" ||
		c.ticketCount == 1 && c.earlyTicketCount == 0 && c.answeredCount == 0 && c.ending != "close" && !isTicketExpected ||
		c.ticketCount == 0 && c.answeredCount == 1 && c.ending == "close" && c.isResumed && c.isServerFlightJoined
}

func (c *tlsConnection) encodeContent(direction flow.Direction, size int) string {
	return encodeRecord(23, size+17+c.padding[direction])
}

func (c *tlsConnection) sendHandshake(s *session, pause func()) {
	suite, extensions, changeCipherSpec := map[int]string{32: "\x13\x01", 48: "\x13\x02"}[c.hashSize], "\x00\x2b\x00\x02\x03\x04", ""
	if c.isResumed {
		extensions += preSharedKeyExtension
	}
	if c.hasCompatibilityMode {
		changeCipherSpec = encodeRecord(20, 1)
	}
	hello := "\x02\x00\x00\x00\x03\x03" + strings.Repeat("r", 32) + "\x00" + suite + "\x00\x00" + string([]byte{byte(len(extensions))}) + extensions
	offer, answer := encodeClientHello("\x00\x2b\x00\x00\x00\x2d\x00\x00"), encodeRecord(22, len(hello))[:5]+hello
	s.sendWrite(toServer, offer)
	if pause(); c.hasRetry {
		s.sendWrite(toClient, answer+changeCipherSpec)
		s.sendWrite(toServer, changeCipherSpec+offer)
		changeCipherSpec = ""
		pause()
	}
	flight := c.encodeContent(toClient, 900) + c.encodeContent(toClient, 4+c.hashSize)
	if c.isServerFlightJoined {
		flight = c.encodeContent(toClient, 904+c.hashSize)
	}
	s.sendWrite(toClient, answer+changeCipherSpec+flight)
	if pause(); c.hasCertificate {
		changeCipherSpec += c.encodeContent(toServer, 700) + c.encodeContent(toServer, 264)
	}
	s.sendWrite(toServer, changeCipherSpec+c.encodeContent(toServer, 4+c.hashSize))
}

// sendPackets returns the expected exchanges, and the sequence numbers of the replies.
func (c *tlsConnection) sendPackets(s *session, random *rand.Rand) (exchanges []string, replies []uint64) {
	pause := func() { s.advanceTime(selectRandomly(random, 0, millisecond, 40*millisecond, 300*millisecond)) }
	sendTickets := func(count int) {
		for range count {
			s.sendWrite(toClient, c.encodeContent(toClient, 233))
			s.advanceTime(selectRandomly(random, 0, 8*millisecond))
		}
	}
	s.isHidden = c.isOlderThanCapture
	s.openConnection()
	c.sendHandshake(s, pause)
	sendTickets(c.earlyTicketCount)
	s.isHidden = false
	lateCount := c.ticketCount - c.earlyTicketCount
	sendCall := func() {
		s.sendWrite(toServer, c.encodeContent(toServer, 100))
		sendTickets(lateCount)
		lateCount = 0
	}
	for range c.answeredCount {
		sendCall()
		pause()
		exchanges, replies = append(exchanges, "call:reply"), append(replies, uint64(s.next[toClient]))
		s.sendWrite(toClient, c.encodeContent(toClient, 70))
		s.advanceTime(selectRandomly(random, 10*millisecond, 400*millisecond))
	}
	first := selectRandomly(random, toServer, toClient)
	if c.ending != "close" {
		sendCall()
		s.advanceTime(selectRandomly(random, 100*millisecond, 1500*millisecond))
		first = map[string]flow.Direction{"timeout": toServer, "abort": toClient}[c.ending]
		exchanges = append(exchanges, map[string]string{"timeout": "call", "abort": "call:aborted"}[c.ending])
	}
	for _, direction := range []flow.Direction{first, first.Reverse()} {
		if c.padding[direction] > 0 && (direction == toServer || !c.isServerFlightJoined) { // user_canceled of the JDK's SSLSocket
			s.sendWrite(direction, c.encodeContent(direction, 2))
		}
		s.sendWrite(direction, c.encodeContent(direction, 2))
		if direction != first || !c.isNoticeAwaited {
			s.sendSegment(direction, packet.FIN|packet.ACK, "")
		}
	}
	if c.isNoticeAwaited {
		s.sendSegment(first, packet.FIN|packet.ACK, "")
	}
	return exchanges, replies
}

func TestGeneratedTLSConnectionHasExactlyItsCallsAndReplies(t *testing.T) {
	t.Parallel()
	template, failureCount, undoubtedCount := newServerTap(t, opaquePort), 0, 0
	for seed := range uint64(4000) {
		random := rand.New(rand.NewPCG(110000+seed, 1))
		connection := generateTLSConnection(random)
		tap := &serverTap{TB: t, decoder: template.decoder, port: opaquePort}
		if random.IntN(2) == 1 {
			tap.host = 1
		}
		s := tap.newSession(time.Duration(random.Int64N(250e6)), random.Uint32(), random.Uint32())
		exchanges, expectedReplies := connection.sendPackets(s, random)
		result := tap.decodeAll()
		var replies []uint64
		for _, event := range result.Events {
			if event.Kind == wire.KindReply && !event.IsConnectionFailure() {
				replies = append(replies, event.ID.Sequence)
			}
		}
		actual, expected := fmt.Sprint(describeExchanges(result), replies, result.Causes), fmt.Sprint(strings.Join(exchanges, " "), expectedReplies, []string{})
		if actual != expected && connection.isUndecidable() {
			if !slices.ContainsFunc(result.Events, func(event wire.Event) bool { return event.IsBodyUnfinished || event.IsCallAmbiguous }) {
				undoubtedCount++
			}
		} else if actual != expected {
			if failureCount++; failureCount <= 10 {
				t.Errorf("seed %d, %+v: %s, expected %s", seed, connection, actual, expected)
			}
		}
	}
	if failureCount > 0 {
		t.Errorf("%d connections are misread", failureCount)
	}
	checkUndoubted := func(t testing.TB, maxCount int) {
		if undoubtedCount > maxCount {
			t.Errorf("%d undecidable connections are misread without a doubt, expected at most %d", undoubtedCount, maxCount)
		}
	}
	checkUndoubted(t, 260) // the bound of the known issue
	testutil.ExpectFailure(t, "tls-tickets", func(t testing.TB) { checkUndoubted(t, 0) })
}

func TestOpaqueCallInASYNHasItsReply(t *testing.T) {
	for _, serverISN := range []uint32{77777, 1 << 31, 1<<32 - 77777} {
		tap := newServerTap(t, opaquePort)
		s := tap.newSession(0, 1000, serverISN)
		s.sendSegment(toServer, packet.SYN, "GET timetable\r\n")
		s.sendSegment(toClient, packet.SYN|packet.ACK, "")
		s.sendWrite(toClient, "+1\r\n")
		s.closeConnection(toServer)
		checkExchangeText(t, tap.decodeAll(), "call:reply")
	}
}
