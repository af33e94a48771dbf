package query

import (
	"errors"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/engine/verdict"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// addEndings sets match.Endings, and requires the coverage that may hold the replies which its run awaits.
func (r *hostReader) addEndings(match *stitch.Match) error {
	steps := match.Run.Steps
	for index := range steps {
		step := &steps[index]
		if step.Event == nil {
			continue
		}
		if step.Kind == wire.KindReply && step.Parent != infer.NoStep && (step.Event.Origin == wire.Lost || step.Event.IsDiscarded) {
			index, step = step.Parent, &steps[step.Parent]
		} else if !slices.Contains(r.openCalls, step.Event.Ref()) {
			continue
		}
		call := step.Event
		if call == nil || call.Kind != wire.KindCall {
			continue
		}
		lookup, err := r.getLedger().FindReply(call)
		if err != nil {
			return err
		}
		match.Endings = append(match.Endings, stitch.CallEnding{Step: index, Ending: lookup.Ending})
		// After a timeout the run has continued, and the callee's run shows whether it is cut off.
		mayNeverHaveArrived := call.Origin == wire.Recovered && !call.Outbound && call.ID.Flow.Transport == wire.UDP
		if !mayNeverHaveArrived && !step.TimedOut {
			r.missing = append(r.missing, lookup.Missing...)
		}
	}
	return nil
}

// mayLackReply reports whether the verdict on call is a possible failure without a reply that its caller can have read. It names the
// absent coverage that leaves this open.
func (r *hostReader) mayLackReply(call *wire.Event) (bool, error) {
	lookup, err := r.getLedger().FindReply(call)
	r.addMissing(lookup.Missing, false)
	if err != nil || lookup.Status == ledger.Found && !lookup.Reply.MayEndCallInFailure() {
		return false, err
	}
	decided := r.engine.site.DecideCall(verdict.NewCall(call, lookup, nil, 0))
	isDoubted := decided.MayHaveFailed() && decided.Outcome == "" // the caller's run can rule the failure out
	if isDoubted && !call.Outbound && lookup.Status == ledger.Found && lookup.Reply.IsBodyUnfinished {
		reader, sent, err := callWitness{r.tileLoader, r.host, map[deployment.HostIndex]*hostReader{}}.findEnd(call, true)
		if err != nil {
			return false, err
		} else if reader != nil && sent != nil {
			hasFailed, err := reader.mayLackReply(sent)
			r.addMissing(reader.missing, false)
			return hasFailed, err
		}
	}
	if isDoubted && call.Outbound {
		match, err := r.newHostReader(r.host).FindRun(r.ctx, stitch.NewProbe(r.host, call))
		if r.addMissing(match.Missing, false); err != nil || match.Run == nil {
			return false, err
		}
		decided = r.engine.site.DecideCall(verdict.NewCall(call, lookup, match.Run, match.Step))
	}
	return decided.MayHaveFailed(), nil
}

// listIrregularCalls is infer.Solution.ListIrregularCalls, with the absent coverage on which that depends.
func (r *hostReader) listIrregularCalls(tile timeline.Tile) ([]wire.Ref, []timeline.Missing, error) {
	solved, err := r.loadSolution(tile)
	if err != nil {
		return nil, nil, err
	}
	calls, err := solved.ListIrregularCalls()
	if errors.Is(err, infer.ErrInvalidDecisions) && !r.ignoresDecisions {
		r.ignoreDecisions()
		return r.listIrregularCalls(tile)
	}
	return calls, solved.missing, err
}
