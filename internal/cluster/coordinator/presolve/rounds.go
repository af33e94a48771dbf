package presolve

import (
	"context"
	"sync/atomic"
)

// maxBatchedRounds is more round trips than a tile usually needs: in a storm, ten. One that needs more, as under a large skew,
// no longer delays its calls, since queries may be waiting for it.
const maxBatchedRounds = 16

type roundsKey struct{}

// withBatchedRounds returns the context of one tile of a pass.
func withBatchedRounds(ctx context.Context) context.Context {
	return context.WithValue(ctx, roundsKey{}, new(atomic.Int32))
}

// TakeBatchedRound counts one round of calls to other collectors, and reports whether they may wait for other calls.
func TakeBatchedRound(ctx context.Context) bool {
	count, found := ctx.Value(roundsKey{}).(*atomic.Int32)
	return found && count.Add(1) <= maxBatchedRounds
}
