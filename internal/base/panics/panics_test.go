package panics

import (
	"errors"
	"strings"
	"testing"
)

func TestRecoverReturnsTheValueAndTheStack(t *testing.T) {
	err := func() (err error) {
		defer Recover(&err)
		panic("index out of range")
	}()
	recovered, found := errors.AsType[*Error](err)
	if !found || recovered.Value != "index out of range" || !strings.Contains(recovered.Stack, t.Name()) {
		t.Errorf("error %v, expected the panic with its stack", err)
	}
}
