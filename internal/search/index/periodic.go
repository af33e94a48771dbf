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
		if index > 0 && compareStreams(activities[index-1], activity) == 0 {
			previous = activities[index-1]
		}
		if index+1 < len(activities) && compareStreams(activities[index+1], activity) == 0 {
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
	var activities []*Activity
	for _, history := range r.histories {
		if history == nil {
			continue
		}
		for _, entry := range history.entries {
			for index := range entry.Activities {
				activities = append(activities, &entry.Activities[index])
			}
		}
	}
	slices.SortFunc(activities, func(a, b *Activity) int { return cmp.Or(compareStreams(a, b), cmp.Compare(a.Start, b.Start)) })
	var merged []*Activity
	for _, activity := range activities {
		last := len(merged) - 1
		if last < 0 || compareStreams(merged[last], activity) != 0 || activity.Start-merged[last].Last.Time > maxActivityGap {
			merged = append(merged, new(*activity))
		} else if compareRecords(&activity.Last, &merged[last].Last) > 0 {
			merged[last].Last = activity.Last
		}
	}
	return merged
}

func compareStreams(a, b *Activity) int {
	return cmp.Or(cmp.Compare(a.Last.From, b.Last.From), cmp.Compare(a.Last.Type, b.Last.Type))
}
