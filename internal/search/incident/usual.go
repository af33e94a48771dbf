package incident

import (
	"cmp"
	"math"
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
	// minChangeEvidence is the least log-likelihood ratio that shows a change in the share of refusals.
	minChangeEvidence = 8
	// maxSegmentLength, in intervals, bounds the time of the search for changes.
	maxSegmentLength = 300
)

func countNonRefusals(work index.Work) int64 {
	return max(0, work.ReplyCount+work.IndirectCount-work.RefusalCount)
}

// computeOdds returns the refusals of work, and extraCount more, for each success.
func computeOdds(work index.Work, extraCount int64) float64 {
	return float64(work.RefusalCount+extraCount) / float64(max(1, countNonRefusals(work)))
}

// computeUsualRefusals returns the number of refusals that usualOdds allow beside the work of one interval. So does the profile's
// share, whatever other traffic the window has. Without its runs, the usual failures of its callees pass for its own too.
func (s *suspect) computeUsualRefusals(work index.Work, usualOdds float64) float64 {
	if work.IsUnresolved() {
		usualOdds = max(usualOdds, min(s.site.GetProfiledShares(s.component).Failure, 1.0/unusualFactor))
	}
	return max(unusualFactor*usualOdds*float64(countNonRefusals(work)), profileFactor*s.profiledOdds*float64(work.ReplyCount-work.RefusalCount))
}

// computeToleratedRefusals returns the number of refusals that are ordinary beside the work of one interval. Fewer than minRequestCount
// are ordinary unless they outnumber the successes.
func (s *suspect) computeToleratedRefusals(work index.Work, usualOdds float64) float64 {
	return max(s.computeUsualRefusals(work, usualOdds), float64(min(countNonRefusals(work), minRequestCount-1)))
}

// hasUnusualRefusals reports whether the refusals of f, in some part of it, exceed the tolerated ones by minRequestCount.
func (f *fault) hasUnusualRefusals() bool {
	s, excess := f.suspect, 0.0
	for _, work := range s.iterateWork(getInterval(f.symptoms[0].FirstTime), getInterval(f.symptoms[len(f.symptoms)-1].LastTime)+1) {
		if excess = max(0, excess+float64(work.RefusalCount)-s.computeToleratedRefusals(work, s.usualOdds)); excess > minRequestCount-1 {
			return true
		}
	}
	return false
}

// isSparseWithoutOnset reports whether f has fewer than index.MinRefusalCount refusals in each block, and no success precedes it in the window.
// Nothing then shows a change: an idle component gets only the calls of a prober or a scanner, which it may always refuse.
func (f *fault) isSparseWithoutOnset() bool {
	counts := map[index.Block]int64{}
	for _, symptom := range f.symptoms {
		block := index.BlockAt(symptom.FirstTime)
		if counts[block] += symptom.RequestCount; counts[block] >= index.MinRefusalCount {
			return false
		}
	}
	return !f.suspect.hasSuccess(f.suspect.site.Window.Start, f.span.Start)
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

// addUsualIntervals returns usual with the ordinary intervals of the blocks in which s has symptoms. It adds the segments with the lowest
// odds first, and omits those that are unusual as a whole: some intervals of a fault that fails a share of the calls are ordinary by chance.
func (s *suspect) addUsualIntervals(usual index.Work) index.Work {
	var intervals []index.Work
	previous := int64(-1)
	for _, symptom := range s.symptoms {
		if block := int64(index.BlockAt(symptom.FirstTime)); block != previous {
			for _, work := range s.iterateWork(block*index.IntervalsPerBlock, (block+1)*index.IntervalsPerBlock) {
				if !work.IsUnresolved() {
					intervals = append(intervals, work)
				}
			}
			previous = block
		}
	}
	var segments []segment
	for chunk := range slices.Chunk(intervals, maxSegmentLength) {
		segments = appendSegments(segments, chunk)
	}
	slices.SortStableFunc(segments, func(a, b segment) int { return cmp.Compare(computeOdds(a.total, 0), computeOdds(b.total, 0)) })
	for _, next := range segments {
		var ordinary index.Work
		var toleratedSum float64
		for _, work := range next.intervals {
			tolerated := s.computeToleratedRefusals(work, computeOdds(usual, unseenRefusalCount))
			if toleratedSum += tolerated; float64(work.RefusalCount) <= tolerated {
				ordinary.Add(work)
			}
		}
		if float64(next.total.RefusalCount) <= toleratedSum {
			usual.Add(ordinary)
		}
	}
	return usual
}

// segment is a series of intervals with one share of refusals.
type segment struct {
	intervals []index.Work
	total     index.Work
}

// appendSegments splits intervals at each change in their share of refusals, by binary segmentation.
func appendSegments(segments []segment, intervals []index.Work) []segment {
	var total, before index.Work
	for _, work := range intervals {
		total.Add(work)
	}
	split, bestLikelihood := 0, computeLogLikelihood(total)+minChangeEvidence
	for position, work := range intervals[:len(intervals)-1] {
		before.Add(work)
		after := index.Work{
			ReplyCount: total.ReplyCount - before.ReplyCount, IndirectCount: total.IndirectCount - before.IndirectCount,
			RefusalCount: total.RefusalCount - before.RefusalCount,
		}
		if likelihood := computeLogLikelihood(before) + computeLogLikelihood(after); likelihood > bestLikelihood {
			split, bestLikelihood = position+1, likelihood
		}
	}
	if split == 0 {
		return append(segments, segment{intervals, total})
	}
	return appendSegments(appendSegments(segments, intervals[:split]), intervals[split:])
}

// computeLogLikelihood returns that of the refusals and successes of work, at their own share.
func computeLogLikelihood(work index.Work) float64 {
	refusalCount, successCount := float64(work.RefusalCount), float64(countNonRefusals(work))
	if refusalCount == 0 || successCount == 0 {
		return 0
	}
	return refusalCount*math.Log(refusalCount/(refusalCount+successCount)) + successCount*math.Log(successCount/(refusalCount+successCount))
}
