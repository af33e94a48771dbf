package rpc

import (
	"context"
	"iter"
	"sync/atomic"
	"time"

	"kilntrace/internal/cluster/api"
)

// A Hedger earns one hedge for every callsPerHedge calls, and saves at most maxSavedHedges.
const (
	callsPerHedge  = 10
	maxSavedHedges = 256
)

// Hedger runs one kind of call on ranked targets. It is safe for concurrent use.
type Hedger struct {
	endpoint    *Endpoint
	minDelay    time.Duration
	latencies   peakLatencies
	spentBudget atomic.Int64 // the calls that are yet to pay for past hedges
}

// NewHedger returns a Hedger for calls that are not worth duplicating before minDelay.
func (e *Endpoint) NewHedger(minDelay time.Duration) *Hedger {
	return &Hedger{endpoint: e, minDelay: minDelay}
}

// Run calls the first of targets, and yields responses until all targets have responded or ctx ends.
// startCall must behave like Session.StartCall for targets[index].
//
// The next target is called when the latest one responds, becomes suspect, or is slow. It is slow if it
// takes much longer than the other peers do and the budget allows a hedge. The time before readyAt, in
// which the call may be waiting for its input, does not count.
func (h *Hedger) Run(ctx context.Context, targets []api.Member, readyAt time.Time, startCall func(index int, responses chan<- Response)) iter.Seq[Response] {
	if hasBatching(ctx) && time.Until(readyAt) < 2*batchDelay {
		readyAt = time.Now().Add(2 * batchDelay)
	}
	return func(yield func(Response) bool) {
		if h.spentBudget.Load() > 0 {
			h.spentBudget.Add(-1)
		}
		responses := make(chan Response, len(targets))
		latestIndex, startedAt := -1, readyAt
		startNext := func() {
			if latestIndex+1 < len(targets) {
				if latestIndex++; time.Since(readyAt) > 0 {
					startedAt = time.Now()
				}
				startCall(latestIndex, responses)
			}
		}
		// Pending calls report their latency twice before minDelay, so that in a burst of expensive calls
		// the first is not taken for an outlier.
		timer := time.NewTimer(h.minDelay / 3)
		defer timer.Stop()
		startNext()
		for responseCount := 0; responseCount < len(targets); {
			select {
			case response := <-responses:
				isLatest := response.Index == latestIndex
				if isLatest {
					h.latencies.recordLatency(targets[latestIndex].ID, time.Since(startedAt))
				}
				if responseCount++; !yield(response) {
					return
				} else if isLatest {
					startNext()
				}
			case <-timer.C:
				target, elapsed := targets[latestIndex], time.Since(startedAt)
				h.latencies.recordLatency(target.ID, elapsed)
				if latestIndex+1 < len(targets) && (h.endpoint.IsSuspect(target) || h.admitHedge(target, elapsed)) {
					startNext()
				}
				timer.Reset(min(max(h.minDelay/3, elapsed/4), pingInterval))
			case <-ctx.Done():
				return
			}
		}
	}
}

// admitHedge reports whether a call that target has not answered for elapsed is duplicated, and charges the budget.
func (h *Hedger) admitHedge(target api.Member, elapsed time.Duration) bool {
	if elapsed < h.minDelay || elapsed < h.latencies.getOutlierLimit(target.ID) {
		return false
	}
	if h.spentBudget.Add(callsPerHedge) > maxSavedHedges*callsPerHedge {
		h.spentBudget.Add(-callsPerHedge)
		return false
	}
	h.endpoint.HedgeCount.Add(1)
	return true
}
