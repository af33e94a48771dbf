package search

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/journeytest"
)

func openMinuteOfSite(t *testing.T, site *journeytest.Site) *Service {
	extent := journeytest.NewRange(0, time.Minute)
	node := &FileNode{site, site.NewEngine(), map[string]timeline.Range{"app-1": extent, "app-2": extent}}
	service := NewService(t.Context(), node, Options{Directory: t.TempDir()})
	t.Cleanup(func() { service.Close() })
	return service
}

// The sequence numbers after the restart cannot prove that no reply was missed, so each failure has a confidence of 0.99.
func TestRestartedDatagramServiceIsAnIncident(t *testing.T) {
	t.Parallel()
	site := journeytest.NewSite(t, journeytest.BinaryUDP, time.Millisecond, time.Minute)
	const flowCount = 15
	for index := range flowCount {
		connection := site.Connect(0, journeytest.Timetable)
		for second := 1; second < 16; second++ {
			at, callID := time.Duration(second)*time.Second+time.Duration(index)*50*time.Millisecond, index*100+second
			if second == 1 || second == 10 {
				connection.RestartServer()
			}
			connection.Send(at, journeytest.Client, journeytest.Message{Type: "GetTrain", CallID: callID, Train: callID}, journeytest.BothTaps)
			if second != 8 && second != 9 {
				connection.Send(at+time.Millisecond, journeytest.Server, journeytest.Message{Type: "Ok", CallID: callID}, journeytest.BothTaps)
			}
		}
	}
	result, err := openMinuteOfSite(t, site).ListIncidents(t.Context(), Request{}, nil)
	testutil.NoError(t, err)
	if len(result.Incidents) != 1 || result.Incidents[0].Host != "app-2" || result.Incidents[0].FailedRequests != 2*flowCount {
		t.Errorf("the incidents are %+v, expected one of app-2 with %d failed requests", result.Incidents, 2*flowCount)
	}
}

func TestCallerThatResumesOverrulesTheDoubtOfItsCallee(t *testing.T) {
	t.Parallel()
	site := journeytest.NewSite(t, journeytest.HTTP, time.Millisecond, time.Minute)
	outer, inner := site.Connect(time.Second, journeytest.Gateway), site.Connect(time.Second, journeytest.Timetable)
	const start = 5100 * time.Millisecond
	outer.Send(start, journeytest.Client, journeytest.Message{Type: "PlanJourney"}, journeytest.BothTaps)
	inner.Send(start+journeytest.GatewayDelay, journeytest.Client, journeytest.Message{Type: "GetTrain"}, journeytest.BothTaps)
	inner.SendBytes(start+journeytest.GatewayDelay+time.Millisecond, journeytest.Server,
		[]byte("HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nTransfer-Encoding: chunked\r\n\r\n3\r\n{}\n\r\n"), journeytest.BothTaps)
	outer.Send(start+2*journeytest.GatewayDelay+time.Millisecond, journeytest.Server, journeytest.Message{Type: "Ok"}, journeytest.BothTaps)
	if findings := searchAllPages(t, openMinuteOfSite(t, site), Request{Limit: MaxLimit}).Findings; len(findings) > 0 {
		t.Errorf("the findings are %+v, expected none", findings)
	}
	if answer := site.Explain(5*time.Second, 6*time.Second, trace.Query{Failures: true}); len(answer.Traces) > 0 {
		t.Errorf("the failures are %s, expected none", journeytest.DescribeAnswer(answer))
	}
}
