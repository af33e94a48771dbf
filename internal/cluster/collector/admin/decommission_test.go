package admin

import (
	"testing"

	"kilntrace/internal/cluster/api"
)

func TestEachOfTwoRemainingDisksNeedsEverySegment(t *testing.T) {
	for freeBytes, expected := range map[int64]int64{0: 12, 4: 8, 12: 0} {
		disks := []api.CollectorStatus{{StoredBytes: 16, FreeBytes: 100}, {StoredBytes: 4, FreeBytes: freeBytes}}
		if shortfall := estimateShortfall(disks, 16); shortfall != expected {
			t.Errorf("with %d free bytes the shortfall is %d, expected %d", freeBytes, shortfall, expected)
		}
	}
}
