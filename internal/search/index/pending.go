package index

import (
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/engine/verdict"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// A caller without a timeout waits for a hung callee, and fails its other requests once its pool has no free connection. None of its calls
// then fails. This file records those that it awaits, since they are the only evidence against the callee.

// addPendingWait records a pendingWait if call, which finding describes, is one.
func (b *entryBuilder) addPendingWait(finding *Finding, call *wire.Event, lookup ledger.Lookup, decided verdict.Verdict) error {
	reply := lookup.Reply
	if !call.Outbound || call.ID.Flow.Transport != wire.TCP || call.Type == wire.UnknownType || lookup.IsOneWay || lookup.AbandonTime != 0 ||
		decided.Outcome == trace.Timeout || reply != nil && (reply.Origin == wire.Lost || reply.IsConnectionFailure()) ||
		finding.Duration < max(minSilence, b.rules.usualDurations[call.Type]) {
		return nil
	}
	record := finding.Record
	if err := b.completeRecord(&record, call); err != nil || min(record.From, record.To) == deployment.UnknownComponent {
		return err
	}
	suspect := Suspect{NoReply, record.To, call.Peer, b.host, [2]deployment.ComponentIndex{record.From, record.From}}
	attribution := Attribution{Suspect: suspect, Start: call.Time, End: wire.OpenEnd, CallKey: finding.Key}
	if reply != nil {
		attribution.End = reply.Time
	}
	b.entry.Waits = append(b.entry.Waits, Wait{Key: finding.Key, Time: call.Time, Attribution: attribution, Kind: pendingWait})
	return nil
}

// listPendingCalls returns a request for each pendingWait in the block, with the suspect at which its wait ends.
func (r *rollup) listPendingCalls(waits waitIndex) (requests []countedRequest) {
	var findings []Finding
	span := r.block.Range()
	for _, history := range r.histories {
		if history == nil {
			continue
		}
		for _, entry := range history.listEntries(span.Start, span.End) {
			for _, wait := range entry.Waits {
				if wait.Kind != pendingWait {
					continue
				}
				attribution := waits.resolveAttribution(wait.Attribution)
				if attribution.Callers, attribution.Start, attribution.End = wait.Callers, wait.Start, wait.End; attribution.Sign.IsOfPath() {
					attribution.Component = deployment.UnknownComponent
				}
				record := Record{Key: wait.Key, Time: wait.Time, Host: history.host, Type: wire.UnknownType, CallType: wire.UnknownType, Origin: Origin{Attribution: attribution}}
				if attribution.Sign != NoSign {
					findings = append(findings, Finding{record, Unanswered})
				}
			}
		}
	}
	for _, finding := range sortByPosition(findings) {
		requests = append(requests, countedRequest{Finding: finding, previous: newPreviousSuspects(nil), isPending: true})
	}
	return requests
}
