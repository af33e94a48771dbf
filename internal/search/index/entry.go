// Package index derives the failure index from decoded messages, stores it, and scans it.
//
// An Entry summarizes one host's tap for one placement slot, so the collector that stores the slot
// computes it without a remote read. A Rollup joins the entries of all hosts into the findings of one
// Block of time: it counts a message once although two taps saw it, and calls a call unanswered only if
// neither tap holds a reply. All of it is a function of the model and the captures, and can be recomputed.
package index

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// maxActivityGap is the longest pause within one Activity.
const maxActivityGap = int64(500 * time.Millisecond)

// Record is one tap's sighting of a message or of a connection reset.
type Record struct {
	Key        uint64 // identifies the message at both taps
	PairKey    uint64 // shared by a call and its reply
	Time       int64
	Duration   int64 // see Kind
	Host, Peer deployment.HostIndex
	From, To   deployment.ComponentIndex
	Type       wire.TypeIndex
	Fields     []wire.Value
	CallType   wire.TypeIndex // of a reply whose call is known; else wire.UnknownType
	CallFields []wire.Value
	Outbound   bool
	IsReply    bool
	Superseded bool // a call whose PairKey a later call reused
}

// Hole is a range in which the tap missed data of a flow to or from Peer.
type Hole struct {
	timeline.Range
	Peer     deployment.HostIndex
	Outbound bool
}

// Activity is an uninterrupted series of one sender's periodic messages of one type.
type Activity struct {
	Start int64
	Last  Record
}

// Entry summarizes one host's tap for one slot.
type Entry struct {
	Traffic
	// Missing is the absent coverage that the entry depends on. It may reach outside the slot.
	Missing []timeline.Missing
	// CoverageVersion is the host's version at which the timeline.NotCaptured ranges were read.
	CoverageVersion uint64

	Failures   []Record
	Timeouts   []Record
	Resets     []Record
	Unpaired   []Record // calls and replies whose counterpart is not in the entry, in time order
	Holes      []Hole
	Activities []Activity
	// AnsweredCalls holds four bytes of the Key of each call that is paired with a reply in the entry.
	AnsweredCalls []byte
}

// Traffic counts what one tap saw.
type Traffic struct {
	MessageCount, HoleCount int64
	LastMessage             int64 // capture time of the host's last outbound message; 0 if none
}

// Add merges other into t.
func (t *Traffic) Add(other Traffic) {
	t.MessageCount += other.MessageCount
	t.HoleCount += other.HoleCount
	t.LastMessage = max(t.LastMessage, other.LastMessage)
}

// IsCurrent reports whether recomputing the entry would give the same result.
func (e *Entry) IsCurrent(coverageVersion uint64) bool {
	return !slices.ContainsFunc(e.Missing, func(missing timeline.Missing) bool {
		return missing.Reason != timeline.NotCaptured || e.CoverageVersion != coverageVersion
	})
}

func (e *Entry) hasAnswered(call *Record) bool {
	return bytes.Contains(e.AnsweredCalls, appendShortKey(nil, call))
}

func appendShortKey(buffer []byte, call *Record) []byte {
	return binary.LittleEndian.AppendUint32(buffer, uint32(call.Key))
}

type streamKey struct {
	sender    deployment.ComponentIndex
	typeIndex wire.TypeIndex
}

// entryBuilder accumulates the messages of one host and slot, in time order.
type entryBuilder struct {
	rules      *Rules
	entry      Entry
	openCalls  map[uint64]Record // by PairKey
	activities map[streamKey]int // index of the stream's latest element of entry.Activities
}

func newEntryBuilder(rules *Rules) *entryBuilder {
	return &entryBuilder{rules: rules, openCalls: map[uint64]Record{}, activities: map[streamKey]int{}}
}

func (b *entryBuilder) addMessage(record Record, kind wire.Kind, isFailure bool) {
	b.entry.MessageCount++
	if record.Outbound {
		b.entry.LastMessage = record.Time
	}
	switch kind {
	case wire.KindCall:
		if previous, found := b.openCalls[record.PairKey]; found {
			previous.Superseded = true
			b.entry.Unpaired = append(b.entry.Unpaired, previous)
		}
		b.openCalls[record.PairKey] = record
	case wire.KindReply:
		record.IsReply = true
		b.pairReply(&record)
	}
	if isFailure {
		b.entry.Failures = append(b.entry.Failures, record)
	}
	if b.rules.getExpectation(record.From, record.Type).period > 0 {
		b.extendActivity(record)
	}
}

func (b *entryBuilder) pairReply(reply *Record) {
	call, found := b.openCalls[reply.PairKey]
	if !found {
		b.entry.Unpaired = append(b.entry.Unpaired, *reply)
		return
	}
	delete(b.openCalls, reply.PairKey)
	reply.CallType, reply.CallFields = call.Type, call.Fields
	b.entry.AnsweredCalls = appendShortKey(b.entry.AnsweredCalls, &call)
	if call.Duration = reply.Time - call.Time; b.rules.exceedsTimeout(&call, call.Duration) {
		b.entry.Timeouts = append(b.entry.Timeouts, call)
	}
}

func (b *entryBuilder) extendActivity(record Record) {
	key := streamKey{record.From, record.Type}
	if index, found := b.activities[key]; found && record.Time-b.entry.Activities[index].Last.Time <= maxActivityGap {
		b.entry.Activities[index].Last = record
		return
	}
	b.activities[key] = len(b.entry.Activities)
	b.entry.Activities = append(b.entry.Activities, Activity{record.Time, record})
}

func (b *entryBuilder) finishEntry() *Entry {
	for _, call := range b.openCalls {
		b.entry.Unpaired = append(b.entry.Unpaired, call)
	}
	slices.SortFunc(b.entry.Unpaired, func(a, b Record) int { return compareRecords(&a, &b) })
	return &b.entry
}

func compareRecords(a, b *Record) int {
	return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Key, b.Key), cmp.Compare(a.Host, b.Host))
}
