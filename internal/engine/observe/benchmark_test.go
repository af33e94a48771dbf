package observe_test

import (
	"slices"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

// BenchmarkReadTiles derives every tile of every host from frames in memory: the host's own messages (tap), its events
// after recovery and pairing (observation), those and their deltas (encode), and the events from the deltas (apply).
func BenchmarkReadTiles(b *testing.B) {
	w := workloadtest.OpenOrSimulate(b, *workloadFlag, scenario.Options{HostCount: 40, Seed: 1})
	site := w.Model.Deployment
	coverage := getCoverage(b, w)
	windows, packetCount := map[observe.Key]capture.Window{}, 0
	var keys []observe.Key
	for index, host := range site.Hosts {
		for tile := timeline.TileAt(coverage.Start); tile <= timeline.TileAt(coverage.End) && host.IsCaptured(); tile++ {
			key := observe.Key{Host: deployment.HostIndex(index), Tile: tile}
			window := requireValue(w.Captures.ReadWindow(b.Context(), host.Name, tile.Range()))(b)
			frames := capturetest.ReadFrames(b, window.Frames)
			window.Frames, packetCount = packet.Frames(frames), packetCount+len(frames)
			keys = append(keys, key)
			windows[key] = window
		}
	}
	source := sourceFunc(func(name string, span timeline.Range) (capture.Window, error) {
		host, _ := site.FindHost(name)
		if window, found := windows[observe.Key{Host: host, Tile: timeline.TileAt(span.Start)}]; found {
			return window, nil
		}
		return w.Captures.ReadWindow(b.Context(), name, span)
	})
	observer := observe.NewObserver(w.Model)
	deltas := map[deployment.HostIndex]map[timeline.Tile][]byte{}
	stages := []struct {
		name     string
		readTile func(store observe.Store, key observe.Key)
	}{
		{"tap", func(store observe.Store, key observe.Key) {
			requireValue(observer.ReadTap(store, key.Host, key.Tile))(b)
		}},
		{"observation", func(store observe.Store, key observe.Key) {
			requireValue(observer.ReadObservation(store, key.Host, key.Tile))(b)
		}},
		{"encode", func(store observe.Store, key observe.Key) {
			if deltas[key.Host] == nil {
				deltas[key.Host] = map[timeline.Tile][]byte{}
			}
			deltas[key.Host][key.Tile] = requireValue(observer.EncodeDelta(store, key.Host, key.Tile))(b)
		}},
		{"apply", func(store observe.Store, key observe.Key) {
			stored := uncachedObservationStore{store, key.Tile, deltas[key.Host][key.Tile]}
			requireValue(observer.ReadObservation(stored, key.Host, key.Tile))(b)
		}},
	}
	for _, stage := range stages {
		b.Run(stage.name, func(b *testing.B) {
			b.ReportAllocs()
			var counts exchangeCounts
			for b.Loop() {
				counts = exchangeCounts{}
				store := countingStore{MemoryStore: observe.NewMemoryStore(b.Context(), observer, source), counts: &counts}
				for _, key := range keys {
					stage.readTile(store, key)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*packetCount), "ns/packet")
			b.ReportMetric(float64(counts.requestCount)/float64(len(keys)), "exchanges/tile")
			b.ReportMetric(float64(counts.batchCount)/float64(len(keys)), "batches/tile")
			if size := 0; stage.name == "encode" {
				for _, key := range keys {
					size += len(deltas[key.Host][key.Tile])
				}
				b.ReportMetric(float64(size)/float64(len(keys)), "B/tile")
			}
		})
	}
}

// BenchmarkFindReply searches the reply to each call of one tile in turn.
func BenchmarkFindReply(b *testing.B) {
	w := simulateWorkload(b, "full")
	observer := observe.NewObserver(w.Model)
	store := observe.NewMemoryStore(b.Context(), observer, w.Captures)
	tile := timeline.TileAt(getCoverage(b, w).Start) + 8
	calls := slices.DeleteFunc(slices.Clone(requireValue(observer.ReadObservation(store, 0, tile))(b).Events),
		func(event wire.Event) bool { return event.Kind != wire.KindCall })
	finder := observer.NewLedger(store, 0)
	for i := 0; b.Loop(); i++ {
		if _, err := finder.FindReply(&calls[i%len(calls)]); err != nil {
			b.Fatal(err)
		}
	}
}
