package query_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"kilntrace/internal/engine/trace"
	. "kilntrace/internal/sim/journeytest"
)

// The idle connections of a pool send a probe each second, and most tiles have no other packet. The tap of Gateway misses some messages.
func TestKeepAliveProbesChangeNoAnswerUnderSkew(t *testing.T) {
	type probeKind struct {
		size       int
		answerTaps Taps
	}
	explainJourneys := func(t *testing.T, skew time.Duration, meanPause time.Duration, probe *probeKind) string {
		site := NewSite(t, HTTP, 2*millisecond, 100*second)
		site.Offsets[Timetable] = skew
		outer, inner := site.Connect(45*second, Gateway), site.Connect(45*second, Timetable)
		for index := range 8 {
			idle := site.Connect(45*second, Timetable)
			for at := 46*second + time.Duration(index)*130*millisecond; probe != nil && at < 90*second; at += second {
				idle.SendKeepAlive(at, probe.size, probe.answerTaps)
			}
		}
		random, at := rand.New(rand.NewPCG(1, 2)), 50*second
		for train := 1; at < 80*second; train++ {
			at += 10*millisecond + time.Duration(random.ExpFloat64()*float64(meanPause))
			journey := Journey{Time: at, ServiceTime: 2 * millisecond, Train: train}
			journey.Taps = [...][4]Taps{{}, {2: SenderTap}, {}, {1: ReceiverTap, 2: SenderTap}}[train%4]
			AddJourneys(outer, inner, journey)
		}
		return DescribeAnswer(site.Explain(49*second, 88*second, trace.Query{Host: Gateway.String()}))
	}
	for _, skew := range []time.Duration{750 * millisecond, -second, 1200 * millisecond, -1900 * millisecond} {
		for _, meanPause := range []time.Duration{600 * millisecond, 2500 * millisecond} {
			expected := explainJourneys(t, skew, meanPause, nil)
			for _, probe := range []probeKind{{0, BothTaps}, {1, BothTaps}, {0, NoTap}} {
				t.Run(fmt.Sprint(skew, meanPause, probe), func(t *testing.T) {
					if actual := explainJourneys(t, skew, meanPause, &probe); actual != expected {
						t.Errorf("the answer is %q, expected %q as without probes", actual, expected)
					}
				})
			}
		}
	}
}
