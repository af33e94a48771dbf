package query_test

import (
	"testing"
	"time"

	. "kilntrace/internal/sim/journeytest"
)

// Without an earlier round trip, the captures cannot tell the latency of the alarm from skew.
func TestLatencyOfAOneWayMessageIsNoClockOffset(t *testing.T) {
	for _, test := range []struct {
		latency, skew, maxUncertainty time.Duration
		hasRoundTrip                  bool
	}{
		{200 * millisecond, 0, 220 * millisecond, true},
		{30 * millisecond, 1500 * millisecond, 50 * millisecond, true},
		{30 * millisecond, -1500 * millisecond, 50 * millisecond, true},
		{Transit, 1500 * millisecond, millisecond, true},
		{200 * millisecond, 0, 220 * millisecond, false},
	} {
		site, _, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
		site.Offsets[Timetable] = test.skew
		for index := 0; index < 8 && test.hasRoundTrip; index++ {
			arrival := inner.SendWithLatency(46*second+time.Duration(index)*500*millisecond, test.latency, Client, Message{Type: "GetTrain", CallID: index})
			inner.SendWithLatency(arrival+2*millisecond, test.latency, Server, Message{Type: "Ok", CallID: index})
		}
		inner.SendWithLatency(51*second, test.latency, Client, Message{Type: "Alarm", Train: 7})
		for _, host := range []Host{Gateway, Timetable} {
			request := selectTrain(7)
			request.Host = host.String()
			answer := explainWithDeltas(t, site, 49*second, 53*second, request)
			checkAnswer(t, answer, "complete; Alarm 7")
			clocks := answer.Traces[0].Clocks
			deviation, uncertainty := time.Duration(clocks[0].OffsetNS-clocks[1].OffsetNS)-test.skew, time.Duration(clocks[1].UncertaintyNS)
			if deviation.Abs() > uncertainty+Transit || uncertainty > test.maxUncertainty || test.hasRoundTrip && deviation.Abs() > millisecond {
				t.Errorf("with %+v the offset is wrong by %s, with an uncertainty of %s", test, deviation, uncertainty)
			}
		}
	}
}
