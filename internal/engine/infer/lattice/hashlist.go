package lattice

import "slices"

// hashList holds the hashes of a list's elements. Most searches are for a new element, and end without a scan.
type hashList struct {
	hashes []uint32
	// base counts the hashes that reset has removed, modulo 2^32.
	base uint32
	// latest holds, by bucket, base plus the index of its latest hash. A stale entry only costs a scan.
	latest [1024]uint32
}

func (l *hashList) reset() { l.base, l.hashes = l.base+uint32(len(l.hashes)), l.hashes[:0] }

func findBucket(hash uint32) uint32 { return hash * 0x9e3779b1 >> 22 }

func (l *hashList) add(hash uint32) {
	l.latest[findBucket(hash)] = l.base + uint32(len(l.hashes))
	l.hashes = append(l.hashes, hash)
}

// findHash returns the first index with hash from start on, or -1.
func (l *hashList) findHash(hash uint32, start int) int {
	latest := l.latest[findBucket(hash)] - l.base
	if latest >= uint32(len(l.hashes)) || int(latest) < start {
		return -1
	}
	if offset := slices.Index(l.hashes[start:latest+1], hash); offset >= 0 {
		return start + offset
	}
	return -1
}
