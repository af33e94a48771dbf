package grpc

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// maxHealthResponseSize is that of a grpc.health.v1.HealthCheckResponse with its prefix.
const maxHealthResponseSize = prefixSize + 2

// IsControlPayload implements dissect.ControlRecognizer. As for HTTP/1.1, a call that names its method counts if that is described. A
// connection names each method only once, so other DATA counts unless it can be the request or the response of a health check.
func (c *Codec) IsControlPayload(payload []byte) bool {
	var table headerTable
	var undescribedID, openedID uint32
	for payload = bytes.TrimPrefix(payload, clientPreface); len(payload) > 0; {
		f, content, rest, found := cutFrame(payload)
		if !found || f.kind == dataFrame && f.streamID != undescribedID && !c.mayBeHealthMessage(content, f.flags&endStream != 0 || f.streamID == openedID) {
			return false
		}
		if f.kind == headersFrame {
			if !table.decodeBlock(content) {
				return false
			}
			if slices.ContainsFunc(table.fields, func(field headerField) bool { return field.name == methodName }) {
				openedID = f.streamID
			}
			if path := slices.IndexFunc(table.fields, func(field headerField) bool { return field.name == pathName }); path >= 0 {
				if undescribedID = f.streamID; c.methodsByPath[table.fields[path].value.decodeText()] != nil {
					return false
				}
			}
		}
		payload = rest
	}
	return true
}

// mayBeHealthMessage reports whether content, that of a DATA frame, can be a HealthCheckResponse, or a HealthCheckRequest for the whole
// server or for a described service. isRequest says that a client has sent it.
func (c *Codec) mayBeHealthMessage(content []byte, isRequest bool) bool {
	const serviceTag = 1<<3 | 2 // of field 1 with a length
	if len(content) <= prefixSize || !isRequest && len(content) <= maxHealthResponseSize {
		return true
	}
	return slices.ContainsFunc(c.methods, func(described method) bool {
		request := append(binary.AppendUvarint([]byte{serviceTag}, uint64(len(described.service))), described.service...)
		return bytes.Equal(content[prefixSize:], request)
	})
}
