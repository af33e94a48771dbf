package index

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/ledger"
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
	ReadFlowSummary(ctx context.Context, host deployment.HostIndex, tile timeline.Tile) (flow.Summary, error)
	FindReply(ctx context.Context, host deployment.HostIndex, call *wire.Event) (ledger.Lookup, error)
	ListIrregularCalls(ctx context.Context, host deployment.HostIndex, tile timeline.Tile) ([]wire.Ref, []timeline.Missing, error)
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
	ctx          context.Context
	rules        *Rules
	observer     Observer
	host         deployment.HostIndex
	entry        Entry
	calls        []capturedCall                // in time order
	activities   map[streamKey]int             // index of the stream's latest element of entry.Activities
	replyFlows   map[replyFlow]int             // index into entry.Replies
	blocks       map[wire.Flow][]wire.Block    // the unacknowledged ones of the slot
	isIrregular  map[wire.Ref]bool             // see infer.Solution.ListIrregularCalls
	members      map[wire.Ref]runMember        // the events of the runs that were found
	serviceCalls map[serviceTile][]*wire.Event // see listServiceCalls
	openMissing  []timeline.Missing            // of entry.OpenCalls
	runMissing   []timeline.Missing            // of the runs that were found for the current finding
}

func newEntryBuilder(ctx context.Context, rules *Rules, observer Observer, host deployment.HostIndex) *entryBuilder {
	return &entryBuilder{
		ctx: ctx, rules: rules, observer: observer, host: host,
		activities: map[streamKey]int{}, replyFlows: map[replyFlow]int{}, isIrregular: map[wire.Ref]bool{}, members: map[wire.Ref]runMember{},
	}
}

// BuildEntry returns the findings that the tap of host captured in span, which is whole tiles of one slot. The caller
// sets Provenance.
func BuildEntry(ctx context.Context, rules *Rules, observer Observer, host deployment.HostIndex, span timeline.Range) (*Entry, error) {
	b := newEntryBuilder(ctx, rules, observer, host)
	if err := b.addTiles(span); err != nil {
		return nil, err
	}
	for _, captured := range b.calls {
		if err := b.addCapturedCall(captured, span); err != nil {
			return nil, err
		}
	}
	if len(b.entry.OpenCalls) > 0 {
		b.entry.BaseMissing = timeline.NormalizeMissing(b.entry.Missing)
	}
	return b.finishEntry(), nil
}

// needsVerdict reports whether the call can have failed, or made another one fail, in spite of any reply that it is paired with.
func (b *entryBuilder) needsVerdict(captured capturedCall) bool {
	call, reply := captured.call, captured.reply
	return reply == nil || reply.MayEndCallInFailure() || isSlowReply(call, reply) || b.rules.timeouts.MayBeLate(call, reply) || b.needsRun(call, reply) ||
		b.rules.mayExceedOuterTimeout(call, reply)
}

// addCapturedCall adds the finding or the wait of a call in span, if it has one.
func (b *entryBuilder) addCapturedCall(captured capturedCall, span timeline.Range) error {
	if b.needsVerdict(captured) {
		return b.addCall(captured.call)
	}
	b.attributeBlockedReply(captured.call, captured.reply, span)
	return nil
}

// UpdateEntry returns the present result of BuildEntry, given an earlier one whose BaseMissing is still missing. It repeats
// only the searches for the replies to previous.OpenCalls, and so reads few tiles. The caller sets UpdateProvenance.
func UpdateEntry(ctx context.Context, rules *Rules, observer Observer, host deployment.HostIndex, previous *Entry) (*Entry, error) {
	b := newEntryBuilder(ctx, rules, observer, host)
	b.entry = *previous
	b.entry.Missing = slices.Clone(previous.BaseMissing)
	b.entry.OpenCalls, b.entry.OpenDependencies = nil, nil
	b.entry.CoverageDependencies = slices.Clone(previous.CoverageDependencies)
	isOpen := make(map[OpenCall]bool, len(previous.OpenCalls))
	for _, call := range previous.OpenCalls {
		isOpen[call] = true
	}
	b.entry.TapFindings = slices.DeleteFunc(slices.Clone(previous.TapFindings), func(tapFinding Finding) bool {
		return (tapFinding.Kind == Unanswered || tapFinding.Kind == Timeout) && isOpen[OpenCall{tapFinding.Time, tapFinding.Key}]
	})
	b.entry.Recovered = slices.DeleteFunc(slices.Clone(previous.Recovered), func(failure Finding) bool {
		return (failure.Key&lostReplyBit != 0 || failure.Kind != Failure) && isOpen[OpenCall{failure.Time, failure.Key &^ lostReplyBit}]
	})
	b.entry.RecoveredCalls = slices.DeleteFunc(slices.Clone(previous.RecoveredCalls), func(call RecoveredCall) bool {
		return isOpen[OpenCall{call.Time, call.Key}]
	})
	b.entry.Waits = slices.DeleteFunc(slices.Clone(previous.Waits), func(wait Wait) bool { return isOpen[OpenCall{wait.Time, wait.Key}] })
	for _, open := range previous.OpenCalls {
		call, err := b.findCall(open)
		if err == nil && call.Outbound {
			_, err = b.markIrregularCalls(timeline.TileAt(call.Time)) // BaseMissing has what they depend on
		}
		if err == nil {
			err = b.addCall(call)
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
	b.entry.CoverageDependencies, b.entry.OpenDependencies = mergeCoverageDependencies(b.entry.CoverageDependencies), mergeCoverageDependencies(b.entry.OpenDependencies)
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

// addTiles adds the events of span, and pairs its calls with their replies.
func (b *entryBuilder) addTiles(span timeline.Range) error {
	nextTile := timeline.TileAt(span.End)
	for tile := timeline.TileAt(span.Start); tile < nextTile; tile++ {
		if err := b.addTile(tile); err != nil {
			return err
		}
	}
	return b.pairLaterReplies(nextTile)
}

func (b *entryBuilder) addTile(tile timeline.Tile) error {
	observation, err := b.observer.ReadObservation(b.ctx, b.host, tile)
	if err != nil {
		return err
	}
	tileMissing := observation.Missing
	if slices.ContainsFunc(observation.Events, func(event wire.Event) bool { return event.Outbound && event.Kind == wire.KindCall }) {
		solverMissing, err := b.markIrregularCalls(tile)
		if err != nil {
			return err
		}
		tileMissing = append(selectUnreadable(solverMissing), tileMissing...)
	}
	b.entry.Missing = append(b.entry.Missing, tileMissing...)
	for _, missing := range tileMissing {
		if dependency := (CoverageDependency{missing, anySubject, tile.Range()}); missing.IsUnreadable() && !dependency.isImplied() {
			b.entry.CoverageDependencies = append(b.entry.CoverageDependencies, dependency)
		}
	}
	b.addStays(tile, observation)
	b.addBlocks(observation)
	if isBusy, err := b.hasPackets(tile, observation); err != nil {
		return err
	} else if isBusy {
		b.entry.BusyTiles |= getTileBit(tile)
	}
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
		b.addTapFinding(Finding{reset, Reset})
	}
	return nil
}

func selectUnreadable(missing []timeline.Missing) []timeline.Missing {
	return slices.DeleteFunc(slices.Clone(missing), func(absent timeline.Missing) bool { return !absent.IsUnreadable() })
}

func (b *entryBuilder) addEvent(event *wire.Event) error {
	if event.Kind == wire.KindReply && event.Origin != wire.Lost {
		b.pairReply(event)
		b.entry.LongestLatency = max(b.entry.LongestLatency, b.rules.measureLatency(event))
	}
	isRecoveredSend := event.Origin == wire.Recovered && event.Outbound && !event.IsConnectionFailure()
	if event.Kind == wire.KindCall && (event.Origin == wire.Captured || isRecoveredSend) {
		b.calls = append(b.calls, capturedCall{time: event.Time, call: event})
	}
	if event.Origin != wire.Captured {
		b.addTraffic(event.Time, Traffic{HoleCount: 1})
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
	b.countMessage(event)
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
// at its end. Such a call depends only on the coverage that can change the captured events of that tile, such as the end of a body.
func (b *entryBuilder) pairLaterReplies(tile timeline.Tile) error {
	observation, err := b.observer.ReadObservation(b.ctx, b.host, tile)
	if err != nil {
		return err
	}
	for index := range observation.Events {
		if event := &observation.Events[index]; event.Kind == wire.KindReply && event.Origin == wire.Captured && b.pairReply(event) && len(observation.Awaited) > 0 {
			b.entry.Missing = timeline.NormalizeMissing(append(b.entry.Missing, observation.Awaited...))
			b.entry.CoverageDependencies = appendCoverageDependencies(b.entry.CoverageDependencies, observation.Awaited, anySubject, getInstant(event.Call.Time))
		}
	}
	return nil
}

// pairReply records reply with its call, and reports whether that lies in the slot.
func (b *entryBuilder) pairReply(reply *wire.Event) (isPaired bool) {
	if reply.Call == nil {
		return false
	}
	index := sort.Search(len(b.calls), func(index int) bool { return b.calls[index].time >= reply.Call.Time })
	for ; index < len(b.calls) && b.calls[index].time == reply.Call.Time; index++ {
		if captured := &b.calls[index]; captured.reply == nil && captured.call.ID == reply.Call.ID {
			captured.reply, isPaired = reply, true
		}
	}
	return isPaired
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
		b.entry.TapFindings = append(b.entry.TapFindings, failure)
	}
	return err
}

// addTapFinding adds a finding that is its own origin.
func (b *entryBuilder) addTapFinding(finding Finding) {
	finding.Origin = finding.getOwnOrigin()
	b.entry.TapFindings = append(b.entry.TapFindings, finding)
}

// addMissing records absent coverage on which finding depends.
func (b *entryBuilder) addMissing(finding *Finding, missing []timeline.Missing) {
	b.entry.Missing = append(b.entry.Missing, missing...)
	b.entry.CoverageDependencies = appendCoverageDependencies(b.entry.CoverageDependencies, missing, finding.getSubject(), getInstant(finding.Time))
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
	resumption, err := b.classifyResumption(event, b.rules.getExpectation(record.From, record.Type).period)
	b.entry.Activities = append(b.entry.Activities, Activity{record.Time, record, resumption})
	return err
}

func (b *entryBuilder) newRecord(event *wire.Event) Record {
	return Record{
		Key: computeKey(event), Time: event.Time,
		Host: b.host, Peer: event.Peer, From: event.From, To: event.To, Outbound: event.Outbound,
		Type: event.Type, Fields: event.Fields, CallType: wire.UnknownType, Origin: Origin{Cause: noCause},
	}
}
