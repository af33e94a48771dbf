package infer

import (
	"testing"
	"time"
)

func TestRepliesBeyondTheVisibleTilesSeparateCompetingRuns(t *testing.T) {
	h := newTestHost(t, 5*time.Second)
	slow, fast := h.addGrant(1000, 900, 600_000, 1), h.addGrant(1300, 400, 900_000, 1)
	h.expectRun(t, grantedRun, slow...)
	h.expectRun(t, grantedRun, fast...)
}
