package decode

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
)

// eventSorter sorts the events of a tile with a radix sort. Successive calls reuse its buffers.
type eventSorter struct{ keys, spareKeys []eventKey }

type eventKey struct {
	offset uint32 // of the event's time from the start of the tile
	index  uint32
}

// radixBits gives four passes for the 28 bits of an offset.
const radixBits = 7

// sortEvents returns a copy of events, whose times lie in tile, sorted by time. Equal times keep their order.
func (s *eventSorter) sortEvents(events []wire.Event, tile timeline.Tile) []wire.Event {
	keys := s.keys[:0]
	for i := range events {
		keys = append(keys, eventKey{uint32(events[i].Time - tile.Range().Start), uint32(i)})
	}
	s.keys, s.spareKeys = keys, append(s.spareKeys[:0], keys...)
	for shift := uint(0); uint32(timeline.TileLength)>>shift > 0; shift += radixBits {
		sortByDigit(s.spareKeys, s.keys, shift)
		s.keys, s.spareKeys = s.spareKeys, s.keys
	}
	sorted := make([]wire.Event, len(events))
	for i, key := range s.keys {
		sorted[i] = events[key.index]
	}
	return sorted
}

// sortByDigit copies keys to target, stably sorted by the radixBits bits of their offsets from shift on.
func sortByDigit(target, keys []eventKey, shift uint) {
	const digitCount = 1 << radixBits
	var positions [digitCount]uint32
	for _, key := range keys {
		positions[key.offset>>(shift%32)%digitCount]++
	}
	var next uint32
	for digit, count := range positions {
		positions[digit], next = next, next+count
	}
	for _, key := range keys {
		position := &positions[key.offset>>(shift%32)%digitCount]
		target[*position] = key
		*position++
	}
}
