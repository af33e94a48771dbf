package stitch

import (
	"testing"

	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model"
)

func TestUnmodeledFailureOfAHandlerWithCallsIsAnImprobableOrigin(t *testing.T) {
	refusal := model.Step{Operation: model.Reply, Message: "Refused"}
	for expected, steps := range map[float64][]model.Step{0.5: {refusal}, 0.25: {{Operation: model.Call, Message: "Request"}, refusal}} {
		f := newFixture()
		f.model.Rules = []model.Rule{{Class: "alpha", Trigger: "Request", Steps: steps}}
		f.addRefusal(1, refusedType).Run.Steps[1].Rule = infer.UnmodeledRule
		if confidence := f.stitchAll(t)[0].Cause.Confidence; confidence != expected {
			t.Errorf("with a rule of %d steps the confidence is %v, expected %v", len(steps), confidence, expected)
		}
	}
}
