package decode

import (
	"strings"
	"testing"
	"time"

	"kilntrace/internal/engine/flow"
	"kilntrace/internal/packets/packet"
)

// encodeRecord returns a TLS record with size bytes of content, each of which is the type of a ClientHello.
func encodeRecord(contentType byte, size int) string {
	return string([]byte{contentType, 3, 3, byte(size >> 8), byte(size)}) + strings.Repeat("\x01", size)
}

func (s *session) sendWrite(direction flow.Direction, payload string) {
	s.sendSegment(direction, packet.ACK|packet.PSH, payload)
	s.sendSegment(direction.Reverse(), packet.ACK, "")
}

// sendExchange sends a request of two writes, and after delay a response of two writes.
func (s *session) sendExchange(delay time.Duration) {
	s.sendWrite(toServer, encodeRecord(23, 90))
	s.sendWrite(toServer, encodeRecord(23, 40))
	s.advanceTime(delay)
	s.sendWrite(toClient, encodeRecord(23, 70))
	s.advanceTime(delay)
	s.sendWrite(toClient, encodeRecord(23, 300))
}

func (s *session) sendHandshake() {
	s.sendWrite(toServer, encodeRecord(22, 300))
	s.advanceTime(70 * millisecond)
	s.sendWrite(toClient, encodeRecord(22, 120)+encodeRecord(20, 1)+encodeRecord(23, 900))
	s.sendWrite(toServer, encodeRecord(20, 1)+encodeRecord(23, 53))
}

var closeNotice = encodeRecord(23, 19)

var opaqueConversations = map[string]struct {
	converse func(*session)
	expected string
}{
	"greeting, slow replies and a farewell": {func(s *session) {
		s.sendWrite(toClient, "welcome")
		for _, delay := range []time.Duration{0, 130 * millisecond, 3 * time.Second} {
			s.sendExchange(delay)
			s.advanceTime(delay)
		}
		s.sendWrite(toServer, "X\x00\x00\x00\x04")
		s.closeConnection(toServer)
	}, "call:reply call:reply call:reply"},
	"large request": {func(s *session) {
		for range 5 {
			s.sendPayload(toServer, strings.Repeat("a", 1400))
			s.advanceTime(120 * millisecond)
		}
		s.sendExchange(millisecond)
	}, "call:reply"},
	"shared connection": {func(s *session) {
		for range 3 {
			s.sendWrite(toServer, "GET a\r\n")
			s.advanceTime(200 * millisecond)
		}
		s.sendWrite(toClient, "+1\r\n+2\r\n+3\r\n")
		s.sendWrite(toServer, "GET b\r\n")
	}, "call:reply call:reply call:reply call"},
	"server dies": {func(s *session) {
		s.sendExchange(0)
		s.sendWrite(toServer, "GET a\r\n")
		s.advanceTime(2 * time.Second)
		s.closeConnection(toClient)
	}, "call:reply call:aborted"},
	"TLS 1.3": {func(s *session) {
		s.sendHandshake()
		s.sendExchange(millisecond)
		s.advanceTime(time.Second)
		s.sendWrite(toClient, closeNotice)
		s.sendWrite(toServer, closeNotice)
		s.closeConnection(toClient)
	}, "call:reply"},
	"TLS 1.2": {func(s *session) {
		s.sendWrite(toServer, encodeRecord(22, 300))
		s.sendWrite(toClient, encodeRecord(22, 1200))
		s.sendWrite(toServer, encodeRecord(22, 37)+encodeRecord(20, 1)+encodeRecord(22, 40))
		s.sendWrite(toClient, encodeRecord(20, 1)+encodeRecord(22, 40))
		s.sendExchange(millisecond)
	}, "call:reply"},
	"TLS without a request": {(*session).sendHandshake, ""},
	"TLS handshake is hung": {func(s *session) { s.sendWrite(toServer, encodeRecord(22, 300)) }, "call"},
	"tickets before a hang": {func(s *session) {
		s.sendHandshake()
		s.sendWrite(toServer, encodeRecord(23, 90))
		s.sendWrite(toClient, encodeRecord(23, 250))
		s.sendWrite(toClient, encodeRecord(23, 250))
		s.advanceTime(time.Second)
		s.sendWrite(toServer, closeNotice)
		s.sendWrite(toClient, closeNotice)
		s.closeConnection(toServer)
	}, "call"},
	"missed reply and missed call": {func(s *session) {
		for _, missed := range []flow.Direction{toClient, flow.DirectionCount, toServer, flow.DirectionCount} {
			for _, direction := range []flow.Direction{toServer, toClient} {
				s.isHidden = direction == missed
				s.sendWrite(direction, "message")
			}
		}
	}, "call call:reply call:reply unpaired-reply hole hole"},
}

func TestOpaqueExchangesDoNotDependOnTheTileGridOrTheTap(t *testing.T) {
	template := newServerTap(t, opaquePort)
	for name, test := range opaqueConversations {
		for shift := range 24 {
			tap := &serverTap{TB: t, decoder: template.decoder, port: opaquePort}
			if shift%2 == 1 {
				tap.host = 1
			}
			s := tap.newSession(249700*time.Microsecond+time.Duration(shift*shift*shift)*20*time.Microsecond, 1<<32-500, 77777)
			s.openConnection()
			test.converse(s)
			result := tap.decodeAll()
			if actual := describeExchanges(result); actual != test.expected || len(result.Causes)+result.UndecodedByteCount > 0 {
				t.Errorf("%s, shift %d: exchanges %q with the causes %q, expected %q", name, shift, actual, result.Causes, test.expected)
				break
			}
		}
	}
}

func TestOpaqueConnectionThatIsOlderThanTheCaptureHasItsExchanges(t *testing.T) {
	tap := newServerTap(t, opaquePort)
	s := tap.newSession(0, 1000, 2000)
	for range 3 {
		s.sendExchange(400 * millisecond)
		s.advanceTime(20 * time.Second)
	}
	if actual, expected := describeExchanges(tap.decodeAll()), "call:reply call:reply call:reply"; actual != expected {
		t.Errorf("exchanges %q, expected %q", actual, expected)
	}
}

func FuzzOpaque(f *testing.F) {
	fuzzConnection(f, opaquePort, []byte(encodeRecord(22, 9)+encodeRecord(20, 1)+encodeRecord(23, 53)+encodeRecord(23, 9)+closeNotice),
		[]byte(encodeRecord(22, 9)+encodeRecord(23, 30)+encodeRecord(23, 30)+closeNotice))
}
