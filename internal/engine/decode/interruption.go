package decode

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/model/wire"
)

// A replay ends at a tile without coverage, and passes over a shorter hole in the capture. Either can hide the call that the current tile
// ends, or the end of a message that starts in it.

// findPartBeforeHole continues a search for the previous part that has ended at the offset end, if that tile lies in a hole. It returns the
// offset of that part, from limit on, if the sequence numbers show that the connection sent nothing since. Otherwise it returns end.
func (c *connectionDecoder) findPartBeforeHole(end, limit int) (offset int, found bool) {
	isInHole := func(offset int) bool {
		return c.lacksWholeTile(offset) && slices.ContainsFunc(c.listMissing(offset), timeline.Missing.IsHole)
	}
	if c.current.Flow.Transport != wire.TCP || !isInHole(end) {
		return end, false
	}
	c.isSearching = true
	for offset = end; !found && offset > limit && (isInHole(offset) || !c.lacksWholeTile(offset)); {
		offset--
		found = c.getConnection(offset).CountSegments() > 0
	}
	c.isSearching = false
	if found && c.adjoinsEarliestPart(-offset-1) {
		return offset, true
	}
	c.forgetEarlierTiles(-end)
	return end, false
}

// addEarlierInterruptions records the holes in the tiles from the offset first on that can hide a call which the current tile ends.
// demand is the last one of the replay.
func (c *connectionDecoder) addEarlierInterruptions(first int, demand dissect.Demand) {
	if c.isAlone || !demand.LacksCall && !c.requiresHistory(demand) {
		return
	}
	for demand.History == 0 && first < 0 && c.getConnection(first).CountSegments() == 0 { // the machine needs nothing before its first packet
		first++
	}
	c.addInterruptions(max(first, -timeline.CountTiles(c.getMaxPause())), -1)
}

// addInterruptions adds the holes in the tiles at the offsets first to last to Tap.Interruptions.
func (c *connectionDecoder) addInterruptions(first, last int) {
	for offset := first; offset <= last; offset++ {
		for _, absent := range c.listMissing(offset) {
			if absent.IsHole() {
				c.tap.Interruptions = timeline.NormalizeMissing(append(c.tap.Interruptions, absent))
			}
		}
	}
}
