package decode

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
)

// replayConnection runs the machine of the current incarnation's protocol. It starts at the latest tile from which the machine
// synchronizes before the current one, and continues until the messages of the current tile are decided.
func (c *connectionDecoder) replayConnection() {
	session, machine := &c.session, c.getMachine()
	checkpoint, first := session.GetCheckpoint(), c.findReplayStart()
	c.exceedsBudget = false
	c.startMachine(machine, first, 0)
	var demand dissect.Demand
	for hasAwaitedClose := false; !c.isAlone; {
		if session.UpdateLimits() && c.extendWindow(session.Window.End) {
			continue
		}
		demand = machine.Advance()
		earlier, hasPackets := c.findEarlierStart(first, demand)
		if first = earlier; hasPackets {
			session.RollBack(checkpoint)
			c.startMachine(machine, first, c.getLastOffset())
		} else if !c.extendWindow(demand.Deadline) {
			if hasAwaitedClose || !c.extendWindow(c.getCloseDeadline()) {
				break
			}
			hasAwaitedClose = true
		}
	}
	c.addEarlierInterruptions(first, demand)
	c.addInterruptions(1, c.getLastOffset())
	session.HistoryStart = min(session.Window.Start, c.getSpan(first).End) // the search may have ended at a tile without coverage
	session.EndInput()
	machine.Advance()
	machine.Finish()
	if c.exceedsBudget {
		session.Causes = append(session.Causes, c.describeExceededBudget())
	}
	session.UndecodedByteCount += session.CountUndecoded()
}

func (c *connectionDecoder) getMachine() dissect.Machine {
	machine := &c.machines[c.current.Protocol]
	if *machine == nil {
		*machine = c.Codecs[c.current.Protocol].NewMachine()
	}
	return *machine
}

// startMachine resets machine, and gives it the tiles at the offsets first to last.
func (c *connectionDecoder) startMachine(machine dissect.Machine, first, last int) {
	c.session.ResetInput(c.getSpan(first).Start)
	c.session.LacksCoverage = c.isAlone
	for offset := first; offset <= last; offset++ {
		c.addTile(offset)
	}
	machine.Reset(&c.session)
}

func (c *connectionDecoder) addTile(offset int) {
	c.session.AddPart(c.tile+timeline.Tile(offset), c.getConnection(offset))
	if offset >= 0 && len(c.readTile(offset).Missing) > 0 {
		c.session.LacksCoverage = true
	}
}

func (c *connectionDecoder) getLastOffset() int {
	return int(timeline.TileAt(c.session.Window.End-1) - c.tile)
}

// findReplayStart returns the offset of the latest tile from which the transport alone needs the packets: to recognize the
// retransmissions of the current tile, and bytes that go to a closed socket.
func (c *connectionDecoder) findReplayStart() (first int) {
	switch {
	case c.isAlone || c.current.Flow.Transport == wire.UDP:
		return 0
	case c.current.Flow.Transport != wire.TCP:
		return -1
	}
	first = -1
	for direction := range flow.DirectionCount {
		if lowest, _, found := c.current.FindLowestSequence(direction); found {
			if offset, isRepeated := c.findFirstTransmission(direction, lowest); isRepeated {
				first = min(first, offset)
			}
			first = min(first, c.findReceiverClose(direction))
		}
	}
	return first
}

// findEarlierStart returns the offset at which the history from first on has twice as many tiles with a payload, unless the SYN, the
// end of the coverage, demand.History or the byte budget comes first. hasPackets reports whether the added tiles hold any.
func (c *connectionDecoder) findEarlierStart(first int, demand dissect.Demand) (offset int, hasPackets bool) {
	if demand.History == 0 || c.isOpenedAt(0) {
		return first, false
	}
	limit, isRequired := -timeline.CountTiles(demand.History), c.requiresHistory(demand)
	for remaining := max(1, slices.Index(c.session.Parts, c.current)); remaining > 0 && first > limit && c.mayReplayBeyond(first, isRequired); {
		previous, found := c.findPreviousPart(first, limit, demand.LacksCall && !hasPackets)
		if !found && demand.IsRequired && !demand.LacksCall {
			previous, found = c.findPartBeforeHole(previous, limit)
		}
		if first = previous; !found {
			break
		}
		if hasPackets = true; c.getConnection(first).HasPayload() {
			remaining--
		}
	}
	return first, hasPackets
}

// findPreviousPart returns the offset of the latest tile before end that holds the current incarnation, or else the offset at which the
// search has ended. It passes over the tiles in which the host's own tap lacks the connection, unless bytes were sent in them
// that a peer's tap may hold. lacksBytes says so for a search that finds nothing.
func (c *connectionDecoder) findPreviousPart(end, limit int, lacksBytes bool) (offset int, found bool) {
	search := func() {
		for offset, found = end, false; !found && offset > limit && !c.isOpenedAt(offset) && !c.lacksWholeTile(offset); {
			offset--
			found = c.getConnection(offset).CountSegments() > 0
		}
	}
	c.isSearching = true
	search()
	c.isSearching = false
	if c.isFilterExact || c.filter == nil || c.current.Flow.Transport != wire.TCP || offset >= min(end-1, -unfilteredTileCount) {
		return offset, found
	}
	if !found {
		limit = max(limit, -timeline.CountTiles(c.MaxReplyDelay))
	}
	if found && !c.adjoinsEarliestPart(-offset-1) || !found && lacksBytes {
		c.forgetEarlierTiles(-end)
		search()
	}
	return offset, found
}

// extendWindow adds later tiles to the session until one holds the connection, the next starts after deadline, or the byte
// budget ends. It reports whether it has added any.
func (c *connectionDecoder) extendWindow(deadline int64) (isExtended bool) {
	for partCount := len(c.session.Parts); c.session.Window.End <= deadline && len(c.session.Parts) == partCount; isExtended = true {
		last := c.getLastOffset()
		if last >= timeline.CountTiles(flow.MaxOutage) || last > 0 && (c.lacksWholeTile(last) || !c.mayReplayBeyond(last, true)) {
			break
		}
		c.addTile(last + 1)
	}
	return isExtended
}
