package opaque

import (
	"golang.org/x/crypto/cryptobyte"

	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
)

const (
	// maxFlightRecordCount is the number of encrypted records with which a client ends its handshake: two for a certificate, and Finished.
	maxFlightRecordCount     = 3
	clientHello, serverHello = 1, 2
	// The types of two extensions, and the only cipher suite whose hash is not SHA-256.
	preSharedKey, keyExchangeModes, aes256GCMSHA384 = 41, 45, 0x1302
)

// encryptedHandshake is a handshake of TLS 1.3, whose last records look like the application's.
type encryptedHandshake struct {
	dissect.Extent // of the client's records; both are dissect.MinPosition if there is none
	// acknowledged is the end of the server's bytes that the client's Finished acknowledges, and serverEnd that of the records that the
	// server has sent before it received Finished. hasTicket says that one of those follows its own Finished.
	acknowledged, serverEnd int
	hasTicket               bool
	lacksHello              bool // the stream starts within it
	isResumption            bool
	// refusesTickets says that the ClientHello lacks keyExchangeModes. Only OpenSSL sends tickets to such a client, and it sends two
	// (RFC 8446, section 4.2.9).
	refusesTickets bool
	cipherSuite    uint16 // 0 if unknown
}

// readHandshake sets m.handshake, the paddings that its Finished messages show, and m.tickets.
func (m *machine) readHandshake() {
	m.handshake = encryptedHandshake{Extent: dissect.Extent{Start: dissect.MinPosition, End: dissect.MinPosition}}
	m.tickets = tickets{Extent: dissect.Extent{Start: dissect.MaxPosition, End: dissect.MaxPosition}}
	m.requestPadding, m.responsePadding = unknownPadding, unknownPadding
	m.paddedAlertStarts = [2]int{dissect.MaxPosition, dissect.MaxPosition}
	offer, end, isFound := dissect.MinPosition, dissect.MinPosition, false
	for i := 0; i < len(m.sent) && !isFound; i++ {
		if start := m.sent[i].Start; start >= end {
			var last int
			end, last, offer = skipClearRecords(m.requests, start, offer)
			isFound = end > start && m.readFlights(dissect.Extent{Start: start, End: end}, last, offer)
			if contentType, _ := readRecord(m.requests, last); contentType == handshake && last != offer { // TLS 1.2, which marks its alerts
				m.requestPadding, m.responsePadding = 0, 0
			}
		}
	}
	// The alerts of either side can show those of the other.
	for _, direction := range [...]flow.Direction{m.ToClient, m.ToServer, m.ToClient} {
		if direction == m.ToClient && m.responsePadding == unknownPadding || direction == m.ToServer && m.requestPadding == unknownPadding {
			m.paddedAlertStarts[direction] = m.findPaddedAlerts(direction)
		}
	}
	if isFound {
		m.tickets = m.findTickets()
	}
}

// skipClearRecords returns the end of the client's records from start on whose type shows a handshake, and the position of the last one.
// It also skips the opening units before them. latestOffer is that of the last ClientHello among them, or offer.
// A HelloRetryRequest elicits a second one.
func skipClearRecords(stream *dissect.Stream, start, offer int) (end, last, latestOffer int) {
	start = skipOpeningUnits(stream, start)
	for end, last = start, dissect.MinPosition; ; {
		contentType, size := readRecord(stream, end)
		if contentType != handshake && contentType != changeCipherSpec {
			return end, last, offer
		}
		if isClientHello(stream, end) && (end == start || readHello(stream, end, clientHello).isValid) {
			offer = end
		}
		last, end = end, end+size
	}
}

// readFlights sets m.handshake and returns true if the encrypted flight of TLS 1.3 follows the client's records in clear, the last of which
// is at last. In TLS 1.2 that is Finished. offer is the position of the ClientHello, or dissect.MinPosition.
func (m *machine) readFlights(clear dissect.Extent, last, offer int) bool {
	offered := readHello(m.requests, offer, clientHello)
	if contentType, _ := readRecord(m.requests, last); contentType != changeCipherSpec && (last != offer || !offered.isValid) {
		return false
	}
	h, hello := encryptedHandshake{Extent: clear, lacksHello: offer == dissect.MinPosition}, dissect.MinPosition
	if !h.lacksHello {
		hello = m.getReceived(m.requests, offer)
		if contentType, size := readRecord(m.responses, hello); contentType == changeCipherSpec { // after a HelloRetryRequest
			hello += size
		}
	}
	selected := readHello(m.responses, hello, serverHello)
	h.cipherSuite, h.isResumption = selected.cipherSuite, selected.hasPreSharedKey
	h.refusesTickets = offered.isValid && !offered.hasKeyExchangeModes
	if h.End, m.requestPadding = m.skipClientFlight(&h, hello); h.End == clear.End {
		return false
	}
	h.acknowledged = m.getReceived(m.requests, min(h.End, m.requests.GetEnd())-1)
	m.responsePadding = m.skipServerFlight(&h, hello)
	m.handshake = h
	return true
}

// skipClientFlight returns the end of the client's encrypted handshake records from h.End on, and their padding. If none has the size of a
// Finished, the first one holds the whole flight, unless it is early data, which does not await the server's hello.
func (m *machine) skipClientFlight(h *encryptedHandshake, hello int) (end, padding int) {
	end = h.End
	for range maxFlightRecordCount {
		contentType, size := readRecord(m.requests, end)
		if contentType != applicationData {
			break
		}
		end += size
		if padding, isFinished := h.matchFinished(size); isFinished {
			return end, padding
		}
	}
	if _, size := readRecord(m.requests, h.End); end > h.End && size > encryptedAlertSize+jdkPadding && m.getReceived(m.requests, h.End) > hello {
		return h.End + size, unknownPadding
	}
	return h.End, unknownPadding
}

// skipServerFlight sets h.serverEnd and h.hasTicket from the server's records at hello, and returns their padding.
func (m *machine) skipServerFlight(h *encryptedHandshake, hello int) (padding int) {
	end, followsFinished, followsEncrypted := hello, false, false
	padding = unknownPadding
	for contentType, size := readRecord(m.responses, end); contentType != noRecord; contentType, size = readRecord(m.responses, end) {
		if end >= h.acknowledged && (end == hello || m.getReceived(m.responses, end) >= h.End) {
			break
		}
		own, isFinished := h.matchFinished(size)
		isFinished = isFinished && followsEncrypted // the first encrypted record has EncryptedExtensions
		if h.hasTicket = followsFinished && !isFinished; !h.hasTicket {
			padding = unknownPadding
		}
		if isFinished {
			padding = own
		}
		end, followsFinished, followsEncrypted = end+size, isFinished, contentType == applicationData
	}
	h.serverEnd = max(h.acknowledged, end)
	return padding
}

// matchFinished reports whether a record of size can hold only a Finished, and returns the padding that it then has.
func (h *encryptedHandshake) matchFinished(size int) (padding int, isFinished bool) {
	const sha256Size, sha384Size = minRecordOverhead + 4 + 32, minRecordOverhead + 4 + 48
	switch {
	case h.cipherSuite == 0:
		return unknownPadding, size == sha256Size || size == sha384Size || size == sha384Size+jdkPadding
	case h.cipherSuite == aes256GCMSHA384:
		padding = size - sha384Size
	default:
		padding = size - sha256Size
	}
	return padding, padding == 0 || padding == jdkPadding
}

// isClientHello reports whether a handshake starts at position.
func isClientHello(stream *dissect.Stream, position int) bool {
	contentType, _ := readRecord(stream, position)
	data := stream.Peek(position, recordHeaderSize+1)
	return contentType == handshake && len(data) > recordHeaderSize && data[recordHeaderSize] == clientHello
}

// helloMessage is a ClientHello or a ServerHello (RFC 8446, sections 4.1.2 and 4.1.3).
type helloMessage struct {
	isValid                              bool
	cipherSuite                          uint16 // of a ServerHello
	hasPreSharedKey, hasKeyExchangeModes bool
}

// readHello returns the message at position, which is not valid if its record is incomplete or its type is not helloType.
func readHello(stream *dissect.Stream, position int, helloType uint8) (hello helloMessage) {
	const lengthVersionAndRandomSize, compressionSize = 3 + 2 + 32, 1
	contentType, size := readRecord(stream, position)
	record := cryptobyte.String(stream.Peek(position, size))
	var messageType uint8
	var skipped, extensions cryptobyte.String
	if contentType != handshake || !record.Skip(recordHeaderSize) || !record.ReadUint8(&messageType) || messageType != helloType ||
		!record.Skip(lengthVersionAndRandomSize) || !record.ReadUint8LengthPrefixed(&skipped) {
		return helloMessage{}
	}
	if helloType == clientHello {
		hello.isValid = record.ReadUint16LengthPrefixed(&skipped) && record.ReadUint8LengthPrefixed(&skipped)
	} else {
		hello.isValid = record.ReadUint16(&hello.cipherSuite) && record.Skip(compressionSize)
	}
	if !hello.isValid || !record.ReadUint16LengthPrefixed(&extensions) || extensions.Empty() {
		return helloMessage{}
	}
	for extension := uint16(0); extensions.ReadUint16(&extension) && extensions.ReadUint16LengthPrefixed(&skipped); {
		hello.hasPreSharedKey = hello.hasPreSharedKey || extension == preSharedKey
		hello.hasKeyExchangeModes = hello.hasKeyExchangeModes || extension == keyExchangeModes
	}
	hello.isValid = extensions.Empty()
	return hello
}
