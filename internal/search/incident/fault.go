package incident

import (
	"cmp"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/search/index"
)

const (
	// maxPause is the longest time without a symptom within one fault.
	maxPause = int64(3 * time.Second)
	// maxOnsetDifference is the time within which hosts count as going silent together.
	maxOnsetDifference = int64(500 * time.Millisecond)
	// A fault is an incident if it fails at least minRequestCount requests, over at least minDuration. Fewer or
	// shorter ones are those of a healthy site: a lost packet, or one slow reply with the calls queued behind it.
	minRequestCount = 5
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

// fault is an uninterrupted series of symptoms of one category, in the order of their starts.
type fault struct {
	category category
	symptoms []Symptom
	// consequences are the other symptoms that it explains.
	consequences []Symptom
}

// getExtent returns the time from the start of symptom to the last instant at which it shows its fault.
func getExtent(symptom Symptom) timeline.Range {
	end := max(symptom.End, symptom.LastStart)
	if symptom.OpenCount > 0 {
		end = max(end, symptom.LastTime)
	}
	return timeline.Range{Start: symptom.Start, End: end + 1}
}

func (f *fault) getSpan() (span timeline.Range) {
	for _, symptom := range f.symptoms {
		span = span.Hull(getExtent(symptom))
	}
	return span
}

func (f *fault) listHosts() []string { return listNames(f.symptoms, getHost) }

// isOpen reports whether a further symptom after windowEnd would continue f.
func (f *fault) isOpen(windowEnd int64) bool { return f.getSpan().End+maxPause > windowEnd }

// findFaults returns the faults of symptoms that are incidents. It accepts the strongest first, and each takes the symptoms that it explains.
func findFaults(symptoms []Symptom) (accepted []*fault) {
	candidates := splitIntoFaults(symptoms)
	slices.SortStableFunc(candidates, func(a, b *fault) int {
		return cmp.Or(cmp.Compare(a.category, b.category), cmp.Compare(countRequests(b.symptoms), countRequests(a.symptoms)))
	})
	type claim struct {
		*fault
		span timeline.Range
	}
	claims := map[string][]claim{} // by host
	for _, candidate := range candidates {
		remaining := slices.DeleteFunc(candidate.symptoms, func(symptom Symptom) bool {
			for _, other := range slices.Concat(claims[symptom.HostName], claims[symptom.WitnessName]) {
				if other.span.Overlaps(getExtent(symptom)) && other.explains(symptom) {
					other.consequences = append(other.consequences, symptom)
					return true
				}
			}
			return false
		})
		for _, part := range splitIntoFaults(remaining) {
			if part.isIncident() {
				host := part.symptoms[0].HostName
				accepted, claims[host] = append(accepted, part), append(claims[host], claim{part, part.getSpan().Widen(maxOnsetDifference)})
			}
		}
	}
	return mergeSimultaneousHosts(accepted)
}

// splitIntoFaults groups symptoms, which are in the order of their starts, by their suspect and at each pause.
func splitIntoFaults(symptoms []Symptom) (faults []*fault) {
	type faultKey struct {
		category        category
		host, component string
	}
	latest, ends := map[faultKey]*fault{}, map[faultKey]int64{}
	for _, symptom := range symptoms {
		key := faultKey{getCategory(symptom.Sign), symptom.HostName, symptom.ComponentName}
		if key.host == "" && key.component == "" {
			continue
		}
		if latest[key] == nil || symptom.Start > ends[key]+maxPause {
			latest[key] = &fault{category: key.category}
			faults = append(faults, latest[key])
		}
		latest[key].symptoms, ends[key] = append(latest[key].symptoms, symptom), max(ends[key], getExtent(symptom).End)
	}
	return faults
}

// explains reports whether f accounts for a simultaneous symptom that involves its host.
func (f *fault) explains(symptom Symptom) bool {
	own := f.symptoms[0]
	return f.category == pathCategory || symptom.HostName == own.HostName && (symptom.ComponentName == own.ComponentName ||
		f.category == silenceCategory && getCategory(symptom.Sign) == silenceCategory)
}

func (f *fault) isIncident() bool {
	span := f.getSpan()
	return countRequests(f.symptoms) >= minRequestCount && span.End-span.Start >= minDuration
}

// mergeSimultaneousHosts joins the faults of hosts that go silent together, such as those behind one switch.
func mergeSimultaneousHosts(faults []*fault) (merged []*fault) {
	for _, next := range faults {
		position := slices.IndexFunc(merged, func(other *fault) bool {
			return next.category == pathCategory && other.category == pathCategory &&
				timeline.Range{Start: other.symptoms[0].Start, End: other.symptoms[0].Start}.Widen(maxOnsetDifference).Contains(next.symptoms[0].Start)
		})
		if position < 0 {
			merged = append(merged, next)
			continue
		}
		joined := merged[position]
		joined.symptoms, joined.consequences = append(joined.symptoms, next.symptoms...), append(joined.consequences, next.consequences...)
		slices.SortFunc(joined.symptoms, compareSymptoms)
	}
	return merged
}
