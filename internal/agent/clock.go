package agent

import "time"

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
