package decode

import (
	"bytes"
	"iter"
	"math"
	"regexp"
	"strconv"
)

// MaxHTTPHeadSize is the size limit of an HTTP start line with its header fields, in bytes.
const MaxHTTPHeadSize = 1 << 16

// The statuses that affect framing and pairing.
const (
	statusSwitchingProtocols = 101
	statusNoContent          = 204
	statusNotModified        = 304
	statusRequestTimeout     = 408
)

// httpMessage is a request or a response in a stream.
type httpMessage struct {
	extent // reaches as far as the message is known to
	method []byte
	target []byte
	status uint16 // 0 for a request
	header []byte // the captured lines after the start line
	// headEnd is the position after the empty line that ends the header, or after its last captured line.
	headEnd       int
	hasEnd        bool // the message is known to end at extent.end
	isUnsolicited bool // the server sent the response to close an idle connection
}

// isInterim reports whether m is a response that ends no request. Status 101 is the last response of its
// connection.
func (m *httpMessage) isInterim() bool {
	return m.status/100 == 1 && m.status != statusSwitchingProtocols || m.isUnsolicited
}

// iterateHeaders yields the values of the header fields with name.
func (m *httpMessage) iterateHeaders(name string) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for line := range bytes.Lines(m.header) {
			isMatch := len(line) > len(name) && line[len(name)] == ':' && bytes.EqualFold(line[:len(name)], []byte(name))
			if isMatch && !yield(bytes.TrimSpace(line[len(name)+1:])) {
				return
			}
		}
	}
}

// findHeader returns the value of the first header field with name.
func (m *httpMessage) findHeader(name string) (value []byte, found bool) {
	for value := range m.iterateHeaders(name) {
		return value, true
	}
	return nil, false
}

// findTransferCoding returns the last of the transfer codings, which may be on several lines, or nil.
func (m *httpMessage) findTransferCoding() (coding []byte) {
	for value := range m.iterateHeaders("Transfer-Encoding") {
		value = bytes.TrimRight(value, ", \t")
		if len(value) > 0 {
			coding = bytes.TrimSpace(value[bytes.LastIndexByte(value, ',')+1:])
		}
	}
	return coding
}

var (
	httpVersion = []byte("HTTP/1.")
	// A request that follows no framed message is recognized only by a standard method.
	standardMethod = regexp.MustCompile(`(GET|HEAD|POST|PUT|PATCH|DELETE|OPTIONS|TRACE|CONNECT) `)
)

// cutLine returns the first line of data without its terminator, and the size with it, which is 0 if data
// holds no whole line.
func cutLine(data []byte) (line []byte, size int) {
	size = bytes.IndexByte(data[:min(len(data), MaxHTTPHeadSize)], '\n') + 1
	return bytes.TrimRight(data[:size], "\r\n"), size
}

func (m *httpMessage) parseStatusLine(line []byte) bool {
	const statusStart, statusEnd = len("HTTP/1.1 "), len("HTTP/1.1 200")
	if len(line) < statusEnd || !bytes.HasPrefix(line, httpVersion) || line[statusStart-1] != ' ' || len(line) > statusEnd && line[statusEnd] != ' ' {
		return false
	}
	status, err := strconv.ParseUint(string(line[statusStart:statusEnd]), 10, 16)
	m.status = uint16(status)
	return err == nil && status >= 100
}

func (m *httpMessage) parseRequestLine(line []byte) bool {
	methodEnd, targetEnd := bytes.IndexByte(line, ' '), bytes.LastIndexByte(line, ' ')
	if methodEnd <= 0 || targetEnd <= methodEnd+1 || len(line)-targetEnd != len(" HTTP/1.1") || !bytes.HasPrefix(line[targetEnd+1:], httpVersion) {
		return false
	}
	m.method, m.target = line[:methodEnd], line[methodEnd+1:targetEnd]
	return !bytes.ContainsFunc(m.method, func(r rune) bool { return (r < 'A' || r > 'Z') && r != '-' && r != '_' })
}

// parseHTTPHead parses the start line and the header of a message at position.
func parseHTTPHead(s *stream, position int, isRequest bool) (m httpMessage, found bool) {
	data := s.getBytes(position)
	data = data[:min(len(data), MaxHTTPHeadSize)]
	line, headerStart := cutLine(data)
	if !(isRequest && m.parseRequestLine(line) || !isRequest && m.parseStatusLine(line)) {
		return m, false
	}
	headSize := headerStart
	for size := headerStart; size > 0 && !m.hasEnd; headSize += size {
		line, size = cutLine(data[headSize:])
		m.hasEnd = size > 0 && len(line) == 0
	}
	m.header, m.headEnd, m.extent = data[headerStart:headSize], position+headSize, extent{position, position + headSize}
	return m, true
}

// skipBody extends m, whose header is whole, over its body. hasHeadRequest is set if m is a response and the
// stream of the requests holds a HEAD.
func (m *httpMessage) skipBody(s *stream, hasHeadRequest bool) {
	if m.status == statusSwitchingProtocols { // another protocol follows
		m.end = s.pieces[len(s.pieces)-1].end
		return
	}
	if m.isInterim() || m.status == statusNoContent || m.status == statusNotModified || m.omitsBody(s, hasHeadRequest) {
		return
	}
	if hasHeadRequest && len(s.getBytes(m.end)) == 0 {
		m.hasEnd = false
		return
	}
	lengthText, hasLength := m.findHeader("Content-Length")
	switch coding := m.findTransferCoding(); {
	case bytes.EqualFold(coding, []byte("chunked")):
		m.hasEnd = m.skipChunks(s)
	case hasLength && (coding == nil || m.status == 0 || bytes.EqualFold(coding, []byte("identity"))):
		lengthText, _, _ = bytes.Cut(lengthText, []byte(",")) // a proxy may join equal fields
		length, err := strconv.ParseUint(string(bytes.TrimSpace(lengthText)), 10, 48)
		m.hasEnd = err == nil
		if m.hasEnd {
			m.end += int(length)
		}
	case m.status != 0: // the body ends with the connection
		m.end = s.pieces[len(s.pieces)-1].end
	}
}

// omitsBody reports whether the next message follows the header of m, whatever body that announces. It does
// after a response to HEAD, and after a request whose expectation the server refused. The message of the
// other direction may lie in a tile that was not read, but it shows in the acknowledgements.
func (m *httpMessage) omitsBody(s *stream, hasHeadRequest bool) bool {
	isRequest := m.status == 0
	if _, hasExpectation := m.findHeader("Expect"); isRequest && !hasExpectation {
		return false
	}
	if _, isFollowed := parseHTTPHead(s, m.end, isRequest); !isFollowed {
		return false
	}
	own, next := s.pieces[s.findPiece(m.start)].segment, s.pieces[s.findPiece(m.end)].segment
	return hasHeadRequest || next.Acknowledgement != own.Acknowledgement
}

// skipChunks extends m over its chunks and trailer, and reports whether it reached their end.
func (m *httpMessage) skipChunks(s *stream) bool {
	for isTrailer := false; ; {
		line, lineSize := cutLine(s.getBytes(m.end))
		if lineSize == 0 {
			return false
		}
		if isTrailer {
			m.end += lineSize
			if len(line) == 0 {
				return true
			}
			continue
		}
		digits, _, _ := bytes.Cut(line, []byte(";"))
		size, err := strconv.ParseUint(string(bytes.TrimSpace(digits)), 16, 48)
		if err != nil {
			return false
		}
		m.end, isTrailer = m.end+lineSize, size == 0
		if !isTrailer {
			m.end += int(size) + len("\r\n")
		}
	}
}

// findHTTPStart returns the next offset in data, above 0, at which a start line begins, or len(data).
func findHTTPStart(data []byte, isRequest bool) int {
	findStartLine, end := findStatusLine, 1
	if isRequest {
		findStartLine = findRequestLine
	}
	for line := range bytes.Lines(data[end:]) {
		end += len(line)
		start := end - min(len(line), MaxHTTPHeadSize)
		line, _ = cutLine(data[start:end])
		if offset := findStartLine(line); offset >= 0 {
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
	if match := standardMethod.FindIndex(line); match != nil && new(httpMessage).parseRequestLine(line[match[0]:]) {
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
		if new(httpMessage).parseStatusLine(line[offset:]) {
			return offset
		}
	}
}

// frameHTTP returns the requests or the responses whose start lines s holds.
func frameHTTP(s *stream, isRequest, hasHeadRequest bool) (messages []httpMessage) {
	for position, found := s.findCaptured(math.MinInt32); found; position, found = s.findCaptured(position) {
		if data := s.getBytes(position); data[0] == '\r' || data[0] == '\n' { // RFC 9112, section 2.2
			position++
			if last := len(messages) - 1; last >= 0 && messages[last].end == position-1 {
				messages[last].end = position
			}
			continue
		}
		message, isMessage := parseHTTPHead(s, position, isRequest)
		if !isMessage {
			position += findHTTPStart(s.getBytes(position), isRequest)
			continue
		}
		if message.hasEnd {
			message.skipBody(s, hasHeadRequest)
		}
		messages, position = append(messages, message), message.end
	}
	return messages
}
