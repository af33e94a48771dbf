package model

import (
	"maps"
	"math/bits"
	"slices"
)

// Histogram counts durations by HistogramBin. It is empty if the profile had no sample.
type Histogram map[int]int

// HistogramBin returns the bin of a duration in nanoseconds. Each power of two has 16 bins of equal
// width. Durations below 16 ns, negative ones included, fall into bin 0.
func HistogramBin(duration int64) int {
	value := uint64(max(duration, 16))
	shift := bits.Len64(value) - 5
	return shift*16 + int(value>>shift) - 16
}

// BinDuration returns the duration at the middle of bin, in nanoseconds.
func BinDuration(bin int) int64 { return int64(33+bin%16*2) << (bin / 16) / 2 }

// maxHistogramDuration, about 13 days, bounds durations so that their sums cannot overflow.
const maxHistogramDuration = 1 << 50

// Add counts a duration in nanoseconds. It allocates the histogram if that is nil.
func (h *Histogram) Add(duration int64) {
	if *h == nil {
		*h = Histogram{}
	}
	(*h)[HistogramBin(min(duration, maxHistogramDuration))]++
}

// SignedHistogram counts differences of two times by sign and magnitude.
type SignedHistogram struct {
	Positive Histogram `json:"positive,omitempty"` // includes 0
	Negative Histogram `json:"negative,omitempty"`
}

// Add counts a difference in nanoseconds.
func (h *SignedHistogram) Add(difference int64) {
	if difference < 0 {
		h.Negative.Add(-difference)
	} else {
		h.Positive.Add(difference)
	}
}

// Total returns the number of samples.
func (h Histogram) Total() int {
	total := 0
	for _, count := range h {
		total += count
	}
	return total
}

// Percentile returns the duration at or below which percent of the samples lie, or 0 without samples.
func (h Histogram) Percentile(percent int) int64 {
	remaining := (h.Total()*percent + 99) / 100
	for _, bin := range slices.Sorted(maps.Keys(h)) {
		remaining -= h[bin]
		if remaining <= 0 {
			return BinDuration(bin)
		}
	}
	return 0
}
