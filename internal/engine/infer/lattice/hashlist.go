package lattice

import "slices"

// hashList holds the hashes of a list's elements. Most searches are for a new element, and a Bloom filter ends those
// without a scan.
type hashList struct {
	hashes []uint32
	filter [16]uint64
}

func (l *hashList) reset() { l.hashes, l.filter = l.hashes[:0], [16]uint64{} }

func locateHash(hash uint32) (word uint32, bit uint64) {
	position := hash * 0x9e3779b1 >> 22
	return position >> 6, 1 << (position & 63)
}

func (l *hashList) add(hash uint32) {
	word, bit := locateHash(hash)
	l.hashes = append(l.hashes, hash)
	l.filter[word] |= bit
}

// findFirst returns the first index with hash, or -1.
func (l *hashList) findFirst(hash uint32) int {
	if word, bit := locateHash(hash); l.filter[word]&bit == 0 {
		return -1
	}
	return slices.Index(l.hashes, hash)
}

// findNext returns the first index with hash from start on, or -1.
func (l *hashList) findNext(hash uint32, start int) int {
	if offset := slices.Index(l.hashes[start:], hash); offset >= 0 {
		return start + offset
	}
	return -1
}
