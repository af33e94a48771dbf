package binary

// maxDenseID is the largest id that an idTable finds without hashing.
const maxDenseID = 1<<16 - 1

// idTable maps the ids in message headers to values. The zero value is empty.
type idTable[Value any] struct {
	dense  []Value
	sparse map[uint64]Value
	absent Value // of the ids that were not set
}

func (t *idTable[Value]) setValue(id uint64, value Value) {
	if id > maxDenseID {
		if t.sparse == nil {
			t.sparse = map[uint64]Value{}
		}
		t.sparse[id] = value
		return
	}
	for uint64(len(t.dense)) <= id {
		t.dense = append(t.dense, t.absent)
	}
	t.dense[id] = value
}

func (t *idTable[Value]) getValue(id uint64) Value {
	if id < uint64(len(t.dense)) {
		return t.dense[id]
	}
	if value, found := t.sparse[id]; found {
		return value
	}
	return t.absent
}
