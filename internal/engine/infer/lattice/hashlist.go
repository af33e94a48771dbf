package lattice

// hashList holds the hashes of a list's elements, chained by bucket.
type hashList struct {
	hashes []uint32
	// earlier holds, for each hash, the index of the previous one in its bucket. It is out of range if there is none.
	earlier []uint32
	// base counts the hashes that reset has removed, modulo 2^32.
	base uint32
	// latest holds, by bucket, base plus the index of its latest hash. A stale entry only costs comparisons.
	latest [1024]uint32
}

func (l *hashList) reset() {
	l.base, l.hashes, l.earlier = l.base+uint32(len(l.hashes)), l.hashes[:0], l.earlier[:0]
}

func findBucket(hash uint32) uint32 { return hash * 0x9e3779b1 >> 22 }

func (l *hashList) add(hash uint32) {
	latest := &l.latest[findBucket(hash)]
	l.earlier, *latest = append(l.earlier, *latest-l.base), l.base+uint32(len(l.hashes))
	l.hashes = append(l.hashes, hash)
}

// findHash returns the first index with hash from start on, or -1.
func (l *hashList) findHash(hash uint32, start int) int {
	first, end := -1, uint32(len(l.hashes))
	for index := l.latest[findBucket(hash)] - l.base; index < end && int(index) >= start; index, end = l.earlier[index], index {
		if l.hashes[index] == hash {
			first = int(index)
		}
	}
	return first
}
