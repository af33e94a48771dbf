package delay

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"kilntrace/internal/model"
)

func sampleDelay(random *rand.Rand, median float64) int64 {
	return int64(median * math.Exp(0.5*random.NormFloat64()))
}

func learnDelay(random *rand.Rand, median float64) *Delay {
	histogram := model.Histogram{}
	for range 5000 {
		histogram[model.HistogramBin(sampleDelay(random, median))]++
	}
	return NewDelay(Smooth(histogram))
}

func TestChainMatchesSampledSumsAndJoins(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	prefix := NewTrie().AfterInbound.Append(learnDelay(random, 200e3))
	chain := prefix.Append(learnDelay(random, 900e3)).JoinAfter(prefix.Depth(), prefix.Append(learnDelay(random, 600e3)))
	condition := Condition{Noise: 1, Slowdown: 4, Overhead: 50 * Microsecond}
	samples := make([]Ticks, 20000)
	for index := range samples {
		sum := sampleDelay(random, 200e3) + max(sampleDelay(random, 900e3), sampleDelay(random, 600e3))
		samples[index] = FromNanoseconds(2*sum) + condition.Overhead
	}
	slices.Sort(samples)
	for _, share := range []float64{0.05, 0.25, 0.5, 0.75, 0.95} {
		survival := chain.Curve(condition).Survival(samples[int(share*float64(len(samples)))])
		if math.Abs(float64(survival)-(1-share)) > 0.03 {
			t.Errorf("survival at quantile %v is %v", share, survival)
		}
	}
}

func TestDensityIntegratesToOneUnderEveryNoise(t *testing.T) {
	chain := NewTrie().AfterOutbound.Append(learnDelay(rand.New(rand.NewPCG(2, 2)), 100e3))
	for noise := range int8(noiseLevels + 1) {
		var total float32
		for bin, center := range binCenters {
			total += chain.Curve(Condition{Noise: noise}).Density(center, 0) * float32(binEdges[bin+1]-binEdges[bin])
		}
		if total < 0.99 || total > 1.01 {
			t.Errorf("noise %d: total mass %v", noise, total)
		}
	}
}

func TestSmallSampleLeavesUnseenDelaysPossible(t *testing.T) {
	single := NewDelay(Smooth(model.Histogram{model.HistogramBin(100e3): 1}))
	if single.Longest < 2*Millisecond {
		t.Fatalf("one sample of 100 µs rules out delays above %d ns", single.Longest.Nanoseconds())
	}
}

func TestOutermostCentersMatchTheAxis(t *testing.T) {
	if binCenters[0] != firstCenter || binCenters[binCount-1] != lastCenter {
		t.Errorf("centers %d and %d, expected %d and %d", binCenters[0], binCenters[binCount-1], firstCenter, lastCenter)
	}
}
