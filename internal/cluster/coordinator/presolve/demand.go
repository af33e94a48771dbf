package presolve

import (
	"maps"
	"sync"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
)

const (
	// demandLifetime is how long after a query its time precedes other time.
	demandLifetime = time.Minute
	// maxDemandCount bounds the blocks of a demandTable.
	maxDemandCount = 1024
)

// demandTable holds the blocks in which queries have recently lacked a record. Its zero value is ready for concurrent use.
type demandTable struct {
	mutex    sync.Mutex
	lackedAt map[int64]time.Time // by the result of getBlockStart
}

func getBlockStart(instant int64) int64 { return instant / blockLength * blockLength }

func (t *demandTable) addTile(tile timeline.Tile) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.lackedAt == nil {
		t.lackedAt = map[int64]time.Time{}
	}
	if len(t.lackedAt) < maxDemandCount {
		t.lackedAt[getBlockStart(tile.Range().Start)] = time.Now()
	}
}

// listBlocks returns the set of the starts of the blocks.
func (t *demandTable) listBlocks() map[int64]bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.lackedAt, func(_ int64, lackedAt time.Time) bool { return time.Since(lackedAt) > demandLifetime })
	starts := make(map[int64]bool, len(t.lackedAt))
	for start := range t.lackedAt {
		starts[start] = true
	}
	return starts
}

// RecordDemand takes a tile of host of which a query has found no record of column. Its time then precedes other time.
func (p *Presolver) RecordDemand(host string, tile timeline.Tile, column query.Column) {
	p.demand.addTile(tile)
	// The passes store the slots that they have not left. A query of those says nothing about their records.
	if slot := timeline.SlotAt(tile.Range().Start); column == query.Deltas && slot.Range().End <= p.passedEnd.Load() {
		p.demandedSlots.addSpan(host, slot.Range(), true)
	}
}

// RecordSolvedTile takes a tile of host whose decisions a query gets from this collector. Only a whole slot can be stored, so it
// queues the rest of that, unless a pass has yet to reach it.
func (p *Presolver) RecordSolvedTile(host string, tile timeline.Tile) {
	slot, decisions := timeline.SlotAt(tile.Range().Start), p.costs.findDecisions(host)
	if decisions == nil {
		p.coldSlots.addSlot(queuedSlot{hostSlot: hostSlot{host, slot}, isQueried: true})
	} else if decisions.getNextTile() >= getFirstTile(slot+1) {
		decisions.queueSlot(slot, true)
	}
}
