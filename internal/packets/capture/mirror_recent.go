package capture

// recentFrame is the first copy of a frame between two hosts of the mirror. The zero value is none.
type recentFrame struct {
	hash   uint64
	time   int64
	number int // counted over all calls of SplitFrames
}

func (f *recentFrame) isAwaited(time int64) bool { return f.hash != 0 && time-f.time <= maxTransitTime }

// recentTable holds the frames that await their second copy. It grows rather than forget one.
type recentTable struct{ buckets []recentBucket }

type recentBucket [8]recentFrame

// initialBucketCount suffices for maxTransitTime of about 200,000 frames a second that are mirrored once.
const initialBucketCount = 1 << 11

func newRecentTable() recentTable { return recentTable{make([]recentBucket, initialBucketCount)} }

// findSlot returns the first copy with hash, which is not 0, that is awaited at time. Otherwise it returns a free slot.
func (t *recentTable) findSlot(hash uint64, time int64) (slot *recentFrame, found bool) {
	bucket := &t.buckets[int(hash>>32)&(len(t.buckets)-1)]
	for i := range bucket {
		if !bucket[i].isAwaited(time) {
			slot = &bucket[i]
		} else if bucket[i].hash == hash {
			return &bucket[i], true
		}
	}
	if slot == nil {
		t.grow(time)
		return t.findSlot(hash, time)
	}
	return slot, false
}

func (t *recentTable) grow(time int64) {
	old := t.buckets
	t.buckets = make([]recentBucket, 2*len(old))
	for i := range old {
		for _, frame := range old[i] {
			if frame.isAwaited(time) {
				slot, _ := t.findSlot(frame.hash, time)
				*slot = frame
			}
		}
	}
}
