package incident

import (
	"cmp"
	"iter"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/search/index"
)

const (
	// minToleratedOdds is the number of timeouts, aborts or blocked calls for each reply up to which any suspect is healthy.
	minToleratedOdds = 0.02
	// profileFactor is the multiple of the odds in the profile up to which failures are never an incident.
	profileFactor = 2
	// maxToleratedOdds bounds that for timeouts and aborts, since a profile can hold an outage.
	maxToleratedOdds = 0.5
)

// suspectKey identifies the symptoms that can belong to one fault.
type suspectKey struct {
	category        category
	host, component string
}

func getSuspectKey(symptom *Symptom) suspectKey {
	return suspectKey{getCategory(symptom.Sign), symptom.HostName, symptom.ComponentName}
}

// suspect weighs the symptoms of a host or component against its successes.
type suspect struct {
	suspectKey
	site *Site
	// isIndirect says that no reply shows the successes: they are those of a path, or of hidden calls.
	isIndirect   bool
	usualOdds    float64    // of refusals
	profiledOdds float64    // of the failures of its category
	symptoms     []*Symptom // in the order of their findings
}

// listSuspects returns the suspects of symptoms, in the order of their first ones.
func listSuspects(symptoms []*Symptom, site *Site) (suspects []*suspect) {
	byKey := map[suspectKey]*suspect{}
	for _, symptom := range symptoms {
		key := getSuspectKey(symptom)
		if key.host == "" && key.component == "" {
			continue
		}
		if byKey[key] == nil {
			byKey[key] = &suspect{suspectKey: key, site: site, profiledOdds: getProfiledOdds(site, key)}
			suspects = append(suspects, byKey[key])
		}
		found := byKey[key]
		found.symptoms = append(found.symptoms, symptom)
		found.isIndirect = found.isIndirect || key.component == "" || symptom.WitnessName == key.host
	}
	for _, found := range suspects {
		sortByFinding(found.symptoms)
		if found.category == pathCategory {
			found.endAbandonedBlocks()
		}
	}
	estimateUsualOdds(suspects, site)
	return suspects
}

func getProfiledOdds(site *Site, key suspectKey) float64 {
	const maxShare = 0.99
	shares := site.GetProfiledShares(key.component)
	share := min([...]float64{abortCategory: shares.Abort, silenceCategory: shares.NoReply, refusalCategory: shares.Refusal}[key.category], maxShare)
	return share / (1 - share)
}

func sortByFinding(symptoms []*Symptom) {
	slices.SortFunc(symptoms, func(a, b *Symptom) int { return cmp.Or(cmp.Compare(a.FirstTime, b.FirstTime), compareSymptoms(a, b)) })
}

func getInterval(time int64) int64 { return time / index.SymptomLength }

// iterateWork yields the intervals in [first, end) in which s has done any work.
func (s *suspect) iterateWork(first, end int64) iter.Seq2[int64, index.Work] {
	return func(yield func(int64, index.Work) bool) {
		for interval := first; interval < end; {
			block := interval / index.IntervalsPerBlock
			series := s.site.GetWork(s.host, s.component, index.Block(block))
			for ; interval < min(end, (block+1)*index.IntervalsPerBlock); interval++ {
				if work := series[interval%index.IntervalsPerBlock]; work != (index.Work{}) && !yield(interval, work) {
					return
				}
			}
		}
	}
}

// countSuccesses returns the part of work that speaks against a fault of s.
func (s *suspect) countSuccesses(work index.Work) int64 {
	switch {
	case s.category == refusalCategory:
		return countNonRefusals(work)
	case s.isIndirect:
		return work.ReplyCount + work.IndirectCount
	}
	return work.ReplyCount
}

// findSuccess returns the first interval in [first, end) with a success, or else end.
func (s *suspect) findSuccess(first, end int64) int64 {
	for interval, work := range s.iterateWork(first, end) {
		if s.countSuccesses(work) > 0 {
			return interval
		}
	}
	return end
}

// hasSuccess reports whether an interval from that of start to before that of end has a success.
func (s *suspect) hasSuccess(start, end int64) bool {
	return s.findSuccess(getInterval(start), getInterval(end)) < getInterval(end)
}

// endAbandonedBlocks ends the blocked interval of each symptom once the host communicates again, and the symptom has no further request.
// No packet shows when a caller has given up a connection.
func (s *suspect) endAbandonedBlocks() {
	var silence timeline.Range // of intervals; the last search found it
	windowEnd := getInterval(s.site.Window.End)
	for _, symptom := range s.symptoms {
		if first := getInterval(max(symptom.LastTime, symptom.LastStart+wire.MaxSkew)) + 1; first < silence.Start || first > silence.End {
			silence = timeline.Range{Start: first, End: s.findSuccess(first, windowEnd)}
		}
		if end := silence.End * index.SymptomLength; silence.End < windowEnd && (symptom.OpenCount > 0 || symptom.End > end) {
			symptom.End, symptom.OpenCount = min(max(symptom.End, symptom.LastTime), end), 0
		}
	}
}

// sumTolerated returns the number of failures that are ordinary beside the work in the intervals [first, end).
func (s *suspect) sumTolerated(first, end int64) (sum float64) {
	for _, work := range s.iterateWork(first, end) {
		if s.category == refusalCategory {
			sum += s.computeUsualRefusals(work, s.usualOdds)
		} else {
			sum += min(max(minToleratedOdds, profileFactor*s.profiledOdds), maxToleratedOdds) * float64(work.ReplyCount)
		}
	}
	return sum
}

// weighPause returns the number of failures that are ordinary between the last symptom of f, previous, and next. Indirect work counts only
// while no request waits, since a fault of one flow or of one hidden component leaves most of it intact.
func (s *suspect) weighPause(f *fault, previous, next *Symptom) float64 {
	sum := s.sumTolerated(getInterval(previous.LastTime)+1, getInterval(next.FirstTime))
	if s.isIndirect && s.category != refusalCategory {
		for _, work := range s.iterateWork(getInterval(f.span.End)+1, getInterval(next.Start)) {
			sum += minToleratedOdds * float64(work.IndirectCount)
		}
	}
	return sum
}

// hasRecovered reports whether f has ended before a symptom at start. A fault lasts through any time without a success.
func (s *suspect) hasRecovered(f *fault, start int64) bool {
	return start > f.span.End+maxRecurrence && s.hasSuccess(f.span.End, start)
}

// listEpisodes returns the series of symptoms in which the failures exceed the tolerated ones by minRequestCount.
//
// It is a cumulative-sum test. Each failure adds to the excess, and each success subtracts from it. The excess is capped, so that an episode
// ends as soon after a long fault as after a short one.
func (s *suspect) listEpisodes(symptoms []*Symptom) (episodes []*fault) {
	failureCounts := map[int64]int64{}
	for _, symptom := range symptoms {
		failureCounts[getInterval(symptom.FirstTime)] += symptom.RequestCount
	}
	var current *fault
	var pending []*Symptom // of ordinary intervals; they belong to current only if it continues
	var excess float64
	for position, symptom := range symptoms {
		if current != nil {
			if s.hasRecovered(current, symptom.Start) {
				current = nil
			} else if excess -= s.weighPause(current, symptoms[position-1], symptom); excess <= 0 {
				current = nil
			}
		}
		interval := getInterval(symptom.FirstTime)
		weight := float64(symptom.RequestCount) * (1 - s.sumTolerated(interval, interval+1)/float64(failureCounts[interval]))
		if current == nil && weight > 0 {
			current, pending, excess = newFault(s), nil, 0
		}
		if current == nil {
			continue
		}
		if pending, excess = append(pending, symptom), min(excess+weight, minRequestCount); weight > 0 {
			current.addSymptoms(pending...)
			pending = nil
		}
		if excess > minRequestCount-1 && (len(episodes) == 0 || episodes[len(episodes)-1] != current) {
			episodes = append(episodes, current)
		}
	}
	return episodes
}

// findFaults returns the incidents among symptoms, which are some of those of s, in their order.
func (s *suspect) findFaults(symptoms []*Symptom) (faults []*fault) {
	hasIncident := map[*fault]bool{} // one of its episodes is an incident by itself
	for _, episode := range s.listEpisodes(symptoms) {
		if s.category == refusalCategory && (!episode.hasUnusualRefusals() || episode.isSparseWithoutOnset()) {
			continue
		}
		if episode = s.trimEpisode(episode); s.category == refusalCategory {
			episode = s.extendEpisode(episode, symptoms)
		}
		if last := len(faults) - 1; last >= 0 && !s.hasRecovered(faults[last], episode.span.Start) {
			faults[last].addSymptoms(episode.symptoms...)
		} else {
			faults = append(faults, episode)
		}
		if episode.isIncident() {
			hasIncident[faults[len(faults)-1]] = true
		}
	}
	return slices.DeleteFunc(faults, func(found *fault) bool {
		return !found.isIncident() || !hasIncident[found] && found.isOrdinaryAsAWhole()
	})
}

// isOrdinaryAsAWhole reports whether the work throughout f tolerates its failed calls. Brief stalls that recur are then no incident, like one.
func (f *fault) isOrdinaryAsAWhole() bool {
	return f.category != refusalCategory && float64(f.requestCount) <= f.suspect.sumTolerated(getInterval(f.span.Start), getInterval(f.span.End-1)+1)
}

// trimEpisode removes the stray failures at the ends of episode: those that successes separate from the rest, and that are far rarer.
func (s *suspect) trimEpisode(episode *fault) *fault {
	const rarityFactor = 4
	symptoms, span := episode.symptoms, episode.span
	isRare := func(count, duration int64) bool {
		return rarityFactor*float64(count)/float64(duration) < float64(episode.requestCount)/float64(span.End-span.Start)
	}
	first, end := 0, len(symptoms)
	var count, pauseStart int64
	for position, symptom := range symptoms {
		if position > 0 && symptom.Start > pauseStart+maxPause && s.hasSuccess(pauseStart, symptom.Start) {
			if isRare(count, symptom.Start-span.Start) {
				first = position
			} else if isRare(episode.requestCount-count, span.End-pauseStart) {
				end = position
				break
			}
		}
		count, pauseStart = count+symptom.RequestCount, max(pauseStart, getExtent(symptom).End)
	}
	trimmed := newFault(s)
	trimmed.addSymptoms(symptoms[first:end]...)
	return trimmed
}

// extendEpisode returns episode with those of symptoms in the two adjacent intervals that continue it at about its rate. A fault that
// covers a part of an interval can leave that ordinary as a whole.
func (s *suspect) extendEpisode(episode *fault, symptoms []*Symptom) *fault {
	const rateFactor = 2
	span, extended := episode.span, newFault(s)
	listAdjacent := func(interval int64) []*Symptom {
		adjacent := symptoms[searchFinding(symptoms, interval*index.SymptomLength):searchFinding(symptoms, (interval+1)*index.SymptomLength)]
		hull := span
		for _, symptom := range adjacent {
			hull = hull.Hull(getExtent(symptom))
		}
		if length := span.End - span.Start; (hull.End-hull.Start-length)/rateFactor > length/episode.requestCount*countRequests(adjacent) {
			return nil
		}
		return adjacent
	}
	first, last := episode.symptoms[0], episode.symptoms[len(episode.symptoms)-1]
	extended.addSymptoms(slices.Concat(listAdjacent(getInterval(first.FirstTime)-1), episode.symptoms, listAdjacent(getInterval(last.FirstTime)+1))...)
	return extended
}

// getInnerIntervals returns the whole intervals of f in the window. It omits the last one, which can hold the replies to a backlog.
func (f *fault) getInnerIntervals() timeline.Range {
	window := f.suspect.site.Window
	return timeline.Range{Start: getInterval(max(f.span.Start, window.Start)) + 1, End: getInterval(min(f.span.End-maxPause, window.End))}
}

// isSilent reports whether most of the inner intervals of f have no work for which count is positive.
func (f *fault) isSilent(count func(index.Work) int64) bool {
	inner := f.getInnerIntervals()
	var activeCount int64
	for _, work := range f.suspect.iterateWork(inner.Start, inner.End) {
		activeCount += min(1, count(work))
	}
	return 2*activeCount <= max(0, inner.End-inner.Start)
}

// hasEnded reports whether a success follows f in the window, and no further symptom after that would continue it.
func (f *fault) hasEnded() bool {
	s, windowEnd := f.suspect, f.suspect.site.Window.End
	if f.span.End >= windowEnd || !s.hasSuccess(f.span.End, windowEnd+index.SymptomLength-1) {
		return false
	}
	return f.longestPause < maxPause && f.isTotal() || f.span.End+min(f.longestPause+maxPause+spanTolerance, maxRecurrence) <= windowEnd
}

// isTotal reports whether f spares no call, so that any success ends it. A short one shows that by a single interval without a success.
func (f *fault) isTotal() bool {
	if f.span.End-f.span.Start > 2*index.SymptomLength+maxPause {
		return f.isSilent(f.suspect.countSuccesses)
	}
	for interval := getInterval(f.span.Start); interval <= getInterval(f.span.End-1); interval++ {
		if f.suspect.findSuccess(interval, interval+1) > interval && interval*index.SymptomLength >= f.suspect.site.Window.Start {
			return true
		}
	}
	return false
}

// mayStartEarlier reports whether the window shows no healthy time before f.
func (f *fault) mayStartEarlier() bool {
	windowStart := f.suspect.site.Window.Start
	return f.span.Start < windowStart+min(f.longestPause+maxPause, maxRecurrence) || !f.suspect.hasSuccess(windowStart, f.span.Start)
}
