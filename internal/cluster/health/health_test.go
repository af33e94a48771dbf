package health

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestFailuresExcludeAPeerFromOneKindOfCall(t *testing.T) {
	for name, test := range map[string]struct {
		failures          []bool
		duration          time.Duration
		expectedExclusion time.Duration
	}{
		"two failures":            {[]bool{true, true}, 0, 0},
		"three failures":          {[]bool{true, true, true}, 0, minExclusion},
		"as many successes":       {[]bool{true, false, true, false, true}, 0, 0},
		"a success after them":    {[]bool{true, true, true, false}, 0, 0},
		"one failure that hung":   {[]bool{true}, 30 * time.Second, 2 * time.Minute},
		"a slow call that worked": {[]bool{false}, 30 * time.Second, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var table Table[int]
			for _, hasFailed := range test.failures {
				table.RecordResult("find", 1, test.duration, hasFailed)
			}
			if table.IsExcluded("send", 1) || table.IsExcluded("find", 2) {
				t.Errorf("%s: another kind or another peer is excluded", name)
			}
			start := time.Now()
			for table.IsExcluded("find", 1) {
				time.Sleep(time.Second)
			}
			if exclusion := time.Since(start); exclusion != test.expectedExclusion {
				t.Errorf("%s: the exclusion lasted for %v, expected %v", name, exclusion, test.expectedExclusion)
			}
		})
	}
}
