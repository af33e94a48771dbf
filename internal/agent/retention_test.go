package agent

import (
	"runtime"
	"testing"
	"weak"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/capture"
)

func TestSealerKeepsNoSealedPacketAlive(t *testing.T) {
	s, tile := newSealer(startTime), timeline.TileAt(startTime)
	addTile := func(count, size int) (sealed []pendingSegment) {
		tile++
		batch := capture.Batch{Watermark: tile.Range().End + sealDelay}
		for range count {
			batch.Packets = append(batch.Packets, capture.Packet{Time: tile.Range().Start, Data: make([]byte, size)})
		}
		s.addBatch(batch, 0)
		return s.takePendingSegments()
	}
	addTile(10000, 60) // leaves room for many packets
	sealedData := weak.Make(&addTile(10, 60000)[0].packets[0].Data[0])
	if runtime.GC(); sealedData.Value() != nil {
		t.Error("the data of a sealed packet is still reachable")
	}
	runtime.KeepAlive(s)
}
