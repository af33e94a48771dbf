package infer

import (
	"slices"

	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// estimateOmissionProbabilities returns, for the runs of the tile, the probability that they lack an unexplained message.
// If a rule can send the message, it probably belongs to a run that was active just before it, or else to
// one whose rule is stale. If none can, any run through the sender may have sent it.
func (p *problem) estimateOmissionProbabilities(runs []int) map[int]float32 {
	omissionProbabilities, unmodeledCounts := map[int]float32{}, map[deployment.ComponentIndex]int{}
	addCandidateRuns := func(candidateRuns []int, probability float32) {
		for rank, run := range candidateRuns {
			omissionProbabilities[run] = max(omissionProbabilities[run], probability/float32(1+4*rank))
		}
	}
	for _, index := range p.coreRequests {
		switch event := &p.window.Events[index]; {
		case event.Kind == wire.KindEvent && event.IsOutbound && event.Source.Failure && p.assignment.Events[index].Owner != assign.None:
			addCandidateRuns(slices.DeleteFunc(p.listRecentRuns(event), func(run int) bool { return !p.ignoresFailure(run) }),
				staleOmissionProbability)
		case p.assignment.Events[index].Owner != assign.None || p.assignment.Events[index].Unexplained == 0:
		case event.Stream >= 0:
			addCandidateRuns(p.listCandidateRuns(event), candidateOmissionProbability)
			addCandidateRuns(p.listRecentRuns(event), staleOmissionProbability)
		case event.Source.Origin != wire.Lost:
			addCandidateRuns(p.listRecentRuns(event), staleOmissionProbability)
			unmodeledCounts[event.Source.From]++
		}
	}
	for sender, count := range unmodeledCounts {
		candidateRuns := slices.DeleteFunc(slices.Clone(runs), func(run int) bool { return !p.involvesComponent(run, sender) })
		for _, run := range candidateRuns {
			omissionProbabilities[run] = max(omissionProbabilities[run], min(float32(count)/float32(len(candidateRuns)), unknownConfidence))
		}
	}
	return omissionProbabilities
}

// ignoresFailure reports whether the last wire message of a run is a failure that it received. If its component
// then sends a failure, the rule probably lacks that step, even where another run can explain it.
func (p *problem) ignoresFailure(run int) bool {
	last := assign.None
	for event := range p.iterateEvents(run) {
		last = max(last, event)
	}
	return last != assign.None && p.window.Events[last].Kind == wire.KindReply && !p.window.Events[last].IsOutbound &&
		p.window.Events[last].Source.Failure
}

// involvesComponent reports whether the chosen path of a run has an activation of component, which may be unknown.
func (p *problem) involvesComponent(run int, component deployment.ComponentIndex) bool {
	return component == deployment.UnknownComponent || slices.ContainsFunc(p.assignment.Lattices[run].Path, func(edge int32) bool {
		return p.labels[run][edge] != nil && p.labels[run][edge].To == component
	})
}

// listRecentRuns returns the runs through the sender of a message that have an event shortly before it, the latest first.
func (p *problem) listRecentRuns(message *lattice.Event) []int {
	return p.listPrecedingRuns(message, message.Time-staleStepDelay, func(run int) bool {
		return p.involvesComponent(run, message.Source.From)
	})
}

// isUnexplainedFailure reports whether no run has an event that is a sent failure, or a sent call with a failure reply.
func (p *problem) isUnexplainedFailure(index int32) bool {
	sent, entry := &p.window.Events[index], &p.assignment.Events[index]
	if sent.Kind == wire.KindReply || !sent.IsOutbound || sent.IsFollower || entry.Owner != assign.None ||
		entry.Unexplained == 0 && sent.Stream >= 0 {
		return false
	}
	return sent.Source.Failure || sent.Partner != assign.None && p.window.Events[sent.Partner].Source.Failure
}

// boundByUnexplainedFailures returns the highest confidence of a run in which a failure originates on this host. If
// a failed call that no run has lies within the run, the failure may well propagate that one. A failure event that no
// run has may report the true origin, also shortly after the run.
func (p *problem) boundByUnexplainedFailures(run int) float32 {
	if len(p.unexplainedFailures) == 0 || !slices.ContainsFunc(p.assignment.Lattices[run].Path, func(edge int32) bool {
		label := p.labels[run][edge]
		return label != nil && (label.IsFault || label.Action == lattice.Expire || label.Action == lattice.Abort)
	}) {
		return 1
	}
	first, last := p.roots[run].Event, assign.None
	for event := range p.iterateEvents(run) {
		last = max(last, event)
	}
	bound, end := float32(1), p.window.Events[max(first, last)].Time
	root := &p.window.Events[first]
	for _, index := range p.unexplainedFailures {
		call := &p.window.Events[index]
		// The root of a timer's run is its first wire message, which its hidden steps precede.
		isEarlier := index < first && (!root.IsOutbound || call.Time < root.Time-staleStepDelay)
		if isEarlier || call.Partner > last || call.Time > end+staleStepDelay ||
			!p.involvesComponent(run, call.Source.From) {
			continue
		}
		if call.Partner != assign.None && end-p.window.Events[call.Partner].Time <= staleStepDelay {
			return unknownConfidence
		}
		bound = approximateConfidence
	}
	return bound
}
