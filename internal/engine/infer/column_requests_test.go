package infer

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestRanksOfRequestsAgreeWithASortedList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, eventCount := range []int32{1, 63, 64, 65, 128, 300} {
		var sets requestSets
		sets.reset(1, int(eventCount))
		var members []int32
		for index := range eventCount {
			if index == 0 || random.IntN(5) == 0 {
				sets.addRequest(0, index)
				members = append(members, index)
			}
		}
		set := sets.byType[0]
		for start := range eventCount + 1 {
			first, _ := slices.BinarySearch(members, start)
			for position, member := range members {
				expected := int32(position - first)
				if rank, found := set.computeRank(start, member), set.findByRank(start, expected); rank != expected || found != member {
					t.Fatalf("%d events, start %d: member %d has rank %d, and rank %d is member %d",
						eventCount, start, member, rank, expected, found)
				}
			}
			for _, rank := range []int{-first - 1, len(members) - first} {
				if found := set.findByRank(start, int32(rank)); found != -1 {
					t.Fatalf("%d events, start %d: the absent rank %d is member %d", eventCount, start, rank, found)
				}
			}
		}
	}
}
