package flow

import (
	"math/bits"

	"kilntrace/internal/model/wire"
)

// flowIndex is an open-addressing hash table of a list of connections, by their flows. A slot holds an index
// into the list plus 1, or 0 if it is empty. With the zero value, the list is searched linearly.
type flowIndex []int32

// maxUnindexedCount is the number of connections up to which a table is not worth its allocation.
const maxUnindexedCount = 6

// rebuildIndex returns the table of connections, in the storage of x, with space for spareCount more.
func (x flowIndex) rebuildIndex(connections []Connection, spareCount int) flowIndex {
	x = append(x[:0], make([]int32, 2<<bits.Len(uint(len(connections)+spareCount)))...)
	for i := range connections {
		*x.findSlot(connections, connections[i].Flow) = int32(i + 1)
	}
	return x
}

// findSlot returns the slot of flow, which is empty if connections lacks it. x must not be the zero value.
func (x flowIndex) findSlot(connections []Connection, flow wire.Flow) *int32 {
	slot := int(flow.Hash() >> (bits.LeadingZeros64(uint64(len(x))) + 1))
	for x[slot] != 0 && connections[x[slot]-1].Flow != flow {
		slot = (slot + 1) & (len(x) - 1)
	}
	return &x[slot]
}

// findIndex returns the index of the connection with flow, or -1.
func (x flowIndex) findIndex(connections []Connection, flow wire.Flow) int32 {
	if len(x) > 0 {
		return *x.findSlot(connections, flow) - 1
	}
	for i := range connections {
		if connections[i].Flow == flow {
			return int32(i)
		}
	}
	return -1
}
