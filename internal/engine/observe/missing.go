package observe

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// interruptsStage reports whether the stages of an observation must name absent wherever they reach it. They pass over a hole, as over the
// time outside the capture: the packets on both sides give their diagnoses and repairs. requireInterruptions names the holes that can change a message.
func interruptsStage(absent timeline.Missing) bool { return absent.IsUnreadable() && !absent.IsHole() }

// selectUnreadableWithHoles is selectUnreadable for a search that takes the absence of a packet as a fact.
func selectUnreadableWithHoles(missing []timeline.Missing) []timeline.Missing {
	return slices.DeleteFunc(slices.Clone(missing), func(absent timeline.Missing) bool { return !absent.IsUnreadable() })
}

// selectUnreadable returns the entries of missing that are transient or have expired.
func selectUnreadable(missing []timeline.Missing) (unreadable []timeline.Missing) {
	for _, entry := range missing {
		if interruptsStage(entry) {
			unreadable = append(unreadable, entry)
		}
	}
	return unreadable
}

func hasUnreadable(missing []timeline.Missing) bool {
	return slices.ContainsFunc(missing, interruptsStage)
}

// convertCauses returns tile of host as not understood, once for each of causes that is not empty.
func (o *Observer) convertCauses(host deployment.HostIndex, tile timeline.Tile, causes ...string) (missing []timeline.Missing) {
	for _, cause := range causes {
		if cause != "" {
			missing = append(missing, timeline.Missing{
				Host:   o.model.Deployment.Hosts[host].Name,
				Range:  tile.Range(),
				Reason: timeline.NotUnderstood,
				Detail: cause,
			})
		}
	}
	return missing
}

// splitMissing returns the absent coverage that makes a result partial, and the rest: the ranges outside
// neighbourhood that are neither transient nor expired.
func splitMissing(all []timeline.Missing, neighbourhood timeline.Range) (required, optional []timeline.Missing) {
	for _, missing := range timeline.NormalizeMissing(slices.Clone(all)) {
		if !interruptsStage(missing) {
			for _, outside := range timeline.SubtractRanges([]timeline.Range{missing.Range}, []timeline.Range{neighbourhood}) {
				optional = append(optional, timeline.Missing{
					Host:   missing.Host,
					Range:  outside,
					Reason: missing.Reason,
					Detail: missing.Detail,
				})
			}
			missing.Range = missing.Intersect(neighbourhood)
		}
		if !missing.IsEmpty() {
			required = append(required, missing)
		}
	}
	return required, optional
}

// requireCallSearch makes the host's earlier time that is not understood count for observation, if that has a reply
// without a captured call. The call may lie in that time.
func (r *reader) requireCallSearch(observation *wire.Observation, tile timeline.Tile) {
	if len(observation.OptionalMissing) == 0 || !slices.ContainsFunc(observation.Events, func(event wire.Event) bool {
		return event.Kind == wire.KindReply && event.Origin != wire.Lost && (event.Call == nil || ledger.IsDerived(event.Call.ID))
	}) {
		return
	}
	searched := timeline.Range{Start: tile.Range().Start - r.model.Parameters.MaxActivation, End: tile.Range().Start}
	for _, absent := range r.selectOwnMissing(observation.OptionalMissing, searched) {
		if absent.Reason == timeline.NotUnderstood {
			observation.Missing = append(observation.Missing, absent)
		}
	}
	observation.Missing = timeline.NormalizeMissing(observation.Missing)
}

// selectInterruptions returns the entries of missing that are holes of the capture. It modifies missing.
func selectInterruptions(missing []timeline.Missing) []timeline.Missing {
	return slices.DeleteFunc(missing, func(absent timeline.Missing) bool { return !absent.IsHole() })
}

// requireInterruptions makes the holes count for observation that can hide the other end of one of its calls or messages, at any distance.
// Those of the decoder can also add or remove an event, so a selection depends on them.
func requireInterruptions(observation *wire.Observation, paired *pairing) {
	if paired.decoded == nil || len(paired.decoded.Interruptions)+len(paired.interruptions) == 0 {
		return
	}
	observation.Missing = timeline.NormalizeMissing(slices.Concat(observation.Missing, paired.decoded.Interruptions, paired.interruptions))
	observation.Awaited = timeline.NormalizeMissing(slices.Concat(observation.Awaited, paired.decoded.Interruptions))
}

// appendClipped appends the parts of missing that lie in span to list.
func appendClipped(list, missing []timeline.Missing, span timeline.Range) []timeline.Missing {
	for _, entry := range missing {
		entry.Range = entry.Intersect(span)
		if !entry.IsEmpty() {
			list = append(list, entry)
		}
	}
	return list
}

// selectOwnMissing returns the host's own entries of missing, clipped to span. Clock skew hides no packet
// of the host's tap, and is left out.
func (r *reader) selectOwnMissing(missing []timeline.Missing, span timeline.Range) []timeline.Missing {
	name := r.model.Deployment.Hosts[r.host].Name
	own := slices.DeleteFunc(appendClipped(nil, missing, span), func(entry timeline.Missing) bool {
		return entry.Host != name || entry.Reason == timeline.ClockSkew
	})
	if len(own) == 0 {
		return nil
	}
	return own
}

// selectRelevant returns the entries of r.unrecovered and r.recoveryMissing that can change events, the observation of tile. Those
// of other tiles can only if an event with their host, or the call of one, is lost. An unreadable range counts for any lost event or
// hole, since a recovered packet may narrow or fill it, and next to tile, into which its burst may reach.
func (r *reader) selectRelevant(tile timeline.Tile, events []wire.Event) []timeline.Missing {
	if len(r.unrecovered)+len(r.recoveryMissing) == 0 {
		return nil
	}
	isAffected := map[string]bool{}
	hosts := r.model.Deployment.Hosts
	for i := range events {
		event := &events[i]
		if event.Origin == wire.Lost || event.Kind == wire.KindReply && (event.Call == nil || ledger.IsDerived(event.Call.ID)) {
			isAffected[hosts[event.Peer].Name] = true
		}
	}
	hasLoss := len(isAffected) > 0 || len(r.listHoles(tile.Range())) > 0
	relevant := slices.DeleteFunc(slices.Clone(r.unrecovered), func(m timeline.Missing) bool {
		isRequired := interruptsStage(m) && (hasLoss || m.Overlaps(tile.Range().Widen(burstRadius)))
		return !isAffected[m.Host] && !isRequired && !m.Overlaps(tile.Range())
	})
	if hasLoss || len(r.recoveryMissing) == 0 {
		return append(relevant, r.recoveryMissing...)
	}
	relevant = append(relevant, r.readRepaired(tile).recoveryMissing...)
	for i := range events {
		if call := events[i].Call; call != nil && !tile.Range().Contains(call.Time) {
			repaired := r.readRepaired(timeline.TileAt(call.Time))
			if slices.Contains(repaired.lossTimes, call.Time) || slices.Contains(repaired.doubtTimes, call.Time) {
				relevant = append(relevant, selectUnreadable(repaired.recoveryMissing)...)
			}
		}
	}
	return relevant
}
