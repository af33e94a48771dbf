package index

import (
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// A caller can give up a call to a healthy callee: a parallel call has failed, a hedged one has won, its own client has left, its deadline
// was spent before, or it has connected to another address. This file finds those calls, which are no evidence against their callees.

const (
	// usualPercentile of the profiled delays gives the duration after which a callee is late. Fewer healthy calls exceed it than an incident needs.
	usualPercentile = 99
	// medianFactor times the median bounds that duration for a call that its caller still needed. The tail of a profile can be that of other
	// callers or of rare inputs, and so exceed a deadline.
	medianFactor = 4
	// maxFallbackDelay bounds how long after a connection attempt a client sends its call to the next address. RFC 8305 waits 250 ms.
	maxFallbackDelay = int64(500 * time.Millisecond)
)

// isLate reports whether duration exceeds what the profile has for call, or reaches a timeout of its caller.
func (r *Rules) isLate(call *infer.Step, duration int64, isNeeded bool) bool {
	timeout := r.getExpectation(call.From, call.Type).shortestTimeout
	return call.Type == wire.UnknownType || duration > r.usualDurations[call.Type] || isNeeded && duration > medianFactor*r.medianDurations[call.Type] ||
		timeout > 0 && duration >= timeout-timeout/ledger.EarlyTimerDivisor
}

// isCallNeeded reports whether run shows no other reason than time to give up its call at index at abandonTime: no other call of that activation
// has failed by then, and none of its type has run beside it, as a hedged one does.
func isCallNeeded(run *infer.Run, index int, abandonTime int64) bool {
	call := &run.Steps[index]
	for position := range run.Steps {
		other := &run.Steps[position]
		if position == index || other.Parent != call.Parent || other.Kind != wire.KindCall || other.SendTime > abandonTime {
			continue
		}
		replyTime := findReplyTime(run, position)
		if replyTime == wire.OpenEnd || replyTime < call.SendTime {
			continue
		} else if other.Type == call.Type || replyTime <= abandonTime && (other.Aborted || findCallFailure(run, position) != position) {
			return false
		}
	}
	return true
}

// isAbandonedEarly reports whether the caller gave up the captured call at index of run before its callee was late, and that callee did not
// hang afterwards.
func (r *Rules) isAbandonedEarly(run *infer.Run, index int, lookup ledger.Lookup) bool {
	call, end := &run.Steps[index], lookup.AbandonTime
	if end == 0 || lookup.IsCloseIgnored {
		return false
	} else if lookup.Reply != nil && isSlowReply(call.Event, lookup.Reply) {
		end = lookup.Reply.Time
	}
	return !r.isLate(call, end-call.Event.GetEarliestWriteTime(), isCallNeeded(run, index, lookup.AbandonTime))
}

// attributeSpentTime returns the attribution of what has taken most of the time of the activation that gave up the call at index at
// abandonTime: the late calls to one callee, or its own processing. It has NoSign if neither has.
func (b *entryBuilder) attributeSpentTime(run *infer.Run, index int, abandonTime int64) (Attribution, error) {
	parent := run.Steps[index].Parent
	if parent == infer.NoStep {
		return Attribution{}, nil
	}
	trigger, end, isNeeded := &run.Steps[parent], abandonTime, isCallNeeded(run, index, abandonTime)
	if replyTime := findReplyTime(run, parent); replyTime != wire.OpenEnd {
		end = max(end, replyTime)
	}
	elapsed, waitSum, lateSums := end-trigger.ReceiveTime, int64(0), map[deployment.ComponentIndex]int64{}
	for position := parent + 1; position < len(run.Steps); position++ {
		call := &run.Steps[position]
		if call.Parent != parent || call.Kind != wire.KindCall {
			continue
		}
		if position == index {
			waitSum += abandonTime - call.SendTime
			continue
		}
		wait := max(0, min(end, findReplyTime(run, position))-call.SendTime)
		if waitSum += wait; b.rules.isLate(call, wait, isNeeded) {
			if lateSums[call.To] += wait; lateSums[call.To] > elapsed/2 {
				return b.attributeStep(run, position)
			}
		}
	}
	if trigger.Kind != wire.KindCall || waitSum > elapsed/2 || !b.rules.isLate(trigger, elapsed, isNeeded) {
		return Attribution{}, nil
	}
	suspect := Suspect{NoReply, trigger.To, b.host, b.host, noCallers}
	if trigger.Event != nil {
		suspect.Witness = trigger.Event.Peer
	}
	return Attribution{Suspect: suspect, Start: trigger.ReceiveTime, End: end}, nil
}

// findOpenCall returns the last captured call that the sender of the message at index of run has made before it, if that had no reply by then.
func findOpenCall(run *infer.Run, index int) *wire.Event {
	message := &run.Steps[index]
	for position, call := range slices.Backward(run.Steps) {
		if call.Kind == wire.KindCall && call.Parent == message.Parent && call.Event != nil && call.Event.Outbound && call.SendTime <= message.SendTime {
			if findReplyTime(run, position) <= message.SendTime {
				return nil
			}
			return call.Event
		}
	}
	return nil
}

// service is a listening port of a host, on any of its addresses.
type service struct {
	host deployment.HostIndex
	port uint16
}

type serviceTile struct {
	service
	tile timeline.Tile
}

// hasAddressFallback reports whether the call at index is a connection attempt after which its run has sent a call to the same service on
// another address. For an attempt that no request explains, any such call of the host counts.
func (b *entryBuilder) hasAddressFallback(run *infer.Run, index int) (bool, error) {
	call := run.Steps[index].Event
	if !call.Outbound || !call.IsConnectionAttempt() || call.Peer == deployment.UnknownHost || len(b.rules.Model.Deployment.Hosts[call.Peer].Addresses) < 2 {
		return false, nil
	}
	span, destination := timeline.Range{Start: call.Time, End: call.Time + maxFallbackDelay}, call.ID.Flow.Destination
	isFallback := func(other *wire.Event) bool {
		return span.Contains(other.Time) && other.ID.Flow.Destination != destination && (other.To == call.To || min(other.To, call.To) == deployment.UnknownComponent) &&
			(index == 0 || slices.ContainsFunc(run.Steps, func(step infer.Step) bool { return step.Event != nil && step.Event.Ref() == other.Ref() }))
	}
	for tile := timeline.TileAt(span.Start); tile <= timeline.TileAt(span.End-1); tile++ {
		calls, err := b.listServiceCalls(serviceTile{service{call.Peer, destination.Port()}, tile})
		if err != nil || slices.ContainsFunc(calls, isFallback) {
			return err == nil, err
		}
	}
	return false, nil
}

// listServiceCalls returns the calls that the host has sent on established connections to a service in a tile.
func (b *entryBuilder) listServiceCalls(key serviceTile) ([]*wire.Event, error) {
	observation, err := b.observer.ReadObservation(b.ctx, b.host, key.tile)
	if err != nil {
		return nil, err
	}
	b.runMissing = append(b.runMissing, observation.Missing...)
	calls, isKnown := b.serviceCalls[key]
	if isKnown {
		return calls, nil
	}
	for index := range observation.Events {
		if event := &observation.Events[index]; event.Outbound && event.Kind == wire.KindCall && !event.IsConnectionAttempt() &&
			(service{event.Peer, event.ID.Flow.Destination.Port()}) == key.service {
			calls = append(calls, event)
		}
	}
	if b.serviceCalls == nil {
		b.serviceCalls = map[serviceTile][]*wire.Event{}
	}
	b.serviceCalls[key] = calls
	return calls, nil
}
