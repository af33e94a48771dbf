package wait

import (
	"testing"
	"time"
)

func TestBackoffDoublesUpToItsLimit(t *testing.T) {
	var backoff Backoff
	for index, bound := range []time.Duration{100, 200, 400, 500, 500} {
		if delay := backoff.DrawDelay(100, 500); delay < max(100, bound/2) || delay > bound {
			t.Errorf("delay %d is %d, expected %d to %d", index, delay, max(100, bound/2), bound)
		}
	}
}
