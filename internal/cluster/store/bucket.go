package store

import (
	"cmp"
	"math"
	"time"

	"kilntrace/internal/base/timeline"
)

// bucket is a time interval under which the index files segments: a level in the top bits, and an
// index into that level's grid below them.
//
// Level 0 holds the segments that lie within one of its buckets. Any other segment is filed by its
// start, at the lowest higher level whose buckets are at least as long as the segment. A lookup
// therefore reads two buckets of each higher level, however long the segments are.
type bucket uint64

const (
	levelShift       = 56
	baseBucketLength = int64(2 * time.Second)
)

var bucketLengths = [...]int64{baseBucketLength, baseBucketLength << 6, baseBucketLength << 12, baseBucketLength << 18,
	math.MaxInt64}

func makeBucket(level int, t int64) bucket {
	return bucket(level)<<levelShift | bucket(max(t, 0)/bucketLengths[level])
}

// findBucket returns the bucket of a segment that covers span.
func findBucket(span timeline.Range) bucket {
	if makeBucket(0, span.Start) == makeBucket(0, span.End-1) {
		return makeBucket(0, span.Start)
	}
	level := 1
	for span.End-span.Start > bucketLengths[level] {
		level++
	}
	return makeBucket(level, span.Start)
}

// bucketRange is an inclusive interval of one level's buckets.
type bucketRange struct{ first, last bucket }

// listBucketRanges returns the buckets that can hold a segment which overlaps span.
func listBucketRanges(span timeline.Range) (ranges [len(bucketLengths)]bucketRange) {
	for level, length := range bucketLengths {
		start := max(span.Start, 0)
		if level > 0 {
			start -= length
		}
		ranges[level] = bucketRange{makeBucket(level, start), makeBucket(level, span.End-1)}
	}
	return ranges
}

// indexKey is the sort key of an index file.
type indexKey struct {
	bucket bucket
	host   HostKey
}

func makeIndexKey(key Key) indexKey { return indexKey{findBucket(key.Range), key.Host} }

func (k indexKey) compare(other indexKey) int {
	return cmp.Or(cmp.Compare(k.bucket, other.bucket), cmp.Compare(k.host, other.host))
}

// keyRange is an inclusive interval of index keys.
type keyRange struct{ first, last indexKey }

// selectAllHosts returns the keys of every host in r.
func (r bucketRange) selectAllHosts() keyRange {
	return keyRange{indexKey{r.first, 0}, indexKey{r.last, math.MaxUint64}}
}

// bucketsPerMask is the number of consecutive buckets that one bucketMask describes.
const bucketsPerMask = 64

// bucketMask says which buckets of a group a partition has entries in.
type bucketMask struct {
	Group uint64 // bucket / bucketsPerMask
	Bits  uint64
}

// maskRange returns the bits of group that lie in r, which must overlap the group.
func maskRange(group uint64, r bucketRange) uint64 {
	base := bucket(group * bucketsPerMask)
	low, high := max(r.first, base)-base, min(r.last-base, bucketsPerMask-1)
	return math.MaxUint64 << low & (math.MaxUint64 >> (bucketsPerMask - 1 - high))
}
