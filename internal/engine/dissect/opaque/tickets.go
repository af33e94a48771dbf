package opaque

import (
	"slices"

	"kilntrace/internal/engine/dissect"
)

// A server of TLS 1.3 sends session tickets that nothing marks, and the first request can arrive before it does. They precede its first
// response. Go puts its ticket in its handshake, and the JDK sends one after the client's Finished. OpenSSL then sends two by default, or
// at most one if it has resumed a session.

const (
	// minTicketSize is that of a record whose NewSessionTicket has no nonce, and an identity of 16 bytes.
	minTicketSize, maxTicketSize = minRecordOverhead + 17 + 16, 1 << 12
	// maxTicketBurstCount bounds the bursts before a reply that a replay examines for tickets.
	maxTicketBurstCount = 8
	// ticketBlockSize is that of the cipher with which OpenSSL encrypts a ticket.
	ticketBlockSize = 16
)

// tickets is what the server of TLS 1.3 sends after the handshake and before its first response.
type tickets struct {
	dissect.Extent // empty if there are none
	// mayFollow says that none were found, so that the first record can be a sole ticket or a response.
	mayFollow bool
	// unconfirmedTime is 0, or that of a sole record whose reading the next bytes of either side can still change.
	unconfirmedTime int64
}

// findTickets returns the tickets that follow m.handshake.
func (m *machine) findTickets() tickets {
	h := &m.handshake
	found := tickets{Extent: dissect.Extent{Start: h.acknowledged, End: h.serverEnd}}
	contentType, size := readRecord(m.responses, h.serverEnd)
	first := dissect.Extent{Start: h.serverEnd, End: h.serverEnd + size}
	if h.hasTicket || contentType != applicationData || size < minTicketSize || size >= maxTicketSize {
		return found
	}
	followsRequest := m.responses.GetAcknowledged(first.Start, m.requests) > h.End
	if end := m.skipEqualTickets(first); end > first.End || !followsRequest {
		// A client that closes at once has its response.
		if !followsRequest || hasOpenSSLTicketSize(size) || !m.isAnsweredByClose(dissect.Extent{Start: first.Start, End: end}) {
			found.End = end
		}
		return found
	} else if h.refusesTickets {
		return found
	}
	isExpected := m.responsePadding == jdkPadding || h.isResumption && (m.responsePadding == unknownPadding || hasOpenSSLTicketSize(size))
	isAnswered := m.isAnsweredByCall(first.End) || m.isAnsweredByClose(first)
	if !isAnswered && m.responses.GetEnd() == first.End {
		found.unconfirmedTime = m.responses.GetSegment(first.Start).Time
	}
	if m.precedesResponse(first) || isExpected && !isAnswered {
		found.End = first.End
	} else {
		found.mayFollow = !isExpected
	}
	return found
}

// hasOpenSSLTicketSize reports whether a record of size can hold whole cipher blocks in a NewSessionTicket with a nonce of 8 bytes, with or
// without the extension early_data (RFC 8446, section 4.6.1).
func hasOpenSSLTicketSize(size int) bool {
	const overhead, earlyDataSize = minRecordOverhead + 25, 8
	return size > overhead && ((size-overhead)%ticketBlockSize == 0 || (size-overhead)%ticketBlockSize == earlyDataSize)
}

// skipEqualTickets returns the end of the server's records from first on that have its size. Those of OpenSSL can differ by a block, since
// they hold a random integer in DER. Two responses of one size have a request between them, which was sent after the former had arrived.
func (m *machine) skipEqualTickets(first dissect.Extent) (end int) {
	size, received := first.End-first.Start, m.responses.GetAcknowledged(first.Start, m.requests)
	for end = first.End; ; {
		contentType, nextSize := readRecord(m.responses, end)
		if difference := max(nextSize-size, size-nextSize); contentType != applicationData || difference != 0 && (difference != ticketBlockSize || !hasOpenSSLTicketSize(size)) {
			return end
		}
		isNextTurn := m.responses.GetAcknowledged(end, m.requests) > received && received > m.handshake.End &&
			m.requests.FindHole(received) > received && m.requests.GetAcknowledged(received, m.responses) >= first.End
		if isNextTurn {
			return end
		}
		end += nextSize
	}
}

// precedesResponse reports whether the server sends more than record in answer to the client's only call. Otherwise record would be the
// start of a slow response, from a server without tickets, which is rarer.
func (m *machine) precedesResponse(record dissect.Extent) bool {
	rest := dissect.Extent{Start: record.End, End: m.responses.GetEnd()}
	if rest.Start >= rest.End || m.isAlert(m.responses, rest) ||
		m.responses.GetSegment(rest.Start).Time > m.responses.GetSegment(record.Start).Time+m.session.MaxReplyDelay {
		return false
	}
	received, index := m.responses.GetAcknowledged(rest.Start, m.requests), slices.IndexFunc(m.sent, func(b burst) bool { return b.End > m.handshake.End })
	if index < 0 {
		return false
	}
	later := dissect.Extent{Start: m.sent[index].End, End: min(received, m.requests.GetEnd())}
	return received <= later.Start+1 || m.isAlert(m.requests, later) // a FIN takes one position
}

// isAnsweredByCall reports whether the client's first burst after the server's bytes up to end is a call that acknowledges no others. One
// within dissect.MaxWriteGap of the client's previous burst can be the rest of that request.
func (m *machine) isAnsweredByCall(end int) bool {
	index := slices.IndexFunc(m.sent, func(b burst) bool { return b.received >= end })
	if index < 1 {
		return false
	}
	call := m.sent[index]
	return call.received == end && !m.sent[index-1].isContinuedAt(call.time) && m.measureContent(m.requests, call.Extent) > maxBareCommandSize &&
		!m.isAlert(m.requests, call.Extent)
}

// isAnsweredByClose reports whether the client closes at once after the server's record, and before the server does.
func (m *machine) isAnsweredByClose(record dissect.Extent) bool {
	closing := m.findClose(m.ToServer)
	return closing != nil && getAcknowledged(closing, m.responses) == record.End &&
		closing.Time <= m.responses.GetSegment(min(record.End, m.responses.GetEnd())-1).Time+dissect.MaxWriteGap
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
		if next.received >= reply.End && m.isAlert(m.requests, next.Extent) {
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
