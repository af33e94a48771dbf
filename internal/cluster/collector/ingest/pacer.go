package ingest

import (
	"math"
	"sync"
	"time"

	"kilntrace/internal/cluster/api"
)

// Rates are in bytes a second.
const (
	// backlogFactor is the rate of all backlogs, as a multiple of the live rate. The backlog of an outage thus drains
	// in less than its length, with a collector's unused processor, network and disk time.
	backlogFactor  = 1.25
	minBacklogRate = 8 << 20
	// minPacedLiveRate is the live rate below which a collector has capacity for any backlog or import.
	minPacedLiveRate = 1 << 20
	// liveRatePeriod is the time constant of the live rate's moving average.
	liveRatePeriod = 2 * time.Second
	// backlogBurst is how far the backlog may run ahead of its rate.
	backlogBurst = 250 * time.Millisecond
)

// backlogPacer tells agents how long to pause their backlog. It refuses nothing, since a refused upload is sent again,
// on a new connection. Its zero value is ready for concurrent use.
type backlogPacer struct {
	mutex          sync.Mutex
	liveRate       float64
	measuredAt     time.Time
	scheduledUntil time.Time // when the backlog so far would have arrived at its rate
}

// chargeUpload counts the frames of one upload, and returns its api.UploadResult.BacklogDelay.
func (p *backlogPacer) chargeUpload(frames [][]byte, isBacklog bool) time.Duration {
	var size float64
	for _, frame := range frames {
		size += float64(len(frame))
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	p.liveRate *= math.Exp(-float64(now.Sub(p.measuredAt)) / float64(liveRatePeriod))
	p.measuredAt = now
	if !isBacklog {
		p.liveRate += size / liveRatePeriod.Seconds()
		return 0
	} else if p.liveRate < minPacedLiveRate {
		return 0
	}
	cost := time.Duration(size / max(backlogFactor*p.liveRate, minBacklogRate) * float64(time.Second))
	excess := min(max(p.scheduledUntil.Sub(now), 0)+cost, api.MaxBacklogDelay)
	p.scheduledUntil = now.Add(excess)
	return max(excess-backlogBurst, 0)
}
