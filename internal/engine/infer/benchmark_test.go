package infer

import (
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
)

// observedHost serves the observations of a testHost without computing them again.
type observedHost map[timeline.Tile]*wire.Observation

func (h observedHost) ReadObservation(tile timeline.Tile, _ bool) (*wire.Observation, error) {
	if observation := h[tile]; observation != nil {
		return observation, nil
	}
	return &wire.Observation{}, nil
}

// BenchmarkTile solves and decodes a tile of 400 runs, of which a quarter overlap another with the same key.
func BenchmarkTile(b *testing.B) {
	h := newTestHost(b, time.Second)
	for index := range int64(400) {
		h.addGrant(1000+600*index-400*(index%4/3), 600, 3000, uint64(index-index%4/3))
	}
	tile := timeline.TileAt(h.events[0].Time)
	observation, _ := h.ReadObservation(tile, false)
	solve := func(b *testing.B) *Solution {
		solution, err := h.solver.SolveTile(0, tile, observedHost{tile: observation}, 1)
		if err != nil {
			b.Fatal(err)
		}
		return solution
	}
	data := solve(b).data
	reportRates := func(b *testing.B) {
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(observation.Events)), "ns/event")
		b.ReportMetric(8*float64(len(data))/float64(len(observation.Events)), "bits/event")
	}
	b.Run("solve", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			solve(b)
		}
		reportRates(b)
	})
	b.Run("decode", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			if _, err := decodeWholeSolution(h.solver, tile, observation.Events, data); err != nil {
				b.Fatal(err)
			}
		}
		reportRates(b)
	})
}
