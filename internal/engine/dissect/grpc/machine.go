package grpc

import (
	"encoding/binary"

	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
)

// mark is a frame that changes the state of a stream. The zero value is none.
type mark struct {
	dissect.Extent
	time  int64
	epoch int // of its frameReader
}

func (k *mark) exists() bool { return k.Start < k.End }

// call is a stream, as far as the input shows it.
type call struct {
	id uint32
	// opening and response are the first HEADERS frames of the client and the server, unless the latter ends the stream.
	opening, response mark
	trailers          mark
	status            status
	resets            [2]mark // by side
	resetCode         uint32  // of the server
	payloads          [2]payloadReader
	identity          *identity
	timeout           int64 // from its grpc-timeout, or 0; only for a protocol with streams
	// lastProgress is the time of the server's latest frame within Session.MaxReplyDelay of response, and longestPause the longest time between two.
	lastProgress, longestPause int64
}

// machine implements dissect.Machine.
type machine struct {
	*Codec
	dissect.Roles
	session    *dissect.Session
	directions [2]flow.Direction // by side
	frames     [2]frameReader
	tables     [2]headerTable
	// tableEpochs holds the frameReader.epoch of the latest header block of each side.
	tableEpochs [2]int

	calls       []call
	callIndexes map[uint32]int // by stream id
	openedCount int            // of the calls with an opening
	firstID     uint32         // of the first of those, or 0
	payloads    []payload      // those of one side are in the order of their starts
	// goAway is the server's frame with the lowest lastID. It handles no later stream.
	goAway mark
	lastID uint32
	// isMalformed says that a frame of the session's Span has invalid content.
	isMalformed bool

	identifier
	decompressor
}

func newMachine(codec *Codec) *machine {
	return &machine{Codec: codec, callIndexes: map[uint32]int{}, identifier: newIdentifier()}
}

func (m *machine) Reset(session *dissect.Session) {
	m.session, m.Roles = session, m.FindRoles(session, m.described.PortRanges, JudgeSender)
	m.directions = [2]flow.Direction{m.ToServer, m.ToClient}
	for from, direction := range m.directions {
		start := dissect.MinPosition
		if session.IsOpened() {
			start = session.GetSender(direction).Start
		}
		m.frames[from].reset(&session.Streams[direction], start)
		m.tables[from].forgetEntries()
	}
	clear(m.payloads)
	clear(m.callIndexes)
	m.calls, m.payloads, m.tableEpochs = m.calls[:0], m.payloads[:0], [2]int{}
	m.openedCount, m.firstID, m.goAway, m.isMalformed = 0, 0, mark{}, false
	m.resetIdentities()
}

func (m *machine) Advance() dissect.Demand {
	m.consumeFrames(client)
	m.consumeFrames(server)
	m.excludeTakenMethods()
	return m.computeDemand()
}

func (m *machine) consumeFrames(from side) {
	frames := &m.frames[from]
	for f, found := frames.peekFrame(); found; f, found = frames.peekFrame() {
		isValid := true
		switch f.kind {
		case headersFrame:
			block, isWhole, isDecided := frames.peekBlock(&f)
			if !isDecided {
				return
			}
			isValid = m.consumeHeaders(from, f, block, isWhole)
		case dataFrame:
			index := m.findCall(f.streamID)
			// The error page of a proxy has no payloads.
			if own := &m.calls[index]; from == client || !own.status.isOfHTTP {
				isValid = m.consumeData(index, from, f)
			}
			if from == server && m.hasStreams {
				m.trackProgress(&m.calls[index], f)
			}
			if own := &m.calls[index]; from == server && f.flags&endStream != 0 && !own.trailers.exists() {
				own.trailers, own.status = m.markFrame(from, f), own.status.endWithoutTrailers()
			}
		case resetFrame:
			m.consumeReset(from, f)
		case goAwayFrame:
			if id, found := m.peekInteger(from, f); found && from == server && (!m.goAway.exists() || id < m.lastID) {
				m.goAway, m.lastID = m.markFrame(from, f), id
			}
		case continuationFrame: // of a block whose start the tap lacks
			m.tables[from].forgetEntries()
		}
		m.isMalformed = m.isMalformed || !isValid && m.session.Span.Contains(frames.stream.GetSegment(f.Start).Time)
		frames.consumeFrame(f)
	}
}

func (m *machine) markFrame(from side, f frame) mark {
	return mark{f.Extent, m.frames[from].stream.GetSegment(f.Start).Time, m.frames[from].epoch}
}

// peekInteger returns the first four bytes of the payload of f, unless the tap lacks them.
func (m *machine) peekInteger(from side, f frame) (number uint32, found bool) {
	data := m.frames[from].peekBytes(dissect.Extent{Start: f.Start + frameHeaderSize, End: f.End})
	if len(data) < 4 {
		return 0, false
	}
	return binary.BigEndian.Uint32(data), true
}

// findCall returns the index of the stream with id, which it adds if that is new.
func (m *machine) findCall(id uint32) int {
	if last := len(m.calls) - 1; last >= 0 && m.calls[last].id == id {
		return last
	}
	index, exists := m.callIndexes[id]
	if !exists {
		index = len(m.calls)
		m.callIndexes[id], m.calls = index, append(m.calls, call{id: id, payloads: [2]payloadReader{{epoch: -1}, {epoch: -1}}})
	}
	return index
}

// consumeHeaders consumes f, a HEADERS frame with block. It returns false if that is malformed.
func (m *machine) consumeHeaders(from side, f frame, block []byte, isWhole bool) (isValid bool) {
	table, own, epoch := &m.tables[from], &m.calls[m.findCall(f.streamID)], m.frames[from].epoch
	if m.tableEpochs[from] != epoch {
		m.tableEpochs[from] = epoch
		table.forgetEntries()
	}
	isValid = table.decodeBlock(block)
	switch {
	case from == client && !own.opening.exists():
		own.opening, own.identity = m.markFrame(from, f), m.findIdentity(table.fields, isWhole && isValid)
		if own.payloads[from].epoch = epoch; own.identity.used == (dissect.Extent{}) {
			own.identity.used.Start = f.Start
		}
		if own.identity.used.End = f.End; m.hasStreams {
			own.timeout = readTimeout(table.fields)
		}
		if m.openedCount++; m.firstID == 0 {
			m.firstID = own.id
		}
	case from == client || own.trailers.exists():
	case f.flags&endStream == 0:
		own.response, own.payloads[from].epoch = m.markFrame(from, f), epoch
		own.status, own.lastProgress = readResponseHeader(table.fields), own.response.time
	case !own.status.isOfHTTP:
		own.trailers, own.status = m.markFrame(from, f), readStatus(table.fields)
		m.addStatusSample(own)
	default:
		own.trailers = m.markFrame(from, f)
	}
	if !isWhole || !isValid {
		table.forgetEntries()
	}
	return isValid || !isWhole
}

func (m *machine) consumeReset(from side, f frame) {
	own := &m.calls[m.findCall(f.streamID)]
	if own.resets[from].exists() {
		return
	}
	if own.resets[from] = m.markFrame(from, f); from == server {
		own.resetCode, _ = m.peekInteger(from, f)
	}
}

// resetCancel is the error code with which either side gives up a call, as at its deadline.
const resetCancel = 8

// findCancellation returns the frame with which a side has given up own before its trailers, or nil.
func (m *machine) findCancellation(own *call) *mark {
	switch reset := &own.resets[client]; {
	case reset.exists() && (!own.trailers.exists() || m.frames[client].stream.GetAcknowledged(reset.Start, m.frames[server].stream) <= own.trailers.Start):
		return reset
	case own.resets[server].exists() && own.resetCode == resetCancel && !own.trailers.exists():
		return &own.resets[server]
	}
	return nil
}

// findAbort returns the frame with which the server has refused or broken off own, or nil.
func (m *machine) findAbort(own *call) *mark {
	switch {
	case own.trailers.exists() || m.findCancellation(own) != nil:
		return nil
	case own.resets[server].exists():
		return &own.resets[server]
	case m.goAway.exists() && own.id > m.lastID:
		return &m.goAway
	}
	return nil
}

// isEnded reports whether a frame has ended own.
func (m *machine) isEnded(own *call) bool {
	return own.trailers.exists() || own.resets[client].exists() || m.findAbort(own) != nil || own.resets[server].exists()
}

// isOpeningMissed reports whether the opening of own lies in a hole, and not before the input.
func (m *machine) isOpeningMissed(own *call) bool {
	return !own.opening.exists() && (m.session.IsOpened() || m.firstID != 0 && m.firstID < own.id)
}

func (m *machine) isCurrent(k *mark) bool { return k.exists() && m.session.Span.Contains(k.time) }
