package infer

import (
	"cmp"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// One write that the drafts lack shifts all equal messages between it and the position at which the alignment assumes it. Most such writes
// follow a packet, so each packet that can cause a message of the backlog and is followed by no write is a candidate for that position.

// getCandidateKey returns the key of the candidate write of messageType that follows the event cause.
func getCandidateKey(cause wire.Ref, messageType wire.TypeIndex) writeKey {
	return writeKey{start: cause, to: deployment.UnknownComponent, index: int(messageType)}
}

// isCandidate reports whether no draft has w.
func (w *write) isCandidate() bool { return w.rule == "" }

// addCandidateWrites adds the candidates for messages within span to writes, which are in time order.
func addCandidateWrites(writes []write, messages []queuedMessage, span timeline.Range, host *program.Host, observations Observations) ([]write, error) {
	var streams []write // the template of the candidates of each
	var causes [][]program.Cause
	for _, message := range messages {
		event := message.event
		index := slices.IndexFunc(streams, func(other write) bool { return other.from == event.From && other.messageType == event.Type })
		if index < 0 {
			index = len(streams)
			streams, causes = append(streams, write{latestTime: wire.OpenEnd, messageType: event.Type, from: event.From}), append(causes, host.ListCauses(event))
		}
		if !slices.Contains(streams[index].receivers, event.To) {
			streams[index].receivers = append(streams[index].receivers, event.To)
		}
	}
	drafted := slices.Clip(writes)
	for tile := timeline.TileAt(span.Start); tile <= min(timeline.TileAt(span.End), timeline.TileAt(span.Start)+maxRunTiles); tile++ {
		observation, err := observations.ReadObservation(tile, true)
		if err != nil {
			return nil, err
		}
		for index, next := range streams {
			for position := range observation.Events {
				event := &observation.Events[position]
				cause := slices.IndexFunc(causes[index], func(cause program.Cause) bool { return cause.Timeout == 0 && cause.Matches(event) })
				if cause < 0 || event.MaxQueueDelay > 0 {
					continue
				}
				next.writeKey, next.time = getCandidateKey(event.Ref(), next.messageType), event.Time+causes[index][cause].Typical.Nanoseconds()
				if span.Contains(next.time) && !hasWriteAfter(drafted, event, &next) {
					writes = append(writes, next)
				}
			}
		}
	}
	slices.SortStableFunc(writes, func(a, b write) int { return cmp.Compare(a.time, b.time) })
	return writes, nil
}

// hasWriteAfter reports whether writes, which are in time order, holds one like candidate that follows the event cause.
func hasWriteAfter(writes []write, cause *wire.Event, candidate *write) bool {
	first, _ := slices.BinarySearchFunc(writes, cause.Time-minSilence, func(next write, time int64) int { return cmp.Compare(next.time, time) })
	isTrigger := !cause.Outbound && cause.Kind != wire.KindReply
	for _, next := range writes[first:] {
		if next.time > candidate.time+(candidate.time-cause.Time)+minStall {
			break
		}
		if next.messageType == candidate.messageType && next.from == candidate.from && (next.start == cause.Ref() || !isTrigger && next.start.Time <= cause.Time) {
			return true
		}
	}
	return false
}
