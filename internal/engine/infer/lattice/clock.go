package lattice

import (
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/logspace"
)

// timeEstimate is an uncertain time: a known instant plus unobserved delays.
type timeEstimate struct {
	chain               *delay.Chain
	anchor, uncertainty delay.Ticks
}

// clock is the time at which a thread is ready: the later of two estimates. The first has the later anchor,
// and the second, which only a join creates, may be absent.
type clock [2]timeEstimate

func (c *clock) addDelay(duration *delay.Delay) {
	c[0].chain = c[0].chain.Append(duration)
	if c[1].chain != nil {
		c[1].chain = c[1].chain.Append(duration)
	}
}

// isSimilarTo reports whether timing could hardly distinguish two clocks. Merging such states keeps their
// number small where many hidden paths lead to the same point.
func (c *clock) isSimilarTo(other *clock) bool {
	return c[0].isSimilarTo(&other[0]) && c[1].isSimilarTo(&other[1])
}

// computeHash is equal for similar clocks.
func (c *clock) computeHash() uint32 {
	return uint32(c[0].anchor)*0x9e3779b1 + uint32(c[1].anchor)*0x85ebca6b
}

func (f *timeEstimate) isSimilarTo(other *timeEstimate) bool {
	if f.anchor != other.anchor || f.chain == other.chain || f.chain == nil || other.chain == nil {
		return f.anchor == other.anchor && f.chain == other.chain
	}
	a, b := f.chain.Typical, other.chain.Typical
	return max(a-b, b-a) <= a/6
}

// estimateTime returns the typical time.
func (c *clock) estimateTime() delay.Ticks {
	typical := c[0].anchor + c[0].chain.Typical
	if c[1].chain != nil {
		typical = max(typical, c[1].anchor+c[1].chain.Typical)
	}
	return typical
}

// findEarliest returns the time before which the thread cannot send.
func (c *clock) findEarliest(reorder delay.Ticks) delay.Ticks {
	if c[0].chain.IsAfterInbound() {
		return c[0].anchor - 2*c[0].uncertainty
	}
	return c[0].anchor - 2*c[0].uncertainty - reorder - c[0].chain.Lead
}

// findLimits returns the times that correspond to delay.Curve.Limits.
func (c *clock) findLimits(under *curves) (softLimit, latest delay.Ticks) {
	softLimit, latest = c[0].findLimits(under[0])
	if c[1].chain != nil {
		long, tail := c[1].findLimits(under[1])
		softLimit, latest = max(softLimit, long), max(latest, tail)
	}
	return softLimit, latest
}

func (f *timeEstimate) findLimits(under delay.Curve) (softLimit, latest delay.Ticks) {
	long, tail := under.Limits()
	return f.anchor + f.uncertainty + long, f.anchor + f.uncertainty + tail
}

// canReach reports whether c can be as late as time without a stall. It needs no table.
func (c *clock) canReach(time delay.Ticks) bool {
	return c[1].chain != nil || c[0].estimateLate(8)+int64(10*delay.Millisecond) >= int64(time)
}

// computeSurvival returns the probability that c is later than time.
func (c *clock) computeSurvival(condition delay.Condition, time delay.Ticks) float32 {
	survival := c[0].chain.Curve(condition).Survival(time - c[0].anchor)
	if c[1].chain != nil {
		survival = max(survival, c[1].chain.Curve(condition).Survival(time-c[1].anchor))
	}
	return survival
}

// computeSurvivalSince returns the probability that c is more than duration after start, from which it descends.
// The delays that both share cancel.
func (c *clock) computeSurvivalSince(start *clock, condition delay.Condition, duration delay.Ticks) float32 {
	if c[0].anchor != start[0].anchor || c[1].anchor != start[1].anchor || c[0].chain.Depth() < start[0].chain.Depth() {
		return c.computeSurvival(condition, start.estimateTime()+duration)
	}
	return c[0].chain.DropPrefix(start[0].chain.Depth()).Curve(condition).Survival(duration)
}

// joinBranch makes c the later of c and other, two branches that started at fork.
func (c *clock) joinBranch(other, fork *clock) {
	if c[0].chain == nil {
		*c = *other
		return
	}
	for _, next := range other {
		if next.chain != nil {
			c.joinEstimate(next, fork)
		}
	}
	if c[1].chain != nil && c[1].estimateLate(8) <= int64(c[0].anchor) {
		c[1] = timeEstimate{}
	}
}

func (c *clock) joinEstimate(next timeEstimate, fork *clock) {
	for index := range c {
		if c[index].chain == nil || c[index].anchor != next.anchor {
			continue
		}
		var sharedDepth int32
		for _, start := range fork {
			if start.chain != nil && start.anchor == next.anchor {
				sharedDepth = start.chain.Depth()
			}
		}
		c[index].chain = c[index].chain.JoinAfter(sharedDepth, next.chain)
		return
	}
	if next.anchor > c[0].anchor {
		c[0], next = next, c[0]
	}
	if c[1].chain == nil || next.estimateLate(2) > c[1].estimateLate(2) {
		c[1] = next
	}
}

func (f timeEstimate) estimateLate(factor int64) int64 {
	return int64(f.anchor+f.uncertainty) + factor*int64(f.chain.Typical)
}

// Timing is the time of an event relative to the clock of the thread that sent it.
// Its anchors are the delays, and its uncertainties include the event's.
type Timing clock

func (c *clock) measureTiming(event *Event) Timing {
	return Timing{
		{c[0].chain, event.Time - c[0].anchor, c[0].uncertainty + event.Uncertainty},
		{c[1].chain, event.Time - c[1].anchor, c[1].uncertainty + event.Uncertainty},
	}
}

// IsExact reports whether both ends of the delay were captured on this host.
func (t *Timing) IsExact() bool { return t[0].chain != nil && t[0].uncertainty == 0 }

// IsNarrow reports whether t has a delay that does not start at the unknown end of a wait.
func (t *Timing) IsNarrow() bool { return t[0].chain != nil && !(*clock)(t).isWaiting() }

// IsSingle reports whether the time depends on one chain. After a join it can depend on two.
func (t *Timing) IsSingle() bool { return t[1].chain == nil }

// Chain returns the delays since the latest wire event, or nil for an edge without a timing.
func (t *Timing) Chain() *delay.Chain { return t[0].chain }

// Delay returns the time since the latest wire event.
func (t *Timing) Delay() delay.Ticks { return t[0].anchor }

// AddDelay returns the timing of an event that is later by shift.
func (t *Timing) AddDelay(shift delay.Ticks) Timing {
	shifted := *t
	shifted[0].anchor += shift
	shifted[1].anchor += shift
	return shifted
}

// curves holds the distributions of a clock's estimates.
type curves [2]delay.Curve

func (c *clock) findCurves(condition delay.Condition) curves {
	if c[1].chain == nil {
		return curves{c[0].chain.Curve(condition)}
	}
	return curves{c[0].chain.Curve(condition), c[1].chain.Curve(condition)}
}

// findPeak returns an upper bound of the log density of any Timing that is measured from at, whose curves c holds.
func (c *curves) findPeak(at *clock) logspace.Score {
	return logspace.Log(float64(c[0].Peak(at[0].uncertainty) + c[1].Peak(at[1].uncertainty)))
}

// Score returns the log density of the timing under condition.
func (t *Timing) Score(condition delay.Condition) logspace.Score {
	if t[1].chain == nil {
		return logspace.Log(float64(t[0].chain.Curve(condition).Density(t[0].anchor, t[0].uncertainty)) + delay.MinDensity)
	}
	return t.scoreWithCurves(new((*clock)(t).findCurves(condition)))
}

func (t *Timing) scoreWithCurves(under *curves) logspace.Score {
	density := under[0].Density(t[0].anchor, t[0].uncertainty)
	if t[1].chain != nil {
		density = float32(density*(1-under[1].Survival(t[1].anchor+t[1].uncertainty))) +
			float32(under[1].Density(t[1].anchor, t[1].uncertainty)*(1-under[0].Survival(t[0].anchor+t[0].uncertainty)))
	}
	return logspace.Log(float64(density) + delay.MinDensity)
}
