package membership

import (
	"testing"
	"time"
)

func TestUpgradeWaitsOnlyAfterARetirement(t *testing.T) {
	var timer retirementTimer
	now := time.Unix(1000, 0)
	actual := [...]bool{
		timer.isRecent(0, now), timer.isRecent(1, now), timer.isRecent(1, now.Add(retirementDelay/2)), timer.isRecent(1, now.Add(retirementDelay)),
	}
	if expected := [...]bool{false, true, true, false}; actual != expected {
		t.Errorf("isRecent returns %v, expected %v", actual, expected)
	}
}
