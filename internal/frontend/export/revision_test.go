package export

import (
	"strings"
	"testing"

	"kilntrace/internal/engine/trace"
)

func TestAnswerOfAnotherReleaseIsNotCalledIrreproducible(t *testing.T) {
	err := checkRecomputation(&trace.Answer{Status: trace.Complete, ModelVersion: "a"}, &trace.Answer{Status: trace.Complete, ModelVersion: "b"})
	if err == nil || !strings.Contains(err.Error(), "another solver revision") {
		t.Errorf("the error is %v, expected one that names the solver revision", err)
	}
}
