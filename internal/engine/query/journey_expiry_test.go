package query_test

import (
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	. "kilntrace/internal/sim/journeytest"
)

func TestExpiredTimeBeyondTheNearestCommonPacketIsNotNamed(t *testing.T) {
	site := NewSite(t, HTTP, 2*millisecond, 700*second)
	site.Misses = func(host Host, at time.Duration) bool { return host == Timetable && at > 599*second }
	AddJourneys(site.Connect(449*second, Gateway), site.Connect(449*second, Timetable),
		Journey{Time: 450 * second, ServiceTime: 2 * millisecond}, Journey{Time: 600020 * millisecond, ServiceTime: 2 * millisecond, Train: 1})
	for _, host := range []Host{Gateway, Timetable} {
		site.RemoveRange(host, 0, 420*second, timeline.Expired)
	}
	checkAnswer(t, site.Explain(600*second, 601*second, trace.Query{}),
		"complete; PlanJourney 1 (GetTrain 1 capture_loss@app-2 (Ok capture_loss@app-2), Ok)")
}
