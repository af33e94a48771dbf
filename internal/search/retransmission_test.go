package search

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/journeytest"
)

func TestRetransmittedFailureIsOneFinding(t *testing.T) {
	for _, delays := range [][]time.Duration{{0, 200, 600, 1400, 3000}, {0, 200, 600, 1400, 3000, 6200, 12600}} {
		site := journeytest.NewSite(t, journeytest.BinaryTCP, 2*time.Millisecond, 100*time.Second)
		outer, inner := site.Connect(45*time.Second, journeytest.Gateway), site.Connect(45*time.Second, journeytest.Timetable)
		at, failure := 58*time.Second, journeytest.Message{Type: "ServerError"}
		outer.Send(at-2500*time.Microsecond, journeytest.Client, journeytest.Message{Type: "PlanJourney"}, journeytest.BothTaps)
		inner.Send(at-2*time.Millisecond, journeytest.Client, journeytest.Message{Type: "GetTrain"}, journeytest.BothTaps)
		for _, delay := range delays[:len(delays)-1] {
			inner.Transmit(at+delay*time.Millisecond, journeytest.Server, failure, journeytest.SenderTap)
		}
		at += delays[len(delays)-1] * time.Millisecond
		inner.Send(at, journeytest.Server, failure, journeytest.BothTaps)
		outer.Send(at+journeytest.GatewayDelay, journeytest.Server, failure, journeytest.BothTaps)

		window := journeytest.NewRange(50*time.Second, 80*time.Second)
		extent := journeytest.NewRange(0, 100*time.Second)
		node := &FileNode{site, site.NewEngine(), map[string]timeline.Range{"app-1": extent, "app-2": extent}}
		service := NewService(t.Context(), node, Options{Directory: t.TempDir()})
		t.Cleanup(service.Close)
		result := searchAllPages(t, service, Request{Window: newWindow(window.Start, window.End), Limit: MaxLimit})
		var senders []string
		for _, finding := range result.Findings {
			senders = append(senders, finding.From)
		}
		if result.Status != trace.Complete || !slices.Equal(senders, []string{"timetable", "gateway"}) || len(result.Causes) != 1 {
			t.Errorf("the search is %s, with findings from %v and the causes %+v; expected one from each sender, and one cause",
				result.Status, senders, result.Causes)
		}
	}
}
