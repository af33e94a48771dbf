// Package health is the one table of how a collector's calls to its peers have gone. Heartbeats show whether a peer is up;
// this table shows one that is up and yet slow, failing or behind a lossy link.
package health

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"
)

// Kind names calls of similar cost. A peer can fail one kind, as with a disk whose reads hang, and serve the others.
type Kind string

const (
	// PeakHalfLife is the time in which a peak latency decays to half.
	PeakHalfLife = time.Second
	// outlierFactor is the multiple of the typical peer's peak latency from which a latency is an outlier.
	outlierFactor = 3
	// A peer is excluded once it has MaxFailureCount more failures than successes. A slow failure counts once for each second.
	MaxFailureCount = 3
	// An exclusion lasts for minExclusion, or exclusionFactor times the failed call, so that a hung peer takes at most a fifth of the time.
	minExclusion    = 5 * time.Second
	exclusionFactor = 4
)

// Table is safe for concurrent use. Its zero value is empty.
type Table[Peer comparable] struct {
	mutex  sync.Mutex
	byKind map[Kind]map[Peer]*record
	links  map[Peer]float64 // see RecordTransmission
}

// record describes the calls of one kind to one peer.
type record struct {
	peakLatency   time.Duration
	peakTime      time.Time
	failureCount  int // at most MaxFailureCount
	excludedUntil time.Time
}

// getPeak returns the highest recent latency, and whether there is any.
func (r *record) getPeak(now time.Time) (latency time.Duration, found bool) {
	age := now.Sub(r.peakTime)
	return time.Duration(float64(r.peakLatency) * math.Exp2(-age.Seconds()/PeakHalfLife.Seconds())), age < 10*PeakHalfLife
}

// getRecord requires the mutex.
func (t *Table[Peer]) getRecord(kind Kind, peer Peer) *record {
	if t.byKind[kind][peer] == nil {
		if t.byKind == nil {
			t.byKind = map[Kind]map[Peer]*record{}
		}
		if t.byKind[kind] == nil {
			t.byKind[kind] = map[Peer]*record{}
		}
		t.byKind[kind][peer] = &record{}
	}
	return t.byKind[kind][peer]
}

// DeletePeers forgets the peers that satisfy hasLeft.
func (t *Table[Peer]) DeletePeers(hasLeft func(Peer) bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, records := range t.byKind {
		maps.DeleteFunc(records, func(peer Peer, _ *record) bool { return hasLeft(peer) })
	}
	maps.DeleteFunc(t.links, func(peer Peer, _ float64) bool { return hasLeft(peer) })
}

// RecordLatency takes the time that a call has taken so far.
func (t *Table[Peer]) RecordLatency(kind Kind, peer Peer, latency time.Duration) {
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.getRecord(kind, peer)
	if peak, _ := entry.getPeak(now); latency > peak {
		entry.peakLatency, entry.peakTime = latency, now
	}
}

// IsMuchSlower reports whether the peak latency of peer is at least minLatency, and an outlier beside that of other. It is
// false if other has no recent call.
func (t *Table[Peer]) IsMuchSlower(kind Kind, peer, other Peer, minLatency time.Duration) bool {
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peak, _ := t.getRecord(kind, peer).getPeak(now)
	otherPeak, found := t.getRecord(kind, other).getPeak(now)
	return found && peak >= max(minLatency, outlierFactor*otherPeak)
}

// GetOutlierLimit returns the latency from which peer is much slower than the median other peer, or 0 without any. That distinguishes
// one slow peer, whose calls others can take, from a slow cluster, which duplicate work would slow further.
func (t *Table[Peer]) GetOutlierLimit(kind Kind, peer Peer) time.Duration {
	now, peaks := time.Now(), make([]time.Duration, 0, 16)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for other, entry := range t.byKind[kind] {
		if peak, found := entry.getPeak(now); found && other != peer {
			peaks = append(peaks, peak)
		}
	}
	if len(peaks) == 0 {
		return 0
	}
	slices.Sort(peaks)
	return outlierFactor * peaks[len(peaks)/2]
}

// RecordResult takes the outcome of a call that lasted for duration.
func (t *Table[Peer]) RecordResult(kind Kind, peer Peer, duration time.Duration, hasFailed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.getRecord(kind, peer)
	if !hasFailed {
		entry.failureCount, entry.excludedUntil = max(0, entry.failureCount-1), time.Time{}
	} else if entry.failureCount = min(entry.failureCount+max(1, int(duration/time.Second)), MaxFailureCount); entry.failureCount == MaxFailureCount {
		entry.excludedUntil = time.Now().Add(max(minExclusion, exclusionFactor*duration))
	}
}

// IsExcluded reports whether calls of kind should omit peer.
func (t *Table[Peer]) IsExcluded(kind Kind, peer Peer) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Now().Before(t.getRecord(kind, peer).excludedUntil)
}
