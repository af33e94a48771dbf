// Package panics turns a panic into an error, so that a panic in one request ends only that request.
package panics

import (
	"fmt"
	"runtime/debug"
)

// Error is a recovered panic.
type Error struct {
	Value any
	Stack string
}

func (e *Error) Error() string { return fmt.Sprintf("internal error: %v\n%s", e.Value, e.Stack) }

// Recover sets *err to an *Error if the function that defers it panics.
func Recover(err *error) {
	switch value := recover().(type) {
	case nil:
	case *Error: // from WaitGroup.Wait
		*err = value
	default:
		*err = &Error{value, string(debug.Stack())}
	}
}
