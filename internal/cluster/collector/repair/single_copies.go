package repair

import (
	"slices"
	"sync"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/store"
)

// maxReceiptAge is the age at which a receipt is dropped, unless its agent has a backlog. Only time without a segment
// remains of it by then.
const maxReceiptAge = time.Minute

// receipt is the time of one epoch that one write has stored, and whose copies have not been counted since.
type receipt struct {
	ranges         []timeline.Range
	storedAt       time.Time
	departureIndex uint64   // of the catalog at storedAt
	failedIDs      []string // the members that no collector could reach, or that reported a disk error, at storedAt
}

// copyCount is the result of a search for second copies.
type copyCount struct {
	replicated, single []store.Key
	departureIndex     uint64
	silentIDs          []string // the members of the roster that were not counted
}

// isConclusive reports whether count includes every collector that may have acknowledged the write with this one.
func (r receipt) isConclusive(count copyCount) bool {
	return count.departureIndex <= r.departureIndex &&
		!slices.ContainsFunc(count.silentIDs, func(id string) bool { return !slices.Contains(r.failedIDs, id) })
}

// singleCopies holds the time of the local segments that may never have had a second copy. It omits those that have lost
// one, which must stay readable. Its zero value is empty.
type singleCopies struct {
	mutex   sync.Mutex
	byEpoch map[store.EpochKey]epochCopies
}

type epochCopies struct {
	uncounted []receipt
	single    []timeline.Range // a conclusive count has found no second copy
}

func (c *singleCopies) addReceipt(epoch store.EpochKey, next receipt) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byEpoch == nil {
		c.byEpoch = map[store.EpochKey]epochCopies{}
	}
	copies := c.byEpoch[epoch]
	copies.uncounted = append(copies.uncounted, next)
	c.byEpoch[epoch] = copies
}

// containsKey reports whether the segment of key is uncounted or single.
func (c *singleCopies) containsKey(key store.Key) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	copies := c.byEpoch[store.EpochKey{Host: key.Host, Epoch: key.Epoch}]
	return slices.ContainsFunc(copies.single, key.Overlaps) ||
		slices.ContainsFunc(copies.uncounted, func(r receipt) bool { return slices.ContainsFunc(r.ranges, key.Overlaps) })
}

// applyCount removes the segments that have a second copy, or may have been acknowledged with a collector that count lacks.
func (c *singleCopies) applyCount(count copyCount, hasBacklog func(store.EpochKey) bool) {
	replicated := store.GroupRanges(count.replicated)
	for epoch, counted := range store.GroupRanges(slices.Concat(count.replicated, count.single)) {
		keepsOldReceipts := hasBacklog(epoch)
		c.mutex.Lock()
		copies := c.byEpoch[epoch]
		for i, next := range copies.uncounted {
			copies.uncounted[i].ranges = timeline.SubtractRanges(next.ranges, counted)
			if len(count.single) > 0 && next.isConclusive(count) {
				copies.single = append(copies.single, timeline.SubtractRanges(next.ranges, copies.uncounted[i].ranges)...)
			}
		}
		copies.single = timeline.SubtractRanges(copies.single, replicated[epoch])
		copies.uncounted = slices.DeleteFunc(copies.uncounted, func(r receipt) bool {
			return len(r.ranges) == 0 || !keepsOldReceipts && time.Since(r.storedAt) > maxReceiptAge
		})
		if len(copies.single)+len(copies.uncounted) == 0 {
			delete(c.byEpoch, epoch)
		} else {
			c.byEpoch[epoch] = copies
		}
		c.mutex.Unlock()
	}
}
