package infer

import (
	"math/bits"

	"kilntrace/internal/model/wire"
)

// requestSet is a bit set, by index in the tile, of the sent calls or events of one type that no run has yet.
type requestSet []uint64

// requestSets holds a requestSet for each type that the host sent.
type requestSets struct {
	byType    []requestSet
	storage   []uint64
	wordCount int
}

func (s *requestSets) reset(typeCount, eventCount int) {
	s.byType = append(s.byType[:0], make([]requestSet, typeCount)...)
	s.storage, s.wordCount = s.storage[:0], eventCount/64+1
}

func (s *requestSets) addRequest(messageType wire.TypeIndex, index int32) {
	if s.byType[messageType] == nil {
		start := len(s.storage)
		s.storage = append(s.storage, make([]uint64, s.wordCount)...)
		s.byType[messageType] = s.storage[start:]
	}
	s.byType[messageType][index>>6] |= 1 << (index & 63)
}

func (s requestSet) contains(index int32) bool {
	return index >= 0 && int(index>>6) < len(s) && s[index>>6]>>(index&63)&1 != 0
}

func (s requestSet) remove(index int32) { s[index>>6] &^= 1 << (index & 63) }

// findNext returns the first member from start on, or -1.
func (s requestSet) findNext(start int32) int32 {
	for word, mask := int(start>>6), ^uint64(0)<<(start&63); word < len(s); word, mask = word+1, ^uint64(0) {
		if members := s[word] & mask; members != 0 {
			return int32(word<<6 + bits.TrailingZeros64(members))
		}
	}
	return -1
}

// findPrevious returns the last member before end, or -1.
func (s requestSet) findPrevious(end int32) int32 {
	for word, mask := min(int(end>>6), len(s)-1), uint64(1)<<(end&63)-1; word >= 0; word, mask = word-1, ^uint64(0) {
		if members := s[word] & mask; members != 0 {
			return int32(word<<6 + bits.Len64(members) - 1)
		}
	}
	return -1
}

// computeRank returns the rank of a member: from 0 at start on, and from -1 before it.
func (s requestSet) computeRank(start, member int32) int32 {
	low, high := min(start, member), max(start, member)
	count := bits.OnesCount64(s[high>>6]&(1<<(high&63)-1)) - bits.OnesCount64(s[low>>6]&(1<<(low&63)-1))
	for _, members := range s[low>>6 : high>>6] {
		count += bits.OnesCount64(members)
	}
	if member < start {
		return -int32(count)
	}
	return int32(count)
}

// findByRank is the inverse of computeRank. It returns -1 if no member has the rank.
func (s requestSet) findByRank(start, rank int32) int32 {
	if rank < 0 {
		for ; rank < 0 && start >= 0; rank++ {
			start = s.findPrevious(start)
		}
		return start
	}
	member := s.findNext(start)
	for ; rank > 0 && member >= 0; rank-- {
		member = s.findNext(member + 1)
	}
	return member
}
