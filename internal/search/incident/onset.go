package incident

import (
	"cmp"
	"slices"
)

// startsWith reports whether the hosts of f and of other go silent together, in most of the interruptions of the one that
// shows fewer. Those behind one switch still reach each other.
func (f *fault) startsWith(other *fault) bool {
	if f.category != pathCategory || !f.span.Widen(maxPause).Overlaps(other.span) || f.separatesFrom(other.hosts) || other.separatesFrom(f.hosts) {
		return false
	}
	if site := f.suspect.site; site.HasTap(f.suspect.host) && site.HasTap(other.suspect.host) && f.lacksCapture() != other.lacksCapture() {
		return false // one host is down, and the other is running
	}
	if len(f.listOnsets()) > len(other.listOnsets()) {
		f, other = other, f
	}
	fewer, more := f.listOnsets(), other.listOnsets()
	// A common start precedes both onsets, so only the error of the later one can explain their distance.
	ownError, otherError, matchCount := f.estimateOnsetError(), other.estimateOnsetError(), 0
	for _, onset := range fewer {
		if position, _ := slices.BinarySearch(more, onset-ownError); position < len(more) && more[position] <= onset+otherError {
			matchCount++
		}
	}
	return 2*matchCount > len(fewer)
}

// separatesFrom reports whether a flow to one of hosts is blocked in f.
func (f *fault) separatesFrom(hosts []string) bool {
	return slices.ContainsFunc(hosts, func(host string) bool { return f.hasBlockedFlow[host] })
}

// listOnsets returns the start of f, and each later instant at which the flows of several witnesses are blocked after a pause.
// The result is that of the symptoms at the first call.
func (f *fault) listOnsets() []int64 {
	if f.onsets != nil {
		return f.onsets
	}
	type blockStart struct {
		time    int64
		witness string
		// followsLoss says that the calls of the same symptom were undelivered until then.
		followsLoss bool
	}
	var starts []blockStart
	for _, symptom := range f.symptoms {
		starts = append(starts, blockStart{symptom.Start, symptom.WitnessName, false},
			blockStart{symptom.LastStart, symptom.WitnessName, symptom.IsUndelivered})
	}
	slices.SortStableFunc(starts, func(a, b blockStart) int { return cmp.Compare(a.time, b.time) })
	f.onsets = []int64{starts[0].time}
	for position, tolerance := 1, f.estimateOnsetError(); position < len(starts); position++ {
		first := starts[position]
		if first.followsLoss || first.time-starts[position-1].time <= spanTolerance {
			continue
		}
		other := slices.IndexFunc(starts[position:], func(next blockStart) bool { return next.witness != first.witness || next.time > first.time+tolerance })
		if other >= 0 && starts[position+other].time <= first.time+tolerance {
			f.onsets = append(f.onsets, first.time)
		}
	}
	return f.onsets
}

// estimateOnsetError returns how long after the true start of f its first request can have come.
func (f *fault) estimateOnsetError() int64 {
	const meanIntervalCount = 4                     // a longer wait for a request has a probability of 2%
	span := f.span.Intersect(f.suspect.site.Window) // a blocked interval can exceed the window, whose requests alone are counted
	return min(minOnsetError+meanIntervalCount*max(0, span.End-span.Start)/f.requestCount, maxPause)
}
