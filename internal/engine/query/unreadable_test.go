package query_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	. "kilntrace/internal/sim/journeytest"
)

func TestWrappedSequenceNumbersBesideMissingRangesAreSeparateMessages(t *testing.T) {
	traceCounts := map[string]int{}
	for _, reason := range []timeline.Reason{timeline.NotFlushed, timeline.Expired, timeline.NotCaptured} {
		for _, trainCount := range []int{1, 1000} { // with 1, the messages are equal but for their times
			site, _, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
			for index := range 1500 {
				inner.Send(50*second+time.Duration(index)*4*millisecond, Client, Message{Type: "Alarm", Train: index % trainCount}, BothTaps)
			}
			site.RemoveRange(Gateway, 53*second, 100*second, reason)
			site.RemoveRange(Timetable, 0, 52500*millisecond, reason)
			answer := site.Explain(50*second, 57*second, failures)
			checkStatus(t, answer, "partial "+string(reason))
			traceCounts[fmt.Sprintf("%d trains beside %s time", trainCount, reason)] = len(answer.Traces)
		}
	}
	for name, traceCount := range traceCounts {
		if traceCount != 1500 {
			t.Errorf("%d traces of %s, expected 1500", traceCount, name)
		}
	}
}

// The taps overlap for 0.5 s on the true clock. Equal messages need a skew below half of the 1,024 ms of a wrap.
func TestSkewedDatagramsBesideMissingRangesJoinOnlyTheirOwnCopies(t *testing.T) {
	t.Parallel()
	for _, reason := range []timeline.Reason{timeline.NotFlushed, timeline.NotCaptured} {
		for trainCount, skews := range map[int][]time.Duration{
			1:    {100 * millisecond, 400 * millisecond, -400 * millisecond},
			1500: {400 * millisecond, 900 * millisecond, -900 * millisecond, 1900 * millisecond},
		} {
			for _, skew := range skews {
				site, _, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
				site.Offsets[Timetable] = skew
				for index := range 1500 {
					inner.Send(50*second+time.Duration(index)*4*millisecond, Client, Message{Type: "Alarm", Train: index % trainCount}, BothTaps)
				}
				site.RemoveRange(Gateway, 53*second, 100*second, reason)
				site.RemoveRange(Timetable, 0, 52500*millisecond+skew, reason)
				answer, joinedCount := site.Explain(48*second, 59*second, failures), 0
				for _, found := range answer.Traces {
					joinedCount += len(found.Steps[0].Evidence) - 1
				}
				if len(answer.Traces) != 1500 || joinedCount != 125 {
					t.Errorf("%d trains, skew %s, %s: %d traces of which %d have both ends, expected 1500 and 125",
						trainCount, skew, reason, len(answer.Traces), joinedCount)
				}
			}
		}
	}
}

func TestQueryOfASilentComponentNamesItsExpiredWitness(t *testing.T) {
	site := NewEditedSite(t, HTTP, 2*millisecond, 100*second, strings.NewReplacer(
		"hosts:\n", "hosts:\n  - {name: app-3, addresses: [198.51.100.4]}\n  - {name: remote, addresses: [198.51.100.5], captured: false}\n",
		"components:\n", "components:\n  - {id: 4, name: archive, class: Archive, host: app-3, peers: []}\n"+
			"  - {id: 5, name: viewer, class: Viewer, host: remote, peers: [archive]}\n"))
	site.RemoveRange(Gateway, 0, 100*second, timeline.Expired)
	checkStatus(t, site.Explain(62*second, 63*second, trace.Query{Component: "archive", Failures: true}), "partial expired")
}
