package dissect

import (
	"math/rand/v2"
	"slices"
	"testing"

	"kilntrace/internal/base/timeline"
)

func TestSortKeysSortsEvenAndClusteredTimes(t *testing.T) {
	var sorter eventSorter
	random := rand.New(rand.NewPCG(1, 2))
	for _, keyCount := range []int{1000, 0, 1, 30} {
		for _, spread := range []int64{1, 1000, timeline.TileLength} {
			var keys []eventKey
			for number := range keyCount {
				keys = append(keys, newEventKey(timeline.TileLength-1-random.Int64N(spread), number))
			}
			if !slices.Equal(sorter.sortKeys(keys), slices.Sorted(slices.Values(keys))) {
				t.Errorf("%d keys within %d ns are not sorted", keyCount, spread)
			}
		}
	}
}
