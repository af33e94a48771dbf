//go:build !race

// Package cost_test limits the counted work of ingest. It is a package of its own, so that no other test allocates beside it.
package cost_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/segment"
	"kilntrace/internal/sim/workload/workloadtest"
)

const (
	collectorCount = 3
	// retainedTileCount is for how many tiles a collector keeps what it has decoded.
	retainedTileCount = 16
)

type recordKey struct {
	host    string
	start   int64
	variant uint64
}

type segmentKey struct {
	host string
	span timeline.Range
}

// storedWindow is a window whose frames are an encoded segment.
type storedWindow struct {
	capture.Window
	encoded []byte
}

// cluster runs the passes of collectorCount collectors in one goroutine, on segments and records in memory.
type cluster struct {
	workload    *workloadtest.Workload
	first, last timeline.Tile
	windows     map[segmentKey]storedWindow
	packetCount int

	resources                               *query.Resources
	engines                                 []*query.Engine
	records                                 sync.Map // from recordKey to []byte
	readCount, roundTripCount, exchangeSize atomic.Int64
}

func newCluster(t testing.TB, w *workloadtest.Workload) *cluster {
	extents, err := w.Captures.ReadExtents(t.Context(), w.Captures.Hosts())
	testutil.NoError(t, err)
	var span timeline.Range
	for _, extent := range extents {
		span = span.Hull(extent)
	}
	c := &cluster{workload: w, first: timeline.TileAt(span.Start), last: timeline.TileAt(span.End - 1), windows: map[segmentKey]storedWindow{}}
	for _, host := range w.Captures.Hosts() {
		for tile := c.first; tile <= c.last; tile++ {
			window, err := w.Captures.ReadWindow(t.Context(), host, tile.Range())
			testutil.NoError(t, err)
			frames, err := window.ReadFrames()
			testutil.NoError(t, err)
			encoded, err := segment.Encode(segment.Header{Host: host, Range: tile.Range()}, frames)
			testutil.NoError(t, err)
			window.Frames, c.packetCount = nil, c.packetCount+len(frames)
			c.windows[segmentKey{host, tile.Range()}] = storedWindow{window, encoded}
		}
	}
	c.restartCollectors(t)
	return c
}

// restartCollectors empties the caches, and keeps the records.
func (c *cluster) restartCollectors(t testing.TB) {
	c.resources, c.engines = query.NewResources(2*query.DefaultCacheSize, query.DefaultMaxSteps), nil
	for range collectorCount {
		c.engines = append(c.engines, c.workload.NewEngine(t, c, query.Options{Resources: c.resources, Records: c}))
	}
}

// ReadWindow implements capture.Source.
func (c *cluster) ReadWindow(_ context.Context, host string, span timeline.Range) (capture.Window, error) {
	stored, found := c.windows[segmentKey{host, span}]
	if !found {
		return capture.Window{Missing: []timeline.Missing{{Host: host, Range: span, Reason: timeline.NotCaptured}}}, nil
	}
	c.readCount.Add(1)
	part, err := segment.NewPart(stored.encoded, span)
	stored.Frames = segment.Parts{part}
	return stored.Window, err
}

// Put implements query.RecordStore.
func (c *cluster) Put(host string, span timeline.Range, variant uint64, data []byte) {
	c.records.Store(recordKey{host, span.Start, variant}, data)
}

// Get implements query.RecordStore.
func (c *cluster) Get(host string, span timeline.Range, variant uint64) ([]byte, bool) {
	value, found := c.records.Load(recordKey{host, span.Start, variant})
	data, _ := value.([]byte)
	return data, found
}

// peers implements query.Remote for the collector at index.
type peers struct {
	*cluster
	index int
}

func (p peers) FindWorker(query.Task) int { return 0 }

func (p peers) RunTasks(ctx context.Context, requests []query.Task) [][]byte {
	if slices.ContainsFunc(requests, func(request query.Task) bool { return int(request.Host)%collectorCount != p.index }) {
		p.roundTripCount.Add(1)
	}
	exchanges := make([][]byte, len(requests))
	var sessions [collectorCount]*query.Session
	for i, request := range requests {
		if owner := int(request.Host) % collectorCount; owner != p.index {
			if sessions[owner] == nil {
				sessions[owner] = p.engines[owner].NewSession(query.SessionOptions{})
			}
			exchanges[i], _ = sessions[owner].ServeTask(ctx, request) // the caller computes what is absent
			p.exchangeSize.Add(int64(len(exchanges[i])))
		}
	}
	return exchanges
}

// visitTiles calls visit for each tile of whole slots and each captured host, in time order, with a session of its owner.
func (c *cluster) visitTiles(visit func(session *query.Session, host deployment.HostIndex, tile timeline.Tile)) {
	var sessions [collectorCount]*query.Session
	for index := range sessions {
		sessions[index] = c.engines[index].NewSession(query.SessionOptions{Remote: peers{c, index}})
		sessions[index].SetPriority(schedule.Backlog)
	}
	span := timeline.SlotAt(c.first.Range().Start).Range().Hull(timeline.SlotAt(c.last.Range().Start).Range())
	for tile := timeline.TileAt(span.Start); tile.Range().Start < span.End; tile++ {
		for index, host := range c.workload.Model.Deployment.Hosts {
			if host.IsCaptured() {
				visit(sessions[index%collectorCount], deployment.HostIndex(index), tile)
			}
		}
		c.resources.ReleaseOldTiles(retainedTileCount)
	}
}

// runPasses derives and stores column.
func (c *cluster) runPasses(t testing.TB, column query.Column) {
	c.visitTiles(func(session *query.Session, host deployment.HostIndex, tile timeline.Tile) {
		testutil.NoError(t, session.DeriveTile(t.Context(), query.TileKey{Host: host, Tile: tile, Column: column}))
		if slot := timeline.SlotAt(tile.Range().Start); slot.Range().End == tile.Range().End {
			testutil.NoError(t, session.StoreSlot(t.Context(), host, slot, column))
		}
	})
}

// countSentMessages reads every observation.
func (c *cluster) countSentMessages(t testing.TB) (count int) {
	c.visitTiles(func(session *query.Session, host deployment.HostIndex, tile timeline.Tile) {
		observation, err := session.ReadObservation(t.Context(), host, tile)
		testutil.NoError(t, err)
		for i := range observation.Events {
			if observation.Events[i].Outbound {
				count++
			}
		}
	})
	return count
}
