package query

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/engine/verdict"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// callWitness implements ledger.Witness for the calls of host.
type callWitness struct {
	tileLoader
	host deployment.HostIndex
	// readers holds the tiles of each host that the witness has read, so that the calls of one tile share them.
	readers map[deployment.HostIndex]*hostReader
}

// forkReader returns a reader of host without dependencies.
func (w callWitness) forkReader(host deployment.HostIndex) *hostReader {
	shared := w.readers[host]
	if shared == nil || shared.holeCount != w.CountHoles() {
		shared = w.newHostReader(host)
		w.readers[host] = shared
	}
	forked := *shared
	forked.dependencies, forked.ledger = dependencies{}, shared.getLedger().Fork(shared.getLedger().Witness)
	return &forked
}

// findEnd returns the caller's or the callee's event of call, and a new reader of that host. reader is nil if the host has no tap, and end
// if its view lacks the call.
func (w callWitness) findEnd(call *wire.Event, isCaller bool) (reader *hostReader, end *wire.Event, err error) {
	if call.Outbound == isCaller {
		return w.forkReader(w.host), call, nil
	} else if call.Peer < 0 || !w.engine.model.Deployment.Hosts[call.Peer].IsCaptured() {
		return nil, nil, nil
	}
	probe, reader := stitch.NewProbe(call.Peer, call), w.forkReader(call.Peer)
	probe.Outbound, probe.Radius = isCaller, stitch.MaxSkew
	if end, _, err = reader.findOtherEnd(probe); end == nil && err == nil {
		end, _, err = reader.findRetransmittedEvent(probe)
	}
	return reader, end, err
}

// MeasureWait implements ledger.Witness.
func (w callWitness) MeasureWait(call *wire.Event) (int64, []timeline.Missing, error) {
	reader, sent, err := w.findEnd(call, true)
	measureWait := verdict.MeasureWait
	if reader == nil {
		reader, sent, measureWait = w.forkReader(w.host), call, verdict.MeasureNestedWait
	}
	if sent == nil || err != nil {
		return 0, reader.listUnreadable(), err
	}
	match, missing, err := reader.findRunAssumingLoss(sent)
	if match.Run == nil || err != nil {
		return 0, missing, err
	}
	return measureWait(match.Run, match.Step, w.engine.model.Parameters.MaxActivation), missing, nil
}

// IsUndelivered implements ledger.Witness.
func (w callWitness) IsUndelivered(call *wire.Event) (bool, []timeline.Missing, error) {
	reader, received, err := w.findEnd(call, false)
	if received == nil || !received.DeliveryUnknown || err != nil {
		return received == nil && reader != nil && len(reader.missing) == 0, reader.listUnreadable(), err
	}
	match, missing, err := reader.findRunAssumingLoss(received)
	showsDelivery := func(step infer.Step) bool {
		return step.Event != nil && step.Event.Outbound && step.Event.Origin != wire.Lost
	}
	return len(match.PossibleLoss) == 0 && (match.Run == nil || !slices.ContainsFunc(match.Run.Steps, showsDelivery)), missing, err
}

// HasGivenUp implements ledger.Witness.
func (w callWitness) HasGivenUp(call *wire.Event) (bool, []timeline.Missing, error) {
	reader, sent, err := w.findEnd(call, true)
	if sent == nil || err != nil {
		return false, reader.listUnreadable(), err
	}
	match, missing, err := reader.findRunAssumingLoss(sent)
	if match.Run == nil || err != nil {
		return false, missing, err
	}
	unproved := ledger.Lookup{Ending: ledger.Ending{Status: ledger.Absent, IsUnproved: true}}
	return !w.engine.site.DecideCall(verdict.NewCall(sent, unproved, match.Run, match.Step)).MayHaveSucceeded(), missing, nil
}

// findRunAssumingLoss returns the run of call under assumedLoss, and the unreadable coverage on which that and the earlier reads of r depend.
func (r *hostReader) findRunAssumingLoss(call *wire.Event) (stitch.Match, []timeline.Missing, error) {
	missing := r.listUnreadable()
	r.witness = assumedLoss{call.Ref()}
	r.ledger = r.ledger.Fork(r.witness)
	r.ledger.AssumedLoss = call.Ref()
	match, err := r.FindRun(r.ctx, stitch.NewProbe(r.host, call))
	r.missing = append(missing, match.Missing...)
	return match, r.listUnreadable(), err
}

// IsSilentAtPeer implements ledger.Witness.
func (w callWitness) IsSilentAtPeer(call *wire.Event) (bool, []timeline.Missing, error) {
	reader, end, err := w.findEnd(call, !call.Outbound)
	if end == nil || err != nil {
		return true, reader.listUnreadable(), err
	}
	isSilent, missing, err := reader.getLedger().IsSilent(end)
	reader.addMissing(missing, true)
	return isSilent, reader.listUnreadable(), err
}

// listUnreadable returns the ranges of r.missing that were captured. r may be nil.
func (r *hostReader) listUnreadable() []timeline.Missing {
	if r == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.missing), func(absent timeline.Missing) bool { return !absent.IsUnreadable() })
}

// assumedLoss is the ledger.Witness by which the first loss that can hold the reply to call does so, or by which that call
// never arrived. It knows nothing of other calls.
type assumedLoss struct{ call wire.Ref }

var _ ledger.Witness = assumedLoss{}

// MeasureWait implements ledger.Witness.
func (a assumedLoss) MeasureWait(call *wire.Event) (int64, []timeline.Missing, error) {
	if call.Ref() == a.call {
		return 1, nil, nil
	}
	return 0, nil, nil
}

// IsUndelivered implements ledger.Witness.
func (a assumedLoss) IsUndelivered(call *wire.Event) (bool, []timeline.Missing, error) {
	return call.Ref() == a.call, nil, nil
}

// HasGivenUp implements ledger.Witness.
func (a assumedLoss) HasGivenUp(call *wire.Event) (bool, []timeline.Missing, error) {
	return call.Ref() == a.call, nil, nil
}

// IsSilentAtPeer implements ledger.Witness.
func (assumedLoss) IsSilentAtPeer(*wire.Event) (bool, []timeline.Missing, error) {
	return true, nil, nil
}
