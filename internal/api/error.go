package api

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"kilntrace/internal/input"
)

// Error is a refusal with an HTTP status. Its response body is {"error": Message}.
type Error struct {
	Status  int    `json:"-"`
	Message string `json:"error"`
}

func (e *Error) Error() string { return e.Message }

// Errorf formats an Error.
func Errorf(status int, format string, args ...any) error {
	return &Error{Status: status, Message: fmt.Sprintf(format, args...)}
}

// GetStatusCode returns the HTTP status of the Error in err's chain, or 0 if there is none.
func GetStatusCode(err error) int {
	if refusal, found := errors.AsType[*Error](err); found {
		return refusal.Status
	}
	return 0
}

// IsPermanent reports whether repeating the request that returned err cannot succeed.
func IsPermanent(err error) bool { return input.IsError(err) }

// WriteError responds with err: an Error has its own status, an input.Error 400, any other 500.
func WriteError(w http.ResponseWriter, err error) {
	status := GetStatusCode(err)
	switch {
	case status != 0:
	case input.IsError(err):
		status = http.StatusBadRequest
	default:
		status = http.StatusInternalServerError
	}
	writeJSONStatus(w, status, Error{Message: err.Error()})
}

// readError converts a response with an error status into an Error.
func readError(response *http.Response) error {
	body, _ := io.ReadAll(io.LimitReader(response.Body, 4096)) // a truncated message is still useful
	refusal := &Error{Status: response.StatusCode}
	if json.Unmarshal(body, refusal) != nil || refusal.Message == "" {
		refusal.Message = fmt.Sprintf("%s answered %d %q", response.Request.URL.Host, refusal.Status, strings.TrimSpace(string(body)))
	}
	switch refusal.Status {
	case http.StatusBadRequest, http.StatusForbidden, http.StatusRequestEntityTooLarge:
		return &input.Error{Err: refusal}
	}
	return refusal
}

// classifyTransportError marks the errors that wrong credentials cause as input errors.
func classifyTransportError(address string, err error) error {
	if _, found := errors.AsType[*tls.CertificateVerificationError](err); found {
		return input.Errorf("collector %s does not match --credentials: %w", address, err)
	}
	if errors.Is(err, http.ErrSchemeMismatch) {
		return input.Errorf("collector %s runs without TLS, but --credentials was given", address)
	}
	return fmt.Errorf("collector %s: %w", address, err)
}
