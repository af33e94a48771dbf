package ingest

import (
	"math"
	"testing"
)

func TestOnlyAMuchSlowerCollectorOfABusyClusterHasALowerSpeed(t *testing.T) {
	for name, test := range map[string]struct {
		utilizations  [3]float64
		expectedSpeed float64 // of the first collector; 0 if it has none
	}{
		"equal":             {[...]float64{0.3, 0.3, 0.3}, 1},
		"within tolerance":  {[...]float64{0.36, 0.3, 0.3}, 1},
		"a third as fast":   {[...]float64{0.9, 0.3, 0.3}, speedTolerance / 3},
		"faster":            {[...]float64{0.1, 0.3, 0.3}, 1},
		"nearly idle peers": {[...]float64{0.09, 0.01, 0.01}, 0},
	} {
		var history speedHistory
		for interval := range 10 {
			samples := map[string]passSample{}
			for index, utilization := range test.utilizations {
				samples[string(rune('a'+index))] = passSample{float64(interval) * balanceInterval.Seconds() * utilization, 1000}
			}
			history.addSamples(samples)
		}
		if speed := history.getSpeeds()["a"]; math.Abs(speed-test.expectedSpeed) > 0.001 {
			t.Errorf("%s: speed %.3f, expected %.3f", name, speed, test.expectedSpeed)
		}
	}
}
