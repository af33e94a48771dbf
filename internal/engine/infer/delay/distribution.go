package delay

import (
	"maps"
	"math/bits"
	"slices"

	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/model"
)

// Distribution is a probability mass per bin of the axis.
type Distribution [binCount]float32

// defaultMedian is the delay, in nanoseconds, assumed where the profile has no sample at all.
const defaultMedian = 100_000

// Smooth estimates a distribution from a profiled histogram by kernel density estimation on a log scale.
// The fewer the samples, the wider the kernel and the heavier the tail that is added for unseen delays.
func Smooth(histogram model.Histogram) *Distribution {
	bins := slices.Sorted(maps.Keys(histogram))
	total := 0
	for _, count := range histogram {
		total += count
	}
	result := new(Distribution)
	if total == 0 {
		result.addLogLogistic(defaultMedian, 1, 1)
		return result
	}
	findQuantile := func(share float64) float64 {
		seen := 0
		index := slices.IndexFunc(bins, func(bin int) bool {
			seen += histogram[bin]
			return float64(seen) >= share*float64(total)
		})
		return float64(model.BinDuration(bins[index]))
	}
	// The spread is in octaves, shrunk toward a typical one as if by 4 samples.
	spread := (float64(logspace.Log2(findQuantile(0.75)/findQuantile(0.25))*float64(total)) + 4) / float64(total+4)
	width := max(0.36*min(spread, 1.5)*logspace.Exp2(-0.2*logspace.Log2(float64(total))), 0.02)
	tailShare := 0.004 + 1/float64(total+2)
	for _, bin := range bins {
		result.addLogLogistic(float64(model.BinDuration(bin)), width, (1-tailShare)*float64(histogram[bin])/float64(total))
	}
	result.addLogLogistic(2*findQuantile(0.5), 0.9, tailShare)
	return result
}

// addLogLogistic adds mass with the given median in nanoseconds and scale in octaves.
func (d *Distribution) addLogLogistic(median, scale, mass float64) {
	center := logspace.Log2(median)
	below := 0.0
	for bin := negativeBins; bin < binCount; bin++ {
		position := (edgeLogarithms()[bin+1] - center) / scale
		if position < -16 {
			continue
		}
		cumulative := 1 / (1 + logspace.Exp2(-1.4427*position))
		d[bin] += float32(mass * (cumulative - below))
		below = cumulative
		if position > 20 {
			return
		}
	}
}

// addAt adds mass at t, split between two bins so that its mean is preserved.
func (d *Distribution) addAt(t Ticks, mass float32) {
	bin, fraction := locateBin(t)
	upper := float32(mass * fraction)
	d[bin] += float32(mass) - upper
	d[bin+1] += upper
}

// addScaled adds the distribution of factor*X + shift with the given total mass, X being from source.
func (d *Distribution) addScaled(source *Distribution, factor float32, shift Ticks, mass float32) {
	for bin, binMass := range source {
		d.addAt(Ticks(min(float32(binCenters[bin])*factor, float32(MaxTicks)))+shift, binMass*mass)
	}
}

// Mix returns the distribution that is other with the given probability, and otherwise d.
func (d *Distribution) Mix(other *Distribution, share float32) *Distribution {
	mixture := new(Distribution)
	for bin := range mixture {
		mixture[bin] = float32(d[bin]*(1-share)) + float32(other[bin]*share)
	}
	return mixture
}

// MultiplyLogUniform returns the distribution of d times a factor whose logarithm is uniform, from 1 to maxFactor.
func (d *Distribution) MultiplyLogUniform(maxFactor uint) *Distribution {
	product, count := new(Distribution), bits.Len(maxFactor)
	for exponent := range count {
		product.addScaled(d, float32(int(1)<<exponent), 0, 1/float32(count))
	}
	return product
}

// takeMaximum returns the distribution of the larger of two independent delays.
func takeMaximum(a, b *Distribution) *Distribution {
	result := new(Distribution)
	var belowA, belowB float32
	for bin := range result {
		result[bin] = float32(a[bin]*(belowB+b[bin])) + float32(b[bin]*belowA)
		belowA += a[bin]
		belowB += b[bin]
	}
	return result
}

// Quantile returns the delay below which the given share of the mass lies.
func (d *Distribution) Quantile(share float32) Ticks {
	above := 1 - share
	for bin := binCount - 1; bin >= 0; bin-- {
		if d[bin] > above {
			return binEdges[bin+1] - Ticks(above/d[bin]*float32(binEdges[bin+1]-binEdges[bin]))
		}
		above -= d[bin]
	}
	return binEdges[0]
}

// SmoothSigned is Smooth for a difference of two times, of which there must be samples.
func SmoothSigned(histogram model.SignedHistogram) *Distribution {
	positive, negative := float32(histogram.Positive.Total()), float32(histogram.Negative.Total())
	result := new(Distribution)
	result.addScaled(Smooth(histogram.Positive), 1, 0, (positive+0.5)/(positive+negative+1))
	result.addScaled(Smooth(histogram.Negative), -1, 0, (negative+0.5)/(positive+negative+1))
	return result
}
