package http1

import (
	"bytes"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// MaxHeadSize is the size limit of a start line with its header fields, in bytes.
const MaxHeadSize = 1 << 16

// lineWhitespace separates the parts of a start line.
const lineWhitespace = " \t"

// The statuses that affect framing and pairing.
const (
	statusSwitchingProtocols = 101
	statusNoContent          = 204
	statusNotModified        = 304
	firstErrorStatus         = 400
	statusRequestTimeout     = 408
)

var (
	httpVersion = []byte("HTTP/1.")
	// A request that follows no framed message is recognized only by a standard method.
	standardMethods = []string{"GET", "HEAD", "POST", "PUT", "PATCH", "DELETE", "OPTIONS", "TRACE", "CONNECT"}
	standardMethod  = regexp.MustCompile("(" + strings.Join(standardMethods, "|") + ") ")
)

// head is a start line with its header.
type head struct {
	method, target []byte
	status         uint16 // 0 for a request
	fields         []byte // the whole lines after the start line
	size           int    // of the whole lines
	isWhole        bool   // it ends with an empty line

	length         []byte // the value of the first Content-Length
	coding         []byte // the last of the transfer codings, which may be on several lines
	hasLength      bool
	hasExpectation bool
}

// isInformational reports whether h starts a response that ends no request. Status 101 is the last response of its connection.
func (h *head) isInformational() bool {
	return h.status/100 == 1 && h.status != statusSwitchingProtocols
}

// parseHead parses the whole lines of the head at the start of data, and reports whether the first is a start line.
func (h *head) parseHead(data []byte, isRequest bool) (found bool) {
	*h = head{}
	data = data[:min(len(data), MaxHeadSize)]
	fieldStart := h.parseStartLine(data, isRequest)
	for h.size = fieldStart; fieldStart > 0; {
		line, size := cutField(data[h.size:])
		if h.size += size; len(line) == 0 {
			h.fields, h.isWhole = data[fieldStart:h.size], size > 0
			return true
		}
		h.addField(line)
	}
	return false
}

// addField records line, a header field that is not empty, if it delimits the body.
func (h *head) addField(line []byte) {
	const lowerCaseBit = 0x20
	switch line[0] | lowerCaseBit {
	case 'c':
		if value, found := cutHeaderValue(line, "Content-Length"); found && !h.hasLength {
			h.length, _, _ = bytes.Cut(value, []byte(",")) // a proxy may join equal fields
			h.hasLength = true
		}
	case 't':
		value, _ := cutHeaderValue(line, "Transfer-Encoding")
		if codings := bytes.TrimRight(value, ", \t\r\n"); len(codings) > 0 {
			h.coding = bytes.TrimSpace(codings[bytes.LastIndexByte(codings, ',')+1:])
		}
	case 'e':
		_, found := cutHeaderValue(line, "Expect")
		h.hasExpectation = h.hasExpectation || found
	}
}

// hasMediaType reports whether the Content-Type of h contains one of substrings, which are in lower case.
func (h *head) hasMediaType(substrings ...string) bool {
	mediaType, _ := h.findHeader("Content-Type")
	return slices.ContainsFunc(substrings, func(substring string) bool { return bytes.Contains(bytes.ToLower(mediaType), []byte(substring)) })
}

// switchesToCalls reports whether h upgrades its connection to HTTP/2 or TLS. The reply to its request then follows in that protocol.
func (h *head) switchesToCalls() bool {
	if h.status != statusSwitchingProtocols {
		return false
	}
	name, _ := h.findHeader("Upgrade")
	return slices.ContainsFunc([]string{"h2", "http/", "tls/"}, func(prefix string) bool { return bytes.HasPrefix(bytes.ToLower(name), []byte(prefix)) })
}

// isEventStream reports whether h starts server-sent events. Such a body has no end that would be a success.
func (h *head) isEventStream() bool { return h.hasMediaType("text/event-stream") }

// declaresFeed reports whether the media type of h is that of a feed, which its caller ends when it needs no more of it.
func (h *head) declaresFeed() bool {
	return h.hasMediaType("event-stream", "ndjson", "json-seq", "stream=watch", "x-mixed-replace")
}

// startsMessage reports whether data starts with a whole start line.
func startsMessage(data []byte, isRequest bool) bool {
	return new(head).parseStartLine(data, isRequest) > 0
}

// mayStartMessage reports whether data can be the first bytes of a usual start line.
func mayStartMessage(data []byte, isRequest bool) bool {
	if len(data) == 0 || isRequest {
		return len(data) > 0 && 'A' <= data[0] && data[0] <= 'Z'
	}
	return bytes.HasPrefix(httpVersion, data[:min(len(data), len(httpVersion))])
}

// parseChunkSize parses the line that starts a chunk.
func parseChunkSize(line []byte) (size int, isValid bool) {
	digits, _, _ := bytes.Cut(line, []byte(";"))
	number, err := strconv.ParseUint(string(bytes.TrimSpace(digits)), 16, 48)
	return int(number), err == nil
}

// findHeader returns the value of the first header field with name.
func (h *head) findHeader(name string) (value []byte, found bool) {
	for header := h.fields; ; {
		field, size := cutField(header)
		if value, found := cutHeaderValue(field, name); found || size == 0 {
			return value, found
		}
		header = header[size:]
	}
}

// cutHeaderValue returns the value of line if it is a header field with name.
func cutHeaderValue(line []byte, name string) (value []byte, found bool) {
	if len(line) <= len(name) || !bytes.EqualFold(line[:len(name)], []byte(name)) {
		return nil, false
	}
	value, found = bytes.CutPrefix(bytes.TrimLeft(line[len(name):], " \t"), []byte(":"))
	if !found {
		return nil, false
	}
	return bytes.TrimSpace(value), true
}

// cutField is cutLine for a header field, which includes its continuation lines (RFC 9112, section 5.2).
func cutField(data []byte) (field []byte, size int) {
	field, size = cutLine(data)
	for len(field) > 0 && size < len(data) && (data[size] == ' ' || data[size] == '\t') {
		line, lineSize := cutLine(data[size:])
		if lineSize == 0 {
			break
		}
		field, size = data[:size+len(line)], size+lineSize
	}
	return field, size
}

// cutLine returns the first line of data without its terminator, and the size with it, which is 0 if data
// holds no whole line.
func cutLine(data []byte) (line []byte, size int) {
	size = bytes.IndexByte(data[:min(len(data), MaxHeadSize)], '\n') + 1
	line = data[:max(0, size-1)]
	for len(line) > 0 && line[len(line)-1] == '\r' {
		line = line[:len(line)-1]
	}
	return line, size
}

// parseStartLine parses the first line of data, and returns its size, or 0 if it is no start line.
func (h *head) parseStartLine(data []byte, isRequest bool) (size int) {
	if !isRequest && !bytes.HasPrefix(data, httpVersion) { // avoids the search for the end of a long line
		return 0
	}
	line, size := cutLine(data)
	if isRequest && h.parseRequestLine(line) || !isRequest && h.parseStatusLine(line) {
		return size
	}
	return 0
}

// parseStatusLine accepts any whitespace between the parts of line (RFC 9112, section 4), and none before the reason.
func (h *head) parseStatusLine(line []byte) bool {
	const versionSize, statusSize = len("HTTP/1.1"), len("200")
	if len(line) <= versionSize || !bytes.HasPrefix(line, httpVersion) {
		return false
	}
	rest := bytes.TrimLeft(line[versionSize:], lineWhitespace)
	if len(rest) == len(line)-versionSize || len(rest) < statusSize ||
		len(rest) > statusSize && '0' <= rest[statusSize] && rest[statusSize] <= '9' {
		return false
	}
	status, err := strconv.ParseUint(string(rest[:statusSize]), 10, 16)
	h.status = uint16(status)
	return err == nil && status >= 100
}

// parseRequestLine accepts any whitespace between and after the parts of line (RFC 9112, section 3).
func (h *head) parseRequestLine(line []byte) bool {
	line = bytes.TrimRight(line, lineWhitespace)
	methodEnd := bytes.IndexAny(line, lineWhitespace)
	targetEnd := bytes.LastIndexAny(line, lineWhitespace)
	if methodEnd <= 0 || len(line)-targetEnd != len(" HTTP/1.1") || !bytes.HasPrefix(line[targetEnd+1:], httpVersion) {
		return false
	}
	h.method, h.target = line[:methodEnd], bytes.Trim(line[methodEnd:targetEnd], lineWhitespace)
	if len(h.target) == 0 {
		return false
	}
	return !bytes.ContainsFunc(h.method, func(r rune) bool {
		return (r < 'A' || r > 'Z') && (r < 'a' || r > 'z') && r != '-' && r != '_'
	})
}

// findStartLine returns the next offset in data, above 0, at which a start line begins, or len(data).
func findStartLine(data []byte, isRequest bool) int {
	findInLine, end := findStatusLine, 1
	if isRequest {
		findInLine = findRequestLine
	}
	for line := range bytes.Lines(data[end:]) {
		end += len(line)
		start := end - min(len(line), MaxHeadSize)
		line, _ = cutLine(data[start:end])
		if offset := findInLine(line); offset >= 0 {
			return start + offset
		}
	}
	return len(data)
}

// findRequestLine returns the offset of the longest suffix of line that is a request line, or -1.
func findRequestLine(line []byte) int {
	if !bytes.Contains(line, httpVersion) { // far faster than standardMethod
		return -1
	}
	// If the first method starts no request line, then no later one does.
	if match := standardMethod.FindIndex(line); match != nil && new(head).parseRequestLine(line[match[0]:]) {
		return match[0]
	}
	return -1
}

// findStatusLine is findRequestLine for a status line.
func findStatusLine(line []byte) int {
	for offset := 0; ; offset += len(httpVersion) {
		distance := bytes.Index(line[offset:], httpVersion)
		if distance < 0 {
			return -1
		}
		offset += distance
		if new(head).parseStatusLine(line[offset:]) {
			return offset
		}
	}
}
