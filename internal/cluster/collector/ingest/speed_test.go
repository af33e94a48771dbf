package ingest

import (
	"math"
	"testing"
)

func TestSpeedsOfABusyClusterFollowTheTimeOfThePasses(t *testing.T) {
	for name, test := range map[string]struct {
		utilizations  [3]float64
		expectedSpeed float64 // of the first collector; 0 if it has none
	}{
		"equal":             {[...]float64{0.3, 0.3, 0.3}, 1},
		"within tolerance":  {[...]float64{0.32, 0.3, 0.3}, 1},
		"a third as fast":   {[...]float64{0.6, 0.2, 0.2}, speedTolerance / 3},
		"saturated":         {[...]float64{1, 0.8, 0.8}, speedTolerance * 0.8 / saturationFactor},
		"faster":            {[...]float64{0.1, 0.3, 0.3}, maxSpeed},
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
