package infer

import (
	"cmp"
	"slices"

	"kilntrace/internal/engine/infer/delay"
)

// wait is one of the times that can lie between the start and the end of a timeout, for one of at most maxTimeoutSamples samples.
type wait struct {
	duration int64
	sample   int
}

// appendWait appends next to waits. Messages that leave together give one wait, the shortest.
func appendWait(waits []wait, next wait) []wait {
	if len(waits) > 0 {
		if last := &waits[len(waits)-1]; last.sample == next.sample && max(last.duration-next.duration, next.duration-last.duration) < timeoutTolerance/4 {
			last.duration = min(last.duration, next.duration)
			return waits
		}
	}
	return append(waits, next)
}

// findCommonWait returns the shortest of waits that a third of the samples of one of modeCount modes share, and that chance does not explain, or 0. A
// longer one replaces it if half as many more share that. countEligible returns the number of samples that can have a wait of the given duration. It sorts waits.
func findCommonWait(waits []wait, modeCount int, countEligible func(duration int64) int) delay.Ticks {
	slices.SortStableFunc(waits, func(a, b wait) int { return cmp.Compare(a.duration, b.duration) })
	findFirst := func(duration int64) int {
		index, _ := slices.BinarySearchFunc(waits, duration, func(w wait, duration int64) int { return cmp.Compare(w.duration, duration) })
		return index
	}
	var common delay.Ticks
	commonCount := 0
	for index, shortest := range waits {
		start := shortest.duration
		matchCount := countSamples(waits[index:findFirst(start+timeoutTolerance)])
		if matchCount < minTimeoutSamples || 2*matchCount <= 3*commonCount {
			continue
		}
		// The waits on both sides of the candidate give the share of the samples that match by chance. Each shorter one had that chance too.
		end, radius, eligibleCount := start+2*timeoutTolerance, min(start/2, maxNeighborRadius), max(countEligible(start), matchCount)
		neighborCount := 1 + max(index-findFirst(start-radius), findFirst(end+radius)-findFirst(end))
		chance := float64(neighborCount) / float64(eligibleCount) * float64(timeoutTolerance) / float64(radius)
		if 3*modeCount*matchCount >= eligibleCount && estimateTail(matchCount, eligibleCount, chance)*float64(start/timeoutTolerance) < maxChanceProbability {
			common, commonCount = roundTimeout(waits[index+(findFirst(end)-index)/3].duration-reactionDelay), matchCount
		}
	}
	return common
}

// countSamples returns the number of distinct samples of waits.
func countSamples(waits []wait) (count int) {
	var isCounted [maxTimeoutSamples]bool
	for _, next := range waits {
		if !isCounted[next.sample] {
			isCounted[next.sample], count = true, count+1
		}
	}
	return count
}

// estimateTail returns about the probability that at least count of total trials succeed, each with the probability chance.
func estimateTail(count, total int, chance float64) float64 {
	if float64(count) < 2*chance*float64(total) {
		return 1
	}
	probability := 2.0 // each further term is less than half of the previous one
	for index := range total {
		if index < count {
			probability = float64(probability*chance) * float64(total-index) / float64(index+1)
		} else {
			probability = float64(probability * (1 - chance))
		}
	}
	return probability
}

// findReachedWait returns the duration that count of waits reach, or 0. It sorts waits.
func findReachedWait(waits []int64, count int) delay.Ticks {
	if len(waits) < count {
		return 0
	}
	slices.Sort(waits)
	return roundTimeout(waits[len(waits)-count])
}

// roundTimeout drops the digits of duration that differ between tiles, so that those share a variant.
func roundTimeout(duration int64) delay.Ticks {
	unit, ticks := delay.Ticks(1), delay.FromNanoseconds(duration)
	for unit < ticks/timeoutResolution {
		unit *= 2
	}
	return (ticks + unit/2) / unit * unit
}

// selectEvenly returns at most limit elements of list, at equal distances.
func selectEvenly[T any](list []T, limit int) []T {
	if len(list) <= limit {
		return list
	}
	selected := make([]T, limit)
	for index := range selected {
		selected[index] = list[index*len(list)/limit]
	}
	return selected
}
