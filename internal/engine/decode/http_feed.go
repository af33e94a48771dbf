package decode

import (
	"bytes"
	"slices"
)

// A feed is a response whose body has no planned end, so that a pause in it is no failure. This file recognizes one.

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
// watches and logs have an ordinary media type, but they pause only after a whole chunk and a whole line.
func (m *httpMessage) mayBeIdleFeed(s *stream) bool {
	const chunkEnd, deflateFlush = "\r\n", "\x00\x00\xff\xff"
	end, dataEnd := s.pieces[len(s.pieces)-1].end, m.end-len(chunkEnd)
	_, hasType := m.findHeader("Content-Type")
	switch {
	case m.isEndless():
		return true
	case !m.isChunked || dataEnd > end || m.hasMediaType("html", "image/", "pdf"):
		return false
	case m.end == m.headEnd || hasType && !m.hasMediaType("json", "text/", "octet-stream"):
		return true
	case m.end < end: // the tap lacks a chunk size, or the server has sent only a part of one
		dataEnd = end - len(chunkEnd)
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
// needs whole lines of JSON, or an earlier pause of at least half that duration.
func (m *httpMessage) isEndedFeed(s *stream, silence int64) bool {
	if !m.isChunked || m.end == m.headEnd || !m.mayBeIdleFeed(s) {
		return false
	}
	var longestPause int64
	for index := s.findPiece(m.start) + 1; index < len(s.pieces); index++ {
		longestPause = max(longestPause, s.pieces[index].segment.Time-s.pieces[index-1].segment.Time)
	}
	return m.hasMediaType("json") || silence <= 2*longestPause
}
