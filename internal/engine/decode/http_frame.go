package decode

import (
	"bytes"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"kilntrace/internal/engine/flow"
)

// MaxHTTPHeadSize is the size limit of an HTTP start line with its header fields, in bytes.
const MaxHTTPHeadSize = 1 << 16

// lineWhitespace separates the parts of a start line.
const lineWhitespace = " \t"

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
	isUnfinished  bool // its header or its chunks lack their end
	isUnsolicited bool // the server sent the response to close an idle connection
	isEarly       bool // the server sent the response before its request had arrived
	// isDelimitedByClose says that the response has no length, so that only a FIN completes it.
	isDelimitedByClose bool
	isChunked          bool
}

// framingOptions is what is known about the context of a stream.
type framingOptions struct {
	// mayStartInBody makes framing start only where the sender has received new bytes since its previous segment. The
	// first captured segment may start a response only from firstResponseTime on.
	mayStartInBody    bool
	firstResponseTime int64
	pairer            forwardPairer // only for responses
	reverse           *stream       // the other direction of the connection
}

// isInterim reports whether m is a response that ends no request. Status 101 is the last response of its
// connection.
func (m *httpMessage) isInterim() bool {
	return m.status/100 == 1 && m.status != statusSwitchingProtocols || m.isUnsolicited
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

// findHeader returns the value of the first header field with name.
func (m *httpMessage) findHeader(name string) (value []byte, found bool) {
	for header := m.header; ; {
		field, size := cutField(header)
		if value, found := cutHeaderValue(field, name); found || size == 0 {
			return value, found
		}
		header = header[size:]
	}
}

// bodyHeaders holds the header fields that delimit the body of a message.
type bodyHeaders struct {
	length         []byte // the value of the first Content-Length
	coding         []byte // the last of the transfer codings, which may be on several lines
	hasLength      bool
	hasExpectation bool
}

// addLine updates h from one field of a header, which must not be empty.
func (h *bodyHeaders) addLine(line []byte) {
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

var (
	httpVersion = []byte("HTTP/1.")
	// A request that follows no framed message is recognized only by a standard method.
	standardMethods = []string{"GET", "HEAD", "POST", "PUT", "PATCH", "DELETE", "OPTIONS", "TRACE", "CONNECT"}
	standardMethod  = regexp.MustCompile("(" + strings.Join(standardMethods, "|") + ") ")
)

// cutLine returns the first line of data without its terminator, and the size with it, which is 0 if data
// holds no whole line.
func cutLine(data []byte) (line []byte, size int) {
	size = bytes.IndexByte(data[:min(len(data), MaxHTTPHeadSize)], '\n') + 1
	line = data[:max(0, size-1)]
	for len(line) > 0 && line[len(line)-1] == '\r' {
		line = line[:len(line)-1]
	}
	return line, size
}

// parseStatusLine accepts any whitespace between the parts of line (RFC 9112, section 4), and none before the reason.
func (m *httpMessage) parseStatusLine(line []byte) bool {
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
	m.status = uint16(status)
	return err == nil && status >= 100
}

// parseRequestLine accepts any whitespace between and after the parts of line (RFC 9112, section 3).
func (m *httpMessage) parseRequestLine(line []byte) bool {
	line = bytes.TrimRight(line, lineWhitespace)
	methodEnd := bytes.IndexAny(line, lineWhitespace)
	targetEnd := bytes.LastIndexAny(line, lineWhitespace)
	if methodEnd <= 0 || len(line)-targetEnd != len(" HTTP/1.1") || !bytes.HasPrefix(line[targetEnd+1:], httpVersion) {
		return false
	}
	m.method, m.target = line[:methodEnd], bytes.Trim(line[methodEnd:targetEnd], lineWhitespace)
	if len(m.target) == 0 {
		return false
	}
	return !bytes.ContainsFunc(m.method, func(r rune) bool {
		return (r < 'A' || r > 'Z') && (r < 'a' || r > 'z') && r != '-' && r != '_'
	})
}

// parseStartLine parses the first line of data, and returns its size, or 0 if it is no start line.
func (m *httpMessage) parseStartLine(data []byte, isRequest bool) (size int) {
	if !isRequest && !bytes.HasPrefix(data, httpVersion) { // avoids the search for the end of a long line
		return 0
	}
	line, size := cutLine(data)
	if isRequest && m.parseRequestLine(line) || !isRequest && m.parseStatusLine(line) {
		return size
	}
	return 0
}

// parseHead parses the start line and the header of a message at position.
func (m *httpMessage) parseHead(s *stream, position int, isRequest bool) (headers bodyHeaders, found bool) {
	data := s.getBytes(position)
	data = data[:min(len(data), MaxHTTPHeadSize)]
	headerStart := m.parseStartLine(data, isRequest)
	if headerStart == 0 {
		return headers, false
	}
	headSize := headerStart
	for {
		line, size := cutField(data[headSize:])
		headSize += size
		if len(line) == 0 {
			m.hasEnd, m.isUnfinished = size > 0, size == 0
			break
		}
		headers.addLine(line)
	}
	m.header = data[headerStart:headSize]
	m.headEnd, m.extent = position+headSize, extent{position, position + headSize}
	return headers, true
}

// skipBody extends m, whose header is whole, over its body. request is that of a response, or nil.
func (m *httpMessage) skipBody(s, reverse *stream, headers *bodyHeaders, request *httpMessage) {
	if m.status == statusSwitchingProtocols { // another protocol follows
		m.end = s.pieces[len(s.pieces)-1].end
		return
	}
	if m.isInterim() || m.status == statusNoContent || m.status == statusNotModified ||
		request != nil && string(request.method) == "HEAD" || request == nil && m.omitsBody(s, reverse, headers) {
		return
	}
	switch coding := headers.coding; {
	case bytes.EqualFold(coding, []byte("chunked")):
		m.hasEnd, m.isChunked = m.skipChunks(s, nil), true
		m.isUnfinished = !m.hasEnd
	case headers.hasLength && (coding == nil || m.status == 0 || bytes.EqualFold(coding, []byte("identity"))):
		length, err := strconv.ParseUint(string(bytes.TrimSpace(headers.length)), 10, 48)
		m.hasEnd = err == nil
		if m.hasEnd {
			m.end += int(length)
		}
	case m.status != 0: // the body ends with the connection
		m.end, m.isDelimitedByClose = s.pieces[len(s.pieces)-1].end, true
	}
}

// omitsBody reports whether the next message follows the header of m, whatever body that announces. It does
// after a response to HEAD, and after a request whose expectation the server refused. The message of the
// other direction may lie in a tile that was not read, but it shows in the acknowledgements.
func (m *httpMessage) omitsBody(s, reverse *stream, headers *bodyHeaders) bool {
	isRequest := m.status == 0
	if isRequest && !headers.hasExpectation || new(httpMessage).parseStartLine(s.getBytes(m.end), isRequest) == 0 {
		return false
	}
	before, after := s.getAcknowledged(m.start, reverse), s.getAcknowledged(m.end, reverse)
	var received httpMessage
	if _, found := received.parseHead(reverse, before, false); isRequest && found && received.isInterim() && received.headEnd == after {
		return false // the server has asked for the body
	}
	return after != before
}

// exceedsStream reports whether m, the last message of s, is known to need more bytes than s holds.
func (m *httpMessage) exceedsStream(s *stream) bool {
	end := s.pieces[len(s.pieces)-1].end
	if !m.isUnfinished {
		return m.hasEnd && m.end > end
	}
	// Its end may be among bytes that the tap lacks, or follow a malformed line.
	rest := s.getBytes(m.end)
	if m.end+len(rest) >= end {
		return !bytes.ContainsRune(rest, '\n')
	}
	// The tap lacks a chunk size. Chunks end with an empty line, and no later message starts before the next request.
	return m.isChunked && !s.mayEndWithEmptyLine() && s.getSegment(end-1).Acknowledgement == s.getSegment(m.start).Acknowledgement
}

// mayEndWithEmptyLine reports whether the captured ones of the last bytes of s allow that it ends with an empty line.
func (s *stream) mayEndWithEmptyLine() bool {
	end := s.pieces[len(s.pieces)-1].end
	return slices.ContainsFunc([]string{"\n\r\n", "\n\n"}, func(suffix string) bool {
		for index := range len(suffix) {
			if data := s.getBytes(end - len(suffix) + index); len(data) > 0 && data[0] != suffix[index] {
				return false
			}
		}
		return true
	})
}

// skipChunks extends m over its chunks and trailer, and reports whether it reached their end. Unless visitData is nil, it
// receives the position and size of each chunk's data.
func (m *httpMessage) skipChunks(s *stream, visitData func(position, size int)) bool {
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
			if visitData != nil {
				visitData(m.end, int(size))
			}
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

// findRequestStart returns the first position at which a request can start, given m, whose start no earlier message
// proves. Its line may begin with the end of a body whose header the tap lacks, or lack the start of its method.
func (m *httpMessage) findRequestStart(s *stream) int {
	line, _ := cutLine(s.getBytes(m.start))
	isStandard, hasWhitespace := slices.Contains(standardMethods, string(m.method)), bytes.ContainsAny(m.target, lineWhitespace)
	if isStandard && !hasWhitespace {
		return m.start
	}
	hasLowerCase := !bytes.Equal(m.method, bytes.ToUpper(m.method))
	for _, match := range slices.Backward(standardMethod.FindAllIndex(line, -1)) {
		start := m.start + match[0]
		if index := s.findPiece(start); match[0] > 0 && new(httpMessage).parseRequestLine(line[match[0]:]) &&
			(hasWhitespace || hasLowerCase || s.pieces[index].start == start && s.followsOtherDirection(index)) {
			return start
		}
	}
	if !isStandard && slices.ContainsFunc(standardMethods, func(method string) bool { return strings.HasSuffix(method, string(m.method)) }) {
		return m.start + len(m.method)
	}
	return m.start
}

// mayStartFraming reports whether the first message of a stream that may start within a body can be at position.
func (o *framingOptions) mayStartFraming(s *stream, position int, isRequest bool) bool {
	index := s.findPiece(position)
	if index == 0 {
		return isRequest || s.pieces[0].segment.Time >= o.firstResponseTime
	}
	followsProbe := isRequest && index == 1 && s.pieces[0].segment.Length == 1 // a keep-alive probe repeats one old byte
	return followsProbe || s.followsOtherDirection(index)
}

// endAtNextTurn ends the body of m, which has a wrong length or none, where its sender starts a new message in return to
// a message of reverse. It considers only the first bytes that the sender wrote after it had received anything new.
func (m *httpMessage) endAtNextTurn(s, reverse *stream) {
	isRequest := m.status == 0
	if m.end == m.headEnd || m.isChunked {
		return
	}
	if !isRequest && !m.isDelimitedByClose &&
		(m.end == s.pieces[len(s.pieces)-1].end || new(httpMessage).parseStartLine(s.getBytes(m.end), false) > 0) {
		return // the stream confirms the length
	}
	acknowledged := s.getAcknowledged(m.start, reverse)
	for _, next := range s.pieces[s.findPiece(m.headEnd):] {
		if next.start >= m.end {
			return
		}
		if next.start < m.headEnd || flow.Subtract(next.segment.Acknowledgement, reverse.base) <= acknowledged {
			continue
		}
		var received httpMessage
		if new(httpMessage).parseStartLine(s.getBytes(next.start), isRequest) > 0 &&
			received.parseStartLine(reverse.getBytes(acknowledged), !isRequest) > 0 && !received.isInterim() &&
			reverse.getAcknowledged(acknowledged, s) == next.start {
			m.end, m.isDelimitedByClose = next.start, false
		}
		return
	}
}

// frameHTTP appends the requests or the responses whose start lines s holds to messages, which is empty.
func frameHTTP(messages []httpMessage, s *stream, isRequest bool, options *framingOptions) []httpMessage {
	for position, found := s.findCaptured(math.MinInt32); found; position, found = s.findCaptured(position) {
		if data := s.getBytes(position); data[0] == '\r' || data[0] == '\n' { // RFC 9112, section 2.2
			position++
			if last := len(messages) - 1; last >= 0 && messages[last].end == position-1 {
				messages[last].end = position
			}
			continue
		}
		if options.mayStartInBody && len(messages) == 0 && !options.mayStartFraming(s, position, isRequest) {
			position = s.pieces[s.findPiece(position)].end
			continue
		}
		var message httpMessage
		headers, isMessage := message.parseHead(s, position, isRequest)
		if !isMessage && options.mayStartInBody && len(messages) == 0 {
			position = s.pieces[s.findPiece(position)].end
			continue
		} else if !isMessage {
			position += findHTTPStart(s.getBytes(position), isRequest)
			continue
		}
		if last := len(messages) - 1; isRequest && (last < 0 || !messages[last].hasEnd || messages[last].end != position) {
			if start := message.findRequestStart(s); start > position {
				position = start
				continue
			}
		}
		var request *httpMessage
		if !isRequest {
			request = options.pairer.findRequest(messages, &message)
		}
		if message.hasEnd && (isRequest || !options.pairer.mayAnswerHEAD(request, &message)) {
			message.skipBody(s, options.reverse, &headers, request)
			message.endAtNextTurn(s, options.reverse)
		}
		messages = append(messages, message)
		position = message.end
	}
	return messages
}
