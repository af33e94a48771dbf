package infer

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/wire"
)

// A quiet run has hidden steps, but its rule sends on the wire only rarely, as after a failure. If it succeeded in
// about its usual time, and the window has no message that it could have sent, it competes for nothing. Its tile then
// neither solves nor stores it, and FindRun solves it alone when a query asks for it. Most runs are such runs.

// isQuiet reports whether the tile can leave the run of a trigger to findQuietRun.
func (p *problem) isQuiet(trigger *lattice.Event, handler *program.Program) bool {
	if !handler.IsQuiet() || p.hasUnmodeled || p.window.MayHaveSent(handler) || !trigger.IsSuccess {
		return false
	}
	if trigger.Kind != wire.KindCall {
		return true
	}
	if trigger.Partner == assign.None {
		return false
	}
	reply := &p.window.Events[trigger.Partner]
	return reply.IsSuccess && reply.Time > trigger.Time && reply.Time-trigger.Time <= handler.BoundUsualDuration()
}

// addQuietRuns adds to a solved problem the quiet runs that start shortly before an unexplained message. A stale rule
// may have sent it, so their confidence must fall.
func (p *problem) addQuietRuns(unexplained []*wire.Event) {
	oldCount, next := len(p.roots), p.coreStart
	for _, message := range unexplained {
		start, end := p.window.FindRange(timeline.Range{Start: message.Time - staleStepDelay.Nanoseconds(), End: message.Time})
		for next = max(next, start); next < end; next++ {
			if event := &p.window.Events[next]; !event.IsOutbound && event.Origin != wire.Lost {
				p.addRoots(next, func(handler *program.Program) bool { return !p.isLeaf(event, handler) && p.isQuiet(event, handler) })
			}
		}
	}
	p.buildMissing(narrowBeams)
	p.assignment.DecodeAdded(oldCount)
	if !p.solver.greedy {
		p.assignment.Improve()
	}
	p.eventRuns = p.eventRuns[:0]
}

// findQuietProgram returns the handler that event triggers if that is quiet, and otherwise nil.
func findQuietProgram(host *program.Host, event *wire.Event) *program.Program {
	if event.Outbound || event.Failure || event.Kind == wire.KindReply {
		return nil
	}
	if handler := host.FindProgram(event.To, event.Type); handler != nil && handler.IsQuiet() {
		return handler
	}
	return nil
}

// findQuietRun returns the run of a trigger that the decisions of its tile lack, or nil unless that is quiet.
func (a *assembly) findQuietRun(host *program.Host, trigger *wire.Event) (*Run, error) {
	handler := findQuietProgram(host, trigger)
	if handler == nil {
		return nil, nil
	}
	start := move{event: trigger, confidence: 1}
	if trigger.Kind == wire.KindCall {
		var err error
		if start.reply, err = a.solutions.FindReply(trigger); err != nil || start.reply == nil || start.reply.Failure {
			return nil, err
		}
	}
	a.members = append(a.members[:0], start)
	parsed := a.solver.parseAgain(host, a.members, hostContext{}, handler, narrowBeams, delay.Condition{})
	if len(parsed.moves) == 0 || parsed.moves[len(parsed.moves)-1].action == lattice.Deviate {
		return nil, nil
	}
	run := &Run{Steps: a.replayer.replayMoves(parsed.moves), Confidence: float64(parsed.pathConfidence * parsed.eventConfidence)}
	return run, a.setOriginConfidences(run, parsed.moves)
}
