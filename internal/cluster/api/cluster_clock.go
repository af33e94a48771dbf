package api

import (
	"sync"
	"time"

	"kilntrace/internal/base/timeline"
)

// clusterClock bounds the median of the collectors' clocks, from the times in their responses and the
// local monotonic clock. Its zero value has no reading.
type clusterClock struct {
	mutex  sync.Mutex
	sample clockSample
}

// clockSample is a time that a collector read between sentAt and receivedAt.
type clockSample struct {
	clusterTime        int64
	sentAt, receivedAt time.Time
}

func (s clockSample) getBounds(now time.Time) timeline.Range {
	if s.clusterTime == 0 {
		return timeline.Range{}
	}
	return timeline.Range{
		Start: s.clusterTime + int64(now.Sub(s.receivedAt)), End: s.clusterTime + int64(now.Sub(s.sentAt)) + 1,
	}
}

// addSample takes the time of a response that has just arrived. A slower response replaces the kept one
// only if it contradicts it.
func (c *clusterClock) addSample(clusterTime int64, sentAt time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sample := clockSample{clusterTime, sentAt, time.Now()}
	kept, added := c.sample.getBounds(sample.receivedAt), sample.getBounds(sample.receivedAt)
	if !kept.Overlaps(added) || added.End-added.Start <= kept.End-kept.Start {
		c.sample = sample
	}
}

// GetClusterTime returns a range that holds the current time of the collectors' clock. It is empty until a
// collector has responded.
func (c *clusterClock) GetClusterTime() timeline.Range {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.sample.getBounds(time.Now())
}
