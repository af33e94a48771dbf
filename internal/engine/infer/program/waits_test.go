package program

import (
	"testing"

	"kilntrace/internal/engine/infer/delay"
)

func TestSpentDeadlineEndsOnlyACallOfTheHandlerItself(t *testing.T) {
	const spent, elapsed = 270 * delay.Millisecond, 300 * delay.Millisecond
	own, nested := &Instruction{IsMined: true}, &Instruction{IsMined: true}
	handler := Handler{Messages: []*Instruction{own}, Duration: delay.Millisecond}
	if probability := handler.EstimateDeadline(own, spent, elapsed); probability != sharedDeadlineProbability {
		t.Errorf("the handler's own call expires with probability %v, expected %v", probability, sharedDeadlineProbability)
	}
	if probability := handler.EstimateDeadline(nested, spent, elapsed); probability != 0 {
		t.Errorf("the call of a hidden callee expires with probability %v, expected 0", probability)
	}
}
