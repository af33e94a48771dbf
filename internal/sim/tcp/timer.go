package tcp

import "time"

// The constants of Linux, with CONFIG_HZ=250.
const (
	jiffy          = int64(4 * time.Millisecond)
	minTimeout     = int64(200 * time.Millisecond)
	initialTimeout = int64(time.Second)
	maxTimeout     = int64(120 * time.Second)
)

// timer is a restartable timer. Postponing it schedules no further task.
type timer struct {
	environment Environment
	expire      func()
	deadline    int64 // 0 while it is stopped
	wakeTime    int64 // of the earliest scheduled task, or 0
}

func (t *timer) stop() { t.deadline = 0 }

func (t *timer) isRunning() bool { return t.deadline != 0 }

func (t *timer) setDeadline(deadline int64) {
	t.deadline = deadline
	if t.wakeTime != 0 && t.wakeTime <= deadline {
		return
	}
	t.wakeTime = deadline
	t.environment.Schedule(deadline, func() {
		if t.wakeTime != deadline {
			return
		}
		t.wakeTime = 0
		if t.deadline > deadline {
			t.setDeadline(t.deadline)
		} else if t.isRunning() {
			t.stop()
			t.expire()
		}
	})
}

// setKernelTimeout rounds the deadline up as the kernel's timer wheel does: each of its levels has 64 slots, and is
// eight times as coarse as the one before.
func (t *timer) setKernelTimeout(timeout int64) {
	granularity := jiffy
	for timeout >= 63*granularity {
		granularity *= 8
	}
	t.setDeadline(roundUp(t.environment.Now()+roundUp(max(timeout, 1), jiffy), granularity))
}

func roundUp(value, unit int64) int64 { return (value + unit - 1) / unit * unit }

// roundTripEstimator follows RFC 6298, except that minTimeout bounds the variance term, as in Linux.
type roundTripEstimator struct{ smoothed, deviation int64 }

func (r *roundTripEstimator) addSample(sample int64) {
	if r.smoothed == 0 {
		r.smoothed, r.deviation = sample, sample/2
		return
	}
	difference := sample - r.smoothed
	r.deviation += (max(difference, -difference) - r.deviation) / 4
	r.smoothed += difference / 8
}

// computeTimeout returns the retransmission timeout after backoffCount expirations.
func (r *roundTripEstimator) computeTimeout(backoffCount int) int64 {
	timeout := initialTimeout
	if r.smoothed != 0 {
		timeout = roundUp(r.smoothed+max(4*r.deviation, minTimeout), jiffy)
	}
	return min(timeout<<min(backoffCount, maxRetransmissions), maxTimeout)
}
