package query_test

import (
	"fmt"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/packet"
	. "kilntrace/internal/sim/journeytest"
)

const requestHead = "GET /journeys/1 HTTP/1.1\r\nContent-Length: 2\r\n\r\n{"

// newUploadSite returns a site whose request ends bodyDelay after its header, and whose gateway starts startDelay after that header.
func newUploadSite(t testing.TB, at, bodyDelay, startDelay time.Duration) *Site {
	site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
	outer.SendBytes(at, Client, []byte(requestHead), BothTaps)
	outer.SendBytes(at+bodyDelay, Client, []byte("}"), BothTaps)
	inner.Send(at+startDelay+GatewayDelay, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
	inner.Send(at+bodyDelay+2500*time.Microsecond, Server, Message{Type: "ServerError"}, BothTaps)
	outer.Send(at+bodyDelay+3*millisecond, Server, Message{Type: "ServerError"}, BothTaps)
	return site
}

func TestHandlerStartsAtTheHeaderOrAtTheEndOfTheBody(t *testing.T) {
	t.Parallel()
	const expected = "complete; PlanJourney 1 (GetTrain 1 (ServerError), ServerError)"
	for _, at := range []time.Duration{50010 * millisecond, 50240 * millisecond} {
		for _, bodyDelay := range []time.Duration{20 * millisecond, 50 * millisecond, 210 * millisecond, 300 * millisecond, second, 3 * second, 9 * second} {
			for _, startDelay := range []time.Duration{0, bodyDelay} {
				checkAnswer(t, explainWithDeltas(t, newUploadSite(t, at, bodyDelay, startDelay), 50*second, 51*second+bodyDelay, failures), expected)
			}
		}
	}
}

// Uploads of 1.3 s overlap each other and 200 prompt requests a second.
func TestSlowUploadsKeepTheirCallsOnABusyHost(t *testing.T) {
	t.Parallel()
	const bodyDelay = 1300 * millisecond
	for _, body := range [][3]string{
		{"Content-Length: 3\r\n\r\n{", " ", "}"},
		{"Transfer-Encoding: chunked\r\n\r\n1\r\na", "\r\n", "0\r\n\r\n"},
		{"Transfer-Encoding: chunked\r\n\r\n1\r\na", "\r\n", "0\r\nDigest: a\r\n\r\n"},
	} {
		for _, serviceTime := range []time.Duration{2 * millisecond, 700 * millisecond} {
			site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
			sendReplies := func(outer, inner *Connection, at time.Duration) {
				inner.Send(at, Server, Message{Type: "Ok"}, BothTaps)
				outer.Send(at+GatewayDelay, Server, Message{Type: "Ok"}, BothTaps)
			}
			for index := range 1000 {
				at := 50*second + time.Duration(index)*5*millisecond
				outer.Send(at, Client, Message{Type: "PlanJourney", Train: 100 + index}, BothTaps)
				inner.Send(at+GatewayDelay, Client, Message{Type: "GetTrain", Train: 100 + index}, BothTaps)
				sendReplies(outer, inner, at+2500*time.Microsecond)
			}
			for train := range 20 {
				outer, inner := site.Connect(45*second, Gateway), site.Connect(45*second, Timetable)
				at := 50502*millisecond + time.Duration(train)*85*millisecond
				outer.SendBytes(at, Client, fmt.Appendf(nil, "GET /journeys/%d HTTP/1.1\r\n%s", train, body[0]), BothTaps)
				outer.SendBytes(at+bodyDelay/2, Client, []byte(body[1]), BothTaps)
				outer.SendBytes(at+bodyDelay, Client, []byte(body[2]), BothTaps)
				inner.Send(at+time.Duration(train%2)*bodyDelay+GatewayDelay, Client, Message{Type: "GetTrain", Train: train}, BothTaps)
				sendReplies(outer, inner, at+bodyDelay+GatewayDelay+serviceTime)
			}
			for train := range 20 {
				checkAnswer(t, site.Explain(50*second, 55*second, selectTrain(train)),
					fmt.Sprintf("complete; PlanJourney %d (GetTrain %[1]d (Ok), Ok)", train))
			}
		}
	}
}

func TestReceiverThatAwaitsABodyHasNotStalled(t *testing.T) {
	for rest, expectedCount := range map[string]int{"": 0, "}": 1} {
		site, outer, _ := newJourneySite(t, HTTP, 2*millisecond)
		outer.SendBytes(50010*millisecond, Client, []byte(requestHead+rest), BothTaps)
		step := findStep(explainWithDeltas(t, site, 50*second, 51*second, failures), "PlanJourney")
		if step.Outcome != trace.Unanswered || len(step.Links) != expectedCount {
			t.Errorf("with the rest %q the outcome is %q with the links %+v, expected %d stalls", rest, step.Outcome, step.Links, expectedCount)
		}
	}
}

// No field tells the requests apart. The gateway calls at the header, or at the end of the body.
func TestEqualUploadsGetTheirOwnCalls(t *testing.T) {
	t.Parallel()
	checkEqualUploads(t, 10*millisecond, 2*millisecond, millisecond)
	checkEqualUploads(t, 20*millisecond, 300*time.Microsecond, 300*time.Microsecond)
}

// checkEqualUploads sends a request every interval. Its body ends minOffset and a multiple of offsetStep after another header.
func checkEqualUploads(t *testing.T, interval, minOffset, offsetStep time.Duration) {
	for _, minBodyDelay := range []time.Duration{20 * millisecond, 150 * millisecond, second, 3 * second} {
		for _, awaitsBody := range []bool{false, true} {
			site, _, _ := newJourneySite(t, HTTP, 2*millisecond)
			const requestCount = 200
			expectedDelays := make([]time.Duration, requestCount)
			for index := range time.Duration(requestCount) {
				outer, inner := site.Connect(45*second, Gateway), site.Connect(45*second, Timetable)
				at := 50*second + index*interval
				end := at + minBodyDelay + index%7*interval + minOffset + index%7*offsetStep
				callTime := at + GatewayDelay
				if awaitsBody {
					callTime = end + GatewayDelay
				}
				outer.SendBytes(at, Client, []byte(requestHead), BothTaps)
				outer.SendBytes(end, Client, []byte("}"), BothTaps)
				inner.Send(callTime, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
				inner.Send(end+2500*time.Microsecond, Server, Message{Type: "Ok"}, BothTaps)
				outer.Send(end+3*millisecond, Server, Message{Type: "Ok"}, BothTaps)
				expectedDelays[index] = callTime - at
			}
			answer := site.Explain(50*second, 58*second, trace.Query{})
			if len(answer.Traces) != requestCount {
				t.Errorf("minBodyDelay %s, awaitsBody %t: %d traces, expected %d", minBodyDelay, awaitsBody, len(answer.Traces), requestCount)
				continue
			}
			for index, found := range answer.Traces {
				if len(found.Steps) != 4 || (time.Duration(found.Steps[1].SendTime-found.Steps[0].SendTime)-expectedDelays[index]).Abs() > millisecond {
					t.Errorf("minBodyDelay %s, awaitsBody %t: request %d lacks its own call", minBodyDelay, awaitsBody, index)
				}
			}
		}
	}
}

func TestStallAfterASlowBodyKeepsItsLink(t *testing.T) {
	checkStall := func(site *Site) {
		t.Helper()
		answer := explainWithDeltas(t, site, 50*second, 51*second, trace.Query{})
		if links := findStep(answer, "PlanJourney").Links; len(links) != 1 || links[0].Relation != trace.Stall {
			t.Errorf("%q has the links %+v, expected one stall", DescribeAnswer(answer), links)
		}
	}
	site, outer, _ := newJourneySite(t, HTTP, 2*millisecond)
	outer.SendBytes(50010*millisecond, Client, []byte(requestHead), BothTaps)
	outer.SendBytes(50610*millisecond, Client, []byte("}"), BothTaps)
	checkStall(site)
	for _, status := range []string{"200 OK", "500 Error"} {
		site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
		outer.Send(50010*millisecond, Client, Message{Type: "PlanJourney", Train: 1}, BothTaps)
		inner.Send(50010*millisecond+GatewayDelay, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
		inner.SendBytes(50013*millisecond, Server, []byte("HTTP/1.1 "+status+"\r\nContent-Length: 2\r\n\r\n{"), BothTaps)
		inner.SendBytes(50610*millisecond, Server, []byte("}"), BothTaps)
		checkStall(site)
	}
}

// The body arrives in parts, and the handler makes its call after one of them.
func TestHandlerStartsWithinASlowBody(t *testing.T) {
	t.Parallel()
	const expected, partCount = "complete; PlanJourney 1 (GetTrain 1 (ServerError), ServerError)", 6
	checkAnswer(t, newUploadSite(t, 50010*millisecond, 2*second, second).Explain(50*second, 53*second, failures), expected)
	for _, interval := range []time.Duration{70 * millisecond, 330 * millisecond, 1100 * millisecond} {
		for startPart := 1; startPart < partCount; startPart++ {
			site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
			at := 50010 * millisecond
			outer.SendBytes(at, Client, fmt.Appendf(nil, "GET /journeys/1 HTTP/1.1\r\nContent-Length: %d\r\n\r\n", partCount), BothTaps)
			for part := 1; part <= partCount; part++ {
				at += interval
				if outer.SendBytes(at, Client, []byte("a"), BothTaps); part == startPart {
					inner.Send(at+GatewayDelay, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
				}
			}
			inner.Send(at+2500*time.Microsecond, Server, Message{Type: "ServerError"}, BothTaps)
			outer.Send(at+3*millisecond, Server, Message{Type: "ServerError"}, BothTaps)
			if actual := DescribeAnswer(explainWithDeltas(t, site, 50*second, at+second, failures)); actual != expected {
				t.Errorf("with parts %s apart and a call after part %d, the answer is %q, expected %q", interval, startPart, actual, expected)
			}
		}
	}
}

func TestUploadInProgressLeavesOtherRequestsComplete(t *testing.T) {
	site := newUploadSite(t, 50010*millisecond, 25*second, 25*second)
	AddJourneys(site.Connect(45*second, Gateway), site.Connect(45*second, Timetable), Journey{Time: 50100 * millisecond, ServiceTime: 2 * millisecond, Train: 7})
	checkAnswer(t, site.Explain(50*second, 51*second, selectTrain(7)), "complete; PlanJourney 7 (GetTrain 7 (Ok), Ok)")
	site.RemoveRange(Gateway, 62*second, 100*second, timeline.NotFlushed)
	answer := site.Explain(50*second, 51*second, selectTrain(7))
	testutil.ExpectFailure(t, "awaited-upload", func(t testing.TB) { checkAnswer(t, answer, "complete; PlanJourney 7 (GetTrain 7 (Ok), Ok)") })
}

func TestChunkThatEndsWithALineEndsNoUpload(t *testing.T) {
	site, outer, _ := newJourneySite(t, HTTP, 2*millisecond)
	outer.SendBytes(50010*millisecond, Client, []byte("GET /journeys/1 HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"), BothTaps)
	outer.SendBytes(51*second, Client, []byte("5\r\na,b\r\n\r\n"), BothTaps)
	if step := findStep(site.Explain(50*second, 51*second, failures), "PlanJourney"); len(step.Links) > 0 {
		t.Errorf("the links are %+v, expected no stall", step.Links)
	}
}

func TestUploadWithALossNearItsEndKeepsItsCall(t *testing.T) {
	const start, end = 50010 * millisecond, 51310 * millisecond
	chunkedHead := []byte("GET /journeys/1 HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n")
	chunk, lastChunk := []byte("3\r\nabc\r\n"), []byte("0\r\n\r\n")
	for name, sendUpload := range map[string]func(*Site, *Connection){
		"retransmission after the last chunk": func(site *Site, outer *Connection) {
			outer.SendBytes(start, Client, chunkedHead, BothTaps)
			retransmitter := *outer
			site.Misses = func(_ Host, at time.Duration) bool { return at%millisecond > Transit } // the acknowledgements
			outer.SendBytes(end-210*millisecond, Client, chunk, SenderTap)
			outer.SendBytes(end-205*millisecond, Client, lastChunk, BothTaps)
			retransmitter.SendBytes(end, Client, chunk, BothTaps)
			site.Misses = nil
			outer.SendControl(end+2*Transit, Server, packet.ACK)
		},
		"spurious retransmission": func(_ *Site, outer *Connection) {
			outer.SendBytes(start, Client, chunkedHead, BothTaps)
			retransmitter := *outer
			outer.SendBytes(end-millisecond, Client, chunk, BothTaps)
			outer.SendBytes(end, Client, lastChunk, BothTaps)
			retransmitter.SendBytes(end+2*millisecond, Client, chunk, BothTaps)
		},
		"tail loss probe": func(site *Site, outer *Connection) {
			outer.SendBytes(start, Client, []byte(requestHead), BothTaps)
			original := *outer
			site.Misses = func(_ Host, at time.Duration) bool { return at > end+Transit } // the acknowledgement
			original.SendBytes(end, Client, []byte("}"), BothTaps)
			site.Misses = nil
			outer.SendBytes(end+2*millisecond, Client, []byte("}"), BothTaps)
		},
		"late retransmission within the body": func(site *Site, outer *Connection) {
			outer.SendBytes(start, Client, []byte(requestHead[:len(requestHead)-1]), BothTaps)
			retransmitter := *outer
			retransmitter.SendControl(start+201*millisecond+2*Transit, Server, packet.ACK)
			site.Misses = func(_ Host, at time.Duration) bool { return at%millisecond > Transit } // the acknowledgements
			outer.SendBytes(start+200*millisecond, Client, []byte("{"), SenderTap)
			outer.SendBytes(start+201*millisecond, Client, []byte("}"), BothTaps)
			retransmitter.SendBytes(end, Client, []byte("{"), BothTaps)
			site.Misses = nil
			outer.SendControl(end+2*Transit, Server, packet.ACK)
		},
		"missed last segment": func(_ *Site, outer *Connection) {
			outer.SendBytes(start, Client, []byte(requestHead), BothTaps)
			outer.SendBytes(end, Client, []byte("}"), NoTap)
		},
	} {
		t.Run(name, func(t *testing.T) {
			site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
			sendUpload(site, outer)
			inner.Send(end+GatewayDelay, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
			inner.Send(end+2500*time.Microsecond, Server, Message{Type: "ServerError"}, BothTaps)
			outer.Send(end+3*millisecond, Server, Message{Type: "ServerError"}, BothTaps)
			checkAnswer(t, explainWithDeltas(t, site, 50*second, 52*second, failures), "complete; PlanJourney 1 (GetTrain 1 (ServerError), ServerError)")
		})
	}
}
