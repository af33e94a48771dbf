package mine

import (
	"math"
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/profile"
)

// A rank correlation shows a race if it is below -minRaceCorrelation, and raceSignificance standard errors
// below 0.
const (
	minRaceCorrelation = 0.15
	raceSignificance   = 3
)

// findRacingPairs returns the events and next actions that are parallel although their order never
// changed. If both count their delay from one fork, a longer delay of the event shortens the gap to the
// next action. In a sequence the two are independent, or rise together with load.
func (m *miner) findRacingPairs(triggers []*profile.Message, sequences [][]action) map[labelPair]bool {
	delays, gaps := map[labelPair][]int64{}, map[labelPair][]int64{}
	for position, actions := range sequences {
		previousEnd := triggers[position].ReceiveTime
		for index := 0; index+1 < len(actions); index++ {
			current, next := actions[index], actions[index+1]
			if m.steps[current.label].Operation == model.Send && current.start >= previousEnd &&
				next.label != current.label && !m.isReply(next) {
				pair := labelPair{current.label, next.label}
				delays[pair] = append(delays[pair], current.start-previousEnd)
				gaps[pair] = append(gaps[pair], next.start-current.end)
			}
			previousEnd = max(previousEnd, current.end)
		}
	}
	racing := map[labelPair]bool{}
	for pair := range delays {
		threshold := max(minRaceCorrelation, raceSignificance/math.Sqrt(float64(len(delays[pair]))))
		racing[pair] = computeRankCorrelation(delays[pair], gaps[pair]) < -threshold
	}
	return racing
}

// computeRankCorrelation returns Spearman's coefficient; ties shrink it toward 0.
func computeRankCorrelation(first, second []int64) float64 {
	sortedFirst := slices.Sorted(slices.Values(first))
	sortedSecond := slices.Sorted(slices.Values(second))
	sum := 0.0
	for index := range first {
		sum += float64(computeCenteredRank(sortedFirst, first[index]) * computeCenteredRank(sortedSecond, second[index]))
	}
	return 3 * sum / float64(len(first))
}

// computeCenteredRank returns the mean rank of value in sorted, scaled to (-1, 1).
func computeCenteredRank(sorted []int64, value int64) float64 {
	low, _ := slices.BinarySearch(sorted, value)
	high, _ := slices.BinarySearch(sorted, value+1)
	return float64(low+high)/float64(len(sorted)) - 1
}
