package observe

// resultTable holds the results that a reader has read. Most readers have a few, and a search has hundreds. The zero value is empty.
type resultTable struct {
	entries []resultEntry
	slots   []int32 // an open-addressing hash table of the indexes of entries plus 1
}

type resultEntry struct {
	key   Key
	value any
}

// usualSlotCount is the size of a table that the pool of readers retains.
const usualSlotCount = 64

func (t *resultTable) findSlot(key Key) *int32 {
	slot := hashInteger(uint64(key.Tile)+uint64(key.Stage)<<24+uint64(key.Part)<<32, len(t.slots))
	for t.slots[slot] != 0 && t.entries[t.slots[slot]-1].key != key {
		slot = (slot + 1) & (len(t.slots) - 1)
	}
	return &t.slots[slot]
}

func (t *resultTable) findValue(key Key) any {
	if len(t.entries) > 0 {
		if index := *t.findSlot(key); index > 0 {
			return t.entries[index-1].value
		}
	}
	return nil
}

func (t *resultTable) addValue(key Key, value any) {
	if 2*len(t.entries) >= len(t.slots) {
		t.slots = make([]int32, max(usualSlotCount, 4*len(t.slots)))
		for i := range t.entries {
			*t.findSlot(t.entries[i].key) = int32(i + 1)
		}
	}
	t.entries = append(t.entries, resultEntry{key, value})
	*t.findSlot(key) = int32(len(t.entries))
}

// reset returns an empty table that may reuse the storage of t.
func (t *resultTable) reset() resultTable {
	if len(t.slots) > usualSlotCount {
		return resultTable{}
	}
	clear(t.entries)
	clear(t.slots)
	return resultTable{t.entries[:0], t.slots}
}
