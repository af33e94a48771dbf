package timeline

import "time"

// SlotLength is the length of a slot in nanoseconds, a whole number of tiles.
// journal/placement.md compares lengths.
const SlotLength = int64(2*time.Second) / TileLength * TileLength

// Slot is an index into the time grid on which a host's data rotates over the collectors.
type Slot int64

// SlotAt returns the slot that contains t, which must not be negative.
func SlotAt(t int64) Slot { return Slot(t / SlotLength) }

// Range returns the interval that s covers.
func (s Slot) Range() Range {
	return Range{Start: int64(s) * SlotLength, End: int64(s+1) * SlotLength}
}
