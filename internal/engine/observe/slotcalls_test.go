package observe_test

import (
	"context"
	"encoding/binary"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

// alterCallID changes the call id of one message in 300, equally at both taps. A reply then has no call, or an old one.
func (s *editableWorkload) alterCallID(frame *packet.Frame) bool {
	const udpHeaderSize, tcpSizeOffset = 8, portsOffset + 12
	if len(frame.Data) <= tcpSizeOffset || binary.BigEndian.Uint16(frame.Data[etherTypeOffset:]) != 0x0800 {
		return true
	}
	transport, start := wire.UDP, portsOffset+udpHeaderSize
	if packet.Protocol(frame.Data[protocolOffset]) == packet.TCP {
		transport, start = wire.TCP, portsOffset+4*int(frame.Data[tcpSizeOffset]>>4)
	}
	ports := frame.Data[portsOffset:]
	index := s.model.Protocol.FindProtocolByPorts(transport, binary.BigEndian.Uint16(ports), binary.BigEndian.Uint16(ports[2:]))
	if index < 0 || len(frame.Data) < start+s.model.Protocol.Protocols[index].HeaderSize {
		return true
	}
	described := &s.model.Protocol.Protocols[index]
	header := frame.Data[start : start+described.HeaderSize]
	if hash := xxhash.Sum64(header); hash%300 == 0 {
		lowBytes := header[described.Header.CallID.Offset+described.Header.CallID.Size-2:]
		change := [...]int{1, 40, 5000, -1, -40, -5000}[hash/300%6]
		binary.BigEndian.PutUint16(lowBytes, binary.BigEndian.Uint16(lowBytes)+uint16(change))
	}
	return true
}

func TestSearchForACallSkipsSlotsWithTheSameResult(t *testing.T) {
	s := newSite(t, workloadtest.Simulate(t, scenario.Options{HostCount: 6, HostRate: 100, Seed: 1, ProfileMessages: 5000, Duration: 50 * time.Second}))
	hosts := s.listCapturedHosts()
	s.changeFrames(s.alterCallID, hosts...)
	absentTile := timeline.TileAt(s.coverage.Start + int64(12*time.Second))
	source := sourceFunc(func(host string, span timeline.Range) (capture.Window, error) {
		if host == s.getName(hosts[0]) && span == absentTile.Range() {
			return capture.Window{Missing: []timeline.Missing{{Host: host, Range: span, Reason: timeline.Unavailable}}}, nil
		}
		return s.ReadWindow(context.Background(), host, span)
	})
	observer := observe.NewObserver(s.model)
	skipping := observe.CallSearchStore{MemoryStore: observe.NewMemoryStore(t.Context(), observer, source), MessageKeys: map[observe.Key]bool{}}
	reference := observe.CallSearchStore{MemoryStore: observe.NewMemoryStore(t.Context(), observer, source), MessageKeys: map[observe.Key]bool{}, DisablesSummaries: true}
	var readCount, referenceCount int // of the tiles that are over 4 s old
	countOldTiles := func(store observe.CallSearchStore, tile timeline.Tile) (count int) {
		for key := range store.MessageKeys {
			if key.Tile < tile-16 {
				count++
			}
		}
		clear(store.MessageKeys)
		return count
	}
	for _, host := range hosts {
		for tile := timeline.TileAt(s.coverage.Start); tile < timeline.TileAt(s.coverage.End); tile++ {
			observation, expected := requireValue(observer.ReadObservation(skipping, host, tile))(t), requireValue(observer.ReadObservation(reference, host, tile))(t)
			if !isSameObservation(observation, expected) {
				t.Fatalf("the observation of host %d in tile %d depends on the summaries", host, tile)
			}
			readCount, referenceCount = readCount+countOldTiles(skipping, tile), referenceCount+countOldTiles(reference, tile)
		}
	}
	t.Logf("old tiles read: %d, and %d without summaries", readCount, referenceCount)
	if referenceCount < 1000 || 4*readCount > referenceCount {
		t.Errorf("the searches read %d old tiles, and %d without summaries; expected at most a quarter of at least 1000", readCount, referenceCount)
	}
}
