package incident

import (
	"cmp"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/search/index"
)

const (
	// maxPause is the longest time without a symptom within one fault. Faults that recur within maxRecurrence are one incident.
	maxPause      = int64(time.Second)
	maxRecurrence = int64(5 * time.Second)
	// spanTolerance bounds the error of the start and the end of a fault.
	spanTolerance = int64(500 * time.Millisecond)
	// minOnsetError is the least time within which hosts count as going silent together.
	minOnsetError = int64(30 * time.Millisecond)
	// A fault is an incident if it fails at least minRequestCount requests, over at least minDuration. Fewer or
	// shorter ones are those of a healthy site: a lost packet, or one slow reply with the calls queued behind it.
	minRequestCount = 10
	minDuration     = int64(time.Second)
)

// category is the part of a host that a fault concerns. A fault explains the simultaneous symptoms of later categories.
type category uint8

const (
	pathCategory category = iota
	abortCategory
	silenceCategory
	refusalCategory
)

func getCategory(sign index.Sign) category {
	switch {
	case sign.IsOfPath():
		return pathCategory
	case sign == index.Abort:
		return abortCategory
	case sign == index.Refusal:
		return refusalCategory
	}
	return silenceCategory
}

// fault is an uninterrupted series of symptoms of one category.
type fault struct {
	category category
	symptoms []*Symptom // in the order of their starts
	// consequences are the other symptoms that it explains.
	consequences []*Symptom
	// waitingComponents are those whose silence it explains by their calls.
	waitingComponents []string
	onsets            []int64 // see listOnsets

	// span, requestCount and hosts summarize symptoms. The maps cover consequences too.
	span           timeline.Range
	requestCount   int64
	hosts          []string
	byCaller       map[string][]*Symptom
	hasBlockedFlow map[string]bool // by host
}

func newFault(category category) *fault {
	return &fault{category: category, byCaller: map[string][]*Symptom{}, hasBlockedFlow: map[string]bool{}}
}

func (f *fault) addSymptom(symptom *Symptom) {
	f.symptoms, f.span, f.requestCount = append(f.symptoms, symptom), f.span.Hull(getExtent(symptom)), f.requestCount+symptom.RequestCount
	if position, found := slices.BinarySearch(f.hosts, symptom.HostName); !found && symptom.HostName != "" {
		f.hosts = slices.Insert(f.hosts, position, symptom.HostName)
	}
	f.indexSymptom(symptom)
}

func (f *fault) addConsequences(symptoms ...*Symptom) {
	f.consequences = append(f.consequences, symptoms...)
	for _, symptom := range symptoms {
		f.indexSymptom(symptom)
	}
}

func (f *fault) indexSymptom(symptom *Symptom) {
	for position, caller := range symptom.CallerNames {
		if caller != "" && (position == 0 || caller != symptom.CallerNames[0]) {
			f.byCaller[caller] = append(f.byCaller[caller], symptom)
		}
	}
	if symptom.Sign.IsOfPath() {
		f.hasBlockedFlow[symptom.HostName], f.hasBlockedFlow[symptom.WitnessName] = true, true
	}
}

// getExtent returns the time from the start of symptom to the last instant at which it shows its fault.
func getExtent(symptom *Symptom) timeline.Range {
	end := max(symptom.End, symptom.LastStart)
	if symptom.OpenCount > 0 {
		end = max(end, symptom.LastTime)
	}
	return timeline.Range{Start: symptom.Start, End: end + 1}
}

// isOpen reports whether a flow of f is still blocked, or a further symptom after windowEnd would continue it.
func (f *fault) isOpen(windowEnd int64) bool {
	last := f.symptoms[len(f.symptoms)-1]
	isBlocked := last.OpenCount == last.RequestCount && last.Sign >= index.ZeroWindow && last.Sign != index.PendingHandshake
	return isBlocked || f.span.End+maxPause+spanTolerance > windowEnd
}

// findFaults returns the faults of symptoms that are incidents. It accepts the strongest first, and each takes the symptoms that it explains.
func findFaults(symptoms []*Symptom) (accepted []*fault) {
	candidates := splitIntoFaults(symptoms)
	slices.SortStableFunc(candidates, func(a, b *fault) int {
		return cmp.Or(cmp.Compare(a.category, b.category), cmp.Compare(b.requestCount, a.requestCount))
	})
	claims := map[string][]*fault{} // by host
	for _, candidate := range candidates {
		remaining := slices.DeleteFunc(candidate.symptoms, func(symptom *Symptom) bool {
			for _, other := range slices.Concat(claims[symptom.HostName], claims[symptom.WitnessName]) {
				if other.span.Widen(spanTolerance).Overlaps(getExtent(symptom)) && other.explains(symptom) {
					other.addConsequences(symptom)
					return true
				}
			}
			return false
		})
		for _, part := range splitIntoFaults(remaining) {
			if part.isIncident() {
				host := part.symptoms[0].HostName
				accepted, claims[host] = append(accepted, part), append(claims[host], part)
			}
		}
	}
	return mergeFaults(mergeFaults(absorbWaitingCallers(accepted), (*fault).recursAs), (*fault).startsWith)
}

// splitIntoFaults groups symptoms, which are in the order of their starts, by their suspect and at each pause.
func splitIntoFaults(symptoms []*Symptom) (faults []*fault) {
	type faultKey struct {
		category        category
		host, component string
	}
	latest := map[faultKey]*fault{}
	for _, symptom := range symptoms {
		key := faultKey{getCategory(symptom.Sign), symptom.HostName, symptom.ComponentName}
		if key.host == "" && key.component == "" {
			continue
		}
		if latest[key] == nil || symptom.Start > latest[key].span.End+maxPause {
			latest[key] = newFault(key.category)
			faults = append(faults, latest[key])
		}
		latest[key].addSymptom(symptom)
	}
	return faults
}

// explains reports whether f accounts for a simultaneous symptom that involves its host.
func (f *fault) explains(symptom *Symptom) bool {
	own := f.symptoms[0]
	return f.category == pathCategory || symptom.HostName == own.HostName && (symptom.ComponentName == own.ComponentName ||
		f.category == silenceCategory)
}

func (f *fault) isIncident() bool {
	var extents []timeline.Range
	for _, symptom := range f.symptoms {
		extents = append(extents, getExtent(symptom))
	}
	var duration int64
	for _, extent := range timeline.MergeRanges(extents) {
		duration += extent.End - extent.Start
	}
	// A lost packet blocks one flow, so the flows to several hosts are evidence enough.
	isShared := f.category == pathCategory && len(listNames(f.symptoms, getWitness)) > 1 && f.startsOnSeveralFlows()
	return f.requestCount >= minRequestCount && (duration >= minDuration || isShared)
}

// startsOnSeveralFlows reports whether the first symptoms of two witnesses overlap.
func (f *fault) startsOnSeveralFlows() bool {
	first := f.symptoms[0]
	return slices.ContainsFunc(f.symptoms, func(other *Symptom) bool {
		return other.WitnessName != first.WitnessName && getExtent(other).Overlaps(getExtent(first))
	})
}

// absorbWaitingCallers removes each fault of a component that is silent only while its own calls meet another fault. Its
// workers are then all waiting, so the requests in its queue fail without a call that would show why.
func absorbWaitingCallers(faults []*fault) []*fault {
	faults = slices.Clone(faults)
	for position := len(faults) - 1; position >= 0; position-- {
		waiting := faults[position]
		if waiting.category != silenceCategory {
			continue
		}
		if cause := slices.IndexFunc(faults, func(other *fault) bool { return other != waiting && other.delays(waiting) }); cause >= 0 {
			faults[cause].addConsequences(slices.Concat(waiting.symptoms, waiting.consequences)...)
			faults[cause].waitingComponents = slices.Concat(faults[cause].waitingComponents, waiting.waitingComponents, []string{waiting.symptoms[0].ComponentName})
			faults = slices.Delete(faults, position, position+1)
			position = len(faults) // its callers are now those of the cause
		}
	}
	return faults
}

// delays reports whether f lasts throughout waiting, and the component of that keeps calling into f meanwhile. One that has
// hung itself makes no calls.
func (f *fault) delays(waiting *fault) bool {
	const minCallShare = 4 // the inverse of the least number of such calls for each request that has failed in the queue
	span, bounds, component := waiting.span, f.span, waiting.symptoms[0].ComponentName
	if component == "" || span.Start < bounds.Start-spanTolerance || span.End > bounds.End+2*maxPause {
		return false
	}
	var callCount int64
	for _, symptom := range f.byCaller[component] {
		calls := timeline.Range{Start: symptom.Example.Time, End: symptom.LastTime + 1}
		if overlap := min(calls.End, span.End) - max(calls.Start, span.Start); overlap > 0 {
			callCount += symptom.RequestCount * overlap / (calls.End - calls.Start)
		}
	}
	return minCallShare*callCount >= waiting.requestCount
}

// listPossibleCauses returns the indexes of those of earlier of which f can be a consequence. The requests that a fault has
// held up arrive together when it ends or pauses, and a component that they overload gives the captures of a slow one.
func (f *fault) listPossibleCauses(earlier []*fault) (indexes []int) {
	if f.category != silenceCategory {
		return nil
	}
	involved := slices.Concat(f.hosts, listNames(f.symptoms, getWitness), listNames(f.consequences, getWitness))
	for position, other := range earlier {
		if f.span.Start > other.span.Start+maxPause && f.span.Start <= other.span.End+maxPause &&
			slices.ContainsFunc(involved, func(host string) bool { return other.hasBlockedFlow[host] || slices.Contains(other.hosts, host) }) {
			indexes = append(indexes, position)
		}
	}
	return indexes
}

// recursAs reports whether other is the same fault as f, soon before or after it.
func (f *fault) recursAs(other *fault) bool {
	a, b := f.symptoms[0], other.symptoms[0]
	return a.HostName == b.HostName && a.ComponentName == b.ComponentName && f.span.Widen(maxRecurrence).Overlaps(other.span)
}

// mergeFaults joins each fault with the first earlier one of its category for which areSame holds.
func mergeFaults(faults []*fault, areSame func(a, b *fault) bool) (merged []*fault) {
	slices.SortStableFunc(faults, func(a, b *fault) int { return compareSymptoms(a.symptoms[0], b.symptoms[0]) })
	for _, next := range faults {
		position := slices.IndexFunc(merged, func(other *fault) bool { return other.category == next.category && areSame(other, next) })
		if position < 0 {
			merged = append(merged, next)
			continue
		}
		for _, symptom := range next.symptoms {
			merged[position].addSymptom(symptom)
		}
		merged[position].addConsequences(next.consequences...)
		merged[position].waitingComponents = append(merged[position].waitingComponents, next.waitingComponents...)
	}
	for _, joined := range merged {
		slices.SortFunc(joined.symptoms, compareSymptoms)
	}
	return merged
}
