package runcache

import (
	"encoding/binary"
	"slices"
	"sort"
	"sync"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/codec"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model/wire"
)

// An encoded tile is the event count, one column after another with a value for each event in time order,
// and the encoded runs. The count and the values are little-endian and take valueSize bytes.
const (
	timeColumn = iota // nanoseconds since the start of the tile, without the low timeShift bits
	keyColumn         // 16 bits of the type, followed by hashID
	runColumn         // the offset of the event's run
	stepColumn        // the event's index in its run, followed by the flags
	columnCount

	valueSize = 4
	timeShift = 20
)

// The flags of stepColumn.
const (
	resolvedFlag = 1 << iota
	unansweredFlag
	failureFlag
	flagCount = iota
)

var decodeMatch = codec.NewDecoder((*codec.Coder).CodeMatch)

// Entry is an event with what a query needs to know about it.
type Entry struct {
	// Match.Step is the event. Unless IsResolved, the run holds nothing else, and the rest must be computed.
	Match      stitch.Match
	IsResolved bool
	// IsUnanswered says that the event is a call which provably has no reply.
	IsUnanswered bool
}

// Event returns the event of e.
func (e *Entry) Event() *wire.Event { return e.Match.Run.Steps[e.Match.Step].Event }

// Tile holds an Entry for each event of one host and tile.
type Tile struct {
	span  timeline.Range
	count int
	data  []byte
}

func parseTile(tile timeline.Tile, data []byte) *Tile {
	return &Tile{tile.Range(), int(binary.LittleEndian.Uint32(data)), data}
}

// Size returns the memory use of t in bytes.
func (t *Tile) Size() int { return cap(t.data) + 256 }

func (t *Tile) sliceValue(column, index int) []byte {
	return t.data[(1+column*t.count+index)*valueSize:]
}

func (t *Tile) getValue(column, index int) int {
	return int(binary.LittleEndian.Uint32(t.sliceValue(column, index)))
}

func (t *Tile) setValue(column, index, value int) {
	binary.LittleEndian.PutUint32(t.sliceValue(column, index), uint32(value))
}

func (t *Tile) truncateTime(time int64) int { return int((time - t.span.Start) >> timeShift) }

// hashID returns 16 bits of id.
func hashID(id *wire.ID) int {
	return int((id.Sequence + uint64(id.Flow.Source.Port())<<32) * 0x9e3779b97f4a7c15 >> 48)
}

// Condition selects events without decoding them. The zero value selects all.
type Condition struct {
	ID   *wire.ID
	Type *wire.TypeIndex
	// Failures selects failure messages, and the calls that are or may be unanswered.
	Failures bool
}

// canMatch reports whether the event at index can satisfy the Type and Failures of condition.
func (t *Tile) canMatch(index int, condition Condition) bool {
	if condition.Type != nil && t.getValue(keyColumn, index)>>16 != int(uint16(*condition.Type)) {
		return false
	}
	return !condition.Failures || t.getValue(stepColumn, index)&(resolvedFlag|unansweredFlag|failureFlag) != resolvedFlag
}

// ListEntries returns, in time order, the entries in span that satisfy condition, and rarely others in span.
// Entries of one run share it.
func (t *Tile) ListEntries(span timeline.Range, condition Condition) (entries []Entry, err error) {
	if span = span.Intersect(t.span); span.IsEmpty() {
		return nil, nil
	}
	var hash, hashMask int
	if condition.ID != nil {
		hash, hashMask = hashID(condition.ID), 0xffff
	}
	matches := map[int]stitch.Match{} // by offset
	for index, end := t.findFirst(t.truncateTime(span.Start)), t.findFirst(t.truncateTime(span.End)+1); index < end; index++ {
		if t.getValue(keyColumn, index)&hashMask != hash || !t.canMatch(index, condition) {
			continue
		}
		offset, step := t.getValue(runColumn, index), t.getValue(stepColumn, index)
		match, found := matches[offset]
		if !found {
			if match, err = decodeMatch(t.data[offset+valueSize:][:binary.LittleEndian.Uint32(t.data[offset:])]); err != nil {
				return nil, err
			}
			matches[offset] = match
		}
		match.Step = step >> flagCount
		if entry := (Entry{match, step&resolvedFlag != 0, step&unansweredFlag != 0}); span.Contains(entry.Event().Time) {
			entries = append(entries, entry)
		}
	}
	return entries, nil
}

// findFirst returns the index of the first event whose value in timeColumn is at least time.
func (t *Tile) findFirst(time int) int {
	return sort.Search(t.count, func(index int) bool { return t.getValue(timeColumn, index) >= time })
}

// Builder collects the entries of a Tile.
type Builder struct {
	tile   *Tile
	events []wire.Event
}

// RunOffset identifies a run of a Builder.
type RunOffset int

// typicalEventSize is the size in bytes of an encoded tile, for each of its events.
const typicalEventSize = 192

// buffers holds the data of the Builders that have been stored.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// NewBuilder returns a Builder in which each of events, which lie in tile in time order, is unresolved.
func NewBuilder(tile timeline.Tile, events []wire.Event) *Builder {
	data := slices.Grow((*buffers.Get().(*[]byte))[:0], (1+len(events))*typicalEventSize)[:(1+columnCount*len(events))*valueSize]
	clear(data)
	binary.LittleEndian.PutUint32(data, uint32(len(events)))
	b := &Builder{parseTile(tile, data), events}
	for index := range events {
		b.tile.setValue(timeColumn, index, b.tile.truncateTime(events[index].Time))
		b.tile.setValue(keyColumn, index, int(events[index].Type)<<16|hashID(&events[index].ID))
	}
	return b
}

// AddRun stores match, for any number of its events.
func (b *Builder) AddRun(match *stitch.Match) RunOffset {
	offset := len(b.tile.data)
	b.tile.data = codec.Append(binary.LittleEndian.AppendUint32(b.tile.data, 0), match, (*codec.Coder).CodeMatch)
	binary.LittleEndian.PutUint32(b.tile.data[offset:], uint32(len(b.tile.data)-offset-valueSize))
	return RunOffset(offset)
}

// ResolveEvent records that the event at index is the given step of run.
func (b *Builder) ResolveEvent(index int, run RunOffset, step int, isUnanswered bool) {
	value := step<<flagCount | resolvedFlag
	if isUnanswered {
		value |= unansweredFlag
	}
	if b.events[index].Failure {
		value |= failureFlag
	}
	b.tile.setValue(runColumn, index, int(run))
	b.tile.setValue(stepColumn, index, value)
}

// IsResolved reports whether ResolveEvent has been called with index.
func (b *Builder) IsResolved(index int) bool {
	return b.tile.getValue(stepColumn, index)&resolvedFlag != 0
}

func (b *Builder) encodeTile() []byte {
	for index := range b.events {
		if !b.IsResolved(index) {
			b.tile.setValue(runColumn, index, int(b.AddRun(&stitch.Match{Run: &infer.Run{Steps: []infer.Step{{Event: &b.events[index]}}}})))
		}
	}
	return b.tile.data
}
