package decode

import (
	"bytes"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
)

// Nothing in a segment shows whether it lies within a body or a tunnel, or how many requests are open. This file decides
// how far back a connection is read, so that its framing and pairing start from a known state.

const (
	// minHistoryDuration is how far back that state is searched, unless Decoder.MaxReplyDelay is longer.
	minHistoryDuration = int64(40 * time.Second)
	// maxBodyDuration is how far back the header of a body is searched for a tile without anything like a start line.
	// Later bytes count as undecoded.
	maxBodyDuration = int64(4 * time.Second)
	// The search ends after maxTurnCount turns, or after one turn and maxTurnHistorySize bytes. Neither holds for a
	// connection on which requests are pipelined.
	maxTurnCount       = 128
	maxTurnHistorySize = 4 << 20
	// promptTurnCount consecutive turns with prompt responses show that no request was open at their start. A response
	// is prompt if the pause before its request, and the difference from the previous pause, are promptFactor times longer.
	promptTurnCount = 4
	promptFactor    = 4
)

// httpWindow is the tiles from which a connection is assembled, as offsets from the current one.
type httpWindow struct {
	first, last int
	// isCutOff says that the search for a known state has ended at a limit, so that the streams may start within a body.
	isCutOff bool
}

// assembleWindow frames and pairs the messages of as many tiles as those of the current one need, from first on or earlier.
func (c *httpConnection) assembleWindow(first int) httpWindow {
	c.assembleMessages(httpWindow{first: first})
	// Most earlier tiles lack the connection. They are skipped, unless they can hold recovered segments that matter.
	readCount := len(c.earlier)
	c.isSearching = true
	window := c.extendWindow(httpWindow{first: first})
	c.isSearching = false
	if c.filter == nil || len(c.earlier) <= max(readCount, unfilteredTileCount) || !c.lacksBytes() {
		return window
	}
	c.forgetEarlierTiles(max(readCount, unfilteredTileCount))
	c.assembleMessages(httpWindow{first: first})
	return c.extendWindow(httpWindow{first: first})
}

// extendWindow requires that the messages of window are assembled.
func (c *httpConnection) extendWindow(window httpWindow) httpWindow {
	for {
		needsEarlier, isAtLimit := c.needsEarlierTiles(window.first)
		if needsEarlier && !isAtLimit {
			window.first = c.findEarlierOffset(window.first)
		} else if needsEarlier && !window.isCutOff && c.hasReadOtherSegments() && !c.surveyTurns().hasTurn {
			window.isCutOff = true
		} else if last, found := c.findLaterOffset(window.last); found {
			window.last = last
		} else if end, found := c.findBodyEnd(window.last); found {
			window.last = end
		} else if window.last == 0 && c.awaitsRequestBody() {
			window.last = 1
		} else {
			return window
		}
		c.assembleMessages(window)
	}
}

func (c *httpConnection) getHistoryTileCount() int {
	return timeline.CountTiles(max(c.MaxReplyDelay, minHistoryDuration))
}

// findEarlierOffset doubles the distance of first, but stops at the SYN or at a tile that lacks coverage.
func (c *httpConnection) findEarlierOffset(first int) int {
	limit := max(2*first, -c.getHistoryTileCount())
	for first--; first > limit && !c.isOpenedAt(first) && len(c.listMissing(first)) == 0; {
		first--
	}
	return first
}

// needsEarlierTiles reports whether the tiles before offset first can change the messages of the current tile, their
// pairing, or the requests that its close aborts. isAtLimit says that they are not read all the same.
func (c *httpConnection) needsEarlierTiles(first int) (isNeeded, isAtLimit bool) {
	for offset := first; offset <= 0; offset++ {
		if c.isOpened || len(c.listMissing(offset)) > 0 {
			return false, false
		}
	}
	size := len(c.requestStream.data) + len(c.responseStream.data)
	isAtLimit = -first >= c.getHistoryTileCount() || size > maxAwaitedBodySize
	if !c.isServerClosing && !c.mayStartMessage(c.requestStream) && !c.mayStartMessage(c.responseStream) {
		return c.hasUnframedStart() && -first < timeline.CountTiles(maxBodyDuration), isAtLimit
	}
	if c.hasUnpairedResponse() {
		return true, isAtLimit
	}
	turns := c.surveyTurns()
	isLong := turns.count >= maxTurnCount || turns.hasTurn && size > maxTurnHistorySize
	if turns.hasQuietState || !isLong {
		return !turns.hasQuietState, isAtLimit
	}
	return len(c.responses) < maxTurnCount*maxTurnCount && (turns.isPipelined || c.hasShiftedEcho()), isAtLimit
}

// findCurrentPiece returns the index of the first piece of s that arrived in the current tile, or -1.
func (c *httpConnection) findCurrentPiece(s *stream) int {
	return slices.IndexFunc(s.pieces, func(p piece) bool { return c.span.Contains(p.segment.Time) })
}

// mayStartMessage reports whether the bytes of s in the current tile can be, or begin, a start line under some framing.
func (c *httpConnection) mayStartMessage(s *stream) bool {
	current := c.findCurrentPiece(s)
	if current < 0 {
		return false
	}
	for i := current; i < len(s.pieces); i++ {
		if data := s.getBytes(s.pieces[i].start); len(data) > 0 && isUpperCase(data[0]) &&
			(i == 0 || s.followsOtherDirection(i)) {
			return true
		}
	}
	return bytes.Contains(s.data[s.pieces[current].offset:], httpVersion)
}

// hasUnframedStart reports whether some bytes of the current tile precede every framed message of their direction.
func (c *httpConnection) hasUnframedStart() bool {
	for direction := range flow.DirectionCount {
		s, extents := &c.streams[direction], c.extents[direction]
		if current := c.findCurrentPiece(s); current >= 0 && (len(extents) == 0 || extents[0].start > s.pieces[current].start) {
			return true
		}
	}
	return false
}

// hasUnpairedResponse reports whether the request of a response of the current tile precedes the streams.
func (c *httpConnection) hasUnpairedResponse() bool {
	for i := range c.responses {
		if response := &c.responses[i]; !response.isInterim() && c.slotOfResponse[i] == 0 &&
			c.span.Contains(c.responseStream.getSegment(response.start).Time) {
			return true
		}
	}
	return false
}

// lacksBytes reports whether the assembled streams have a hole, or lack a request that the current tile ends.
func (c *httpConnection) lacksBytes() bool {
	for direction := range flow.DirectionCount {
		s, reverse := &c.streams[direction], c.getSegments(0, direction.Reverse())
		if len(s.pieces) == 0 {
			continue
		}
		const finLength = 1
		end := s.getSequence(s.pieces[len(s.pieces)-1].end + finLength + 1)
		if s.hasGapBefore(len(s.pieces)-1) || len(reverse) > 0 && reverse[0].Acknowledges(end) {
			return true
		}
	}
	return c.hasUnpairedResponse() || c.isServerClosing && len(c.requests) == 0
}

// turnSurvey describes the turns before the current tile. A turn is a request that starts where the previous response
// has acknowledged, and that acknowledges exactly that response. Both streams are at a message boundary there.
type turnSurvey struct {
	count   int
	hasTurn bool
	// hasQuietState says that no request was open at some turn. Alternation alone does not show that, since a client
	// that keeps several requests open alternates too.
	hasQuietState bool
	isPipelined   bool // some request was sent while another was open
	// hasIdleTurn says that the pause before some turn was promptFactor times longer than any earlier response took, as
	// between two batches of a pipeline that drains.
	hasIdleTurn bool
}

func (c *httpConnection) surveyTurns() (survey turnSurvey) {
	var previous *httpMessage // the latest final response
	var previousPause, longestDelay int64
	promptCount := 0
	for i := range c.responses {
		response, request := &c.responses[i], c.slots[c.slotOfResponse[i]].request
		if response.isInterim() {
			continue
		}
		earlier := previous
		previous = response
		if earlier == nil || request == nil {
			promptCount = 0
			continue
		}
		sent := c.requestStream.getSegment(request.start)
		if sent.Time >= c.span.Start {
			break
		}
		delay := c.responseStream.getSegment(response.start).Time - sent.Time
		longestDelay = max(longestDelay, delay)
		acknowledged := c.requestStream.getAcknowledged(request.start, c.responseStream)
		survey.isPipelined = survey.isPipelined || acknowledged <= earlier.start
		if !earlier.hasEnd || acknowledged != earlier.end ||
			c.responseStream.getAcknowledged(earlier.start, c.requestStream) != request.start {
			promptCount = 0
			continue
		}
		survey.count++
		survey.hasTurn = true
		pause := sent.Time - c.responseStream.getSegment(earlier.start).Time
		survey.hasIdleTurn = survey.hasIdleTurn || pause > promptFactor*longestDelay && survey.isPipelined
		if promptCount++; promptFactor*delay >= min(pause, max(pause-previousPause, previousPause-pause)) {
			promptCount = 0
		}
		previousPause = pause
		survey.hasQuietState = survey.hasQuietState || promptCount >= promptTurnCount
	}
	return survey
}

// findLaterOffset returns the next tile after offset last that can complete a header of the current tile.
func (c *httpConnection) findLaterOffset(last int) (offset int, found bool) {
	limit := 0
	for direction := range flow.DirectionCount {
		limit = max(limit, c.getLookaheadLimit(direction, last))
	}
	for offset = last + 1; offset <= limit; offset++ {
		if offset == 1 || c.getConnection(offset).CountSegments() > 0 {
			return offset, true
		}
	}
	return 0, false
}

// getLookaheadLimit returns the offset of the last tile that can complete a header of direction in the current tile. The
// streams reach to the tile at offset last.
func (c *httpConnection) getLookaheadLimit(direction flow.Direction, last int) int {
	s, messages := &c.streams[direction], c.getMessages(direction)
	if len(s.pieces) == 0 {
		return 0
	}
	final, limit := s.pieces[len(s.pieces)-1], 0
	if last == 0 && s.pieces[0].runEnd < final.end {
		limit = 1
	}
	unframed := s.pieces[0].start
	if len(messages) > 0 {
		message := &messages[len(messages)-1]
		unframed = message.end
		if !message.hasEnd && message.end == message.headEnd {
			unframed = message.start
		}
	}
	// After bytes that no message accounts for, one can start where its sender has received something new.
	for index := len(s.pieces) - 1; index > 0 && s.pieces[index].start > unframed; index-- {
		if p := &s.pieces[index]; c.span.Contains(p.segment.Time) && p.segment.Acknowledgement != s.pieces[index-1].segment.Acknowledgement {
			unframed = p.start
		}
	}
	if unframed >= final.end || !c.span.Contains(s.getSegment(unframed).Time) || c.isTunnel {
		return limit
	}
	head := s.getBytes(unframed)
	isStartLine := len(head) > 0 && isUpperCase(head[0])
	if direction != c.toServer {
		isStartLine = len(head) > 0 && bytes.HasPrefix(httpVersion, head[:min(len(head), len(httpVersion))])
	}
	if closing, isClosed := c.findClose(direction, 0, last); isClosed && closing.Follows(s.getSequence(unframed+len(head))) {
		return limit
	} else if isStartLine {
		return timeline.CountTiles(c.getMaxMessageDuration())
	}
	return timeline.CountTiles(maxLookahead)
}

func isUpperCase(character byte) bool { return 'A' <= character && character <= 'Z' }
