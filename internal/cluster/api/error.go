package api

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"

	"kilntrace/internal/base/input"
)

// Error is a refusal with an HTTP status. Its response body is {"error": Message}.
type Error struct {
	Status  int    `json:"-"`
	Message string `json:"error"`
	// CatalogIndex accompanies http.StatusPreconditionFailed. It is the CatalogIndexHeader for the next attempt.
	CatalogIndex uint64 `json:"catalog_index,omitempty"`
	// IsRevoked accompanies http.StatusForbidden if the client's certificate is revoked.
	IsRevoked bool `json:"revoked,omitempty"`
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

// ChooseStatusCode returns the status of an Error, 400 for an input.Error, and 500 for any other error. A mismatch of this
// server's credentials with a peer's is no mistake of the client, and gives 503.
func ChooseStatusCode(err error) int {
	if status := GetStatusCode(err); status != 0 {
		return status
	}
	if IsCertificateError(err) {
		return http.StatusServiceUnavailable
	}
	if input.IsError(err) {
		return http.StatusBadRequest
	}
	return http.StatusInternalServerError
}

// WriteError responds with err and the status of ChooseStatusCode.
func WriteError(w http.ResponseWriter, err error) {
	body := Error{Message: err.Error()}
	if refusal, found := errors.AsType[*Error](err); found {
		body.CatalogIndex, body.IsRevoked = refusal.CatalogIndex, refusal.IsRevoked
	}
	writeJSONStatus(w, ChooseStatusCode(err), body)
}

// readError converts a response with an error status into an Error.
func readError(response *http.Response) error {
	body, _ := io.ReadAll(io.LimitReader(response.Body, 4096)) // a truncated message is still useful
	refusal := &Error{Status: response.StatusCode}
	if json.Unmarshal(body, refusal) != nil || refusal.Message == "" {
		refusal.Message = fmt.Sprintf("%s answered %d %q", response.Request.URL.Host, refusal.Status,
			strings.TrimSpace(string(body)))
	}
	if strings.Contains(refusal.Message, "HTTP request to an HTTPS server") { // the response of net/http
		refusal.Message = fmt.Sprintf("collector %s uses TLS, so --credentials is required", response.Request.URL.Host)
	}
	if refusal.IsRevoked {
		return certificateError{&input.Error{Err: refusal}}
	}
	switch refusal.Status {
	case http.StatusBadRequest, http.StatusForbidden, http.StatusRequestEntityTooLarge:
		return &input.Error{Err: refusal}
	}
	return refusal
}

// classifyTransportError marks the errors that wrong credentials cause as input errors.
func classifyTransportError(address string, err error) error {
	if invalid, found := errors.AsType[x509.CertificateInvalidError](err); found && invalid.Reason == x509.Expired {
		return certificateError{input.Errorf("the certificate of collector %s has expired, unless this machine's clock is wrong: %s",
			address, invalid.Detail)}
	}
	if _, found := errors.AsType[*tls.CertificateVerificationError](err); found {
		return certificateError{input.Errorf("collector %s does not match --credentials: %w", address, err)}
	}
	alert, found := errors.AsType[*net.OpError](err)
	if found && alert.Op == "remote error" && strings.Contains(alert.Error(), "certificate") {
		return certificateError{input.Errorf("collector %s rejects --credentials: %w", address, err)}
	}
	if errors.Is(err, http.ErrSchemeMismatch) {
		return input.Errorf("collector %s runs without TLS, but --credentials was given", address)
	}
	return fmt.Errorf("collector %s: %w", address, err)
}
