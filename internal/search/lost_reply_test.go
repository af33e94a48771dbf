package search

import (
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/search/index"
	"kilntrace/internal/sim/journeytest"
)

// A call without a timeout stalls, the taps miss the reply to another, and the caller closes its socket before the late reply.
func TestSearchAwaitsACallWhoseLostReplyIsUndecided(t *testing.T) {
	t.Parallel()
	const callTime, closeTime = 10 * time.Second, 14800 * time.Millisecond
	site := journeytest.NewSite(t, journeytest.BinaryTCP, time.Millisecond, time.Minute)
	outer := site.Connect(time.Second, journeytest.Gateway)
	for id, at := 0, 5*time.Second; at < closeTime; id, at = id+1, at+50*time.Millisecond {
		outer.Send(at, journeytest.Client, journeytest.Message{Type: "PlanJourney", CallID: id}, journeytest.BothTaps)
		taps := journeytest.BothTaps
		if at == callTime+time.Second {
			taps = journeytest.NoTap
		}
		if at != callTime {
			outer.Send(at+time.Millisecond, journeytest.Server, journeytest.Message{Type: "ServerError", CallID: id}, taps)
		}
	}
	outer.SendControl(closeTime, journeytest.Client, packet.FIN|packet.ACK)
	outer.Transmit(closeTime+50*time.Millisecond, journeytest.Server, journeytest.Message{Type: "Ok", CallID: 100}, journeytest.BothTaps)
	outer.SendControl(closeTime+51*time.Millisecond, journeytest.Client, packet.RST)
	searchCall := func() *Result {
		extent, span := journeytest.NewRange(0, time.Minute), journeytest.NewRange(callTime, callTime+10*time.Millisecond)
		node := &FileNode{site, site.NewEngine(), map[string]timeline.Range{"app-1": extent, "app-2": extent}}
		service := NewService(t.Context(), node, Options{Directory: t.TempDir()})
		defer service.Close()
		return searchAllPages(t, service, Request{Window: newWindow(span.Start, span.End), Filter: index.Filter{Kinds: "timeout"}})
	}
	if whole := searchCall(); whole.Status != trace.Complete || whole.Total != 1 {
		t.Fatalf("the whole captures give a %s search with %d findings, expected a complete one with 1", whole.Status, whole.Total)
	}
	site.RemoveRange(journeytest.Gateway, closeTime-300*time.Millisecond, time.Minute, timeline.NotFlushed)
	if live := searchCall(); live.Status == trace.Complete {
		t.Errorf("before the close, the search is complete with %d findings, expected a partial one", live.Total)
	}
}
