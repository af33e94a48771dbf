package hedge

import (
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// peakHalfLife is the time in which a peak latency decays to half.
	peakHalfLife = time.Second
	// outlierFactor is the multiple of the typical peer's peak latency from which a latency is an outlier.
	outlierFactor = 3
)

// peakLatencies holds the highest recent latency of each peer. It distinguishes one slow peer, whose calls others can
// take, from a slow cluster, which duplicate work would slow further. The zero value is ready for concurrent use.
type peakLatencies[Target comparable] struct {
	mutex    sync.Mutex
	byTarget map[Target]peak
}

type peak struct {
	latency    time.Duration
	recordedAt time.Time
}

func (p peak) getDecayed(now time.Time) time.Duration {
	return time.Duration(float64(p.latency) * math.Exp2(-float64(now.Sub(p.recordedAt))/float64(peakHalfLife)))
}

func (l *peakLatencies[Target]) recordLatency(target Target, latency time.Duration) {
	now := time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.byTarget == nil {
		l.byTarget = map[Target]peak{}
	}
	if latency > l.byTarget[target].getDecayed(now) {
		l.byTarget[target] = peak{latency, now}
	}
}

// isMuchSlower reports whether the peak of target is at least half of minLatency, and outlierFactor times that of other. It is
// false if other has no recent call.
func (l *peakLatencies[Target]) isMuchSlower(target, other Target, minLatency time.Duration) bool {
	now := time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	otherPeak, found := l.byTarget[other]
	return found && l.byTarget[target].getDecayed(now) >= max(minLatency/2, outlierFactor*otherPeak.getDecayed(now))
}

// getOutlierLimit returns outlierFactor times the median peak of the peers other than target, or 0 without any.
func (l *peakLatencies[Target]) getOutlierLimit(target Target) time.Duration {
	now := time.Now()
	peaks := make([]time.Duration, 0, 16)
	l.mutex.Lock()
	for otherTarget, other := range l.byTarget {
		if now.Sub(other.recordedAt) > 10*peakHalfLife {
			delete(l.byTarget, otherTarget)
		} else if otherTarget != target {
			peaks = append(peaks, other.getDecayed(now))
		}
	}
	l.mutex.Unlock()
	if len(peaks) == 0 {
		return 0
	}
	slices.Sort(peaks)
	return outlierFactor * peaks[len(peaks)/2]
}
