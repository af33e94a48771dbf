package query

import (
	"context"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
)

func getLockIndexKey(host deployment.HostIndex, slot timeline.Slot) TileKey {
	return TileKey{host, timeline.TileAt(slot.Range().Start), LockIndex}
}

// StoreLockIndex writes the lock index of a slot of host to the RecordStore, if it has one; see stitch.LockIndexes.
func (s *Session) StoreLockIndex(ctx context.Context, host deployment.HostIndex, slot timeline.Slot) error {
	if !s.engine.site.HasLocks(host) {
		return nil
	}
	key := getLockIndexKey(host, slot)
	return s.runTask(ctx, func(ctx context.Context) error {
		exists := false
		built, err := s.newLoader(ctx).computeResult(func(inner tileLoader) (sized, error) {
			index, hasIndex, err := s.engine.site.BuildLockIndex(ctx, inner.newHostReader(host), host, slot)
			whole := &record{first: key.Tile, tiles: make([][]byte, tilesPerSlot)}
			whole.tiles[0], exists = index, hasIndex
			return whole, err
		})
		if err != nil || !exists {
			return err
		}
		return s.putRecord(key, built)
	})
}

// ReadLockIndex implements stitch.LockIndexes.
func (r *hostReader) ReadLockIndex(slot timeline.Slot) (index []byte, found bool) {
	if r.engine.records == nil || !r.engine.site.HasLocks(r.host) {
		return nil, false
	}
	key := getLockIndexKey(r.host, slot)
	stored := r.fetchRecord(key)
	if stored == nil {
		return nil, false
	}
	return stored.value.(*record).getTile(key.Tile), true
}
