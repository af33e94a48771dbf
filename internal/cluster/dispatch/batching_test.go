package dispatch

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestBatcherJoinsRequestsByTarget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxCount, delay = 3, 10 * time.Millisecond
		var callCount atomic.Int32
		batcher := NewBatcher(maxCount, func() time.Duration { return delay }, func(target string, requests []int) []int {
			callCount.Add(1)
			if target == "failing" {
				return nil
			}
			return requests
		})
		start := time.Now()
		promises := []Promise[int]{{}}
		for index, target := range []string{"a", "b", "a", "failing", "a", "a", "b"} {
			promises = append(promises, batcher.Add(target, index+1))
		}
		actual := WaitForAll(t.Context(), promises)
		expected := []int{0, 1, 2, 3, 0, 5, 6, 7}
		if !slices.Equal(actual, expected) || callCount.Load() != 4 || time.Since(start) != delay {
			t.Errorf("responses %v from %d calls after %s, expected %v from 4 after %s", actual, callCount.Load(),
				time.Since(start), expected, delay)
		}
	})
}
