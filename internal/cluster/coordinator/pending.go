package coordinator

import (
	"context"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
)

// watermarkTimeout bounds the wait for the other collectors' watermarks.
const watermarkTimeout = time.Second

// The details of a range that is not flushed.
const (
	lateAgentDetail   = "the agent is uploading and has not delivered it yet; repeat the query later"
	silentAgentDetail = "the agent has stopped uploading; it delivers what it has spooled once it runs and reaches a collector"
)

// listPending returns the result of Node.ListPending. If that takes too long, it returns none, and
// each read finds its gaps itself.
func (c *Coordinator) listPending(ctx context.Context, maxAge time.Duration) []api.PendingRange {
	ctx, cancel := context.WithTimeout(ctx, watermarkTimeout)
	defer cancel()
	pending, err := c.node.ListPending(ctx, maxAge)
	if err == nil {
		c.keepPending(pending)
	}
	return pending
}

type pendingList struct {
	ranges   []api.PendingRange
	listedAt time.Time
}

// keepPending makes pending the start of later queries, until they have confirmed it.
func (c *Coordinator) keepPending(pending []api.PendingRange) {
	c.latestPending.Store(&pendingList{pending, time.Now()})
}

// haveEqualWatermarks reports whether a and b agree on every host of which missing names time that may be pending.
func haveEqualWatermarks(missing []trace.Missing, a, b []api.PendingRange) bool {
	isNamed := map[string]bool{}
	for _, absent := range missing {
		isNamed[absent.Host] = isNamed[absent.Host] || !timeline.Reason(absent.Reason).IsFinal()
	}
	listNamed := func(pending []api.PendingRange) (named []timeline.Missing) {
		for _, next := range pending {
			if isNamed[next.Host] {
				named = append(named, next.Missing)
			}
		}
		return named
	}
	return len(missing) == 0 || slices.Equal(listNamed(a), listNamed(b))
}

// hasWatermarkNear reports whether a query of window may read beyond the watermark of a running agent.
func hasWatermarkNear(pending []api.PendingRange, window timeline.Range) bool {
	return slices.ContainsFunc(pending, func(next api.PendingRange) bool {
		return !next.IsSilent() && next.End > window.Start && next.Start-int64(maxLoadedFlushWait) < window.End
	})
}

// awaitLimits says which pending time is worth waiting for. With the zero value none is.
type awaitLimits struct {
	// timeout is how long the wait may take. A running agent's watermark advances by as much.
	timeout time.Duration
	// horizon is the time from which nothing is awaited. Without it, the search for the reply to an unanswered call
	// would follow the agent's uploads until the timeout.
	horizon int64
	// skewAllowance is added to both for a host whose clock differs from a peer's, since its tiles read that much further.
	skewAllowance time.Duration
}

// convertPending returns the ranges of pending that belong to hosts of the engine's model.
func convertPending(engine *query.Engine, pending []api.PendingRange, limits awaitLimits) []query.PendingRange {
	converted := make([]query.PendingRange, 0, len(pending))
	for _, next := range pending {
		host, found := engine.Model().Deployment.FindHost(next.Host)
		if !found {
			continue
		}
		current := query.PendingRange{Host: host, Range: next.Range, IsSilent: next.IsSilent(), IsUnavailable: next.Reason == timeline.Unavailable}
		timeout, horizon := limits.timeout, limits.horizon
		if engine.IsSkewed(host, next.Start) {
			timeout, horizon = timeout+limits.skewAllowance, horizon+int64(limits.skewAllowance)
		}
		if !current.IsSilent && timeout > 0 {
			current.AwaitEnd = min(horizon, next.Start+int64(timeout))
		}
		converted = append(converted, current)
	}
	return converted
}

// describeAgents returns missing, in which each range that is not flushed states whether its agent is late or silent. Ranges
// that differed only in their details are merged.
func describeAgents(missing []trace.Missing, pending []api.PendingRange) []trace.Missing {
	if len(missing) == 0 || len(pending) == 0 {
		return missing
	}
	isRunning, alternatives := map[string]bool{}, map[string]string{}
	for _, next := range pending {
		if next.Reason == timeline.NotFlushed && next.Detail != "" {
			alternatives[next.Host] = "; or " + next.Detail
		}
		isRunning[next.Host] = isRunning[next.Host] || !next.IsSilent()
	}
	described := parseMissing(missing)
	for index := range described {
		switch absent := &described[index]; {
		case absent.Reason != timeline.NotFlushed:
		case isRunning[absent.Host]:
			absent.Detail = lateAgentDetail
		default:
			absent.Detail = silentAgentDetail + alternatives[absent.Host]
		}
	}
	return trace.ConvertMissing(timeline.NormalizeMissing(described))
}

// parseMissing is the inverse of trace.ConvertMissing.
func parseMissing(missing []trace.Missing) (parsed []timeline.Missing) {
	for _, absent := range missing {
		span := timeline.Range{Start: int64(absent.Start), End: int64(absent.End)}
		parsed = append(parsed, timeline.Missing{Host: absent.Host, Range: span, Reason: timeline.Reason(absent.Reason), Detail: absent.Detail})
	}
	return parsed
}
