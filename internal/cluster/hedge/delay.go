package hedge

import (
	"sync/atomic"
	"time"
)

// fixedDelay is the policy of Run.
type fixedDelay[Target any] time.Duration

func (d fixedDelay[Target]) getCheckDelay(time.Duration) time.Duration { return time.Duration(d) }
func (fixedDelay[Target]) shouldHedge(Target, time.Duration) bool      { return true }
func (fixedDelay[Target]) recordLatency(Target, time.Duration)         {}

// watchInterval is the period at which RunWatched checks its latest target.
const watchInterval = 20 * time.Millisecond

// suspicion is the policy of RunWatched.
type suspicion[Target any] func(Target) bool

func (suspicion[Target]) getCheckDelay(time.Duration) time.Duration         { return watchInterval }
func (s suspicion[Target]) shouldHedge(latest Target, _ time.Duration) bool { return s(latest) }
func (suspicion[Target]) recordLatency(Target, time.Duration)               {}

// Latency is a moving average of how long successful calls take. Its zero value is ready for
// concurrent use; a concurrent update may be lost.
type Latency struct{ average atomic.Int64 }

// Observe adds the duration of one call, without the time that it waited to be started.
func (l *Latency) Observe(duration time.Duration) {
	average := l.average.Load()
	l.average.Store(average + (int64(duration)-average)/4)
}

// GetDelay returns the delay for Run. It exceeds minimum when every target is slow, since more
// calls would then only add to the overload.
func (l *Latency) GetDelay(minimum time.Duration) time.Duration {
	return min(max(minimum, 3*time.Duration(l.average.Load())), 10*minimum)
}
