package http1

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"kilntrace/internal/engine/dissect"
)

// phase is what follows the consumed bytes of a message.
type phase uint8

const (
	complete    phase = iota // nothing
	inHead                   // the rest of its header, which the input lacks
	inBody                   // bytes up to its End
	atChunk                  // the size of a chunk, at its End
	inTrailer                // a line of the trailer, at its End
	untilClose               // bytes up to the end of the connection
	inTunnel                 // another protocol
	undelimited              // bytes of an unknown number, since a hole or a malformed line has hidden its end
)

// message is a request or a response.
type message struct {
	head
	dissect.Extent // reaches as far as the message is known to
	phase          phase
	isChunked      bool
	time           int64 // of its first byte
	received       int   // the position in the other direction up to which its sender had received
	// followsPrevious says that the previous message is known to end where this one starts, apart from empty lines.
	followsPrevious bool

	// The remaining fields are those of a response.
	slot          int  // index into pairing.slots
	isUnsolicited bool // it answers no request, as when the server closes an idle connection
	isEarly       bool // the server sent it before its request had arrived
	// mayAnswerEarlierSlot says that a hole before it may hold fewer of the responses of a pipeline than its slot implies.
	mayAnswerEarlierSlot bool
}

func (m *message) getHeadEnd() int { return m.Start + m.size }

// hasEnd reports whether m is known to end at m.End.
func (m *message) hasEnd() bool { return m.phase == complete || m.phase == inBody }

// isInterim reports whether m is a response that ends no request.
func (m *message) isInterim() bool { return m.isInformational() || m.isUnsolicited }

// framer splits one direction of a connection into messages. The last of them is open until its phase is complete or undelimited.
type framer struct {
	stream, reverse *dissect.Stream
	isRequest       bool
	isOpened        bool // the stream starts with the connection, and so not within a body
	start           int  // the first position of the connection, if isOpened
	messages        []message
	position        int // every earlier byte is consumed, if no message is open
	// turnPosition is where endAtNextTurn continues in the open message, or dissect.MaxPosition.
	turnPosition int
	isAtBoundary bool // a message has ended at position, apart from empty lines
}

func (f *framer) getLast() *message {
	if len(f.messages) == 0 {
		return nil
	}
	return &f.messages[len(f.messages)-1]
}

// readMessage consumes the open message and the next head. It returns the new message, or nil if the input ends first.
func (f *framer) readMessage() *message {
	if last := f.getLast(); last != nil && !f.consumeBody(last) {
		return nil
	}
	for {
		position := f.stream.FindCaptured(f.position)
		if position >= f.stream.Limit {
			return nil
		}
		f.isAtBoundary, f.position = f.isAtBoundary && position == f.position, position
		if first := f.stream.Peek(position, 1)[0]; first == '\r' || first == '\n' { // RFC 9112, section 2.2
			f.position++
			continue
		}
		next := message{followsPrevious: f.isAtBoundary}
		start, isDecided := f.findStart(&next.head)
		if !isDecided {
			return nil
		}
		if f.position, f.isAtBoundary = start, false; start == position {
			next.Extent, next.phase = dissect.Extent{Start: position, End: position + next.size}, inHead
			next.time, next.received = f.stream.GetSegment(position).Time, f.stream.GetAcknowledged(position, f.reverse)
			f.messages, f.turnPosition = append(f.messages, next), next.End
			return f.getLast()
		}
	}
}

// findStart parses the head at f.position and returns that position, or else returns the next one at which a message can start.
// isDecided is false if that needs more input.
func (f *framer) findStart(parsed *head) (start int, isDecided bool) {
	s, position := f.stream, f.position
	index := s.FindRange(position)
	// Nothing in a segment shows whether it lies within a body. So the first message starts only where its sender takes its turn.
	mayBeInBody := !f.isOpened && len(f.messages) == 0
	followsProbe := index == 1 && s.Ranges[0].Segment.Length == 1 // a keep-alive probe repeats one old byte
	if mayBeInBody && !s.StartsTurn(index) && !followsProbe {
		return s.Ranges[index].End, true
	}
	data := s.Peek(position, 1)
	found := parsed.parseHead(data, f.isRequest)
	if !parsed.isWhole && (found || !bytes.ContainsRune(data, '\n')) {
		data = s.Peek(position, MaxHeadSize)
		found = parsed.parseHead(data, f.isRequest)
	}
	line, lineSize := cutLine(data)
	if !found || !f.isAtBoundary {
		if turn, hasTurn := f.findTurnStart(index, position+min(len(data), MaxHeadSize), lineSize); hasTurn {
			return turn, true
		}
	}
	switch isOpen := found && !parsed.isWhole || lineSize == 0; {
	case isOpen && len(data) < MaxHeadSize && position+len(data) >= s.Limit:
		return 0, false
	case found && f.isRequest && !f.isAtBoundary:
		return position + parsed.findMethod(line), true
	case found:
		return position, true
	case mayBeInBody:
		return s.Ranges[index].End, true
	case lineSize > 0: // a last line without its end may continue in the next range
		data = data[:bytes.LastIndexByte(data, '\n')+1]
	}
	return position + findStartLine(data, f.isRequest), true
}

// findTurnStart returns the start of a message that begins a turn within the line at f.position, which lies in the range at index.
// The line has lineSize bytes or, if that is 0, reaches to end.
func (f *framer) findTurnStart(index, end, lineSize int) (start int, found bool) {
	s := f.stream
	if lineSize > 0 {
		end = f.position + lineSize
	}
	for index++; index < len(s.Ranges) && s.Ranges[index].Start < end; index++ {
		if start = s.Ranges[index].Start; !s.StartsTurn(index) {
			continue
		}
		data := s.Peek(start, end-start)
		isUsual := !f.isRequest || slices.ContainsFunc(standardMethods, func(method string) bool { return bytes.HasPrefix(data, []byte(method)) })
		if lineSize == 0 && mayStartMessage(data, f.isRequest) && !mayStartMessage(s.Peek(f.position, 1), f.isRequest) ||
			isUsual && startsMessage(data, f.isRequest) {
			return start, true
		}
	}
	return 0, false
}

// findMethod returns the first offset in line at which a request can start, if no earlier message proves that h does. The line may
// begin with the end of a body whose header the tap lacks, or lack the start of its method.
func (h *head) findMethod(line []byte) int {
	isStandard, hasWhitespace := slices.Contains(standardMethods, string(h.method)), bytes.ContainsAny(h.target, lineWhitespace)
	if isStandard && !hasWhitespace {
		return 0
	}
	if hasWhitespace || !bytes.Equal(h.method, bytes.ToUpper(h.method)) {
		for _, match := range slices.Backward(standardMethod.FindAllIndex(line, -1)) {
			if match[0] > 0 && new(head).parseRequestLine(line[match[0]:]) {
				return match[0]
			}
		}
	}
	if !isStandard && slices.ContainsFunc(standardMethods, func(method string) bool { return strings.HasSuffix(method, string(h.method)) }) {
		return len(h.method)
	}
	return 0
}

// startBody sets the phase that follows the whole head of m, which has a body unless its header announces none.
func (f *framer) startBody(m *message) {
	switch coding := m.coding; {
	case bytes.EqualFold(coding, []byte("chunked")):
		m.phase, m.isChunked = atChunk, true
	case m.hasLength && (coding == nil || f.isRequest || bytes.EqualFold(coding, []byte("identity"))):
		if length, err := strconv.ParseUint(string(bytes.TrimSpace(m.length)), 10, 48); err == nil {
			m.phase, m.End = inBody, m.End+int(length)
		} else {
			m.phase = undelimited
		}
	case f.isRequest:
		m.phase = complete
	default:
		m.phase = untilClose
	}
}

// consumeBody advances the phase of m, the last message, and reports whether another one can follow within the input.
func (f *framer) consumeBody(m *message) bool {
	if f.position > m.Start {
		return true
	}
	if m.phase == untilClose || m.phase == inTunnel {
		m.End = f.stream.GetEnd()
	}
	if m.phase != complete && m.phase != inTunnel {
		f.endAtNextTurn(m)
	}
	for (m.phase == atChunk || m.phase == inTrailer) && f.consumeChunk(m) {
	}
	switch {
	case m.phase == inBody && m.End <= min(f.stream.Limit, f.stream.GetEnd()):
		m.phase = complete
	case m.phase == inHead && !f.endsWithinLine(m.End):
		m.phase = undelimited
	case m.phase != complete && m.phase != undelimited:
		return false
	}
	f.position, f.isAtBoundary = m.End, m.phase == complete
	return true
}

// peekLine returns the bytes from position on, with a whole line if the stream holds one there.
func peekLine(s *dissect.Stream, position int) []byte {
	const usualLineSize = 256
	for _, size := range [...]int{1, usualLineSize} {
		if data := s.Peek(position, size); len(data) < size || bytes.IndexByte(data, '\n') >= 0 {
			return data
		}
	}
	return s.Peek(position, MaxHeadSize)
}

// endsWithinLine reports whether the input ends before the end of a line at position.
func (f *framer) endsWithinLine(position int) bool {
	data := peekLine(f.stream, position)
	return position+len(data) >= min(f.stream.Limit, f.stream.GetEnd()) && !bytes.ContainsRune(data, '\n')
}

// consumeChunk extends m over its next chunk or trailer line. It returns false if the input ends first.
func (f *framer) consumeChunk(m *message) bool {
	if m.End >= f.stream.Limit {
		return false
	}
	line, lineSize := cutLine(peekLine(f.stream, m.End))
	if lineSize == 0 && f.endsWithinLine(m.End) {
		return false
	}
	if m.phase == inTrailer && lineSize > 0 {
		if m.End += lineSize; len(line) == 0 {
			m.phase = complete
		}
		return true
	}
	switch size, isValid := parseChunkSize(line); {
	case !isValid:
		m.phase = undelimited
	case size == 0:
		m.phase, m.End = inTrailer, m.End+lineSize
	default:
		m.End += lineSize + size + len("\r\n")
	}
	return true
}

// endAtNextTurn ends the body of m early, where its sender starts a new message in return to one of the other side. That
// follows a wrong length or none, a response to an unknown HEAD, and a request whose expectation the server refused. It
// considers only the first bytes that the sender wrote after it had received anything new.
func (f *framer) endAtNextTurn(m *message) {
	s, end := f.stream, min(m.End, f.stream.Limit)
	if m.isChunked {
		end = min(m.getHeadEnd()+1, s.Limit)
	}
	if f.turnPosition >= end {
		return
	}
	for index := s.FindRange(f.turnPosition); index < len(s.Ranges) && s.Ranges[index].Start < end; index++ {
		next := &s.Ranges[index]
		if f.turnPosition = next.End; next.Start < m.getHeadEnd() || s.GetAcknowledged(next.Start, f.reverse) <= m.received {
			continue
		}
		f.turnPosition = dissect.MaxPosition
		if startsMessage(peekLine(s, next.Start), f.isRequest) && f.isAnsweredAt(m, next.Start) {
			m.End, m.phase, m.isChunked = next.Start, complete, false
		}
		return
	}
}

// isAnsweredAt reports whether the other side has treated m as ending at position.
func (f *framer) isAnsweredAt(m *message, position int) bool {
	received := m.received
	var answer head
	hasAnswer := answer.parseHead(f.reverse.Peek(received, f.stream.GetAcknowledged(position, f.reverse)-received), !f.isRequest)
	if position == m.getHeadEnd() && (m.hasExpectation || !f.isRequest && !hasAnswer) {
		// Unless the server has only asked for the body.
		return !hasAnswer || !answer.isInformational() || received+answer.size != f.stream.GetAcknowledged(position, f.reverse)
	}
	if !f.isRequest && m.phase == inBody && (m.End == f.stream.GetEnd() || startsMessage(peekLine(f.stream, m.End), false)) {
		return false // the stream confirms the length
	}
	return hasAnswer && !answer.isInformational() && f.reverse.GetAcknowledged(received, f.stream) == position
}

// isIncomplete reports whether m is known to need more bytes than the stream holds.
func (f *framer) isIncomplete(m *message) bool {
	if m.phase != undelimited {
		return m.phase != complete && m.phase != untilClose && m.phase != inTunnel
	}
	// Chunks end with an empty line, and no later message starts before the next one of the other side.
	s := f.stream
	return m == f.getLast() && m.isChunked && !mayEndWithEmptyLine(s) &&
		s.GetSegment(s.GetEnd()-1).Acknowledgement == s.GetSegment(m.Start).Acknowledgement
}

// mayEndWithEmptyLine reports whether the captured ones of the last bytes of s allow that it ends with an empty line.
func mayEndWithEmptyLine(s *dissect.Stream) bool {
	return slices.ContainsFunc([]string{"\n\r\n", "\n\n"}, func(suffix string) bool {
		for index := range len(suffix) {
			if data := s.Peek(s.GetEnd()-len(suffix)+index, 1); len(data) > 0 && data[0] != suffix[index] {
				return false
			}
		}
		return true
	})
}
