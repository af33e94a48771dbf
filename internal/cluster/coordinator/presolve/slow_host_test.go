package presolve

import (
	"context"
	"sync"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/workload/workloadtest"
)

// delayedSource takes delay for each read.
type delayedSource struct {
	capture.Source
	delay time.Duration
}

func (s delayedSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	time.Sleep(s.delay)
	return s.Source.ReadWindow(ctx, host, span)
}

func TestOnlySlowHostDerivesDueTilesBeforeItsPass(t *testing.T) {
	runWithCluster(t, func(t *testing.T, w *workloadtest.Workload, c *liveCluster) {
		c.sleepUntil(captureLength)
		for _, test := range []struct {
			readDelay                    time.Duration
			isBehind, isHot, startsTiles bool
		}{{0, false, false, false}, {minSlowDuration, false, false, true}, {minSlowDuration, true, false, false}, {minSlowDuration, true, true, true}} {
			resources := query.NewResources(query.DefaultCacheSize, query.DefaultMaxSteps)
			c.engine = w.NewEngine(t, delayedSource{w.Captures, test.readDelay}, query.Options{Resources: resources, Records: c})
			p := New(c)
			p.isBehind.Store(test.isBehind)
			p.latest.Store(p.newSnapshot(nil))
			session := c.engine.NewSession(query.SessionOptions{})
			state := hostState{watermark: c.captured.Start + int64(6*time.Second)}
			tested := p.newPass(c.engine.Model().Deployment.Hosts[0].Name, query.Decisions, state)
			tested.isHot.Store(test.isHot)
			testutil.NoError(t, tested.runInTurn(t.Context(), session, state, tested.tile, func(ctx context.Context) error {
				return tested.deriveTimedTile(ctx, session, 0, tested.tile)
			}))

			var running sync.WaitGroup
			tested.startDueTiles(t.Context(), state, &running)
			running.Wait()

			for tile := tested.tile + 1; tile < tested.tile+maxConcurrentTiles; tile++ {
				checkedCount := resources.CheckedMessageCount.Load()
				testutil.NoError(t, session.DeriveTile(t.Context(), query.TileKey{Tile: tile, Column: query.Decisions}))
				wasDerived := resources.CheckedMessageCount.Load() == checkedCount
				if expected := test.startsTiles && tested.getTileOverdueTime(state, tile) >= 0; wasDerived != expected {
					t.Errorf("%+v: tile %d of the pass was derived early: %t, expected %t",
						test, tile-tested.tile, wasDerived, expected)
				}
			}
		}
	})
}

func TestDecisionsWaitForLateDeltas(t *testing.T) {
	runWithCluster(t, func(t *testing.T, _ *workloadtest.Workload, c *liveCluster) {
		p := New(c)
		p.latest.Store(p.newSnapshot(nil))
		host := c.engine.Model().Deployment.Hosts[0].Name
		state := hostState{watermark: c.captured.Start + int64(7*time.Second)}
		decisions := p.newPass(host, query.Decisions, state)
		decisions.deltas = p.newPass(host, query.Deltas, state)
		first := decisions.tile
		for _, lead := range []timeline.Tile{1, 2} {
			decisions.deltas.moveTo(first + lead)
			if hasAdvanced := decisions.advanceTile(t.Context(), state); hasAdvanced != (lead == 2) {
				t.Errorf("with the deltas %d tiles ahead, the decisions have advanced: %t", lead, hasAdvanced)
			}
		}
	})
}

func TestPassAbandonsAStartedSlotOnlyAtTheMaximumStartedLag(t *testing.T) {
	runWithCluster(t, func(t *testing.T, _ *workloadtest.Workload, c *liveCluster) {
		started := timeline.TileAt(c.captured.Start) + 1
		limit := maxEssentialLag + timeline.SlotLength
		for _, lag := range []int64{limit, limit + 1} {
			p := New(c)
			p.latest.Store(p.newSnapshot(nil))
			state := hostState{watermark: started.Range().Start + lag}
			tested := p.newPass(c.engine.Model().Deployment.Hosts[0].Name, query.Decisions, state)
			tested.moveTo(started)
			tested.advanceTile(t.Context(), state)
			if hasSkipped := p.skippedCount.Load() > 0; hasSkipped != (lag > limit) {
				t.Errorf("at a lag of %s, the pass has skipped: %t", time.Duration(lag), hasSkipped)
			}
		}
	})
}
