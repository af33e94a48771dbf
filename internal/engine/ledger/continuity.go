package ledger

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
)

// continuity says whether the captures hold everything that a callee has sent in a range. Only continuityProven makes the absence of
// a reply certain.
type continuity uint8

const (
	// continuityUnknown: no packet precedes or follows the range, or the numbers restart within it.
	continuityUnknown continuity = iota
	// continuityProven: the numbers around the range leave no room for a reply, or the callee ignores later calls too.
	continuityProven
	// continuityHole: the numbers skip datagrams that no tap holds.
	continuityHole
)

// maxIgnoredTileCount is the most tiles whose calls can all have had replies that every tap missed.
const maxIgnoredTileCount = 2

// DatagramNumbers is the range of the numbers that a callee's datagrams have in one tile, as in flow.Segment.Sequence. It is
// the zero value on TCP.
type DatagramNumbers struct{ Start, End, Unit uint32 }

// checkContinuity returns the continuity of the callee's flow from the call to deadline, by the tiles before end. It adds the holes that
// no Page has to s.holes. On TCP the pages have all, since the call itself acknowledges a number. isFinal is false if a later packet can
// still decide it.
func (s *replySearch) checkContinuity(deadline, end int64) (state continuity, isFinal bool) {
	if s.hasHoleBefore(deadline) {
		return continuityHole, true
	}
	ignoredTileCount := 0
	for tile := timeline.TileAt(deadline); tile.Range().Start < end; tile++ {
		last := s.readLastTimes(tile)
		if last.Sequence > deadline {
			isComparable := s.call.ID.Flow.Transport == wire.TCP || s.compareNumbers(tile)
			if s.hasHoleBefore(deadline) {
				return continuityHole, true
			} else if isComparable {
				return continuityProven, true
			}
			return continuityUnknown, true
		}
		if last.Packet > deadline {
			if ignoredTileCount++; ignoredTileCount > maxIgnoredTileCount {
				return continuityProven, true
			}
		}
	}
	return continuityUnknown, false
}

// hasHoleBefore reports whether one of s.holes has datagrams from before deadline. On TCP, such a hole has given the call a reply.
func (s *replySearch) hasHoleBefore(deadline int64) bool {
	return s.call.ID.Flow.Transport != wire.TCP && slices.ContainsFunc(s.holes, func(hole Hole) bool { return hole.Span.Start < deadline })
}

// compareNumbers follows the callee's datagrams from the one before the call to the tile last, and adds the holes in their idle
// times to s.holes. It returns false if they are not of one sequence.
func (s *replySearch) compareNumbers(last timeline.Tile) (isComparable bool) {
	previous, found := s.findPreviousDatagram()
	if !found {
		return false
	}
	end := s.readLastTimes(previous).Numbers.End
	for tile := previous + 1; tile <= last; tile++ {
		numbers := s.readLastTimes(tile).Numbers
		if numbers.Unit == 0 {
			continue
		}
		jump, isIdle := flow.Subtract(numbers.Start, end), tile > previous+1
		isLate := jump < 0 && -jump/int(numbers.Unit) <= flow.DuplicateWindow && (!isIdle || s.call.ID.Flow.Transport == wire.RedundantUDP)
		if !isLate && (jump < 0 || jump/int(numbers.Unit) > flow.MaxDatagramHole || flow.IsRestart(end, numbers.Start, numbers.Unit)) {
			return false
		}
		if jump > 0 && isIdle {
			holes, missing, err := s.source.FindIdleHoles(s.call, previous, tile)
			s.witnessMissing = append(s.witnessMissing, missing...)
			s.addDependency(nil, err)
			s.addIdleHoles(holes)
		}
		if previous = tile; flow.Subtract(numbers.End, end) > 0 {
			end = numbers.End
		}
	}
	return true
}

// findPreviousDatagram returns the latest tile in which the callee has sent a datagram before the call, within the longest activation. The
// first number of a flow is arbitrary, so later ones show no loss before it.
func (s *replySearch) findPreviousDatagram() (tile timeline.Tile, found bool) {
	for tile = timeline.TileAt(s.call.Time); tile >= timeline.TileAt(s.call.Time-s.model.Parameters.MaxActivation); tile-- {
		if first := s.readLastTimes(tile).FirstSequence; first != 0 && first <= s.call.Time {
			return tile, true
		} else if page := s.readPage(tile); page.IsUncovered {
			s.witnessMissing = append(s.witnessMissing, slices.DeleteFunc(slices.Clone(page.Missing), func(absent timeline.Missing) bool { return !absent.IsUnreadable() })...)
			break
		}
	}
	return tile, false
}
