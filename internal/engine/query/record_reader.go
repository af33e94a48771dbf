package query

import (
	"kilntrace/internal/base/cache"
	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/codec"
	"kilntrace/internal/model/deployment"
)

// TileKey names one column of one tile.
type TileKey struct {
	Host   deployment.HostIndex
	Tile   timeline.Tile
	Column Column
}

func (k TileKey) getSlotRange() timeline.Range { return timeline.SlotAt(k.Tile.Range().Start).Range() }

// getRecordName returns the name under which the RecordStore holds key.
func (e *Engine) getRecordName(key TileKey) string {
	if key.Column == FailureIndex {
		return SiteName
	}
	return e.hostNames[key.Host]
}

// getTileKey returns the key of the record that holds only the tile of key.
func (e *Engine) getTileKey(key TileKey) resultKey {
	return resultKey{engineID: e.id, tile: key.Tile, host: key.Host, kind: tileRecordResult, variant: int32(key.Column)}
}

// getSlotKey returns the key of the record that holds the whole slot of key.
func (e *Engine) getSlotKey(key TileKey) resultKey {
	return resultKey{
		engineID: e.id, tile: getFirstTile(key.Tile), host: key.Host, kind: slotRecordResult, variant: int32(key.Column),
	}
}

// ReadDelta implements observe.Store.
func (l tileLoader) ReadDelta(host deployment.HostIndex, tile timeline.Tile) ([]byte, error) {
	return l.readEncodedTile(TileKey{host, tile, Deltas})
}

// readEncodedTile returns the content of key from memory, from the disk or from the host's owner. It returns nil if the
// caller must compute it.
func (l tileLoader) readEncodedTile(key TileKey) ([]byte, error) {
	if l.engine.records == nil {
		return nil, nil
	}
	found := l.findValid(l.engine.getTileKey(key))
	if found == nil && l.isExecuting.Load() {
		found = l.fetchRecord(key)
	} else if found == nil {
		found = l.findSlotRecord(key)
	}
	if found == nil && l.delegates {
		data, err := l.requestTile(l.ctx, key)
		if err != nil {
			return nil, l.recorder.recordError(err)
		}
		found = l.acceptRecord(key, data)
		if found != nil && len(found.value.(*record).tiles) == 1 {
			l.chargeWork(derivedTileWork)
		}
	}
	if found == nil {
		return nil, nil
	}
	if l.recorder != nil {
		l.recorder.addSpans(found.spans...)
		l.recorder.hasRecord.Store(true)
	}
	return found.value.(*record).getTile(key.Tile), nil
}

// findRecord returns a valid record of this process that holds key, or nil.
func (l tileLoader) findRecord(key TileKey) *result {
	if found := l.findValid(l.engine.getTileKey(key)); found != nil {
		return found
	}
	return l.findSlotRecord(key)
}

// findSlotRecord returns a valid record of this process that holds the whole slot of key, or nil.
func (l tileLoader) findSlotRecord(key TileKey) *result {
	return l.loadSlotRecord(key, l.engine.records.Get)
}

// fetchRecord is findSlotRecord, but also takes a record that another collector has stored.
func (l tileLoader) fetchRecord(key TileKey) *result { return l.loadSlotRecord(key, l.fetchData) }

// fetchData is a recordGetter that also asks other collectors.
func (l tileLoader) fetchData(host string, span timeline.Range, variant uint64) ([]byte, bool) {
	if fetcher, canFetch := l.engine.records.(RecordFetcher); canFetch {
		return fetcher.Fetch(schedule.Detach(l.ctx), host, span, variant)
	}
	return l.engine.records.Get(host, span, variant)
}

// recordGetter has the signature of RecordStore.Get.
type recordGetter func(host string, span timeline.Range, variant uint64) (data []byte, found bool)

// loadSlotRecord returns a valid record of the slot of key from memory or else from getRecord, or nil.
func (l tileLoader) loadSlotRecord(key TileKey, getRecord recordGetter) *result {
	loader := cache.Loader[*result]{IsValid: l.isValid, Compute: func() (*result, bool, error) {
		stored := l.readStoredRecord(key, getRecord)
		return stored, stored != nil, nil
	}}
	if l.isExecuting.Load() {
		loader.Group = 1 // only a query waits for the reads of other queries, which may be remote
	}
	loaded, err := l.engine.resources.solutions.Load(l.ctx, l.engine.getSlotKey(key), loader)
	if err != nil {
		return nil
	}
	return loaded
}

// isSlotArriving reports whether the host of key is still uploading its slot, so that no record of it is stored.
func (l tileLoader) isSlotArriving(key TileKey) bool {
	return key.Column != FailureIndex && l.view.isArriving(key.Host, key.getSlotRange().End)
}

// readStoredRecord returns the record of the slot of key from getRecord, or nil if that has no valid one.
func (l tileLoader) readStoredRecord(key TileKey, getRecord recordGetter) *result {
	if l.isSlotArriving(key) {
		return nil
	}
	resume := schedule.Block(l.ctx)
	data, _ := getRecord(l.engine.getRecordName(key), key.getSlotRange(), l.engine.GetVariant(key.Column))
	resume()
	if stored := l.decodeRecord(key, data); stored != nil && stored.value.(*record).isWholeSlot() {
		return stored
	}
	return nil
}

// decodeRecord returns the record in data, if that is valid and holds key. Otherwise it returns nil.
func (l tileLoader) decodeRecord(key TileKey, data []byte) *result {
	if len(data) == 0 {
		return nil
	}
	generation := l.engine.getGeneration()
	decoded, err := codec.Decode(data, newRecordCoder(key.Tile))
	if err != nil || !decoded.containsTile(key.Tile) || !l.acceptsTagged(&decoded.inputs, key.Column) {
		return nil
	}
	return newResult(&decoded.record, decoded.inputs, generation)
}

// acceptRecord caches and returns the result of decodeRecord.
func (l tileLoader) acceptRecord(key TileKey, data []byte) *result {
	accepted := l.decodeRecord(key, data)
	if accepted == nil {
		return nil
	}
	cacheKey := l.engine.getTileKey(key)
	if accepted.value.(*record).isWholeSlot() {
		cacheKey = l.engine.getSlotKey(key)
	}
	l.engine.resources.selectCache(cacheKey).Add(cacheKey, accepted)
	return accepted
}

// decodeSolution returns the solution of tile from its decisions, or nil if it has none that can be decoded.
func (r *hostReader) decodeSolution(tile timeline.Tile) (*solvedTile, error) {
	if r.engine.records == nil {
		return nil, nil
	}
	// The observation comes first, since a hole that its read finds invalidates the decisions.
	observation, err := r.loadObservation(tile)
	if err != nil {
		return nil, err
	}
	key := TileKey{r.host, tile, Decisions}
	data, err := r.readEncodedTile(key)
	if data != nil {
		r.countForQuery(&r.engine.resources.DecodedTileCount)
	} else if err == nil {
		data, err = r.deriveTile(key) // a pass can then use it too
	}
	if err != nil {
		return nil, err
	}
	decisions, err := codec.Decode(data, newDecisionsCoder(tile))
	if err != nil {
		return nil, nil
	}
	solution, err := r.engine.solver.DecodeSolution(r.host, tile, observation.Events, decisions.solution)
	if err != nil {
		return nil, nil
	}
	return &solvedTile{
		Solution:        solution,
		observation:     observation,
		missing:         decisions.missing,
		optionalMissing: decisions.optionalMissing,
	}, nil
}
