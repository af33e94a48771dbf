package repair

import "time"

// minExclusion is the least time for which repair goes on without a collector whose requests fail.
const minExclusion = 5 * time.Second

// failureTable holds the collectors, by id, on which one kind of request fails although their heartbeats show no fault.
type failureTable map[string]failure

type failure struct {
	since         time.Time // the start of the first of the consecutive failed requests
	excludedUntil time.Time // zero while the collector is asked
}

// recordResult excludes a collector once its requests have failed for repairGracePeriod. The exclusion grows with the
// time that a request takes to fail, so that a hung collector takes at most a fifth of the time.
func (t failureTable) recordResult(id string, start, end time.Time, err error) {
	if err == nil {
		delete(t, id)
		return
	}
	entry, found := t[id]
	if !found {
		entry.since = start
	}
	if end.Sub(entry.since) >= repairGracePeriod {
		entry.excludedUntil = end.Add(max(minExclusion, 4*end.Sub(start)))
	}
	t[id] = entry
}

func (t failureTable) isExcluded(id string) bool { return !t[id].excludedUntil.IsZero() }

// endExclusions reports whether any collector is now asked again.
func (t failureTable) endExclusions(now time.Time) (hasEnded bool) {
	for id, entry := range t {
		if t.isExcluded(id) && now.After(entry.excludedUntil) {
			t[id], hasEnded = failure{since: entry.since}, true
		}
	}
	return hasEnded
}
