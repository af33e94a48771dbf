package simulate

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestQueueRunsEventsInOrder(t *testing.T) {
	const eventCount = 20000
	queue := newEventQueue(1000)
	random := rand.New(rand.NewPCG(1, 1))
	scheduledCount := 0
	runCount := 0
	lastOrdinal := 0
	lastTime := int64(0)
	var scheduleEvent func()
	scheduleEvent = func() {
		if scheduledCount == eventCount {
			return
		}
		scheduledCount++
		// Delays range from zero to several turns of the wheel.
		ordinal := scheduledCount
		deadline := queue.Now() + random.Int64N(1<<random.IntN(31))
		queue.Schedule(deadline, func() {
			if queue.Now() != deadline || deadline < lastTime || deadline == lastTime && ordinal < lastOrdinal {
				t.Fatalf("event %d for %d ran at %d, after event %d at %d", ordinal, deadline, queue.Now(), lastOrdinal, lastTime)
			}
			runCount = runCount + 1
			lastOrdinal = ordinal
			lastTime = deadline
			scheduleEvent()
			scheduleEvent()
		})
	}
	scheduleEvent()
	if queue.runUntil(math.MaxInt64) || runCount != eventCount {
		t.Errorf("%d of %d events ran", runCount, eventCount)
	}
}
