package index

import (
	"cmp"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Sign is what a failed request shows of the fault that it met.
type Sign uint8

// The signs. Those from Unacknowledged on concern the path to a host, and the others a component.
const (
	NoSign Sign = iota
	// Refusal: the component sent a failure message of its own.
	Refusal
	// Abort: the component refused the connection, or ended it without a reply.
	Abort
	// NoReply: a call had no timely reply, although nothing blocked its flow.
	NoReply
	// ZeroWindow: the component did not read its socket.
	ZeroWindow
	// Unacknowledged: the witness retransmitted without an acknowledgement.
	Unacknowledged
	// PendingHandshake: no packet of the host answered the witness's SYN.
	PendingHandshake
	// IgnoredHandshake: the host's own tap has that SYN, and no answer. Its firewall has dropped it, or the accept queue of the component was full.
	IgnoredHandshake
	// Disconnected: the host's own flows were blocked, to most of its peers.
	Disconnected
	signCount
	// Undelivered: the network lost or delayed the calls of the witness, or their replies. Only the grouping of symptoms gives this sign.
	Undelivered = signCount
)

// minOriginOdds is the least odds against a failure of its caller at which a failed call without a packet is evidence against its callee.
const minOriginOdds = 4

// IsOfPath reports whether s concerns the path between two hosts.
func (s Sign) IsOfPath() bool { return s >= Unacknowledged }

var blockSigns = [wire.BlockReasonCount]Sign{
	wire.Unacknowledged: Unacknowledged, wire.ZeroWindow: ZeroWindow, wire.PendingHandshake: PendingHandshake, wire.Backoff: Abort,
}

// Suspect is the place of a fault, as one request shows it.
type Suspect struct {
	Sign      Sign
	Component deployment.ComponentIndex // in a Symptom, unknown if Sign.IsOfPath, except for IgnoredHandshake
	// Host is the faulty host. Witness is the host at the other end of the call; it is unknown for a Refusal.
	Host, Witness deployment.HostIndex
	// Callers are the components that waited: the sender of the call, and the one that received the trigger of its run.
	Callers [2]deployment.ComponentIndex
}

var noCallers = [2]deployment.ComponentIndex{deployment.UnknownComponent, deployment.UnknownComponent}

// Wait is a received call that failed or was slow, and what it or its reply was waiting for.
type Wait struct {
	Key  uint64
	Time int64
	Attribution
	Run  RunLinks
	Kind waitKind
}

type waitKind uint8

const (
	// nestedWait: the callee or its reply waited for the suspect of the Attribution.
	nestedWait waitKind = iota
	// ownWait: the callee itself replied late, on a flow that nothing blocked. It has no Attribution.
	ownWait
	// abandonedWait is of a sent call instead, which its caller gave up before the callee was late. The Attribution is what had used up the
	// time of that caller, and has NoSign if nothing had.
	abandonedWait
	// pendingWait is of a sent call too, which its caller has awaited far longer than usual, without a timeout. It is no failure.
	pendingWait
	waitKindCount
)

// Attribution is the fault that a failed request met. A call that timed out is the Cause of a failure even if its callee was
// waiting for a further call. The attribution follows such waits to their end.
type Attribution struct {
	Suspect
	// Start and End are those of the blocked interval, or else of the wait for the reply. End can be wire.OpenEnd.
	Start, End int64
	// CallKey is the Record.Key of the call, if a tap captured it. For a Refusal it is that of a call whose reply its sender did not await.
	CallKey uint64
}

// attributeStep returns the attribution of the failure message, or the failed or slow call, at index in run.
func (b *entryBuilder) attributeStep(run *infer.Run, index int) (Attribution, error) {
	host := b.host
	if step := &run.Steps[index]; step.Event != nil && step.Event.IsConnectionFailure() && step.Parent != infer.NoStep {
		index = step.Parent
	}
	step := &run.Steps[index]
	attribution := Attribution{Start: step.SendTime, End: step.SendTime}
	if step.Kind != wire.KindCall && !step.IsUnsent {
		attribution.Suspect = Suspect{Refusal, step.From, host, deployment.UnknownHost, noCallers}
		if step.Event != nil && !step.Event.Outbound {
			attribution.Host = step.Event.Peer
		} else if open := findOpenCall(run, index); open != nil {
			attribution.CallKey = computeKey(open)
		}
		return attribution, nil
	}
	index = b.findAwaitedCall(run, index)
	step = &run.Steps[index]
	attribution.Suspect = Suspect{NoReply, step.To, host, host, noCallers}
	if index > 0 {
		attribution.Callers = [2]deployment.ComponentIndex{step.From, run.Steps[0].To}
	}
	attribution.Start, attribution.End = step.SendTime, findReplyTime(run, index)
	connectionError := wire.NoConnectionError
	if event := step.Event; event != nil && event.Outbound {
		attribution.Host, attribution.CallKey, connectionError = event.Peer, computeKey(event), event.ConnectionError
	} else if event != nil {
		attribution.Witness = event.Peer
	} else if step.IsUnsent {
		attribution.Host = step.UnsentPeer
	}
	switch block := step.Block; {
	case block != nil && block.IsLocal:
		attribution.Sign, attribution.Host, attribution.Witness = Disconnected, host, block.Peer
		attribution.Start, attribution.End = block.Start, block.End
	case block != nil:
		attribution.Sign, attribution.Host = blockSigns[block.Reason], block.Peer
		attribution.Start, attribution.End = block.Start, block.End
	case connectionError == wire.ConnectionTimeout || connectionError == wire.ConnectionUnreachable:
		attribution.Sign = PendingHandshake
	case step.Aborted || connectionError != wire.NoConnectionError:
		attribution.Sign, attribution.End = Abort, step.SendTime
	}
	if event := step.Event; connectionError == wire.ConnectionTimeout && event.Outbound {
		if isAnswered, err := b.hasSYNAnswer(event); err != nil {
			return attribution, err
		} else if isAnswered { // the answer has reached this host, which has dropped it
			attribution.Sign, attribution.Host, attribution.Witness = Disconnected, host, event.Peer
		}
	}
	return attribution, nil
}

// hasSYNAnswer reports whether the tile of event, a connection attempt, has a segment from its callee.
func (b *entryBuilder) hasSYNAnswer(event *wire.Event) (bool, error) {
	summary, err := b.observer.ReadFlowSummary(b.ctx, b.host, timeline.TileAt(event.Time))
	ports, state := flow.HashPorts(event.ID.Flow), flow.StateReceiving
	if !event.Outbound {
		ports, state = flow.HashPorts(event.ID.Flow.Reverse()), flow.StateSending
	}
	for connection := range summary.IterateConnections() {
		if connection.Ports == ports && connection.Peer == event.Peer && connection.State&state != 0 {
			return true, err
		}
	}
	return false, err
}

// findFirstBlockedCall returns the first call that has timed out on a blocked flow in the activation of the unsent step at index, or
// else index. No packet shows whether that activation went on to another callee or repeated the call, but it has met the first block either way.
func findFirstBlockedCall(run *infer.Run, index int) int {
	if unsent := &run.Steps[index]; unsent.IsUnsent {
		if first := slices.IndexFunc(run.Steps[:index], func(step infer.Step) bool {
			return step.Parent == unsent.Parent && step.TimedOut && step.Block != nil
		}); first >= 0 {
			return first
		}
	}
	return index
}

// findCertainFailure returns origin, the index of that of failure, unless no packet shows that failed call and it is less than
// minOriginOdds times as probable as its caller's own failure. It then returns the index of that failure, which happened either way.
func findCertainFailure(run *infer.Run, failure *infer.Step, origin int) int {
	if call := &run.Steps[origin]; call.Event != nil || call.Block != nil || !call.TimedOut && !call.Aborted {
		return origin
	}
	for _, other := range failure.AlternativeOrigins {
		if other.Step != infer.NoStep && other.Step < len(run.Steps) && other.Probability*minOriginOdds > failure.CauseConfidence &&
			run.Steps[other.Step].Failure && stitch.FindLocalOrigin(run, other.Step) == origin {
			return other.Step
		}
	}
	return origin
}

// findReplyTime returns when the reply to the call at index arrived, or wire.OpenEnd.
func findReplyTime(run *infer.Run, index int) int64 {
	reply := slices.IndexFunc(run.Steps, func(step infer.Step) bool { return step.Parent == index && step.Kind == wire.KindReply })
	if reply < 0 {
		return wire.OpenEnd
	}
	return run.Steps[reply].ReceiveTime
}

// findAwaitedCall follows the call at index to the innermost call of run in which most of its time went. The times of a hidden call
// are estimates, which hold an unexplained delay of its caller too. One that has succeeded cannot have taken longer than its timeout.
func (b *entryBuilder) findAwaitedCall(run *infer.Run, index int) int {
	for {
		end := findReplyTime(run, index)
		awaited, longestWait := index, (end-run.Steps[index].SendTime)/2
		for nested := index + 1; nested < len(run.Steps); nested++ {
			if step := &run.Steps[nested]; step.Parent == index && step.Kind == wire.KindCall {
				wait := min(end, findReplyTime(run, nested)) - step.SendTime
				if step.Event == nil && !step.IsUnsent && !step.TimedOut {
					wait = min(wait, b.rules.getExpectation(step.From, step.Type).getTimeout())
				}
				if wait > longestWait {
					awaited, longestWait = nested, wait
				}
			}
		}
		if awaited == index {
			return index
		}
		index = awaited
	}
}

// attributeCall sets the attribution of the finding of a failed call. For a received one, which its caller may have found
// late whatever the verdict here, it also records a wait for another component.
func (b *entryBuilder) attributeCall(finding *Finding, call *wire.Event, lookup ledger.Lookup, isFinding bool) error {
	if !isFinding && call.Outbound {
		return nil
	}
	if isFinding && !call.Outbound && call.ConnectionError == wire.ConnectionTimeout && b.rules.hasTap(call.Peer) {
		if isAnswered, err := b.hasSYNAnswer(call); err != nil {
			return err
		} else if isAnswered { // the SYN-ACK was lost; see locateHandshakeFault
			suspect := Suspect{Disconnected, deployment.UnknownComponent, b.host, call.Peer, noCallers}
			finding.Origin.Attribution = Attribution{Suspect: suspect, Start: call.Time, End: call.Time}
			return nil
		}
	}
	run, index, err := b.findRun(call)
	if run == nil || err != nil {
		return err
	}
	if hasFallback, err := b.hasAddressFallback(run, index); hasFallback || err != nil {
		return err
	}
	attribution, err := b.attributeStep(run, index)
	if err != nil {
		return err
	}
	if reply := lookup.Reply; attribution.Sign == NoReply && attribution.CallKey == finding.Key && reply != nil && reply.MayBeUndelivered() {
		attribution.End = wire.OpenEnd // only the callee's tap has the reply
	}
	links := describeRun(run)
	if !call.Outbound && attribution.Callers != noCallers {
		b.entry.Waits = append(b.entry.Waits, Wait{Key: finding.Key, Time: call.Time, Attribution: attribution, Run: links})
	} else if reply := lookup.Reply; !call.Outbound && lookup.Status == ledger.Found && !reply.IsConnectionFailure() && reply.MaxQueueDelay == 0 &&
		b.rules.isLate(&run.Steps[index], reply.Time-call.GetLatestReadTime(), true) {
		b.entry.Waits = append(b.entry.Waits, Wait{Key: finding.Key, Time: call.Time, Kind: ownWait})
	}
	if attribution.Sign == NoReply && b.rules.isAbandonedEarly(run, index, lookup) {
		if attribution, err = b.attributeSpentTime(run, index, lookup.AbandonTime); call.Outbound {
			b.entry.Waits = append(b.entry.Waits, Wait{Key: finding.Key, Time: call.Time, Attribution: attribution, Kind: abandonedWait})
		}
	}
	if isFinding {
		finding.Origin.Attribution, finding.Origin.Run = attribution, links
	}
	return err
}

// addBlocks adds the blocks of observation that can hold a reply to b.blocks, in place of their earlier versions.
func (b *entryBuilder) addBlocks(observation *wire.Observation) {
	for _, block := range observation.Blocks {
		if block.Reason == wire.Unacknowledged {
			if b.blocks == nil {
				b.blocks = map[wire.Flow][]wire.Block{}
			}
			b.blocks[block.Flow] = append(slices.DeleteFunc(b.blocks[block.Flow], func(other wire.Block) bool { return other.IsVersionOf(&block) }), block)
		}
	}
}

// attributeBlockedReply records a wait for the path if the host has sent a timely reply in span, which its caller did not acknowledge.
func (b *entryBuilder) attributeBlockedReply(call, reply *wire.Event, span timeline.Range) {
	if len(b.blocks) == 0 || !reply.Outbound || !span.Contains(reply.Time) {
		return
	}
	for _, block := range b.blocks[reply.ID.Flow] {
		if block.Start <= reply.Time+replyTimeTolerance && reply.Time < block.End {
			suspect := Suspect{Unacknowledged, deployment.UnknownComponent, block.Peer, b.host, noCallers}
			if block.IsLocal {
				suspect.Sign, suspect.Host, suspect.Witness = Disconnected, b.host, block.Peer
			}
			b.entry.Waits = append(b.entry.Waits, Wait{Key: computeKey(call), Time: call.Time, Attribution: Attribution{Suspect: suspect, Start: block.Start, End: block.End}})
			return
		}
	}
}

// waitIndex holds the waits of all hosts by their keys.
type waitIndex map[uint64][]*Wait

func (r *rollup) indexWaits() waitIndex {
	waits := waitIndex{}
	for _, history := range r.histories {
		if history == nil {
			continue
		}
		for _, entry := range history.entries {
			for index := range entry.Waits {
				waits[entry.Waits[index].Key] = append(waits[entry.Waits[index].Key], &entry.Waits[index])
			}
		}
	}
	return waits
}

// resolveAttribution follows a call without a timely reply to what its callee was waiting for, across hosts.
func (x waitIndex) resolveAttribution(attribution Attribution) Attribution {
	for range maxChainLength {
		wait := x.findWait(attribution)
		if wait == nil {
			break
		}
		callers := attribution.Callers
		if attribution = wait.Attribution; attribution.Callers == noCallers {
			attribution.Callers = callers
		}
	}
	return attribution
}

// findWait returns the wait that explains attribution, or nil. An abandoned call is no evidence of what its callee was waiting for.
func (x waitIndex) findWait(attribution Attribution) (found *Wait) {
	for _, wait := range x[attribution.CallKey] {
		switch {
		case !isNear(wait.Time, attribution.Start):
		case wait.Kind == abandonedWait && (attribution.Sign == NoReply || attribution.Sign == Refusal && wait.Sign != NoSign):
			return wait
		case wait.Kind == nestedWait && attribution.Sign == NoReply:
			found = cmp.Or(found, wait)
		}
	}
	return found
}

// isLateAtCallee reports whether the callee's own tap shows that it has answered the call of attribution late.
func (x waitIndex) isLateAtCallee(attribution Attribution) bool {
	return attribution.Sign == NoReply &&
		slices.ContainsFunc(x[attribution.CallKey], func(wait *Wait) bool { return wait.Kind == ownWait && isNear(wait.Time, attribution.Start) })
}

// locateHandshakeFault returns attribution, with IgnoredHandshake if its host has dropped the SYN, or with NoReply if that answers others.
// The accept queue of the component is then full, or a firewall drops the packets to its port. A mirror port also shows the packets to a dead host.
func (r *rollup) locateHandshakeFault(attribution Attribution, known tapFindingIndex) Attribution {
	history := r.getHistory(attribution.Host)
	if attribution.Sign != PendingHandshake || attribution.Component == deployment.UnknownComponent || history == nil ||
		r.rules.Model.Deployment.FindTap(attribution.Host) != nil {
		return attribution
	}
	received := known.findNearest(tapFindingKey{attribution.CallKey, Unanswered}, attribution.Start, false)
	if received == nil || received.isRecovered || received.Origin.Attribution.Sign == Disconnected {
		return attribution
	}
	attribution.Sign = IgnoredHandshake
	// A host whose own packets are lost completes no further handshake, and so gets no call that it could answer.
	next := received.Time + SymptomLength
	for _, entry := range history.listEntries(next, next+1) {
		if slices.ContainsFunc(entry.Replies, func(replies ReplyCount) bool { return replies.Counts[next/SymptomLength%intervalsPerSlot] > 0 }) {
			attribution.Sign = NoReply
		}
	}
	return attribution
}

func appendWait(buffer []byte, wait *Wait, start int64) []byte {
	buffer = appendAttribution(appendIntegers(buffer, int64(wait.Key), wait.Time-start), &wait.Attribution, start)
	return appendIntegers(appendRunLinks(buffer, &wait.Run, start), int64(wait.Kind))
}

func (d *decoder) readWait(start int64, limits *dimensions) Wait {
	return Wait{uint64(d.ReadSigned()), start + d.ReadSigned(), d.readAttribution(start, limits), d.readRunLinks(start),
		waitKind(max(0, d.readIndex(int(waitKindCount))))}
}

func appendAttribution(buffer []byte, attribution *Attribution, start int64) []byte {
	buffer = appendSuspect(buffer, attribution.Suspect)
	if attribution.Sign == NoSign {
		return buffer
	}
	return appendIntegers(buffer, attribution.Start-start, attribution.End-start, int64(attribution.CallKey))
}

func (d *decoder) readAttribution(start int64, limits *dimensions) Attribution {
	suspect := d.readSuspect(limits)
	if suspect.Sign == NoSign {
		return Attribution{}
	}
	return Attribution{suspect, start + d.ReadSigned(), start + d.ReadSigned(), uint64(d.ReadSigned())}
}

func appendSuspect(buffer []byte, suspect Suspect) []byte {
	if buffer = appendIntegers(buffer, int64(suspect.Sign)); suspect.Sign == NoSign {
		return buffer
	}
	return appendIntegers(buffer, int64(suspect.Component), int64(suspect.Host), int64(suspect.Witness),
		int64(suspect.Callers[0]), int64(suspect.Callers[1]))
}

func (d *decoder) readSuspect(limits *dimensions) Suspect {
	sign := Sign(max(0, d.readIndex(int(signCount))))
	if sign == NoSign {
		return Suspect{}
	}
	return Suspect{
		sign, deployment.ComponentIndex(d.readIndex(limits.componentCount)),
		deployment.HostIndex(d.readIndex(limits.hostCount)), deployment.HostIndex(d.readIndex(limits.hostCount)),
		[2]deployment.ComponentIndex{
			deployment.ComponentIndex(d.readIndex(limits.componentCount)), deployment.ComponentIndex(d.readIndex(limits.componentCount)),
		},
	}
}
