package lattice

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/wire"
)

// FailureTally counts the runs of one handler, and the sent failures that are like one of theirs, without knowing any run. It shows
// whether earlier tiles are worth adding to a window.
type FailureTally struct {
	library *program.Library
	handler *program.Program
	failure *wire.Event
	// usualShare is the share of the runs that fail while nothing is down.
	usualShare float64
	// The counts omit the failure that is being explained, and its trigger. duration is the time that they cover, in nanoseconds.
	triggerCount, failureCount, duration int64
}

// ListFailureTallies returns a tally of the events of w, which begins at start, up to the end of span for each handler with a hidden call that can
// have sent a failure in span as promptly as after an abort, and without the code of a profiled fault. It needs no Finish.
func (w *Window) ListFailureTallies(start int64, span timeline.Range) (tallies []FailureTally) {
	first, end := w.FindRange(span)
	addTally := func(handler *program.Program, failure *wire.Event, usualShare float64) {
		if len(handler.Summary.HiddenShares) == 0 || slices.ContainsFunc(tallies, func(other FailureTally) bool { return other.handler == handler }) {
			return
		}
		tally := FailureTally{w.Library, handler, failure, usualShare, -1, -1, span.End - start}
		for index := range end {
			tally.addEvent(w.Events[index].Source)
		}
		tallies = append(tallies, tally)
	}
	for index := first; index < end; index++ {
		switch failure := &w.Events[index]; {
		case !failure.IsFailure || !failure.IsOutbound || failure.Type < 0 || w.Library.HasFaultCode(failure.Source):
		case failure.Kind != wire.KindReply:
			for _, handler := range w.Host.Programs {
				if failure.Stream >= 0 && handler.Summary.Sends[failure.Stream] > 0 {
					addTally(handler, failure.Source, max(handler.Summary.FailureSendShare, minBurstFailureShare))
				}
			}
		case failure.Partner != assign.None && w.Events[failure.Partner].Handler >= 0:
			if handler := w.Host.Programs[w.Events[failure.Partner].Handler]; w.isPrompt(failure.Partner, handler) {
				addTally(handler, failure.Source, w.getProfiledFailureShare(handler))
			}
		}
	}
	return tallies
}

// AddTile counts the events of an earlier tile.
func (t *FailureTally) AddTile(events []wire.Event) {
	for index := range events {
		t.addEvent(&events[index])
	}
	t.duration += timeline.TileLength
}

func (t *FailureTally) addEvent(event *wire.Event) {
	if !event.Outbound && event.Type == t.handler.Trigger && event.To == t.handler.Component {
		t.triggerCount++
	} else if event.Outbound && event.Failure && isSameFailure(event, t.failure) && !t.library.HasFaultCode(event) {
		t.failureCount++
	}
}

func isSameFailure(a, b *wire.Event) bool { return a.Type == b.Type && a.From == b.From }

// ScoreRise returns the greatest log likelihood ratio of the counts under the downtime of a hidden callee, against the usual share of failures.
func (t *FailureTally) ScoreRise() logspace.Score {
	failureCount, successCount := min(t.failureCount, t.triggerCount), t.triggerCount-t.failureCount
	if t.handler.Kind == wire.KindTimer { // the time holds firingCount firings, or one more
		firingCount := t.duration / max(t.handler.Period.Nanoseconds(), 1)
		failureCount, successCount = min(t.failureCount, firingCount), firingCount-1-t.failureCount
	}
	best := logspace.Impossible
	for _, share := range t.handler.Summary.HiddenShares {
		failureScore, successScore := scoreOutcomes(share, t.usualShare)
		total := max(failureCount, 0)*int64(failureScore) + max(successCount, 0)*int64(successScore)
		best = max(best, logspace.Score(min(max(total, -maxTallyScore), maxTallyScore)))
	}
	return best
}

// maxTallyScore keeps the sum over any number of runs within the range of a logspace.Score.
const maxTallyScore = int64(256 * logspace.Bit)
