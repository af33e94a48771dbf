package decode

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// sendTLSHandshake is a handshake of TLS 1.3 whose ServerHello has extensions, and whose Finished is followed by the records of tail.
func (s *session) sendTLSHandshake(extensions, tail string) {
	s.sendTLSHellos(encodeRecord(22, 300), extensions, tail)
}

// encodeClientHello returns a record whose ClientHello has extensions.
func encodeClientHello(extensions string) string {
	hello := "\x01\x00\x00\x00\x03\x03" + strings.Repeat("r", 32) + "\x00\x00\x02\x13\x01\x01\x00\x00" + string([]byte{byte(len(extensions))}) + extensions
	return encodeRecord(22, len(hello))[:5] + hello
}

// sendTLSHellos is sendTLSHandshake with the record of the ClientHello.
func (s *session) sendTLSHellos(clientHello, extensions, tail string) {
	hello := "\x02\x00\x00\x00\x03\x03" + strings.Repeat("r", 32) + "\x00\x13\x01\x00\x00" + string([]byte{byte(len(extensions))}) + extensions
	s.sendWrite(toServer, clientHello)
	s.advanceTime(300 * millisecond)
	s.sendWrite(toClient, encodeRecord(22, len(hello))[:5]+hello+encodeRecord(20, 1)+encodeRecord(23, 900)+encodeRecord(23, 53)+tail)
	s.sendWrite(toServer, encodeRecord(20, 1)+encodeRecord(23, 53))
}

const preSharedKeyExtension, terminate = "\x00\x29\x00\x02\x00\x00", "X\x00\x00\x00\x04"

var paddedAlert = encodeRecord(23, 35)

func (s *session) sendRecords(requestSize, responseSize int) {
	s.sendWrite(toServer, encodeRecord(23, requestSize))
	s.sendWrite(toClient, encodeRecord(23, responseSize))
}

// Each expected text has the exchanges, the size of each reply with "?" if it is doubted, and the one-way calls.
var controlConversations = map[string]struct {
	converse func(*session)
	expected string
}{
	"Terminate within TLS": {func(s *session) {
		s.sendTLSHandshake("", "")
		s.sendRecords(90, 70)
		s.sendWrite(toServer, encodeRecord(23, 22))
		s.sendWrite(toServer, closeNotice)
		s.sendWrite(toClient, closeNotice)
		s.closeConnection(toServer)
	}, "call:reply 75"},
	"the server closes first after Terminate": {func(s *session) {
		s.sendRecords(90, 70)
		s.sendWrite(toServer, "X\x00\x00\x00\x04")
		s.closeConnection(toClient)
	}, "call:reply 75"},
	"the server closes TLS first after Terminate": {func(s *session) {
		s.sendRecords(90, 70)
		s.sendRecords(22, 19)
		s.advanceTime(8 * millisecond)
		s.closeConnection(toClient)
	}, "call:reply 75"},
	"the server closes slowly after Terminate, and the client later": {func(s *session) {
		s.sendRecords(90, 70)
		s.sendWrite(toServer, terminate)
		s.advanceTime(400 * millisecond)
		s.closeConnection(toClient)
	}, "call:reply 75"},
	"the client closes slowly after Terminate, and the server later": {func(s *session) {
		s.sendRecords(90, 70)
		s.sendWrite(toServer, terminate)
		s.advanceTime(20 * millisecond)
		s.sendSegment(toServer, packet.FIN|packet.ACK, "")
		s.advanceTime(300 * millisecond)
		s.sendSegment(toClient, packet.FIN|packet.ACK, "")
	}, "call:reply 75"},
	"the server closes TLS slowly after Terminate": {func(s *session) {
		s.sendRecords(90, 70)
		s.sendWrite(toServer, encodeRecord(23, 22))
		s.advanceTime(300 * millisecond)
		s.sendWrite(toClient, closeNotice)
		s.closeConnection(toClient)
	}, "call:reply 75"},
	"timeout of a command without an argument": {func(s *session) {
		s.sendRecords(90, 70)
		s.sendWrite(toServer, "PING\r\n")
		s.advanceTime(100 * millisecond)
		s.closeConnection(toServer)
	}, "call:reply call 75"},
	"the server dies among commands without an argument": {func(s *session) {
		s.sendWrite(toServer, "PING\r\n")
		s.advanceTime(600 * millisecond)
		s.sendWrite(toClient, "+PONG\r\n")
		s.sendWrite(toServer, "PING\r\n")
		s.advanceTime(400 * millisecond)
		s.closeConnection(toClient)
	}, "call:reply call:aborted 7"},
	"a reset after a command without an argument": {func(s *session) {
		s.sendRecords(90, 70)
		s.sendWrite(toServer, "PING\r\n")
		s.advanceTime(400 * millisecond)
		s.sendSegment(toClient, packet.RST|packet.ACK, "")
	}, "call:reply call:aborted 75"},
	"request in two writes around the tickets": {func(s *session) {
		s.sendTLSHandshake("", "")
		s.sendWrite(toServer, encodeRecord(23, 90))
		s.sendWrite(toClient, encodeRecord(23, 250)+encodeRecord(23, 250))
		s.sendRecords(40, 70)
	}, "call:reply 75"},
	"response in two equal records that are too short for tickets": {func(s *session) {
		s.sendTLSHandshake("", "")
		s.sendRecords(90, 47)
		s.sendWrite(toClient, encodeRecord(23, 47))
	}, "call:reply 104"},
	"response in two equal records before a prompt close": {func(s *session) {
		s.sendTLSHandshake("", "")
		s.sendRecords(90, 300)
		s.sendWrite(toClient, encodeRecord(23, 300))
		s.closeConnection(toServer)
	}, "call:reply 610"},
	"tickets that differ by a cipher block": {func(s *session) {
		s.sendTLSHandshake("", "")
		s.sendWrite(toServer, encodeRecord(23, 90))
		s.sendWrite(toClient, encodeRecord(23, 250)+encodeRecord(23, 266))
	}, "call"},
	"only call of a resumed session without a ticket": {func(s *session) {
		s.sendTLSHandshake(preSharedKeyExtension, "")
		s.sendRecords(90, 250)
		s.closeConnection(toServer)
	}, "call:reply 255"},
	"idle resumed session without a ticket": {func(s *session) {
		s.sendTLSHandshake(preSharedKeyExtension, "")
		s.sendRecords(90, 70)
	}, "call:reply 75?"},
	"padded alerts long after the handshake": {func(s *session) {
		s.sendRecords(90, 70)
		s.sendWrite(toServer, paddedAlert)
		s.sendWrite(toServer, paddedAlert)
		s.sendWrite(toClient, closeNotice)
		s.advanceTime(300 * millisecond)
		s.closeConnection(toServer)
	}, "call:reply 75"},
	"padded alerts that cross": {func(s *session) {
		s.sendRecords(90, 70)
		s.advanceTime(10 * millisecond)
		s.sendWrite(toClient, paddedAlert)
		s.sendWrite(toServer, paddedAlert)
		s.next[toServer] -= uint32(len(paddedAlert)) // not yet received
		s.sendSegment(toClient, packet.ACK|packet.PSH, paddedAlert)
		s.next[toServer] += uint32(len(paddedAlert))
		s.sendWrite(toServer, paddedAlert)
		s.closeConnection(toClient)
	}, "call:reply 75"},
	"padded alert of a server after the client's timeout": {func(s *session) {
		s.sendRecords(90, 70)
		s.sendWrite(toServer, encodeRecord(23, 90))
		s.advanceTime(300 * millisecond)
		s.sendWrite(toServer, paddedAlert+paddedAlert)
		s.sendSegment(toServer, packet.FIN|packet.ACK, "")
		s.advanceTime(2 * time.Second)
		s.sendSegment(toClient, packet.ACK|packet.PSH, paddedAlert)
		s.sendSegment(toServer, packet.RST, "")
	}, "call:reply call 75"},
	"the tap misses the end of a sole record": {func(s *session) {
		s.sendTLSHandshake("", "")
		s.sendWrite(toServer, encodeRecord(23, 90))
		s.sendWrite(toClient, encodeRecord(23, 70)[:40])
		s.sendUncaptured(func() { s.sendWrite(toClient, encodeRecord(23, 70)[40:]) })
		s.closeConnection(toServer)
	}, "call:reply hole 40"},
	"alert in two segments after Terminate": {func(s *session) {
		s.sendRecords(90, 70)
		s.sendWrite(toServer, encodeRecord(23, 22))
		s.advanceTime(300 * millisecond)
		s.sendWrite(toClient, closeNotice[:5])
		s.sendWrite(toClient, closeNotice[5:])
	}, "call:reply 75"},
	"a reset answers a request of the size of a padded alert": {func(s *session) {
		s.sendRecords(90, 70)
		s.sendWrite(toServer, paddedAlert)
		s.sendSegment(toClient, packet.RST|packet.ACK, "")
	}, "call:reply call:aborted 75"},
	"last reply of the size of a padded alert": {func(s *session) {
		s.sendRecords(90, 35)
		s.closeConnection(toClient)
	}, "call:reply 40"},
	"hung request of the size of a padded alert": {func(s *session) {
		s.sendRecords(90, 70)
		s.sendWrite(toServer, paddedAlert)
		s.advanceTime(300 * millisecond)
		s.closeConnection(toServer)
	}, "call:reply call 75"},
	"two last records of that size after a handshake of TLS 1.2": {func(s *session) {
		s.sendWrite(toServer, encodeRecord(22, 300))
		s.sendWrite(toClient, encodeRecord(22, 1200))
		s.sendWrite(toServer, encodeRecord(22, 37)+encodeRecord(20, 1)+encodeRecord(22, 40))
		s.sendWrite(toClient, encodeRecord(20, 1)+encodeRecord(22, 40))
		s.advanceTime(600 * millisecond)
		s.sendRecords(90, 35)
		s.sendWrite(toClient, paddedAlert)
		s.closeConnection(toClient)
	}, "call:reply 80"},
	"two last records of that size with the nonces of TLS 1.2": {func(s *session) {
		s.sendRecords(90, 35)
		s.sendWrite(toClient, paddedAlert[:12]+"\x02"+paddedAlert[13:])
		s.closeConnection(toClient)
	}, "call:reply 80"},
	"the server dies after a command without an argument": {func(s *session) {
		s.sendRecords(90, 70)
		s.sendWrite(toServer, "info\n")
		s.advanceTime(30 * millisecond)
		s.closeConnection(toClient)
	}, "call:reply call:aborted 75"},
	"the server dies after such a command within TLS": {func(s *session) {
		s.sendRecords(90, 70)
		s.sendWrite(toServer, encodeRecord(23, 22))
		s.advanceTime(30 * millisecond)
		s.closeConnection(toClient)
	}, "call:reply call:aborted 75"},
	"PROXY line before a handshake and a hang": {func(s *session) {
		s.sendWrite(toServer, "PROXY TCP4 198.51.100.7 198.51.100.1 1 443\r\n")
		s.sendTLSHandshake("", "")
		s.sendWrite(toServer, encodeRecord(23, 90))
		s.sendWrite(toClient, encodeRecord(23, 250)+encodeRecord(23, 250))
	}, "call"},
	"binary PROXY header long before a request": {func(s *session) {
		s.sendWrite(toServer, "\r\n\r\n\x00\r\nQUIT\n\x21\x11\x00\x0c"+strings.Repeat("a", 12))
		s.advanceTime(600 * millisecond)
		s.sendRecords(90, 70)
	}, "call:reply 75"},
	"CancelRequest": {func(s *session) {
		s.sendWrite(toServer, "\x00\x00\x00\x10\x04\xd2\x16\x2e12345678")
		s.advanceTime(300 * millisecond)
		s.closeConnection(toClient)
	}, ""},
	"close instead of the reply to a first request of that size": {func(s *session) {
		s.sendWrite(toServer, "\x00\x00\x00\x10\x00\x03\x00\x0012345678")
		s.closeConnection(toClient)
	}, "call:aborted"},
	"messages of the size of a padded alert": {func(s *session) {
		for range 2 {
			s.sendRecords(35, 35)
		}
		s.closeConnection(toServer)
	}, "call:reply call:reply 40 40"},
	"short last request": {func(s *session) {
		for range 2 {
			s.sendWrite(toServer, "GET a\r\n")
			s.sendWrite(toClient, "+1\r\n")
		}
		s.closeConnection(toServer)
	}, "call:reply call:reply 4 4"},
	"close instead of the reply to a short request": {func(s *session) {
		s.sendRecords(90, 70)
		s.sendWrite(toServer, "GET a\r\n")
		s.closeConnection(toClient)
	}, "call:reply call:aborted 75"},
	"one-way command": {func(s *session) {
		for range 2 {
			s.sendRecords(90, 70)
			s.sendWrite(toServer, "\x05\x00\x00\x00\x19\x01\x00\x00\x00")
			s.advanceTime(time.Second)
		}
		s.sendRecords(90, 70)
	}, "call:reply call call:reply call call:reply 75 75 75 one-way one-way"},
	"equal responses after a ticket in the handshake": {func(s *session) {
		s.sendTLSHandshake(preSharedKeyExtension, encodeRecord(23, 139))
		s.sendRecords(90, 70)
		s.advanceTime(50 * millisecond)
		s.sendRecords(90, 70)
	}, "call:reply call:reply 75 75"},
	"equal responses without tickets": {func(s *session) {
		s.sendTLSHandshake("", "")
		s.sendRecords(90, 70)
		s.sendRecords(90, 70)
	}, "call:reply call:reply 75 75"},
	"request between two tickets": {func(s *session) {
		s.sendTLSHandshake("", "")
		s.sendWrite(toClient, encodeRecord(23, 250))
		s.sendRecords(90, 250)
	}, "call"},
	"resumed session and a hang": {func(s *session) {
		s.sendTLSHandshake(preSharedKeyExtension, "")
		s.sendRecords(90, 250)
	}, "call"},
	"resumed session and a slow reply": {func(s *session) {
		s.sendTLSHandshake(preSharedKeyExtension, "")
		s.sendRecords(90, 250)
		s.advanceTime(700 * millisecond)
		s.sendWrite(toClient, encodeRecord(23, 70))
	}, "call:reply 75"},
	"resumed session without a ticket": {func(s *session) {
		s.sendTLSHandshake(preSharedKeyExtension, "")
		s.sendRecords(90, 250)
		s.advanceTime(1500 * millisecond)
		s.sendRecords(90, 250)
	}, "call:reply call:reply 255 255"},
	"upload with more blocks than its reply has bytes": {func(s *session) {
		s.sendRecords(90, 70)
		for range 4 {
			s.advanceTime(100 * millisecond)
			s.sendWrite(toServer, strings.Repeat("d", 200))
		}
		s.sendWrite(toClient, "OK\n")
		s.closeConnection(toServer)
	}, "call:reply call call call call:reply 75 3 one-way one-way one-way"},
	"upload with fewer blocks than its reply has bytes": {func(s *session) {
		s.sendRecords(90, 70)
		s.sendUnansweredCalls(3, 200)
		s.sendWrite(toClient, strings.Repeat("r", 23))
	}, "call:reply call:reply call:reply call:reply 75 23? 22? 21?"},
	"upload whose reply an alert follows": {func(s *session) {
		s.sendRecords(90, 70)
		s.sendUnansweredCalls(4, 200)
		s.sendWrite(toClient, "OK\n")
		s.advanceTime(15 * millisecond)
		s.sendWrite(toClient, closeNotice)
	}, "call:reply call call call call:reply 75 3 one-way one-way one-way"},
	"backlog in one write": {func(s *session) {
		s.sendRecords(90, 70)
		s.sendUnansweredCalls(3, 200)
		s.advanceTime(40 * millisecond)
		s.sendWrite(toClient, strings.Repeat("r", 23))
	}, "call:reply call:reply call:reply call:reply 75 23 22 21"},
	"backlog of short calls with replies of the usual size": {func(s *session) {
		s.sendRecords(90, 70)
		s.sendUnansweredCalls(3, 30)
		s.sendWrite(toClient, strings.Repeat("r", 3*75))
	}, "call:reply call:reply call:reply call:reply 75 225 224 223"},
	"backlog with a write for each reply": {func(s *session) {
		s.sendRecords(90, 70)
		s.sendUnansweredCalls(5, 200)
		for range 5 {
			s.advanceTime(15 * millisecond)
			s.sendWrite(toClient, "K\n")
		}
	}, "call:reply call:reply call:reply call:reply call:reply call:reply 75 2 1 2 1 2"},
	"login without tickets, and a later query": {func(s *session) {
		s.sendTLSHandshake("", "")
		s.sendRecords(90, 250)
		s.advanceTime(600 * millisecond)
		s.sendRecords(90, 70)
	}, "call:reply call:reply 255 75"},
	"sole ticket or response": {func(s *session) {
		s.sendTLSHandshake("", "")
		s.sendRecords(90, 250)
	}, "call:reply 255?"},
	"sole record for a client that accepts tickets": {func(s *session) {
		s.sendTLSHellos(encodeClientHello("\x00\x2b\x00\x00\x00\x2d\x00\x00"), "", "")
		s.sendRecords(90, 250)
	}, "call:reply 255?"},
	"sole record for a client that accepts no ticket": {func(s *session) {
		s.sendTLSHellos(encodeClientHello("\x00\x2b\x00\x00"), "", "")
		s.sendRecords(90, 250)
	}, "call:reply 255"},
	"missed response between the tickets and the alert": {func(s *session) {
		s.sendTLSHandshake("", "")
		s.sendRecords(90, 250)
		s.sendWrite(toClient, encodeRecord(23, 250))
		s.sendUncaptured(func() { s.sendWrite(toClient, encodeRecord(23, 70)) })
		s.sendWrite(toClient, closeNotice)
		s.closeConnection(toClient)
	}, "call hole"},
}

// sendUnansweredCalls sends count writes of size bytes, 100 ms apart.
func (s *session) sendUnansweredCalls(count, size int) {
	for range count {
		s.advanceTime(100 * millisecond)
		s.sendWrite(toServer, strings.Repeat("d", size))
	}
}

func TestOpaqueTellsControlDataFromMessages(t *testing.T) {
	template := newServerTap(t, opaquePort)
	for name, test := range controlConversations {
		for shift := range 96 {
			tap := &serverTap{TB: t, decoder: template.decoder, port: opaquePort}
			if shift%2 == 1 {
				tap.host = 1
			}
			// A tile ends at each of the packets that follow the SYN or the ServerHello.
			s := tap.newSession([]time.Duration{250 * millisecond, 200 * millisecond}[shift/48]-time.Duration(shift%48/2)*20*time.Microsecond, 1<<32-500, 77777)
			s.openConnection()
			test.converse(s)
			result := tap.decodeAll()
			actual := describeExchanges(result)
			for _, event := range result.Events {
				if event.Kind == wire.KindReply && !event.IsConnectionFailure() {
					actual += fmt.Sprint(" ", event.Size, map[bool]string{true: "?"}[event.IsBodyUnfinished || event.IsCallAmbiguous])
				}
			}
			actual += strings.Repeat(" one-way", len(selectSignals(result, dissect.OneWayCall)))
			if actual != test.expected || len(result.Causes)+result.UndecodedByteCount > 0 {
				t.Errorf("%s, shift %d: %q with the causes %q, expected %q", name, shift, actual, result.Causes, test.expected)
				break
			}
		}
	}
}
