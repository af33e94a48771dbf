package search

import (
	"math/rand/v2"
	"slices"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/search/index"
)

func TestMergeDependenciesEqualsTheUnionOfAll(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	located, all := map[index.Block]storedBlock{}, []timeline.Missing(nil)
	for block := index.Block(1); block < 2000; block += index.Block(1 + random.IntN(8)/7) {
		stored := storedBlock{Block: block}
		for range random.IntN(4) {
			start := (random.Int64N(4) - 1) * index.BlockLength / 2
			missing := timeline.Missing{
				Host:   []string{"a", "b"}[random.IntN(2)],
				Reason: []timeline.Reason{timeline.NotCaptured, timeline.NotFlushed}[random.IntN(2)],
				Range:  timeline.Range{Start: start, End: start + (1+random.Int64N(4))*index.BlockLength/2},
			}
			stored.Missing = append(stored.Missing, missing)
			missing.Range = stored.getRange(missing).Intersect(block.Range())
			all = append(all, missing)
		}
		located[block] = stored
	}
	if merged, expected := mergeDependencies(located, index.Block.Range), timeline.NormalizeMissing(all); !slices.Equal(merged, expected) {
		t.Errorf("the %d merged ranges differ from the %d expected", len(merged), len(expected))
	}
}

func TestManyFinalRangesOfAHostAreBounded(t *testing.T) {
	located := map[index.Block]storedBlock{}
	short := []timeline.Missing{{Host: "host", Range: timeline.Range{Start: 1, End: 2}, Reason: timeline.NotUnderstood}}
	for block := range index.Block(3 * maxFinalRanges) {
		located[block] = storedBlock{Block: block, Missing: short}
	}
	merged := mergeDependencies(located, index.Block.Range)
	expectedLast := timeline.Range{Start: (maxFinalRanges-1)*index.BlockLength + 1, End: (3*maxFinalRanges-1)*index.BlockLength + 2}
	if len(merged) != maxFinalRanges || merged[0] != short[0] || merged[len(merged)-1].Range != expectedLast {
		t.Errorf("%d ranges end with %v, expected %d that end with %v", len(merged), merged[len(merged)-1], maxFinalRanges, expectedLast)
	}
	if last := merged[len(merged)-1]; last.Detail != joinedDetail {
		t.Errorf("the joined range has the detail %q, expected %q", last.Detail, joinedDetail)
	}
}
