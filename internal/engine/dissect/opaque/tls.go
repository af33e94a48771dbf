package opaque

import (
	"encoding/binary"

	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
)

// The headers of TLS records are not encrypted (RFC 8446, section 5.1). They tell the handshake, the session tickets and the
// alerts from the application's requests and responses.

// The content types of a record.
const (
	noRecord         = 0
	changeCipherSpec = 20
	alert            = 21
	handshake        = 22
	applicationData  = 23
)

const (
	recordHeaderSize = 5
	maxRecordSize    = 1<<14 + 2048
	// minRecordOverhead is what an encrypted record adds to its content at least: its header, a tag and the content type.
	minRecordOverhead = recordHeaderSize + 17
	// TLS 1.3 labels all encrypted records as applicationData, but an alert has a fixed size, apart from its sender's padding.
	encryptedAlertSize = minRecordOverhead + 2
	// jdkPadding is what the JDK appends to each record (RFC 8446, section 5.4). Other libraries append nothing by default.
	jdkPadding, unknownPadding = 16, -1
)

// readRecord returns the content type and the size of the record at position, or noRecord.
func readRecord(stream *dissect.Stream, position int) (contentType byte, size int) {
	header := stream.Peek(position, recordHeaderSize)
	if len(header) < recordHeaderSize || header[0] < changeCipherSpec || header[0] > applicationData || header[1] != 3 || header[2] < 1 || header[2] > 3 {
		return noRecord, 0
	}
	if size = recordHeaderSize + int(binary.BigEndian.Uint16(header[3:])); size > maxRecordSize {
		return noRecord, 0
	}
	return header[0], size
}

// getPadding returns the padding of the record of stream at position, or 0 if that is unknown.
func (m *machine) getPadding(stream *dissect.Stream, position int) int {
	padding, paddedStart := m.requestPadding, m.paddedAlertStarts[m.ToServer]
	if stream == m.responses {
		padding, paddedStart = m.responsePadding, m.paddedAlertStarts[m.ToClient]
	}
	if position >= paddedStart {
		return jdkPadding
	}
	return max(padding, 0)
}

// isAlert reports whether the bytes of extent are only alerts, such as the notice of a close. The JDK sends user_canceled before that.
func (m *machine) isAlert(stream *dissect.Stream, extent dissect.Extent) bool {
	position := extent.Start
	for position < extent.End {
		contentType, size := readRecord(stream, position)
		if contentType != alert && (contentType != applicationData || size != encryptedAlertSize+m.getPadding(stream, position)) {
			return false
		}
		position += size
	}
	return extent.Start < position && position == extent.End
}

// measureContent returns how many bytes of the application extent holds at most: without the overhead of a sole record, and without the
// alerts after that.
func (m *machine) measureContent(stream *dissect.Stream, extent dissect.Extent) int {
	contentType, size := readRecord(stream, extent.Start)
	if rest := (dissect.Extent{Start: extent.Start + size, End: extent.End}); contentType == applicationData && (rest.Start == rest.End || m.isAlert(stream, rest)) {
		return size - minRecordOverhead - m.getPadding(stream, extent.Start)
	}
	return extent.End - extent.Start
}

// findPaddedAlerts returns the start of the padded alerts that end direction, whose padding no Finished has shown, or dissect.MaxPosition.
// They differ from messages of their size in that their sender closes, and that they are two or, after a handshake of TLS 1.3, get no
// response. It adds to m.closeDemand.
func (m *machine) findPaddedAlerts(direction flow.Direction) int {
	const paddedAlertSize = encryptedAlertSize + jdkPadding
	stream, reverse := &m.session.Streams[direction], &m.session.Streams[direction.Reverse()]
	hasAlertSize := func(position int) bool {
		contentType, size := readRecord(stream, position)
		return contentType == applicationData && size == paddedAlertSize
	}
	last := stream.GetEnd() - paddedAlertSize
	if !hasAlertSize(last) {
		return dissect.MaxPosition
	}
	start := last
	if previous := last - paddedAlertSize; hasAlertSize(previous) && !hasAlertSize(previous-paddedAlertSize) &&
		!hasConsecutiveNonces(stream, previous, last) {
		if between := (dissect.Extent{Start: m.getReceived(stream, previous), End: m.getReceived(stream, last)}); between.Start == between.End || m.isAlert(reverse, between) {
			start = previous
		}
	}
	if direction == m.ToClient && m.findNotice(m.ToServer) != nil && m.getReceived(stream, start) >= reverse.GetEnd() {
		if contentType, _ := readRecord(reverse, m.findFinalAlerts(reverse)); contentType == applicationData {
			return start // it follows the notice of a client of TLS 1.3 that awaits nothing
		}
	}
	deadline, closing := stream.GetSegment(last).Time+dissect.MaxFragmentDelay, m.session.GetSender(direction).Close
	if reset := m.session.GetSender(m.ToClient).Reset; closing == nil && direction == m.ToServer && reset != nil &&
		reset.First <= stream.GetSegment(last).Time+dissect.MaxWriteGap {
		closing = reset // after which the client sends no FIN
	}
	if closing == nil || closing.First > deadline {
		if closing == nil && m.session.Span.Contains(stream.GetSegment(start).Time) {
			m.closeDemand.Deadline = max(m.closeDemand.Deadline, deadline)
		}
		return dissect.MaxPosition
	}
	if m.handshake.End == dissect.MinPosition || m.handshake.lacksHello {
		m.closeDemand.History = m.session.MaxPause
	}
	if start < last {
		return start
	} else if m.handshake.End == dissect.MinPosition {
		return dissect.MaxPosition
	}
	response := dissect.Extent{Start: m.getReceived(stream, last), End: closing.Position}
	if closing.Direction == direction {
		response.End = getAcknowledged(closing.Segment, reverse)
	}
	if direction == m.ToServer { // a server answers an alert with its own and its FIN, but a client answers a last reply alike
		if response.End = min(response.End, reverse.GetEnd()); m.isAlert(reverse, response) {
			return start
		}
	}
	if response.Start < response.End {
		return dissect.MaxPosition
	}
	return start
}

// hasConsecutiveNonces reports whether the records at earlier and later start with the explicit counter of AES-GCM in TLS 1.2 (RFC 5288).
func hasConsecutiveNonces(stream *dissect.Stream, earlier, later int) bool {
	const nonceSize = 8
	first, second := stream.Peek(earlier+recordHeaderSize, nonceSize), stream.Peek(later+recordHeaderSize, nonceSize)
	return min(len(first), len(second)) >= nonceSize && binary.BigEndian.Uint64(first)+1 == binary.BigEndian.Uint64(second)
}
