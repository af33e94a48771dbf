package profile

import (
	"net/http"
	"regexp"
	"strconv"
)

// The texts with which HTTP and RPC libraries describe a call that got no reply.
var (
	timeoutText = regexp.MustCompile(`(?i)time(d|-|\s|_)*out|deadline`)
	abortText   = regexp.MustCompile(`(?i)connection\W*(refused|reset|closed|abort)|\bEOF\b|ECONN|broken pipe|hang up|` +
		`disconnect|unreachable|no route to host|closed idle|connect(ion)?(exception|error)`)
)

// connectTimeoutText matches the timeout of a connection attempt, which does not bound the wait for a reply.
var connectTimeoutText = regexp.MustCompile(
	`(?i)dial tcp[^;]*i/o timeout|connect[\W_]*e?time(d|-|\s|_)*out|connect(exception)?: connection timed out`)

// addressText matches the URL, path or host name of the call, which many libraries repeat in an error text.
var addressText = regexp.MustCompile(`(://|(^|[\s"'(=])/)[^\s"']*|host='[^']*'|[\w.-]+/[\d.]+:\d+`)

var (
	httpMethodKeys = []string{"http.request.method", "http.method"}
	httpStatusKeys = []string{"http.response.status_code", "http.status_code"}
)

// addException records the attributes of an exception event or an error log.
func (s *span) addException(attributes map[string]string) {
	for _, key := range []string{"exception.type", "exception.message", "error.kind", "error.object"} {
		if text := attributes[key]; text != "" {
			s.errorText += " " + text
		}
	}
}

// namesReply reports whether an attribute of the span identifies a reply.
func (s *span) namesReply() bool {
	status := s.findAttribute(httpStatusKeys...)
	return s.attributes[replyKey] != "" || status != "" && status != "0"
}

// hasServerErrorStatus reports whether the spans have an HTTP status of 500 or more. Some libraries mark no error for that.
func (e exchange) hasServerErrorStatus() bool {
	status, err := strconv.Atoi(e.findAttribute(httpStatusKeys...))
	return err == nil && status >= http.StatusInternalServerError
}

// findAbandonReason returns the reason that the error of a client span states.
func (s *span) findAbandonReason() AbandonReason {
	text, code := addressText.ReplaceAllString(s.errorText, " ")+" "+s.attributes["error.type"], s.findGRPCStatus()
	switch {
	case code != grpcDeadlineExceeded && connectTimeoutText.MatchString(text):
		return Aborted
	case code == grpcDeadlineExceeded || s.isExpired || timeoutText.MatchString(text):
		return TimedOut
	case code == grpcUnavailable || abortText.MatchString(text):
		return Aborted
	}
	return UnknownReason
}

// isAbandoned reports whether the caller stopped waiting without a reply. An error status alone does not say
// so, since a failure reply sets it too, and may describe a timeout further down.
func (e exchange) isAbandoned() bool {
	client, server := e.sender, e.receiver
	switch {
	case client == nil || !client.failed || client.hasStatusOfServer():
		return false
	case client.namesReply():
		return e.isBodyIncomplete()
	case client.findAttribute(httpMethodKeys...) != "":
		return true
	case server == nil:
		return client.findAbandonReason() != UnknownReason || client.findGRPCStatus() == grpcCancelled
	case !server.failed && client.findAbandonReason() != UnknownReason:
		return true
	case server.failed && client.errorText == server.errorText && client.findAbandonReason() == UnknownReason:
		return false // the server span may outlast its reply
	}
	isOutlasted := server.end-server.start > client.end-client.start
	return isOutlasted || client.findAbandonReason() == Aborted && server.findAbandonReason() == UnknownReason && !server.namesReply()
}

// isBodyIncomplete reports whether the failed client span read the header of a successful HTTP response, and then timed out
// or lost its connection. The error of another status, of an RPC or of the server span can describe a call further down.
func (e exchange) isBodyIncomplete() bool {
	client, server := e.sender, e.receiver
	status, err := strconv.Atoi(client.findAttribute(httpStatusKeys...))
	return err == nil && status < http.StatusBadRequest && client.findAbandonReason() != UnknownReason &&
		client.findAttribute(replyKey, "rpc.system", "rpc.system.name") == "" && client.findGRPCStatus() == "" &&
		(server == nil || server.errorText != client.errorText || client.errorText == "")
}

// isReplySent reports whether the server answered a call that its client abandoned.
func (e exchange) isReplySent() bool {
	if e.receiver == nil || e.sender.findAbandonReason() == Aborted {
		return false
	}
	return e.receiver.namesReply() || e.receiver.findAttribute(httpMethodKeys...) == ""
}

// isAbortedByServer reports whether an HTTP handler without a client span ended with an error and no response.
func (e exchange) isAbortedByServer() bool {
	server := e.receiver
	return e.sender == nil && server.failed && server.findAttribute(httpMethodKeys...) != "" && !server.namesReply()
}
