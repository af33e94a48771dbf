package tapcheck

import (
	"bytes"

	"kilntrace/internal/engine/dissect"
)

// identifyOtherEncoding returns the name of a well-known encoding that no codec reads and that starts payload, or "".
func identifyOtherEncoding(payload []byte) string {
	const (
		handshakeRecord = 22
		dataRecord      = 23
		tlsMajorVersion = 3
	)
	switch {
	case bytes.HasPrefix(payload, []byte("PRI * HTTP/2.0")) || isHTTP2Frames(payload):
		return "HTTP/2"
	case len(payload) > 5 && (payload[0] == handshakeRecord || payload[0] == dataRecord) &&
		payload[1] == tlsMajorVersion && payload[2] <= 4:
		return "TLS"
	}
	return ""
}

// isHTTP2Frames reports whether payload consists of whole HTTP/2 frames of the defined types.
func isHTTP2Frames(payload []byte) bool {
	const headerSize, maxFrameType = 9, 9
	for len(payload) >= headerSize && payload[3] <= maxFrameType {
		size := headerSize + int(dissect.ReadInteger(payload[:3], false))
		if size >= len(payload) {
			return size == len(payload)
		}
		payload = payload[size:]
	}
	return false
}
