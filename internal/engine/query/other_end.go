package query

import (
	"slices"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Under clock skew, findEvent would read as far beyond the time of a probe as its other end lies before it. Each of those tiles reads as far
// again in the taps of its peers, so a fresh query would await three times the skew. journal/bug-fresh-queries-under-skew.md has the measurements.

// skewLifetime is the number of tiles for which a host counts as skewed after a lookup has found it so.
const skewLifetime = timeline.Tile(int64(time.Minute) / timeline.TileLength)

// skewTable holds, by host, the latest timeline.Tile in which a lookup has measured its clock over a tile from a peer's, or 0. It only orders
// searches, and extends waits.
type skewTable []atomic.Int64

// IsSkewed reports whether a lookup near instant has measured the clock of host over a tile from that of a peer.
func (e *Engine) IsSkewed(host deployment.HostIndex, instant int64) bool {
	distance := timeline.TileAt(instant) - timeline.Tile(e.skewedTiles[host].Load())
	return e.skewedTiles[host].Load() != 0 && max(distance, -distance) <= skewLifetime
}

// findOtherEnd is findEvent for a probe with the time of another tap. isAtOffset says that event is the result of findEventAtOffset.
func (r *hostReader) findOtherEnd(probe stitch.Probe) (event *wire.Event, isAtOffset bool, err error) {
	if probe.Radius > timeline.TileLength {
		earlier := r.dependencies
		// Both searches can find a repetition of a datagram, so their order must not depend on earlier queries.
		if probe.Digest != 0 || r.engine.reproducibleReads || !r.engine.IsSkewed(r.host, probe.Time) {
			near := probe
			near.Radius = timeline.TileLength
			if event, err = r.findEvent(near, false); event != nil || err != nil {
				return event, false, err
			}
			r.dependencies = earlier
		}
		if event, err = r.findEventAtOffset(probe); event != nil || err != nil {
			return event, true, err
		}
		r.dependencies = earlier
	}
	event, err = r.findEvent(probe, false)
	return event, false, err
}

// findEventAtOffset returns the event of probe if the two clocks differ by over a tile, and it lies where the offset of earlier packets puts it.
// It returns nil for a datagram that may have occurred before, since its earlier repetitions can have falsified that offset.
func (r *hostReader) findEventAtOffset(probe stitch.Probe) (*wire.Event, error) {
	for _, peer := range r.listProbedPeers(probe) {
		offset, err := r.engine.observer.BoundOffset(r.tileLoader, r.host, peer, timeline.SlotAt(probe.Time).Range().Start) // the lookups of a slot share it
		if err != nil {
			return nil, err
		}
		shift := (offset.Start + offset.End) / 2
		distance := max(shift, -shift)
		if distance <= timeline.TileLength || distance > probe.Radius {
			continue
		}
		for _, host := range [...]deployment.HostIndex{r.host, peer} {
			r.engine.skewedTiles[host].Store(int64(timeline.TileAt(probe.Time)))
		}
		shifted := probe
		shifted.Time, shifted.Radius = probe.Time-shift, min(offset.End-shift, probe.Radius-distance)
		event, err := r.findEvent(shifted, true)
		if event == nil && err == nil {
			continue
		} else if err != nil || probe.Digest == 0 {
			return event, err
		}
		shifted.Time, shifted.Radius = event.Time-probe.Radius-1, probe.Radius
		if repetition, err := r.findEvent(shifted, true); repetition != nil || err != nil {
			return nil, err
		}
		if missing, err := r.listTapMissing(shifted.Time, shifted.Radius); len(missing) > 0 || err != nil {
			return nil, err
		}
		return event, nil
	}
	return nil, nil
}

// listProbedPeers returns the other captured hosts that can be at the far end of the message of probe.
func (r *hostReader) listProbedPeers(probe stitch.Probe) []deployment.HostIndex {
	site, remote := r.engine.model.Deployment, probe.ID.Flow.Source
	if probe.Outbound {
		remote = probe.ID.Flow.Destination
	}
	return slices.DeleteFunc(slices.Clone(site.ListAddressHosts(remote.Addr())), func(peer deployment.HostIndex) bool {
		return peer == r.host || !site.Hosts[peer].IsCaptured()
	})
}
