package coordinator

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/capture"
)

// These tests run on the virtual clock of package synctest.

// lateSource reports every range as not flushed before flushTime.
type lateSource struct{ flushTime time.Time }

func (s lateSource) ReadWindow(_ context.Context, host string, span timeline.Range) (window capture.Window, err error) {
	if time.Now().Before(s.flushTime) {
		window.Missing = []timeline.Missing{{Host: host, Range: span, Reason: timeline.NotFlushed}}
	}
	return window, nil
}

func (s lateSource) WaitForFlush(_ context.Context, _ string, _ timeline.Range, timeout time.Duration) {
	time.Sleep(min(timeout, time.Until(s.flushTime)))
}

func TestReadWaitsOnlyForAnImminentFlush(t *testing.T) {
	for name, test := range map[string]struct {
		rangeEnd, flushTime, maxWait time.Duration // from the start of the query
		expectsData                  bool
	}{
		"about to flush":  {200 * time.Millisecond, 500 * time.Millisecond, 500 * time.Millisecond, true},
		"clock ahead":     {2 * time.Second, 300 * time.Millisecond, 300 * time.Millisecond, true},
		"agent just died": {0, time.Hour, maxFlushLag, false},
		"agent long dead": {-time.Minute, time.Hour, 0, false},
		"distant future":  {time.Minute, time.Minute, 0, false},
		"query deadline":  {2 * time.Second, 3 * time.Second, maxFlushWait, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			source := waitingSource{lateSource{start.Add(test.flushTime)}}
			span := timeline.Range{End: start.Add(test.rangeEnd).UnixNano()}
			window, err := source.ReadWindow(withFlushLimits(t.Context(), newFlushLimits(start, span)), "host", span)
			if err != nil || (len(window.Missing) == 0) != test.expectsData || time.Since(start) > test.maxWait {
				t.Errorf("%s: missing %v and error %v after %s", name, window.Missing, err, time.Since(start))
			}
		})
	}
}

func TestQueryAvoidsOtherQueriesWaitsBeyondItsLimits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		now := time.Now()
		fresh := newFlushLimits(now, timeline.Range{End: now.UnixNano()})
		old := newFlushLimits(now, timeline.Range{End: now.Add(-30 * time.Second).UnixNano()})
		expired := newFlushLimits(now.Add(-2*maxFlushWait), timeline.Range{End: now.UnixNano()})
		for age, expected := range map[time.Duration]bool{-2 * time.Second: true, 0: true, 3 * time.Second: true, 20 * time.Second: false} {
			tile := timeline.TileAt(now.Add(-age).UnixNano())
			actual := [3]bool{fresh.avoidsWaiting(tile), old.avoidsWaiting(tile), expired.avoidsWaiting(tile)}
			if actual != [3]bool{false, expected, expected} {
				t.Errorf("tile of age %s: avoidsWaiting is %v for a fresh, an old and an expired query", age, actual)
			}
		}
	})
}
