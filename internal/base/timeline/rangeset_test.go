package timeline

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func generateRanges(random *rand.Rand) []Range {
	ranges := make([]Range, random.IntN(6))
	for index := range ranges {
		start := random.Int64N(40)
		ranges[index] = Range{start, start + random.Int64N(12) - 1}
	}
	return ranges
}

func containsInstant(ranges []Range, instant int64) bool {
	return slices.ContainsFunc(ranges, func(r Range) bool { return r.Contains(instant) })
}

func TestSubtractRangesMatchesPointwiseDefinition(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		ranges, removed := generateRanges(random), generateRanges(random)
		result := SubtractRanges(ranges, removed)
		for index, r := range result {
			if r.IsEmpty() || index > 0 && r.Start <= result[index-1].End {
				t.Fatalf("SubtractRanges(%v, %v) = %v, which is not normalized", ranges, removed, result)
			}
		}
		for instant := range int64(55) {
			if containsInstant(result, instant) != (containsInstant(ranges, instant) &&
				!containsInstant(removed, instant)) {
				t.Fatalf("SubtractRanges(%v, %v) = %v, wrong at %d", ranges, removed, result, instant)
			}
		}
	}
}

func TestNormalizeMissingMergesPerHostAndReason(t *testing.T) {
	actual := NormalizeMissing([]Missing{
		{"b", Range{0, 5}, NotCaptured, ""},
		{"a", Range{5, 9}, NotFlushed, ""},
		{"a", Range{3, 5}, NotCaptured, ""},
		{"a", Range{0, 3}, NotCaptured, ""},
		{"c", Range{4, 4}, Unavailable, ""},
	})
	expected := []Missing{{"a", Range{0, 5}, NotCaptured, ""}, {"a", Range{5, 9}, NotFlushed, ""},
		{"b", Range{0, 5}, NotCaptured, ""}}
	if !slices.Equal(actual, expected) {
		t.Errorf("NormalizeMissing = %v, expected %v", actual, expected)
	}
}
