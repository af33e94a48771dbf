package observe_test

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

// skewedSource adds skew to the packet times of one host. It reports all time as covered.
type skewedSource struct {
	capture.Source
	host string
	skew int64
}

func (s skewedSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	if host != s.host {
		return s.Source.ReadWindow(ctx, host, span)
	}
	frames, err := capture.ReadFrames(ctx, s.Source, host, timeline.Range{Start: span.Start - s.skew, End: span.End - s.skew})
	packets := slices.Clone(frames)
	for index := range packets {
		packets[index].Time += s.skew
	}
	return capture.Window{Frames: packet.Frames(packets)}, err
}

func TestPeerSkewDoesNotDuplicateMessages(t *testing.T) {
	w := workloadtest.Simulate(t, scenario.Options{Application: "random", Scenario: "loss", HostCount: 8, HostRate: 200, Seed: 104, ProfileMessages: 3000})
	observer, hosts := observe.NewObserver(w.Model), w.Model.Deployment.Hosts
	span := w.ReadQueries(t, workload.WindowQueriesFile)[0].Range()
	for _, skew := range []int64{timeline.TileLength * 6 / 5, -timeline.TileLength * 8 / 5, timeline.TileLength * 9 / 5} {
		for _, peer := range hosts[1:] {
			store := observe.NewMemoryStore(t.Context(), observer, skewedSource{w.Captures, peer.Name, skew})
			copyCounts := map[wire.ID]int{}
			for tile := timeline.TileAt(span.Start); tile <= timeline.TileAt(span.End); tile++ {
				observation, err := observer.ReadObservation(store, 0, tile)
				if err != nil {
					t.Fatal(err)
				}
				for _, event := range observation.Events {
					if event.Origin != wire.Lost {
						copyCounts[event.ID]++
					}
				}
			}
			if copyCount := slices.Max(slices.Collect(maps.Values(copyCounts))); copyCount != 1 {
				t.Errorf("with a skew of %v on %s, a message of %s occurs %d times", time.Duration(skew), peer.Name, hosts[0].Name, copyCount)
			}
		}
	}
}
