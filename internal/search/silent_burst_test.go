package search

import (
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/search/index"
	"kilntrace/internal/sim/journeytest"
)

// The tap of a busy caller misses a reply and the close of its connection, and no packet of another one.
func TestBurstThatTakesTheEndOfAConnectionLeavesItsCallAnswered(t *testing.T) {
	t.Parallel()
	const callTime = 10010 * time.Millisecond
	for _, serviceTime := range []time.Duration{2 * time.Millisecond, 300 * time.Millisecond, time.Second} {
		site := journeytest.NewSite(t, journeytest.HTTP, serviceTime, time.Minute)
		outer := site.Connect(time.Second, journeytest.Gateway)
		for at := 9 * time.Second; at < 12*time.Second; at += 500 * time.Microsecond {
			outer.SendControl(at, journeytest.Client, packet.ACK)
		}
		inner := site.Connect(callTime-time.Millisecond, journeytest.Timetable)
		inner.Send(callTime, journeytest.Client, journeytest.Message{Type: "GetTrain"}, journeytest.BothTaps)
		site.Misses = func(host journeytest.Host, _ time.Duration) bool { return host == journeytest.Gateway }
		inner.Send(callTime+serviceTime, journeytest.Server, journeytest.Message{Type: "Ok"}, journeytest.BothTaps)
		inner.SendControl(callTime+serviceTime+time.Millisecond, journeytest.Server, packet.FIN|packet.ACK)
		inner.SendControl(callTime+serviceTime+2*time.Millisecond, journeytest.Client, packet.FIN|packet.ACK)
		site.Misses = nil
		answer := journeytest.DescribeAnswer(site.Explain(callTime, callTime+time.Millisecond, trace.Query{}))
		extent, span := journeytest.NewRange(0, time.Minute), journeytest.NewRange(callTime, callTime+time.Millisecond)
		node := &FileNode{site, site.NewEngine(), map[string]timeline.Range{"app-1": extent, "app-2": extent}}
		service := NewService(t.Context(), node, Options{Directory: t.TempDir()})
		result := searchAllPages(t, service, Request{Window: newWindow(span.Start, span.End), Filter: index.Filter{Kinds: "unanswered"}})
		service.Close()
		if !strings.HasPrefix(answer, "complete; GetTrain 0 (Ok") {
			t.Errorf("after %s the answer is %q, expected an answered call", serviceTime, answer)
		}
		if result.Total > 0 {
			t.Errorf("after %s the search has %d unanswered calls, expected none", serviceTime, result.Total)
		}
	}
}
