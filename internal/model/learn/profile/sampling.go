package profile

import (
	"cmp"
	"math"
	"regexp"
	"slices"

	"kilntrace/internal/model/wire"
)

const (
	// periodTolerance is the share of a period by which an interval may differ from a multiple of it.
	periodTolerance = 0.1
	// maxPeriodDivisor bounds the periods in the shortest interval between two sampled traces.
	maxPeriodDivisor = 8
	// minIntervalCount is the number of intervals that are not all multiples of one period by chance.
	minIntervalCount = 5
)

// samplingThreshold matches a W3C tracestate with an OpenTelemetry rejection threshold above 0, under which traces are dropped.
var samplingThreshold = regexp.MustCompile(`(^|,)\s*ot=([^,]*;)?th:0*[1-9a-f]`)

// countUnsampledTimers sets the UnsampledCount of the timers among messages.
func countUnsampledTimers(messages []*Message, warnings *warningSet) {
	type timerKey struct {
		endpoint *Endpoint
		name     string
	}
	series := map[timerKey][]*Message{}
	for _, message := range messages {
		if key := (timerKey{message.To, message.Type}); message.Kind == wire.KindTimer {
			series[key] = append(series[key], message)
		}
	}
	for key, timers := range series {
		slices.SortStableFunc(timers, func(a, b *Message) int { return cmp.Compare(a.SendTime, b.SendTime) })
		var intervals []float64
		for index, timer := range timers[1:] {
			intervals = append(intervals, float64(timer.SendTime-timers[index].SendTime))
		}
		period := findCommonPeriod(intervals)
		lacksPeriods := period > 0 && math.Round(slices.Sorted(slices.Values(intervals))[len(intervals)*3/4]/period) > 1
		for index, interval := range intervals {
			switch timer := timers[index+1]; {
			case timer.isSampled && period > 0:
				timer.UnsampledCount = int64(math.Round(interval/period)) - 1
			case timer.isSampled:
				warnings.addName("timers whose traces are sampled and show no period, so that theirs is too long", key.name)
			case lacksPeriods:
				warnings.addName("timers that lack whole periods; if their traces are sampled, their period is too long", key.name)
			}
		}
	}
}

// findCommonPeriod returns the longest period of which nine in ten intervals are multiples, or 0.
func findCommonPeriod(intervals []float64) float64 {
	sorted := slices.Sorted(slices.Values(intervals))
	for divisor := 1.0; len(sorted) >= minIntervalCount && sorted[0] > 0 && divisor <= maxPeriodDivisor; divisor++ {
		duration, periodCount, outlierCount := sorted[0], divisor, 0
		for _, interval := range sorted[1:] { // each multiple refines the period for the longer ones
			ratio := interval / (duration / periodCount)
			if math.Abs(ratio-math.Round(ratio)) > periodTolerance {
				outlierCount++
			} else {
				duration, periodCount = duration+interval, periodCount+math.Round(ratio)
			}
		}
		if 10*outlierCount <= len(sorted) {
			return duration / periodCount
		}
	}
	return 0
}
