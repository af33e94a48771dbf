package query

import (
	"context"
	"slices"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/codec"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model/deployment"
)

// The failure index of a slot is one record with the observe.FailureMarks of all hosts. A query for failures reads it
// instead of the deltas of every host. Its inputs are those of all these deltas.

const (
	// FailureIndex is the column of the failure index. It belongs to no host, so ColumnCount leaves it out.
	FailureIndex = ColumnCount
	// SiteName takes the place of the host's name where the failure index is stored.
	SiteName = "*"

	// minIndexedHosts is the number of scanned hosts from which the index is cheaper than their deltas.
	minIndexedHosts = 8
	// maxConcurrentIndexReads limits the deltas that StoreFailureIndex reads at once, since some are remote.
	maxConcurrentIndexReads = 8
)

// indexedTile is one tile of the column FailureIndex.
type indexedTile struct {
	// lacksDelta says that a host with a capture had no delta yet, so that its marks match everything.
	lacksDelta bool
	marks      []observe.FailureMarks // by host
}

func codeIndexedTile(c *codec.Coder, value *indexedTile) {
	c.CodeBool(&value.lacksDelta)
	codec.CodeSlice(c, &value.marks, func(c *codec.Coder, marks *observe.FailureMarks) {
		codec.CodeBytes(c, (*[]byte)(marks))
	})
}

func getIndexKey(slot timeline.Slot) TileKey {
	return TileKey{deployment.UnknownHost, timeline.TileAt(slot.Range().Start), FailureIndex}
}

// readIndexedTile returns tile of index, which may be nil, and whether it is present and well-formed.
func (e *Engine) readIndexedTile(index *result, tile timeline.Tile) (indexed indexedTile, isValid bool) {
	if index == nil {
		return indexed, false
	}
	indexed, err := codec.Decode(index.value.(*record).getTile(tile), codeIndexedTile)
	return indexed, err == nil && len(indexed.marks) == len(e.hostNames)
}

// filterScans removes the scans in which the failure index shows no match of plan. scans are sorted by slot.
func (s *Session) filterScans(ctx context.Context, plan *Plan, scans []scan) ([]scan, error) {
	if s.engine.records == nil || !plan.filter.screen.Failures || len(plan.hosts) < minIndexedHosts {
		return scans, nil
	}
	var bySlot [][]scan
	for len(scans) > 0 {
		slotEnd := timeline.SlotAt(scans[0].span.Start).Range().End
		count := slices.IndexFunc(scans, func(next scan) bool { return next.span.Start >= slotEnd })
		if count < 0 {
			count = len(scans)
		}
		bySlot = append(bySlot, scans[:count])
		scans = scans[count:]
	}
	err := s.runTasks(ctx, len(bySlot), maxConcurrentScans, func(ctx context.Context, index int) error {
		bySlot[index] = s.newLoader(ctx).filterSlot(plan, bySlot[index])
		return nil
	})
	return slices.Concat(bySlot...), err
}

// filterSlot is filterScans for one slot.
func (l tileLoader) filterSlot(plan *Plan, scans []scan) []scan {
	slot := timeline.SlotAt(scans[0].span.Start)
	index := l.fetchRecord(getIndexKey(slot))
	isMatched := make([]bool, len(l.engine.hostNames))
	window := plan.window.Intersect(slot.Range())
	for tile := timeline.TileAt(window.Start); tile.Range().Start < window.End; tile++ {
		indexed, isValid := l.engine.readIndexedTile(index, tile)
		if !isValid {
			return scans
		}
		span := window.Intersect(tile.Range())
		for host, marks := range indexed.marks {
			isMatched[host] = isMatched[host] || l.engine.observer.MatchFailureMarks(marks, span, plan.filter.screen) ||
				marks.LacksCoverage() && plan.filter.needsCoverage(deployment.HostIndex(host))
		}
	}
	return slices.DeleteFunc(scans, func(next scan) bool { return !isMatched[next.host] })
}

// StoreFailureIndex writes the failure index of slot to the RecordStore, unless that holds a valid and complete one. It
// derives no delta. isComplete is false if a delta was absent, so that a later call can store a better index.
func (s *Session) StoreFailureIndex(ctx context.Context, slot timeline.Slot) (isComplete bool, err error) {
	if len(s.engine.hostNames) < minIndexedHosts {
		return true, nil
	}
	key := getIndexKey(slot)
	loader := s.newLoader(ctx)
	if s.engine.isCompleteIndex(loader.readStoredRecord(key, s.engine.records.Get), slot) {
		return true, nil
	}
	index, err := loader.computeResult(func(inner tileLoader) (sized, error) { return inner.buildFailureIndex(slot) })
	if err == nil {
		err = s.putRecord(key, index)
	}
	if err != nil {
		return false, err
	}
	s.engine.resources.solutions.Remove(s.engine.getSlotKey(key)) // an incomplete index
	return s.engine.isCompleteIndex(index, slot), nil
}

func (e *Engine) isCompleteIndex(index *result, slot timeline.Slot) bool {
	for tile := timeline.TileAt(slot.Range().Start); tile.Range().Start < slot.Range().End; tile++ {
		if indexed, isValid := e.readIndexedTile(index, tile); !isValid || indexed.lacksDelta {
			return false
		}
	}
	return true
}

func (l tileLoader) buildFailureIndex(slot timeline.Slot) (*record, error) {
	hosts := l.engine.model.Deployment.Hosts
	first := timeline.TileAt(slot.Range().Start)
	var tiles [tilesPerSlot]indexedTile
	for offset := range tiles {
		tiles[offset].marks = make([]observe.FailureMarks, len(hosts))
	}
	lacksDelta := make([]bool, len(hosts))
	err := schedule.RunAll(l.ctx, len(hosts), maxConcurrentIndexReads, func(ctx context.Context, index int) error {
		if !hosts[index].IsCaptured() {
			return nil
		}
		return l.runTask(ctx, func(ctx context.Context) (err error) {
			lacksDelta[index], err = l.withContext(ctx).markHost(deployment.HostIndex(index), slot, &tiles)
			return err
		})
	})
	index := &record{first: first}
	for offset := range tiles {
		tiles[offset].lacksDelta = slices.Contains(lacksDelta, true)
		index.tiles = append(index.tiles, codec.Encode(&tiles[offset], codeIndexedTile))
	}
	return index, err
}

// markHost sets the marks of host in the tiles of slot, and reports whether it lacks a delta for captured time.
func (l tileLoader) markHost(host deployment.HostIndex, slot timeline.Slot,
	tiles *[tilesPerSlot]indexedTile) (lacksDelta bool, err error) {
	store := &storedDeltas{tileLoader: l, records: map[timeline.Tile]*result{}}
	for offset := range tilesPerSlot {
		marks, hasDelta, err := l.engine.observer.ListFailureMarks(store, host, timeline.TileAt(slot.Range().Start)+offset)
		if err != nil {
			return false, err
		}
		tiles[offset].marks[host] = marks
		lacksDelta = lacksDelta || !hasDelta
	}
	if !lacksDelta {
		return false, nil
	}
	uncovered, err := l.listUncoveredTiles(l.ctx, host, slot.Range())
	return !slices.ContainsFunc(uncovered, func(absent timeline.Missing) bool { return absent.Range == slot.Range() }), err
}

// storedDeltas is an observe.Store for one host that serves only the deltas which some collector has stored.
type storedDeltas struct {
	tileLoader
	records map[timeline.Tile]*result // by the first tile of the slot; nil for an absent one
}

func (s *storedDeltas) ReadDelta(host deployment.HostIndex, tile timeline.Tile) ([]byte, error) {
	first := getFirstTile(tile)
	found, isKnown := s.records[first]
	if !isKnown {
		found = s.fetchRecord(TileKey{host, first, Deltas})
		s.records[first] = found
		if found != nil {
			s.recorder.addSpans(found.spans...)
		}
	}
	if found == nil {
		return nil, nil
	}
	return found.value.(*record).getTile(tile), nil
}
