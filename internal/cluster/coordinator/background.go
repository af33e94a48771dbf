package coordinator

import (
	"context"
	"sync"
	"time"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
)

// modelPollInterval is how soon after its publication a model is compiled.
const modelPollInterval = 250 * time.Millisecond

// Run compiles the current model before a query needs it, and presolves tiles, until ctx ends.
func (c *Coordinator) Run(ctx context.Context) {
	var presolving sync.WaitGroup
	defer presolving.Wait()
	if c.presolver != nil {
		presolving.Go(func() {
			defer c.resources.Runs.Close()
			c.presolver.Run(ctx)
		})
	}
	for wait.Sleep(ctx, modelPollInterval) {
		_, _ = c.FindEngine("", time.Now().UnixNano()) // a query meets the error again
	}
}

// presolveCluster implements presolve.Cluster.
type presolveCluster struct {
	Node
	*Coordinator
}

func (c presolveCluster) OwnsHost(host string, at int64) bool {
	return c.rankOwners(host, at)[0].ID == c.Self().ID
}

func (c presolveCluster) NewPeers(ctx context.Context, engine *query.Engine) (query.Executor, uint64) {
	current := c.newAttempt()
	return c.newExecutor(ctx, engine, trace.Query{}, current), current.CoverageGeneration
}
