package query

import (
	"context"
	"errors"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/codec"
	"kilntrace/internal/model/deployment"
)

// The functions of this file require an Engine with a RecordStore.

// errUnavailable says that a record is not stored, since it would replace a better one until a collector returns.
var errUnavailable = errors.New("no reachable collector serves a range on which the record depends")

// DeriveTile computes key, unless a valid record holds it, and keeps it in memory for StoreSlot.
func (s *Session) DeriveTile(ctx context.Context, key TileKey) error {
	return s.runTask(ctx, func(ctx context.Context) error {
		s.releaseDistant(key)
		_, err := s.newLoader(ctx).loadRecord(key)
		return err
	})
}

// encodeTile returns a record that holds key, for a TileTask.
func (s *Session) encodeTile(ctx context.Context, key TileKey) (data []byte, err error) {
	err = s.runTask(ctx, func(ctx context.Context) error {
		loaded, err := s.newLoader(ctx).loadRecord(key)
		if err == nil && loaded.isUnversioned {
			return errHistoryChanged
		} else if err == nil {
			data = s.engine.encodeRecord(loaded, key.Column)
		}
		return err
	})
	return data, err
}

// HasSlot reports whether the RecordStore holds a valid record of slot.
func (s *Session) HasSlot(ctx context.Context, host deployment.HostIndex, slot timeline.Slot,
	column Column) (found bool, err error) {
	err = s.runTask(ctx, func(ctx context.Context) error {
		key := TileKey{host, timeline.TileAt(slot.Range().Start), column}
		found = s.newLoader(ctx).readStoredRecord(key, s.engine.records.Get) != nil
		return nil
	})
	return found, err
}

// StoreSlot writes one column of slot to the RecordStore. It computes the tiles that DeriveTile has not, or whose
// inputs have changed since.
func (s *Session) StoreSlot(ctx context.Context, host deployment.HostIndex, slot timeline.Slot, column Column) error {
	key := TileKey{host, timeline.TileAt(slot.Range().Start), column}
	return s.runTask(ctx, func(ctx context.Context) error {
		whole, err := s.newLoader(ctx).computeResult(func(inner tileLoader) (sized, error) {
			return inner.joinTiles(key)
		})
		if err != nil {
			return err
		}
		if err := s.putRecord(key, whole); err != nil {
			return err
		}
		s.engine.resources.solutions.Add(s.engine.getSlotKey(key), whole)
		for next := key; next.Tile < key.Tile+tilesPerSlot; next.Tile++ {
			s.engine.resources.records.Remove(s.engine.getTileKey(next))
		}
		return nil
	})
}

// putRecord writes whole, the record of the slot of key, to the RecordStore.
func (s *Session) putRecord(key TileKey, whole *result) error {
	switch {
	case whole.isUnversioned:
		return errHistoryChanged
	case slices.ContainsFunc(whole.gaps, func(absent gap) bool { return absent.reason == timeline.Unavailable }):
		return errUnavailable
	}
	data := s.engine.encodeRecord(whole, key.Column)
	s.engine.records.Put(s.engine.getRecordName(key), key.getSlotRange(), s.engine.GetVariant(key.Column), data)
	return nil
}

// joinTiles returns the record of the slot that starts with key.
func (l tileLoader) joinTiles(key TileKey) (*record, error) {
	whole := &record{first: key.Tile}
	for ; key.Tile < whole.first+tilesPerSlot; key.Tile++ {
		data, err := l.deriveTile(key)
		if err != nil {
			return nil, err
		}
		whole.tiles = append(whole.tiles, data)
	}
	return whole, nil
}

// deriveTile returns the content of key, which it computes in this process if it must.
func (l tileLoader) deriveTile(key TileKey) ([]byte, error) {
	loaded, err := l.loadRecord(key)
	if err != nil {
		return nil, err
	}
	l.recorder.addSpans(loaded.spans...)
	return loaded.value.(*record).getTile(key.Tile), nil
}

// loadRecord returns a valid record that holds key.
func (l tileLoader) loadRecord(key TileKey) (*result, error) {
	if found := l.findRecord(key); found != nil {
		return found, nil
	}
	return l.loadValid(l.engine.getTileKey(key), func(inner tileLoader) (sized, error) {
		encode := inner.encodeDelta
		if key.Column == Decisions {
			encode = inner.encodeDecisions
		}
		data, err := encode(key.Host, key.Tile)
		return &record{key.Tile, [][]byte{data}}, err
	})
}

func (l tileLoader) encodeDelta(host deployment.HostIndex, tile timeline.Tile) ([]byte, error) {
	return l.engine.observer.EncodeDelta(l, host, tile)
}

func (l tileLoader) encodeDecisions(host deployment.HostIndex, tile timeline.Tile) ([]byte, error) {
	solved, err := l.newHostReader(host).solveTile(tile)
	if err != nil {
		return nil, err
	}
	if len(solved.missing) == 0 {
		checkedCount, unexplainedCount := solved.CountUnexplained()
		l.engine.resources.CheckedMessageCount.Add(uint64(checkedCount))
		l.engine.resources.UnexplainedMessageCount.Add(uint64(unexplainedCount))
	}
	decisions := encodedDecisions{solved.missing, solved.optionalMissing,
		l.engine.solver.EncodeSolution(solved.Solution)}
	return codec.Encode(&decisions, newDecisionsCoder(tile)), nil
}
