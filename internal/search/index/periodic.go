package index

import (
	"cmp"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// missedPeriods is the number of periods without a message after which a periodic message has stopped.
const missedPeriods = 4

// regularPeriodCount is the number of consecutive periods on the wire that show that a timer addresses no peer on its own host.
// Without them, it is the least number of periods without a message after which a timer that has such a peer has stopped.
const regularPeriodCount = 16

// GetMaxSilence bounds the time after a periodic message that decides whether it has stopped.
func (r *Rules) GetMaxSilence() int64 {
	return max(missedPeriods*maxPeriod, maxSilentPeriodCount*r.LongestPeriod) + r.getMaxLossLength() + 2*r.LongestPeriod
}

// maxSilentPeriodCount bounds countSilentPeriods. It suffices for 23 local peers to each remote one.
const maxSilentPeriodCount = 264

// countSilentPeriods returns after how many silent periods a timer has stopped that chooses among peerCount peers, localCount of them
// on its own host. A random choice makes that silence as improbable as regularPeriodCount periods are with one local peer of two.
func countSilentPeriods(localCount, peerCount int) (count int64) {
	for probability := 1.0; probability > 1.0/(1<<regularPeriodCount) && count < maxSilentPeriodCount; count++ {
		probability *= float64(localCount) / float64(peerCount)
	}
	return max(count, regularPeriodCount)
}

// listStopped returns the periodic messages in the block after which their sender fell silent.
func (r *rollup) listStopped() []Finding {
	var findings []Finding
	activities, lastRecords := r.mergeActivities()
	isListed := map[*Record]bool{} // under skew, each copy of a message can end a merged activity
	addIfStopped := func(copies []*Record, recurred bool) {
		finding := Finding{*copies[0], Stopped}
		finding.Duration = r.rules.getExpectation(finding.From, finding.Type).period
		if r.block.Range().Contains(finding.Time) && !isListed[copies[0]] && r.hasStopped(&finding, copies, recurred) {
			findings, isListed[copies[0]] = append(findings, finding), true
		}
	}
	for index, activity := range activities {
		if !r.block.Range().Widen(wire.MaxSkew).Contains(activity.Last.Time) {
			continue
		}
		period := r.rules.getExpectation(activity.Last.From, activity.Last.Type).period
		if index+1 < len(activities) && activities[index+1].getStream() == activity.getStream() &&
			activities[index+1].Start <= activity.Last.Time+getSilence(period) {
			continue
		}
		addIfStopped(listCopies(lastRecords[activity.Last.Key], &activity.Last), hasRecurred(activities[:index+1], period))
	}
	// Skew shortens a silence between merged activities. It shows whole at the taps of the sender and of a receiver.
	sentActivities := r.listSentActivities()
	senders := map[uint64][]deployment.HostIndex{} // by stream
	for _, sent := range sentActivities {
		if hosts := senders[sent.getStream()]; !slices.Contains(hosts, sent.Last.Host) {
			senders[sent.getStream()] = append(hosts, sent.Last.Host)
		}
	}
	for _, sent := range sentActivities {
		if !r.block.Range().Contains(sent.Last.Time) || r.continuesAtTap(&sent.Last) {
			continue
		}
		copies := listCopies(lastRecords[sent.Last.Key], &sent.Last)
		if len(copies) > 1 && !slices.ContainsFunc(copies, r.continuesAtTap) && !r.hasOtherSender(&sent.Last, senders[sent.getStream()]) {
			addIfStopped(copies, false)
		}
	}
	return findings
}

// listSentActivities returns the activities at the taps of their senders.
func (r *rollup) listSentActivities() (sent []*Activity) {
	for _, history := range r.histories {
		if history == nil {
			continue
		}
		for _, entry := range history.entries {
			for index := range entry.Activities {
				if entry.Activities[index].Last.Outbound {
					sent = append(sent, &entry.Activities[index])
				}
			}
		}
	}
	return sent
}

// findActivity returns the latest activity of the stream of record that overlaps [start, end] at the tap of h, or nil.
func (h *hostHistory) findActivity(record *Record, start, end int64) *Activity {
	for _, entry := range slices.Backward(h.listEntries(start, end+1)) {
		for index := range slices.Backward(entry.Activities) {
			if activity := &entry.Activities[index]; activity.Last.From == record.From && activity.Last.Type == record.Type &&
				activity.Start <= end && activity.Last.Time >= start {
				return activity
			}
		}
	}
	return nil
}

// continuesAtTap reports whether the tap of last captured its stream again before that counts as stopped.
func (r *rollup) continuesAtTap(last *Record) bool {
	silence := getSilence(r.rules.getExpectation(last.From, last.Type).period)
	return r.histories[last.Host].findActivity(last, last.Time+1, last.Time+silence) != nil
}

// hasOtherSender reports whether another of senders may have continued the stream of last in time, as after a failover.
func (r *rollup) hasOtherSender(last *Record, senders []deployment.HostIndex) bool {
	silence := getSilence(r.rules.getExpectation(last.From, last.Type).period)
	return slices.ContainsFunc(senders, func(host deployment.HostIndex) bool {
		if host == last.Host {
			return false
		}
		activity := r.histories[host].findActivity(last, last.Time-wire.MaxSkew, last.Time+silence+wire.MaxSkew)
		return activity != nil && activity.Last.Outbound
	})
}

// getSilence returns for how long a message with the given period must be absent to have stopped.
func getSilence(period int64) int64 { return max(minSilence, missedPeriods*period) }

// listCopies returns each tap's record of last among records, which have its key: the sender's, then by host.
func listCopies(records []*Record, last *Record) []*Record {
	copies := slices.DeleteFunc(slices.Clone(records), func(record *Record) bool { return !isNear(record.Time, last.Time) })
	slices.SortFunc(copies, func(a, b *Record) int {
		return cmp.Or(cmp.Compare(convertFlag(b.Outbound), convertFlag(a.Outbound)), cmp.Compare(a.Host, b.Host), cmp.Compare(b.Time, a.Time))
	})
	return slices.CompactFunc(copies, func(a, b *Record) bool { return a.Host == b.Host })
}

// hasStopped reports whether the message of finding, which no other follows, recurred at its period, and a tap with one of its
// copies then captured a silence. recurred is the result of hasRecurred. It records the absent coverage that leaves this open.
func (r *rollup) hasStopped(finding *Finding, copies []*Record, recurred bool) bool {
	period := finding.Duration
	recurred = recurred || slices.ContainsFunc(copies, func(tapRecord *Record) bool { return r.hasRecurredAtTap(tapRecord, period) })
	lookback := 2 * period
	if localCount, peerCount := r.rules.countPeriodicReceivers(&finding.Record); recurred && localCount > 0 {
		lookback = (regularPeriodCount + 1) * period
		recurred = slices.ContainsFunc(copies, func(tapRecord *Record) bool { return r.isRegularAtTap(tapRecord, period) })
		silence := max(minSilence, countSilentPeriods(localCount, peerCount)*period)
		resumesAtTap := func(last *Record) bool {
			return r.histories[last.Host].findActivity(last, last.Time+1, last.Time+silence) != nil
		}
		if !recurred && !slices.ContainsFunc(copies, resumesAtTap) && r.confirmSilence(finding, copies, true, lookback, silence) {
			return true
		}
	}
	return r.confirmSilence(finding, copies, recurred, lookback, getSilence(period))
}

// confirmSilence reports whether recurred holds and a tap covers the given silence after its copy. It records the absent coverage
// of that silence, or of lookback unless recurred, and sets finding.IsPossible.
func (r *rollup) confirmSilence(finding *Finding, copies []*Record, recurred bool, lookback, silence int64) bool {
	isSilent := false
	for _, tapRecord := range copies {
		past := timeline.Range{Start: tapRecord.Time - lookback, End: tapRecord.Time}
		future := timeline.Range{Start: tapRecord.Time, End: tapRecord.Time + silence}
		for _, host := range []deployment.HostIndex{tapRecord.Host, tapRecord.Peer} {
			r.requireHistory(host, past.Start, future.End)
			if recurred {
				r.addHostDependencies(finding, host, future)
			} else {
				r.addHostDependencies(finding, host, past)
			}
		}
		isSilent = isSilent || r.histories[tapRecord.Host].isCovered(future)
	}
	finding.IsPossible = r.mayBecomeHidden(finding, copies, silence)
	if !recurred || !isSilent {
		return false
	}
	evidence := noEvidence
	for _, last := range copies {
		evidence = max(evidence, r.findLossEvidence(finding, last))
	}
	finding.IsPossible = finding.IsPossible || evidence == noEvidence || evidence == possibleLoss
	return evidence != provedLoss
}

// isRegularAtTap reports whether the tap of last captured its stream in each of the regularPeriodCount periods before it.
func (r *rollup) isRegularAtTap(last *Record, period int64) bool {
	for index := range int64(regularPeriodCount) {
		expected := getInstant(last.Time - (index+1)*period).Widen(period * 3 / 5)
		if r.histories[last.Host].findActivity(last, expected.Start, expected.End) == nil {
			return false
		}
	}
	return true
}

// hasRecurredAtTap reports whether the tap of last captured its stream from 3/4 of period to twice period earlier. Merged
// activities cannot show that within maxActivityGap, since they hold the times of several clocks.
func (r *rollup) hasRecurredAtTap(last *Record, period int64) bool {
	return r.histories[last.Host].findActivity(last, last.Time-2*period, last.Time-period*3/4) != nil
}

// hasRecurred reports whether the last of activities shows period, since production may run a timer more slowly than
// the profile did. Under skew, the previous activity can be the other tap's copy of the same message.
func hasRecurred(activities []*Activity, period int64) bool {
	latest := activities[len(activities)-1]
	for _, earlier := range slices.Backward(activities) {
		if earlier.getStream() != latest.getStream() {
			break
		} else if earlier.Last.Key != latest.Last.Key {
			return latest.Last.Time-earlier.Last.Time <= 2*period
		} else if earlier.Last.Time-earlier.Start > max(period, maxActivityGap) {
			return true
		} else if earlier != latest && earlier.Last.Host == latest.Last.Host { // the protocol repeats its keys
			return latest.Last.Time-earlier.Last.Time <= 2*period
		}
		latest = earlier
	}
	return false
}

// mergeActivities returns the union over all taps, sorted by stream and time, and each tap's last records by key.
func (r *rollup) mergeActivities() (merged []*Activity, lastRecords map[uint64][]*Record) {
	lastRecords = map[uint64][]*Record{}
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
				lastRecords[activity.Last.Key] = append(lastRecords[activity.Last.Key], &activity.Last)
			}
		}
	}
	slices.SortFunc(activities, func(a, b keyedActivity) int {
		return cmp.Or(cmp.Compare(a.stream, b.stream), cmp.Compare(a.start, b.start))
	})
	for _, activity := range activities {
		last := len(merged) - 1
		if last < 0 || merged[last].getStream() != activity.stream || activity.Start-merged[last].Last.Time > maxActivityGap {
			merged = append(merged, new(*activity.Activity))
		} else if compareRecords(&activity.Last, &merged[last].Last) > 0 {
			merged[last].Last = activity.Last
		}
	}
	return merged, lastRecords
}

// getStream returns a number that identifies the sender and the type of a.
func (a *Activity) getStream() uint64 {
	return uint64(uint32(a.Last.From))<<32 | uint64(uint32(a.Last.Type))
}
