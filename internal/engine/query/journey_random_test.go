package query_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/engine/trace"
	. "kilntrace/internal/sim/journeytest"
)

var journeySeedCount = flag.Int("journey-seeds", 24, "seeds of TestMissesOfOneTapChangeNoTrace")

// tapGap matches what DescribeTrace shows of a message that one tap missed.
var tapGap = regexp.MustCompile(`( unknown)? capture_loss@app-\d`)

// TestMissesOfOneTapChangeNoTrace draws the codec, the rate, the skew, slow calls and the exchanges that one of the two taps
// misses. The other tap holds each of them, so every trace must be whole.
func TestMissesOfOneTapChangeNoTrace(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*journeySeedCount) {
		random := rand.New(rand.NewPCG(seed, 22))
		codec := []Codec{HTTP, BinaryTCP, BinaryUDP}[seed%3]
		interval := []time.Duration{30 * millisecond, 200 * millisecond, second, 3 * second}[random.IntN(4)]
		skew := []time.Duration{5 * millisecond, 100 * millisecond, 600 * millisecond, 1900 * millisecond}[random.IntN(4)] * time.Duration(1-2*random.IntN(2))
		t.Run(fmt.Sprint(seed, codec, interval, skew), func(t *testing.T) {
			site := NewSite(t, codec, 2*millisecond, 150*second)
			site.Offsets[Timetable] = skew
			outer, inner := site.Connect(45*second, Gateway), site.Connect(45*second, Timetable)
			var expected []string
			for train, at := 0, 50*second; train < 20; train++ {
				journey := Journey{Time: at, ServiceTime: 2 * millisecond, Train: train, IsRefused: random.IntN(4) == 0}
				if random.IntN(10) == 0 {
					journey.ServiceTime = time.Duration(random.Int64N(int64(2 * second)))
				}
				site.Misses = nil
				if train > 0 && random.IntN(5) == 0 {
					missingHost, end := Host(1+random.IntN(2)), at+journey.ServiceTime+GatewayDelay+200*time.Microsecond
					start := [...]time.Duration{at + GatewayDelay, at + GatewayDelay + journey.ServiceTime}[random.IntN(2)]
					end = [...]time.Duration{start + 200*time.Microsecond, end}[random.IntN(2)]
					site.Misses = func(host Host, at time.Duration) bool { return host == missingHost && at >= start && at < end }
				}
				AddJourneys(outer, inner, journey)
				reply := map[bool]string{false: "Ok", true: "ServerError"}[journey.IsRefused]
				expected = append(expected, fmt.Sprintf("PlanJourney %d (GetTrain %d (%s), %s)", train, train, reply, reply))
				at += journey.ServiceTime + interval/2 + time.Duration(random.Int64N(int64(interval)))
			}
			answer := site.Explain(46*second, 140*second, trace.Query{})
			checkStatus(t, answer, "complete")
			var actual []string
			for index := range answer.Traces {
				described := tapGap.ReplaceAllString(DescribeTrace(&answer.Traces[index]), "")
				if actual = append(actual, described); !slices.Contains(expected, described) {
					t.Errorf("there is a trace %q, of confidence %v", DescribeTrace(&answer.Traces[index]), answer.Traces[index].Confidence)
				}
			}
			if len(actual) != len(expected) {
				t.Errorf("there are %d traces, expected %d", len(actual), len(expected))
			}
		})
	}
}
