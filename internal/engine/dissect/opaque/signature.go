package opaque

import (
	"bytes"
	"encoding/binary"

	"kilntrace/internal/engine/dissect"
)

// A few units with which a client opens or ends a session get no response, and have a signature.
const (
	proxyV1Signature, maxProxyV1Size = "PROXY ", 107
	// proxyV2Signature starts a header of proxyV2Size bytes, whose last two are the length of the rest.
	proxyV2Signature, proxyV2Size = "\r\n\r\n\x00\r\nQUIT\n", 16
	// cancelRequestCode follows the length, of lengthSize bytes, of the CancelRequest of PostgreSQL.
	cancelRequestCode, lengthSize = "\x04\xd2\x16\x2e", 4
	// The commands that end a session of PostgreSQL, and of MySQL.
	terminateCommand, quitCommand = "X\x00\x00\x00\x04", "\x01\x00\x00\x00\x01"
)

// skipOpeningUnits returns the end of the PROXY header and the CancelRequest at position, or position if there is neither.
// They start the first or the second range of stream, which must not be empty.
func skipOpeningUnits(stream *dissect.Stream, position int) int {
	if position != stream.Ranges[0].Start && position != stream.Ranges[0].End {
		return position
	}
	switch data := stream.Peek(position, proxyV2Size); {
	case len(data) >= proxyV2Size && bytes.HasPrefix(data, []byte(proxyV2Signature)):
		position += proxyV2Size + int(binary.BigEndian.Uint16(data[proxyV2Size-2:]))
	case bytes.HasPrefix(data, []byte(proxyV1Signature+"TCP")) || bytes.HasPrefix(data, []byte(proxyV1Signature+"UNKNOWN")):
		data = stream.Peek(position, maxProxyV1Size)
		position += bytes.IndexByte(data[:min(len(data), maxProxyV1Size)], '\n') + 1
	}
	if data := stream.Peek(position, lengthSize+len(cancelRequestCode)); len(data) > lengthSize && bytes.HasPrefix(data[lengthSize:], []byte(cancelRequestCode)) {
		if size := int(binary.BigEndian.Uint32(data)); position+size == stream.GetEnd() {
			return position + size
		}
	}
	return position
}

// isSessionEnd reports whether the bytes of extent are terminateCommand or quitCommand.
func isSessionEnd(stream *dissect.Stream, extent dissect.Extent) bool {
	data := stream.Peek(extent.Start, extent.End-extent.Start)
	return string(data) == terminateCommand || string(data) == quitCommand
}
