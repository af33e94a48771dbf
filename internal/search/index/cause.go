package index

import (
	"slices"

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
}

var noCause = Cause{Type: wire.UnknownType, CallType: wire.UnknownType, Component: deployment.UnknownComponent, Outcome: NoCause}

// Origin is where the chain of causes from a finding ends. In an Entry it ends on the entry's host.
type Origin struct {
	Cause
	IsHidden bool
	// NextKey, in an Entry, is the Record.Key of an origin that the host received. The chain continues at its sender's
	// sighting. It is 0 for any other origin.
	NextKey  uint64
	NextTime int64
}

// getOwnOrigin returns the origin of a finding that is its own cause.
func (f *Finding) getOwnOrigin() Origin {
	switch {
	case f.Kind == Failure:
		return Origin{Cause: Cause{Type: f.Type, CallType: f.CallType, Component: f.From, Outcome: FailureMessage}}
	case f.Kind == Reset || f.Kind == Stopped:
		return Origin{Cause: noCause}
	case f.ConnectionError != wire.NoConnectionError:
		return Origin{Cause: Cause{Type: f.Type, CallType: wire.UnknownType, Component: f.To, Outcome: AbortedCall}}
	}
	return Origin{Cause: Cause{Type: f.Type, CallType: wire.UnknownType, Component: f.To, Outcome: NoTimelyReply}}
}

// findRun returns the run of event and its index in it. The run is nil if it is not available.
func (b *entryBuilder) findRun(event *wire.Event) (*infer.Run, int, error) {
	match, err := b.observer.FindRun(b.ctx, stitch.NewProbe(b.host, event))
	b.entry.Missing = append(b.entry.Missing, match.Missing...)
	return match.Run, match.Step, err
}

// findOrigin follows a failure message to its origin on the host, through a shared call too.
func (b *entryBuilder) findOrigin(failure *Finding, event *wire.Event) (Origin, error) {
	if !event.Outbound {
		return Origin{Cause: failure.getOwnOrigin().Cause, NextKey: failure.Key, NextTime: failure.Time}, nil
	}
	run, index, err := b.findRun(event)
	if run == nil || err != nil {
		return failure.getOwnOrigin(), err
	}
	index = stitch.FindLocalOrigin(run, index)
	if shared := run.Steps[index].SharedCause; shared != nil {
		other, call, err := b.findRun(shared)
		if err != nil {
			return Origin{}, err
		}
		if other != nil {
			run = other
			index = stitch.FindLocalOrigin(other, findCallFailure(other, call))
		}
	}
	return b.describeOrigin(run, index), nil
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

func (b *entryBuilder) describeOrigin(run *infer.Run, index int) Origin {
	step := &run.Steps[index]
	if step.Event != nil && step.Event.IsConnectionFailure() && step.Parent != infer.NoStep {
		call := &run.Steps[step.Parent]
		return Origin{Cause: Cause{Type: call.Type, CallType: wire.UnknownType, Component: call.To, Outcome: AbortedCall}}
	}
	origin := Origin{
		Cause:    Cause{Type: step.Type, CallType: wire.UnknownType, Component: step.From, Outcome: FailureMessage},
		IsHidden: step.Event == nil,
	}
	switch {
	case step.Aborted || step.Event != nil && step.Event.IsConnectionAttempt():
		origin.Component, origin.Outcome = step.To, AbortedCall
	case step.Kind == wire.KindCall && (step.TimedOut || !step.Failure):
		origin.Component, origin.Outcome = step.To, NoTimelyReply
	case step.Event != nil && !step.Event.Outbound:
		origin.NextKey = stitch.NewLocator(b.host, &step.Event.Message).Hash
		origin.NextTime = step.Event.Time
	}
	if step.Kind == wire.KindReply && step.Parent != infer.NoStep {
		origin.CallType = run.Steps[step.Parent].Type
	}
	return origin
}

// sentFailures holds the sightings of failures at their senders, by Record.Key.
type sentFailures map[uint64][]*Finding

func newSentFailures(sightings []*Finding) sentFailures {
	sent := sentFailures{}
	for _, sighting := range sightings {
		if sighting.Kind == Failure && sighting.Outbound {
			sent[sighting.Key] = append(sent[sighting.Key], sighting)
		}
	}
	return sent
}

// resolveOrigin follows origin across hosts. It ends at a received failure whose sender has no sighting of it.
func (s sentFailures) resolveOrigin(origin Origin) Origin {
	for range maxChainLength {
		candidates := s[origin.NextKey]
		next := slices.IndexFunc(candidates, func(sighting *Finding) bool { return isNear(sighting.Time, origin.NextTime) })
		if origin.NextKey == 0 || next < 0 {
			break
		}
		origin = candidates[next].Origin
	}
	origin.NextKey, origin.NextTime = 0, 0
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
	return stitch.Locator{Host: f.Host, Time: f.Time, Hash: f.Key}
}
