package blocked

import (
	"testing"
	"time"

	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
)

// The host has one blocked flow, and receives one packet from another peer.
func TestQuietHostIsConnectedIfItHearsAPeerDuringItsBlock(t *testing.T) {
	const start = int64(100 * time.Second)
	block := wire.Block{Start: start, End: start + int64(3*time.Second), Peer: 1}
	for delay, expected := range map[time.Duration]bool{-time.Second: true, 700 * time.Millisecond: false, 2900 * time.Millisecond: true} {
		packets := &flow.Packets{Connections: []flow.Connection{{Peer: 2}}}
		packets.Connections[0].Segments[flow.Inbound] = []flow.Segment{{Time: start + int64(delay)}}
		var connectivity Connectivity
		connectivity.AddBlocks([]wire.Block{block})
		connectivity.AddPackets(packets, start)
		connectivity.AddLaterPackets(packets, GetProvenRange(&block))
		if actual := connectivity.MayBeDisconnected(); actual != expected {
			t.Errorf("with a packet %v after the start, the host may be disconnected: %t, expected %t", delay, actual, expected)
		}
	}
}
