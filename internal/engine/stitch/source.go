// Package stitch joins the runs that package infer finds on each host into whole traces.
//
// A message between two captured hosts has two ends, a step in a run of each host. A Stitcher starts at
// the selected messages and looks up the opposite end of every end that it finds, in all directions at
// once. Two ends are joined only if each lookup yields the other. Joins therefore depend on the captures
// and the model alone, and partition the runs into trees: a trace is the same whichever message selected
// it, and no message is in two traces. Where two hosts disagree, the sender's view decides. Where
// lookups saw different coverage, reconcileVersions restores these properties before the trees are built. Beyond MaxSkew no lookup
// succeeds, so a trace of such a partial answer extends only to the runs that the query has found otherwise.
package stitch

import (
	"context"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/engine/mismatch"
	"kilntrace/internal/engine/stitch/clock"
	"kilntrace/internal/engine/verdict"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Probe asks for the event of Host that is nearest to Time among those with ID and the same flags.
type Probe struct {
	Host     deployment.HostIndex
	ID       wire.ID
	Time     int64
	Radius   int64 // the greatest distance from Time
	Outbound bool
	Lost     bool
	// OmitsMismatches leaves Match.Mismatches empty, for a run that no trace holds.
	OmitsMismatches bool
	IsReply         bool // only of the lookup of an opposite end
	// MayBeOneWay says that the sender's run has no captured reply, so that only other traffic can tell delay from skew.
	MayBeOneWay bool
	// Digest is 0, or the result of digestDatagram. It distinguishes the datagrams of two VLANs that have one ID.
	Digest uint32
	// FieldDigest is 0, or the result of digestFields. It distinguishes the datagrams that have one ID and header because
	// their numbers have wrapped or restarted. A lookup falls back to 0, since one tap may hold a corrupt copy.
	FieldDigest uint32
}

const digestMultiplier = 0x9e3779b97f4a7c15

// digestFields returns a hash of the fields of a UDP message that has any, or else 0.
func digestFields(event *wire.Event) uint32 {
	if event.ID.Flow.Transport != wire.UDP || len(event.Fields) == 0 {
		return 0
	}
	var hash uint64
	for _, field := range event.Fields {
		hash = (hash + field.Number + 1) * digestMultiplier
	}
	return uint32(hash>>32) | 1
}

// digestDatagram returns a hash of the header of a captured or recovered UDP message, or else 0.
func digestDatagram(event *wire.Event) uint32 {
	if event.ID.Flow.Transport != wire.UDP || event.Origin == wire.Lost {
		return 0
	}
	route := uint64(uint32(event.From))<<32 | uint64(uint32(event.To))
	return uint32(((route*digestMultiplier+event.CallID)*digestMultiplier+uint64(event.Type))*digestMultiplier>>32) | 1
}

// NewProbe returns the probe that finds exactly event, of host.
func NewProbe(host deployment.HostIndex, event *wire.Event) Probe {
	return Probe{
		Host: host, ID: event.ID, Time: event.Time, Outbound: event.Outbound, Lost: event.Origin == wire.Lost,
		Digest: digestDatagram(event), FieldDigest: digestFields(event),
	}
}

// Accepts reports whether event has the probe's ID and flags.
func (p *Probe) Accepts(event *wire.Event) bool {
	return event.ID.Sequence == p.ID.Sequence && event.ID == p.ID && event.Outbound == p.Outbound &&
		(event.Origin == wire.Lost) == p.Lost && (p.Digest == 0 || p.Digest == digestDatagram(event)) &&
		(p.FieldDigest == 0 || p.FieldDigest == digestFields(event))
}

func (p *Probe) getDistance(event *wire.Event) int64 {
	return max(event.Time-p.Time, p.Time-event.Time)
}

// NeedsOffset reports whether the match of event, which p accepts, needs a Match.PeerOffset.
func (p *Probe) NeedsOffset(event *wire.Event) bool {
	return p.MayBeOneWay && p.getDistance(event) > clock.MaxUsualDelta
}

// Match is the result of a Probe.
type Match struct {
	Run          *infer.Run   // nil if the host has no such event
	Step         int          // index of the event in Run.Steps
	Endings      []CallEnding // of the calls of Run, except those with a plain captured reply
	PossibleLoss []timeline.Range
	Mismatches   []mismatch.Mismatch // between the model and the traffic around Run
	// AcknowledgedSize is, without Run, a number of bytes from the start of a TCP message that its sender's tap shows as acknowledged.
	AcknowledgedSize int
	// SYNTime is, without Run, when the host's tap captured the SYN of a connection attempt that the host has answered, or 0.
	SYNTime int64
	// PeerOffset bounds how far the sender's clock is ahead of the host's, if Probe.NeedsOffset holds and a round trip shows that.
	PeerOffset timeline.Range
	// Missing is the absent coverage on which Run depends, whichever probe found it, or else that which may hide the event.
	Missing []timeline.Missing
	// SearchMissing is the absent coverage that may hold an event nearer to the probe than the one that was found. Without
	// Run, it is set only if the event that was found has been rejected for that reason.
	SearchMissing []timeline.Missing
}

// CallEnding is the ending of the call at index Step of a run.
type CallEnding struct {
	Step int
	ledger.Ending
}

func (m *Match) newView(step int, reply *wire.Event) verdict.View {
	view := verdict.View{Step: &m.Run.Steps[step], Reply: reply, Run: m.Run}
	if index := slices.IndexFunc(m.Endings, func(ending CallEnding) bool { return ending.Step == step }); index >= 0 {
		view.Ending = m.Endings[index].Ending
	}
	return view
}

// Source finds runs. It is called concurrently.
type Source interface {
	FindRun(ctx context.Context, probe Probe) (Match, error)
}

// Executor is a Source that schedules the work of a Stitcher.
type Executor interface {
	// RunLookups calls work with a Source for a batch of nearby probes of host, which work does not share.
	RunLookups(ctx context.Context, host deployment.HostIndex, work func(Source) error) error
	// RunAll calls work with each index below count, in any order and concurrently.
	RunAll(ctx context.Context, count int, work func(index int)) error
}

// directExecutor is the Executor of a plain Source.
type directExecutor struct{ Source }

func (e directExecutor) RunLookups(_ context.Context, _ deployment.HostIndex, work func(Source) error) error {
	return work(e.Source)
}

func (directExecutor) RunAll(_ context.Context, count int, work func(index int)) error {
	for index := range count {
		work(index)
	}
	return nil
}
