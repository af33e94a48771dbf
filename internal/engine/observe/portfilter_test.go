package observe_test

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/packet"
)

func (s deltaStore) PeekDelta(_ deployment.HostIndex, tile timeline.Tile) []byte {
	return s.deltas[tile]
}

// TestLateRetransmissionIsFoundWithoutTheTilesInBetween repeats the last TCP payload of a host, and the reverse segments
// that follow it, 50 s later.
func TestLateRetransmissionIsFoundWithoutTheTilesInBetween(t *testing.T) {
	const delay = int64(50 * time.Second)
	s := newSite(t, simulateWorkload(t, "full"))
	host := s.listCapturedHosts()[0]
	var parser packet.Parser
	var repeated []packet.Frame
	acknowledgements := map[packet.Flow]packet.Frame{}
	for _, frame := range slices.Backward(s.frames[s.getName(host)]) {
		var parsed packet.Packet
		frame.Time += delay
		if !parser.Parse(&frame, &parsed) || parsed.Protocol != packet.TCP {
			continue
		}
		if acknowledgement, found := acknowledgements[parsed.Reverse()]; found && len(parsed.Payload) > 0 {
			repeated = []packet.Frame{frame, acknowledgement}
			break
		}
		if len(parsed.Payload) == 0 {
			acknowledgements[parsed.Flow] = frame
		}
	}
	s.addFrames(host, repeated...)
	observer := observe.NewObserver(s.model)
	tile := timeline.TileAt(repeated[0].Time)
	computed := observe.NewMemoryStore(t.Context(), observer, s)
	stored := deltaStore{observe.NewMemoryStore(t.Context(), observer, s), map[timeline.Tile][]byte{}, new([]timeline.Tile)}
	firstSilent := timeline.TileAt(s.coverage.End) + 8
	lastDistant := tile - timeline.Tile(timeline.CountTiles(int64(16*time.Second))) - 1
	for silent := firstSilent; silent <= lastDistant; silent++ {
		stored.deltas[silent] = requireValue(observer.EncodeDelta(computed, host, silent))(t)
	}
	indexed := indexedStore{deltaStore{observe.NewMemoryStore(t.Context(), observer, s), nil, stored.windows}, firstSilent, lastDistant}
	for name, store := range map[string]observe.Store{"packets": computed, "deltas": stored, "a port index": indexed} {
		if events := requireValue(observer.ReadTap(store, host, tile))(t).Events; len(events) > 0 {
			t.Errorf("from %s, the retransmission gives %+v", name, events)
		}
	}
	if index := slices.IndexFunc(*stored.windows, func(read timeline.Tile) bool { return stored.deltas[read] != nil }); index >= 0 {
		t.Errorf("the search read the packets of tile %d, whose delta or index excludes the connection", (*stored.windows)[index])
	}
}

// indexedStore is an observe.PortIndex for a host that is silent from the tile firstSilent to lastSilent.
type indexedStore struct {
	deltaStore
	firstSilent, lastSilent timeline.Tile
}

func (s indexedStore) ExcludesPorts(_ deployment.HostIndex, tile timeline.Tile, _ packet.PortHash) bool {
	return s.firstSilent <= tile && tile <= s.lastSilent
}

func (s indexedStore) Memoize(key observe.Key, compute func(observe.Store) (observe.Result, error)) (observe.Result, error) {
	return s.deltaStore.Memoize(key, func(observe.Store) (observe.Result, error) { return compute(s) })
}
