package simulate

import (
	"cmp"
	"slices"
	"sort"
)

// bucketShift sets the width of a queue bucket to about 4 µs, which is below most delays.
const bucketShift = 12

// wheelSize is the number of buckets. The wheel turns about every 270 ms.
const wheelSize = 1 << 16

type event struct {
	time int64
	task func()
}

// eventQueue is a timing wheel. Events run in order of time, and at equal times in order of scheduling.
type eventQueue struct {
	now     int64
	wheel   [wheelSize][]event
	waiting int     // events in wheel
	bucket  int64   // the time of the events in current, shifted by bucketShift
	current []event // sorted
}

// Now returns the simulated time in Unix nanoseconds.
func (q *eventQueue) Now() int64 { return q.now }

// Schedule runs task at deadline, or at the present time if that is later.
func (q *eventQueue) Schedule(deadline int64, task func()) {
	added := event{max(deadline, q.now), task}
	if bucket := added.time >> bucketShift; bucket != q.bucket {
		q.wheel[bucket%wheelSize] = append(q.wheel[bucket%wheelSize], added)
		q.waiting++
		return
	}
	index := sort.Search(len(q.current), func(i int) bool { return q.current[i].time > added.time })
	q.current = slices.Insert(q.current, index, added)
}

// runUntil runs events until none is left or the bucket of limit has ended. It reports whether any is left.
func (q *eventQueue) runUntil(limit int64) bool {
	for q.bucket <= limit>>bucketShift {
		for i := 0; i < len(q.current); i++ {
			q.now = q.current[i].time
			q.current[i].task()
		}
		q.current = q.current[:0]
		if q.waiting == 0 {
			return false
		}
		q.loadNextBucket()
	}
	return true
}

func (q *eventQueue) loadNextBucket() {
	q.bucket++
	slot := &q.wheel[q.bucket%wheelSize]
	*slot = slices.DeleteFunc(*slot, func(e event) bool {
		due := e.time>>bucketShift == q.bucket
		if due {
			q.current = append(q.current, e)
		}
		return due
	})
	q.waiting -= len(q.current)
	slices.SortStableFunc(q.current, func(a, b event) int { return cmp.Compare(a.time, b.time) })
}

func newEventQueue(start int64) *eventQueue {
	return &eventQueue{now: start, bucket: start >> bucketShift}
}
