package incident

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/search/index"
)

// This file relates faults to each other: one can explain the symptoms of another, delay it, lead to it, or share its cause.

const (
	bucketLength = int64(time.Minute)
	// bucketMargin is the greatest distance from its span at which a fault has a relation.
	bucketMargin = wire.MaxSkew + spanTolerance
)

// faultIndex finds the faults near an instant, so that relating them is not quadratic in the length of the window.
type faultIndex map[int64][]*fault

// addFault adds f for span. It can be added again for a later one.
func (x faultIndex) addFault(f *fault, span timeline.Range) {
	for bucket := (span.Start - bucketMargin) / bucketLength; bucket <= (span.End+bucketMargin)/bucketLength; bucket++ {
		if !slices.Contains(x[bucket], f) {
			x[bucket] = append(x[bucket], f)
		}
	}
}

// listNear returns, in the order of their addition, at least the faults within bucketMargin of instant.
func (x faultIndex) listNear(instant int64) []*fault { return x[instant/bucketLength] }

func indexFaults(faults []*fault) faultIndex {
	x := faultIndex{}
	for _, f := range faults {
		x.addFault(f, f.span)
	}
	return x
}

// findFaults returns the faults of suspects that are incidents, in the order of their starts. It accepts the strongest first, and each takes
// the symptoms that it explains. awaited are the suspects of the pending calls.
func findFaults(ctx context.Context, suspects, awaited []*suspect) (accepted []*fault, err error) {
	var candidates []*fault
	for _, s := range suspects {
		if candidates = append(candidates, s.findFaults(s.symptoms)...); ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	candidates = removeOverflowingHandshakes(candidates)
	// Both ends of a blocked flow can blame each other. The faulty one has more such peers.
	peerCounts := map[*fault]int{}
	for _, candidate := range candidates {
		if candidate.category == pathCategory {
			peerCounts[candidate] = len(candidate.isInvolved)
		}
	}
	slices.SortStableFunc(candidates, func(a, b *fault) int {
		return cmp.Or(cmp.Compare(a.category, b.category), cmp.Compare(peerCounts[b], peerCounts[a]), cmp.Compare(b.requestCount, a.requestCount))
	})
	claims, isTaken := map[string]faultIndex{}, map[*Symptom]bool{} // by host
	claimSymptom := func(symptom *Symptom) bool {
		for _, host := range [...]string{symptom.HostName, symptom.WitnessName} {
			for _, other := range claims[host].listNear(symptom.Start) {
				if other.explains(symptom) {
					other.addConsequences(symptom)
					other.explained, isTaken[symptom] = append(other.explained, symptom), true
					return true
				}
			}
		}
		return false
	}
	for _, candidate := range candidates {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		parts, count := []*fault{candidate}, len(candidate.symptoms)
		if remaining := slices.DeleteFunc(candidate.symptoms, claimSymptom); len(remaining) < count {
			parts = candidate.suspect.findFaults(remaining)
		}
		for _, part := range parts {
			slices.SortFunc(part.symptoms, compareSymptoms)
			part.isOpen, part.reach = !part.hasEnded(), part.findReach()
			for _, symptom := range part.symptoms {
				isTaken[symptom] = true
			}
			if claims[part.suspect.host] == nil {
				claims[part.suspect.host] = faultIndex{}
			}
			claims[part.suspect.host].addFault(part, part.reach)
			accepted = append(accepted, part)
		}
	}
	for _, s := range suspects {
		for _, symptom := range s.symptoms {
			if !isTaken[symptom] && s.category != refusalCategory { // the other refusals are usual
				claimSymptom(symptom)
			}
		}
	}
	return mergeSimultaneous(absorbWaitingCallers(absorbSuspendedCallers(accepted, slices.Concat(suspects, awaited)))), ctx.Err()
}

// findReach returns the time in which a symptom that f explains can start. One that starts before f has another cause.
func (f *fault) findReach() timeline.Range {
	reach := f.span.Widen(spanTolerance)
	if f.category == pathCategory {
		reach.Start -= wire.MaxSkew // the first blocked flow, on the clock of its sender, can be later than the fault
		// Callers that have given up their connections show no blocked flow, although the host is still silent.
		reach.End = max(reach.End, f.suspect.findSuccess(getInterval(f.span.End), getInterval(f.suspect.site.Window.End)+1)*index.SymptomLength)
	}
	return reach
}

// explains reports whether f accounts for a symptom that involves its host.
func (f *fault) explains(symptom *Symptom) bool {
	if symptom.IsLateAtCallee && symptom.HostName != f.suspect.host {
		return false
	}
	return f.reach.Contains(symptom.Start) && getExtent(symptom).End > f.span.Start-spanTolerance &&
		(f.category == pathCategory || symptom.HostName == f.suspect.host && (symptom.ComponentName == f.suspect.component || f.category == silenceCategory))
}

// absorbWaitingCallers removes each fault of a component that is silent only while its own calls meet another fault. Its
// workers are then all waiting, so the requests in its queue fail without a call that would show why.
func absorbWaitingCallers(faults []*fault) []*fault {
	causes, isAbsorbed := indexFaults(faults), map[*fault]bool{}
	queue := slices.DeleteFunc(slices.Clone(faults), func(f *fault) bool { return f.category != silenceCategory })
	silences := map[string]faultIndex{} // by component
	for _, silence := range queue {
		if silences[silence.suspect.component] == nil {
			silences[silence.suspect.component] = faultIndex{}
		}
		silences[silence.suspect.component].addFault(silence, silence.span)
	}
	for len(queue) > 0 {
		waiting := queue[len(queue)-1]
		queue = queue[:len(queue)-1]
		near := causes.listNear(waiting.span.Start)
		position := slices.IndexFunc(near, func(other *fault) bool {
			return !isAbsorbed[waiting] && !isAbsorbed[other] && other != waiting && other.delays(waiting)
		})
		if position < 0 {
			continue
		}
		cause := near[position]
		cause.addConsequences(slices.Concat(waiting.symptoms, waiting.consequences)...)
		cause.waitingComponents = append(append(cause.waitingComponents, waiting.waitingComponents...), waiting.suspect.component)
		isAbsorbed[waiting] = true
		for _, caller := range slices.Sorted(maps.Keys(waiting.byCaller)) { // they now call into the cause
			var revisited []*fault
			for _, symptom := range waiting.byCaller[caller] {
				for _, silence := range silences[caller].listNear(symptom.FirstTime) {
					if !slices.Contains(revisited, silence) {
						revisited = append(revisited, silence)
					}
				}
			}
			queue = append(queue, revisited...)
		}
	}
	return slices.DeleteFunc(faults, func(f *fault) bool { return isAbsorbed[f] })
}

// minCallShare is the inverse of the least number of a component's calls into a fault for each request that has failed in its queue.
const minCallShare = 4

// countCalls estimates how many calls of component have met f in span.
func (f *fault) countCalls(component string, span timeline.Range) int64 {
	return countCallsIn(f.byCaller[component], span)
}

func countCallsIn(symptoms []*Symptom, span timeline.Range) (callCount int64) {
	for _, symptom := range symptoms {
		calls := timeline.Range{Start: symptom.FirstTime, End: symptom.LastTime + 1}
		if overlap := min(calls.End, span.End) - max(calls.Start, span.Start); overlap > 0 {
			callCount += symptom.RequestCount * overlap / (calls.End - calls.Start)
		}
	}
	return callCount
}

// occupies reports whether the component of waiting calls into f at a like rate in each third of that, for a share of the requests that it completes meanwhile.
// One with few workers waits for f all the time, but makes few calls, however many requests fail in its queue.
func (f *fault) occupies(waiting *fault) bool {
	span, component := waiting.hostSpan, waiting.suspect.component
	calls := slices.DeleteFunc(slices.Clone(f.byCaller[component]), func(symptom *Symptom) bool {
		return symptom.LastTime-symptom.FirstTime > index.SymptomLength // it is joined, and can hide a pause
	})
	var counts [3]int64
	for part, length := int64(0), (span.End-span.Start)/3; part < 3; part++ {
		counts[part] = countCallsIn(calls, timeline.Range{Start: span.Start + part*length, End: span.Start + (part+1)*length})
	}
	if least := slices.Min(counts[:]); least == 0 || minCallShare*least < slices.Max(counts[:]) {
		return false
	}
	var replyCount int64
	inner := waiting.getInnerIntervals()
	for _, work := range waiting.suspect.iterateWork(inner.Start, inner.End) {
		replyCount += work.ReplyCount
	}
	return !inner.IsEmpty() && minCallShare*f.countCalls(component, span) >= replyCount
}

// mayDelay reports whether f lasts throughout waiting, and the component of that calls into f meanwhile.
func (f *fault) mayDelay(waiting *fault) bool {
	span, component := waiting.hostSpan, waiting.suspect.component
	return waiting.category == silenceCategory && component != "" && span.Start >= f.span.Start-spanTolerance && span.End <= f.span.End+2*maxPause &&
		(minCallShare*f.countCalls(component, span) >= waiting.requestCount || f.occupies(waiting))
}

// delays is mayDelay, unless the calls speak for a fault of the component's own. One that has hung makes them only once it resumes, and one
// that has been slow recovers while they go on.
func (f *fault) delays(waiting *fault) bool {
	if !f.mayDelay(waiting) {
		return false
	}
	span, component := waiting.hostSpan, waiting.suspect.component
	length := span.End - span.Start
	firstHalf, later := timeline.Range{Start: span.Start, End: span.Start + length/2}, timeline.Range{Start: span.End + maxPause, End: span.End + maxPause + length}
	return (2*minCallShare*f.countCalls(component, firstHalf) >= waiting.requestCount || f.occupies(waiting)) &&
		2*f.countCalls(component, later) < f.countCalls(component, span)
}

// mayMeetByUnseenCall reports whether calls of the host of f can have met other, and no capture of that host shows whether they did.
func (f *fault) mayMeetByUnseenCall(other *fault) bool {
	site := f.suspect.site
	if f.category < silenceCategory || f.span.Start <= other.span.Start-bucketMargin || f.span.Start > other.span.End+maxPause ||
		site.HasTap(f.suspect.host) && !f.mayAwaitUnseenCall() {
		return false
	}
	for host := range other.isInvolved {
		if host == f.suspect.host || site.MayCall(f.suspect.host, host) {
			return true
		}
	}
	return false
}

// mayFollow reports whether f can be a consequence of other.
func (f *fault) mayFollow(other *fault) bool {
	if f.span.Start > other.span.End+maxPause || other == f {
		return false
	}
	if other.mayDelay(f) {
		return true
	}
	// Of two faults that can each have met the other, only the later one follows.
	if f.mayMeetByUnseenCall(other) && (!other.mayMeetByUnseenCall(f) || compareSymptoms(other.symptoms[0], f.symptoms[0]) < 0) {
		return true
	}
	// The requests that a fault has held up arrive together when it ends or pauses, and a component that they overload gives the
	// captures of a slow or failing one.
	if f.category >= silenceCategory && f.span.Start > other.span.Start+maxPause {
		for host := range f.isInvolved {
			if other.hasBlockedFlow[host] || slices.Contains(other.hosts, host) || other.category == pathCategory && other.isInvolved[host] {
				return true
			}
		}
	}
	return false
}

// mergeSimultaneous joins each fault with the first earlier one that it starts with, and sorts them by their starts.
func mergeSimultaneous(faults []*fault) (merged []*fault) {
	slices.SortStableFunc(faults, func(a, b *fault) int { return compareSymptoms(a.symptoms[0], b.symptoms[0]) })
	earlier := faultIndex{}
	for _, next := range faults {
		near, joined := earlier.listNear(next.span.Start), next
		if position := slices.IndexFunc(near, func(other *fault) bool { return other.category == next.category && other.startsWith(next) }); position < 0 {
			merged = append(merged, next)
		} else {
			joined = near[position]
			joined.addSymptoms(next.symptoms...)
			joined.addConsequences(next.consequences...)
			joined.explained, joined.isOpen = append(joined.explained, next.explained...), joined.isOpen || next.isOpen
			joined.waitingComponents = append(joined.waitingComponents, next.waitingComponents...)
			joined.suspendedCallers = append(joined.suspendedCallers, next.suspendedCallers...)
		}
		earlier.addFault(joined, next.span)
	}
	for _, joined := range merged {
		slices.SortFunc(joined.symptoms, compareSymptoms)
	}
	return merged
}
