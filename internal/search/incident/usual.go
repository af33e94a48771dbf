package incident

import (
	"slices"

	"kilntrace/internal/search/index"
)

const (
	// unusualFactor is the least multiple of the usual rate of refusals that is an incident.
	unusualFactor = 10
	// minPeerCount is the least number of other components of a class whose refusals show what is usual for it.
	minPeerCount = 3
)

// dropUsualRefusals removes the refusals of each component from the intervals in which their number is not unusual.
//
// The usual number is the component's own in the quieter part of the window. If the window has no such part, it is the greatest
// that any other component of the class has, so that a fault also shows in a cluster's first minute.
func dropUsualRefusals(symptoms []*Symptom, site Site) []*Symptom {
	type component struct{ name, host, class string }
	getKey := func(symptom *Symptom) component {
		return component{symptom.ComponentName, symptom.HostName, symptom.ClassName}
	}
	counts := map[component][]int64{}
	for _, symptom := range symptoms {
		if symptom.Sign == index.Refusal {
			counts[getKey(symptom)] = append(counts[getKey(symptom)], symptom.RequestCount)
		}
	}
	intervalCount := int((site.Window.End - site.Window.Start) / index.SymptomLength)
	ownUsual, classUsual := map[component]int64{}, map[string][]int64{}
	for key, values := range counts {
		slices.Sort(values)
		if position := intervalCount/4 - max(0, intervalCount-len(values)); position >= 0 { // the lower quartile
			ownUsual[key] = values[position]
		}
		classUsual[key.class] = append(classUsual[key.class], ownUsual[key])
	}
	for key, own := range ownUsual {
		if peers := classUsual[key.class]; site.CountInstances(key.class) > minPeerCount {
			position := slices.Index(peers, own)
			ownUsual[key] = min(own, slices.Max(slices.Concat(peers[:position], peers[position+1:], []int64{0})))
		}
	}
	const unlistedCount = index.MinRefusalCount * index.SymptomLength / index.BlockLength // the most that the index can omit
	return slices.DeleteFunc(symptoms, func(symptom *Symptom) bool {
		return symptom.Sign == index.Refusal && symptom.RequestCount < unusualFactor*max(ownUsual[getKey(symptom)], unlistedCount)
	})
}
