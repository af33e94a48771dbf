package presolve

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/runcache"
	"kilntrace/internal/model"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

// replayCluster is a Cluster whose agents flush the captures of a workload as the clock passes them.
type replayCluster struct {
	*workloadtest.Workload
	span       timeline.Range
	engine     *query.Engine
	ownedCount atomic.Int64 // of the first hosts
}

func (c *replayCluster) getFlushedEnd() int64 {
	return time.Now().Add(-100 * time.Millisecond).UnixNano()
}

func (c *replayCluster) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	if span.End > c.getFlushedEnd() {
		return capture.Window{Missing: []timeline.Missing{{Host: host, Range: span, Reason: timeline.NotFlushed}}}, nil
	}
	return c.Captures.ReadWindow(ctx, host, span)
}

func (c *replayCluster) GetExtents(context.Context) map[string]timeline.Range {
	extents := map[string]timeline.Range{}
	for _, host := range c.Captures.Hosts() {
		extents[host] = timeline.Range{Start: c.span.Start, End: min(c.span.End, c.getFlushedEnd())}
	}
	return extents
}

func (c *replayCluster) CoverageGeneration() uint64                      { return 1 }
func (c *replayCluster) Retention() time.Duration                        { return time.Minute }
func (c *replayCluster) FindModel(string, int64) (*model.Model, error)   { return c.Model, nil }
func (c *replayCluster) Logger() *slog.Logger                            { return slog.Default() }
func (c *replayCluster) FindEngine(string, int64) (*query.Engine, error) { return c.engine, nil }

func (c *replayCluster) OwnsHost(host string, _ int64) bool {
	return slices.Contains(c.Captures.Hosts()[:c.ownedCount.Load()], host)
}

func (c *replayCluster) NewPeers(context.Context, *query.Engine) (query.Executor, uint64) {
	return c.engine.NewSession(query.SessionOptions{Snapshot: query.NewSnapshot(1)}), 1
}

func TestSchedulerFollowsOwnedHostsAndBackfillsInheritedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := workloadtest.Simulate(t, scenario.Options{HostCount: 8, HostRate: 300, Seed: 2, Duration: 10 * time.Second, ProfileMessages: 10_000})
		start := time.Unix(0, int64(w.ReadQueries(t, workload.WindowQueriesFile)[0].Start)).Truncate(time.Minute)
		cluster := &replayCluster{Workload: w, span: timeline.Range{Start: start.UnixNano(), End: start.Add(10 * time.Second).UnixNano()}}
		resources := query.NewResources(query.DefaultCacheSize, query.DefaultMaxSteps)
		var err error
		if resources.Runs, err = runcache.Create(filepath.Join(t.TempDir(), "runs"), 1<<30); err != nil {
			t.Fatal(err)
		}
		defer resources.Runs.Close()
		if err := resources.Runs.Maintain(time.Hour); err != nil {
			t.Skip(err)
		}
		cluster.engine = w.NewEngine(t, cluster, query.Options{Resources: resources})
		expectPresolvedHosts := func(elapsed time.Duration, hostCount int) {
			t.Helper()
			time.Sleep(time.Until(start.Add(elapsed)))
			for index, name := range w.Captures.Hosts() {
				host, _ := w.Model.Deployment.FindHost(name)
				if actual := cluster.engine.IsPresolved(host, timeline.TileAt(start.Add(2*time.Second).UnixNano()), 1); actual != (index < hostCount) {
					t.Errorf("after %s, IsPresolved of host %d is %t", elapsed, index, actual)
				}
			}
		}

		time.Sleep(time.Until(start))
		cluster.ownedCount.Store(3)
		go NewScheduler(cluster, resources, All).Run(t.Context())
		expectPresolvedHosts(2*time.Second, 0)
		expectPresolvedHosts(7*time.Second, 3)
		cluster.ownedCount.Store(5)
		expectPresolvedHosts(30*time.Second, 5)
		expectPresolvedHosts(2*time.Minute, 0)
	})
}
