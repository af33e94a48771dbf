package hedge

import (
	"context"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"kilntrace/internal/cluster/health"
)

const (
	// The token bucket of a Policy gains one token for every callsPerHedge calls, and holds at most maxHedgeTokens.
	callsPerHedge  = 10
	maxHedgeTokens = 256
	// tokenlessDelay is the latency from which a call to an outlier is duplicated without a token, since it may never end.
	tokenlessDelay = time.Second
	// maxCheckDelay bounds the time until a call to a suspect target is duplicated.
	maxCheckDelay = 100 * time.Millisecond
)

// Policy duplicates the calls of one kind only for a target that is suspect, or much slower than the others. It suits
// calls whose duplicates are expensive. It is safe for concurrent use.
type Policy[Target comparable] struct {
	// IsOrderFixed says that only the first target can serve a call cheaply, so that it is tried even while it is slow.
	// Set it before the first call.
	IsOrderFixed bool

	minDelay     time.Duration
	isSuspect    func(Target) bool
	hedgeCount   *atomic.Uint64
	table        *health.Table[Target]
	kind         health.Kind
	tokenDeficit atomic.Int64 // the calls that it takes to refill the token bucket
}

// NewPolicy returns a Policy for calls of kind that are not duplicated before minDelay. It adds each call that it
// duplicates for a slow target to hedgeCount.
func NewPolicy[Target comparable](table *health.Table[Target], kind health.Kind, minDelay time.Duration, isSuspect func(Target) bool,
	hedgeCount *atomic.Uint64) *Policy[Target] {
	return &Policy[Target]{table: table, kind: kind, minDelay: minDelay, isSuspect: isSuspect, hedgeCount: hedgeCount}
}

// RunAdaptive is Run with one initial call, and with policy in place of a delay. The time before readyAt, in which a
// call may be waiting for its input, does not count as latency. A first target whose recent calls were outliers
// is swapped with the second, until its peak latency has decayed.
func RunAdaptive[Target comparable, Value any](ctx context.Context, policy *Policy[Target], targets []Target,
	readyAt time.Time,
	call func(Target) (Value, error)) iter.Seq[Result[Target, Value]] {
	if policy.tokenDeficit.Load() > 0 {
		policy.tokenDeficit.Add(-1)
	}
	if !policy.IsOrderFixed && len(targets) > 1 && policy.table.IsMuchSlower(policy.kind, targets[0], targets[1], policy.minDelay/2) {
		targets = slices.Concat(targets[1:2], targets[:1], targets[2:])
	}
	return runWithPolicy(ctx, targets, 1, adaptiveRun[Target]{policy, readyAt}, call)
}

// adaptiveRun is the policy of one RunAdaptive.
type adaptiveRun[Target comparable] struct {
	*Policy[Target]
	readyAt time.Time
}

func (r adaptiveRun[Target]) excludeWait(elapsed time.Duration) time.Duration {
	return min(elapsed, time.Since(r.readyAt))
}

// getCheckDelay makes pending calls report their latency twice before minDelay, so that in a burst of expensive calls
// the first is not taken for an outlier.
func (r adaptiveRun[Target]) getCheckDelay(elapsed time.Duration) time.Duration {
	return min(max(r.minDelay/3, r.excludeWait(elapsed)/4), maxCheckDelay)
}

func (r adaptiveRun[Target]) recordLatency(latest Target, elapsed time.Duration) {
	r.table.RecordLatency(r.kind, latest, r.excludeWait(elapsed))
}

func (r adaptiveRun[Target]) shouldHedge(latest Target, elapsed time.Duration) bool {
	if r.isSuspect(latest) {
		return true
	}
	latency := r.excludeWait(elapsed)
	if latency < r.minDelay || latency < r.table.GetOutlierLimit(r.kind, latest) {
		return false
	}
	if latency < tokenlessDelay && r.tokenDeficit.Add(callsPerHedge) > maxHedgeTokens*callsPerHedge {
		r.tokenDeficit.Add(-callsPerHedge)
		return false
	}
	r.hedgeCount.Add(1)
	return true
}
