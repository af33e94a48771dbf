package index

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/engine/verdict"
	"kilntrace/internal/model/wire"
)

// needsRun reports whether the run of call can change the verdict that the packets give it, for a reply that is not nil.
func (b *entryBuilder) needsRun(call, reply *wire.Event) bool {
	return call.Outbound && !call.IsConnectionAttempt() && (len(b.isIrregular) > 0 && b.isIrregular[call.Ref()] || call.MaxQueueDelay > 0 ||
		reply.Origin != wire.Captured || reply.Time-call.Time > timeline.TileLength || // no single tile has weighed such a reply
		reply.IsCutResponse || infer.HasLateBody(reply) || b.rules.timeouts.MayBeLate(call, reply))
}

// addCall adds the finding of call, if its verdict is a possible failure.
func (b *entryBuilder) addCall(call *wire.Event) error {
	lookup, err := b.observer.FindReply(b.ctx, b.host, call)
	if err != nil {
		return err
	}
	reply, finding := lookup.Reply, Finding{b.newRecord(call), Unanswered}
	decided := b.rules.timeouts.DecideCall(verdict.NewCall(call, lookup, nil, 0))
	isAmbiguous := call.Outbound && (decided.MayHaveFailed() || lookup.IsOneWay) && len(decided.Candidates) > 0
	if isAmbiguous || reply != nil && b.needsRun(call, reply) {
		run, index, err := b.findRun(call)
		if err != nil {
			return err
		}
		decided = b.rules.timeouts.DecideCall(verdict.NewCall(call, lookup, run, index))
	}
	isFinding := b.describeCall(&finding, call, lookup, decided)
	if isFinding {
		if err := b.completeRecord(&finding.Record, call); err != nil {
			return err
		}
	}
	finding.Origin = finding.getOwnOrigin()
	if err := b.attributeCall(&finding, call, lookup, isFinding); err != nil {
		return err
	}
	if err := b.addPendingWait(&finding, call, lookup, decided); err != nil {
		return err
	}
	if finding.IsPossible && !decided.IsConfidentFailure() {
		finding.Origin.Attribution = Attribution{} // it is no symptom
	}
	switch {
	case isFinding && call.Origin == wire.Recovered && call.IsConnectionAttempt():
		b.entry.Recovered = append(b.entry.Recovered, finding) // gives the callee's finding its type
	case isFinding && call.Origin == wire.Recovered:
		b.entry.RecoveredCalls = append(b.entry.RecoveredCalls, RecoveredCall{finding, call.PeerTime})
	case isFinding:
		b.entry.TapFindings = append(b.entry.TapFindings, finding)
	case reply != nil && (isSlowReply(call, reply) || isAmbiguous && reply.IsBodyUnfinished): // overrules the callee's finding
		b.entry.Recovered = append(b.entry.Recovered, finding)
	}
	return b.addDependencies(&finding, call, lookup)
}

// describeCall copies the verdict on call to finding, and reports whether that is to be listed.
func (b *entryBuilder) describeCall(finding *Finding, call *wire.Event, lookup ledger.Lookup, decided verdict.Verdict) bool {
	reply := lookup.Reply
	finding.ConnectionError, finding.IsPossible = call.ConnectionError, decided.MayHaveSucceeded()
	if lookup.IsOneWay && !decided.MayHaveFailed() {
		return false
	} else if reply == nil {
		finding.Duration = b.measureSilence(call, lookup.Missing)
		return finding.Duration >= min(minSilence, b.rules.Model.Parameters.MaxActivation)
	}
	finding.Duration = reply.Time - call.Time
	switch {
	case reply.IsConnectionFailure():
		if finding.ConnectionError = reply.ConnectionError; decided.Outcome == trace.Timeout { // before the connection ended
			finding.Origin.Outcome = NoTimelyReply
		}
	case decided.Outcome == trace.Timeout:
		if finding.Kind = Timeout; infer.HasLateBody(reply) {
			finding.Duration += reply.BodyDelay
		}
	}
	return decided.MayHaveFailed()
}

// addDependencies records the absent coverage that can change the finding of call, or the origin of its lost reply.
func (b *entryBuilder) addDependencies(finding *Finding, call *wire.Event, lookup ledger.Lookup) error {
	missing := append(b.takeRunMissing(), lookup.Missing...)
	coverageDependencies := appendCoverageDependencies(nil, missing, finding.getSubject(), getInstant(call.Time))
	if reply := lookup.Reply; reply != nil && reply.Origin == wire.Lost && !call.Outbound && call.Peer >= 0 &&
		b.rules.Model.Deployment.Hosts[call.Peer].IsCaptured() {
		lostDependencies, err := b.addLostFailure(call)
		if err != nil {
			return err
		}
		for _, dependency := range lostDependencies {
			missing, coverageDependencies = append(missing, dependency.Missing), append(coverageDependencies, dependency)
		}
	}
	if !timeline.HasTransient(missing) {
		b.entry.Missing, b.entry.CoverageDependencies = append(b.entry.Missing, missing...), append(b.entry.CoverageDependencies, coverageDependencies...)
		return nil
	}
	b.entry.OpenCalls = append(b.entry.OpenCalls, OpenCall{call.Time, finding.Key})
	b.openMissing, b.entry.OpenDependencies = append(b.openMissing, missing...), append(b.entry.OpenDependencies, coverageDependencies...)
	return nil
}

// isSlowReply reports whether the other tap can find call unanswered if its capture ends before reply.
func isSlowReply(call, reply *wire.Event) bool {
	return reply.Origin != wire.Lost && reply.Time-call.Time >= minSilence-replyTimeTolerance
}

// measureSilence returns for how long after call the tap would have seen a reply.
func (b *entryBuilder) measureSilence(call *wire.Event, missing []timeline.Missing) int64 {
	span := timeline.Range{Start: call.Time, End: call.Time + b.rules.Model.Parameters.MaxActivation}
	for _, absent := range missing {
		if absent.Host == b.rules.Model.Deployment.Hosts[b.host].Name && absent.Overlaps(span) {
			span.End = max(span.Start, absent.Start)
		}
	}
	return span.End - call.Time
}

// markIrregularCalls adds those of tile to b.isIrregular, and returns the absent coverage on which they depend.
func (b *entryBuilder) markIrregularCalls(tile timeline.Tile) ([]timeline.Missing, error) {
	calls, missing, err := b.observer.ListIrregularCalls(b.ctx, b.host, tile)
	for _, call := range calls {
		b.isIrregular[call] = true
	}
	return missing, err
}
