// Package input reads user-supplied files and marks the errors that bad input causes.
package input

import (
	"errors"
	"fmt"
)

// Error is an error caused by bad usage or input. Commands exit with status 2 on it.
type Error struct{ Err error }

func (e *Error) Error() string { return e.Err.Error() }
func (e *Error) Unwrap() error { return e.Err }

// Errorf formats an Error. The message should name the file, line or value.
func Errorf(format string, args ...any) error {
	return &Error{Err: fmt.Errorf(format, args...)}
}

// IsError reports whether bad usage or input caused err.
func IsError(err error) bool {
	_, found := errors.AsType[*Error](err)
	return found
}
