package observe

import (
	"slices"
	"unsafe"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
)

// The search for the call of a reply can go back by the longest activation. The messages of those tiles are no longer cached, and
// to decode one again, each peer must parse its own tile. The ids of the calls of a slot nearly always show that it need not be read.

// slotCalls is the result of slotCallStage.
type slotCalls struct {
	groups       []callGroup
	hasUncovered bool // isUncovered holds for one of the tiles
	// The fields below are those of a reader of the messages of all tiles.
	missing, unrecovered, recoveryMissing []timeline.Missing
}

// callGroup describes the calls of one callSeries on one flow or, with the zero flow, the orphans of that series.
type callGroup struct {
	callGroupKey
	lowestID, highestID uint64
	firstTime           int64
}

type callGroupKey struct {
	series callKey
	flow   wire.Flow
}

func (s *slotCalls) countMissing() int {
	return len(s.missing) + len(s.unrecovered) + len(s.recoveryMissing)
}

func (s *slotCalls) Size() int {
	return cap(s.groups)*int(unsafe.Sizeof(callGroup{})) + s.countMissing()*int(unsafe.Sizeof(timeline.Missing{}))
}

// readSlotCalls returns the summary of the slot that starts at the tile first. It records no absent coverage.
func (r *reader) readSlotCalls(first timeline.Tile) *slotCalls {
	return readStage(r, slotCallStage, first, func(r *reader, first timeline.Tile) *slotCalls {
		summary := &slotCalls{}
		var groups callGroupTable
		for tile := first + slotTileCount - 1; tile >= first && !summary.hasUncovered; tile-- {
			if summary.hasUncovered = r.isUncovered(tile); !summary.hasUncovered {
				groups.addGroups(r.readMessages(tile).callGroups)
			}
		}
		summary.groups = slices.Clone(groups.groups)
		summary.missing, summary.unrecovered = timeline.NormalizeMissing(r.missing), timeline.NormalizeMissing(r.unrecovered)
		summary.recoveryMissing = timeline.NormalizeMissing(r.recoveryMissing)
		r.missing, r.unrecovered, r.recoveryMissing = nil, nil, nil
		return summary
	})
}

// listCallGroups returns the groups of the calls and the orphans of m.
func listCallGroups(m *messages) []callGroup {
	var groups callGroupTable
	addEvent := func(event *wire.Event, flow wire.Flow) {
		groups.addGroup(callGroup{callGroupKey{getCallKey(event).getSeriesKey(), flow}, event.CallID, event.CallID, event.Time})
	}
	for i := range m.Events {
		if event := &m.Events[i]; event.Kind == wire.KindCall {
			addEvent(event, event.ID.Flow)
		}
	}
	for _, orphan := range m.orphans {
		addEvent(orphan, wire.Flow{})
	}
	return groups.groups
}

// callGroupTable merges groups with equal keys. The zero value is empty.
type callGroupTable struct {
	groups []callGroup
	slots  []int32 // an open-addressing hash table of the indexes of groups plus 1
}

func (t *callGroupTable) findSlot(key *callGroupKey) *int32 {
	slot := hashInteger(key.flow.Hash()+uint64(key.series.caller)<<16+uint64(key.series.callee), len(t.slots))
	for t.slots[slot] != 0 && t.groups[t.slots[slot]-1].callGroupKey != *key {
		slot = (slot + 1) & (len(t.slots) - 1)
	}
	return &t.slots[slot]
}

func (t *callGroupTable) addGroups(groups []callGroup) {
	for _, group := range groups {
		t.addGroup(group)
	}
}

func (t *callGroupTable) addGroup(added callGroup) {
	if 2*len(t.groups) >= len(t.slots) {
		t.slots = make([]int32, max(2*usualSlotCount, 2*len(t.slots)))
		t.groups = slices.Grow(t.groups, len(t.slots)/2-len(t.groups))
		for i := range t.groups {
			*t.findSlot(&t.groups[i].callGroupKey) = int32(i + 1)
		}
	}
	slot := t.findSlot(&added.callGroupKey)
	if *slot == 0 {
		t.groups = append(t.groups, added)
		*slot = int32(len(t.groups))
		return
	}
	group := &t.groups[*slot-1]
	group.lowestID, group.highestID = min(group.lowestID, added.lowestID), max(group.highestID, added.highestID)
	group.firstTime = min(group.firstTime, added.firstTime)
}

// Summarizer is a Store that evicts the results of stages long before their summaries.
type Summarizer interface {
	// PrefetchSummary may call compute, and does so only if all of inputs are cached. No result depends on it.
	PrefetchSummary(inputs []Key, compute func(Store))
}

// prefetchSlotCalls caches the summary of the slot before tile, if tile starts a slot.
func (r *reader) prefetchSlotCalls(tile timeline.Tile) {
	summarizer, canSummarize := r.store.(Summarizer)
	if !canSummarize || tile != getSlotStart(tile) {
		return
	}
	inputs := make([]Key, slotTileCount)
	for i := range inputs {
		inputs[i] = Key{Tile: tile - slotTileCount + timeline.Tile(i), Host: r.host, Stage: messageStage}
	}
	summarizer.PrefetchSummary(inputs, func(store Store) { r.newReader(store, r.host).readSlotCalls(inputs[0].Tile) })
}

// skipSlot passes over the tiles from last, which ends a slot, back to the start of that slot or to limit, if the summary shows what
// findCall would do in them. It returns their number, or 0.
func (s *callSearch) skipSlot(last, limit timeline.Tile) (tileCount int) {
	first := getSlotStart(last)
	if last != first+slotTileCount-1 || s.sibling != nil {
		return 0
	}
	summary, isWhole := s.readSlotCalls(first), first >= limit
	if s.err != nil || summary.hasUncovered || !isWhole && summary.countMissing() > 0 {
		return 0
	}
	flows, upper := slices.Clip(s.flows), last.Range().End
	hasLower, hasHigher := false, false
	for i := range summary.groups {
		group := &summary.groups[i]
		if group.series != s.key.getSeriesKey() {
			continue
		}
		lowest, highest := subtractIDs(group.lowestID, s.key.id, s.idBits), subtractIDs(group.highestID, s.key.id, s.idBits)
		switch hasWrapped := lowest > highest || uint64(highest-lowest) != group.highestID-group.lowestID; {
		case hasWrapped || lowest <= 0 && highest >= 0:
			return 0
		case group.flow == wire.Flow{} || s.isSibling(group.flow):
			continue
		case lowest > 0:
			hasHigher, upper = true, min(upper, group.firstTime)
		case !s.isPassed || !s.isSeriesCounted || s.lower == 0 && s.isInOrder(highest):
			return 0
		default:
			hasLower = true
		}
		flows = addFlow(flows, group.flow)
	}
	if hasHigher && hasLower || !isWhole && (hasHigher || len(flows) > len(s.flows)) {
		return 0
	}
	if s.flows = flows; hasHigher {
		s.upper, s.isPassed = upper, false
	}
	s.missing, s.unrecovered = append(s.missing, summary.missing...), append(s.unrecovered, summary.unrecovered...)
	s.recoveryMissing = append(s.recoveryMissing, summary.recoveryMissing...)
	return int(last - max(first, limit) + 1)
}
