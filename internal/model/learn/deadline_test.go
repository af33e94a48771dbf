package learn_test

import (
	"testing"
	"time"

	"kilntrace/internal/model"
	"kilntrace/internal/sim/journeytest"
)

func TestSuccessfulSpansBeyondTheLearnedTimeoutAreNoTimeouts(t *testing.T) {
	const callCount, expiryInterval = 400, 20
	var calls []journeytest.ProfiledCall
	for index := range time.Duration(callCount) {
		call := journeytest.ProfiledCall{Duration: 1500*time.Microsecond + time.Millisecond*index/callCount}
		if index%expiryInterval == 0 {
			call.ErrorText = "context deadline exceeded"
		}
		calls = append(calls, call)
	}
	successCount := 0
	for _, rule := range journeytest.NewSpanSite(t, time.Second, calls).Model.Rules {
		for step := range model.WalkSteps(rule.Steps) {
			if outcome := step.FindOutcome("Ok"); outcome != nil {
				successCount += outcome.Count
			}
		}
	}
	if expected := callCount - callCount/expiryInterval; successCount != expected {
		t.Errorf("the model has %d successful calls, expected %d", successCount, expected)
	}
}
