package api

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestBacklogWindowGrowsUntilACollectorAsksForADelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var window backlogWindow
		expectWindow := func(expectedSize int, expectedWait time.Duration) {
			t.Helper()
			start := time.Now()
			window.waitUntilOpen(t.Context())
			if size := window.getSize(); size != expectedSize || time.Since(start) != expectedWait {
				t.Errorf("size %d after %s, expected %d after %s", size, time.Since(start), expectedSize, expectedWait)
			}
		}
		expectWindow(1, 0)
		for range 2 * maxParallelBatches {
			window.recordSuccess(0)
		}
		expectWindow(maxParallelBatches, 0)
		window.recordSuccess(time.Second)
		expectWindow(1, time.Second)
		window.recordSuccess(time.Hour)
		expectWindow(1, MaxBacklogDelay)
	})
}
