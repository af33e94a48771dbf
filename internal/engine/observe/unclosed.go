package observe

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/packet"
)

// suspectUnclosedConnections adds the time after the last packet of each new connection that falls silent without a close, in
// r.tile or the one before. A burst that takes the reply and the close of such a connection leaves no hole.
func (r *repair) suspectUnclosedConnections(found *suspectedLosses) {
	for tile := r.tile - 1; tile <= r.tile; tile++ {
		connections := r.readPackets(tile).Connections
		for i := range connections {
			opened := &connections[i]
			if opened.GetControlFlags() != packet.SYN {
				continue
			}
			latest := r.readPackets(r.tile).FindConnection(opened.Flow)
			if latest.GetControlFlags()&(packet.FIN|packet.RST) != 0 || r.readPackets(r.tile+1).FindConnection(opened.Flow).FindFirstSegment() != nil {
				continue
			}
			span := r.tile.Range()
			for _, segments := range latest.Segments {
				if len(segments) > 0 {
					span = timeline.Range{Start: max(span.Start, segments[len(segments)-1].Time), End: span.End}
				}
			}
			found.addSpan(opened.Peer, span)
		}
	}
}
