package query

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model/wire"
)

// requireNoDistantCopy makes the time of probe count as missing, if the host has sent its message beyond the distance within which two
// ends are joined. The test of the clocks overlooks a skew that passes the limit only briefly, as when a tap stalls.
//
// Only a received message is searched, since it must have passed its sender's tap. A sent one is absent in every outage, and its
// search would delay those answers. A reply is joined through its call.
func (r *hostReader) requireNoDistantCopy(probe stitch.Probe) error {
	if !probe.Outbound || probe.Lost || probe.IsReply || probe.Radius < stitch.MaxSkew || probe.ID.Ordinal&wire.ConnectionErrorOrdinal != 0 {
		return nil
	}
	probe.Radius *= 2
	sent, err := r.findEvent(probe, true)
	if sent == nil || sent.Peer < 0 {
		return err
	}
	// An equal datagram, with a wrapped sequence number, has a copy of its own.
	reverse, receiver := stitch.NewProbe(sent.Peer, sent), r.newHostReader(sent.Peer)
	reverse.Outbound, reverse.Radius = false, stitch.MaxSkew
	received, err := receiver.findEvent(reverse, true)
	if r.addMissing(receiver.missing, true); received != nil || err != nil {
		return err
	}
	missing := timeline.Missing{Host: r.engine.hostNames[r.host], Range: timeline.TileAt(probe.Time).Range(), Reason: timeline.ClockSkew}
	if sent.Time < probe.Time {
		missing.Reason, missing.Detail = timeline.NotUnderstood, "a peer's tap has one of its messages over 2 s later; check the clocks and the delay between them"
	}
	r.missing = append(r.missing, missing)
	return nil
}
