package agent

import (
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/capture"
)

const (
	// minClockStep is the least step that a reading distinguishes from noise.
	minClockStep = int64(200 * time.Microsecond)
	// clusterClockTolerance is how far from the collectors' clock a time still agrees with it.
	clusterClockTolerance = int64(time.Second)
	// maxSlewedLead is the greatest lead over the host's clock that the capture clock removes by running slower.
	// It equals the difference up to which queries join the copies of a message.
	maxSlewedLead = 2 * clusterClockTolerance
	// slewDivisor is the time, in nanoseconds, in which the capture clock removes one nanosecond of its lead.
	slewDivisor = 10
	// maxTimestampLead is how far a tap's timestamps may be ahead of the host's clock without a step.
	maxTimestampLead = int64(time.Second)
	// maxReordering is how much earlier than a preceding packet of the ring a packet's timestamp may be.
	maxReordering = int64(40 * time.Millisecond)
)

// clockReading is the wall clock and the monotonic clock at one instant, in nanoseconds.
// Both are slewed alike, so their difference changes only when the wall clock steps or the host suspends.
type clockReading struct{ wall, monotonic int64 }

// readClock counts monotonic time from origin. It repeats a reading that preemption interrupted, which
// would look like a step.
func readClock(origin time.Time) clockReading {
	for {
		before := time.Since(origin)
		now := time.Now()
		if after := time.Since(origin); int64(after-before) < minClockStep/2 {
			return clockReading{wall: now.UnixNano(), monotonic: int64(after)}
		}
	}
}

// captureClock converts the tap's timestamps to the times that segments carry. The two are equal until
// the host's clock steps by more than maxCoveredInterruption. The capture clock then continues without
// the step, and returns to the host's clock once the collectors' clock does not contradict that.
//
// Continuous time is the host's clock minus all such steps. Capture time is continuous time plus correction.
type captureClock struct {
	reading    clockReading
	stepSum    int64
	steps      []pendingStep
	position   int64 // the continuous time up to which the tap has been read
	correction int64 // at position
	isSlewing  bool  // correction is decreasing towards stepSum
}

// pendingStep is a step before which the ring may still hold packets.
type pendingStep struct {
	earlierSum int64 // the stepSum before it
	latestTime int64 // the continuous time at which it was detected
}

// startCaptureClock returns a clock that starts after spoolEnd if it can remove the lead that this takes.
func startCaptureClock(reading clockReading, spoolEnd int64) *captureClock {
	c := &captureClock{reading: reading, position: reading.wall}
	if lead := spoolEnd + timeline.TileLength - reading.wall; spoolEnd >= reading.wall && lead <= maxSlewedLead {
		c.correction = lead
	}
	return c
}

// getLead returns how far the capture clock is ahead of the host's.
func (c *captureClock) getLead() int64 { return c.correction - c.stepSum }

// getTime returns the capture time of the last reading.
func (c *captureClock) getTime() int64 { return c.addCorrection(c.getContinuousTime()) }

func (c *captureClock) getContinuousTime() int64 { return c.reading.wall - c.stepSum }

// convertBatch rewrites the times of batch, given a reading from after the tap returned it. It returns the
// step of the host's clock since the previous call.
func (c *captureClock) convertBatch(batch *capture.Batch, reading clockReading) (step int64) {
	step = c.detectStep(reading)
	position := c.position
	for index := range batch.Packets {
		continuous := c.removeSteps(batch.Packets[index].Time, position)
		batch.Packets[index].Time = c.addCorrection(continuous)
		position = max(position, continuous)
	}
	if len(c.steps) > 0 && len(batch.Packets) > 0 {
		batch.Watermark = c.addCorrection(position) // the tap derives its own from times of both sides of the step
	} else if batch.Watermark != 0 {
		continuous := c.removeSteps(batch.Watermark, position)
		batch.Watermark = c.addCorrection(continuous)
		position = max(position, continuous)
	}
	c.convertDrop(&batch.Drop, position+1)
	c.convertDrop(&batch.IsolatedDrop, c.position-maxReordering)
	c.position, c.correction = position, c.addCorrection(position)-position
	c.steps = slices.DeleteFunc(c.steps, func(step pendingStep) bool { return step.latestTime+maxReordering < position })
	return step
}

func (c *captureClock) detectStep(reading clockReading) int64 {
	step := reading.wall - c.reading.wall - (reading.monotonic - c.reading.monotonic)
	c.reading = reading
	switch size := max(step, -step); {
	case size < minClockStep:
		return 0
	case size > maxCoveredInterruption:
		c.stepSum += step
		c.steps = append(c.steps, pendingStep{c.stepSum - step, c.getContinuousTime()})
	}
	return step
}

// removeSteps returns the continuous time of a timestamp that follows position in the ring. Of the sides
// of the pending steps, it chooses the earliest that keeps that order and does not lie in the future.
func (c *captureClock) removeSteps(timestamp, position int64) int64 {
	plausible := timeline.Range{Start: position - maxReordering, End: c.getContinuousTime() + maxTimestampLead}
	continuous := timestamp - c.stepSum
	for _, step := range c.steps {
		if other := timestamp - step.earlierSum; plausible.Contains(other) && (other < continuous || !plausible.Contains(continuous)) {
			continuous = other
		}
	}
	if continuous >= plausible.End { // the clock stepped forward and back between two readings
		return position
	}
	return continuous
}

// convertDrop widens a drop near a step, whose times may be of either side, to all time from earliestStart on.
func (c *captureClock) convertDrop(drop *capture.Drop, earliestStart int64) {
	start, end := drop.Start-c.stepSum, drop.End-c.stepSum
	if len(c.steps) > 0 {
		start = earliestStart
		end = c.getContinuousTime()
	}
	drop.Start, drop.End = c.addCorrection(start), c.addCorrection(end)
}

func (c *captureClock) addCorrection(continuous int64) int64 {
	if c.isSlewing {
		return continuous + max(c.stepSum, c.correction-(continuous-c.position)/slewDivisor)
	}
	return continuous + c.correction
}

// followHostClock moves the capture clock towards the host's, unless only the capture clock agrees with
// clusterTime, which is empty if unknown. If that takes a long jump, it returns the capture times before and after.
func (c *captureClock) followHostClock(clusterTime timeline.Range) (before, after int64, hasJumped bool) {
	lead := c.getLead()
	isFollowing := agreesWithCluster(c.reading.wall, clusterTime) || !agreesWithCluster(c.getTime(), clusterTime)
	c.isSlewing = isFollowing && lead > 0 && lead <= maxSlewedLead
	if !isFollowing || c.isSlewing || lead == 0 || len(c.steps) > 0 {
		return 0, 0, false
	}
	before, c.correction = c.position+1+c.correction, c.stepSum
	return before, before - lead, max(lead, -lead) > maxCoveredInterruption
}

func agreesWithCluster(instant int64, clusterTime timeline.Range) bool {
	return !clusterTime.IsEmpty() && clusterTime.Widen(clusterClockTolerance).Contains(instant)
}
