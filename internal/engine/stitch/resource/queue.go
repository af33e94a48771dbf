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
	// The probability that a call which fits the pattern of FindBlocker is the reason for the wait, if it has the same
	// field values as the stalled call, and otherwise.
	sameKeyProbability  = 0.9
	otherKeyProbability = 0.7
	// silentFactor applies if the callee sent nothing at all, since its calls may all have waited for a pause.
	silentFactor = 0.5
	// handoverDivisor divides a wait into the time within which one waiter follows another.
	handoverDivisor = 32
)

// FindBlocker returns the request behind which the received call stalled waited from its arrival to end, or nothing.
// That is the earliest call of the same type that the component received earlier and answered in the second half of
// the wait, preferably one with the same field values; without those, the component must have been active.
// isOwn recognizes the messages of the same request.
func FindBlocker(history History, stalled *wire.Event, end int64, isOwn func(*wire.Event) bool) ([]Reason, error) {
	hasKey := slices.ContainsFunc(stalled.Fields, func(value wire.Value) bool { return value.Present })
	var blocker Reason
	var blockerReplyTime int64
	start := stalled.Time - min(4*(end-stalled.Time), maxBlockerAge)
	isRival := func(event *wire.Event) bool {
		return !event.Outbound && event.Type == stalled.Type && event.To == stalled.To && !isOwn(event)
	}
	err := scanRuns(history, &start, stalled.Time, isRival, func(run *infer.Run) {
		reply := newUse(run, 0).reply
		if reply == infer.NoStep || run.Steps[reply].SendTime > end || run.Steps[reply].SendTime <= stalled.Time/2+end/2 {
			return
		}
		probability := otherKeyProbability
		if trigger := run.Steps[0].Event; hasKey && trigger != nil && slices.Equal(trigger.Fields, stalled.Fields) {
			probability = sameKeyProbability
		}
		// A later call with the same key that was answered just after this one was queued behind it too.
		replyTime := run.Steps[reply].SendTime
		if lag := blockerReplyTime - replyTime; probability >= blocker.Confidence || lag >= 0 && lag < (end-stalled.Time)/handoverDivisor {
			blocker, blockerReplyTime = Reason{run, 0, probability}, replyTime
		}
	})
	if blocker.Run == nil || err != nil {
		return nil, err
	}
	isPaused, err := isSilent(history, stalled, end)
	if isPaused && blocker.Confidence < sameKeyProbability {
		return nil, nil
	} else if isPaused {
		blocker.Confidence *= silentFactor
	}
	return []Reason{blocker}, err
}

// isSilent reports whether the receiver of stalled sent nothing in the middle half of its wait until end.
func isSilent(history History, stalled *wire.Event, end int64) (bool, error) {
	quarter := (end - stalled.Time) / 4
	start := stalled.Time + quarter
	for _, err := range history.ScanBackward(&start, end-quarter, func(event *wire.Event) bool { return event.Outbound && event.From == stalled.To }) {
		return false, err
	}
	return true, nil
}
