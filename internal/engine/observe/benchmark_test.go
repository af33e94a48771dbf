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

// BenchmarkReadTiles derives every tile of every host from frames in memory: the host's own messages
// (tap), and its events after recovery and pairing (observation).
func BenchmarkReadTiles(b *testing.B) {
	w := workloadtest.OpenOrSimulate(b, *workloadFlag, scenario.Options{HostCount: 40, Seed: 1})
	site, coverage := w.Model.Deployment, getCoverage(b, w)
	windows, packetCount := map[observe.Key]capture.Window{}, 0
	var keys []observe.Key
	for index, host := range site.Hosts {
		for tile := timeline.TileAt(coverage.Start); tile <= timeline.TileAt(coverage.End) && host.IsCaptured(); tile++ {
			key := observe.Key{Host: deployment.HostIndex(index), Tile: tile}
			window := requireValue(w.Captures.ReadWindow(b.Context(), host.Name, tile.Range()))(b)
			frames := capturetest.ReadFrames(b, window.Frames)
			window.Frames, packetCount = packet.Frames(frames), packetCount+len(frames)
			keys, windows[key] = append(keys, key), window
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
	for _, name := range []string{"tap", "observation"} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				store := observe.NewMemoryStore(b.Context(), observer, source)
				for _, key := range keys {
					if name == "tap" {
						requireValue(observer.ReadTap(store, key.Host, key.Tile))(b)
					} else {
						requireValue(observer.ReadObservation(store, key.Host, key.Tile))(b)
					}
				}
			}
			capturetest.ReportPacketRate(b, packetCount)
		})
	}
}

// BenchmarkFindReply searches the reply to each call of one tile in turn.
func BenchmarkFindReply(b *testing.B) {
	w := simulateWorkload(b, "full")
	observer := observe.NewObserver(w.Model)
	store, tile := observe.NewMemoryStore(b.Context(), observer, w.Captures), timeline.TileAt(getCoverage(b, w).Start)+8
	calls := slices.DeleteFunc(slices.Clone(requireValue(observer.ReadObservation(store, 0, tile))(b).Events),
		func(event wire.Event) bool { return event.Kind != wire.KindCall })
	finder := observer.NewReplyFinder(store, 0)
	for i := 0; b.Loop(); i++ {
		if _, _, err := finder.FindReply(&calls[i%len(calls)]); err != nil {
			b.Fatal(err)
		}
	}
}
