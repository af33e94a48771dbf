package load

import (
	"math/rand/v2"
	"testing"
	"time"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/loop"
	"kilntrace/internal/sim/score"
)

// newHistory returns a loop of 10 s with a query every 100 ms.
func newHistory(start time.Time) *history {
	h := &history{manifest: &loop.Manifest{Period: 10 * time.Second}, start: start}
	for index := range 100 {
		h.samples = append(h.samples, &Sample{Index: index, Query: trace.Query{End: trace.Time(index) * 100e6}})
	}
	return h
}

func TestHistoryDrawsOneQueryFromEachPart(t *testing.T) {
	start := time.Unix(1000, 0)
	from, to := start.Add(25*time.Second), start.Add(625*time.Second)
	samples := newHistory(start).drawSamples(from, to, make([]time.Time, 600), rand.New(rand.NewPCG(1, 1)))
	seconds, ascendingCount := map[int64]bool{}, 0
	for index, sample := range samples {
		end := sample.getWindowEnd()
		expected := start.Add(time.Duration(100*sample.Iteration+sample.Index) * 100 * time.Millisecond)
		if !end.Equal(expected) || end.Before(from) || !end.Before(to) {
			t.Fatalf("query %d of iteration %d ends at %v", sample.Index, sample.Iteration, end)
		}
		seconds[end.Unix()] = true
		if index > 0 && end.After(samples[index-1].getWindowEnd()) {
			ascendingCount++
		}
	}
	if len(seconds) != 600 || ascendingCount < 250 || ascendingCount > 350 {
		t.Errorf("the queries cover %d of 600 seconds, and %d follow an earlier one", len(seconds), ascendingCount)
	}
}

func TestShortHistoryCountsRepeatedQueries(t *testing.T) {
	start := time.Unix(1000, 0)
	h := newHistory(start)
	samples := h.drawSamples(start, start.Add(time.Second), make([]time.Time, 50), rand.New(rand.NewPCG(1, 1)))
	if len(samples) != 50 || h.repeatedCount != 40 {
		t.Errorf("got %d queries with %d repeats, expected 50 from the 10 of one second", len(samples), h.repeatedCount)
	}
}

func TestIntervalsFollowTheWallClock(t *testing.T) {
	var samples []*Sample
	for _, second := range []int64{31, 12, 19} {
		samples = append(samples, &Sample{Due: time.Unix(second, 0), Wait: time.Duration(second) * 60 * time.Millisecond, RightCause: true})
	}
	intervals := splitIntoIntervals(samples, 10*time.Second)
	if len(intervals) != 2 || intervals[0].Start.Unix() != 10 || intervals[0].Count != 2 ||
		intervals[0].TimelyCount != 1 || intervals[1].Start.Unix() != 30 {
		t.Errorf("unexpected intervals:\n%s", formatIntervals(intervals))
	}
}

func TestAnswerMayLackOnlyAbsentHosts(t *testing.T) {
	for text, expected := range map[string]bool{
		`{"status":"complete"}`: true, `{"status":"refused"}`: false,
		`{"status":"partial","missing":[{"host":"a"}]}`:              true,
		`{"status":"partial","missing":[{"host":"a"},{"host":"b"}]}`: false,
	} {
		if answer, err := score.ParseAnswer([]byte(text)); err != nil || lacksOnly(answer, []string{"a"}) != expected {
			t.Errorf("%s: expected %t; error %v", text, expected, err)
		}
	}
}
