package incident

import (
	"cmp"
	"slices"

	"kilntrace/internal/search/index"
)

const (
	// unusualFactor is the least multiple of the usual odds of a refusal that is an incident.
	unusualFactor = 10
	// minPeerCount is the least number of other components of a class whose refusals show what is usual for it.
	minPeerCount = 3
	// unseenRefusalCount bounds, at 95%, the mean number of refusals in a sample that has none.
	unseenRefusalCount = 3
)

func countNonRefusals(work index.Work) int64 {
	return max(0, work.ReplyCount+work.IndirectCount-work.RefusalCount)
}

// computeOdds returns the refusals of work, and extraCount more, for each success.
func computeOdds(work index.Work, extraCount int64) float64 {
	return float64(work.RefusalCount+extraCount) / float64(max(1, countNonRefusals(work)))
}

// computeToleratedRefusals returns the number of refusals that are ordinary beside the work of one interval. Fewer than minRequestCount
// are ordinary unless they outnumber the successes. So are those near the profile's share, whatever other traffic the window has.
func (s *suspect) computeToleratedRefusals(work index.Work, usualOdds float64) float64 {
	successCount := float64(countNonRefusals(work))
	return max(unusualFactor*usualOdds*successCount, min(successCount, minRequestCount-1),
		profileFactor*s.profiledOdds*float64(work.ReplyCount-work.RefusalCount))
}

// estimateUsualOdds sets suspect.usualOdds. They are those of the component's own healthy time in the window, however short. A window can
// have none, so they are at most those of its worst peer. A majority of refusals is usual only as far as the profile has them.
func estimateUsualOdds(suspects []*suspect, site *Site) {
	suspects = slices.DeleteFunc(slices.Clone(suspects), func(s *suspect) bool { return s.category != refusalCategory })
	usual := map[string]index.Work{}
	for _, s := range suspects {
		if _, found := usual[s.component]; !found {
			usual[s.component] = site.GetUsualWork(s.component)
		}
		usual[s.component] = s.addUsualIntervals(usual[s.component])
	}
	for _, s := range suspects {
		s.usualOdds = min(computeOdds(usual[s.component], unseenRefusalCount), max(s.profiledOdds, 1.0/unusualFactor))
		peers := slices.DeleteFunc(site.ListInstances(s.symptoms[0].ClassName), func(name string) bool { return name == s.component })
		if len(peers) < minPeerCount {
			continue
		}
		var total index.Work
		var worstOdds float64
		for _, peer := range peers {
			work, found := usual[peer]
			if !found {
				work = site.GetUsualWork(peer)
			}
			total.Add(work)
			worstOdds = max(worstOdds, computeOdds(work, 0))
		}
		s.usualOdds = min(s.usualOdds, max(worstOdds, computeOdds(total, unseenRefusalCount)))
	}
}

// addUsualIntervals returns usual with the ordinary intervals of the blocks in which s has symptoms. It adds those with the lowest odds first.
func (s *suspect) addUsualIntervals(usual index.Work) index.Work {
	var intervals []index.Work
	previous := int64(-1)
	for _, symptom := range s.symptoms {
		if block := int64(index.BlockAt(symptom.FirstTime)); block != previous {
			for _, work := range s.iterateWork(block*index.IntervalsPerBlock, (block+1)*index.IntervalsPerBlock) {
				intervals = append(intervals, work)
			}
			previous = block
		}
	}
	slices.SortStableFunc(intervals, func(a, b index.Work) int { return cmp.Compare(computeOdds(a, 0), computeOdds(b, 0)) })
	for _, work := range intervals {
		if float64(work.RefusalCount) <= s.computeToleratedRefusals(work, computeOdds(usual, unseenRefusalCount)) {
			usual.Add(work)
		}
	}
	return usual
}
