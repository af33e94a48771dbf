package grpc

import (
	"bytes"
	"slices"
)

// maxHealthResponseSize is that of a DATA frame with a grpc.health.v1.HealthCheckResponse.
const maxHealthResponseSize = frameHeaderSize + prefixSize + 2

// IsControlPayload implements dissect.ControlRecognizer. As for HTTP/1.1, a call counts unless its method is known to be undescribed. Of the
// other frames, only DATA counts that is too long for a health check and follows no such call.
func (c *Codec) IsControlPayload(payload []byte) bool {
	var table headerTable
	var undescribedID uint32
	for payload = bytes.TrimPrefix(payload, clientPreface); len(payload) > 0; {
		f, isValid := parseFrame(payload, 0)
		if !isValid || f.End > len(payload) || f.kind == dataFrame && f.End > maxHealthResponseSize && f.streamID != undescribedID {
			return false
		}
		if f.kind == headersFrame {
			if f.flags&(padded|hasPriority) != 0 || !table.decodeBlock(payload[frameHeaderSize:f.End]) {
				return false
			}
			path := slices.IndexFunc(table.fields, func(field headerField) bool { return field.name == pathName })
			if path >= 0 && c.methodsByPath[table.fields[path].value.decodeText()] == nil {
				undescribedID = f.streamID
			} else if path >= 0 || slices.ContainsFunc(table.fields, func(field headerField) bool { return string(field.value.data) == "POST" }) {
				return false
			}
		}
		payload = payload[f.End:]
	}
	return true
}
