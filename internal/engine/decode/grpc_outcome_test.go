package decode

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/model/wire"
)

// sendFailure sends a response header and payloads, and then the status code.
func (g *grpcSession) sendFailure(id uint32, code int, payloads ...string) {
	g.startResponse(id, payloads...)
	g.writeHeaders(toClient, id, true, "grpc-status", fmt.Sprint(code), "grpc-message", "failed")
	g.flushFrames(toClient)
}

func (g *grpcSession) sendProxyError(id uint32) {
	g.writeHeaders(toClient, id, false, ":status", "503", "content-type", "application/grpc")
	g.writeHeaders(toClient, id, true, "grpc-message", "failed")
	g.flushFrames(toClient)
}

// sendUncaptured calls send while the tap captures nothing.
func (s *session) sendUncaptured(send func()) {
	s.isHidden = true
	send()
	s.isHidden = false
}

func selectSignals(tap Tap, kind dissect.SignalKind) []dissect.Signal {
	return slices.DeleteFunc(slices.Clone(tap.Signals), func(signal dissect.Signal) bool { return signal.Kind != kind })
}

// Each server fails in the way of one library, with any share of failures. The capture starts at a random call.
func TestLaterCaptureGivesTheSameGRPCOutcomeOrADoubt(t *testing.T) {
	t.Parallel()
	failures := []struct {
		method, request string
		send            func(g *grpcSession, id uint32)
	}{
		{"Get", encodedKey, func(g *grpcSession, id uint32) { g.sendStatus(id, 5) }},
		{"Get", encodedKey, func(g *grpcSession, id uint32) { g.sendFailure(id, 5) }},
		{"Get", encodedKey, func(g *grpcSession, id uint32) { g.sendFailure(id, 5, "") }},
		{"Get", encodedKey, (*grpcSession).sendProxyError},
		{"Watch", encodedRange, func(g *grpcSession, id uint32) { g.sendFailure(id, 13, encodedItem, encodedItem) }},
		{"Watch", encodedRange, func(g *grpcSession, id uint32) { g.sendStatus(id, 13) }},
	}
	template := newServerTap(t, grpcPort)
	for seed := range uint64(240) {
		tap, random := &serverTap{TB: t, decoder: template.decoder, port: grpcPort}, rand.New(rand.NewPCG(seed, 13))
		failure, failureShare := failures[seed%6], []float64{0, 0.05, 0.1, 1}[seed/6%4]
		s, firstCaptured := tap.newSession(0, 1, 2), []int{0, 20 + random.IntN(40)}[min(seed/24, 1)]
		s.isHidden = firstCaptured > 0
		g, isFailed, pause := newGRPCSession(s), map[uint32]bool{}, time.Duration(5+random.IntN(900))*millisecond
		for number := range firstCaptured + 80 {
			g.isHidden = number < firstCaptured
			id := g.sendRequest(failure.method, failure.request)
			// The capture of a server that still succeeds starts with successes, which an ambiguous failure needs for comparison.
			if isFailed[id] = number == 1 && failureShare > 0 || random.Float64() < failureShare && (failureShare == 1 || number > firstCaptured+16); isFailed[id] {
				failure.send(g, id)
			} else {
				g.sendResponse(id, encodedItem)
			}
			g.advanceTime(pause)
		}
		replyCount, wrongCount := 0, 0
		for _, event := range tap.decodeAll().Events {
			if event.Kind != wire.KindReply {
				continue
			}
			// Failed streams that are longer than the others give the capture of successes among streams that are cut short.
			isMirrored := seed%6 == 4 && isFailed[uint32(event.CallID)] && event.TypeDoubt == wire.MaxTypeDoubt/2
			if replyCount++; event.Failure != isFailed[uint32(event.CallID)] && !isMirrored {
				wrongCount++
			}
			isSettled := event.TypeDoubt <= dissect.MaxSettledDoubt
			if event.Failure != isFailed[uint32(event.CallID)] && isSettled || !isSettled && (firstCaptured == 0 || failure.method == "Get" && !isFailed[uint32(event.CallID)]) {
				t.Fatalf("seed %d: the reply %+v has failed: %v", seed, event, isFailed[uint32(event.CallID)])
			}
		}
		if replyCount != 80 || failureShare < 1 && wrongCount > 0 {
			t.Errorf("seed %d: %d of %d replies are wrong, expected 0 of 80", seed, wrongCount, replyCount)
		}
	}
}

// The capture lacks both statuses. A failure ends its stream after two of three messages.
func TestSuccessfulGRPCStreamIsNoFailureAtAnyFailureShare(t *testing.T) {
	t.Parallel()
	template := newServerTap(t, grpcPort)
	for failureCount := range 10 { // of each 10 calls
		tap := &serverTap{TB: t, decoder: template.decoder, port: grpcPort}
		s := tap.newSession(0, 1, 2)
		s.isHidden = true
		g, isFailed := newGRPCSession(s), map[uint32]bool{}
		for number := range 140 {
			g.isHidden = number < 40
			id := g.sendRequest("Watch", encodedRange)
			if isFailed[id] = (number*3)%10 >= 10-failureCount; isFailed[id] {
				g.sendFailure(id, 13, encodedItem, encodedItem)
			} else {
				g.sendResponse(id, encodedItem, encodedItem, encodedItem)
			}
			g.advanceTime(5 * millisecond)
		}
		for _, event := range tap.decodeAll().Events {
			hasFailed := isFailed[uint32(event.CallID)]
			if event.Kind == wire.KindReply && event.Failure != hasFailed && (!hasFailed || failureCount < 4 || event.TypeDoubt < wire.MaxTypeDoubt/20) {
				t.Fatalf("%d failures of 10: the reply %+v has failed: %v", failureCount, event, hasFailed)
			}
		}
	}
}

func TestApplicationTrailerIsNoGRPCStatus(t *testing.T) {
	sendCall := func(g *grpcSession, count string) {
		id := g.sendRequest("Get", encodedKey)
		g.startResponse(id, encodedItem)
		g.writeHeaders(toClient, id, true, "row-count", count, "grpc-status", "0")
		g.flushFrames(toClient)
	}
	checkGRPCConversations(t, newOldGRPCSession, []int{1400}, map[string]grpcConversation{"count": {func(g *grpcSession) {
		g.sendUncaptured(func() { sendCall(g, "1") })
		sendCall(g, "5")
	}, "Get~ id=7: OK?" + itemFields}})
}

func TestCancelledGRPCStreamHasNoReplyIfItHangsOrExpires(t *testing.T) {
	t.Parallel()
	converse := func(timeout string, count int, silence time.Duration) func(*grpcSession) {
		return func(g *grpcSession) {
			id := g.nextID
			g.writeHeaders(toServer, id, false, slices.Concat([]string{":method", "POST", ":path", "/store.Store/Watch"}, strings.Fields(timeout))...)
			g.writePayload(toServer, id, encodedRange)
			g.flushFrames(toServer)
			if g.startResponse(id); count == 0 {
				g.flushFrames(toClient)
			}
			for range count {
				g.advanceTime(100 * millisecond)
				g.writePayload(toClient, id, "")
				g.flushFrames(toClient)
			}
			g.advanceTime(silence)
			g.sendReset(toServer, id, http2.ErrCodeCancel)
		}
	}
	const messages = "; Watch.Response label= state=0; Watch.Response label= state=0; cancel"
	checkGRPCConversations(t, newGRPCSession, []int{1400}, map[string]grpcConversation{
		"hang":                                  {converse("", 2, time.Second), "Watch first=9" + messages},
		"deadline":                              {converse("grpc-timeout 250m", 2, 50*millisecond), "Watch first=9" + messages},
		"client has its data":                   {converse("grpc-timeout 5S", 2, millisecond), "Watch first=9: OK" + messages},
		"client works first":                    {converse("grpc-timeout 5S", 2, 400*millisecond), "Watch first=9: OK" + messages},
		"client without a deadline works first": {converse("", 0, 20*millisecond), "Watch first=9: OK; cancel"},
	})
}

func TestOnlyAGRPCStreamWithoutADeadlineMayStayOpen(t *testing.T) {
	tap := newServerTap(t, grpcPort)
	g := newGRPCSession(tap.newSession(0, 1, 2))
	expected := []uint32{g.sendRequest("Watch", encodedRange), g.sendRequest("Upload", encodedItem)}
	g.sendRequest("Get", encodedKey)
	g.sendResponse(g.sendRequest("Watch", encodedRange), encodedItem)
	g.sendsDeadlines = true
	g.sendRequest("Watch", encodedRange)
	var actual []uint32
	for _, signal := range selectSignals(tap.decodeAll(), dissect.OpenStream) {
		actual = append(actual, signal.Sequence)
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the streams %v may stay open, expected %v", actual, expected)
	}
}

func TestMissedPingHidesNoGRPCAbort(t *testing.T) {
	checkGRPCConversations(t, newGRPCSession, []int{1400}, map[string]grpcConversation{"close": {func(g *grpcSession) {
		g.sendRequest("Get", encodedKey)
		g.framers[toClient].WritePing(false, [8]byte{})
		g.sendUncaptured(func() { g.flushFrames(toClient) })
		g.advanceTime(30 * millisecond)
		g.closeConnection(toClient)
	}, "Get id=7: aborted"}})
}
