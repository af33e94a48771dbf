package observe

import "math/bits"

// hashMultiplier is 2^64 divided by the golden ratio.
const hashMultiplier = 0x9e3779b97f4a7c15

// hashInteger returns the Fibonacci hash of value for a table of slotCount slots, a power of two.
func hashInteger(value uint64, slotCount int) int {
	return int(value * hashMultiplier >> (bits.LeadingZeros64(uint64(slotCount)) + 1))
}
