package trace

import (
	"math"
	"testing"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
)

func TestQueryEndsBeforeTimeArithmeticOverflows(t *testing.T) {
	if err := (&Query{Start: math.MaxInt64 - 1e9, End: math.MaxInt64 - 5e8}).Validate(); !input.IsError(err) {
		t.Errorf("error %v for the last second of int64, expected an input error", err)
	}
	if err := (&Query{Start: 1, End: Time(timeline.MaxTime)}).Validate(); err != nil {
		t.Errorf("error %v for an end at MaxTime, expected none", err)
	}
}
