package decode

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"golang.org/x/net/http2"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/packet"
)

// decodeConversation returns the result of converse on a new connection to port.
func decodeConversation(t *testing.T, port uint16, converse func(*session)) Tap {
	tap := newServerTap(t, port)
	s := tap.newSession(0, 1, 2)
	s.openConnection()
	converse(s)
	return tap.decodeAll()
}

func checkExchangeText(t testing.TB, result Tap, expected string) {
	t.Helper()
	if actual := describeExchanges(result); actual != expected {
		t.Errorf("the exchanges are %q, expected %q", actual, expected)
	}
}

func TestMultiplexedOpaqueCallsToAHungServerStayApart(t *testing.T) {
	decodeCalls := func(interval time.Duration) Tap {
		return decodeConversation(t, opaquePort, func(s *session) {
			s.sendRecords(90, 70)
			for range 3 {
				s.advanceTime(interval)
				s.sendWrite(toServer, encodeRecord(23, 90))
			}
		})
	}
	const expected = "call:reply call call call"
	checkExchangeText(t, decodeCalls(20*millisecond), expected)
	result := decodeCalls(2 * millisecond)
	testutil.ExpectFailure(t, "opaque-multiplexing", func(t testing.TB) { checkExchangeText(t, result, expected) })
}

// The server sends rows every 20 ms, and the client closes at its timeout while they still arrive.
func TestOpaqueResponseThatItsCallerAbandonsIsUnfinished(t *testing.T) {
	result := decodeConversation(t, opaquePort, func(s *session) {
		s.sendWrite(toServer, strings.Repeat("q", 90))
		for range 15 {
			s.sendWrite(toClient, strings.Repeat("r", 200))
			s.advanceTime(20 * millisecond)
		}
		s.sendSegment(toServer, packet.FIN|packet.ACK, "")
		s.sendSegment(toClient, packet.ACK|packet.PSH, strings.Repeat("r", 200))
		s.sendSegment(toServer, packet.RST, "")
	})
	isFinished := func(event wire.Event) bool {
		return event.Kind == wire.KindReply && !event.IsBodyUnfinished && !event.IsDiscarded
	}
	testutil.ExpectFailure(t, "opaque-slow-response", func(t testing.TB) {
		if slices.ContainsFunc(result.Events, isFinished) {
			t.Error("the call has a finished reply, expected none or an unfinished one")
		}
	})
}

// The captures are those of a server without tickets whose client has its reply and keeps the connection.
func TestSoleTicketOfAnUnknownServerIsNoReply(t *testing.T) {
	decodeHang := func(ticketCount int) Tap {
		return decodeConversation(t, opaquePort, func(s *session) {
			s.sendTLSHandshake("", "")
			s.sendWrite(toServer, encodeRecord(23, 90))
			s.sendWrite(toClient, strings.Repeat(encodeRecord(23, 250), ticketCount))
		})
	}
	checkExchangeText(t, decodeHang(2), "call")
	result := decodeHang(1)
	testutil.ExpectFailure(t, "tls-tickets", func(t testing.TB) { checkExchangeText(t, result, "call") })
}

// Every call fails, and the capture starts after the status has entered the dynamic table.
func TestGRPCFailureOnAnOldConnectionIsNoConfidentSuccess(t *testing.T) {
	for method, request := range map[string]string{"Get": encodedKey, "Watch": encodedRange} {
		countConfidentSuccesses := func(firstCaptured int) (count int) {
			tap := newServerTap(t, grpcPort)
			s := tap.newSession(0, 1, 2)
			s.isHidden = firstCaptured > 0
			g := newGRPCSession(s)
			for number := range 80 {
				g.isHidden = number < firstCaptured
				g.sendFailure(g.sendRequest(method, request), 13, encodedItem)
				g.advanceTime(20 * millisecond)
			}
			for _, event := range tap.decodeAll().Events {
				if event.Kind == wire.KindReply && !event.Failure && event.GetTypeConfidence() >= 0.99 {
					count++
				}
			}
			return count
		}
		checkCount := func(t testing.TB, count int) {
			if count > 0 {
				t.Errorf("%d failures of %s are OK at 0.99 or more, expected none", count, method)
			}
		}
		checkCount(t, countConfidentSuccesses(0))
		count := countConfidentSuccesses(20)
		testutil.ExpectFailure(t, "grpc-status", func(t testing.TB) { checkCount(t, count) })
	}
}

// The client has its data, works for a while, and then cancels the stream, which has no deadline.
func TestGRPCStreamThatIsCancelledAfterAPauseHasItsReply(t *testing.T) {
	decodeStream := func(pause time.Duration) string {
		tap := newServerTap(t, grpcPort)
		g := newGRPCSession(tap.newSession(0, 1, 2))
		id := g.sendRequest("Watch", encodedRange)
		g.startResponse(id, encodedItem)
		g.flushFrames(toClient)
		g.advanceTime(pause)
		g.sendReset(toServer, id, http2.ErrCodeCancel)
		return describeGRPC(tap, tap.decodeAll())
	}
	checkReply := func(t testing.TB, description string) {
		if !strings.HasPrefix(description, "Watch first=9: OK") {
			t.Errorf("the stream is %q, expected the reply OK", description)
		}
	}
	checkReply(t, decodeStream(20*millisecond))
	description := decodeStream(200 * millisecond)
	testutil.ExpectFailure(t, "grpc-cancelled-stream", func(t testing.TB) { checkReply(t, description) })
}

func TestStandbyClientOfAnotherEphemeralPortIsNoServer(t *testing.T) {
	decodeClient := func(serverPort uint16) Tap {
		tap := newEphemeralPortTap(t, opaquePort, "server", true)
		s := tap.newSession(0, 1, 1)
		s.ports = [2]uint16{describedPort, serverPort}
		s.openConnection()
		s.sendWrite(toServer, "request")
		s.sendWrite(toClient, "response")
		s.sendWrite(toServer, "request")
		return tap.decodeAll()
	}
	checkExchangeText(t, decodeClient(otherService), "")
	result := decodeClient(40000)
	testutil.ExpectFailure(t, "ephemeral-port", func(t testing.TB) { checkExchangeText(t, result, "") })
}

// The first command fails after 7 s, and reports its own position. The second has no status within 2 s.
func TestLateRaSTAFailureAnswersTheSupersededCommand(t *testing.T) {
	const command, failure = 1, 4
	tap := newServerTap(t, rastaPort)
	addTelegram := func(at time.Duration, direction flow.Direction, sequence, confirmed uint32, messageType, position byte) {
		pdu := encodePDU(direction, dataPDU, sequence, confirmed, messageType)
		pdu[len(pdu)-1] = position
		tap.addPacket(at, direction, 0, 0, pdu)
	}
	addTelegram(millisecond, flow.Outbound, 10, 49, command, 1)
	addTelegram(7000*millisecond, flow.Outbound, 11, 49, command, 2)
	addTelegram(7005*millisecond, flow.Inbound, 50, 11, failure, 1)
	statuses := describeStatuses(tap.decodeAll())
	testutil.ExpectFailure(t, "rasta-late-failure", func(t testing.TB) {
		if !strings.HasPrefix(statuses, "50:10") {
			t.Errorf("the statuses are %q, expected the failure 50 under the command 10", statuses)
		}
	})
}

func TestFragmentsInReverseOrderGiveAMessageOrACause(t *testing.T) {
	decodeFragments := func(interval time.Duration) Tap {
		const fragmentSize = 1480
		tap := newServerTap(t, datagramPort)
		tap.addPacket(0, flow.Inbound, 0, 0, encodeReport(0, make([]byte, 2000)))
		parts := slices.Collect(slices.Chunk(tap.frames[len(tap.frames)-1].Data[ipStart+packet.IPv4HeaderSize:], fragmentSize))
		tap.frames = tap.frames[:len(tap.frames)-1]
		for index, part := range slices.Backward(parts) {
			network := capturetest.NewIPv4(2, 1, layers.IPProtocolUDP)
			if network.FragOffset, network.Flags = uint16(index*fragmentSize/8), 0; index == 0 {
				network.Flags = layers.IPv4MoreFragments
			}
			frame := capturetest.BuildFrame(t, capturetest.NewEthernet(1, 2, layers.EthernetTypeIPv4), network, gopacket.Payload(part))
			frame.Time = capturetest.StartTime + int64(len(tap.frames))*int64(interval)
			tap.frames = append(tap.frames, frame)
		}
		return tap.decodeAll()
	}
	checkResult := func(t testing.TB, result Tap) {
		if len(result.Events)+len(result.Causes) == 0 {
			t.Error("the fragments give neither a message nor a cause")
		}
	}
	checkResult(t, decodeFragments(time.Second))
	result := decodeFragments(3 * time.Second)
	testutil.ExpectFailure(t, "unread-data", func(t testing.TB) { checkResult(t, result) })
}

func TestRequestThatUpgradesToHTTP2HasItsReply(t *testing.T) {
	result := decodeConversation(t, httpPort, func(s *session) {
		s.sendCall(1)
		const settings, status200 = "\x00\x00\x00\x04\x00\x00\x00\x00\x00", "\x00\x00\x01\x01\x05\x00\x00\x00\x01\x88"
		s.sendPayload(toClient, "HTTP/1.1 101 Switching Protocols\r\nUpgrade: h2c\r\n\r\n"+settings)
		s.sendPayload(toServer, http2.ClientPreface+settings)
		s.sendPayload(toClient, status200)
	})
	testutil.ExpectFailure(t, "undecoded-flows", func(t testing.TB) { checkExchangeText(t, result, "call:reply") })
}
