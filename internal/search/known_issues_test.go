package search

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/search/incident"
	"kilntrace/internal/sim/journeytest"
)

// listCallIncidents calls the timetable at each interval from 1 s to 59 s. sendReply answers a call.
func listCallIncidents(t *testing.T, codec journeytest.Codec, interval time.Duration, request Request,
	sendReply func(connection *journeytest.Connection, at time.Duration, callID int),
) []incident.Incident {
	site := journeytest.NewSite(t, codec, time.Millisecond, time.Minute)
	connection := site.Connect(0, journeytest.Timetable)
	for callID, at := 0, time.Second; at < 59*time.Second; callID, at = callID+1, at+interval {
		connection.Send(at, journeytest.Client, journeytest.Message{Type: "GetTrain", CallID: callID, Train: callID}, journeytest.BothTaps)
		sendReply(connection, at+time.Millisecond, callID)
	}
	result, err := openMinuteOfSite(t, site).ListIncidents(t.Context(), request, nil)
	testutil.NoError(t, err)
	return result.Incidents
}

func TestSenderOfLostDatagramRepliesIsNotSlow(t *testing.T) {
	t.Parallel()
	site := journeytest.NewSite(t, journeytest.BinaryUDP, time.Millisecond, time.Minute)
	outer, inner := site.Connect(0, journeytest.Gateway), site.Connect(0, journeytest.Timetable)
	for callID, at := 0, time.Second; at < 59*time.Second; callID, at = callID+1, at+200*time.Millisecond {
		if at < 8*time.Second || at > 14*time.Second {
			journeytest.AddJourneys(outer, inner, journeytest.Journey{Time: at, ServiceTime: time.Millisecond, Train: callID})
			continue
		}
		outer.Send(at, journeytest.Client, journeytest.Message{Type: "PlanJourney", CallID: callID, Train: callID}, journeytest.BothTaps)
		inner.Send(at+journeytest.GatewayDelay, journeytest.Client, journeytest.Message{Type: "GetTrain", CallID: callID, Train: callID}, journeytest.BothTaps)
		inner.Send(at+journeytest.GatewayDelay+time.Millisecond, journeytest.Server, journeytest.Message{Type: "Ok", CallID: callID}, journeytest.SenderTap)
		outer.Send(at+150*time.Millisecond, journeytest.Server, journeytest.Message{Type: "ServerError", CallID: callID}, journeytest.BothTaps)
	}
	result, err := openMinuteOfSite(t, site).ListIncidents(t.Context(), Request{}, nil)
	testutil.NoError(t, err)
	for _, found := range result.Incidents {
		if found.Kind == "slow" {
			t.Errorf("%s is slow, although the timetable sent every reply within 1 ms", found.Host)
		}
	}
}

func TestRarelyCalledComponentThatFailsEveryCallIsAnIncident(t *testing.T) {
	t.Parallel()
	listIncidents := func(interval time.Duration) []incident.Incident {
		return listCallIncidents(t, journeytest.BinaryTCP, interval, Request{}, func(connection *journeytest.Connection, at time.Duration, callID int) {
			reply := journeytest.Message{Type: "Ok", CallID: callID}
			if at > 30*time.Second {
				reply.Type = "ServerError"
			}
			connection.Send(at, journeytest.Server, reply, journeytest.BothTaps)
		})
	}
	checkIncidents := func(t testing.TB, incidents []incident.Incident) {
		if len(incidents) != 1 {
			t.Errorf("the incidents are %+v, expected one of the timetable", incidents)
		}
	}
	checkIncidents(t, listIncidents(100*time.Millisecond))
	checkIncidents(t, listIncidents(1500*time.Millisecond))
}

func TestSparseRefusalsWithoutAnEarlierSuccessAreNoIncident(t *testing.T) {
	t.Parallel()
	for interval, expected := range map[time.Duration]int{1500 * time.Millisecond: 0, 100 * time.Millisecond: 1} {
		incidents := listCallIncidents(t, journeytest.BinaryTCP, interval, Request{}, func(connection *journeytest.Connection, at time.Duration, callID int) {
			connection.Send(at, journeytest.Server, journeytest.Message{Type: "ServerError", CallID: callID}, journeytest.BothTaps)
		})
		if len(incidents) != expected {
			t.Errorf("a refusal every %v gives the incidents %+v, expected %d", interval, incidents, expected)
		}
	}
}

func TestShortFaultHasEndedOneSecondAfterItsLastFailure(t *testing.T) {
	t.Parallel()
	const faultStart, faultEnd = 8 * time.Second, 10 * time.Second
	listIncidents := func(windowEnd time.Duration) []incident.Incident {
		span := journeytest.NewRange(0, windowEnd)
		incidents := listCallIncidents(t, journeytest.BinaryUDP, 20*time.Millisecond, Request{Window: newWindow(span.Start, span.End)},
			func(connection *journeytest.Connection, at time.Duration, callID int) {
				if at < faultStart || at > faultEnd {
					connection.Send(at, journeytest.Server, journeytest.Message{Type: "Ok", CallID: callID}, journeytest.BothTaps)
				}
			})
		if len(incidents) != 1 {
			t.Fatalf("the incidents until %v are %+v, expected one", windowEnd, incidents)
		}
		return incidents
	}
	checkEnd := func(t testing.TB, incidents []incident.Incident) {
		if incidents[0].End == nil {
			t.Error("the incident is still open")
		}
	}
	checkEnd(t, listIncidents(faultEnd+10*time.Second))
	checkEnd(t, listIncidents(faultEnd+time.Second))
}

// The timetable has moved to the gateway's host, and is called there.
func TestPeriodicCallThatHasBecomeHiddenIsNoStop(t *testing.T) {
	t.Parallel()
	result := searchLocalFailover(t, 10700*time.Millisecond, journeytest.Gateway, "host: app-2,", "host: app-2, standby_hosts: [app-1],")
	testutil.ExpectFailure(t, "local-failover", func(t testing.TB) {
		if len(result.Findings) > 0 {
			t.Errorf("%d calls have stopped, expected none", len(result.Findings))
		}
	})
}
