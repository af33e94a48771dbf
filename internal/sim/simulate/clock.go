package simulate

import "math/rand/v2"

// Clock is the raw clock of one host.
type Clock struct {
	origin int64 // the true time at which the offset applies without drift
	offset int64
	drift  float64
	// At the true time StepTime the clock jumps by StepSize, which may be 0 or negative.
	StepTime, StepSize int64
}

// ReadAt returns the clock's reading at a true time.
func (c Clock) ReadAt(trueTime int64) int64 {
	reading := trueTime + c.offset + int64(float64(trueTime-c.origin)*c.drift)
	if trueTime >= c.StepTime {
		reading += c.StepSize
	}
	return reading
}

func sampleSigned(random *rand.Rand, limit float64) float64 {
	return (random.Float64() - 0.5) * 2 * limit
}

// SampleClock returns a clock with an offset at origin and a drift that conditions allow, and without a step.
func SampleClock(conditions Conditions, origin int64, random *rand.Rand) Clock {
	return Clock{origin: origin, offset: int64(sampleSigned(random, float64(conditions.Skew)/2)), drift: sampleSigned(random, conditions.Drift)}
}

func (s *simulator) sampleClock() Clock {
	clock := SampleClock(s.Conditions, s.Span.Start, s.random)
	if s.ClockStep > 0 && s.random.IntN(3) == 0 {
		clock.StepTime, clock.StepSize = s.sampleMiddleTime(), int64(sampleSigned(s.random, float64(s.ClockStep)))
	}
	return clock
}
