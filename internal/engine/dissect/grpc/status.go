package grpc

import (
	"cmp"

	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// The status codes that the decoder names.
const (
	statusOK               = 0
	statusUnknown          = 2
	statusPermissionDenied = 7
	statusUnimplemented    = 12
	statusInternal         = 13
	statusUnavailable      = 14
	statusUnauthenticated  = 16
)

// httpStatuses holds the code that a client reports for an HTTP status without grpc-status. That of any other is statusUnknown.
var httpStatuses = map[string]int{
	"400": statusInternal, "401": statusUnauthenticated, "403": statusPermissionDenied, "404": statusUnimplemented,
	"429": statusUnavailable, "502": statusUnavailable, "503": statusUnavailable, "504": statusUnavailable,
}

// The values of wire.Event.TypeDoubt for a status that no field names.
const (
	// payloadDoubt holds for a unary response, which a library sends only with OK unless its application misuses it.
	payloadDoubt = 1
	// positionDoubt holds for a code in the field at which the usual libraries put grpc-status.
	positionDoubt = 10
	streamDoubt   = wire.MaxTypeDoubt / 10
	emptyDoubt    = wire.MaxTypeDoubt / 2
)

// status is what a header block of the server says about the outcome of its call.
type status struct {
	code     int
	isKnown  bool
	isOfHTTP bool // code stands for an HTTP status other than 200
	doubt    uint16
	// entry is the headerField.entry at the usual position of grpc-status, or 0.
	entry int
	// isTrailersOnly says that the block is also the header of the response, so that no payload precedes it.
	isTrailersOnly bool
}

func readStatus(fields []headerField) (result status) {
	const positionAfterHeader = 2 // :status and content-type
	position := 0
	if len(fields) > 0 && fields[0].name == httpStatusName {
		result.isTrailersOnly, position = true, positionAfterHeader
		if text := fields[0].value.decodeText(); text != "200" {
			result.code, result.isKnown, result.isOfHTTP = cmp.Or(httpStatuses[text], statusUnknown), true, true
		}
	}
	for i := range fields {
		field := &fields[i]
		if field.name != grpcStatusName && (field.name != unknownName || i != position) {
			continue
		}
		result.entry = field.entry
		switch code, isValid := protocol.ParseGRPCStatus(field.value.decodeText()); {
		case field.name == grpcStatusName && isValid:
			result.code, result.isKnown, result.doubt = code, true, 0
		case field.name == grpcStatusName:
			result.code, result.isKnown, result.doubt = statusUnknown, true, 0
		case isValid:
			result.code, result.isKnown, result.doubt = code, true, positionDoubt
		}
	}
	return result
}

// endWithoutTrailers returns the status of a response that a DATA frame ends, whose header has s.
func (s status) endWithoutTrailers() status {
	if s.isOfHTTP {
		return s
	}
	return status{code: statusInternal, isKnown: true}
}

// addStatusSample records the entry of the status of own, which has just ended, if that is a unary success.
func (m *machine) addStatusSample(own *call) {
	if !m.hasStreams || own.status.isTrailersOnly || own.status.entry == 0 || own.payloads[server].count != 1 {
		return
	}
	if found, _ := m.identifyMethod(own); found != nil && !found.Response.IsStream {
		m.successEntries[own.status.entry] = true
	}
}

// identifyStatus returns the type of the reply of own, a call of found, which may be nil.
func (m *machine) identifyStatus(own *call, found *method) (replyType wire.TypeIndex, doubt uint16) {
	isUnary := !m.hasStreams || found != nil && !found.Response.IsStream
	switch s := &own.status; {
	case s.isKnown:
		return m.statusTypes[s.code], s.doubt
	case m.successEntries[s.entry], isUnary && !s.isTrailersOnly:
		return m.statusTypes[statusOK], payloadDoubt
	case isUnary:
		return m.errorType, 0
	case s.isTrailersOnly && found != nil && len(m.successEntries) == 0: // a stream can succeed without a response
		return m.errorType, emptyDoubt
	case s.isTrailersOnly || len(m.successEntries) > 0 && own.trailers.epoch == m.frames[server].epoch && m.frames[server].epoch <= 1:
		return m.errorType, streamDoubt
	}
	return m.statusTypes[statusOK], streamDoubt
}
