package index

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// minSilence is how long a tap must have kept capturing before an absent message is a finding.
const minSilence = int64(time.Second)

// replyTimeTolerance bounds the difference between the times from a call to its reply at the two taps.
const replyTimeTolerance = int64(100 * time.Millisecond)

// Observer is the part of a query.Session or a query.Derivation that an Entry needs.
type Observer interface {
	stitch.Source
	ReadObservation(ctx context.Context, host deployment.HostIndex, tile timeline.Tile) (*wire.Observation, error)
	FindReply(ctx context.Context, host deployment.HostIndex, call *wire.Event) (*wire.Event, []timeline.Missing, error)
}

type streamKey struct {
	sender    deployment.ComponentIndex
	typeIndex wire.TypeIndex
}

// capturedCall is a call of the slot. It repeats the call's time, so that pairing reads few events.
type capturedCall struct {
	time        int64
	call, reply *wire.Event // reply is nil until it is found
}

// entryBuilder accumulates the events of one host and slot, in time order.
type entryBuilder struct {
	ctx         context.Context
	rules       *Rules
	observer    Observer
	host        deployment.HostIndex
	entry       Entry
	calls       []capturedCall    // in time order
	activities  map[streamKey]int // index of the stream's latest element of entry.Activities
	traffic     map[timeline.Tile]tileTraffic
	openMissing []timeline.Missing // of entry.OpenCalls
	runMissing  []timeline.Missing // of the runs that were found for the current finding
}

// BuildEntry returns the findings that the tap of host captured in span, which is whole tiles of one slot. The caller
// sets Provenance.
func BuildEntry(ctx context.Context, rules *Rules, observer Observer, host deployment.HostIndex, span timeline.Range) (*Entry, error) {
	b := &entryBuilder{ctx: ctx, rules: rules, observer: observer, host: host, activities: map[streamKey]int{}, traffic: map[timeline.Tile]tileTraffic{}}
	nextTile := timeline.TileAt(span.End)
	for tile := timeline.TileAt(span.Start); tile < nextTile; tile++ {
		if err := b.addTile(tile); err != nil {
			return nil, err
		}
	}
	if err := b.pairLaterReplies(nextTile); err != nil {
		return nil, err
	}
	for _, captured := range b.calls {
		if reply := captured.reply; reply != nil && !reply.EndsCallInFailure() && !isSlowReply(captured.call, reply) {
			if mayTimeOut, err := b.mayTimeOut(captured.call, reply); err != nil {
				return nil, err
			} else if !mayTimeOut && !infer.HasLateBody(reply) {
				continue
			}
		}
		if err := b.addCall(captured.call, captured.reply); err != nil {
			return nil, err
		}
	}
	if len(b.entry.OpenCalls) > 0 {
		b.entry.BaseMissing = timeline.NormalizeMissing(b.entry.Missing)
	}
	return b.finishEntry(), nil
}

// UpdateEntry returns the present result of BuildEntry, given an earlier one whose BaseMissing is still missing. It repeats
// only the searches for the replies to previous.OpenCalls, and so reads few tiles. The caller sets UpdateProvenance.
func UpdateEntry(ctx context.Context, rules *Rules, observer Observer, host deployment.HostIndex, previous *Entry) (*Entry, error) {
	b := &entryBuilder{ctx: ctx, rules: rules, observer: observer, host: host, entry: *previous, traffic: map[timeline.Tile]tileTraffic{}}
	b.entry.Missing = slices.Clone(previous.BaseMissing)
	b.entry.OpenCalls, b.entry.OpenInfluences = nil, nil
	b.entry.Influences = slices.Clone(previous.Influences)
	isOpen := make(map[OpenCall]bool, len(previous.OpenCalls))
	for _, call := range previous.OpenCalls {
		isOpen[call] = true
	}
	b.entry.Sightings = slices.DeleteFunc(slices.Clone(previous.Sightings), func(sighting Finding) bool {
		return (sighting.Kind == Unanswered || sighting.Kind == Timeout) && isOpen[OpenCall{sighting.Time, sighting.Key}]
	})
	b.entry.Recovered = slices.DeleteFunc(slices.Clone(previous.Recovered), func(failure Finding) bool {
		return (failure.Key&lostReplyBit != 0 || failure.Kind != Failure) && isOpen[OpenCall{failure.Time, failure.Key &^ lostReplyBit}]
	})
	b.entry.RecoveredCalls = slices.DeleteFunc(slices.Clone(previous.RecoveredCalls), func(call RecoveredCall) bool {
		return isOpen[OpenCall{call.Time, call.Key}]
	})
	for _, open := range previous.OpenCalls {
		call, err := b.findCall(open)
		if err == nil {
			err = b.addCall(call, nil)
		}
		if err != nil {
			return nil, err
		}
	}
	if len(b.entry.OpenCalls) > 0 {
		b.entry.OpenCalls = previous.OpenCalls // the next update replaces UpdateProvenance, so it repeats every search
	} else {
		b.entry.BaseMissing = nil
	}
	return b.finishEntry(), nil
}

func (b *entryBuilder) finishEntry() *Entry {
	b.entry.Missing = timeline.NormalizeMissing(append(b.entry.Missing, b.openMissing...))
	b.entry.Influences, b.entry.OpenInfluences = mergeInfluences(b.entry.Influences), mergeInfluences(b.entry.OpenInfluences)
	return new(b.entry)
}

func (b *entryBuilder) findCall(open OpenCall) (*wire.Event, error) {
	observation, err := b.observer.ReadObservation(b.ctx, b.host, timeline.TileAt(open.Time))
	if err != nil {
		return nil, err
	}
	for index := range observation.Events {
		event := &observation.Events[index]
		if event.Time == open.Time && event.Kind == wire.KindCall && event.Origin != wire.Lost && computeKey(event) == open.Key {
			return event, nil
		}
	}
	return nil, fmt.Errorf("host %d has no call with key %x at time %d", b.host, open.Key, open.Time)
}

func (b *entryBuilder) addTile(tile timeline.Tile) error {
	observation, err := b.observer.ReadObservation(b.ctx, b.host, tile)
	if err != nil {
		return err
	}
	b.entry.Missing = append(b.entry.Missing, observation.Missing...)
	for _, missing := range observation.Missing {
		if influence := (Influence{missing, anySubject, tile.Range()}); MattersInMargin(missing) && !influence.isImplied() {
			b.entry.Influences = append(b.entry.Influences, influence)
		}
	}
	b.addRelocations(tile, observation)
	if b.calls == nil { // about every second event is a call
		b.calls = make([]capturedCall, 0, len(observation.Events)*int(timeline.SlotLength/timeline.TileLength)/2)
	}
	for index := range observation.Events {
		if err := b.addEvent(&observation.Events[index]); err != nil {
			return err
		}
	}
	for index := range observation.Resets {
		reset := b.newRecord(&wire.Event{Message: observation.Resets[index]})
		reset.Type = wire.UnknownType
		reset.From = deployment.UnknownComponent
		reset.To = deployment.UnknownComponent
		b.addSighting(Finding{reset, Reset})
	}
	return nil
}

func (b *entryBuilder) addEvent(event *wire.Event) error {
	if event.Kind == wire.KindReply && event.Origin != wire.Lost {
		b.pairReply(event)
	}
	isRecoveredSend := event.Origin == wire.Recovered && event.Outbound && !event.IsConnectionFailure()
	if event.Kind == wire.KindCall && (event.Origin == wire.Captured || isRecoveredSend) {
		b.calls = append(b.calls, capturedCall{time: event.Time, call: event})
	}
	if event.Origin != wire.Captured {
		b.entry.HoleCount++
		if event.LostFailure != 0 {
			typed := *event
			typed.Type = event.GetLostFailureType()
			return b.addFailure(&typed)
		}
		if (isRecoveredSend || isPartlyReceived(event)) && event.Failure && !event.IsConnectionAttempt() {
			return b.addFailure(event)
		}
		return nil
	}
	if event.ConnectionError != wire.NoConnectionError {
		return nil // addCall reports it
	}
	b.entry.MessageCount++
	if event.Outbound {
		b.entry.LastMessage = event.Time
	}
	if b.rules.expectMessage(b.host, event).period > 0 {
		if err := b.extendActivity(event); err != nil {
			return err
		}
	}
	if event.Failure {
		return b.addFailure(event)
	}
	return nil
}

// isPartlyReceived reports whether event is a received message that its sender's tap may not hold whole either.
func isPartlyReceived(event *wire.Event) bool {
	return event.IsPartlyCaptured && !event.Outbound && event.ConnectionError == wire.NoConnectionError
}

// pairLaterReplies pairs the replies in the tile after the slot, which saves a search for most calls that are open
// at its end. A captured reply is final, so the entry does not depend on the coverage of that tile.
func (b *entryBuilder) pairLaterReplies(tile timeline.Tile) error {
	observation, err := b.observer.ReadObservation(b.ctx, b.host, tile)
	if err != nil {
		return err
	}
	for index := range observation.Events {
		if event := &observation.Events[index]; event.Kind == wire.KindReply && event.Origin == wire.Captured {
			b.pairReply(event)
		}
	}
	return nil
}

// pairReply records reply with its call, if that lies in the slot.
func (b *entryBuilder) pairReply(reply *wire.Event) {
	if reply.Call == nil {
		return
	}
	index := sort.Search(len(b.calls), func(index int) bool { return b.calls[index].time >= reply.Call.Time })
	for ; index < len(b.calls) && b.calls[index].time == reply.Call.Time; index++ {
		if captured := &b.calls[index]; captured.reply == nil && captured.call.ID == reply.Call.ID {
			captured.reply = reply
		}
	}
}

func (b *entryBuilder) addFailure(event *wire.Event) error {
	failure := Finding{b.newRecord(event), Failure}
	if err := b.completeRecord(&failure.Record, event); err != nil {
		return err
	}
	if event.Call != nil {
		observation, err := b.observer.ReadObservation(b.ctx, b.host, timeline.TileAt(event.Call.Time))
		if err != nil {
			return err
		}
		if index := infer.FindEventIndex(observation.Events, *event.Call); index >= 0 {
			failure.CallType = observation.Events[index].Type
			failure.CallFields = observation.Events[index].Fields
		}
	}
	var err error
	failure.Origin, err = b.findOrigin(&failure, event)
	b.addMissing(&failure, b.takeRunMissing())
	if event.Origin == wire.Recovered && !isPartlyReceived(event) {
		b.entry.Recovered = append(b.entry.Recovered, failure)
	} else {
		b.entry.Sightings = append(b.entry.Sightings, failure)
	}
	return err
}

// addSighting adds a finding that is its own origin.
func (b *entryBuilder) addSighting(finding Finding) {
	finding.Origin = finding.getOwnOrigin()
	b.entry.Sightings = append(b.entry.Sightings, finding)
}

// addMissing records absent coverage on which finding depends.
func (b *entryBuilder) addMissing(finding *Finding, missing []timeline.Missing) {
	b.entry.Missing = append(b.entry.Missing, missing...)
	b.entry.Influences = appendInfluences(b.entry.Influences, missing, finding.getSubject(), getInstant(finding.Time))
}

// addCall adds a call that timed out or was not answered. reply is nil unless the slot holds it.
func (b *entryBuilder) addCall(call, reply *wire.Event) (err error) {
	var missing []timeline.Missing
	if reply == nil {
		if reply, missing, err = b.observer.FindReply(b.ctx, b.host, call); err != nil {
			return err
		}
	}
	finding := Finding{b.newRecord(call), Unanswered}
	isFinding, err := b.classifyCall(&finding, call, reply, missing)
	if err != nil {
		return err
	}
	finding.Origin = finding.getOwnOrigin()
	if isFinding && call.Origin == wire.Recovered && call.IsConnectionAttempt() {
		b.entry.Recovered = append(b.entry.Recovered, finding) // gives the callee's sighting its type
	} else if isFinding && call.Origin == wire.Recovered {
		b.entry.RecoveredCalls = append(b.entry.RecoveredCalls, RecoveredCall{finding, call.PeerTime})
	} else if isFinding {
		b.entry.Sightings = append(b.entry.Sightings, finding)
	} else if reply != nil && isSlowReply(call, reply) {
		answered := finding
		answered.Kind, answered.Duration = Unanswered, reply.Time-call.Time
		b.entry.Recovered = append(b.entry.Recovered, answered)
	}
	missing = append(b.takeRunMissing(), missing...)
	var influences []Influence
	// A late reply can replace a lost one. It is a finding if the call has a timeout, or if the caller has closed its TCP socket.
	if reply == nil || reply.Origin != wire.Lost || call.ID.Flow.Transport == wire.TCP ||
		b.rules.expectMessage(b.host, call).shortestTimeout != noTimeout || b.rules.mayAssumeTimeout[call.Type] {
		influences = appendInfluences(nil, missing, finding.getSubject(), getInstant(call.Time))
	}
	if reply != nil && reply.Origin == wire.Lost && !call.Outbound && call.Peer >= 0 && b.rules.Model.Deployment.Hosts[call.Peer].IsCaptured() {
		lostInfluences, err := b.addLostFailure(call)
		if err != nil {
			return err
		}
		for _, influence := range lostInfluences {
			missing, influences = append(missing, influence.Missing), append(influences, influence)
		}
	}
	if !timeline.HasTransient(missing) {
		b.entry.Missing, b.entry.Influences = append(b.entry.Missing, missing...), append(b.entry.Influences, influences...)
		return nil
	}
	b.entry.OpenCalls = append(b.entry.OpenCalls, OpenCall{call.Time, finding.Key})
	b.openMissing, b.entry.OpenInfluences = append(b.openMissing, missing...), append(b.entry.OpenInfluences, influences...)
	return nil
}

// isSlowReply reports whether the other tap can find call unanswered if its capture ends before reply.
func isSlowReply(call, reply *wire.Event) bool {
	return reply.Origin != wire.Lost && reply.Time-call.Time >= minSilence-replyTimeTolerance
}

// classifyCall reports whether call is a finding, and if so completes finding. missing is that of the search for reply.
func (b *entryBuilder) classifyCall(finding *Finding, call, reply *wire.Event, missing []timeline.Missing) (isFinding bool, err error) {
	expected := b.rules.expectMessage(b.host, call)
	finding.ConnectionError = call.ConnectionError
	switch {
	case reply == nil:
		finding.Duration = b.measureSilence(call, missing)
		if finding.Duration < min(minSilence, b.rules.Model.Parameters.MaxActivation) {
			return false, nil
		}
	case reply.IsConnectionFailure():
		finding.Duration, finding.ConnectionError = reply.Time-call.Time, reply.ConnectionError
		if call.Outbound && !call.IsConnectionAttempt() &&
			(reply.IsCutResponse || expected.allowsTimeout(call, reply) || b.rules.mayAssumeTimeout[call.Type]) {
			if run, index, err := b.findRun(call); err != nil {
				return false, err
			} else if run != nil && run.Steps[index].TimedOut { // before the connection ended
				finding.Origin.Outcome = NoTimelyReply
			}
		}
	case call.Outbound && !reply.IsDiscarded:
		if mayTimeOut, err := b.mayTimeOut(call, reply); err != nil {
			return false, err
		} else if !mayTimeOut {
			return b.classifyLateBody(finding, call, reply)
		}
		fallthrough
	case reply.IsDiscarded, reply.Origin != wire.Lost && reply.Time-call.Time > expected.shortestTimeout:
		finding.Kind, finding.Duration = Timeout, reply.Time-call.Time
	default:
		return false, nil
	}
	err = b.completeRecord(&finding.Record, call)
	if finding.From != deployment.UnknownComponent {
		expected.timeout = b.rules.getExpectation(finding.From, finding.Type).timeout
	}
	if finding.Kind != Timeout || err != nil || reply.IsDiscarded {
		return true, err
	}
	isLate := reply.Origin != wire.Lost && expected.timeout > 0 && finding.Duration-call.GetConnectDuration() > expected.timeout
	if !call.Outbound {
		return isLate, nil
	}
	longestWait := max(expected.timeout, b.rules.getExpectation(finding.From, finding.Type).longestWait)
	// The caller's run decides, as in a trace.
	switch run, index, err := b.findRun(call); {
	case run == nil || err != nil:
		return isLate, err
	case run.Steps[index].TimedOut:
		return true, nil
	case isLate && finding.Duration/timeoutMarginFactor <= longestWait && !mayIgnoreReply(run, call, reply):
		b.entry.Recovered = append(b.entry.Recovered, *finding) // overrules the callee's sighting
		return false, nil
	}
	return isLate, nil
}

// classifyLateBody is classifyCall for an outbound call whose reply has a timely header. The run decides only if the host
// sent a failure during the body.
func (b *entryBuilder) classifyLateBody(finding *Finding, call, reply *wire.Event) (isFinding bool, err error) {
	end, hasFailure := reply.Time+reply.BodyDelay, false
	for tile := timeline.TileAt(reply.Time); infer.HasLateBody(reply) && !hasFailure && tile <= timeline.TileAt(end); tile++ {
		traffic, err := b.readTraffic(tile)
		if err != nil {
			return false, err
		}
		hasFailure = traffic.failed.hasTime(wholeHost, reply.Time, end)
	}
	if !hasFailure {
		return false, nil
	}
	if run, index, err := b.findRun(call); run == nil || err != nil || !run.Steps[index].TimedOut {
		return false, err
	}
	finding.Kind, finding.Duration = Timeout, end-call.Time
	return true, b.completeRecord(&finding.Record, call)
}

// mayIgnoreReply reports whether run sent its own reply or an unmodeled message from call until reply. It then does not show
// that the caller accepted reply.
func mayIgnoreReply(run *infer.Run, call, reply *wire.Event) bool {
	return slices.ContainsFunc(run.Steps, func(step infer.Step) bool {
		event := step.Event
		return event != nil && event.Outbound && event.Time >= call.Time && event.Time < reply.Time &&
			(step.Rule == infer.UnmodeledRule || step.Kind == wire.KindReply && step.Parent == 0)
	})
}

// measureSilence returns for how long after call the tap would have seen a reply.
func (b *entryBuilder) measureSilence(call *wire.Event, missing []timeline.Missing) int64 {
	end := findCoverageEnd(missing, b.rules.Model.Deployment.Hosts[b.host].Name, timeline.Range{
		Start: call.Time,
		End:   call.Time + b.rules.Model.Parameters.MaxActivation,
	})
	return end - call.Time
}

// findCoverageEnd returns the first instant of span that host lacks, or span.End.
func findCoverageEnd(missing []timeline.Missing, host string, span timeline.Range) int64 {
	for _, absent := range missing {
		if absent.Host == host && absent.Overlaps(span) {
			span.End = max(span.Start, absent.Start)
		}
	}
	return span.End
}

// extendActivity adds event to the activity of its sender, if that sends it periodically. Where the packets leave several
// senders open, only the tap of their host can tell them apart.
func (b *entryBuilder) extendActivity(event *wire.Event) error {
	record := b.newRecord(event)
	record.completeParticipants(b.rules.expectMessage(b.host, event).soleSender, record.To)
	if record.From == deployment.UnknownComponent && event.Outbound {
		if err := b.completeRecord(&record, event); err != nil {
			return err
		}
		b.addMissing(&Finding{record, Stopped}, b.takeRunMissing())
	}
	if b.rules.getExpectation(record.From, record.Type).period == 0 {
		return nil
	}
	key := streamKey{record.From, record.Type}
	if index, found := b.activities[key]; found && record.Time-b.entry.Activities[index].Last.Time <= maxActivityGap {
		b.entry.Activities[index].Last = record
		return nil
	}
	b.activities[key] = len(b.entry.Activities)
	lossStart, err := b.findLossStart(event, b.rules.getExpectation(record.From, record.Type).period)
	b.entry.Activities = append(b.entry.Activities, Activity{record.Time, record, lossStart})
	return err
}

func (b *entryBuilder) newRecord(event *wire.Event) Record {
	return Record{
		Key: computeKey(event), Time: event.Time,
		Host: b.host, Peer: event.Peer, From: event.From, To: event.To, Outbound: event.Outbound,
		Type: event.Type, Fields: event.Fields, CallType: wire.UnknownType, Origin: Origin{Cause: noCause},
	}
}
