package coordinator

import (
	"slices"
	"sync"
	"time"
)

const (
	// latencySampleCount is the number of durations in a recentLatency.
	latencySampleCount = 7
	// latencyLifetime is how long a duration counts. A collector that has forwarded all its queries then tries again.
	latencyLifetime = 3 * time.Second
)

// recentLatency is the median of the latest durations, so that single expensive queries do not change it. The zero value
// is ready for concurrent use.
type recentLatency struct {
	mutex   sync.Mutex
	samples [latencySampleCount]latencySample
	next    int // the index of the oldest
}

type latencySample struct {
	duration   time.Duration
	measuredAt time.Time
}

func (l *recentLatency) addSample(duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.samples[l.next] = latencySample{duration, time.Now()}
	l.next = (l.next + 1) % latencySampleCount
}

// getMedian counts each absent or expired sample as 0.
func (l *recentLatency) getMedian() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var durations [latencySampleCount]time.Duration
	for index, sample := range l.samples {
		if time.Since(sample.measuredAt) < latencyLifetime {
			durations[index] = sample.duration
		}
	}
	slices.Sort(durations[:])
	return durations[latencySampleCount/2]
}
