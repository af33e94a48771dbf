package search

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/search/index"
	"kilntrace/internal/sim/journeytest"
)

// newDeadlineSite returns a site whose profiled calls take 15 to 25 ms. Every tenth expires instead, between the two deadlines.
func newDeadlineSite(t testing.TB, minDeadline, maxDeadline time.Duration) *journeytest.Site {
	const callCount = 400
	var calls []journeytest.ProfiledCall
	for number := range time.Duration(callCount) {
		call := journeytest.ProfiledCall{Duration: 15*time.Millisecond + 10*time.Millisecond*number/callCount}
		if number%10 == 0 {
			call.Duration, call.ErrorText = minDeadline+(maxDeadline-minDeadline)*number/callCount, "context deadline exceeded"
		} else if number%25 == 1 { // a slow success
			call.Duration = maxDeadline / 2
		}
		calls = append(calls, call)
	}
	return journeytest.NewSpanSite(t, time.Minute, calls)
}

// addExpiredCall adds a journey at 5 s whose gateway sends replyType after deadline, and whose call is answered after latency.
func addExpiredCall(site *journeytest.Site, replyType string, deadline, latency time.Duration) {
	const start = 5*time.Second + journeytest.GatewayDelay
	outer, inner := site.Connect(time.Second, journeytest.Gateway), site.Connect(time.Second, journeytest.Timetable)
	outer.Send(5*time.Second, journeytest.Client, journeytest.Message{Type: "PlanJourney", Train: 1}, journeytest.BothTaps)
	inner.Send(start, journeytest.Client, journeytest.Message{Type: "GetTrain", Train: 1}, journeytest.BothTaps)
	outer.Send(start+deadline+journeytest.GatewayDelay, journeytest.Server, journeytest.Message{Type: replyType}, journeytest.BothTaps)
	inner.Send(start+latency, journeytest.Server, journeytest.Message{Type: "Ok"}, journeytest.BothTaps)
}

// countSiteTimeouts returns the number of timeouts that the traces at 5 s state, and the number that a search lists.
func countSiteTimeouts(t *testing.T, site *journeytest.Site) (stepCount, findingCount int) {
	extent := journeytest.NewRange(0, time.Minute)
	node := &FileNode{site, site.NewEngine(), map[string]timeline.Range{"app-1": extent, "app-2": extent}}
	service := NewService(t.Context(), node, Options{Directory: t.TempDir()})
	defer service.Close()
	stepCount = strings.Count(journeytest.DescribeAnswer(site.Explain(5*time.Second, 6*time.Second, trace.Query{})), "timeout")
	return stepCount, int(searchAllPages(t, service, Request{Filter: index.Filter{Kinds: "timeout"}}).Total)
}

func TestReplyWithinTheProfiledWaitsIsNoTimeout(t *testing.T) {
	t.Parallel()
	for _, latency := range []time.Duration{60 * time.Millisecond, 200 * time.Millisecond, 380 * time.Millisecond} {
		site := newDeadlineSite(t, 30*time.Millisecond, 400*time.Millisecond)
		journeytest.AddJourneys(site.Connect(time.Second, journeytest.Gateway), site.Connect(time.Second, journeytest.Timetable),
			journeytest.Journey{Time: 5 * time.Second, ServiceTime: latency, Train: 1})
		if stepCount, findingCount := countSiteTimeouts(t, site); stepCount != 0 || findingCount != 0 {
			t.Errorf("a success after %s gives %d timeout steps and %d findings, expected none", latency, stepCount, findingCount)
		}
		site = newDeadlineSite(t, 30*time.Millisecond, 400*time.Millisecond)
		addExpiredCall(site, "ServerError", latency-10*time.Millisecond, latency)
		if stepCount, findingCount := countSiteTimeouts(t, site); stepCount != 1 || findingCount != 1 {
			t.Errorf("an expiry before a reply after %s gives %d timeout steps and %d findings, expected 1", latency, stepCount, findingCount)
		}
	}
}

func TestCallThatExpiresBeforeTheLearnedTimeoutIsAFinding(t *testing.T) {
	t.Parallel()
	countTimeouts := func(latency time.Duration) (stepCount, findingCount int) {
		site := newDeadlineSite(t, 100*time.Millisecond, 400*time.Millisecond)
		addExpiredCall(site, "ServerError", 40*time.Millisecond, latency)
		return countSiteTimeouts(t, site)
	}
	for _, latency := range []time.Duration{70 * time.Millisecond, 150 * time.Millisecond, 700 * time.Millisecond} {
		if stepCount, findingCount := countTimeouts(latency); stepCount != 1 || findingCount != 1 {
			t.Errorf("a reply after %s gives %d timeout steps and %d findings, expected 1", latency, stepCount, findingCount)
		}
	}
}

func TestConnectTimeoutOfASpanDoesNotBoundTheWaitForAReply(t *testing.T) {
	t.Parallel()
	calls := slices.Repeat([]journeytest.ProfiledCall{{Duration: 20 * time.Millisecond}}, 400)
	for number := 0; number < len(calls); number += 10 {
		calls[number] = journeytest.ProfiledCall{Duration: 100 * time.Millisecond, ErrorText: "dial tcp 198.51.100.3:8082: i/o timeout"}
	}
	site := journeytest.NewSpanSite(t, time.Minute, calls)
	journeytest.AddJourneys(site.Connect(time.Second, journeytest.Gateway), site.Connect(time.Second, journeytest.Timetable),
		journeytest.Journey{Time: 5 * time.Second, ServiceTime: 300 * time.Millisecond, Train: 1})
	if stepCount, findingCount := countSiteTimeouts(t, site); stepCount != 0 || findingCount != 0 {
		t.Errorf("a success after 300 ms gives %d timeout steps and %d findings, expected none", stepCount, findingCount)
	}
}

func TestUnprofiledTimeoutBeforeAFallbackIsAFinding(t *testing.T) {
	t.Parallel()
	checkFinding := func(checked testing.TB, timeout, latency time.Duration) {
		site := journeytest.NewSite(t, journeytest.HTTP, time.Millisecond, time.Minute)
		addExpiredCall(site, "Ok", timeout, latency)
		if stepCount, findingCount := countSiteTimeouts(t, site); stepCount != 1 || findingCount != 1 {
			checked.Errorf("after %s the traces state %d timeouts and the search lists %d, expected 1", timeout, stepCount, findingCount)
		}
	}
	for _, timeout := range []time.Duration{5 * time.Millisecond, 20 * time.Millisecond, 100 * time.Millisecond, 500 * time.Millisecond, 5 * time.Second} {
		checkFinding(t, timeout, timeout+200*time.Millisecond)
	}
	checkFinding(t, 5*time.Millisecond, 9*time.Millisecond)
}

func TestCloseAfterATimeoutAddsNoCause(t *testing.T) {
	t.Parallel()
	for closeTime, expected := range map[time.Duration]string{6 * time.Second: "aborted", 20 * time.Second: "timeout"} {
		site := journeytest.NewSite(t, journeytest.BinaryTCP, time.Millisecond, time.Minute)
		outer, inner := site.Connect(time.Second, journeytest.Gateway), site.Connect(time.Second, journeytest.Timetable)
		outer.Send(5*time.Second, journeytest.Client, journeytest.Message{Type: "PlanJourney"}, journeytest.BothTaps)
		inner.Send(5*time.Second+journeytest.GatewayDelay, journeytest.Client, journeytest.Message{Type: "GetTrain"}, journeytest.BothTaps)
		outer.Send(6*time.Second+journeytest.GatewayDelay, journeytest.Server, journeytest.Message{Type: "ServerError"}, journeytest.BothTaps)
		inner.SendControl(closeTime, journeytest.Server, packet.RST|packet.ACK)
		extent := journeytest.NewRange(0, time.Minute)
		node := &FileNode{site, site.NewEngine(), map[string]timeline.Range{"app-1": extent, "app-2": extent}}
		service := NewService(t.Context(), node, Options{Directory: t.TempDir()})
		causes := searchAllPages(t, service, Request{Filter: index.Filter{Kinds: "failure,unanswered"}}).Causes
		service.Close()
		if len(causes) != 1 || causes[0].Outcome != expected {
			t.Errorf("a close at %s gives the causes %+v, expected only %s", closeTime, causes, expected)
		}
	}
}

func TestFallbackWithinTwiceTheUsualServiceTimeIsAFinding(t *testing.T) {
	t.Parallel()
	const serviceTime = 40 * time.Millisecond
	for _, codec := range []journeytest.Codec{journeytest.HTTP, journeytest.BinaryTCP, journeytest.BinaryUDP} {
		for _, timeout := range []time.Duration{50 * time.Millisecond, 65 * time.Millisecond} {
			site := journeytest.NewSite(t, codec, serviceTime, 10*time.Second)
			addExpiredCall(site, "Ok", timeout, timeout+10*time.Millisecond)
			if stepCount, findingCount := countSiteTimeouts(t, site); stepCount != 1 || findingCount != 1 {
				t.Errorf("on %s, a fallback after %s gives %d timeout steps and %d findings, expected 1", codec, timeout, stepCount, findingCount)
			}
		}
		// A timeout below the usual service time would end every call, so a handler that no longer waits is as probable.
		site := journeytest.NewSite(t, codec, serviceTime, 10*time.Second)
		addExpiredCall(site, "Ok", serviceTime/2, serviceTime)
		stepCount, findingCount := countSiteTimeouts(t, site)
		confidence := site.Explain(5*time.Second, 6*time.Second, trace.Query{}).Traces[0].Confidence
		if stepCount != findingCount || stepCount == 0 && confidence > 0.5 {
			t.Errorf("on %s, an early fallback gives %d timeout steps at confidence %g and %d findings", codec, stepCount, confidence, findingCount)
		}
	}
}
