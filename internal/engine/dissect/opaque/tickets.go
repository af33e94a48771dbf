package opaque

import (
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"kilntrace/internal/engine/dissect"
)

// A server of TLS 1.3 sends session tickets that nothing marks, and the first request can arrive before it does. Go puts its ticket in
// its handshake. OpenSSL sends two of one size after the client's Finished, or one if it has resumed a session.

const maxTicketSize = 1 << 12

// tickets is what the server of TLS 1.3 sends after the handshake and before its first response.
type tickets struct {
	dissect.Extent // empty if there are none
	// mayFollow says that none were found, so that the first record can be a sole ticket or a response.
	mayFollow bool
	// unconfirmedTime is 0, or that of a sole ticket of a resumed session that the client's next call can still show to be a response.
	unconfirmedTime int64
}

// findTickets returns the tickets of a handshake whose hellos are at offer and hello, or before the input, and that the client ends at
// handshakeEnd.
func (m *machine) findTickets(offer, hello, handshakeEnd int) tickets {
	start := m.requests.GetAcknowledged(min(handshakeEnd, m.requests.GetEnd())-1, m.responses)
	end, hasTicket := m.skipServerHandshake(hello, start)
	found := tickets{Extent: dissect.Extent{Start: start, End: end}}
	contentType, size := readRecord(m.responses, end)
	if hasTicket || contentType != applicationData || size >= maxTicketSize || size == encryptedAlertSize {
		return found
	}
	received, next := m.responses.GetAcknowledged(end, m.requests), end+size
	// Two responses of one size have a request between them, which was sent after the first had arrived.
	isNextTurn := received > handshakeEnd && m.requests.FindHole(received) > received && m.requests.GetAcknowledged(received, m.responses) >= next
	for _, nextSize := readRecord(m.responses, next); nextSize == size && !isNextTurn && next < end+2*size; _, nextSize = readRecord(m.responses, next) {
		next += size
	}
	switch {
	case next > end+size || received <= handshakeEnd:
		found.End = next
	case !isResumption(m.responses, hello):
		found.mayFollow = !refusesTickets(m.requests, offer)
	case !m.isAnsweredByCall(next): // a server with a ticket callback can omit the ticket
		if found.End = next; m.responses.GetEnd() == next {
			found.unconfirmedTime = m.responses.GetSegment(end).Time
		}
	}
	return found
}

// isAnsweredByCall reports whether the client's first burst after the server's bytes up to end is a call that acknowledges no others. One
// within dissect.MaxWriteGap of the client's previous burst can be the rest of that request.
func (m *machine) isAnsweredByCall(end int) bool {
	index := slices.IndexFunc(m.sent, func(b burst) bool { return b.received >= end })
	if index < 1 {
		return false
	}
	call := m.sent[index]
	return call.received == end && call.time > m.sent[index-1].lastTime+dissect.MaxWriteGap && measureContent(m.requests, call.Extent) > maxBareCommandSize &&
		!isAlert(m.requests, call.Extent)
}

// skipServerHandshake returns the end of the server's records from hello on that it has sent before it received the client's Finished,
// which acknowledges those up to start. hasTicket says that one of them follows the server's Finished.
func (m *machine) skipServerHandshake(hello, start int) (end int, hasTicket bool) {
	end, previousSize := hello, 0
	for contentType, size := readRecord(m.responses, end); contentType != noRecord; contentType, size = readRecord(m.responses, end) {
		if end >= start && (end == hello || m.responses.GetAcknowledged(end, m.requests) != m.responses.GetAcknowledged(start-1, m.requests)) {
			break
		}
		hasTicket = isFinishedSize(previousSize) && !isFinishedSize(size)
		end, previousSize = end+size, size
	}
	return max(start, end), hasTicket
}

// isResumption reports whether the record at position is a ServerHello with the extension pre_shared_key.
func isResumption(stream *dissect.Stream, position int) bool {
	const preSharedKey = 41
	extensions, _ := listExtensions(stream, position, serverHello)
	return slices.Contains(extensions, preSharedKey)
}

// refusesTickets reports whether the record at position is a ClientHello without the extension psk_key_exchange_modes. Only OpenSSL sends
// tickets to such a client, and it sends two (RFC 8446, section 4.2.9).
func refusesTickets(stream *dissect.Stream, position int) bool {
	const keyExchangeModes = 45
	extensions, isValid := listExtensions(stream, position, clientHello)
	return isValid && !slices.Contains(extensions, keyExchangeModes)
}

// listExtensions returns the types of the extensions of the hello at position (RFC 8446, sections 4.1.2 and 4.1.3). isValid is false if
// the record is incomplete, or no message of helloType.
func listExtensions(stream *dissect.Stream, position int, helloType uint8) (types []uint16, isValid bool) {
	const lengthVersionAndRandomSize, cipherAndCompressionSize = 3 + 2 + 32, 3
	contentType, size := readRecord(stream, position)
	record := cryptobyte.String(stream.Peek(position, size))
	var messageType uint8
	var skipped, extensions cryptobyte.String
	if contentType != handshake || !record.Skip(recordHeaderSize) || !record.ReadUint8(&messageType) || messageType != helloType ||
		!record.Skip(lengthVersionAndRandomSize) || !record.ReadUint8LengthPrefixed(&skipped) {
		return nil, false
	}
	if helloType == clientHello {
		isValid = record.ReadUint16LengthPrefixed(&skipped) && record.ReadUint8LengthPrefixed(&skipped)
	} else {
		isValid = record.Skip(cipherAndCompressionSize)
	}
	if !isValid || !record.ReadUint16LengthPrefixed(&extensions) {
		return nil, false
	}
	for extension := uint16(0); extensions.ReadUint16(&extension) && extensions.ReadUint16LengthPrefixed(&skipped); {
		types = append(types, extension)
	}
	return types, len(types) > 0 && extensions.Empty()
}

// mayBeTicket reports whether reply is the server's first record after a handshake without other tickets, and the client neither closes at
// once nor sends its next call within dissect.MaxFragmentDelay.
func (m *machine) mayBeTicket(reply burst) bool {
	if !m.tickets.mayFollow || reply.Start != m.tickets.End {
		return false
	} else if _, size := readRecord(m.responses, reply.Start); reply.End != reply.Start+size {
		return false
	}
	for _, next := range m.sent {
		if next.received >= reply.End && isAlert(m.requests, next.Extent) {
			return next.time > reply.lastTime+dissect.MaxWriteGap
		} else if next.received >= reply.End {
			return next.time > reply.lastTime+dissect.MaxFragmentDelay
		}
	}
	closing := m.session.GetSender(m.ToServer).Close
	return closing == nil || closing.First > reply.lastTime+dissect.MaxWriteGap
}

// getTicketDeadline returns until when the client can show that a possible ticket of the session's Span is a reply, or 0.
func (m *machine) getTicketDeadline() int64 {
	if sent := m.tickets.unconfirmedTime; m.session.Span.Contains(sent) && len(m.session.ListClosings()) == 0 {
		return sent + m.session.MaxReplyDelay
	}
	for i := 0; m.tickets.mayFollow && i < len(m.exchanges); i++ {
		if reply := m.exchanges[i].reply; m.session.Span.Contains(reply.time) && m.mayBeTicket(reply) {
			return reply.lastTime + dissect.MaxFragmentDelay
		}
	}
	return 0
}
