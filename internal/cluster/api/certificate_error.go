package api

import "errors"

// certificateError is a TLS handshake that failed on either side's certificate, or the refusal of a revoked one.
type certificateError struct{ error }

func (e certificateError) Unwrap() error { return e.error }

// IsCertificateError reports whether err is a mismatch of credentials, which ends when one side replaces its own.
func IsCertificateError(err error) bool {
	_, found := errors.AsType[certificateError](err)
	return found
}
