package index

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// getMaxLossLength returns how much longer than getSilence a loss of periodic messages can be, and still be told from a stop.
// A reply is sought as long.
func (r *Rules) getMaxLossLength() int64 { return r.Model.Parameters.MaxActivation }

// maxLostCount is the largest number of messages in a gap of sequence numbers. A larger one follows a restart of the sender.
const maxLostCount = 1 << 12

// LossEvidence is what the captures show about the periodic messages that a silence lacks. A greater value overrules a lesser one.
type LossEvidence uint8

const (
	noEvidence   LossEvidence = iota
	provedStop                // too few are lost to break the silence, or a tap has captured other packets during it
	possibleLoss              // enough is lost, but that can be other messages
	provedLoss                // the sequence numbers lack just the messages of the timer
)

// Resumption describes the silence before an Activity. It is the zero value if there is none, or if no flow spans it.
type Resumption struct {
	PreviousTime int64 // of the stream's last message before the silence
	Evidence     LossEvidence
}

// getTileBit returns the bit of tile in Entry.BusyTiles.
func getTileBit(tile timeline.Tile) uint8 {
	return 1 << (tile.Range().Start % timeline.SlotLength / timeline.TileLength)
}

// hasPackets reports whether the tap captured any packet in tile, whose events are those of observation.
func (b *entryBuilder) hasPackets(tile timeline.Tile, observation *wire.Observation) (bool, error) {
	for index := range observation.Events {
		if observation.Events[index].Origin == wire.Captured {
			return true, nil
		}
	}
	summary, err := b.observer.ReadFlowSummary(b.ctx, b.host, tile)
	return summary.CountFrames() > 0, err
}

// streamHistory holds messages that precede the first of an activity, the latest first.
type streamHistory struct {
	stream []*wire.Event // of its sender and type, on any flow
	flow   []*wire.Event // of its flow, starting with that message
}

// readHistory reads back to the previous message of the stream of event. If a silence follows that, it records the transient
// coverage that it lacks, and reads regularPeriodCount periods more unless the flow has lost nothing.
func (b *entryBuilder) readHistory(event *wire.Event, period int64) (history streamHistory, err error) {
	silence, hasGap := getSilence(period), false
	var missing []timeline.Missing
	start := event.Time - silence - b.rules.getMaxLossLength()
	for tile := timeline.TileAt(event.Time); tile.Range().End > start; tile-- {
		observation, err := b.observer.ReadObservation(b.ctx, b.host, tile)
		if err != nil {
			return history, err
		}
		for _, absent := range observation.Missing {
			if absent.IsTransient() {
				missing = append(missing, absent)
			}
		}
		for index := len(observation.Events) - 1; index >= 0; index-- {
			other := &observation.Events[index]
			if history.flow == nil && other.Ref() == event.Ref() {
				history.flow = append(history.flow, event)
				continue
			} else if history.flow == nil || other.Outbound != event.Outbound || other.Origin == wire.Lost || other.ConnectionError != wire.NoConnectionError {
				continue
			}
			if isSameStream(event, other) {
				if history.stream == nil && event.Time-other.Time <= silence {
					return streamHistory{}, nil
				} else if history.stream == nil {
					start = other.Time - regularPeriodCount*period
				}
				history.stream = append(history.stream, other)
			}
			if other.ID.Flow == event.ID.Flow {
				hasGap = hasGap || b.countLostMessages(other, history.flow[len(history.flow)-1], event.Size) > 0
				history.flow = append(history.flow, other)
			}
		}
		if len(observation.TapMissing) > 0 || !hasGap && history.stream != nil && history.flow[len(history.flow)-1].Time <= history.stream[0].Time {
			break
		}
	}
	b.entry.Missing = append(b.entry.Missing, missing...)
	return history, nil
}

func isSameStream(event, other *wire.Event) bool {
	return other.Type == event.Type && other.From == event.From && (event.Outbound || other.Peer == event.Peer)
}

// classifyResumption returns the Resumption of the activity that event, a message with the given period, starts.
func (b *entryBuilder) classifyResumption(event *wire.Event, period int64) (Resumption, error) {
	history, err := b.readHistory(event, period)
	if err != nil || history.stream == nil {
		return Resumption{}, err
	}
	previousTime, silence := history.stream[0].Time, getSilence(period)
	last := slices.IndexFunc(history.flow, func(other *wire.Event) bool { return other.Time <= previousTime })
	ownCount := 0
	for _, other := range history.stream {
		ownCount += int(convertFlag(other.ID.Flow == event.ID.Flow))
	}
	if last < 0 || ownCount == 0 {
		return Resumption{}, nil
	}
	flowPeriod := period * int64(len(history.stream)) / int64(ownCount) // a timer can alternate between connections
	var fittedTime, possibleTime int64
	for index, later := range history.flow[:last] {
		earlier := history.flow[index+1]
		elapsed, lostCount := later.Time-earlier.Time, b.countLostMessages(earlier, later, event.Size)
		if event.ID.Flow.Transport == wire.RedundantUDP { // heartbeats take sequence numbers too
			if elapsed, err = b.measurePeerSilence(earlier, later); err != nil {
				return Resumption{}, err
			} else if elapsed < silence/2 {
				continue
			}
		} else if fitsTimer(lostCount, flowPeriod, elapsed) {
			fittedTime += elapsed
		}
		possibleTime += min(lostCount*flowPeriod, elapsed)
	}
	switch {
	case event.Time-history.flow[last].Time-fittedTime <= silence/2:
		return Resumption{previousTime, provedLoss}, nil
	case event.Time-previousTime-possibleTime <= silence:
		return Resumption{previousTime, possibleLoss}, nil
	}
	return Resumption{previousTime, provedStop}, nil
}

// measurePeerSilence returns the longest time between two messages of one flow in which the tap has no packet of their peer.
func (b *entryBuilder) measurePeerSilence(earlier, later *wire.Event) (longest int64, err error) {
	start := earlier.Time
	for tile := timeline.TileAt(earlier.Time) + 1; tile < timeline.TileAt(later.Time); tile++ {
		summary, err := b.observer.ReadFlowSummary(b.ctx, b.host, tile)
		if err != nil {
			return 0, err
		}
		for connection := range summary.IterateConnections() {
			if connection.Peer == later.Peer {
				longest, start = max(longest, tile.Range().Start-start), tile.Range().End
			}
		}
	}
	return max(longest, later.Time-start), nil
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
	case flow.Transport == wire.RedundantUDP:
		count = max(distance, 1) - 1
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

// findLossEvidence returns what the tap of last, which is the message of finding, shows about the silence after it. It records
// the unreadable time that leaves this open.
func (r *rollup) findLossEvidence(finding *Finding, last *Record) (evidence LossEvidence) {
	period, history := finding.Duration, r.histories[last.Host]
	span := timeline.Range{Start: last.Time + 1, End: last.Time + getSilence(period) + r.rules.getMaxLossLength() + 1}
	r.requireHistory(last.Host, span.Start, span.End)
	var resumed *Activity
	for _, entry := range history.listEntries(span.Start, span.End) {
		for index := range entry.Activities {
			if activity := &entry.Activities[index]; activity.Last.From == last.From && activity.Last.Type == last.Type && span.Contains(activity.Start) {
				resumed, span.End = activity, activity.Start
			}
		}
	}
	if resumed != nil && resumed.PreviousTime <= last.Time {
		evidence = resumed.Evidence
	}
	if evidence == noEvidence && history.hasBusyTile(span.Start+period, span.End-period) {
		evidence = provedStop
	}
	if evidence == provedLoss {
		span.End += 2*period + 1
		r.requireHistory(last.Host, span.Start, span.End)
		r.requireHistory(last.Peer, span.Start, span.End)
		r.addUnreadableDependencies(finding, last.Peer, span)
		if history.findActivity(last, resumed.Start+period*3/4, span.End-1) == nil {
			evidence = provedStop // one late message is no timer
		}
	}
	r.addUnreadableDependencies(finding, last.Host, span)
	return evidence
}

// hasBusyTile reports whether the tap of h captured a packet in a tile that lies within [start, end).
func (h *hostHistory) hasBusyTile(start, end int64) bool {
	for tile := timeline.TileAt(start-1) + 1; tile.Range().End <= end; tile++ {
		if entries := h.listEntries(tile.Range().Start, tile.Range().End); len(entries) > 0 && entries[0].BusyTiles&getTileBit(tile) != 0 {
			return true
		}
	}
	return false
}

// addUnreadableDependencies is addHostDependencies for the ranges that may hold packets.
func (r *rollup) addUnreadableDependencies(finding *Finding, host deployment.HostIndex, span timeline.Range) {
	count := len(r.coverageDependencies)
	r.addHostDependencies(finding, host, span)
	added := slices.DeleteFunc(r.coverageDependencies[count:], func(dependency CoverageDependency) bool { return !dependency.IsUnreadable() })
	r.coverageDependencies = r.coverageDependencies[:count+len(added)]
}
