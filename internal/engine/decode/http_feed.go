package decode

import (
	"bytes"
	"slices"
	"time"
)

// A feed is a response whose body has no planned end, so that a pause in it is no failure. This file recognizes one.

// minFeedPause is the shortest pause within a body that indicates a feed.
const minFeedPause = int64(time.Second)

// isEventStream reports whether m starts server-sent events. Its body has no end that would be a success.
func (m *httpMessage) isEventStream() bool {
	mediaType, _ := m.findHeader("Content-Type")
	mediaType, _, _ = bytes.Cut(mediaType, []byte(";"))
	return bytes.EqualFold(bytes.TrimSpace(mediaType), []byte("text/event-stream"))
}

// isEndless reports whether the media type of m is that of a feed, which its caller ends when it needs no more of it.
func (m *httpMessage) isEndless() bool {
	return m.hasMediaType("event-stream", "ndjson", "json-seq", "stream=watch", "x-mixed-replace")
}

// hasMediaType reports whether the Content-Type of m contains one of substrings, which are in lower case.
func (m *httpMessage) hasMediaType(substrings ...string) bool {
	mediaType, _ := m.findHeader("Content-Type")
	return slices.ContainsFunc(substrings, func(substring string) bool { return bytes.Contains(bytes.ToLower(mediaType), []byte(substring)) })
}

// mayBeIdleFeed reports whether m, an incomplete response at the end of s, can be a feed that waits for its next record. Many
// watches and logs have an ordinary media type, but they pause only after a whole chunk and a whole record.
func (m *httpMessage) mayBeIdleFeed(s *stream) bool {
	const chunkEnd, deflateFlush = "\r\n", "\x00\x00\xff\xff"
	end, dataEnd := s.pieces[len(s.pieces)-1].end, m.end-len(chunkEnd)
	_, hasType := m.findHeader("Content-Type")
	switch {
	case m.isEndless():
		return true
	case !m.isChunked || dataEnd > end || m.hasMediaType("html", "image/", "pdf"):
		return false
	case m.end == m.headEnd || hasType && !m.hasMediaType("json", "text/"):
		return true
	case m.end < end: // the tap lacks a chunk size, or the server has sent only a part of one
		dataEnd = end - len(chunkEnd)
	}
	body, hasPaused := m.scanChunks(s), s.measureLongestPause(m.headEnd) >= minFeedPause
	isIncremental := s.isIncrementalFrom(m.headEnd)
	switch {
	case body.isJSON && body.depth == 0 || isIncremental && body.isAfterElement || hasPaused && !body.hasNewline && !body.isWithinJSON():
		return true
	case body.isWithinJSON() && m.hasMediaType("json") && !isIncremental:
		return false
	}
	var tail [len(deflateFlush)]byte
	for index := range tail {
		data := s.getBytes(dataEnd - len(tail) + index)
		if len(data) == 0 {
			return true
		}
		tail[index] = data[0]
	}
	line, isWholeLine := bytes.CutSuffix(tail[:], []byte("\n"))
	isWithinValue := bytes.ContainsAny(line[len(line)-1:], ",[{") && !m.hasMediaType("text/")
	return isWholeLine && !isWithinValue || string(tail[:]) == deflateFlush
}

// isEndedFeed reports whether a caller that closes after silence within m has more probably ended a feed than timed out. That
// needs whole JSON values, or an earlier pause of at least half that duration.
func (m *httpMessage) isEndedFeed(s *stream, silence int64) bool {
	if !m.isChunked || m.end == m.headEnd || !m.mayBeIdleFeed(s) {
		return false
	}
	return m.hasMediaType("json") && !m.scanChunks(s).isWithinJSON() || silence <= 2*s.measureLongestPause(m.start)
}

// measureLongestPause returns the longest time between two successive pieces from position on.
func (s *stream) measureLongestPause(position int) (longestPause int64) {
	for index := s.findPiece(position) + 1; index < len(s.pieces); index++ {
		longestPause = max(longestPause, s.pieces[index].segment.Time-s.pieces[index-1].segment.Time)
	}
	return longestPause
}

// isIncrementalFrom reports whether the pieces from position on span minFeedPause, or resume after a pause of minStallDuration.
func (s *stream) isIncrementalFrom(position int) bool {
	first, last := s.findPiece(position), len(s.pieces)-1
	return first < last && s.pieces[last].segment.Time-s.pieces[first].segment.Time >= minFeedPause ||
		s.measureLongestPause(position) >= minStallDuration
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

// scanChunks returns the state after the chunks of m, an incomplete response at the end of s. It is zero if the tap lacks any byte.
func (m *httpMessage) scanChunks(s *stream) (body bodySyntax) {
	if m.headEnd+len(s.getBytes(m.headEnd)) < s.pieces[len(s.pieces)-1].end {
		return bodySyntax{}
	}
	cursor := *m
	cursor.end = m.headEnd
	cursor.skipChunks(s, func(position, size int) {
		data := s.getBytes(position)
		for _, character := range data[:min(size, len(data))] {
			body.scanByte(character)
		}
	})
	return body
}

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
