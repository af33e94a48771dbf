package grpc

import (
	"cmp"

	"kilntrace/internal/model/protocol"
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

// positionDoubt is the wire.Event.TypeDoubt of a code in the field at which the usual libraries put grpc-status.
const positionDoubt = 10

// status is what a header block of the server says about the outcome of its call.
type status struct {
	code     int
	isKnown  bool
	isOfHTTP bool // the HTTP status is not 200, and any code stands for it
	doubt    uint16
	// entry is the headerField.entry at the usual position of grpc-status, or 0.
	entry int
	// isTrailersOnly says that the block is also the header of the response, so that no payload precedes it.
	isTrailersOnly bool
	// shared holds the calls that end with entry. It is nil for a failure that is known.
	shared *statusIdentity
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

// readResponseHeader is readStatus for a block that does not end its stream. Its first field is :status, and 200 is in the static table.
func readResponseHeader(fields []headerField) status {
	if len(fields) == 0 || fields[0].name != unknownName {
		return readStatus(fields)
	} else if value := &fields[0].value; value.isKnown {
		return readStatus([]headerField{{name: httpStatusName, value: *value}})
	}
	return status{isOfHTTP: true}
}
