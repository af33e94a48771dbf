package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"kilntrace/internal/base/panics"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/check"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
)

const (
	// maxAttempts limits the executions of a query whose coverage changes while it runs.
	maxAttempts = 3
	// recheckTimeout limits the read that tests whether an unavailable range has arrived.
	recheckTimeout = 200 * time.Millisecond
)

// attempt is one execution of a query. Its tasks share a query.Snapshot on each collector.
type attempt struct {
	ID uint64 `json:"id"`
	// CoverageGeneration is the coordinator's at the start. A worker's own can be later than that of the
	// peer from which it reads, and would keep an outdated result valid.
	CoverageGeneration uint64 `json:"coverage_generation"`
}

func (c *Coordinator) newAttempt() attempt {
	return attempt{rand.Uint64(), c.node.CoverageGeneration()}
}

// executePlan answers plan, and starts again if coverage arrived during the execution.
func (c *Coordinator) executePlan(ctx context.Context, engine *query.Engine, plan *query.Plan) (*trace.Answer, error) {
	for attemptCount := 1; ; attemptCount++ {
		answer, err := c.runAttempt(ctx, engine, plan)
		if err == nil && c.hasBecomeAvailable(ctx, answer.Missing) {
			if repeated, err := c.runAttempt(ctx, engine, plan); err == nil {
				return repeated, nil
			}
		}
		if _, panicked := errors.AsType[*panics.Error](err); attemptCount == maxAttempts || !panicked && !errors.Is(err, query.ErrCoverageChanged) {
			return answer, err
		}
		c.node.Logger().Warn("repeating a query", "query", plan.Query, "error", err)
	}
}

func (c *Coordinator) runAttempt(ctx context.Context, engine *query.Engine, plan *query.Plan) (*trace.Answer, error) {
	current := c.newAttempt()
	answer, err := engine.ExecutePlan(ctx, plan, c.newExecutor(ctx, engine, plan.Query, current))
	if api.GetStatusCode(err) == http.StatusServiceUnavailable {
		return nil, query.Refusef("this collector cannot answer now: %v", err)
	}
	// A worker may have known an owner for a range that another found uncaptured.
	if _, violated := errors.AsType[*check.Violation](err); violated && (c.node.SyncCatalog(ctx) != nil || c.node.CoverageGeneration() != current.CoverageGeneration) {
		return nil, fmt.Errorf("%w: %w", query.ErrCoverageChanged, err)
	}
	return answer, err
}

// hasBecomeAvailable reports whether the start of the first unavailable range of missing can be read now.
func (c *Coordinator) hasBecomeAvailable(ctx context.Context, missing []trace.Missing) bool {
	index := slices.IndexFunc(missing, func(absent trace.Missing) bool { return absent.Reason == string(timeline.Unavailable) })
	if index < 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, recheckTimeout)
	defer cancel()
	start := int64(missing[index].Start)
	window, err := c.node.ReadWindow(ctx, missing[index].Host, timeline.Range{Start: start, End: start + 1})
	return err == nil && len(window.Missing) == 0
}
