package presolve

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
)

func TestQueuedSlotsStartWithDemandAndThenWithValue(t *testing.T) {
	const demanded = timeline.Slot(10 * slotsPerBlock)
	expected := []queuedSlot{
		{hostSlot: hostSlot{"queried", 1}, isQueried: true},
		{hostSlot: hostSlot{"in a demanded block", demanded + 1}},
		{hostSlot: hostSlot{"valuable", 2}, value: 9},
		{hostSlot: hostSlot{"later", 4}, value: 1},
		{hostSlot: hostSlot{"earlier", 3}, value: 1},
	}
	p := New(nil)
	p.RecordDemand("host", getFirstTile(demanded), query.Decisions)
	for _, next := range slices.Backward(expected) {
		p.coldSlots.addSlot(next)
	}
	for _, next := range expected {
		if actual, _ := p.coldSlots.takeSlot(p.demand.listBlocks()); actual != next {
			t.Errorf("took %+v, expected %+v", actual, next)
		}
	}
}

func TestSlotQueueIsBounded(t *testing.T) {
	p := New(nil)
	for slot := range timeline.Slot(4 * maxQueuedSlots) {
		p.coldSlots.addSlot(queuedSlot{hostSlot: hostSlot{slot: slot}, isQueried: slot%2 == 0})
	}
	if count := p.coldSlots.countSlots(); count != 2*maxQueuedSlots {
		t.Errorf("%d slots are queued, expected %d", count, 2*maxQueuedSlots)
	}
}

func TestBackfillStartsWithDemandedBlocksAndSolvesFailuresFirst(t *testing.T) {
	list := &blockList{}
	for index := int64(5); index > 0; index-- {
		list.blocks = append(list.blocks, &block{span: timeline.Range{Start: index * blockLength, End: (index + 1) * blockLength},
			isSettled: true, awaitsDecisions: index >= 4, isTrusted: index == 1})
	}
	list.blocks[1].failureCounts.addCount(0, 3)
	changed, _ := list.listDue(time.Now(), map[int64]bool{blockLength: true})
	var actual []int64
	for _, next := range changed {
		actual = append(actual, next.span.Start/blockLength)
	}
	if expected := []int64{1, 3, 2, 4, 5}; !slices.Equal(actual, expected) {
		t.Errorf("order of blocks %v, expected %v", actual, expected)
	}
}
