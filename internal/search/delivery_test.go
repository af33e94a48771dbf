package search

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/search/index"
	"kilntrace/internal/sim/journeytest"
)

func setTimeout(site *journeytest.Site, message string, timeout time.Duration) {
	for _, rule := range site.Model.Rules {
		for step := range model.WalkSteps(rule.Steps) {
			if step.Message == message {
				step.Timeout = int64(timeout)
			}
		}
	}
}

func TestLateOrLostCallIsOfThePathOnlyIfTheCalleeWasTimely(t *testing.T) {
	const interval, timeout, fast, slow = 200 * time.Millisecond, 40 * time.Millisecond, time.Millisecond, 60 * time.Millisecond
	for name, c := range map[string]struct {
		codec                journeytest.Codec
		latency, serviceTime time.Duration // in the fault; a datagram without a latency is lost, and one without a serviceTime ignored
		expected             string
	}{
		"a slow link":    {journeytest.BinaryTCP, slow, fast, "link_interrupted 0.49"},
		"a slow server":  {journeytest.BinaryTCP, fast, 2 * slow, "slow 0.98"},
		"lost datagrams": {journeytest.BinaryUDP, 0, 0, "link_interrupted 0.98"},
		"a hung server":  {journeytest.BinaryUDP, fast, 0, "stalled 0.98"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site := journeytest.NewSite(t, c.codec, fast, time.Minute)
			setTimeout(site, "GetTrain", timeout)
			outer, inner := site.Connect(0, journeytest.Gateway), site.Connect(0, journeytest.Timetable)
			for callID, at := 0, time.Second; at < 29*time.Second; callID, at = callID+1, at+interval {
				latency, serviceTime, call := fast, fast, journeytest.Message{Type: "GetTrain", CallID: callID, Train: callID}
				reply, replyDelay := journeytest.Message{Type: "Ok", CallID: callID}, 3*fast // the gateway has a fallback
				if at >= 8*time.Second && at < 20*time.Second {
					latency, serviceTime, replyDelay = c.latency, c.serviceTime, timeout
				}
				outer.Send(at-journeytest.GatewayDelay, journeytest.Client, journeytest.Message{Type: "PlanJourney", CallID: callID, Train: callID}, journeytest.BothTaps)
				outer.Send(at+replyDelay+journeytest.GatewayDelay, journeytest.Server, reply, journeytest.BothTaps)
				if latency == 0 {
					inner.Send(at, journeytest.Client, call, journeytest.SenderTap)
				} else if arrival := inner.SendWithLatency(at, latency, journeytest.Client, call); serviceTime > 0 {
					arrival = inner.SendWithLatency(arrival+serviceTime, latency, journeytest.Server, journeytest.Message{Type: "Ok", CallID: callID})
					inner.AcknowledgeWithLatency(arrival+fast, latency, journeytest.Client)
				}
			}
			result, err := openMinuteOfSite(t, site).ListIncidents(t.Context(), Request{}, nil)
			testutil.NoError(t, err)
			var actual []string
			for _, found := range result.Incidents {
				actual = append(actual, fmt.Sprint(found.Kind, " ", fmt.Sprint(found.Confidence)[:4]))
			}
			if !slices.Equal(actual, []string{c.expected}) {
				t.Errorf("the incidents are %+v, expected %q", result.Incidents, c.expected)
			}
		})
	}
}

func TestSearchForAbortsIsPartialWhileACallIsOpen(t *testing.T) {
	t.Parallel()
	search := func(isFlushed bool) *Result {
		site := journeytest.NewSite(t, journeytest.HTTP, time.Millisecond, time.Minute)
		inner := site.Connect(5*time.Second, journeytest.Timetable)
		inner.Send(5100*time.Millisecond, journeytest.Client, journeytest.Message{Type: "GetTrain"}, journeytest.BothTaps)
		inner.SendControl(25*time.Second, journeytest.Server, packet.RST|packet.ACK)
		if !isFlushed {
			site.RemoveRange(journeytest.Gateway, 20*time.Second, time.Minute, timeline.NotFlushed)
			site.RemoveRange(journeytest.Timetable, 20*time.Second, time.Minute, timeline.NotFlushed)
		}
		span := journeytest.NewRange(4*time.Second, 6*time.Second)
		filter := index.Filter{Cause: "GetTrain", CauseComponent: "timetable", CauseOutcome: "aborted"}
		return searchAllPages(t, openMinuteOfSite(t, site), Request{Window: newWindow(span.Start, span.End), Filter: filter})
	}
	if result := search(true); result.Status != trace.Complete || result.Total != 1 {
		t.Errorf("after the reset the search is %s with %d findings, expected complete with 1", result.Status, result.Total)
	}
	if result := search(false); result.Status != trace.Partial {
		t.Errorf("before the reset the search is %s with %d findings, expected partial", result.Status, result.Total)
	}
}
