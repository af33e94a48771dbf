package cache

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// block is a value whose size is its number.
type block int

func (b block) Size() int { return int(b) }

func acceptAll(block) bool { return true }

func newLoader(isValid func(block) bool, compute func() (block, bool, error)) Loader[block] {
	return Loader[block]{IsValid: isValid, Compute: compute}
}

func loadBlock(t *testing.T, c *Cache[string, block], key string, computed block) block {
	value, _ := c.Load(t.Context(), key, newLoader(acceptAll, func() (block, bool, error) { return computed, true, nil }))
	return value
}

func TestEvictsOldestUnusedBytes(t *testing.T) {
	c := New[string, block](100)
	for index, step := range []struct {
		key                string
		computed, expected block
	}{{"a", 40, 40}, {"b", 40, 40}, {"a", 1, 40}, {"c", 40, 40}, {"a", 1, 40}, {"b", 2, 2}, {"huge", 500, 500}, {"huge", 3, 3}} {
		if actual := loadBlock(t, c, step.key, step.computed); actual != step.expected || c.Statistics().Size > 100 {
			t.Fatalf("step %d: value %d, expected %d; statistics %+v", index, actual, step.expected, c.Statistics())
		}
	}
}

func TestReplacesInvalidValue(t *testing.T) {
	c := New[string, block](100)
	loadBlock(t, c, "a", 40)
	value, _ := c.Load(t.Context(), "a",
		newLoader(func(b block) bool { return b != 40 }, func() (block, bool, error) { return 7, true, nil }))
	if value != 7 || c.Statistics().Size != 7 {
		t.Errorf("value %d and size %d, expected 7", value, c.Statistics().Size)
	}
}

func TestKeepsValueThatMustNotBeReplaced(t *testing.T) {
	c := New[string, block](100)
	loadBlock(t, c, "a", 40)
	for _, step := range []struct{ computed, expectedCached block }{{7, 40}, {50, 50}} {
		loader := newLoader(func(block) bool { return false }, func() (block, bool, error) { return step.computed, true, nil })
		loader.CanReplace = func(cached, computed block) bool { return computed > cached }
		loaded, _ := c.Load(t.Context(), "a", loader)
		if cached, _ := c.Get("a"); loaded != step.computed || cached != step.expectedCached {
			t.Errorf("step %+v: loaded %d, cached %d", step, loaded, cached)
		}
	}
}

func TestConcurrentLoadsShareOnlySharedValues(t *testing.T) {
	for name, test := range map[string]struct {
		shared        bool
		err           error
		expectedCount int64
	}{"shared": {true, nil, 1}, "private": {false, nil, 5}, "failed": {true, errors.New("failed"), 5}} {
		synctest.Test(t, func(t *testing.T) {
			c := New[string, block](100)
			computeCount := new(atomic.Int64)
			var callers sync.WaitGroup
			for range 5 {
				callers.Go(func() {
					value, err := c.Load(t.Context(), "a", newLoader(acceptAll, func() (block, bool, error) {
						computeCount.Add(1)
						time.Sleep(time.Second)
						return 9, test.shared, test.err
					}))
					if value != 9 || err != test.err {
						t.Errorf("%s: value %d, error %v", name, value, err)
					}
				})
			}
			callers.Wait()
			if computeCount.Load() != test.expectedCount {
				t.Errorf("%s: %d computations, expected %d", name, computeCount.Load(), test.expectedCount)
			}
		})
	}
}

func TestWaitEndsWithContext(t *testing.T) {
	c := New[string, block](100)
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := c.Load(t.Context(), "a", newLoader(acceptAll, func() (block, bool, error) {
		_, err := c.Load(canceled, "a", newLoader(acceptAll, nil))
		return 0, false, err
	}))
	if !errors.Is(err, context.Canceled) {
		t.Errorf("error %v, expected context.Canceled", err)
	}
}

func TestLoadDoesNotWaitForAnotherGroup(t *testing.T) {
	c := New[string, block](100)
	value, err := c.Load(t.Context(), "a", newLoader(acceptAll, func() (block, bool, error) {
		inner, err := c.Load(t.Context(), "a", Loader[block]{Group: 1, IsValid: acceptAll, Compute: func() (block, bool, error) { return 5, true, nil }})
		return inner, true, err
	}))
	if value != 5 || err != nil {
		t.Errorf("value %d and error %v, expected 5", value, err)
	}
}

func TestRemoveOldKeepsTheLastPeriods(t *testing.T) {
	c := New[string, block](100)
	c.Add("old", 1)
	for period, expectedSize := range []int64{3, 3, 2, 2} {
		c.Add("new", 2)
		c.Get("old")
		c.RemoveOld(2)
		if size := c.Statistics().Size; size != expectedSize {
			t.Errorf("after period %d the size is %d, expected %d", period, size, expectedSize)
		}
	}
}

// BenchmarkLoad has the pattern of a collector: each new key is followed by three uses of recent ones.
func BenchmarkLoad(b *testing.B) {
	type key [4]int64
	const entryCount, recentCount = 200_000, 20_000
	c := New[key, block](entryCount)
	loader := newLoader(acceptAll, func() (block, bool, error) { return 1, true, nil })
	b.ReportAllocs()
	for next := int64(0); b.Loop(); next++ {
		for use := range int64(4) {
			c.Load(b.Context(), key{next - next*use*7919%recentCount}, loader)
		}
	}
}
