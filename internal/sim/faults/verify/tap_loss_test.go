package verify

import (
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
)

func TestTimelineMayNameOnlyTapLossOfTheWholeCaptures(t *testing.T) {
	t.Parallel()
	newLoss := func(host string, start, end trace.Time, detail string) trace.Missing {
		return trace.Missing{Host: host, Start: start, End: end, Reason: string(timeline.NotCaptured), Detail: detail}
	}
	expected := []trace.Missing{newLoss("a", 10, 20, "lost"), newLoss("a", 30, 40, "")}
	absentPeer := trace.Missing{Host: "c", Start: 15, End: 25, Reason: string(timeline.NotCaptured)}
	for missing, isAccepted := range map[trace.Missing]bool{
		newLoss("a", 10, 20, "lost"): true,
		newLoss("a", 10, 19, "lost"): true,
		newLoss("a", 20, 25, "lost"): false,
		newLoss("b", 10, 20, "lost"): false,
		newLoss("a", 30, 40, "lost"): false,
		newLoss("a", 30, 40, ""):     false,
	} {
		if actual := isTapLoss(missing, []trace.Missing{missing, absentPeer}, expected); actual != isAccepted {
			t.Errorf("isTapLoss(%+v) = %t, expected %t", missing, actual, isAccepted)
		}
		if actual := isTapLoss(missing, []trace.Missing{missing}, expected); actual != (missing == expected[0]) {
			t.Errorf("isTapLoss(%+v) = %t without an absent peer, expected true only for equal bounds", missing, actual)
		}
	}
}
