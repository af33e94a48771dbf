package infer

import (
	"slices"

	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/model/wire"
)

// A release can add a call that the model lacks. If that call fails, the rule explains the failure of its run only by a fault on the
// host itself. A failed call that no run has, and whose reply directly precedes such a failure, is the more probable cause.

// findUnmodeledCalls returns, by run, the index in the core of such a call.
func (p *problem) findUnmodeledCalls(runs []int) map[int]int32 {
	var calls map[int]int32
	for _, index := range p.unexplainedFailures {
		call := &p.window.Events[index]
		if !p.isInCore(index) || call.Kind != wire.KindCall || !call.IsChecked() || call.Next != assign.None || call.Source.MaxQueueDelay > 0 ||
			call.Partner == assign.None || p.window.Events[call.Partner].Origin == wire.Lost {
			continue
		}
		nearestRun, nearest := -1, assign.None
		for _, run := range runs {
			if _, isTaken := calls[run]; isTaken || !p.isInCore(p.roots[run].Event) || p.roots[run].Event > index {
				continue
			}
			failure := p.findOwnFailure(run)
			if failure > call.Partner && (nearest == assign.None || failure < nearest) && p.involvesComponent(run, call.From) &&
				p.window.Events[failure].Time-p.window.Events[call.Partner].Time <= staleStepDelay {
				nearestRun, nearest = run, failure
			}
		}
		if nearestRun >= 0 {
			if calls == nil {
				calls = map[int]int32{}
			}
			calls[nearestRun] = index - p.coreStart
		}
	}
	return calls
}

// findOwnFailure returns the failure reply of run if none of its captured calls has failed, and otherwise assign.None.
func (p *problem) findOwnFailure(run int) int32 {
	root := p.roots[run]
	trigger := &p.window.Events[root.Event]
	if trigger.IsOutbound || !p.hasFailureReply(root.Event) || root.Programs[0].IsLeaf && !p.deviatesFromRule(run) {
		return assign.None
	}
	if slices.ContainsFunc(p.assignment.Lattices[run].Path, func(edge int32) bool {
		label := p.labels[run][edge]
		return label != nil && (label.Action == lattice.Join || label.Event != assign.None && p.isFailedOutcome(label.Outcome) && label.Action == lattice.Transmit)
	}) {
		return assign.None
	}
	return trigger.Partner
}

// addUnmodeledCall adds call and its reply to run, as the cause of the first failure that its sender then sends.
func (a *assembly) addUnmodeledCall(run *Run, call *wire.Event) error {
	reply, err := a.solutions.FindReply(call)
	activation := run.findActivation(&move{event: call})
	if err != nil || reply == nil || !reply.Failure || activation == NoStep {
		return err
	}
	effect := slices.IndexFunc(run.Steps, func(step Step) bool { return step.Parent == activation && step.Failure })
	if effect < 0 || run.Steps[effect].SendTime < reply.EffectiveTime {
		return nil
	}
	run.addUnmodeled(call, activation)
	run.addUnmodeled(reply, len(run.Steps)-1)
	run.Confidence = min(run.Confidence, unknownConfidence)
	former := effect
	for run.Steps[former].Cause != NoStep {
		former = run.Steps[former].Cause
	}
	origin := &run.Steps[former]
	alternative := Origin{
		Step: former, Event: origin.Event, Type: origin.Type, From: origin.From, To: origin.To, Rule: origin.Rule,
		TimedOut: origin.TimedOut, Aborted: origin.Aborted, Probability: unknownConfidence * unknownConfidence,
	}
	run.Steps[effect].Cause = len(run.Steps) - 1
	for index := range run.Steps {
		cause := index
		for cause != effect && cause != NoStep {
			cause = run.Steps[cause].Cause
		}
		if step := &run.Steps[index]; cause == effect {
			step.CauseConfidence, step.AlternativeOrigins = unknownConfidence*run.findPathConfidence(index), []Origin{alternative}
		}
	}
	return nil
}
