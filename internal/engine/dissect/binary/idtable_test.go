package binary

import "testing"

func TestIDTableHoldsSmallAndLargeIDs(t *testing.T) {
	table := idTable[int]{absent: -1}
	for value, id := range []uint64{7, 2, maxDenseID + 1, 1 << 63} {
		table.setValue(id, value)
	}
	for id, expected := range map[uint64]int{7: 0, 2: 1, maxDenseID + 1: 2, 1 << 63: 3, 0: -1, 8: -1, maxDenseID + 2: -1} {
		if actual := table.getValue(id); actual != expected {
			t.Errorf("id %d has value %d, expected %d", id, actual, expected)
		}
	}
}
