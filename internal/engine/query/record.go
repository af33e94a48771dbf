package query

import (
	"context"
	"encoding/binary"
	"fmt"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/codec"
)

// Column is a kind of derived data that is worth storing.
type Column uint8

// The columns.
const (
	// Deltas hold what the packets of a tile lack to be its observation. Models with equal observers share them.
	Deltas Column = iota
	// Decisions hold the solution of a tile, under one model version.
	Decisions

	// ColumnCount is the number of columns.
	ColumnCount
)

// LockIndex is the column of the lock indexes. Only hosts with a lock have it, so ColumnCount leaves it out.
const LockIndex = FailureIndex + 1

func (c Column) String() string {
	return [...]string{"deltas", "decisions", "failure_index", "lock_index"}[c]
}

// RecordStore keeps records. It may lose any, and may return an outdated one, but never altered bytes.
type RecordStore interface {
	Put(host string, span timeline.Range, variant uint64, data []byte)
	Get(host string, span timeline.Range, variant uint64) (data []byte, found bool)
}

// RecordFetcher is a RecordStore that can also get a record from another collector.
type RecordFetcher interface {
	Fetch(ctx context.Context, host string, span timeline.Range, variant uint64) (data []byte, found bool)
}

// recordFormat changes with the encoding of a record or an exchange, so that no other build reads it.
// TestDerivedDataChangesOnlyWithItsVariant in package tests fails if it does not.
const recordFormat = 12

// decisionsFormat is recordFormat for the column Decisions alone.
const decisionsFormat = 15

// tilesPerSlot is the number of tiles in a stored record.
const tilesPerSlot = timeline.Tile(timeline.SlotLength / timeline.TileLength)

// record is one column of consecutive tiles of a host.
type record struct {
	first timeline.Tile
	tiles [][]byte
}

func (r *record) Size() int {
	size := len(r.tiles) * int(unsafe.Sizeof(r.tiles[0]))
	for _, data := range r.tiles {
		size += len(data)
	}
	return size
}

func (r *record) containsTile(tile timeline.Tile) bool {
	return uint64(tile-r.first) < uint64(len(r.tiles))
}

func (r *record) isWholeSlot() bool {
	return r.first == getFirstTile(r.first) && len(r.tiles) == int(tilesPerSlot)
}

func (r *record) getTile(tile timeline.Tile) []byte { return r.tiles[tile-r.first] }

// getFirstTile returns the first tile of the slot that holds tile.
func getFirstTile(tile timeline.Tile) timeline.Tile {
	return tile - (tile%tilesPerSlot+tilesPerSlot)%tilesPerSlot
}

// encodedRecord is a record on disk, or on its way to another collector.
type encodedRecord struct {
	inputs
	record
}

// newRecordCoder returns the coder of the records in the slot of tile.
func newRecordCoder(tile timeline.Tile) func(*codec.Coder, *encodedRecord) {
	base := getFirstTile(tile)
	return func(c *codec.Coder, value *encodedRecord) {
		codeInputs(c, &value.inputs, base)
		codec.CodeDifference(c, &value.first, base)
		codec.CodeSlice(c, &value.tiles, codec.CodeBytes)
	}
}

func (e *Engine) encodeRecord(source *result, column Column) []byte {
	value := source.value.(*record)
	return codec.Encode(&encodedRecord{e.tagInputs(source.inputs, column), *value}, newRecordCoder(value.first))
}

// computeVariants returns the key under which the engine stores each column.
func (e *Engine) computeVariants() [LockIndex + 1]uint64 {
	deltaKey := binary.LittleEndian.AppendUint64(fmt.Append(nil, Deltas, recordFormat), e.observer.Fingerprint())
	return [...]uint64{Deltas: xxhash.Sum64(deltaKey),
		Decisions:    xxhash.Sum64(fmt.Append(deltaKey, Decisions, decisionsFormat, e.version)),
		FailureIndex: xxhash.Sum64(fmt.Append(deltaKey, FailureIndex)),
		LockIndex:    xxhash.Sum64(fmt.Append(deltaKey, LockIndex, e.version))}
}

// GetVariant returns the key under which the engine stores column.
func (e *Engine) GetVariant(column Column) uint64 { return e.getVariants()[column] }

// encodedDecisions is one tile of the column Decisions.
type encodedDecisions struct {
	missing, optionalMissing []timeline.Missing
	solution                 []byte
}

func newDecisionsCoder(tile timeline.Tile) func(*codec.Coder, *encodedDecisions) {
	codeMissing := func(c *codec.Coder, value *timeline.Missing) {
		codec.CodeString(c, &value.Host)
		codeRange(c, &value.Range, tile)
		codec.CodeString(c, &value.Reason)
		codec.CodeString(c, &value.Detail)
	}
	return func(c *codec.Coder, value *encodedDecisions) {
		codec.CodeSlice(c, &value.missing, codeMissing)
		codec.CodeSlice(c, &value.optionalMissing, codeMissing)
		codec.CodeBytes(c, &value.solution)
	}
}
