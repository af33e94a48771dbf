package query_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/protocol"
	. "kilntrace/internal/sim/journeytest"
)

// poolTraffic describes calls with ids from one counter on three connections, each answered on any of them.
type poolTraffic struct {
	start, interval time.Duration
	isNarrow        bool // call_id has 8 bits
	retryPeriod     int  // every call with a multiple of it as its id is repeated; or 0
	hasReplyOnly    bool // the third connection carries no call
}

func checkPoolPairing(t testing.TB, traffic poolTraffic) {
	const callCount = 700
	site, random := NewSite(t, BinaryTCP, traffic.interval/4, max(100*second, 20*second+(callCount+100)*traffic.interval)), rand.New(rand.NewPCG(1, 1))
	if traffic.isNarrow {
		site.Model.Protocol.Protocols[0].Header.CallID = protocol.HeaderField{Offset: 11, Size: 1}
	}
	var pool []*Connection
	for range 3 {
		pool = append(pool, site.Connect(traffic.start-2*second, Timetable))
	}
	at, callerCount, expected := traffic.start, len(pool), "complete"
	if traffic.hasReplyOnly {
		callerCount--
	}
	addExchange := func(train, caller int) {
		pool[caller].Send(at, Client, Message{Type: "GetTrain", CallID: train, Train: train}, BothTaps)
		outcome := [...]string{"Ok", "ServerError"}[random.IntN(2)]
		pool[random.IntN(len(pool))].Send(at+traffic.interval/4, Server, Message{Type: outcome, CallID: train}, BothTaps)
		expected += fmt.Sprintf("; GetTrain %d (%s)", train, outcome)
		at += traffic.interval
	}
	for train := 1; train <= callCount; train++ {
		caller := random.IntN(callerCount)
		if addExchange(train, caller); traffic.retryPeriod > 0 && train%traffic.retryPeriod == 0 {
			addExchange(train, (caller+1)%callerCount)
		}
	}
	actual := DescribeAnswer(site.Explain(traffic.start-second, at+second, trace.Query{}))
	if actual != expected {
		t.Errorf("%+v: %d calls are unanswered in %.200q", traffic, strings.Count(actual, "unanswered"), actual)
	}
}

func TestRepliesOnAnyConnectionOfAPoolKeepTheirCalls(t *testing.T) {
	for name, traffic := range map[string]poolTraffic{
		"retry":                    {start: 50 * second, interval: 10 * millisecond, retryPeriod: 13},
		"retry at a low rate":      {start: 42 * second, interval: 70 * millisecond, retryPeriod: 261},
		"wrap in 0.85 s":           {start: 50 * second, interval: 3300 * time.Microsecond, isNarrow: true},
		"wrap in 0.5 s":            {start: 50 * second, interval: 2 * millisecond, isNarrow: true},
		"wrap in 0.3 s":            {start: 50 * second, interval: 1200 * time.Microsecond, isNarrow: true},
		"wrap within a tile":       {start: 50 * second, interval: 500 * time.Microsecond, isNarrow: true},
		"start of the captures":    {start: 5 * second, interval: 10 * millisecond, hasReplyOnly: true},
		"start, at a low rate too": {start: 5 * second, interval: 125 * millisecond, hasReplyOnly: true},
	} {
		t.Run(name, func(t *testing.T) { checkPoolPairing(t, traffic) })
	}
}

func TestPoolRepliesKeepTheirCallsWithRetriesAtALowRate(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{60 * millisecond, 80 * millisecond, 100 * millisecond, 130 * millisecond, 210 * millisecond, 330 * millisecond, 1100 * millisecond} {
		checkPoolPairing(t, poolTraffic{start: 5 * second, interval: interval, retryPeriod: 13})
	}
}

// Each connection polls one train with its own counter, and the calls overlap. The second connection always gets a failure.
func TestSparsePollsWithSeparateCountersKeepTheirReplies(t *testing.T) {
	for _, idLead := range []int{0, 1, -1, 3} {
		site, expected := NewSite(t, BinaryTCP, 600*millisecond, 100*second), "complete"
		pool := []*Connection{site.Connect(45*second, Timetable), site.Connect(45*second, Timetable)}
		for id := 5; id < 30; id++ {
			at := time.Duration(45+id) * second
			pool[0].Send(at, Client, Message{Type: "GetTrain", CallID: id, Train: 1}, BothTaps)
			pool[1].Send(at+300*millisecond, Client, Message{Type: "GetTrain", CallID: id + idLead, Train: 1}, BothTaps)
			pool[0].Send(at+600*millisecond, Server, Message{Type: "Ok", CallID: id}, BothTaps)
			pool[1].Send(at+900*millisecond, Server, Message{Type: "ServerError", CallID: id + idLead}, BothTaps)
			expected += "; GetTrain 1 (Ok); GetTrain 1 (ServerError)"
		}
		checkAnswer(t, site.Explain(49*second, 76*second, trace.Query{}), expected)
	}
}

// The callee sends an undescribed message every 100 ms, whose ids pass that of the unanswered call 30.
func TestUndescribedHeartbeatHidesNoUnansweredCall(t *testing.T) {
	for areOthersAnswered, expected := range map[bool]string{true: "complete; GetTrain 30 unanswered", false: "partial not_understood"} {
		site, _, inner := newJourneySite(t, BinaryTCP, 2*millisecond)
		for id := 20; id <= 30; id++ {
			at := 47*second + time.Duration(id)*100*millisecond
			inner.Send(at, Client, Message{Type: "GetTrain", CallID: id, Train: id}, BothTaps)
			if id != 30 && areOthersAnswered {
				inner.Send(at+2*millisecond, Server, Message{Type: "Ok", CallID: id}, BothTaps)
			}
		}
		for id := range 50 {
			inner.Send(51*second+time.Duration(id)*100*millisecond, Server, Message{Type: "Undescribed", CallID: id}, BothTaps)
		}
		checkAnswer(t, explainWithDeltas(t, site, 49950*millisecond, 51*second, failures), expected)
	}
}

// The ids of the heartbeat are constant, or pass that of the call 300 in steps other than 1.
func TestUndescribedHeartbeatWithAnyIDStepIsNoReply(t *testing.T) {
	runWithCodecs(t, []Codec{BinaryTCP, BinaryUDP}, func(t *testing.T, codec Codec) {
		for _, idStep := range []int{0, 2, -1} {
			for replyType, expected := range map[string]string{"": "complete; GetTrain 1 unanswered", "Ok": "complete; GetTrain 1 (Ok)"} {
				site, _, inner := newJourneySite(t, codec, 2*millisecond)
				for index := range 80 {
					at := 47*second + time.Duration(index)*100*millisecond
					inner.Send(at, Server, Message{Type: "Undescribed", CallID: 300 + (index-50)*idStep}, BothTaps)
					if index != 30 {
						continue
					}
					inner.Send(at+10*millisecond, Client, Message{Type: "GetTrain", CallID: 300, Train: 1}, BothTaps)
					if replyType != "" {
						inner.Send(at+12*millisecond, Server, Message{Type: replyType, CallID: 300}, BothTaps)
					}
				}
				checkAnswer(t, explainWithDeltas(t, site, 50*second, 51*second, trace.Query{Type: "GetTrain"}), expected)
			}
		}
	})
}

func TestUndescribedRepliesToCallsWithOneIDAreNoHeartbeat(t *testing.T) {
	site, _, inner := newJourneySite(t, BinaryTCP, 2*millisecond)
	for at := 46 * second; at <= 55*second; at += second {
		inner.Send(at, Client, Message{Type: "GetTrain", CallID: 7, Train: 1}, BothTaps)
		inner.Send(at+2*millisecond, Server, Message{Type: "Undescribed", CallID: 7}, BothTaps)
	}
	checkAnswer(t, site.Explain(55*second, 56*second, failures), "partial not_understood")
}

// Three connections number their calls separately and in step. Within one tile the third gets its reply between the calls of the others.
func TestInterleavedPollsWithSeparateCountersKeepTheirReplies(t *testing.T) {
	site, expected := NewSite(t, BinaryTCP, 100*millisecond, 100*second), "complete"
	pool := []*Connection{site.Connect(45*second, Timetable), site.Connect(45*second, Timetable), site.Connect(45*second, Timetable)}
	for id := 5; id < 20; id++ {
		at := time.Duration(45+id) * second
		pool[2].Send(at-50*millisecond, Client, Message{Type: "GetTrain", CallID: id, Train: 1}, BothTaps)
		pool[0].Send(at+10*millisecond, Client, Message{Type: "GetTrain", CallID: id, Train: 1}, BothTaps)
		pool[2].Send(at+50*millisecond, Server, Message{Type: "Ok", CallID: id}, BothTaps)
		pool[1].Send(at+70*millisecond, Client, Message{Type: "GetTrain", CallID: id, Train: 1}, BothTaps)
		pool[0].Send(at+110*millisecond, Server, Message{Type: "ServerError", CallID: id}, BothTaps)
		pool[1].Send(at+time.Duration(170+id%2*100)*millisecond, Server, Message{Type: "Ok", CallID: id}, BothTaps)
		expected += "; GetTrain 1 (Ok); GetTrain 1 (ServerError); GetTrain 1 (Ok)"
	}
	checkAnswer(t, explainWithDeltas(t, site, 49*second, 66*second, trace.Query{}), expected)
}
