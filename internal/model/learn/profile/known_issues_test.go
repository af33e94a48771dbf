package profile

import (
	"math/rand/v2"
	"testing"

	"kilntrace/internal/base/testutil"
)

// listCallCounts returns how many of 100 activations have each number of calls. Each has two spans to the store that share their round trip.
func listCallCounts(t *testing.T, attributes string) map[int]int {
	random := rand.New(rand.NewPCG(1, 2))
	var traces []string
	for trace := 1; trace <= 100; trace++ {
		roundTrip, suffix := drawDelay(random, 2000), " server.address=store db.statement=get "+attributes
		traces = append(traces, formatZipkinSpans(trace, gatewaySpan,
			"2 1 gateway client get "+formatTimes(1010, 1010+roundTrip, 1)+suffix,
			"3 1 gateway client get "+formatTimes(1050, 1050+roundTrip+drawDelay(random, 30), 1)+suffix))
	}
	counts := map[int]int{}
	for _, message := range loadLibrarySpans(t, traces...).Messages {
		if message.Parent == nil {
			counts[len(message.Children)-1]++
		}
	}
	return counts
}

// The spans of a pipeline and of parallel calls with correlated durations are equal, so each situation is learned as the other.
func TestPipelinesAndParallelCallsAreToldApart(t *testing.T) {
	for name, test := range map[string]struct {
		attributes string
		callCount  int
	}{
		"an SQL batch without a span of its own":    {"db.system=postgresql", 1},
		"parallel Redis calls of an unnamed client": {"db.system=redis", 2},
	} {
		t.Run(name, func(t *testing.T) {
			counts := listCallCounts(t, test.attributes)
			testutil.ExpectFailure(t, "span-details", func(t testing.TB) {
				if counts[test.callCount] != 100 {
					t.Errorf("the activations by their number of calls are %v, expected %d calls in each", counts, test.callCount)
				}
			})
		})
	}
}
