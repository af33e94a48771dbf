package incident

import (
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/search/index"
)

const (
	// maxPause is the longest time without a symptom that is no sign of a recovery. Faults that recur within maxRecurrence are one incident.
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

// fault is a series of symptoms of one suspect, or of several hosts that go silent together.
type fault struct {
	category category
	suspect  *suspect   // the first one
	symptoms []*Symptom // once it is accepted, in the order of their starts
	// consequences are the other symptoms that it accounts for. explained has those that involve its hosts.
	consequences, explained []*Symptom
	// waitingComponents are those whose silence it explains by their calls.
	waitingComponents []string
	suspendedCallers  []string       // see absorbSuspendedCallers
	onsets            []int64        // see listOnsets
	reach             timeline.Range // see findReach
	isOpen            bool

	// span, longestPause, requestCount and hosts summarize symptoms. The maps cover consequences too.
	span                       timeline.Range
	hostSpan                   timeline.Range // span on the clock of the suspect, which is that of its own calls
	longestPause, requestCount int64
	hosts                      []string
	byCaller                   map[string][]*Symptom
	isInvolved, hasBlockedFlow map[string]bool // by host
}

func newFault(s *suspect) *fault {
	return &fault{category: s.category, suspect: s, byCaller: map[string][]*Symptom{}, isInvolved: map[string]bool{}, hasBlockedFlow: map[string]bool{}}
}

func (f *fault) addSymptoms(symptoms ...*Symptom) {
	for _, symptom := range symptoms {
		if len(f.symptoms) > 0 {
			f.longestPause = max(f.longestPause, symptom.Start-f.span.End)
		}
		extent := getExtent(symptom)
		f.symptoms, f.span, f.requestCount = append(f.symptoms, symptom), f.span.Hull(extent), f.requestCount+symptom.RequestCount
		f.hostSpan = f.hostSpan.Hull(timeline.Range{Start: extent.Start + symptom.ClockOffset, End: extent.End + symptom.ClockOffset})
		if position, found := slices.BinarySearch(f.hosts, symptom.HostName); !found && symptom.HostName != "" {
			f.hosts = slices.Insert(f.hosts, position, symptom.HostName)
		}
		f.indexSymptom(symptom)
	}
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
	for _, host := range [...]string{symptom.HostName, symptom.WitnessName} {
		if host != "" {
			f.isInvolved[host] = true
			f.hasBlockedFlow[host] = f.hasBlockedFlow[host] || symptom.Sign.IsOfPath()
		}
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

func (f *fault) isIncident() bool {
	// A lost packet blocks one flow, so the flows to several hosts are evidence enough.
	return f.requestCount >= minRequestCount && (f.span.End-f.span.Start >= minDuration || f.category == pathCategory && f.startsOnSeveralFlows())
}

// startsOnSeveralFlows reports whether the first symptoms of two witnesses overlap.
func (f *fault) startsOnSeveralFlows() bool {
	first := slices.MinFunc(f.symptoms, compareSymptoms)
	return slices.ContainsFunc(f.symptoms, func(other *Symptom) bool {
		return other.WitnessName != first.WitnessName && getExtent(other).Overlaps(getExtent(first))
	})
}
