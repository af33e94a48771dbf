package index

import (
	"cmp"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// BlockLength is the length of a block in nanoseconds.
const BlockLength = 5 * timeline.SlotLength

// Block is an index into the time grid on which entries are rolled up.
type Block int64

// BlockAt returns the block that contains t, which must not be negative.
func BlockAt(t int64) Block { return Block(t / BlockLength) }

// Range returns the interval that b covers.
func (b Block) Range() timeline.Range {
	return timeline.Range{Start: int64(b) * BlockLength, End: int64(b+1) * BlockLength}
}

// Kind classifies a finding.
type Kind uint8

const (
	// Failure is a failure message.
	Failure Kind = iota
	// Timeout is a call whose reply came after the caller's timeout. Duration is its latency.
	Timeout
	// Unanswered is a call or a connection attempt without a reply. Duration is how long a tap kept capturing,
	// or the time until the connection failed.
	Unanswered
	// Reset is a TCP reset.
	Reset
	// Stopped is the last periodic message before a silence. Duration is the period.
	Stopped
	// Slow is a call whose reply took longer than Scan.SlowerThan. It has the time of that reply, and is never stored. Duration is its latency.
	Slow
)

// KindNames holds the name of each Kind.
var KindNames = [...]string{"failure", "timeout", "unanswered", "reset", "stopped", "slow"}

func (k Kind) String() string { return KindNames[k] }

// Finding is one searchable occurrence.
type Finding struct {
	Record
	Kind Kind
}

// IsConnectionFailure reports whether a packet ended the Unanswered call of f.
func (f *Finding) IsConnectionFailure() bool {
	return f.ConnectionError != wire.NoConnectionError && f.ConnectionError != wire.ConnectionTimeout
}

// Position is the rank of a finding in the order of results.
type Position struct {
	Time int64
	Key  uint64
	Kind Kind
}

// Position returns the rank of f.
func (f *Finding) Position() Position { return Position{f.Time, f.Key, f.Kind} }

// Compare orders positions by time.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Time, other.Time), cmp.Compare(p.Key, other.Key), cmp.Compare(p.Kind, other.Kind))
}

// Group is the findings of one kind, type and cause that one component is responsible for: the callee of a call
// that timed out or was not answered, and otherwise the sender.
type Group struct {
	Kind      Kind
	Type      wire.TypeIndex
	Component deployment.ComponentIndex
	Cause     Cause
}

// getRoles returns the responsible component of f, and the other one.
func (f *Finding) getRoles() (responsible, other *deployment.ComponentIndex) {
	if f.Kind == Timeout || f.Kind == Unanswered || f.Kind == Slow {
		return &f.To, &f.From
	}
	return &f.From, &f.To
}

func (f *Finding) getGroup() Group {
	responsible, _ := f.getRoles()
	return Group{Kind: f.Kind, Type: f.Type, Component: *responsible, Cause: f.Origin.Cause}
}

type groupKey [8]int32

// getKey returns the members of g, in the order in which they are sorted and stored.
func (g Group) getKey() groupKey {
	return groupKey{
		int32(g.Kind), int32(g.Type), int32(g.Component), int32(g.Cause.Type), int32(g.Cause.CallType),
		int32(g.Cause.Component), int32(g.Cause.Outcome), int32(convertFlag(g.Cause.IsUnresolved)),
	}
}

// Content is what the index holds about one block.
type Content struct {
	Block Block
	Dependencies
	Traffic   []Traffic                    // by host
	Intervals [][IntervalsPerBlock]Traffic // Traffic in each interval
	Findings  []Finding
	Symptoms  []Symptom
	Suspects  []SuspectWork
	Totals    []Work // of each component, and then of each host
	// CoverageDependencies lists what parts of Missing can change, unless the margins of a window imply it.
	CoverageDependencies []CoverageDependency
}
