package retention

import (
	"reflect"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/catalog"
)

func TestSplitRangesBoundsEachCommand(t *testing.T) {
	ranges := []timeline.Range{{Start: 0, End: 1}, {Start: 2, End: 3}, {Start: 4, End: 5}}
	actual := splitRanges([]catalog.EpochRanges{{Host: "a", Ranges: ranges}, {Host: "b", Ranges: ranges[:2]}}, 2)
	expected := [][]catalog.EpochRanges{
		{{Host: "a", Ranges: ranges[:2]}},
		{{Host: "a", Ranges: ranges[2:]}, {Host: "b", Ranges: ranges[:1]}},
		{{Host: "b", Ranges: ranges[1:2]}},
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("batches %v, expected %v", actual, expected)
	}
}
