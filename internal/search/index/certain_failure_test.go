package index

import (
	"testing"

	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model/wire"
)

func TestUncertainHiddenCallIsNoEvidenceAgainstItsCallee(t *testing.T) {
	for ownProbability, expected := range map[float64]Suspect{0.05: {Sign: Abort, Component: 2}, 0.4: {Sign: Refusal, Component: 1}} {
		run := &infer.Run{Steps: []infer.Step{
			{Event: &wire.Event{}, Parent: infer.NoStep, Kind: wire.KindCall, To: 1, Cause: infer.NoStep},
			{Kind: wire.KindCall, From: 1, To: 2, Aborted: true, Cause: infer.NoStep},
			{
				Event: &wire.Event{Message: wire.Message{Outbound: true}}, Kind: wire.KindReply, From: 1, Failure: true, Cause: 1,
				CauseConfidence: 1 - ownProbability, AlternativeOrigins: []infer.Origin{{Step: 2, Probability: ownProbability}},
			},
		}}
		origin, err := new(entryBuilder).followCauses(run, 2)
		if actual := origin.Attribution; err != nil || actual.Sign != expected.Sign || actual.Component != expected.Component {
			t.Errorf("with an own failure at %v, the attribution is %+v and the error %v, expected %+v", ownProbability, actual, err, expected)
		}
	}
}
