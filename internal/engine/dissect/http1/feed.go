package http1

import (
	"bytes"
	"time"

	"kilntrace/internal/engine/dissect"
)

// A feed is a response whose body has no planned end, so that a pause in it is no failure. The packets of an idle feed can equal
// those of a callee that hangs. This file ranks the two by the content, and the verdict states both.

// minFeedPause is the shortest pause within a body that indicates a feed.
const minFeedPause = int64(time.Second)

// mayBeIdleFeed reports whether m, an incomplete response at the end of s, can be a feed that waits for its next record. Many
// watches and logs have an ordinary media type, but they pause only after a whole chunk and a whole record.
func (m *message) mayBeIdleFeed(s *dissect.Stream) bool {
	const chunkEnd, deflateFlush = "\r\n", "\x00\x00\xff\xff"
	end, dataEnd := s.GetEnd(), m.End-len(chunkEnd)
	_, hasType := m.findHeader("Content-Type")
	switch {
	case m.declaresFeed():
		return true
	case !m.isChunked || dataEnd > end || m.hasMediaType("html", "image/", "pdf"):
		return false
	case m.End == m.getHeadEnd() || hasType && !m.hasMediaType("json", "text/"):
		return true
	case m.End < end: // the tap lacks a chunk size, or the server has sent only a part of one
		dataEnd = end - len(chunkEnd)
	}
	ranges := s.Ranges[s.FindRange(m.getHeadEnd()):]
	body, pause := m.scanChunks(s), measureLongestPause(ranges)
	isIncremental := pause >= minStallDuration || ranges[len(ranges)-1].Segment.Time-ranges[0].Segment.Time >= minFeedPause
	switch {
	case body.isJSON && body.depth == 0 || isIncremental && body.isAfterElement || pause >= minFeedPause && !body.hasNewline && !body.isWithinJSON():
		return true
	case body.isWithinJSON() && m.hasMediaType("json") && !isIncremental:
		return false
	}
	tail := s.Peek(dataEnd-len(deflateFlush), len(deflateFlush))
	if len(tail) < len(deflateFlush) {
		return true
	}
	line, isWholeLine := bytes.CutSuffix(tail[:len(deflateFlush)], []byte("\n"))
	isWithinValue := bytes.ContainsAny(line[len(line)-1:], ",[{") && !m.hasMediaType("text/")
	return isWholeLine && !isWithinValue || string(line) == deflateFlush
}

// isEndedFeed reports whether a caller that closes after silence within m has more probably ended a feed than timed out. That
// needs whole JSON values, or an earlier pause of at least half that duration.
func (m *message) isEndedFeed(s *dissect.Stream, silence int64) bool {
	if !m.isChunked || m.End == m.getHeadEnd() || !m.mayBeIdleFeed(s) {
		return false
	}
	return m.hasMediaType("json") && !m.scanChunks(s).isWithinJSON() || silence <= 2*measureLongestPause(s.Ranges[s.FindRange(m.Start):])
}

// measureLongestPause returns the longest time between two successive ones of ranges.
func measureLongestPause(ranges []dissect.Range) (longestPause int64) {
	for index := 1; index < len(ranges); index++ {
		longestPause = max(longestPause, ranges[index].Segment.Time-ranges[index-1].Segment.Time)
	}
	return longestPause
}

// scanChunks returns the state after the chunks of m, an incomplete response at the end of s. It is zero if the tap lacks any byte.
func (m *message) scanChunks(s *dissect.Stream) (body bodySyntax) {
	data := s.Peek(m.getHeadEnd(), s.GetEnd()-m.getHeadEnd())
	for isCaptured := m.getHeadEnd()+len(data) >= s.GetEnd(); isCaptured; {
		line, lineSize := cutLine(data)
		size, isValid := parseChunkSize(line)
		if !isValid || size == 0 {
			break
		}
		for _, character := range data[lineSize:min(lineSize+size, len(data))] {
			body.scanByte(character)
		}
		data = data[min(lineSize+size+len("\r\n"), len(data)):]
	}
	return body
}

// bodySyntax is the lexical state at the end of the data of a chunked body.
type bodySyntax struct {
	hasNewline bool
	hasToken   bool
	isJSON     bool // the first token opens an object or an array
	isInString bool
	isEscaped  bool
	depth      int // the number of open objects and arrays

	isArray        bool // the first token opens an array
	isAfterElement bool // at most a comma follows a whole object or array in the outermost array
}

func (b bodySyntax) isWithinJSON() bool { return b.isJSON && b.depth > 0 }

// isBetweenElements reports whether b is within the outermost array, and within none of its strings, objects or arrays.
func (b bodySyntax) isBetweenElements() bool { return b.isArray && b.depth == 1 && !b.isInString }

func (b *bodySyntax) scanByte(character byte) {
	switch {
	case character <= ' ':
		b.hasNewline = b.hasNewline || character == '\n'
		return
	case b.isEscaped:
		b.isEscaped = false
	case character == '"':
		b.isInString = !b.isInString
	case b.isInString:
		b.isEscaped = character == '\\'
	case character == '{' || character == '[':
		b.isJSON = b.isJSON || !b.hasToken
		b.isArray = b.isArray || !b.hasToken && character == '['
		b.depth++
	case character == '}' || character == ']':
		b.depth--
	}
	b.isAfterElement = b.isArray && b.depth == 1 && !b.isInString &&
		(character == '}' || character == ']' || character == ',' && b.isAfterElement)
	b.hasToken = true
}
