package infer

import (
	"cmp"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// No tile can predict where a run continues after a wait that the model lacks. Such a run looks incomplete without that message, so the
// tiles of its wait are then searched for one that it can have sent.

// findUnexplainedWait returns the range in which the members of run leave room for such a message. It is empty if the model explains run.
func (a *assembly) findUnexplainedWait(run *Run) (wait timeline.Range) {
	start := &a.members[0]
	if !start.event.Outbound && start.reply != nil {
		if slices.ContainsFunc(run.Steps, func(step Step) bool { return step.Stall > 0 || step.TimedOut || step.Rule == UnmodeledRule }) {
			wait = timeline.Range{Start: start.event.Time, End: start.reply.Time + staleStepDelay.Nanoseconds()}
		}
		return wait
	}
	for _, call := range a.members {
		if call.event.Kind != wire.KindCall || call.instruction == nil || call.instruction.Timeout > 0 {
			continue
		}
		end := call.event.Time + a.solver.library.Model.Parameters.MaxActivation
		if call.reply != nil {
			end = call.reply.Time
		}
		if a.parts[0].host.MayHaveFailed(call.event, nil, end) {
			wait = wait.Hull(timeline.Range{Start: call.event.Time, End: end})
		}
	}
	return wait
}

// followWait adds the parts of the run in those tiles of wait that hold a message which it can have sent, and after its stalls.
func (a *assembly) followWait(wait timeline.Range) error {
	if err := a.followStalls(); err != nil {
		return err
	}
	if err := a.followStuckCalls(); err != nil {
		return err
	}
	host, handler := a.parts[0].host, a.parts[0].moves[0].program
	mayContinue := func(message *wire.Event) bool {
		return message.Outbound && message.Kind != wire.KindReply && wait.Contains(message.Time) && host.CanSend(handler, message) &&
			slices.ContainsFunc(a.members, func(member move) bool { return mayShareRun(member.event, message) })
	}
	isBounded, budget := !a.members[0].event.Outbound && a.members[0].reply != nil, maxWaitScans
	for tile := timeline.TileAt(wait.Start); tile.Range().Start < wait.End && (isBounded || budget > 0); tile++ {
		if slices.Contains(a.tiles, tile) {
			continue
		}
		observation, err := a.solutions.ReadObservation(tile, true)
		if err != nil {
			return err
		}
		if budget -= len(observation.Events); containsEvent(observation.Events, mayContinue) {
			a.addTiles(tile.Range().Start, tile.Range().Start)
			if err := a.visitTiles(); err != nil {
				return err
			}
		}
	}
	return nil
}

func mayLackReply(call move) bool { return call.reply == nil || call.reply.MayBeUndelivered() }

// isStuck reports whether m is a call of a mined rule to a blocked flow or to a stalled component, or one without a timely reply.
func (a *assembly) isStuck(m move) bool {
	if m.action != lattice.Transmit || m.instruction.Operation != program.Call || !m.instruction.IsMined ||
		m.instruction.Timeout > 0 && !m.instruction.IsTimeoutRevealed {
		return false
	}
	if m.event != nil {
		return mayLackReply(m) || m.event.MaxQueueDelay > 0 || m.instruction.IsOverdue(delay.FromNanoseconds(m.reply.Time-m.event.Time))
	}
	return m.isUnsent() || slices.ContainsFunc(m.program.Targets[m.instruction.Index].Hidden, func(callee *program.Program) bool {
		return callee.Component == m.to && callee.StallScore.IsPossible()
	})
}

// followStuckCalls adds the tile in which the run reports a stuck call by a failure event. The first tile of the run need not know that event
// or the timeout, so the search ends only once a later tile has revealed that timeout, and it has passed.
func (a *assembly) followStuckCalls() error {
	stuck := slices.DeleteFunc(slices.Clone(a.moves), func(m move) bool { return !a.isStuck(m) })
	if len(stuck) == 0 || slices.ContainsFunc(a.members, func(member move) bool { return member.event.Outbound && member.event.Failure }) {
		return nil
	}
	host, start, memberCount := a.parts[0].host, a.members[0].event.Time, len(a.members)
	for _, member := range a.members {
		if member.event.MaxQueueDelay == 0 {
			start = max(start, member.event.Time)
		}
	}
	mayReport := func(failure *wire.Event) bool {
		return failure.Outbound && failure.Failure && failure.Kind == wire.KindEvent && failure.Time > a.members[0].event.Time &&
			slices.ContainsFunc(stuck, func(call move) bool {
				return slices.ContainsFunc(host.ListFailureSenders(failure), func(sender *program.Program) bool { return sender.Awaits(host.Programs[call.program.Index]) })
			})
	}
	end, budget := start+maxTimeoutLookback, maxWaitScans
	if reply := a.members[0].reply; reply != nil && reply.Outbound && reply.Time-a.members[0].event.Time >= minStall {
		end = reply.Time // it has awaited the call
	} else if !slices.ContainsFunc(stuck, mayLackReply) {
		end = slices.MaxFunc(stuck, func(a, b move) int { return cmp.Compare(a.reply.Time, b.reply.Time) }).reply.Time
	}
	for tile := timeline.TileAt(a.members[0].event.Time); tile <= timeline.TileAt(end) && budget > 0 && len(a.members) == memberCount; tile++ {
		observation, err := a.solutions.ReadObservation(tile, true)
		if err != nil {
			return err
		}
		if budget -= len(observation.Events); !containsEvent(observation.Events, mayReport) {
			continue
		}
		a.addTiles(tile.Range().Start, tile.Range().Start)
		if err := a.visitTiles(); err != nil {
			return err
		}
		later, err := readDecisions(a.solutions, tile)
		if err != nil {
			return err
		}
		for _, timeout := range later.host.Variant.Timeouts {
			if slices.ContainsFunc(stuck, func(call move) bool { return getCallSite(call.program, call.instruction) == timeout.CallSite }) {
				end = min(end, start+timeout.Duration.Nanoseconds()+visibility)
			}
		}
	}
	return nil
}

// followStalls adds the tile in which each stalled hidden callee of the run sends a rare key of it.
func (a *assembly) followStalls() error {
	for _, stalled := range a.moves {
		if stalled.action == lattice.Suspend && stalled.depth > 0 && stalled.instruction.Operation != program.Reply &&
			stalled.program.StallScore.IsPossible() && !stalled.program.IsQuiet() {
			if err := a.searchBacklog(stalled.program.Component); err != nil {
				return err
			}
		}
	}
	return a.visitTiles()
}

// searchBacklog is followStalls for one component. It ends once that has sent in backlogTileCount tiles, since it has then resumed.
func (a *assembly) searchBacklog(stalled deployment.ComponentIndex) error {
	const backlogTileCount = 3
	host, start := a.parts[0].host, a.members[0].event
	last, activeCount := timeline.TileAt(start.Time+a.solver.library.Model.Parameters.MaxActivation), 0
	for tile, budget := timeline.TileAt(start.Time), maxWaitScans; tile <= last && budget > 0 && activeCount < backlogTileCount; tile++ {
		observation, err := a.solutions.ReadObservation(tile, true)
		if err != nil {
			return err
		}
		sentCount, keyCount := 0, 0
		for index := range observation.Events {
			if message := &observation.Events[index]; message.Outbound && message.From == stalled && message.Time > start.Time+minStall {
				if sentCount++; isSentRequest(message) && host.CanSend(a.parts[0].moves[0].program, message) && countSharedValues(message, start) > 0 {
					keyCount++
				}
			}
		}
		if keyCount > 0 {
			if keyCount <= maxCandidateRuns {
				a.addTiles(tile.Range().Start, tile.Range().Start)
			}
			break
		}
		budget, activeCount = budget-len(observation.Events), activeCount+min(sentCount, 1)
	}
	return nil
}
