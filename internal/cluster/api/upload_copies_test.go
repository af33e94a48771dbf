package api

import (
	"testing"
	"time"
)

func TestHedgeDelayFollowsTheLink(t *testing.T) {
	var link linkSpeed
	link.recordTransfer(1<<20, 8*time.Second)
	if estimate := link.estimateTransfer(1 << 20); estimate < 8*time.Second {
		t.Errorf("1 MiB took 8s, but the next is hedged after %s", estimate)
	}
	link.recordTransfer(1000, 3*time.Second)
	link.recordTransfer(20_000, 2*time.Millisecond)
	if estimate := link.estimateTransfer(1 << 20); estimate != minTimePerByte<<20 {
		t.Errorf("the link is fast again, but 1 MiB is hedged after %s", estimate)
	}
}
