package model

import "math/bits"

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
