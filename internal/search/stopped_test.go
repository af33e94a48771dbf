package search

import (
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

// interruption describes a call with a period of 100 ms. From 10 s on, every tap misses it for lossLength, and it is then not
// sent for stopLength.
type interruption struct {
	codec                  journeytest.Codec
	lossLength, stopLength time.Duration
	burstCount             int  // of the calls with which the sender resumes at once, and which every tap misses
	alternates             bool // between two connections
	isShared               bool // its connection has an event in each period, which is lost with it
	isBlackout             bool // the taps miss every other packet too
}

func (i interruption) searchStops(t *testing.T) *Result {
	const period, lossStart = 100 * time.Millisecond, 10 * time.Second
	site := journeytest.NewSite(t, i.codec, time.Millisecond, 2*time.Minute)
	site.Filter = func(_ journeytest.Host, frame packet.Frame) bool {
		return !i.isBlackout || !journeytest.NewRange(lossStart, lossStart+i.lossLength).Contains(frame.Time)
	}
	for position := range site.Model.Rules {
		if rule := &site.Model.Rules[position]; rule.Trigger == "PlanJourney" {
			rule.Period = model.Histogram{model.HistogramBin(int64(period)): 8}
		}
	}
	noTaps := [4]journeytest.Taps{journeytest.NoTap, journeytest.NoTap, journeytest.NoTap, journeytest.NoTap}
	outer := site.Connect(time.Second, journeytest.Gateway)
	inner := []*journeytest.Connection{site.Connect(time.Second, journeytest.Timetable)}
	if i.alternates {
		inner = append(inner, site.Connect(time.Second, journeytest.Timetable))
	}
	for at := 2 * time.Second; at < 30*time.Second+i.lossLength; at += period {
		journey, connection := journeytest.Journey{Time: at, ServiceTime: time.Millisecond}, inner[int(at/period)%len(inner)]
		if lossEnd := lossStart + i.lossLength; lossStart <= at && at < lossEnd {
			journey.Taps = noTaps
		} else if lossEnd <= at && at < lossEnd+i.stopLength {
			continue
		} else if at == lossEnd+i.stopLength {
			for remaining := time.Duration(i.burstCount); remaining > 0; remaining-- {
				journeytest.AddJourneys(outer, connection, journeytest.Journey{Time: at - remaining*3*time.Millisecond, ServiceTime: time.Millisecond, Taps: noTaps})
			}
		}
		journeytest.AddJourneys(outer, connection, journey)
		if i.isShared {
			connection.Send(at+period/2, journeytest.Client, journeytest.Message{Type: "Alarm"}, journey.Taps[0])
		}
	}
	extent, span := journeytest.NewRange(0, 2*time.Minute), journeytest.NewRange(5*time.Second, 15*time.Second)
	node := &FileNode{site, site.NewEngine(), map[string]timeline.Range{"app-1": extent, "app-2": extent}}
	service := NewService(t.Context(), node, Options{Directory: t.TempDir()})
	defer service.Close()
	return searchAllPages(t, service, Request{Window: newWindow(span.Start, span.End), Filter: index.Filter{Kinds: "stopped", Type: "GetTrain"}})
}

// checkStop requires a result that describes as expected: "none", "possible" or "certain". Only a blackout makes it partial.
func checkStop(t testing.TB, result *Result, test interruption, expected string) {
	actual := "none"
	if result.Total > 0 {
		actual = map[bool]string{true: "possible", false: "certain"}[result.Findings[0].Possible]
	}
	if actual != expected || result.Total > 1 || (result.Status == trace.Partial) != test.isBlackout {
		t.Errorf("%+v gives a %s search with %d stops (%s), expected %s", test, result.Status, result.Total, actual, expected)
	}
}

func TestPeriodicMessagesThatEveryTapMissedAreNoStop(t *testing.T) {
	t.Parallel()
	const short, long = 1200 * time.Millisecond, 12 * time.Second
	for _, codec := range []journeytest.Codec{journeytest.HTTP, journeytest.BinaryTCP, journeytest.BinaryUDP} {
		tests := map[interruption]string{
			{lossLength: 100 * time.Millisecond, stopLength: 2 * time.Second}: "certain",
			{lossLength: short, stopLength: 2 * time.Second}:                  "certain",
			{stopLength: long}:                                                 "certain",
			{lossLength: short}:                                                "none",
			{lossLength: 8 * time.Second}:                                      "none",
			{lossLength: long}:                                                 "none",
			{lossLength: time.Minute, isBlackout: true}:                        "none",
			{lossLength: short, alternates: true}:                              "none",
			{stopLength: short, alternates: true}:                              "certain",
			{lossLength: short, stopLength: 2 * time.Second, alternates: true}: "certain",
		}
		if codec != journeytest.HTTP {
			tests[interruption{lossLength: short, isShared: true}] = "possible"
			tests[interruption{stopLength: short, isShared: true}] = "certain"
			tests[interruption{stopLength: time.Minute}] = "certain"
		}
		for test, expected := range tests {
			test.codec = codec
			checkStop(t, test.searchStops(t), test, expected)
		}
	}
	test := interruption{codec: journeytest.BinaryTCP, lossLength: time.Minute}
	result := test.searchStops(t)
	testutil.ExpectFailure(t, "lost-heartbeats", func(t testing.TB) { checkStop(t, result, test, "none") })
}

func TestLostBurstOfAResumingSenderHidesNoStop(t *testing.T) {
	t.Parallel()
	for burstCount, expected := range map[int]string{45: "certain", 100: "possible"} {
		test := interruption{codec: journeytest.BinaryTCP, stopLength: 6 * time.Second, burstCount: burstCount}
		checkStop(t, test.searchStops(t), test, expected)
	}
}
