package decode

import (
	"bytes"
	"slices"
	"strings"

	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// inspectedHeader is what the start of a payload says if it is read as a header of the binary codec.
type inspectedHeader struct {
	hasMagic                bool // false if the protocol has none
	isValid                 bool // the header is whole, with the magic, a possible length and a described type
	message                 *protocol.Message
	size                    int // of the message
	sourceID, destinationID uint64
	from, to                deployment.ComponentIndex
}

func (h *inspectedHeader) countKnownComponents() (count int) {
	for _, component := range [...]deployment.ComponentIndex{h.from, h.to} {
		if component != deployment.UnknownComponent {
			count++
		}
	}
	return count
}

// inspectHeader reads payload with the layout of described, in the given byte order.
func (d *Decoder) inspectHeader(described *protocol.Protocol, payload []byte, isLittleEndian bool) inspectedHeader {
	header := inspectedHeader{size: len(payload), from: deployment.UnknownComponent, to: deployment.UnknownComponent}
	if len(payload) < described.HeaderSize {
		return header
	}
	if magic := described.Magic; magic != nil {
		header.hasMagic = bytes.HasPrefix(payload[magic.Offset:], magic.Bytes)
		if !header.hasMagic {
			return header
		}
	}
	readField := func(field protocol.HeaderField) uint64 {
		return readInteger(payload[field.Offset:][:field.Size], isLittleEndian)
	}
	layout := described.Header
	if layout.Length.Size > 0 {
		header.size = int(min(readField(layout.Length), 2*MaxMessageSize)) + layout.Length.Adjust
	}
	header.sourceID, header.destinationID = readField(layout.Source), readField(layout.Destination)
	header.from, _ = d.site.FindComponentByID(header.sourceID)
	header.to, _ = d.site.FindComponentByID(header.destinationID)
	typeID := readField(layout.Type)
	if index := slices.IndexFunc(described.Messages, func(message protocol.Message) bool { return *message.ID == typeID }); index >= 0 {
		header.message = &described.Messages[index]
		header.isValid = header.size >= described.HeaderSize && header.size <= MaxMessageSize
	}
	return header
}

// ExchangeKey holds the header values that a binary call shares with its reply.
type ExchangeKey struct{ callerID, calleeID, callID uint64 }

// ReadExchangeKey returns the key and the kind of the first message of payload, or wire.UnknownKind unless that is a binary
// call or reply with a call id.
func (d *Decoder) ReadExchangeKey(described *protocol.Protocol, payload []byte) (ExchangeKey, wire.Kind) {
	if described.Codec != protocol.Binary || described.Header.CallID.Size == 0 {
		return ExchangeKey{}, wire.UnknownKind
	}
	if header, field := d.inspectHeader(described, payload, described.ByteOrder == protocol.LittleEndian), described.Header.CallID; header.isValid {
		callID := readInteger(payload[field.Offset:][:field.Size], false)
		switch kind := header.message.Kind; kind {
		case wire.KindCall:
			return ExchangeKey{header.sourceID, header.destinationID, callID}, kind
		case wire.KindReply:
			return ExchangeKey{header.destinationID, header.sourceID, callID}, kind
		}
	}
	return ExchangeKey{}, wire.UnknownKind
}

// recognizePayload reports whether payload starts with a message of described, judging by its content alone. Unless
// it is on one of the protocol's ports, more must match.
func (d *Decoder) recognizePayload(described *protocol.Protocol, payload []byte, isOnPort bool) bool {
	switch described.Codec {
	case protocol.HTTP1:
		message := matchRequestLine(described, payload)
		return message != nil && (isOnPort || hasLiteralSegment(message.Path))
	case protocol.RaSTA:
		pdu, valid := parseRaSTAHeader(payload)
		return valid && (pdu.isData() || pdu.kind == heartbeatPDU) && int(readInteger(payload[:2], true)) == len(payload)
	}
	header := d.inspectHeader(described, payload, described.ByteOrder == protocol.LittleEndian)
	if header.hasMagic && isOnPort {
		return header.isValid && header.countKnownComponents() > 0
	}
	return header.isValid && header.countKnownComponents() == 2 && header.from != header.to &&
		(header.hasMagic || isOnPort || header.size == len(payload))
}

// matchRequestLine returns the call of described whose request line starts payload, or nil.
func matchRequestLine(described *protocol.Protocol, payload []byte) *protocol.Message {
	line, _, _ := bytes.Cut(payload, []byte("\r\n"))
	method, rest, _ := bytes.Cut(line, []byte(" "))
	target, version, _ := bytes.Cut(rest, []byte(" "))
	if !bytes.HasPrefix(version, []byte("HTTP/1.")) {
		return nil
	}
	message, _ := described.MatchRequest(string(method), string(target))
	return message
}

// hasLiteralSegment reports whether a path pattern is specific enough to distinguish its requests from another service's.
func hasLiteralSegment(pattern string) bool {
	return slices.ContainsFunc(strings.Split(pattern, "/"), func(segment string) bool { return segment != "" && segment[0] != '{' })
}

// isCutHarmless reports whether the cutLength bytes that follow payload are opaque bytes of its last message.
func (d *Decoder) isCutHarmless(described *protocol.Protocol, payload []byte, cutLength int) bool {
	for described.Codec == protocol.Binary && len(payload) > 0 {
		header := d.inspectHeader(described, payload, described.ByteOrder == protocol.LittleEndian)
		if !header.isValid {
			return false
		}
		if described.Transport == wire.UDP && described.Header.Length.Size == 0 {
			header.size += cutLength
		}
		if header.size > len(payload) {
			return header.size >= len(payload)+cutLength &&
				!slices.ContainsFunc(header.message.Fields, func(field protocol.Field) bool {
					return *field.Offset+field.Size > len(payload)
				})
		}
		payload = payload[header.size:]
	}
	return false
}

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
		size := headerSize + int(readInteger(payload[:3], false))
		if size >= len(payload) {
			return size == len(payload)
		}
		payload = payload[size:]
	}
	return false
}
