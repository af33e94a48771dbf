package incidents

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/search"
	"kilntrace/internal/search/incident"
	"kilntrace/internal/sim/journeytest"
)

const (
	serviceTime     = 80 * time.Millisecond
	requestInterval = 50 * time.Millisecond
	faultStart      = 6 * time.Second
	faultEnd        = 12 * time.Second
	siteLength      = 70 * time.Second
)

// journey is one request of desk, on new connections. Its times are relative to its start.
type journey struct {
	site  *journeytest.Site
	start time.Duration
	train int
	outer *journeytest.Connection
}

func (j *journey) sendCall(at time.Duration) *journeytest.Connection {
	inner := j.site.Connect(j.start+at-5*journeytest.Transit, journeytest.Timetable)
	inner.Send(j.start+at, journeytest.Client, journeytest.Message{Type: "GetTrain", Train: j.train}, journeytest.BothTaps)
	return inner
}

func (j *journey) sendReply(connection *journeytest.Connection, at time.Duration, replyType string) {
	connection.Send(j.start+at, journeytest.Server, journeytest.Message{Type: replyType}, journeytest.BothTaps)
}

// completeCall sends a call at the given time, and both replies after duration.
func (j *journey) completeCall(at, duration time.Duration) {
	j.sendReply(j.sendCall(at), at+duration, "Ok")
	j.sendReply(j.outer, at+duration+journeytest.GatewayDelay, "Ok")
}

// closeConnection sends the client's FIN, to which only a running server reacts.
func (j *journey) closeConnection(connection *journeytest.Connection, at time.Duration, isServerRunning bool) {
	connection.SendControl(j.start+at, journeytest.Client, packet.FIN|packet.ACK)
	if !isServerRunning {
		connection.SendControl(j.start+at+2*journeytest.Transit, journeytest.Server, packet.ACK)
		return
	}
	connection.SendControl(j.start+at+2*journeytest.Transit, journeytest.Server, packet.FIN|packet.ACK)
	connection.SendControl(j.start+at+4*journeytest.Transit, journeytest.Client, packet.ACK)
}

// abandonCall sends a call at the given time, gives it up after duration, and fails the request.
func (j *journey) abandonCall(at, duration time.Duration, isServerRunning bool) {
	j.closeConnection(j.sendCall(at), at+duration, isServerRunning)
	j.sendReply(j.outer, at+duration+journeytest.GatewayDelay, "ServerError")
}

// listSiteIncidents returns the incidents of 18 s of requests, of which handleRequest handles those from faultStart to faultEnd.
func listSiteIncidents(t *testing.T, site *journeytest.Site, handleRequest func(j *journey, position int)) []incident.Incident {
	for start := 3 * time.Second; start < 18*time.Second; start += requestInterval {
		j := &journey{site, start, int(start / requestInterval), site.Connect(start-time.Millisecond, journeytest.Gateway)}
		j.outer.Send(start, journeytest.Client, journeytest.Message{Type: "PlanJourney", Train: j.train}, journeytest.BothTaps)
		if start >= faultStart && start < faultEnd {
			handleRequest(j, int((start-faultStart)/requestInterval))
		} else {
			j.completeCall(journeytest.GatewayDelay, serviceTime)
		}
	}
	extent := journeytest.NewRange(0, siteLength)
	node := &search.FileNode{Source: site, Engine: site.NewEngine(), Extents: map[string]timeline.Range{"app-1": extent, "app-2": extent}}
	service := search.NewService(t.Context(), node, search.Options{Directory: t.TempDir()})
	defer service.Close()
	result, err := service.ListIncidents(t.Context(), search.Request{}, nil)
	testutil.NoError(t, err)
	return result.Incidents
}

func describeIncidents(incidents []incident.Incident) (lines []string) {
	for _, found := range incidents {
		lines = append(lines, fmt.Sprint(found.Host, " ", found.Kind, " ", found.FailedRequests))
	}
	return lines
}

func TestIncidentOfCallsThatTheCallerEndsOrOmits(t *testing.T) {
	const delay, early, deadline = journeytest.GatewayDelay, 20 * time.Millisecond, 300 * time.Millisecond
	for name, c := range map[string]struct {
		handleRequest func(j *journey, position int)
		expected      []string
	}{
		"a client that leaves early, and a gateway that passes that on": {func(j *journey, _ int) {
			j.closeConnection(j.sendCall(delay), early+delay, true)
			j.closeConnection(j.outer, early, true)
		}, nil},
		"a hedged call": {func(j *journey, _ int) {
			j.completeCall(delay, serviceTime)
			j.closeConnection(j.sendCall(serviceTime-early), serviceTime+delay, true)
		}, nil},
		"a deadline that the callee exceeds":     {func(j *journey, _ int) { j.abandonCall(delay, deadline, true) }, []string{"app-2 stalled 120"}},
		"an early cancellation of a hung callee": {func(j *journey, _ int) { j.abandonCall(delay, early, false) }, []string{"app-2 stalled 120"}},
		"a gateway that spends its deadline before its call": {func(j *journey, _ int) {
			j.abandonCall(deadline-early, early, true)
		}, []string{"app-1 slow"}}, // without a count, since a call after such a delay can be in no run
		"an exhausted connection pool": {func(j *journey, position int) {
			if position%40 < 2 {
				j.abandonCall(delay, 2*time.Second, false)
			} else {
				j.sendReply(j.outer, deadline, "ServerError")
			}
		}, []string{"app-2 stalled 120"}},
		"a pool of one connection, whose call has no timeout": {func(j *journey, position int) {
			if position == 0 {
				j.completeCall(delay, faultEnd-faultStart)
			} else {
				j.sendReply(j.outer, delay, "ServerError")
			}
		}, []string{"app-2 stalled 120"}},
		"a gateway that fails by itself during one of its long polls": {func(j *journey, position int) {
			if position == 0 {
				const pollInterval = 7 * time.Second
				for _, start := range []time.Duration{-time.Second / 2, pollInterval - time.Second/2} {
					j.sendReply(j.sendCall(start), start+pollInterval-requestInterval, "Ok")
				}
			}
			j.sendReply(j.outer, delay, "ServerError")
		}, []string{"app-1 failing 120"}},
		"a gateway that fails by itself for longer than one slow call": {func(j *journey, position int) {
			if position == 0 {
				j.completeCall(delay, 2*time.Second)
			} else {
				j.sendReply(j.outer, delay, "ServerError")
			}
		}, []string{"app-1 failing 119"}},
		"an open circuit breaker": {func(j *journey, position int) {
			if position < 5 {
				j.site.RefuseConnection(j.start+delay, journeytest.Timetable)
			}
			j.sendReply(j.outer, 2*delay, "ServerError")
		}, []string{"app-2 refusing 120"}},
		"a gateway that fails by itself after one timeout": {func(j *journey, position int) {
			if position == 0 {
				j.abandonCall(delay, deadline, true)
			} else {
				j.sendReply(j.outer, delay, "ServerError")
			}
		}, []string{"app-1 failing 119"}},
		"a paused server whose accept queue fills": {func(j *journey, position int) {
			if position < 8 {
				j.abandonCall(delay, deadline, false)
				return
			}
			j.site.IgnoreConnection(journeytest.Timetable, j.start+delay)
			j.sendReply(j.outer, deadline, "ServerError")
		}, []string{"app-2 stalled 120"}},
		"a host that drops every SYN": {func(j *journey, _ int) {
			j.site.IgnoreConnection(journeytest.Timetable, j.start+delay)
			j.sendReply(j.outer, deadline, "ServerError")
		}, []string{"app-2 link_interrupted 120"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site := journeytest.NewSite(t, journeytest.HTTP, serviceTime, siteLength)
			if actual := describeIncidents(listSiteIncidents(t, site, c.handleRequest)); !slices.EqualFunc(actual, c.expected, strings.HasPrefix) {
				t.Errorf("the incidents are %q, expected %q", actual, c.expected)
			}
		})
	}
}

// refuseSecondAddress adds a refused connection attempt to 198.51.100.4.
func (j *journey) refuseSecondAddress(at time.Duration) {
	const sourceOffset, destinationOffset, secondAddress = 29, 33, 4 // the last bytes of the addresses in a frame
	j.site.Alter = func(_ journeytest.Host, _ time.Duration, frame []byte) {
		for _, offset := range []int{sourceOffset, destinationOffset} {
			if frame[offset] == 3 {
				frame[offset] = secondAddress
			}
		}
	}
	j.site.RefuseConnection(j.start+at, journeytest.Timetable)
	j.site.Alter = nil
}

func TestRefusalOnOneAddressIsAnIncidentOnlyWithoutAFallback(t *testing.T) {
	for hasFallback, expected := range map[bool][]string{true: nil, false: {"app-2 refusing 120"}} {
		site := journeytest.NewEditedSite(t, journeytest.HTTP, serviceTime, siteLength, strings.NewReplacer(`"198.51.100.3"`, `"198.51.100.3", "198.51.100.4"`))
		incidents := listSiteIncidents(t, site, func(j *journey, _ int) {
			if j.refuseSecondAddress(journeytest.GatewayDelay / 2); hasFallback {
				j.completeCall(journeytest.GatewayDelay*3/2, serviceTime)
			} else {
				j.sendReply(j.outer, 2*journeytest.GatewayDelay, "ServerError")
			}
		})
		if actual := describeIncidents(incidents); !slices.Equal(actual, expected) {
			t.Errorf("with hasFallback %t the incidents are %q, expected %q", hasFallback, actual, expected)
		}
	}
}

func TestSlowCallsInTheProfileHideNoTimeout(t *testing.T) {
	const delay, deadline = journeytest.GatewayDelay, 10 * serviceTime
	for name, c := range map[string]struct {
		handleRequest func(j *journey, position int)
		expected      []string
	}{
		"a deadline": {func(j *journey, _ int) { j.abandonCall(delay, deadline, true) }, []string{"app-2 stalled 120"}},
		"a hedged call that wins": {func(j *journey, position int) {
			if position%10 > 0 {
				j.completeCall(delay, serviceTime)
				return
			}
			j.closeConnection(j.sendCall(delay), deadline+delay, true)
			j.completeCall(deadline-serviceTime, serviceTime)
		}, nil},
	} {
		site := journeytest.NewSite(t, journeytest.HTTP, serviceTime, siteLength)
		for _, rule := range site.Model.Rules {
			for step := range model.WalkSteps(rule.Steps) {
				if rule.Class == "Timetable" && step.Operation == model.Reply {
					step.Delay[model.HistogramBin(int64(time.Second))] += step.Count / 20
				}
			}
		}
		if actual := describeIncidents(listSiteIncidents(t, site, c.handleRequest)); !slices.Equal(actual, c.expected) {
			t.Errorf("%s: the incidents are %q, expected %q", name, actual, c.expected)
		}
	}
}

func TestCallsOfOtherRequestsToASecondAddressAreNoFallback(t *testing.T) {
	site := journeytest.NewEditedSite(t, journeytest.HTTP, serviceTime, siteLength, strings.NewReplacer(`"198.51.100.3"`, `"198.51.100.3", "198.51.100.4"`))
	incidents := listSiteIncidents(t, site, func(j *journey, position int) {
		if position%2 == 0 {
			j.completeCall(journeytest.GatewayDelay, serviceTime)
			return
		}
		j.refuseSecondAddress(journeytest.GatewayDelay)
		j.sendReply(j.outer, 2*journeytest.GatewayDelay, "Ok") // from a cache
	})
	if actual, expected := describeIncidents(incidents), []string{"app-2 refusing 60"}; !slices.Equal(actual, expected) {
		t.Errorf("the incidents are %q, expected %q", actual, expected)
	}
}
