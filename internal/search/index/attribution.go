package index

import (
	"slices"

	"kilntrace/internal/engine/infer"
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
	// Disconnected: the host's own flows were blocked, to most of its peers.
	Disconnected
	signCount
)

// IsOfPath reports whether s concerns the path between two hosts.
func (s Sign) IsOfPath() bool { return s >= Unacknowledged }

var blockSigns = [wire.BlockReasonCount]Sign{
	wire.Unacknowledged: Unacknowledged, wire.ZeroWindow: ZeroWindow, wire.PendingHandshake: PendingHandshake, wire.Backoff: Abort,
}

// Suspect is the place of a fault, as one request shows it.
type Suspect struct {
	Sign      Sign
	Component deployment.ComponentIndex // unknown if Sign.IsOfPath
	// Host is the faulty host. Witness is the host at the other end of the call; it is unknown for a Refusal.
	Host, Witness deployment.HostIndex
	// Callers are the components that waited: the sender of the call, and the one that received the trigger of its run.
	Callers [2]deployment.ComponentIndex
}

var noCallers = [2]deployment.ComponentIndex{deployment.UnknownComponent, deployment.UnknownComponent}

// Wait is a received call that failed or was slow, and what it was waiting for.
type Wait struct {
	Key  uint64
	Time int64
	Attribution
}

// Attribution is the fault that a failed request met. A call that timed out is the Cause of a failure even if its callee was
// waiting for a further call. The attribution follows such waits to their end.
type Attribution struct {
	Suspect
	// Start and End are those of the blocked interval, or else of the wait for the reply. End can be wire.OpenEnd.
	Start, End int64
	// Request identifies the run that met the fault, so that its retries and its later failure messages count once.
	Request uint64
	// CallKey is the Record.Key of a call with NoReply, if a tap captured it.
	CallKey uint64
}

// attributeStep returns the attribution of the failure message, or the failed or slow call, at index in a run of host.
func attributeStep(host deployment.HostIndex, run *infer.Run, index int) Attribution {
	if step := &run.Steps[index]; step.Event != nil && step.Event.IsConnectionFailure() && step.Parent != infer.NoStep {
		index = step.Parent
	}
	step := &run.Steps[index]
	attribution := Attribution{Start: step.SendTime, End: step.SendTime, Request: identifyRun(run)}
	if step.Kind != wire.KindCall && !step.IsUnsent {
		attribution.Suspect = Suspect{Refusal, step.From, host, deployment.UnknownHost, noCallers}
		if step.Event != nil && !step.Event.Outbound {
			attribution.Host = step.Event.Peer
		}
		return attribution
	}
	index = findAwaitedCall(run, index)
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
	if attribution.Sign.IsOfPath() {
		attribution.Component = deployment.UnknownComponent
	}
	return attribution
}

// identifyRun returns a number that distinguishes run from the others of its block.
func identifyRun(run *infer.Run) uint64 {
	if trigger := run.Steps[0].Event; trigger != nil {
		return computeKey(trigger) ^ uint64(trigger.Time)
	}
	return uint64(run.Steps[0].SendTime)
}

// findReplyTime returns when the reply to the call at index arrived, or wire.OpenEnd.
func findReplyTime(run *infer.Run, index int) int64 {
	reply := slices.IndexFunc(run.Steps, func(step infer.Step) bool { return step.Parent == index && step.Kind == wire.KindReply })
	if reply < 0 {
		return wire.OpenEnd
	}
	return run.Steps[reply].ReceiveTime
}

// findAwaitedCall follows the call at index to the innermost call of run in which most of its time went.
func findAwaitedCall(run *infer.Run, index int) int {
	for {
		end := findReplyTime(run, index)
		awaited, longestWait := index, (end-run.Steps[index].SendTime)/2
		for nested := index + 1; nested < len(run.Steps); nested++ {
			if step := &run.Steps[nested]; step.Parent == index && step.Kind == wire.KindCall {
				if wait := min(end, findReplyTime(run, nested)) - step.SendTime; wait > longestWait {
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
func (b *entryBuilder) attributeCall(finding *Finding, call *wire.Event, isFinding bool) error {
	if !isFinding && call.Outbound {
		return nil
	}
	run, index, err := b.findRun(call)
	if run == nil || err != nil {
		return err
	}
	attribution := attributeStep(b.host, run, index)
	if isFinding {
		finding.Origin.Attribution = attribution
	}
	if !call.Outbound && attribution.Callers != noCallers {
		b.entry.Waits = append(b.entry.Waits, Wait{finding.Key, call.Time, attribution})
	}
	return nil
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
		candidates := x[attribution.CallKey]
		position := slices.IndexFunc(candidates, func(wait *Wait) bool { return isNear(wait.Time, attribution.Start) })
		if attribution.Sign != NoReply || position < 0 {
			break
		}
		attribution = candidates[position].Attribution
	}
	return attribution
}

func appendAttribution(buffer []byte, attribution *Attribution, start int64) []byte {
	buffer = appendSuspect(buffer, attribution.Suspect)
	if attribution.Sign == NoSign {
		return buffer
	}
	return appendIntegers(buffer, attribution.Start-start, attribution.End-start, int64(attribution.Request), int64(attribution.CallKey))
}

func (d *decoder) readAttribution(start int64, limits *dimensions) Attribution {
	suspect := d.readSuspect(limits)
	if suspect.Sign == NoSign {
		return Attribution{}
	}
	return Attribution{suspect, start + d.ReadSigned(), start + d.ReadSigned(), uint64(d.ReadSigned()), uint64(d.ReadSigned())}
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
