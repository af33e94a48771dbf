package probe

import (
	"context"
	"net/http"
	"regexp"
	"strconv"
	"time"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/sim/faults/history"
)

const (
	// presolveIdleTime exceeds the pause between two tiles of a collector that still has some to presolve.
	presolveIdleTime  = 1200 * time.Millisecond
	presolveTimeout   = 8 * time.Second
	storedTilesMetric = "stored_tiles_total"
)

// sumPresolveMetric returns the sum of kilntrace_presolve_<name> over those of collectors that report it.
func (u *User) sumPresolveMetric(ctx context.Context, collectors []string, name string) (sum int) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	pattern := regexp.MustCompile(`(?m)^kilntrace_presolve_` + name + ` (\S+)$`)
	for _, collector := range collectors {
		metrics, _ := u.GetClient(collector).Call(ctx, http.MethodGet, "/metrics", nil)
		if match := pattern.FindSubmatch(metrics); match != nil {
			value, _ := strconv.ParseFloat(string(match[1]), 64)
			sum += int(value)
		}
	}
	return sum
}

// WaitForPresolving waits until collectors have stored the decisions of some tiles and add no more, or else
// for presolveTimeout.
func (u *User) WaitForPresolving(ctx context.Context, collectors []string) {
	u.waitForTiles(ctx, collectors, 0)
}

// waitForTiles is WaitForPresolving for the tiles that follow the first ignoredCount.
func (u *User) waitForTiles(ctx context.Context, collectors []string, ignoredCount int) {
	ctx, cancel := context.WithTimeout(ctx, presolveTimeout)
	defer cancel()
	for previousCount := 0; ctx.Err() == nil; wait.Sleep(ctx, presolveIdleTime) {
		tileCount := u.sumPresolveMetric(ctx, collectors, storedTilesMetric)
		if tileCount > ignoredCount && tileCount == previousCount {
			return
		}
		previousCount = tileCount
	}
}

// repeatAfterPresolving calls sendQueries now and once presolving has ended, and records how many tiles the
// queries took from stored decisions.
func (u *User) repeatAfterPresolving(ctx context.Context, collectors []string, sendQueries func()) {
	tileCount := u.sumPresolveMetric(ctx, collectors, storedTilesMetric)
	first := u.countLookups(ctx, collectors, sendQueries)
	if first.HitCount > 0 { // otherwise the stored tiles are obsolete, as after a publication
		tileCount = 0
	}
	u.waitForTiles(ctx, collectors, tileCount)
	u.config.Recorder.Record(history.History{
		Lookups: []history.Lookups{first, u.countLookups(ctx, collectors, sendQueries)},
	})
}

func (u *User) countLookups(ctx context.Context, collectors []string, sendQueries func()) history.Lookups {
	readCounts := func() (hitCount, missCount int) {
		return u.sumPresolveMetric(ctx, collectors, "hits_total"), u.sumPresolveMetric(ctx, collectors, "misses_total")
	}
	previousHitCount, previousMissCount := readCounts()
	sendQueries()
	hitCount, missCount := readCounts()
	return history.Lookups{HitCount: hitCount - previousHitCount, MissCount: missCount - previousMissCount}
}
