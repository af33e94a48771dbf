package incident

import (
	"cmp"
	"maps"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/search/index"
)

// A blocked flow shows a fault between two hosts, and its symptom names the receiver. This file finds the faults of senders that
// still receive, such as an MTU black hole, which the sender's tap alone takes for those of its peers.

// attributeToSenders exchanges the host and the witness of the symptoms that a fault of their sender explains better than one of each
// receiver. It reports whether it has changed any.
func attributeToSenders(suspects []*suspect, site *Site) bool {
	receivers, bySender := map[string]*suspect{}, map[string][]*Symptom{}
	for _, s := range suspects {
		if s.category != pathCategory {
			continue
		}
		receivers[s.host] = s
		for _, symptom := range s.symptoms {
			if symptom.Sign != index.Disconnected && symptom.WitnessName != "" {
				bySender[symptom.WitnessName] = append(bySender[symptom.WitnessName], symptom)
			}
		}
	}
	var exchanged []*Symptom
	for host, symptoms := range bySender {
		sender := &suspect{suspectKey: suspectKey{category: pathCategory, host: host}, site: site, isIndirect: true}
		sortByFinding(symptoms)
		for _, candidate := range sender.findFaults(symptoms) {
			exchanged = append(exchanged, candidate.listSenderSymptoms(receivers)...)
		}
	}
	for _, symptom := range exchanged {
		symptom.Sign, symptom.HostName, symptom.WitnessName = index.Disconnected, symptom.WitnessName, symptom.HostName
		symptom.isExchanged = true
	}
	return len(exchanged) > 0
}

// listSenderSymptoms returns those of f, the blocked flows of one sender, whose receivers are healthy toward other hosts. One pair of hosts
// does not show which is faulty. So it returns nil unless they are an incident also without the receiver that has most, or the symptoms that
// name the sender are one. In that case a receiver need not show its health, for which f can be too short.
func (f *fault) listSenderSymptoms(receivers map[string]*suspect) []*Symptom {
	parts := map[string]*fault{} // by receiver
	for _, symptom := range f.symptoms {
		if parts[symptom.HostName] == nil {
			parts[symptom.HostName] = newFault(receivers[symptom.HostName])
		}
		parts[symptom.HostName].addSymptoms(symptom)
	}
	isNamed := func(receiver string) bool {
		own := receivers[f.suspect.host]
		return own != nil && own.findFaults(slices.DeleteFunc(slices.Clone(own.listSymptomsNear(f.span)), func(symptom *Symptom) bool {
			return symptom.WitnessName == receiver || !getExtent(symptom).Overlaps(parts[receiver].span)
		})) != nil
	}
	var isSenderNamed bool
	maps.DeleteFunc(parts, func(receiver string, part *fault) bool {
		if part.hasOtherWitnesses() {
			return true
		}
		isSilent := part.isSilent(part.suspect.countSuccesses)
		if (!isSilent || part.getInnerIntervals().IsEmpty() && !part.lacksCapture()) && isNamed(receiver) {
			isSenderNamed = true
			return false
		}
		return isSilent
	})
	if len(parts) == 0 {
		return nil
	}
	largest := slices.MaxFunc(slices.Sorted(maps.Keys(parts)), func(a, b string) int { return cmp.Compare(parts[a].requestCount, parts[b].requestCount) })
	symptoms := slices.DeleteFunc(slices.Clone(f.symptoms), func(symptom *Symptom) bool { return parts[symptom.HostName] == nil })
	if !isSenderNamed && f.suspect.findFaults(slices.DeleteFunc(slices.Clone(symptoms), func(symptom *Symptom) bool { return symptom.HostName == largest })) == nil {
		return nil
	}
	return symptoms
}

// hasOtherWitnesses reports whether the suspect of f has more than stray symptoms besides those of f, within its span.
func (f *fault) hasOtherWitnesses() bool {
	return unusualFactor*(countRequests(f.suspect.listSymptomsNear(f.span))-f.requestCount) > f.requestCount
}

// listSymptomsNear returns those of s whose first findings lie within bucketMargin of span.
func (s *suspect) listSymptomsNear(span timeline.Range) []*Symptom {
	return s.symptoms[searchFinding(s.symptoms, span.Start-bucketMargin):searchFinding(s.symptoms, span.End+bucketMargin)]
}

// findSolePeer returns the caller of all but stray requests of f, if those are undelivered calls and the host of f communicates meanwhile. The
// captures then show a fault between the two, and not which has it. Otherwise it returns "": the packets of a blocked flow can have reached the host.
func (f *fault) findSolePeer() string {
	if f.category != pathCategory || len(f.hosts) != 1 || f.lacksCapture() || f.isSilent(f.suspect.countSuccesses) {
		return ""
	}
	counts := map[string]int64{}
	for _, symptom := range f.symptoms {
		if symptom.Sign == index.Undelivered {
			counts[symptom.WitnessName] += symptom.RequestCount
		}
	}
	for peer, count := range counts {
		if unusualFactor*(f.requestCount-count) <= count { // true of at most one
			return peer
		}
	}
	return ""
}
