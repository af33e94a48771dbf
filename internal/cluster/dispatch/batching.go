package dispatch

import (
	"context"
	"sync/atomic"

	"kilntrace/internal/cluster/rpc"
)

type roundsKey struct{}

// WithBatchedRounds returns a context whose first roundCount rounds of calls use rpc.WithBatching.
func WithBatchedRounds(ctx context.Context, roundCount int32) context.Context {
	remaining := new(atomic.Int32)
	remaining.Store(roundCount)
	return context.WithValue(ctx, roundsKey{}, remaining)
}

// StartRound returns the context for one round of concurrent calls.
func StartRound(ctx context.Context) context.Context {
	if remaining, found := ctx.Value(roundsKey{}).(*atomic.Int32); found && remaining.Add(-1) >= 0 {
		return rpc.WithBatching(ctx)
	}
	return ctx
}
