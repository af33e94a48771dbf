package index

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// maxChainLength bounds the hosts over which a failure is followed.
const maxChainLength = 64

// Outcome says in which way the origin of a finding failed.
type Outcome uint8

// The outcomes.
const (
	FailureMessage Outcome = iota
	NoTimelyReply          // the call timed out, or was never answered
	AbortedCall            // the callee refused the call, or ended it without a reply
	NoCause                // a reset or a stopped periodic message, which has no chain of causes
)

// OutcomeNames holds the name of each Outcome.
var OutcomeNames = [...]string{"failure", "timeout", "aborted", ""}

// Cause is the kind of origin that a finding has. Findings are grouped by it.
type Cause struct {
	Type     wire.TypeIndex
	CallType wire.TypeIndex // of a reply whose call is known; else wire.UnknownType
	// Component is the sender of a failure message, or the callee of a failed call.
	Component deployment.ComponentIndex
	Outcome   Outcome
	// IsUnresolved says that this is only the last known failure of the chain: the index lacks the run that sent it.
	IsUnresolved bool
}

var noCause = Cause{Type: wire.UnknownType, CallType: wire.UnknownType, Component: deployment.UnknownComponent, Outcome: NoCause}

// Origin is where the chain of causes from a finding ends. In an Entry it ends on the entry's host.
type Origin struct {
	Cause
	IsHidden, IsLost bool
	// isShared, in an Entry, says that the origin has taken its failure from the shared call of another request. The chain of causes ends
	// at it, as in a trace, and NextKey leads only to the Attribution.
	isShared bool
	// NextKey, in an Entry, is the Record.Key of an origin that the host received. The chain continues at its sender's
	// tap finding. It is 0 for any other origin.
	NextKey  uint64
	NextTime int64
	NextHost deployment.HostIndex // the sender's
	// Attribution and Run, which is that of the finding itself, are set in an Entry. A block summarizes them in its symptoms.
	Attribution Attribution
	Run         RunLinks
}

// getOwnOrigin returns the origin of a finding that is its own cause.
func (f *Finding) getOwnOrigin() Origin {
	switch {
	case f.Kind == Failure:
		return Origin{Cause: Cause{Type: f.Type, CallType: f.CallType, Component: f.From, Outcome: FailureMessage}}
	case f.Kind == Reset || f.Kind == Stopped:
		return Origin{Cause: noCause}
	case f.ConnectionError != wire.NoConnectionError && f.Origin.Outcome != NoTimelyReply: // see describeCall
		return Origin{Cause: Cause{Type: f.Type, CallType: wire.UnknownType, Component: f.To, Outcome: AbortedCall}}
	}
	return Origin{Cause: Cause{Type: f.Type, CallType: wire.UnknownType, Component: f.To, Outcome: NoTimelyReply}}
}

// findRun returns the run of event and its index in it. The run is nil if it is not available. Every event of a run yields an
// equal one, so each is assembled once.
func (b *entryBuilder) findRun(event *wire.Event) (*infer.Run, int, error) {
	member, isKnown := b.members[event.Ref()]
	if !isKnown {
		match, err := b.observer.FindRun(b.ctx, stitch.NewProbe(b.host, event))
		if err != nil {
			return nil, 0, err
		}
		if member = (runMember{&match, match.Step}); match.Run != nil {
			for index := range match.Run.Steps {
				if other := match.Run.Steps[index].Event; other != nil && other.Origin != wire.Lost {
					b.members[other.Ref()] = runMember{&match, index}
				}
			}
		}
	}
	b.runMissing = append(b.runMissing, member.Missing...)
	return member.Run, member.index, nil
}

// runMember is the step at index of a run.
type runMember struct {
	*stitch.Match
	index int
}

// takeRunMissing returns the absent coverage of the runs that were found since its last call.
func (b *entryBuilder) takeRunMissing() (missing []timeline.Missing) {
	missing, b.runMissing = b.runMissing, nil
	return missing
}

// completeRecord takes from the run of event what the packets leave open, as a trace does: the component on this host, and
// for a connection attempt also the call that it stands for.
func (b *entryBuilder) completeRecord(record *Record, event *wire.Event) error {
	local := record.To
	if event.Outbound {
		local = record.From
	}
	if local != deployment.UnknownComponent && !event.IsConnectionAttempt() {
		return nil
	}
	run, index, err := b.findRun(event)
	if run == nil || err != nil {
		return err
	}
	step := &run.Steps[index]
	if step.Kind == wire.KindReply && step.Parent != infer.NoStep {
		record.completeParticipants(run.Steps[step.Parent].To, run.Steps[step.Parent].From)
	}
	record.completeParticipants(step.From, step.To)
	if record.Type == wire.UnknownType {
		record.Type = step.Type
	}
	return nil
}

// completeParticipants replaces the unknown components of r.
func (r *Record) completeParticipants(from, to deployment.ComponentIndex) {
	if r.From == deployment.UnknownComponent {
		r.From = from
	}
	if r.To == deployment.UnknownComponent {
		r.To = to
	}
}

// findOrigin follows a failure message to its origin on the host.
func (b *entryBuilder) findOrigin(failure *Finding, event *wire.Event) (Origin, error) {
	origin := failure.getOwnOrigin()
	origin.IsLost = event.Origin == wire.Lost
	if !event.Outbound {
		origin.NextKey, origin.NextTime, origin.NextHost = failure.Key, failure.Time, event.Peer
		if event.Kind != wire.KindReply || event.Call != nil {
			return origin, nil
		}
	}
	run, index, err := b.findRun(event) // that of a reply without a call names the time that may hold the call
	if run == nil || err != nil || !event.Outbound || origin.IsLost && run.Steps[index].Type != event.Type {
		return origin, err
	}
	return b.followCauses(run, index)
}

// followCauses returns the origin on the host of the failure at index in run. Its attribution follows a shared call too.
func (b *entryBuilder) followCauses(run *infer.Run, index int) (Origin, error) {
	links, failure := describeRun(run), &run.Steps[index]
	index = stitch.FindLocalOrigin(run, index)
	origin := describeOrigin(run, index)
	if shared := run.Steps[index].SharedCause; shared != nil {
		other, call, err := b.findRun(shared)
		if err != nil {
			return Origin{}, err
		}
		if other != nil {
			run = other
			index = stitch.FindLocalOrigin(other, findCallFailure(other, call))
			next := describeOrigin(run, index)
			origin.isShared, origin.NextKey, origin.NextTime, origin.NextHost = next.NextKey != 0, next.NextKey, next.NextTime, next.NextHost
		}
	}
	if len(failure.AlternativeOrigins) > 0 {
		index = findCertainFailure(run, failure, findFirstBlockedCall(run, index))
	}
	attribution, err := b.attributeStep(run, index)
	origin.Attribution, origin.Run = attribution, links
	return origin, err
}

// addLostFailure records the origin of the reply to a received call, if both taps missed it and it was a failure. It returns
// the absent coverage on which that record depends.
func (b *entryBuilder) addLostFailure(call *wire.Event) ([]CoverageDependency, error) {
	run, index, err := b.findRun(call)
	failure := Finding{b.newRecord(call), Failure}
	failure.Key, failure.Outbound = getLostReplyKey(failure.Key), true
	failure.Type, failure.Fields, failure.From, failure.To = wire.UnknownType, nil, call.To, call.From
	if run != nil && err == nil {
		if reply := findCallFailure(run, index); reply != index {
			failure.Origin, err = b.followCauses(run, reply)
			b.entry.Recovered = append(b.entry.Recovered, failure)
		}
	}
	return appendCoverageDependencies(nil, b.takeRunMissing(), failure.getSubject(), getInstant(call.Time)), err
}

// findCallFailure returns the index of the failure reply to a call, or else that of the call.
func findCallFailure(run *infer.Run, call int) int {
	reply := slices.IndexFunc(run.Steps, func(step infer.Step) bool {
		return step.Parent == call && step.Kind == wire.KindReply && step.Failure
	})
	if reply < 0 || run.Steps[call].HasFailed() {
		return call
	}
	return reply
}

func describeOrigin(run *infer.Run, index int) Origin {
	step := &run.Steps[index]
	if step.Event != nil && step.Event.IsConnectionFailure() && step.Parent != infer.NoStep {
		call := &run.Steps[step.Parent]
		return Origin{Cause: Cause{Type: call.Type, CallType: wire.UnknownType, Component: call.To, Outcome: AbortedCall}}
	}
	origin := Origin{
		Cause:    Cause{Type: step.Type, CallType: wire.UnknownType, Component: step.From, Outcome: FailureMessage},
		IsHidden: step.Event == nil,
		IsLost:   step.Event != nil && step.Event.Origin == wire.Lost,
	}
	switch {
	case step.Aborted || step.Event != nil && step.Event.IsConnectionAttempt():
		origin.Component, origin.Outcome = step.To, AbortedCall
	case step.Kind == wire.KindCall && (step.TimedOut || !step.Failure):
		origin.Component, origin.Outcome = step.To, NoTimelyReply
	case step.Event != nil && !step.Event.Outbound && step.Failure:
		origin.NextKey, origin.NextTime, origin.NextHost = computeKey(step.Event), step.Event.Time, step.Event.Peer
		if origin.IsLost && step.Kind == wire.KindReply && step.Parent != infer.NoStep && run.Steps[step.Parent].Event != nil {
			call := run.Steps[step.Parent].Event
			origin.NextKey, origin.NextTime = getLostReplyKey(computeKey(call)), call.Time
		}
	}
	if step.Kind == wire.KindReply && step.Parent != infer.NoStep {
		origin.CallType = run.Steps[step.Parent].Type
	}
	return origin
}

// computeKey returns the Record.Key of event: the hash of its stitch.Locator, and above that a part of the digest by
// which a trace tells apart the datagrams with one sequence number. The highest bit is 0.
func computeKey(event *wire.Event) uint64 {
	return (stitch.NewLocator(0, &event.Message).Hash | uint64(stitch.NewProbe(0, event).Digest)<<stitch.HashBits) &^ lostReplyBit
}

// isDatagramKey reports whether key is that of a UDP message. Only those have a digest, whose lowest bit is set.
func isDatagramKey(key uint64) bool { return key>>stitch.HashBits&1 != 0 }

const lostReplyBit = 1 << 63

// getLostReplyKey returns the key of a reply that both taps missed, which only its call identifies.
func getLostReplyKey(callKey uint64) uint64 { return callKey | lostReplyBit }

// resolveOrigin follows the origin of finding across hosts. It ends at a failure from a host without a tap, and is
// unresolved at one whose sender has no finding for it.
func (r *rollup) resolveOrigin(finding *Finding, known tapFindingIndex) Origin {
	origin := finding.Origin
	for length := 0; origin.NextKey != 0 && r.getHistory(origin.NextHost) != nil; length++ {
		sent := known.findNearest(tapFindingKey{origin.NextKey, Failure}, origin.NextTime, true)
		if sent == nil && origin.NextKey&lostReplyBit == 0 {
			sent = r.findFirstTransmission(tapFindingKey{origin.NextKey, Failure}, origin.NextHost, origin.NextTime, known)
		}
		radius := wire.MaxSkew
		if sent != nil {
			radius = measureDistance(sent.Time, origin.NextTime)
		}
		searched := getInstant(origin.NextTime).Widen(radius)
		r.requireHistory(origin.NextHost, searched.Start, min(searched.End, origin.NextTime+wire.MaxSkew+1))
		if sent == nil || length == maxChainLength {
			r.addHostDependencies(finding, origin.NextHost, searched)
			origin.IsUnresolved = !origin.isShared
			break
		}
		r.inheritDependencies(finding, sent.Finding)
		previous := origin
		if origin = sent.Origin; previous.Run.Trigger != (messageRef{}) {
			origin.Run = previous.Run
		}
		if previous.isShared {
			origin.Cause, origin.IsHidden, origin.IsLost, origin.isShared = previous.Cause, previous.IsHidden, previous.IsLost, true
		}
	}
	origin.isShared, origin.NextKey, origin.NextTime, origin.NextHost = false, 0, 0, 0
	return origin
}

// CauseCount summarizes the findings of one Cause.
type CauseCount struct {
	Count    int64
	LastTime int64
	First    stitch.Locator // of the earliest finding
}

// Add merges other into c.
func (c *CauseCount) Add(other CauseCount) {
	if c.Count == 0 || other.First.Time < c.First.Time || other.First.Time == c.First.Time && other.First.Hash < c.First.Hash {
		c.First = other.First
	}
	c.Count += other.Count
	c.LastTime = max(c.LastTime, other.LastTime)
}

// GetLocator returns the locator of the finding's message.
func (f *Finding) GetLocator() stitch.Locator {
	return stitch.Locator{Host: f.Host, Time: f.Time, Hash: f.Key & (1<<stitch.HashBits - 1)}
}
