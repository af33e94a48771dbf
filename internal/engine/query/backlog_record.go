package query

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/codec"
	"kilntrace/internal/engine/infer"
)

// Every run that wrote to a blocked flow needs the matched backlog, which takes the drafts of all tiles of the block: seconds of
// work. The pass computes it to solve those tiles, so it is stored then, under the slot in which the block ends.

// backlogRecord is a backlog on disk.
type backlogRecord struct {
	inputs
	missing []timeline.Missing
	backlog *infer.Backlog
}

var codeMissingRanges = codec.NewReflected[[]timeline.Missing]()

func newBacklogCoder(tile timeline.Tile) func(*codec.Coder, *backlogRecord) {
	return func(c *codec.Coder, value *backlogRecord) {
		codeInputs(c, &value.inputs, tile)
		codeMissingRanges(c, &value.missing)
		infer.CodeBacklog(c, &value.backlog)
	}
}

// readOrStoreBacklog returns the stored backlog of key. Without a valid one, it stores and returns the result of compute.
func (l tileLoader) readOrStoreBacklog(key resultKey, compute func(tileLoader) (sized, error)) (sized, error) {
	engine, tile := l.engine, TileKey{key.host, key.tile, Decisions}
	variant := xxhash.Sum64(fmt.Append(nil, engine.GetVariant(Decisions), infer.BacklogFormat, key.tile, key.variant, key.part))
	getRecord := engine.records.Get
	if l.isExecuting.Load() {
		getRecord = l.fetchData
	}
	resume := schedule.Block(l.ctx)
	data, _ := getRecord(engine.hostNames[key.host], tile.getSlotRange(), variant)
	resume()
	if stored, err := codec.Decode(data, newBacklogCoder(key.tile)); err == nil && l.acceptsTagged(&stored.inputs, Decisions) {
		l.recorder.addSpans(stored.spans...)
		return &blockResult[*infer.Backlog]{stored.backlog, stored.missing}, nil
	}
	computed, err := l.computeResult(compute)
	if err != nil {
		return nil, err
	}
	l.recorder.addSpans(computed.spans...)
	isLasting := !computed.isUnversioned && !slices.ContainsFunc(computed.gaps, func(absent gap) bool { return absent.reason == timeline.Unavailable })
	if matched := computed.value.(*blockResult[*infer.Backlog]); isLasting && matched.Size() > 0 {
		encoded := &backlogRecord{engine.tagInputs(computed.inputs, Decisions), matched.missing, matched.value}
		engine.records.Put(engine.hostNames[key.host], tile.getSlotRange(), variant, codec.Encode(encoded, newBacklogCoder(key.tile)))
	}
	return computed.value, nil
}
