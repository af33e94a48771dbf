package query_test

import (
	"bytes"
	"errors"
	"math"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/sim/journeytest"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

// The copy of a message lies one skew later. A search on both sides of each hop would read three skews beyond the window.
func TestQueryUnderSkewAwaitsOnlyOneSkew(t *testing.T) {
	t.Parallel()
	const skew, usualReach, queryCount = 1900 * millisecond, 1500 * millisecond, 16
	w := workloadtest.Simulate(t, scenario.Options{HostCount: 6, HostRate: 600, Duration: 20 * time.Second, Seed: 110001, ProfileMessages: 5000})
	source := workloadtest.ShiftClocks(w.Captures, w.Captures.Hosts()[:3], int64(skew))
	engine, awaitingCount := w.NewEngine(t, source, query.Options{}), 0
	for index := range int64(queryCount) {
		start := getSpan(t, w).Start + 9e9 + index*timeline.TileLength
		request := trace.Query{Start: trace.Time(start), End: trace.Time(start + 1e7), Host: w.Captures.Hosts()[index%6]}
		// The engine that has answered earlier queries searches in another order than a new one.
		expected := workloadtest.Explain(t, w.NewEngine(t, source, query.Options{}), request).AppendJSON(nil)
		var pending []query.PendingRange
		for host := range w.Model.Deployment.Hosts {
			pending = append(pending, query.PendingRange{Host: deployment.HostIndex(host), AwaitEnd: math.MaxInt64,
				Range: timeline.Range{Start: start + int64(skew+usualReach), End: math.MaxInt64}})
		}
		answer, err := executeQuery(t, engine.NewSession(query.SessionOptions{Pending: pending}), request)
		if _, isPending := errors.AsType[*query.PendingError](err); isPending {
			awaitingCount++
			answer, err = executeQuery(t, engine.NewSession(query.SessionOptions{}), request)
		}
		testutil.NoError(t, err)
		if actual := answer.AppendJSON(nil); answer.Status != trace.Complete || !bytes.Equal(actual, expected) {
			t.Errorf("the answer to %+v is %.400s\nexpected the complete %.400s", request, actual, expected)
		}
	}
	if awaitingCount > queryCount/4 {
		t.Errorf("%d of %d queries await time over %v after their window, expected at most a quarter", awaitingCount, queryCount, skew+usualReach)
	}
	if !engine.IsSkewed(0, getSpan(t, w).End) || engine.IsSkewed(0, getSpan(t, w).End+int64(time.Hour)) {
		t.Error("host 0 must count as skewed near the queries, and only there")
	}
}

// The join of the tile at the peer's time precedes all traffic, and so knows no clock.
func TestDatagramMissedInTheFirstTrafficUnderSkewIsRecoveredOnce(t *testing.T) {
	site, _, inner := newJourneySite(t, journeytest.BinaryUDP, 2*millisecond)
	site.Offsets[journeytest.Timetable] = -573 * millisecond
	alarm := journeytest.Message{Type: "Alarm"}
	inner.Send(53138*millisecond, journeytest.Client, alarm, journeytest.BothTaps)
	inner.Send(53219*millisecond, journeytest.Server, alarm, journeytest.BothTaps)
	inner.Send(53269*millisecond, journeytest.Client, alarm, journeytest.BothTaps)
	inner.Send(53381*millisecond, journeytest.Server, alarm, journeytest.SenderTap)
	session, eventCount := site.NewEngine().NewSession(query.SessionOptions{}), 0
	host, _ := site.Model.Deployment.FindHost(journeytest.Gateway.String())
	for offset := 52 * second; offset < 55*second; offset += time.Duration(timeline.TileLength) {
		observation, err := session.ReadObservation(t.Context(), host, timeline.TileAt(journeytest.StartTime+int64(offset)))
		testutil.NoError(t, err)
		eventCount += len(observation.Events)
	}
	if eventCount != 4 {
		t.Errorf("the host has %d events of 4 datagrams", eventCount)
	}
}

// The sender restarts after about the skew, so a repetition lies at the time of the first datagram at the other tap.
func TestJoinOfARepeatedDatagramUnderSkewIgnoresEarlierQueries(t *testing.T) {
	const firstTime, restartDelay = 55050 * millisecond, 1250 * millisecond
	site, _, inner := newJourneySite(t, journeytest.BinaryUDP, 2*millisecond)
	site.Offsets[journeytest.Timetable] = -1200 * millisecond
	for index := range 200 {
		sendAlarms(inner, 46*second+time.Duration(index)*100*millisecond, journeytest.BothTaps, 1000+index)
	}
	restarted := site.Connect(45*second, journeytest.Timetable)
	sendAlarms(restarted.WithSequence(1), firstTime, journeytest.BothTaps, 7, 8, 9)
	sendAlarms(restarted.WithSequence(1), firstTime+restartDelay, journeytest.BothTaps, 7, 8, 9)
	engine := site.NewEngine()
	explainInstant := func(offset time.Duration) []byte {
		start := trace.Time(journeytest.StartTime + int64(offset))
		answer, err := engine.Explain(t.Context(), trace.Query{Start: start, End: start + trace.Time(millisecond), Host: journeytest.Gateway.String()})
		testutil.NoError(t, err)
		if len(answer.Traces) == 0 {
			t.Fatalf("the answer about %v has no trace", offset)
		}
		return answer.AppendJSON(nil)
	}
	expected := explainInstant(firstTime)
	explainInstant(49 * second)
	if actual := explainInstant(firstTime); !bytes.Equal(actual, expected) {
		t.Errorf("after another query, the answer is %s\nexpected %s", actual, expected)
	}
}

// checkPeriodicDatagrams sends equal alarms with equal sequence numbers in each period, and requires that a complete answer has both taps.
func checkPeriodicDatagrams(t testing.TB, period, skew time.Duration) {
	const firstTime, periodCount = 55050 * millisecond, 5
	site, _, inner := newJourneySite(t, journeytest.BinaryUDP, 2*millisecond)
	site.Offsets[journeytest.Timetable] = skew
	for index := range time.Duration(periodCount) {
		sendAlarms(inner.WithSequence(1), firstTime+index*period, journeytest.BothTaps, 7, 8, 9)
	}
	for index := range time.Duration(periodCount) {
		start := firstTime + index*period
		answer := site.Explain(start, start+millisecond, trace.Query{Host: journeytest.Gateway.String()})
		if answer.Status == trace.Complete && (len(answer.Traces) != 1 || len(answer.Traces[0].Steps[0].Evidence) != 2) {
			t.Errorf("period %v, skew %v: the complete answer about %v lacks a tap: %s", period, skew, start, journeytest.DescribeAnswer(answer))
		}
	}
}

func TestPeriodicDatagramsUnderSkewKeepBothEnds(t *testing.T) {
	for _, period := range []time.Duration{1200 * millisecond, 1900 * millisecond, 2200 * millisecond, 2500 * millisecond} {
		for _, skew := range []time.Duration{-1100 * millisecond, -500 * millisecond, 500 * millisecond} {
			checkPeriodicDatagrams(t, period, skew)
		}
	}
	// From half the period on, a repetition is nearer than the copy.
	testutil.ExpectFailure(t, "5.5", func(t testing.TB) { checkPeriodicDatagrams(t, 2200*millisecond, 1700*millisecond) })
}
