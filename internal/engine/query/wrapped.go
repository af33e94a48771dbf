package query

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model/wire"
)

// listMissingRivals returns the absent coverage of the host that may hold a better match for probe than event, which is then
// probably another datagram with the same wrapped or restarted sequence number. It returns nil if event is to be accepted.
func (r *hostReader) listMissingRivals(probe stitch.Probe, event *wire.Event) ([]timeline.Missing, error) {
	anyFields := probe
	anyFields.FieldDigest = 0
	if probe.Digest == 0 || anyFields.AcceptsOnly(event) {
		return nil, nil
	}
	if !probe.Accepts(event) { // a datagram with equal fields takes precedence at any distance
		return r.listTapMissing(probe.Time, probe.Radius)
	}
	distance := max(event.Time-probe.Time, probe.Time-event.Time)
	if distance <= timeline.TileLength { // package check requires such ends to be joined
		return nil, nil
	}
	missing, err := r.listTapMissing(probe.Time, distance-1)
	if len(missing) == 0 {
		return nil, err
	}
	// If event repeats within twice its distance on the far side of probe.Time, it also does nearer to probe.Time.
	probe.Time, probe.Radius = event.Time+distance+1, distance
	if event.Time < anyFields.Time {
		probe.Time = event.Time - distance - 1
	}
	if repetition, err := r.findEvent(probe, true); repetition == nil {
		return nil, err
	}
	return missing, nil
}

// nameWrappedSkew names the time of probe as timeline.ClockSkew if no transit explains its distance from event, and that datagram
// repeats. Any skew up to probe.Radius is then plausible, and only the skew tells which of the two is the copy.
func (r *hostReader) nameWrappedSkew(probe stitch.Probe, event *wire.Event) ([]timeline.Missing, error) {
	transit := event.Time - probe.Time
	if event.Outbound {
		transit = -transit
	}
	if probe.Digest == 0 || -(wire.MaxCopyDistance-wire.MaxSkew) <= transit && transit <= timeline.TileLength {
		return nil, nil
	}
	missing := timeline.Missing{
		Host: r.engine.hostNames[r.host], Range: timeline.TileAt(probe.Time).Range(), Reason: timeline.ClockSkew,
		Detail: "equal datagrams repeat within the possible skew, so their copies in the two taps may be joined wrongly",
	}
	probe.Radius /= 2
	for _, probe.Time = range [...]int64{event.Time - probe.Radius - 1, event.Time + probe.Radius + 1} {
		if repetition, err := r.findEvent(probe, true); repetition != nil || err != nil {
			return []timeline.Missing{missing}, err
		}
	}
	return nil, nil
}

// listTapMissing returns the absent coverage of the host's own tap within radius of instant.
func (r *hostReader) listTapMissing(instant, radius int64) (missing []timeline.Missing, err error) {
	span := timeline.Range{Start: instant - radius, End: instant + radius + 1}
	for tile := timeline.TileAt(span.Start); tile <= timeline.TileAt(span.End-1); tile++ {
		observation, err := r.loadObservation(tile)
		if err != nil {
			return nil, err
		}
		missing = append(missing, observation.TapMissing...)
	}
	missing = slices.DeleteFunc(missing, func(absent timeline.Missing) bool { return !absent.Overlaps(span) })
	return timeline.NormalizeMissing(missing), nil
}
