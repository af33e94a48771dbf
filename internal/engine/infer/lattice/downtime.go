package lattice

import (
	"cmp"
	"slices"

	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/wire"
)

// A process that is down aborts every call, whatever the profile shows. One failed run seldom tells that from a fault of the caller. The
// neighboring requests of its handler do: while a callee is down, they fail alike as often as they reach it.

// outcomeSeries holds the outcomes of the runs on one side of a failed one, the nearest first. Each is a success or an unexplained failure.
type outcomeSeries struct {
	// gaps holds the number of successes before each failure, and successCount those after the last one.
	gaps                       []int32
	successCount, outcomeCount int32
}

func (s *outcomeSeries) addOutcome(hasFailed bool) {
	if s.outcomeCount++; hasFailed {
		s.gaps, s.successCount = append(s.gaps, s.successCount), 0
	} else {
		s.successCount++
	}
}

func (s *outcomeSeries) isFull() bool {
	return len(s.gaps) == maxNeighborFailures || s.outcomeCount == maxNeighbors
}

// neighborhood holds the outcomes of the runs of one handler before and after a failed one.
type neighborhood struct {
	sides [2]outcomeSeries
	// isFromEvents: the run has no failure reply (failure_events.go).
	isFromEvents bool
	// profiledShare is the share of such failures among the requests while nothing is down, and failureShare that in a burst of ordinary faults.
	profiledShare, failureShare float64
	// hasFaultCode: the failure has the code of a profiled fault.
	hasFaultCode bool
	// rootFaultOdds is computeFaultOdds for the handler of the requests. burstOdds is the greatest computeOdds, from profiledShare, of
	// any share of its own faults. It is logspace.Impossible if the profile has no such fault, or if its code shows it.
	rootFaultOdds, burstOdds logspace.Score
}

// failedCall is a sent call with its Message.Stream, which the followers of a burst lose.
type failedCall struct{ event, stream int32 }

// indexFailedCalls sets w.failedCalls to the sent calls without a timely successful reply, if failures are more frequent than in the profile.
func (w *Window) indexFailedCalls() {
	w.failedCalls = w.failedCalls[:0]
	for position := 0; position < len(w.Requests) && w.FaultScore > 0; position++ {
		index := w.Requests[position]
		call := &w.Events[index]
		if call.Kind != wire.KindCall || call.Stream < 0 {
			continue
		}
		if call.Partner == assign.None || w.Events[call.Partner].IsFailure || w.Events[call.Partner].IsConnectionFailure() ||
			w.Host.Senders[call.Stream][0].IsOverdue(w.Events[call.Partner].Time-call.Time) {
			w.failedCalls = append(w.failedCalls, failedCall{index, call.Stream})
		}
	}
}

// mayFollowFailedCall reports whether the reply to the event trigger follows a failed call on the wire that handler can have sent for it.
func (w *Window) mayFollowFailedCall(trigger int32, handler *program.Program) bool {
	first, _ := slices.BinarySearchFunc(w.failedCalls, trigger, func(call failedCall, event int32) int { return cmp.Compare(call.event, event) })
	for _, call := range w.failedCalls[first:] {
		if call.event > w.Events[trigger].Partner {
			break
		} else if handler.Summary.Sends[call.stream] > 0 {
			return true
		}
	}
	return false
}

// isUnexplainedFailure reports whether the failure that answers the event trigger is prompt, like the abort by a process that is down,
// and follows no failed call.
func (w *Window) isUnexplainedFailure(trigger int32, handler *program.Program) bool {
	return w.isPrompt(trigger, handler) && !w.mayFollowFailedCall(trigger, handler)
}

// isPrompt reports whether the reply to the event trigger can follow an abort, which only shortens a run. The margin allows for the spread
// of the usual duration, and for queueing.
func (w *Window) isPrompt(trigger int32, handler *program.Program) bool {
	wait := w.Events[w.Events[trigger].Partner].Time - w.Events[trigger].Time
	return wait-handler.Duration <= handler.Duration/2+minPause/2
}

// getProfiledFailureShare returns the share of the requests of handler that are taken to fail while nothing is down.
func (w *Window) getProfiledFailureShare(handler *program.Program) float64 {
	return max(float64(w.Library.FailureShares[handler.Trigger]), minProfiledFailureShare)
}

// findNeighbors fills b.neighbors for the run of root.
func (b *Builder) findNeighbors(root Root) {
	n, events := &b.neighbors, b.Window.Events
	*n = neighborhood{sides: [...]outcomeSeries{{gaps: n.sides[0].gaps[:0]}, {gaps: n.sides[1].gaps[:0]}}}
	if b.failureType < 0 && b.showsFailure && len(root.Programs) == 1 {
		b.findEventNeighbors(root.Programs[0], events[root.Event].Time)
	}
	if b.failureType < 0 || b.Window.FaultScore == 0 || events[b.trigger].Handler < 0 {
		return
	}
	trigger := &events[b.trigger]
	handler := b.Window.Host.Programs[trigger.Handler]
	if b.Window.MayBeBlocked(handler) || b.Window.mayFollowFailedCall(b.trigger, handler) { // the lattice weighs the run's own delay
		return
	}
	n.hasFaultCode = b.Window.Library.HasFaultCode(events[b.reply].Source)
	n.profiledShare = b.Window.getProfiledFailureShare(handler)
	n.failureShare = max(n.profiledShare, minBurstFailureShare)
	for side, direction := range [...]int32{-1, 1} {
		index := b.trigger + direction
		for count := 0; count < maxNeighborScan && index >= 0 && int(index) < len(events) && !n.sides[side].isFull(); count++ {
			if other := &events[index]; other.Handler == trigger.Handler && other.Partner != assign.None {
				if reply := &events[other.Partner]; reply.IsSuccess || reply.IsFailure && reply.Type == b.failureType && b.Window.isUnexplainedFailure(index, handler) {
					n.sides[side].addOutcome(reply.IsFailure)
				}
			}
			index += direction
		}
	}
	n.rootFaultOdds, n.burstOdds = n.computeFaultOdds(1), logspace.Impossible
	mayBeBurst := !n.hasFaultCode && b.Window.Library.FailureShares[trigger.Type] > 0
	for share := 1.0; share > n.profiledShare/2 && mayBeBurst; share /= 2 {
		n.burstOdds = max(n.burstOdds, n.computeOdds(share, n.profiledShare))
	}
}

// scoreDowntime returns the log probability that a callee is down for the current run, if reachShare of the requests call it.
// It returns logspace.Impossible if that is negligible.
func (n *neighborhood) scoreDowntime(reachShare float64) logspace.Score {
	if n.isEmpty() {
		return logspace.Impossible
	}
	return n.normalizeOdds(n.computeOdds(reachShare, n.failureShare))
}

// scoreHiddenDowntime is scoreDowntime for a hidden callee. If few requests reach that, it fails no more of them than a burst of
// ordinary faults does, and is then a rival of that burst.
func (n *neighborhood) scoreHiddenDowntime(reachShare float64) logspace.Score {
	score := n.scoreDowntime(reachShare)
	if n.isFromEvents { // no path raises the caller's own failure events, which fit equally well
		return min(score, logspace.Log(n.profiledShare/min(reachShare, 1))+burstRivalScore)
	} else if n.isEmpty() || !n.burstOdds.IsPossible() {
		return score
	}
	odds := n.computeOdds(reachShare, n.profiledShare)
	if odds += min(burstRivalScore-max(odds, n.burstOdds), raisedFaultRateScore); odds >= minDowntimeScore {
		return max(score, odds)
	}
	return score
}

// scoreLastingFault is scoreDowntime for a component that answers all or some of its calls with a failure.
func (n *neighborhood) scoreLastingFault(reachShare float64) logspace.Score {
	if n.isEmpty() {
		return logspace.Impossible
	}
	return n.normalizeOdds(n.computeFaultOdds(reachShare))
}

func (n *neighborhood) isEmpty() bool { return n.sides[0].outcomeCount+n.sides[1].outcomeCount == 0 }

// computeFaultOdds returns the greatest computeOdds over the shares of its calls that a component with reachShare can fail.
func (n *neighborhood) computeFaultOdds(reachShare float64) logspace.Score {
	odds := n.computeOdds(reachShare, n.failureShare)
	for step := 1; step < faultShareSteps; step++ {
		odds = max(odds, n.computeOdds(float64(reachShare*float64(step))/faultShareSteps, n.failureShare))
	}
	return odds
}

// computeOdds returns the log odds that the current run has met a fault which fails faultShare of the requests while it lasts.
// usualShare of them fail without it.
func (n *neighborhood) computeOdds(faultShare, usualShare float64) logspace.Score {
	failureScore, successScore := scoreOutcomes(faultShare, usualShare)
	odds := downtimeScore
	for side := range n.sides {
		// The fault ends before one of the outcomes, or covers them all.
		total, best := logspace.Score(0), downtimeEndScore
		for _, gap := range n.sides[side].gaps {
			total += logspace.Score(gap)*successScore + failureScore
			best = max(best, total+downtimeEndScore)
		}
		odds += max(best, total+logspace.Score(n.sides[side].successCount)*successScore)
	}
	return odds
}

// scoreOutcomes returns the log likelihood ratios of a failure and of a success, for the shares of computeOdds.
func scoreOutcomes(faultShare, usualShare float64) (failureScore, successScore logspace.Score) {
	faultShare = min(faultShare, maxReachShare)
	return logspace.Log(1 + float64(faultShare*(1-usualShare))/usualShare), logspace.Log(1 - faultShare)
}

// normalizeOdds turns a result of computeOdds into a log probability. A fault of the root's handler competes with every other one, so
// that failures of requests which do not reach a callee, and successes of those that do, count against its downtime.
func (n *neighborhood) normalizeOdds(odds logspace.Score) logspace.Score {
	score := odds - max(max(odds, n.rootFaultOdds)-maxDowntimeScore, 0)
	if n.hasFaultCode {
		score += borrowedCodeScore
	}
	if score < minDowntimeScore {
		return logspace.Impossible
	}
	return score
}
