package learn

import (
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/align"
	"kilntrace/internal/model/learn/profile"
)

// A timeout varies if at least minLongWaitPercent of the waits that reach it exceed it by over 1/longWaitDivisor.
// Fewer can be those of a stalled process under a fixed timeout.
const (
	minLongWaitPercent = 25
	longWaitDivisor    = 8
)

// markAwaitedReplies sets IsReplyAwaited. If client spans of a call type state timeouts, then its other spans did not time out.
func markAwaitedReplies(triggers []*profile.Message) {
	hasExpiry := map[string]bool{}
	for _, trigger := range triggers {
		for _, call := range trigger.Children {
			if call.AbandonReason == profile.TimedOut {
				hasExpiry[call.Type] = true
			}
		}
	}
	for _, trigger := range triggers {
		for _, call := range trigger.Children {
			if isSpan := call.Location.Line == 0; isSpan && hasExpiry[call.Type] && call.IsAnswered() {
				call.IsReplyAwaited = true
			}
		}
	}
}

// setLongestWaits fills model.Step.LongestWait and LateReplyCount for the calls whose timeout varies.
func setLongestWaits(paths []align.Path) {
	waits, replyCounts := map[*model.Step][]int64{}, map[*model.Step]int{}
	for _, path := range paths {
		for _, execution := range path.Executions {
			step := execution.Step
			for _, call := range execution.Messages {
				isLateReply := call.IsReplyAwaited && step.Timeout > 0 && call.RoundTrip() > step.Timeout
				if isLateReply {
					replyCounts[step]++
				}
				if isLateReply || call.AbandonReason == profile.TimedOut && align.HasExpired(call, step.Timeout) {
					waits[step] = append(waits[step], call.FindEndTime()-call.GetSentCall().SendTime)
				}
			}
		}
	}
	for step, durations := range waits {
		slices.Sort(durations)
		shortCount, _ := slices.BinarySearch(durations, step.Timeout+step.Timeout/longWaitDivisor)
		if (len(durations)-shortCount)*100 >= len(durations)*minLongWaitPercent {
			step.LongestWait = min(slices.Max(durations), int64(model.MaxActivationLimit))
			step.LateReplyCount = replyCounts[step]
		}
	}
}
