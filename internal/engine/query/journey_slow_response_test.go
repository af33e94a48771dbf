package query_test

import (
	"fmt"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/packet"
	. "kilntrace/internal/sim/journeytest"
)

// The body advances every 20 ms until the gateway closes the connection and replies.
func TestCallerThatClosesWithinAnArrivingBody(t *testing.T) {
	const sized, chunked = "Content-Length: 9000\r\n\r\n", "Content-Type: application/json\r\nTransfer-Encoding: chunked\r\n\r\n1\r\n[\r\n"
	const feed = "Content-Type: application/octet-stream\r\nTransfer-Encoding: chunked\r\n\r\n"
	const start, chunk = 50010 * millisecond, "2\r\n1,\r\n"
	for name, test := range map[string]struct {
		header                    string
		headerOffset, closeOffset time.Duration // in milliseconds
		timeout                   time.Duration // of the profile, in milliseconds, or 0
		closeFlag                 packet.Flags
		replyType                 string
		hasTimedOut               bool
	}{
		"known length":             {sized, 3, 300, 0, packet.FIN, "ServerError", true},
		"chunks":                   {chunked, 3, 300, 0, packet.FIN, "ServerError", true},
		"chunks like a feed":       {feed, 3, 300, 0, packet.FIN, "ServerError", true},
		"close with unread bytes":  {sized, 3, 300, 0, packet.RST, "ServerError", true},
		"no length":                {"\r\n", 3, 300, 0, packet.FIN, "ServerError", true},
		"late header":              {sized, 240, 300, 0, packet.FIN, "ServerError", true},
		"failure at the timeout":   {sized, 3, 300, 300, packet.FIN, "ServerError", true},
		"fallback":                 {sized, 3, 300, 300, packet.FIN, "Ok", true},
		"rejected header":          {sized, 3, 4, 0, packet.RST, "ServerError", false},
		"unneeded body":            {sized, 3, 4, 0, packet.FIN, "Ok", false},
		"unread body":              {sized, 3, 300, 0, packet.RST, "Ok", false},
		"partial read":             {sized, 3, 180, 0, packet.FIN, "Ok", false},
		"partial read of chunks":   {chunked, 3, 180, 0, packet.FIN, "Ok", false},
		"long partial read":        {sized, 3, 900, 0, packet.FIN, "Ok", false},
		"read ends before timeout": {sized, 3, 180, 300, packet.FIN, "Ok", false},
		"read outlasts timeout":    {sized, 3, 900, 300, packet.FIN, "Ok", false},
		"ended feed":               {feed, 3, 300, 0, packet.FIN, "Ok", false},
	} {
		t.Run(name, func(t *testing.T) {
			site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
			if test.timeout > 0 {
				setCallTimeout(site, test.timeout*millisecond)
			}
			headerTime, closeTime := start+test.headerOffset*millisecond, start+test.closeOffset*millisecond
			outer.Send(start, Client, Message{Type: "PlanJourney", Train: 1}, BothTaps)
			inner.Send(start+GatewayDelay, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
			inner.SendBytes(headerTime, Server, fmt.Append(nil, "HTTP/1.1 200 OK\r\n", test.header), BothTaps)
			for at := headerTime + 19*millisecond; at < closeTime; at += 20 * millisecond {
				inner.SendBytes(at, Server, []byte(chunk), BothTaps)
			}
			inner.SendControl(closeTime, Client, test.closeFlag|packet.ACK)
			if test.closeFlag == packet.FIN {
				inner.SendControl(closeTime+4*Transit, Server, packet.FIN|packet.ACK)
				inner.SendControl(closeTime+6*Transit, Client, packet.ACK)
			}
			outer.Send(closeTime+GatewayDelay, Server, Message{Type: test.replyType}, BothTaps)
			answer := explainWithDeltas(t, site, 50*second, 52*second, selectTrain(1))
			call := findStep(answer, "GetTrain")
			if answer.Status != trace.Complete || (call.Outcome != "") != test.hasTimedOut || !test.hasTimedOut && len(call.OutcomeCandidates) > 0 {
				t.Fatalf("the answer is %q with the candidates %+v, expected a timeout: %t", DescribeAnswer(answer), call.OutcomeCandidates, test.hasTimedOut)
			}
			fitsProfile := test.timeout == 0 || test.closeOffset < test.timeout
			isListed := len(site.Explain(50*second, 52*second, failures).Traces) > 0
			if hasFailure := test.hasTimedOut || test.replyType != "Ok"; isListed != hasFailure {
				t.Errorf("the query for failures lists the trace: %t, expected %t", isListed, hasFailure)
			} else if confidence := answer.Traces[0].Confidence; !hasFailure && fitsProfile && confidence < trace.Confident {
				t.Errorf("the confidence of the healthy trace is %v, expected at least %v", confidence, trace.Confident)
			}
			if test.hasTimedOut && test.replyType == "Ok" && len(call.OutcomeCandidates) != 2 {
				t.Errorf("the candidates are %+v, expected a timeout and a success", call.OutcomeCandidates)
			}
			if cause := answer.Traces[0].Cause; test.hasTimedOut && test.replyType != "Ok" && (cause == nil || cause.Step != call.ID) {
				t.Errorf("the cause is %+v, expected step %s", cause, call.ID)
			}
		})
	}
}

// sendPartlyReadBody sends a response from headerTime on, within which the client closes connection at closeTime.
func sendPartlyReadBody(connection *Connection, headerTime, closeTime time.Duration) {
	connection.SendBytes(headerTime, Server, []byte("HTTP/1.1 200 OK\r\nContent-Length: 9000\r\n\r\n"), BothTaps)
	for at := headerTime + 19*millisecond; at < closeTime; at += 20 * millisecond {
		connection.SendBytes(at, Server, []byte("1,2,3,"), BothTaps)
	}
	connection.SendControl(closeTime, Client, packet.FIN|packet.ACK)
	connection.SendControl(closeTime+4*Transit, Server, packet.FIN|packet.ACK)
	connection.SendControl(closeTime+6*Transit, Client, packet.ACK)
}

// The profiled calls take 190 ms, and the model has no timeout.
func TestFailureWithinABodyIsATimeoutOnlyIfTheCallIsOverdue(t *testing.T) {
	const start = 50010 * millisecond
	for wait, expected := range map[time.Duration]string{180 * millisecond: "", 2 * second: trace.Timeout} {
		site, outer, inner := newJourneySite(t, HTTP, 190*millisecond)
		outer.Send(start, Client, Message{Type: "PlanJourney", Train: 1}, BothTaps)
		inner.Send(start+GatewayDelay, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
		sendPartlyReadBody(inner, start+3*millisecond, start+wait)
		outer.Send(start+wait+GatewayDelay, Server, Message{Type: "ServerError"}, BothTaps)
		call := findStep(explainWithDeltas(t, site, 50*second, 53*second, selectTrain(1)), "GetTrain")
		if call.Outcome != expected || expected == "" && len(call.OutcomeCandidates) != 2 {
			t.Errorf("after %v the outcome is %q with the candidates %+v, expected %q, and two candidates for a success",
				wait, call.Outcome, call.OutcomeCandidates, expected)
		}
	}
}

func TestPartialReadByACallerWithoutATapIsNoFailure(t *testing.T) {
	const start = 50010 * millisecond
	site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
	outer.Send(start, Client, Message{Type: "PlanJourney", Train: 1}, BothTaps)
	inner.Send(start+GatewayDelay, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
	inner.Send(start+3*millisecond, Server, Message{Type: "Ok"}, BothTaps)
	sendPartlyReadBody(outer, start+3*millisecond+GatewayDelay, start+180*millisecond)
	checkAnswer(t, explainWithDeltas(t, site, 50*second, 52*second, failures), "complete")
	if call := findStep(explainWithDeltas(t, site, 50*second, 52*second, selectTrain(1)), "PlanJourney"); call.Outcome != "" || len(call.OutcomeCandidates) != 2 {
		t.Errorf("the outcome is %q with the candidates %+v, expected a success that states a timeout too", call.Outcome, call.OutcomeCandidates)
	}
}

// The gateway times out within the body, and replies with a fallback. The model lacks that timeout.
func TestUnknownTimeoutWithinABodyBeforeAFallbackIsStated(t *testing.T) {
	const start, wait = 50010 * millisecond, 2 * second
	site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
	outer.Send(start, Client, Message{Type: "PlanJourney", Train: 1}, BothTaps)
	inner.Send(start+GatewayDelay, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
	sendPartlyReadBody(inner, start+3*millisecond, start+wait)
	outer.Send(start+wait+GatewayDelay, Server, Message{Type: "Ok"}, BothTaps)
	call := findStep(explainWithDeltas(t, site, 50*second, 53*second, selectTrain(1)), "GetTrain")
	testutil.ExpectFailure(t, "partial-body", func(t testing.TB) {
		if call.Outcome == "" && len(call.OutcomeCandidates) == 0 {
			t.Error("the call is a certain success, expected a timeout among its outcomes")
		}
	})
}
