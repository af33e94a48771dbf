package opaque

import (
	"encoding/binary"

	"kilntrace/internal/engine/dissect"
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
	// TLS 1.3 labels all encrypted records as applicationData, but these have fixed sizes.
	encryptedAlertSize = recordHeaderSize + 19
	finishedSHA256Size = recordHeaderSize + 53
	finishedSHA384Size = recordHeaderSize + 69
	// maxFlightRecordCount is the number of encrypted records with which a client ends its handshake: two for a certificate, and Finished.
	maxFlightRecordCount     = 3
	clientHello, serverHello = 1, 2
	// minRecordOverhead is what an encrypted record adds to its content at least: its header, a tag and the content type.
	minRecordOverhead = recordHeaderSize + 17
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

// isAlert reports whether the bytes of extent are one alert, such as the notice of a close.
func isAlert(stream *dissect.Stream, extent dissect.Extent) bool {
	contentType, size := readRecord(stream, extent.Start)
	return size == extent.End-extent.Start && isAlertRecord(contentType, size)
}

func isAlertRecord(contentType byte, size int) bool {
	return contentType == alert || contentType == applicationData && size == encryptedAlertSize
}

func isFinishedSize(size int) bool { return size == finishedSHA256Size || size == finishedSHA384Size }

// measureContent returns how many bytes of the application extent holds at most: without the overhead of a sole record, and without an
// alert after that.
func measureContent(stream *dissect.Stream, extent dissect.Extent) int {
	contentType, size := readRecord(stream, extent.Start)
	if rest := (dissect.Extent{Start: extent.Start + size, End: extent.End}); contentType == applicationData && (rest.Start == rest.End || isAlert(stream, rest)) {
		return size - minRecordOverhead
	}
	return extent.End - extent.Start
}

// isClientHello reports whether a handshake starts at position.
func isClientHello(stream *dissect.Stream, position int) bool {
	contentType, _ := readRecord(stream, position)
	data := stream.Peek(position, recordHeaderSize+1)
	return contentType == handshake && len(data) > recordHeaderSize && data[recordHeaderSize] == clientHello
}

// skipClientHandshake returns the end of the client's handshake records from position on. isEncrypted says that they are those
// of TLS 1.3, after which the server may send tickets.
func skipClientHandshake(stream *dissect.Stream, position int) (end int, isEncrypted bool) {
	var previous byte
	contentType, size := readRecord(stream, position)
	for ; contentType == handshake || contentType == changeCipherSpec; contentType, size = readRecord(stream, position) {
		previous, position = contentType, position+size
	}
	if previous != changeCipherSpec {
		return position, false
	}
	end = position
	for count := 0; count < maxFlightRecordCount && contentType == applicationData; count++ {
		if end += size; isFinishedSize(size) {
			return end, true
		}
		contentType, size = readRecord(stream, end)
	}
	return position, false
}
