package index

import (
	"cmp"
	"slices"
)

// missedPeriods is the number of periods without a message after which a periodic message has stopped.
const missedPeriods = 4

// listStopped returns the periodic messages in the block after which their sender fell silent.
func (r *rollup) listStopped() []Finding {
	var findings []Finding
	activities := r.mergeActivities()
	for index, activity := range activities {
		if !r.block.Range().Contains(activity.Last.Time) {
			continue
		}
		var previous, next *Activity
		if index > 0 && activities[index-1].getStream() == activity.getStream() {
			previous = activities[index-1]
		}
		if index+1 < len(activities) && activities[index+1].getStream() == activity.getStream() {
			next = activities[index+1]
		}
		finding := Finding{activity.Last, Stopped}
		finding.Duration = r.rules.getExpectation(finding.From, finding.Type).period
		if r.hasStopped(previous, activity, next, finding.Duration) {
			findings = append(findings, finding)
		}
	}
	return findings
}

// hasStopped reports whether activity recurred at period, and its last tap then captured a silence.
func (r *rollup) hasStopped(previous, activity, next *Activity, period int64) bool {
	last := &activity.Last
	silence := max(minSilence, missedPeriods*period)
	if next != nil && next.Start <= last.Time+silence {
		return false
	}
	r.requireHistory(last.Peer, last.Time-2*period, last.Time+silence)
	r.requireHistory(last.Host, last.Time-2*period, last.Time+silence)
	// Production may run the timer more slowly than the profile did, so the period must have been seen.
	recurred := last.Time-activity.Start >= max(period, maxActivityGap) || previous != nil && last.Time-previous.Last.Time <= 2*period
	return recurred && r.histories[last.Host].findCoverageEnd(last.Time) >= last.Time+silence
}

// mergeActivities returns the union over all taps, sorted by stream and time.
func (r *rollup) mergeActivities() []*Activity {
	type keyedActivity struct {
		stream uint64
		start  int64
		*Activity
	}
	var activities []keyedActivity
	for _, history := range r.histories {
		if history == nil {
			continue
		}
		for _, entry := range history.entries {
			for index := range entry.Activities {
				activity := &entry.Activities[index]
				activities = append(activities, keyedActivity{activity.getStream(), activity.Start, activity})
			}
		}
	}
	slices.SortFunc(activities, func(a, b keyedActivity) int {
		return cmp.Or(cmp.Compare(a.stream, b.stream), cmp.Compare(a.start, b.start))
	})
	var merged []*Activity
	for _, activity := range activities {
		last := len(merged) - 1
		if last < 0 || merged[last].getStream() != activity.stream || activity.Start-merged[last].Last.Time > maxActivityGap {
			merged = append(merged, new(*activity.Activity))
		} else if compareRecords(&activity.Last, &merged[last].Last) > 0 {
			merged[last].Last = activity.Last
		}
	}
	return merged
}

// getStream returns a number that identifies the sender and the type of a.
func (a *Activity) getStream() uint64 {
	return uint64(uint32(a.Last.From))<<32 | uint64(uint32(a.Last.Type))
}
