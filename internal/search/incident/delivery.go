package incident

import (
	"slices"

	"kilntrace/internal/search/index"
)

// No retransmission shows a path that loses datagrams or delays packets, so the caller's tap has only a call without a timely reply. This file
// moves the silences that the callee's tap contradicts from the component to the path. They are weighed against the replies of that component
// first, since a healthy network loses a share of its datagrams.

// attributeUndeliveredCalls gives index.Undelivered to the undelivered calls of each fault that consists mostly of those, and to the other
// undelivered calls of their senders in that time. It reports whether it has changed any symptom.
func attributeUndeliveredCalls(suspects []*suspect) bool {
	isUndelivered := func(symptom *Symptom) bool { return symptom.IsUndelivered }
	var undelivered []*Symptom
	losses := map[string]faultIndex{} // by sender
	for _, s := range suspects {
		if !slices.ContainsFunc(s.symptoms, isUndelivered) {
			continue
		}
		undelivered = append(undelivered, listUndelivered(s.symptoms)...)
		for _, found := range s.findFaults(s.symptoms) {
			if lost := listUndelivered(found.symptoms); 2*countRequests(lost) > found.requestCount {
				for _, sender := range listNames(lost, getWitness) {
					if losses[sender] == nil {
						losses[sender] = faultIndex{}
					}
					losses[sender].addFault(found, found.span)
				}
			}
		}
	}
	for _, symptom := range undelivered {
		if slices.ContainsFunc(losses[symptom.WitnessName].listNear(symptom.Start), func(loss *fault) bool { return loss.span.Overlaps(getExtent(symptom)) }) {
			symptom.Sign, symptom.receiverName, symptom.ComponentName = index.Undelivered, symptom.ComponentName, ""
			symptom.End, symptom.OpenCount = max(symptom.End, symptom.LastStart), 0
		}
	}
	return len(losses) > 0
}

func listUndelivered(symptoms []*Symptom) []*Symptom {
	return slices.DeleteFunc(slices.Clone(symptoms), func(symptom *Symptom) bool { return !symptom.IsUndelivered })
}
