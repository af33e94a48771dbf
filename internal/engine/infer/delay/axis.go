// Package delay turns the model's histograms into densities of the time between two wire events.
package delay

import (
	"math/bits"
	"sync"

	"kilntrace/internal/engine/infer/logspace"
)

// Ticks is a duration, or a time relative to some origin, in units of 256 ns.
type Ticks int32

const (
	tickShift = 8
	// Microsecond and Millisecond are rounded to whole ticks.
	Microsecond Ticks = 4
	Millisecond Ticks = 3906
	// MaxTicks (137 s) bounds every value, so that a sum of three does not overflow.
	MaxTicks Ticks = 1 << 29
)

// FromNanoseconds converts nanoseconds, saturating at MaxTicks in both directions.
func FromNanoseconds(nanoseconds int64) Ticks {
	return Ticks(min(max(nanoseconds>>tickShift, -int64(MaxTicks)), int64(MaxTicks)))
}

// Nanoseconds is the inverse of FromNanoseconds.
func (t Ticks) Nanoseconds() int64 { return int64(t) << tickShift }

// The axis has 8 bins per doubling of |t| + 16 µs, from -4 ms to 68 s. Negative delays occur because
// packets of different flows can reach the tap in another order than they were sent.
const (
	negativeBins = 64
	binCount     = negativeBins + 176
	axisOffset   = 64
	// firstCenter and lastCenter are the centers of the outermost bins.
	firstCenter Ticks = -(31<<9 - axisOffset)
	lastCenter  Ticks = 31<<23 - axisOffset
)

var (
	binEdges   [binCount + 1]Ticks
	binCenters [binCount]Ticks
	// inverseSpacing[i] is 1 / (binCenters[i+1] - binCenters[i]).
	inverseSpacing [binCount]float32
)

func init() {
	for i := range binCount - negativeBins + 1 {
		edge := Ticks(8+i%8)<<(i/8+3) - axisOffset
		binEdges[negativeBins+i] = edge
		if i <= negativeBins {
			binEdges[negativeBins-i] = -edge
		}
	}
	for i := range binCenters {
		binCenters[i] = (binEdges[i] + binEdges[i+1]) / 2
	}
	for i := range binCount - 1 {
		inverseSpacing[i] = 1 / float32(binCenters[i+1]-binCenters[i])
	}
}

// findBin returns the bin of a duration within the axis.
func findBin(t Ticks) int {
	if t < 0 {
		return negativeBins - 1 - findMagnitudeBin(-t-1)
	}
	return negativeBins + findMagnitudeBin(t)
}

func findMagnitudeBin(t Ticks) int {
	x := uint32(t + axisOffset)
	length := bits.Len32(x)
	return (length-7)*8 + int(x>>(length-4)&7)
}

// locateBin returns the last bin whose center is not after t, and how far t lies toward the next center.
// It clamps t to the axis.
func locateBin(t Ticks) (bin int, fraction float32) {
	t = min(max(t, firstCenter), lastCenter-1)
	bin = findBin(t)
	bin += int((t - binCenters[bin]) >> 31) // a branch would be mispredicted half the time
	return bin, float32(float32(t-binCenters[bin]) * inverseSpacing[bin])
}

// edgeLogarithms holds the base-2 logarithm of each positive bin edge in nanoseconds.
var edgeLogarithms = sync.OnceValue(func() *[binCount + 1]float64 {
	var logarithms [binCount + 1]float64
	for bin := negativeBins + 1; bin <= binCount; bin++ {
		logarithms[bin] = logspace.Log2(float64(binEdges[bin].Nanoseconds()))
	}
	return &logarithms
})
