package timeline

import "testing"

func TestOnlyKnownFinalReasonsAreFinal(t *testing.T) {
	expected := map[Reason]bool{NotCaptured: true, ClockSkew: true, NotUnderstood: true, Expired: true,
		NotFlushed: false, Unavailable: false, "not_indexed": false}
	for reason, isFinal := range expected {
		if HasTransient([]Missing{{Reason: NotCaptured}, {Reason: reason}}) == isFinal {
			t.Errorf("reason %s: expected final=%t", reason, isFinal)
		}
	}
}
