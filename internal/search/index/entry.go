// Package index derives the failure index from observations, stores it, and scans it.
//
// An Entry holds the findings of one host's tap in one slot. It derives from the observations that queries use,
// so a search and a query agree on every message and every absent reply. A Rollup joins the entries of all hosts
// into the findings of one Block of time, in which a message counts once although two taps saw it. All of it is
// a function of the model and the captures, and can be recomputed.
package index

import (
	"cmp"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// maxActivityGap is the longest pause within one Activity.
const maxActivityGap = int64(500 * time.Millisecond)

// Record is one tap's capture of a message or of a connection reset.
type Record struct {
	Key        uint64 // identifies the message at both taps; see computeKey
	Time       int64
	Duration   int64 // see Kind
	Host, Peer deployment.HostIndex
	From, To   deployment.ComponentIndex
	Type       wire.TypeIndex
	Fields     []wire.Value
	CallType   wire.TypeIndex // of a reply whose call is known; else wire.UnknownType
	CallFields []wire.Value
	Outbound   bool
	// IsPossible marks a finding whose captures are also those of a situation without it.
	IsPossible bool
	// ConnectionError says why an Unanswered call has no reply, if a packet shows it.
	ConnectionError wire.ConnectionError
	Origin          Origin
}

// GetHosts returns the hosts of the sender and of the receiver.
func (r *Record) GetHosts() (from, to deployment.HostIndex) {
	if r.Outbound {
		return r.Host, r.Peer
	}
	return r.Peer, r.Host
}

// Activity is an uninterrupted series of one sender's periodic messages of one type.
type Activity struct {
	Start int64
	Last  Record
	Resumption
}

// Dependencies is what a block assumes about the coverage. It is stale once any of that changes.
type Dependencies struct {
	// CoverageVersion identifies the captures of the site in Reach, which is the hull of that of its entries.
	CoverageVersion uint64
	Reach           timeline.Range
	// Missing is the absent coverage on which it depends, in the form of timeline.NormalizeMissing. It may lie outside its range.
	Missing []timeline.Missing
}

// EntryHeader is what an Entry assumes about the coverage. It is stale once any of that changes.
type EntryHeader struct {
	// Provenance identifies the captures that BuildEntry has read, and UpdateProvenance those of the last UpdateEntry.
	// Both are opaque to this package.
	Provenance, UpdateProvenance []byte
	// Missing is as in Dependencies.
	Missing []timeline.Missing
}

// Entry summarizes one host's tap for one slot.
type Entry struct {
	EntryHeader
	// Reach is the hull of the time that was read for the entry, on any host. The caller of BuildEntry sets it.
	Reach timeline.Range
	Traffic
	BusyTiles uint8 // has the getTileBit of each tile in which the tap captured a packet
	// Intervals splits Traffic, without its LongestLatency, by the intervals of the slot.
	Intervals   [intervalsPerSlot]Traffic
	Replies     []ReplyCount
	TapFindings []Finding
	// Recovered holds the sent failures that only the peer's tap captured. They are no findings, but continue chains of causes.
	// A failure that both taps missed has the time of its call, and the key of getLostReplyKey.
	// It also holds, as Unanswered, the slow calls that have a reply after Duration.
	Recovered      []Finding
	RecoveredCalls []RecoveredCall
	Waits          []Wait
	Activities     []Activity
	Stays          []Stay
	// CoverageDependencies lists what parts of Missing can change, except for the OpenDependencies of OpenCalls.
	CoverageDependencies, OpenDependencies []CoverageDependency
	// OpenCalls holds the calls whose search for a reply ended at transient missing coverage.
	OpenCalls []OpenCall
	// BaseMissing is Missing without the ranges of OpenCalls. It is set only if there are any.
	BaseMissing []timeline.Missing
}

// RecoveredCall is a failed call that the host sent, and that only the callee's tap captured, at PeerTime. That tap may
// show a timely reply, so only the caller's entry has the failure.
type RecoveredCall struct {
	Finding
	PeerTime int64
}

// getCalleeTapFinding returns the finding of c as the callee's tap has its call.
func (c *RecoveredCall) getCalleeTapFinding() *Finding {
	tapFinding := c.Finding
	tapFinding.Host, tapFinding.Peer, tapFinding.Time, tapFinding.Outbound = c.Peer, c.Host, c.PeerTime, false
	return &tapFinding
}

// OpenCall identifies a call by the Time and the Key of its Record.
type OpenCall struct {
	Time int64
	Key  uint64
}

// EntrySet holds entries of one slot.
type EntrySet map[deployment.HostIndex]*Entry

// Traffic counts what one tap saw.
type Traffic struct {
	MessageCount   int64
	HoleCount      int64 // messages that it missed
	LongestLatency int64 // see measureLatency
	LastMessage    int64 // capture time of the host's last outbound message; 0 if none
}

// Add merges other into t.
func (t *Traffic) Add(other Traffic) {
	t.MessageCount += other.MessageCount
	t.HoleCount += other.HoleCount
	t.LongestLatency = max(t.LongestLatency, other.LongestLatency)
	t.LastMessage = max(t.LastMessage, other.LastMessage)
}

func compareRecords(a, b *Record) int {
	return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Key, b.Key), cmp.Compare(a.Host, b.Host))
}
