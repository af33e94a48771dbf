package search

import (
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/journeytest"
)

func TestTimeoutBeforeACutResponseIsOneCause(t *testing.T) {
	checkTimeoutWithinBody(t, func(inner *journeytest.Connection) {
		inner.SendControl(6600*time.Millisecond, journeytest.Server, packet.FIN|packet.ACK)
	})
}

func TestTimeoutBeforeTheEndOfAResponseIsOneCause(t *testing.T) {
	checkTimeoutWithinBody(t, func(inner *journeytest.Connection) {
		inner.SendBytes(6600*time.Millisecond, journeytest.Server, []byte("cdefghi"), journeytest.BothTaps)
	})
}

func checkTimeoutWithinBody(t *testing.T, endResponse func(inner *journeytest.Connection)) {
	t.Parallel()
	checkSiteTimeoutWithinBody(t, newDeadlineSite(t, time.Second, time.Second), endResponse)
	checkSiteTimeoutWithinBody(t, journeytest.NewSite(t, journeytest.HTTP, 2*time.Millisecond, time.Minute), endResponse) // no modeled timeout
}

func checkSiteTimeoutWithinBody(t *testing.T, site *journeytest.Site, endResponse func(inner *journeytest.Connection)) {
	outer, inner := site.Connect(time.Second, journeytest.Gateway), site.Connect(time.Second, journeytest.Timetable)
	outer.Send(5*time.Second, journeytest.Client, journeytest.Message{Type: "PlanJourney"}, journeytest.BothTaps)
	inner.Send(5*time.Second+journeytest.GatewayDelay, journeytest.Client, journeytest.Message{Type: "GetTrain"}, journeytest.BothTaps)
	inner.SendBytes(5003*time.Millisecond, journeytest.Server, []byte("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nab"), journeytest.BothTaps)
	outer.Send(6*time.Second, journeytest.Server, journeytest.Message{Type: "ServerError"}, journeytest.BothTaps)
	endResponse(inner)
	extent := journeytest.NewRange(0, time.Minute)
	node := &FileNode{site, site.NewEngine(), map[string]timeline.Range{"app-1": extent, "app-2": extent}}
	service := NewService(t.Context(), node, Options{Directory: t.TempDir()})
	defer service.Close()
	findings := searchAllPages(t, service, Request{Limit: MaxLimit}).Findings
	if len(findings) != 2 || findings[0].Cause.Outcome != "timeout" || findings[1].Cause.Outcome != "timeout" {
		t.Errorf("the findings are %+v, expected two that the timeout causes", findings)
	}
}
