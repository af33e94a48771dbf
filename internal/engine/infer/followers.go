package infer

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Runs that share a hidden call compete for no event, so nothing couples their lattices. If that call fails, however,
// they all send their failures at once. The run that started first sent the call, and the others joined it.

// weighHiddenJoins rescores the edges on which a run joins a hidden call that fails, and names its leader in them.
func (p *problem) weighHiddenJoins(run int) {
	for edge, label := range p.labels[run] {
		if label == nil || label.Action != lattice.Join || label.Shared != assign.None || !p.isFailedOutcome(label.Outcome) {
			continue
		}
		failure := p.findSentFailure(run, label.Program.Component)
		if failure == assign.None {
			continue
		}
		score := isolatedFailureScore
		if leader, isEqual := p.findLeader(run, failure); leader != assign.None {
			// Edges can have one label in common.
			p.labels[run][edge], score = new(*label), sharedFailureScore
			p.labels[run][edge].Shared = leader
			if isEqual {
				score += equalFailureScore
			}
		}
		p.assignment.Lattices[run].Edges[edge].Score += score
	}
}

func (p *problem) isFailedOutcome(outcome wire.TypeIndex) bool {
	return outcome == program.Timeout || outcome == program.Aborted || outcome >= 0 && p.solver.library.Model.Types[outcome].Failure
}

// findSentFailure returns the first captured failure message that component sends on the chosen path of run, or assign.None.
func (p *problem) findSentFailure(run int, component deployment.ComponentIndex) int32 {
	path, labels := p.assignment.Lattices[run].Path, p.labels[run]
	index := slices.IndexFunc(path, func(edge int32) bool {
		label := labels[edge]
		return label != nil && label.Action == lattice.Transmit && label.Event != assign.None && label.Program.Component == component &&
			p.window.Events[label.Event].IsFailure
	})
	if index < 0 {
		return assign.None
	}
	return labels[path[index]].Event
}

// findLeader considers the runs that started before run, and in which the sender of failure sends another failure at about
// the same time, or an equal one while run is open: many followers queue for their replies. For the earliest it returns that message, or
// its call if it is a reply, and whether that failure is an equal one. It returns assign.None if there is none.
func (p *problem) findLeader(run int, failure int32) (leader int32, isEqual bool) {
	events := p.window.Events
	own, ownStart := &events[failure], events[p.roots[run].Event].Time
	leader, leaderStart := assign.None, ownStart
	first, end := p.window.FindRange(timeline.Range{
		Start: p.window.Origin + min(ownStart, own.Time-sharedFailureRadius).Nanoseconds(), End: own.Source.Time + sharedFailureRadius.Nanoseconds(),
	})
	for index := max(first, failure-maxCandidateScan); index < min(end, failure+maxCandidateScan); index++ {
		other := &events[index]
		if !other.IsOutbound || !other.IsFailure || other.From != own.From || index == failure {
			continue
		}
		hasEqualFields := other.IsEqualFailure(own)
		if other.Time < own.Time-sharedFailureRadius && !hasEqualFields {
			continue
		}
		request, start := other.Partner, other.Partner
		if owner := p.assignment.Events[index].Owner; owner != assign.None {
			request, start = index, p.roots[owner].Event
		}
		if start != assign.None && events[start].Time < leaderStart {
			leader, leaderStart, isEqual = request, events[start].Time, hasEqualFields
		}
	}
	return leader, isEqual
}
