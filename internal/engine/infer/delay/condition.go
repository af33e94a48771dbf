package delay

import (
	"sync"

	"kilntrace/internal/engine/infer/logspace"
)

// Condition says how the delays of one component at one time differ from the profile's.
// The zero value is the condition that is not known yet, whose densities are broad.
type Condition struct {
	// Noise selects the tap jitter and queueing delay, from 1 to noiseLevels.
	Noise int8
	// Slowdown multiplies every delay by 2^(Slowdown/4).
	Slowdown int8
	// Overhead is the time that a received and a sent message together spend between tap and application.
	Overhead Ticks
}

// Congested is a condition under which both short delays and long waits are plausible.
var Congested = Condition{Noise: 6, Overhead: 24 * Microsecond}

// noises lists the median jitter of the tap, the share of sent messages that the network stack holds back,
// and the share and median of waits in a queue. Times are nanoseconds.
var noises = [...]struct{ jitter, heldShare, waitShare, waitMedian float64 }{
	{3e3, 0.002, 0.005, 100e3},
	{8e3, 0.01, 0.02, 100e3},
	{8e3, 0.04, 0.05, 80e3},
	{10e3, 0.03, 0.25, 100e3},
	{10e3, 0.02, 0.45, 180e3},
	{10e3, 0.02, 0.65, 380e3},
	{10e3, 0.02, 0.8, 900e3},
	{10e3, 0.02, 0.9, 2500e3},
	{10e3, 0.02, 0.9, 8000e3},
}

// heldMedian is the median time, in nanoseconds, for which a message is held back.
const heldMedian = 180e3

const noiseLevels = len(noises)

// iterateNeighbors yields the conditions that differ from c by one increment.
func (c Condition) iterateNeighbors(yield func(Condition) bool) {
	overheadStep := max(c.Overhead/4, 12*Microsecond)
	for _, change := range [...]Condition{
		{Noise: 1},
		{Slowdown: 1},
		{Overhead: overheadStep},
		{Noise: 1, Slowdown: -1},
		{Slowdown: -1, Overhead: 2 * overheadStep},
	} {
		for _, sign := range [...]int8{1, -1} {
			next := Condition{c.Noise + sign*change.Noise, c.Slowdown + sign*change.Slowdown, c.Overhead + Ticks(sign)*change.Overhead}
			isValid := next.Noise >= 1 && int(next.Noise) <= noiseLevels && next.Overhead >= 0 &&
				next.Slowdown >= minSlowdown && next.Slowdown <= maxSlowdown
			if isValid && !yield(next) {
				return
			}
		}
	}
}

// The range of Condition.Slowdown: from 16 times faster to 64 times slower.
const minSlowdown, maxSlowdown = -16, 24

// speeds holds the inverse of the factor of each slowdown, from minSlowdown on.
var speeds = func() (result [64]float32) {
	for index := range result {
		result[index] = float32(logspace.Exp2(-float64(index+minSlowdown) / 4))
	}
	return result
}()

func (c Condition) getSpeed() float32 { return speeds[(c.Slowdown-minSlowdown)&63] }

// noiseDistribution is the noise between a wire event and the next sent message. After a sent message it can
// be negative, since the tap may have seen that one late.
type noiseDistribution struct{ afterInbound, afterOutbound *Distribution }

var noiseDistributions = sync.OnceValue(func() (result [noiseLevels]noiseDistribution) {
	for level, noise := range noises {
		var late, early, wait, centered Distribution
		late.addLogLogistic(noise.jitter, 0.5, 1-noise.heldShare)
		late.addLogLogistic(heldMedian, 0.55, noise.heldShare)
		early.addScaled(&late, -1, 0, 1)
		wait.addAt(0, float32(1-noise.waitShare))
		wait.addLogLogistic(noise.waitMedian, 0.55, noise.waitShare)
		sent := convolve(&late, &wait)
		centered.addScaled(sent, 1, -FromNanoseconds(int64(noise.jitter)), 1)
		result[level] = noiseDistribution{&centered, convolve(sent, &early)}
	}
	return result
})

func (c *Chain) addNoise(level int8) *Distribution {
	if c.IsAfterInbound() {
		return convolve(c.computeSum(), noiseDistributions()[level-1].afterInbound)
	}
	return convolve(c.computeSum(), noiseDistributions()[level-1].afterOutbound)
}

// table is a distribution prepared for lookups.
type table struct {
	median, long, tail Ticks
	// floor is the least density of a delay below the median: a fitted condition must not rule one out.
	floor float32
	peak  float32
	// segments holds the density per tick at each bin's center, and its slope toward the next.
	segments [binCount]struct{ density, slope float32 }
	survival [binCount + 1]float32
}

func (c *Chain) buildTable(noise int8) *table {
	var mass Distribution
	if noise == 0 {
		var overhead Ticks
		if c.IsAfterInbound() {
			overhead = 50 * Microsecond
		}
		idle, busy := c.addNoise(3), c.addNoise(6)
		mass.addScaled(idle, 0.5, 0, 0.05)
		mass.addScaled(idle, 1, 0, 0.3)
		mass.addScaled(idle, 1, overhead, 0.4)
		mass.addScaled(idle, 2, overhead, 0.15)
		mass.addScaled(busy, 1, overhead, 0.07)
		mass.addScaled(busy, 4, overhead, 0.03)
	} else {
		mass = *c.addNoise(noise)
	}
	result := &table{long: mass.Quantile(0.997), tail: mass.Quantile(0.99998), median: mass.Quantile(0.5)}
	result.floor = 0.001 / float32(max(result.median, 50*Microsecond))
	for bin := binCount - 1; bin >= 0; bin-- {
		segment := &result.segments[bin]
		segment.density = mass[bin] / float32(binEdges[bin+1]-binEdges[bin])
		if bin < binCount-1 {
			segment.slope = (result.segments[bin+1].density - segment.density) * inverseSpacing[bin]
		}
		result.peak = max(result.peak, segment.density)
		result.survival[bin] = result.survival[bin+1] + mass[bin]
	}
	c.tables[noise].Store(result)
	c.trie.size.Add(12 * binCount)
	return result
}

// Curve is the distribution of a chain under a condition.
type Curve struct {
	table    *table
	speed    float32 // inverse of the slowdown factor
	overhead Ticks
}

// Curve returns the distribution of c under condition.
func (c *Chain) Curve(condition Condition) Curve {
	built := c.tables[condition.Noise].Load()
	if built == nil {
		built = c.buildTable(condition.Noise)
	}
	return Curve{built, condition.getSpeed(), condition.Overhead & c.overheadMask}
}

// normalizeDelay returns the delay of the table that corresponds to t, clamped to the centers of the axis.
func (c Curve) normalizeDelay(t Ticks) Ticks {
	return Ticks(min(max(int64(float32(t-c.overhead)*c.speed), int64(firstCenter)), int64(lastCenter-1)))
}

// Limits returns the delays that are exceeded with probability 0.003 and 0.00002.
func (c Curve) Limits() (long, tail Ticks) {
	restore := func(t Ticks) Ticks { return Ticks(min(float32(t)/c.speed, float32(MaxTicks))) + c.overhead }
	return restore(c.table.long), restore(c.table.tail)
}

// maxExactUncertainty is the uncertainty up to which Density does not average.
const maxExactUncertainty = 8 * Microsecond

// Peak returns an upper bound of Density for an uncertainty of at least minUncertainty, or 0 for the zero Curve.
func (c Curve) Peak(minUncertainty Ticks) float32 {
	if c.table == nil {
		return 0
	}
	peak := float32(c.table.peak * c.speed)
	if minUncertainty > maxExactUncertainty {
		// The divisor is less than the width of the average, which allows for rounding.
		return min(peak, 1/float32(1.99*float32(minUncertainty)))
	}
	return peak
}

// Density returns the probability per tick of a delay t, averaged over t ± uncertainty.
func (c Curve) Density(t, uncertainty Ticks) float32 {
	if uncertainty > maxExactUncertainty {
		// The wider window allows for an uncertainty that is understated.
		return float32(0.9*c.averageDensity(t, uncertainty)) +
			float32(0.1*c.averageDensity(t, uncertainty+min(2*uncertainty, Millisecond/2)))
	}
	return c.findExactDensity(t)
}

func (c Curve) findExactDensity(t Ticks) float32 {
	normalized := c.normalizeDelay(t)
	bin := findBin(normalized)
	bin += int((normalized - binCenters[bin]) >> 31) // the last whose center is not after it, as in locate
	segment := &c.table.segments[bin]
	density := segment.density + float32(segment.slope*float32(normalized-binCenters[bin]))
	if density < c.table.floor && t >= 0 && normalized < c.table.median {
		density = c.table.floor
	}
	return float32(c.speed * density)
}

func (c Curve) averageDensity(t, radius Ticks) float32 {
	return max(c.Survival(t-radius)-c.Survival(t+radius), 0) / float32(2*radius)
}

// Survival returns the probability of a delay above t.
func (c Curve) Survival(t Ticks) float32 {
	t = c.normalizeDelay(t)
	bin := findBin(t)
	return min(c.table.survival[bin+1]+float32(c.table.segments[bin].density*float32(binEdges[bin+1]-t)), 1)
}

// Exceeds reports whether the delays under c are often beyond Curve.Limits under assumed.
func (c Condition) Exceeds(assumed Condition) bool {
	if assumed.Noise == 0 {
		assumed = Condition{Noise: 5, Slowdown: 3}
	}
	return 5*max(c.Noise, 4)+c.Slowdown > 5*max(assumed.Noise, 4)+assumed.Slowdown+2
}
