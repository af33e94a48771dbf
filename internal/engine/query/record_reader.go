package query

import (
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
	return resultKey{engine: e, tile: key.Tile, host: key.Host, kind: tileRecordResult, variant: int32(key.Column)}
}

// getSlotKey returns the key of the record that holds the whole slot of key.
func (e *Engine) getSlotKey(key TileKey) resultKey {
	return resultKey{
		engine: e, tile: getFirstTile(key.Tile), host: key.Host, kind: slotRecordResult, variant: int32(key.Column),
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
	found := l.findRecord(key)
	if found == nil && l.owners != nil {
		data, err := l.owners.ReadTile(l.ctx, l.Session, key)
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
	l.recorder.addSpans(found.spans...)
	return found.value.(*record).getTile(key.Tile), nil
}

// findRecord returns a valid record of this process that holds key, or nil.
func (l tileLoader) findRecord(key TileKey) *result {
	if found := l.findValid(l.engine.getTileKey(key)); found != nil {
		return found
	}
	if found := l.findValid(l.engine.getSlotKey(key)); found != nil {
		return found
	}
	return l.readStoredRecord(key)
}

// readStoredRecord returns the record of the slot of key from the RecordStore, or nil if that has no valid one.
func (l tileLoader) readStoredRecord(key TileKey) *result {
	if key.Column != FailureIndex && l.view.isArriving(key.Host, key.getSlotRange().End) {
		return nil // the host is still uploading the slot
	}
	resume := schedule.Block(l.ctx)
	data, _ := l.engine.records.Get(l.engine.getRecordName(key), key.getSlotRange(), l.engine.GetVariant(key.Column))
	resume()
	return l.acceptRecord(key, data)
}

// fetchRecord returns the record of the slot of key from this collector or from another that has stored it, or nil.
func (l tileLoader) fetchRecord(key TileKey) *result {
	if found := l.findValid(l.engine.getSlotKey(key)); found != nil {
		return found
	}
	fetcher, canFetch := l.engine.records.(RecordFetcher)
	if !canFetch {
		return l.readStoredRecord(key)
	}
	resume := schedule.Block(l.ctx)
	data, _ := fetcher.Fetch(l.ctx, l.engine.getRecordName(key), key.getSlotRange(), l.engine.GetVariant(key.Column))
	resume()
	return l.acceptRecord(key, data)
}

// acceptRecord caches and returns the record in data, if that is valid and holds key. Otherwise it returns nil.
func (l tileLoader) acceptRecord(key TileKey, data []byte) *result {
	if len(data) == 0 {
		return nil
	}
	generation := l.engine.getGeneration()
	decoded, err := codec.Decode(data, newRecordCoder(key.Tile))
	if err != nil || !decoded.containsTile(key.Tile) || !l.acceptsInputs(&decoded.inputs) {
		return nil
	}
	cacheKey := l.engine.getTileKey(key)
	if decoded.first == getFirstTile(key.Tile) && len(decoded.tiles) == int(tilesPerSlot) {
		cacheKey = l.engine.getSlotKey(key)
	}
	accepted := newResult(&decoded.record, decoded.inputs, generation)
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
	return &solvedTile{solution, observation, decisions.missing, decisions.optionalMissing}, nil
}
