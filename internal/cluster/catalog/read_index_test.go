package catalog

import (
	"testing"
	"time"
)

func TestOwnPauseIsNoSilenceOfTheVoters(t *testing.T) {
	for tickCount, expected := range map[int]bool{1: false, int(majorityTimeout / retryInterval): true} {
		round := confirmationRound{startedAt: time.Now().Add(-majorityTimeout), tickCount: tickCount}
		if actual := round.hasWaitedForMajority(); actual != expected {
			t.Errorf("after %d ticks hasWaitedForMajority returns %t, expected %t", tickCount, actual, expected)
		}
	}
}
