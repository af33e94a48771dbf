package retention

import (
	"testing"
	"time"

	"kilntrace/internal/cluster/api"
)

func TestHoldWithTheSameIDAndALaterStartIsAChange(t *testing.T) {
	var service Service
	end := time.Unix(1000, 0)
	for _, start := range []time.Time{time.Unix(100, 0), time.Unix(900, 0)} {
		service.trackHolds([]api.Hold{{ID: "a", Start: start, End: end}})
		if tracked := service.heldUnder[0].Start; !tracked.Equal(start) {
			t.Errorf("the partitions are held from %s, expected %s", tracked, start)
		}
	}
}
