package query

import (
	"errors"
	"fmt"

	"kilntrace/internal/engine/trace"
)

// Refusal is an error that ends a query with status refused.
type Refusal struct{ Reason string }

func (r *Refusal) Error() string { return r.Reason }

// Refusef formats a Refusal.
func Refusef(format string, args ...any) error { return &Refusal{fmt.Sprintf(format, args...)} }

// ConvertRefusal returns a refused answer if err is a Refusal, and otherwise err.
func ConvertRefusal(modelVersion string, err error) (*trace.Answer, error) {
	refusal, found := errors.AsType[*Refusal](err)
	if !found {
		return nil, err
	}
	return &trace.Answer{
		ModelVersion: modelVersion, Status: trace.Refused, Reason: refusal.Reason, Missing: []trace.Missing{}, Traces: []trace.Trace{},
	}, nil
}
