package hedge

import (
	"errors"
	"testing"

	"kilntrace/internal/base/panics"
)

func TestPanicOfACallIsItsError(t *testing.T) {
	var err error
	for result := range RunAll(t.Context(), []int{1}, func(int) (int, error) { panic("index out of range") }) {
		err = result.Err
	}
	if _, isPanic := errors.AsType[*panics.Error](err); !isPanic {
		t.Errorf("error %v, expected the panic", err)
	}
}
