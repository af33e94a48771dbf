package gctune

import "testing"

func TestGCPercentFollowsTheLiveHeap(t *testing.T) {
	budget := Budget{Minimum: 64 << 20, Maximum: 2 << 30}
	for liveSize, expected := range map[int64]int{0: 1500, 8 << 20: 700, 100 << 20: 300, 1 << 30: 100, 4 << 30: 25} {
		if actual := budget.computeGCPercent(liveSize); actual != expected {
			t.Errorf("GOGC is %d at %d live bytes, expected %d", actual, liveSize, expected)
		}
	}
}
