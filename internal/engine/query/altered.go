package query

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model/wire"
)

// findAlteredEvent returns the other end of a datagram whose header differs between the two taps, or nil. The observation
// names the time of such a datagram as not understood.
func (r *hostReader) findAlteredEvent(probe stitch.Probe) (*wire.Event, error) {
	if probe.Digest == 0 || probe.Radius == 0 {
		return nil, nil
	}
	probe.Digest, probe.FieldDigest = 0, 0
	event, err := r.findEvent(probe, true)
	if event == nil || !slices.ContainsFunc(r.missing, func(absent timeline.Missing) bool {
		return absent.Reason == timeline.NotUnderstood && absent.Contains(event.Time)
	}) {
		return nil, err
	}
	return event, nil
}
