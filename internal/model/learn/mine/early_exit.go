package mine

import (
	"slices"

	"kilntrace/internal/model"
)

// Promise.all, asyncio.gather and errgroup reply at the first failure of parallel calls, and leave the others open or cancel them.
// That reply overlaps the other calls, but is no branch of its own: it ends the branch of the call that failed.

// findFailedCall returns the indexes of the failure reply of an activation and of the concurrent call whose failure it follows.
// isEarly reports that another call, which was open at that failure, was not awaited. failed is -1 if there is no such call.
func (m *miner) findFailedCall(actions []action) (failed, reply int, isEarly bool) {
	failed, reply = -1, slices.IndexFunc(actions, m.isReply)
	if reply < 0 || m.steps[actions[reply].label].Operation != model.Reply || !m.failures[actions[reply].label] {
		return -1, reply, false
	}
	earlier, replyTime := actions[:reply], actions[reply].start
	var lastEnd int64 // of the calls that were awaited
	for index, a := range earlier {
		isCanceled := a.isAbandoned && slices.ContainsFunc(earlier, func(other action) bool {
			return other.hasFailed && a.start < other.end && other.end < a.end
		})
		if a.end > replyTime || isCanceled {
			isEarly = true
		} else if len(a.outcomes) > 0 {
			lastEnd = max(lastEnd, a.end)
			if a.hasFailed && (failed < 0 || a.end > earlier[failed].end) {
				failed = index
			}
		}
	}
	if failed < 0 || !isEarly && earlier[failed].end < lastEnd {
		return -1, reply, false
	}
	for index, a := range earlier {
		if index != failed && a.start < earlier[failed].end && earlier[failed].start < a.end {
			return failed, reply, isEarly
		}
	}
	return -1, reply, false
}

// moveEarlyExits moves each failure reply that follows a concurrent call to action.exit of that call, if some activation replies early.
// The actions after that call that are not in usualLabels go with it.
func (m *miner) moveEarlyExits(sequences [][]action, cursors []*cursor, usualLabels labelSet) {
	if !slices.ContainsFunc(sequences, func(actions []action) bool {
		_, _, isEarly := m.findFailedCall(actions)
		return isEarly
	}) {
		return
	}
	for position, actions := range sequences {
		failed, reply, _ := m.findFailedCall(actions)
		if failed < 0 {
			continue
		}
		kept := slices.Clone(actions[:failed+1])
		for index := failed + 1; index < len(actions); index++ {
			if a := actions[index]; index == reply || a.start >= actions[failed].end && !usualLabels[a.label] {
				kept[failed].exit = append(kept[failed].exit, a)
			} else {
				kept = append(kept, a)
			}
		}
		cursors[position] = &cursor{actions: kept}
	}
}
