package index

import (
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// maxLossLength is how much longer than getSilence a loss of periodic messages can be, and still be told from a stop.
const maxLossLength = int64(8 * time.Second)

// maxLostCount is the largest number of messages in a gap of sequence numbers. A larger one follows a restart of the sender.
const maxLostCount = 1 << 12

// findLossStart returns the Activity.LossStart of the activity that event, a message with the given period, starts.
func (b *entryBuilder) findLossStart(event *wire.Event, period int64) (int64, error) {
	silence := getSilence(period)
	var missing []timeline.Missing
	defer func() { b.entry.Missing = append(b.entry.Missing, missing...) }()
	var next *wire.Event     // the earliest message of the flow so far, from event on
	var previous *wire.Event // of the stream, on any flow
	var lostTime int64
	for tile := timeline.TileAt(event.Time); tile >= timeline.TileAt(event.Time-silence-maxLossLength); tile-- {
		observation, err := b.observer.ReadObservation(b.ctx, b.host, tile)
		if err != nil {
			return 0, err
		}
		for _, absent := range observation.Missing {
			if absent.IsTransient() {
				missing = append(missing, absent)
			}
		}
		for index := len(observation.Events) - 1; index >= 0; index-- {
			other := &observation.Events[index]
			if next == nil && other.Ref() == event.Ref() {
				next = event
				continue
			}
			if next == nil || other.Outbound != event.Outbound || other.Origin == wire.Lost || other.ConnectionError != wire.NoConnectionError {
				continue
			}
			if previous == nil && other.Type == event.Type && other.From == event.From && (event.Outbound || other.Peer == event.Peer) {
				if previous = other; event.Time-previous.Time <= silence {
					missing = nil
					return 0, nil
				}
			}
			if other.ID.Flow != event.ID.Flow {
				continue
			}
			if elapsed := next.Time - other.Time; fitsTimer(b.countLostMessages(other, next, event.Size), period, elapsed) {
				lostTime += elapsed
			}
			if next = other; previous != nil && event.Time-other.Time-lostTime <= silence/2 {
				return previous.Time, nil
			} else if previous != nil {
				return 0, nil
			}
		}
		if len(observation.TapMissing) > 0 {
			break
		}
	}
	return 0, nil
}

// fitsTimer reports whether a timer sends about lostCount messages between two that are elapsed apart. Any other loss can be
// that of a burst with which a stopped sender resumes.
func fitsTimer(lostCount, period, elapsed int64) bool {
	const toleranceDivisor = 10
	difference := (lostCount+1)*period - elapsed
	return lostCount > 0 && max(difference, -difference) <= elapsed/toleranceDivisor
}

// countLostMessages returns how many messages of the given size fit between the sequence numbers of two messages of one flow.
func (b *entryBuilder) countLostMessages(earlier, later *wire.Event, size uint32) int64 {
	var count uint32
	distance := uint32(later.ID.Sequence - earlier.ID.Sequence)
	switch description, flow := b.rules.Model.Protocol, later.ID.Flow; {
	case flow.Transport == wire.TCP && size > 0:
		count = (distance - earlier.Size + size/2) / size
	case flow.Transport == wire.UDP && later.ID.Sequence > 1: // a restarted sender begins with 0 or 1
		if index := description.FindProtocol(flow); index >= 0 {
			count = (distance - 1) & (1<<(8*description.Protocols[index].Header.Sequence.Size) - 1)
		}
	}
	if count > maxLostCount {
		return 0
	}
	return int64(count)
}

// isLostAtTap reports whether the stream of last resumes at its tap after a loss that explains the silence, and recurs. It
// records the unreadable time that leaves this open.
func (r *rollup) isLostAtTap(finding *Finding, last *Record) bool {
	period, history := finding.Duration, r.histories[last.Host]
	span := timeline.Range{Start: last.Time + 1, End: last.Time + getSilence(period) + maxLossLength + 1}
	r.requireHistory(last.Host, span.Start, span.End)
	var resumed *Activity
	for _, entry := range history.listEntries(span.Start, span.End) {
		for index := range entry.Activities {
			if activity := &entry.Activities[index]; activity.Last.From == last.From && activity.Last.Type == last.Type && span.Contains(activity.Start) {
				resumed, span.End = activity, activity.Start
			}
		}
	}
	isLost := resumed != nil && resumed.LossStart != 0 && resumed.LossStart <= last.Time
	if isLost {
		span.End += 2*period + 1
		r.requireHistory(last.Host, span.Start, span.End)
		r.requireHistory(last.Peer, span.Start, span.End)
		r.addUnreadableInfluences(finding, last.Peer, span)
	}
	r.addUnreadableInfluences(finding, last.Host, span)
	return isLost && history.findActivity(last, resumed.Start+period*3/4, span.End-1) != nil
}

// addUnreadableInfluences is addHostInfluences for the ranges that may hold packets.
func (r *rollup) addUnreadableInfluences(finding *Finding, host deployment.HostIndex, span timeline.Range) {
	count := len(r.influences)
	r.addHostInfluences(finding, host, span)
	added := slices.DeleteFunc(r.influences[count:], func(influence Influence) bool { return !influence.IsUnreadable() })
	r.influences = r.influences[:count+len(added)]
}
