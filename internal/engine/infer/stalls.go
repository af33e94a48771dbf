package infer

import (
	"math"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/wire"
)

// One run seldom shows which of its components has stalled, but all runs share that component. Some of the runs that the model does not
// explain are therefore searched with a stall at every component. The rates that fit those, and the activations without a stall, become
// the priors of all runs.

// stallEvidence holds, for one run, the likelihood of a stall at each component, relative to that of none.
type stallEvidence struct {
	likelihoods []float64
	unstalled   float64
}

// findStalls returns the components of the solved problem that delay many of their steps.
func (p *problem) findStalls(extent *scope) (stalls []program.Stall, err error) {
	suspects := p.listStallSuspects()
	if len(suspects) == 0 && !p.window.HasFailure() {
		return nil, nil
	}
	earlierCount, err := p.countEarlierSuspects(extent, suspects)
	stalledCounts, suspectCount := p.countLeafStalls(), float64(len(suspects)+earlierCount)
	if err != nil || suspectCount < minStallCount && slices.Max(append(stalledCounts, 0)) < minStallCount {
		return nil, err
	}
	timelyCounts := p.countTimelyCalls()
	p.countTimelyActivations(timelyCounts, suspects)
	mayStall := p.markPossibleStalls(suspects, suspectCount/float64(max(len(suspects), 1)), stalledCounts, timelyCounts)
	if !slices.Contains(mayStall, true) {
		return nil, nil
	}
	var evidence []stallEvidence
	if suspectCount >= minStallCount {
		evidence = p.probeStalls(suspects)
	}
	weight := suspectCount / float64(max(min(len(suspects), maxStallProbes), 1))
	counts, rates := make([]float64, len(stalledCounts)), slices.Repeat([]float64{initialStallRate}, len(stalledCounts))
	for range stallIterations {
		for component := range counts {
			counts[component] = stalledCounts[component]
			for _, run := range evidence {
				counts[component] += float64(weight * run.computePosterior(component, rates))
			}
		}
		for component, count := range counts {
			rates[component] = max(count/(count+timelyCounts[component]+1), lattice.UnconfirmedStallScore.Exp())
		}
	}
	for component, rate := range rates {
		ownCount := stalledCounts[component]
		for _, run := range evidence {
			if !run.hasBetterCandidate(component, counts) {
				ownCount += float64(weight * run.computePosterior(component, rates))
			}
		}
		if mayStall[component] && ownCount >= minStallCount && rate >= minStallRate {
			bits := int32((logspace.Bit/2 - logspace.Log(rate)) / logspace.Bit)
			stalls = append(stalls, program.Stall{Component: p.window.Host.Components[component], Bits: max(bits, 1)})
		}
	}
	return stalls, nil
}

// markPossibleStalls returns, by component, whether it would count as stalled if each suspect that can reach it had a stall there, and no other run.
// Each suspect stands for suspectWeight runs.
func (p *problem) markPossibleStalls(suspects []int, suspectWeight float64, stalledCounts, timelyCounts []float64) []bool {
	counts, otherCounts, isReached := slices.Clone(stalledCounts), make([]float64, len(stalledCounts)), make([]bool, len(stalledCounts))
	for run, labels := range p.labels {
		clear(isReached)
		for _, edge := range p.assignment.Lattices[run].Path {
			if label := labels[edge]; label != nil && label.Program != nil {
				isReached[label.Program.ComponentPosition] = true
			}
		}
		target, weight := otherCounts, 1.0
		if _, isSuspect := slices.BinarySearch(suspects, run); isSuspect {
			target, weight = counts, suspectWeight
			markReachable(p.roots[run].Programs[0], isReached, make([]bool, len(p.window.Host.Programs)))
		}
		for component := range target {
			if isReached[component] {
				target[component] += weight
			}
		}
	}
	mayStall := make([]bool, len(counts))
	for component, count := range counts {
		mayStall[component] = count >= minStallCount && count/(count+max(timelyCounts[component], otherCounts[component])+1) >= minStallRate
	}
	return mayStall
}

// markReachable sets isReached for the component of handler, and for those of its hidden receivers.
func markReachable(handler *program.Program, isReached, isVisited []bool) {
	isReached[handler.ComponentPosition] = true
	isVisited[handler.Index] = true
	for index := range handler.Targets {
		for _, receiver := range handler.Targets[index].Hidden {
			if !isVisited[receiver.Index] {
				markReachable(receiver, isReached, isVisited)
			}
		}
	}
}

// computePosterior returns the probability that the run has a stall at component, given the rate of each.
func (e *stallEvidence) computePosterior(component int, rates []float64) float64 {
	total := e.unstalled
	for other, likelihood := range e.likelihoods {
		total += float64(likelihood * rates[other])
	}
	return float64(e.likelihoods[component]*rates[component]) / total
}

// hasBetterCandidate reports whether a component with clearly more stalls, by counts, explains the run about as well as component.
func (e *stallEvidence) hasBetterCandidate(component int, counts []float64) bool {
	for other, likelihood := range e.likelihoods {
		if 4*likelihood >= e.likelihoods[component] && 4*counts[other] > 5*counts[component] {
			return true
		}
	}
	return false
}

// listStallSuspects returns the runs that are implausible, that have a hidden timeout or an unsent call without a blocked flow, or whose
// failure is overdue or has a code that its supposed origin does not send.
// A blocked flow explains the timeouts of a run that has written to it.
func (p *problem) listStallSuspects() (suspects []int) {
	for run := range p.roots {
		path := p.assignment.Lattices[run].Path
		hasUnsent := slices.ContainsFunc(path, func(edge int32) bool { return isUnsent(p.labels[run][edge]) })
		isBlocked := len(p.window.Blocks) > 0 && hasUnsent
		if hasUnsent && !isBlocked || !isBlocked && p.hasOverdueFailureReply(run) && !p.hasRequest(run) || slices.ContainsFunc(path, func(edge int32) bool {
			label := p.labels[run][edge]
			return label != nil && (p.isImplausibleStep(label) || label.HasUnusualCode || p.isOverdueFailure(run, label) ||
				!isBlocked && label.Action == lattice.Expire && label.Instruction.Timeout > 0)
		}) {
			suspects = append(suspects, run)
		}
	}
	return suspects
}

// hasOverdueFailureReply reports whether the reply of run is a failure, and far later than usual. On an idle host a pause fits any such wait.
func (p *problem) hasOverdueFailureReply(run int) bool {
	root := &p.roots[run]
	reply := p.findReply(root.Event)
	return reply != nil && reply.Outbound && reply.Failure && isOverdueReply(root.Programs[0], reply)
}

// isOverdueFailure reports whether label is a captured failure that follows the previous packet of run far later than its handler usually
// sends one. The delay of a failure that the profile hardly has is too uncertain to make that implausible.
func (p *problem) isOverdueFailure(run int, label *lattice.Label) bool {
	return label.Event != assign.None && label.Instruction != nil && label.Instruction.Failure && label.Timing.IsExact() && label.Timing.IsSingle() &&
		p.roots[run].Programs[0].IsSilenceOverdue(label.Timing.Delay())
}

// countLeafStalls returns, by component, how many received calls of leaf handlers are overdue.
func (p *problem) countLeafStalls() []float64 {
	counts := make([]float64, len(p.window.Host.Components))
	for call := range p.window.IterateOverdueCalls {
		if handler := p.window.Host.Programs[call.Handler]; handler.IsLeaf && call.IsChecked() && call.Source.Time >= p.core.Start-visibility &&
			(call.Partner == assign.None || p.window.Events[call.Partner].Source.MaxQueueDelay == 0) {
			counts[handler.ComponentPosition]++
		}
	}
	return counts
}

// countTimelyCalls returns, by component, how many received calls have a reply that is not overdue.
func (p *problem) countTimelyCalls() []float64 {
	counts := make([]float64, len(p.window.Host.Components))
	first, end := p.window.FindRange(timeline.Range{Start: p.core.Start - visibility, End: math.MaxInt64})
	for index := first; index < end; index++ {
		if call := &p.window.Events[index]; call.Handler >= 0 && call.Partner != assign.None {
			if handler := p.window.Host.Programs[call.Handler]; !p.window.IsOverdue(call, handler) {
				counts[handler.ComponentPosition]++
			}
		}
	}
	return counts
}

// countTimelyActivations adds to counts, by component, the hidden replies of the visible runs other than suspects, which ascend.
func (p *problem) countTimelyActivations(counts []float64, suspects []int) {
	for run, labels := range p.labels {
		if _, isSuspect := slices.BinarySearch(suspects, run); isSuspect || p.window.Events[p.roots[run].Event].Source.Time < p.core.Start-visibility {
			continue
		}
		path := p.assignment.Lattices[run].Path
		if slices.ContainsFunc(path, func(edge int32) bool { return p.hashFailure(labels[edge]) != 0 }) {
			continue // a timeout may explain it as well
		}
		for _, edge := range path {
			if label := labels[edge]; isHiddenReply(label) {
				counts[label.Program.ComponentPosition]++
			}
		}
	}
}

// isHiddenReply reports whether label, which may be nil, is a reply within the host.
func isHiddenReply(label *lattice.Label) bool {
	return label != nil && label.Action == lattice.Transmit && label.Depth > 0 && label.Instruction.Operation == program.Reply
}

// probeStalls returns the evidence of at most maxStallProbes of suspects. It changes no lattice of the problem.
func (p *problem) probeStalls(suspects []int) (evidence []stallEvidence) {
	p.jobs = p.jobs[:0]
	for _, run := range selectEvenly(suspects, maxStallProbes) {
		p.jobs = append(p.jobs, job{run: run, preference: p.makePreference(run, false)})
	}
	p.buildLattices(probeBeams, p.budget/probeBudgetDivisor)
	for index := range p.jobs {
		done := &p.jobs[index]
		next := stallEvidence{likelihoods: make([]float64, len(p.window.Host.Components)), unstalled: 1}
		expiryCount := 0.0
		for edge, probability := range p.assignment.ComputeFreeMarginals(done.run, &done.lattice) {
			switch label := done.labels[edge]; {
			case label == nil:
			case label.Action == lattice.Expire:
				expiryCount += probability
			case label.Action == lattice.Stall && label.TimingScore == lattice.UnconfirmedStallScore:
				next.likelihoods[label.Program.ComponentPosition] += probability / lattice.UnconfirmedStallScore.Exp()
				next.unstalled -= probability
			}
		}
		// A message that is merely absent may as well show a stale model.
		if root := &p.roots[done.run]; expiryCount > 0 || p.window.IsOverdue(&p.window.Events[root.Event], root.Programs[0]) {
			next.unstalled = max(next.unstalled, 0)
			evidence = append(evidence, next)
		}
	}
	return evidence
}

// isOverdueReply reports whether reply, which handler has sent, follows its call far later than usual.
func isOverdueReply(handler *program.Program, reply *wire.Event) bool {
	return reply.Call != nil && reply.MaxQueueDelay == 0 && handler.IsOverdue(delay.FromNanoseconds(reply.Time-reply.Call.Time))
}

// isLeafStalled is findStalls for a leaf handler, from its replies of replyType among events. It needs no solution.
func isLeafStalled(handler *program.Program, replyType wire.TypeIndex, events []wire.Event) bool {
	var stalledCount, totalCount float64
	for index := range events {
		if reply := &events[index]; reply.Outbound && reply.From == handler.Component && reply.Type == replyType {
			if totalCount++; isOverdueReply(handler, reply) {
				stalledCount++
			}
		}
	}
	return stalledCount >= minStallCount && stalledCount/(totalCount+1) >= minStallRate
}
