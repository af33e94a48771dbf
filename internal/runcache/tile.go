package runcache

import (
	"encoding/binary"
	"sort"

	"kilntrace/internal/codec"
	"kilntrace/internal/infer"
	"kilntrace/internal/stitch"
	"kilntrace/internal/timeline"
	"kilntrace/internal/wire"
)

// An encoded tile is the event count, one column after another with a value for each event in time order,
// and the encoded runs. The count and the values are little-endian and take valueSize bytes.
const (
	timeColumn     = iota // nanoseconds since the start of the tile, without the low timeShift bits
	sequenceColumn        // the low byte of wire.ID.Sequence, which spares a search most of the runs
	runColumn             // the offset of the event's run
	stepColumn            // the event's index in its run, followed by the flags
	columnCount

	valueSize = 4
	timeShift = 20
)

// The flags of stepColumn.
const (
	resolvedFlag = 1 << iota
	unansweredFlag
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

// ListEntries returns the entries in span, in time order. If id is not nil, it returns only those with id.
func (t *Tile) ListEntries(span timeline.Range, id *wire.ID) (entries []Entry, err error) {
	if span = span.Intersect(t.span); span.IsEmpty() {
		return nil, nil
	}
	first, last := t.truncateTime(span.Start), t.truncateTime(span.End)
	index := sort.Search(t.count, func(index int) bool { return t.getValue(timeColumn, index) >= first })
	for ; index < t.count && t.getValue(timeColumn, index) <= last; index++ {
		if id != nil && t.getValue(sequenceColumn, index) != int(uint8(id.Sequence)) {
			continue
		}
		entry, err := t.decodeEntry(index)
		if err != nil {
			return nil, err
		}
		if event := entry.Event(); span.Contains(event.Time) && (id == nil || event.ID == *id) {
			entries = append(entries, entry)
		}
	}
	return entries, nil
}

func (t *Tile) decodeEntry(index int) (Entry, error) {
	run, step := t.data[t.getValue(runColumn, index):], t.getValue(stepColumn, index)
	match, err := decodeMatch(run[valueSize:][:binary.LittleEndian.Uint32(run)])
	match.Step = step >> flagCount
	return Entry{match, step&resolvedFlag != 0, step&unansweredFlag != 0}, err
}

// Builder collects the entries of a Tile.
type Builder struct {
	tile   *Tile
	events []wire.Event
}

// RunOffset identifies a run of a Builder.
type RunOffset int

// usualEventSize is the size in bytes of an encoded tile, for each of its events.
const usualEventSize = 192

// NewBuilder returns a Builder in which each of events, which lie in tile in time order, is unresolved.
func NewBuilder(tile timeline.Tile, events []wire.Event) *Builder {
	data := make([]byte, (1+columnCount*len(events))*valueSize, (1+len(events))*usualEventSize)
	binary.LittleEndian.PutUint32(data, uint32(len(events)))
	b := &Builder{parseTile(tile, data), events}
	for index := range events {
		b.tile.setValue(timeColumn, index, b.tile.truncateTime(events[index].Time))
		b.tile.setValue(sequenceColumn, index, int(uint8(events[index].ID.Sequence)))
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
