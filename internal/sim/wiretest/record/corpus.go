package record

import (
	"context"
	"fmt"
	"io"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"kilntrace/internal/sim/wiretest/execution"
)

// RecordCorpus records plans concurrently, and starts startRate of them a second. It reports each failed recording to
// warnings and leaves it out, and returns an error only if none succeeds.
func RecordCorpus(ctx context.Context, plans []execution.Plan, startRate float64, warnings io.Writer) (corpus []*execution.Execution, err error) {
	var group errgroup.Group
	var mutex sync.Mutex
	limiter := rate.NewLimiter(rate.Limit(startRate), 1)
	for _, plan := range plans {
		if limiter.Wait(ctx) != nil {
			break
		}
		group.Go(func() error {
			recorded, err := RecordExecution(ctx, plan)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				fmt.Fprintln(warnings, err)
				return err
			}
			corpus = append(corpus, recorded)
			return nil
		})
	}
	if err := group.Wait(); err != nil && len(corpus) == 0 {
		return nil, err
	}
	return corpus, ctx.Err()
}
