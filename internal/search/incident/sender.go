package incident

import (
	"cmp"
	"maps"
	"slices"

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

// listSenderSymptoms returns those of f, the blocked flows of one sender, whose receivers are healthy toward other hosts. It returns nil
// unless they are an incident also without the receiver that has most, since one pair of hosts does not show which is faulty.
func (f *fault) listSenderSymptoms(receivers map[string]*suspect) []*Symptom {
	parts := map[string]*fault{} // by receiver
	for _, symptom := range f.symptoms {
		if parts[symptom.HostName] == nil {
			parts[symptom.HostName] = newFault(receivers[symptom.HostName])
		}
		parts[symptom.HostName].addSymptoms(symptom)
	}
	maps.DeleteFunc(parts, func(_ string, part *fault) bool {
		return part.hasOtherWitnesses() || part.isSilent(part.suspect.countSuccesses)
	})
	if len(parts) < 2 {
		return nil
	}
	largest := slices.MaxFunc(slices.Sorted(maps.Keys(parts)), func(a, b string) int { return cmp.Compare(parts[a].requestCount, parts[b].requestCount) })
	symptoms := slices.DeleteFunc(slices.Clone(f.symptoms), func(symptom *Symptom) bool { return parts[symptom.HostName] == nil })
	if f.suspect.findFaults(slices.DeleteFunc(slices.Clone(symptoms), func(symptom *Symptom) bool { return symptom.HostName == largest })) == nil {
		return nil
	}
	return symptoms
}

// hasOtherWitnesses reports whether the suspect of f has more than stray symptoms besides those of f, within its span.
func (f *fault) hasOtherWitnesses() bool {
	all := f.suspect.symptoms
	first, end := searchFinding(all, f.span.Start-bucketMargin), searchFinding(all, f.span.End+bucketMargin)
	return unusualFactor*(countRequests(all[first:end])-f.requestCount) > f.requestCount
}
