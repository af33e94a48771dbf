package resource

import (
	"slices"
	"time"

	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model/wire"
)

const (
	// maxBlockerAge is how long before a stalled call the one that blocks it can have arrived.
	maxBlockerAge = int64(2 * time.Second)
	// blockerProbability is the probability that a call which fits the pattern of FindBlocker is the reason for the wait.
	blockerProbability = 0.9
)

// FindBlocker returns the request behind which the received call stalled waited from its arrival to end, or nothing.
// That is the earliest call of the same type and field values, as a mutex for each key would give, that the component
// received earlier and answered in the second half of the wait. isOwn recognizes the messages of the same request.
func FindBlocker(history History, stalled *wire.Event, end int64, isOwn func(*wire.Event) bool) ([]Reason, error) {
	if !slices.ContainsFunc(stalled.Fields, func(value wire.Value) bool { return value.Present }) {
		return nil, nil
	}
	var reasons []Reason
	start := stalled.Time - min(4*(end-stalled.Time), maxBlockerAge)
	isRival := func(event *wire.Event) bool {
		return !event.Outbound && event.Type == stalled.Type && event.To == stalled.To && slices.Equal(event.Fields, stalled.Fields) && !isOwn(event)
	}
	err := scanRuns(history, &start, stalled.Time, isRival, func(run *infer.Run) {
		if reply := newUse(run, 0).reply; reply != infer.NoStep {
			if replyTime := run.Steps[reply].SendTime; replyTime <= end && replyTime > (stalled.Time/2+end/2) {
				reasons = []Reason{{run, 0, blockerProbability}}
			}
		}
	})
	return reasons, err
}
