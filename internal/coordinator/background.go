package coordinator

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/deployment"
	"kilntrace/internal/query"
	"kilntrace/internal/timeline"
	"kilntrace/internal/trace"
	"kilntrace/internal/wait"
)

// PresolveMode says which tiles a collector solves as they arrive, before any query asks for them.
type PresolveMode string

// The modes.
const (
	PresolveNone     PresolveMode = "none"
	PresolveFailures PresolveMode = "failures" // the tiles that hold a failure message
	PresolveAll      PresolveMode = "all"
)

// presolveLag is the age of a tile at which agents have usually flushed all that its solution reads.
const presolveLag = 2 * time.Second

// Run compiles the current model before a query needs it, and presolves tiles, until ctx ends.
func (c *Coordinator) Run(ctx context.Context) {
	var rounds errgroup.Group
	defer rounds.Wait()
	rounds.SetLimit(2) // a collector that falls behind skips tiles
	for {
		now := time.Now()
		engine, err := c.FindEngine("", now.UnixNano())
		if err == nil && (c.options.Presolve == PresolveFailures || c.options.Presolve == PresolveAll) {
			rounds.TryGo(func() error { return c.presolveTile(ctx, engine, timeline.TileAt(now.Add(-presolveLag).UnixNano())) })
		}
		if !wait.Sleep(ctx, time.Until(time.Unix(0, timeline.TileAt(now.UnixNano()).Range().End))) {
			return
		}
	}
}

// presolveTile solves tile for the hosts of which this collector is the first owner.
func (c *Coordinator) presolveTile(ctx context.Context, engine *query.Engine, tile timeline.Tile) error {
	ctx, cancel := context.WithTimeout(withFlushLimits(ctx, newFlushLimits(time.Now(), tile.Range())), queryTimeout)
	defer cancel()
	session := c.newExecutor(ctx, engine, trace.Query{}, c.newAttempt()).session
	var solutions errgroup.Group
	solutions.SetLimit(runtime.GOMAXPROCS(0))
	for index, host := range engine.Model().Deployment.Hosts {
		if owners := c.node.RankOwners(host.Name, tile.Range().Start); host.IsCaptured() && len(owners) > 0 && owners[0].ID == c.node.Self().ID {
			solutions.Go(func() error {
				return session.PresolveTile(ctx, deployment.HostIndex(index), tile, c.options.Presolve == PresolveFailures)
			})
		}
	}
	return solutions.Wait()
}
