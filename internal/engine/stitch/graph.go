package stitch

import (
	"cmp"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// runKey identifies a run by its host and its first event.
type runKey struct {
	host deployment.HostIndex
	wire.Ref
	lost bool
}

func newRunKey(host deployment.HostIndex, run *infer.Run) runKey {
	first := run.Steps[slices.IndexFunc(run.Steps, func(step infer.Step) bool { return step.Event != nil })].Event
	return runKey{host, first.Ref(), first.Origin == wire.Lost}
}

// vertex is a run in the graph of one query.
type vertex struct {
	runKey
	match Match
	ends  []end   // parallel to match.Run.Steps
	root  *vertex // of the trace; set by assignRoot
	tree  *tree   // of a root, if its trace holds an observed message; set by buildTree
	// entry is the end, in parent, of the first message of this run. assignParent leaves both nil for a root.
	entry  *end
	parent *vertex
	// previousVersion has the same runKey, and was found under other coverage.
	previousVersion *vertex
	isDropped       bool // see reconcileVersions
}

func compareVertices(a, b *vertex) int {
	return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.host, b.host), a.ID.Compare(b.ID))
}

// end is a step of a run: a hidden message, a timer, or one host's view of a wire message.
type end struct {
	*infer.Step
	vertex *vertex
	index  int
	// counterpart is the reply of a wire call, or the call of a wire reply, in the same run.
	counterpart *end
	// choice is the result of looking up the opposite end, and missing the coverage that the lookup lacked.
	choice           *end
	missing          []timeline.Missing
	peerHasLoss      bool           // the lookup found possible loss at the peer's tap
	acknowledgedSize int            // see Match
	peerSYNTime      int64          // Match.SYNTime
	peerOffset       timeline.Range // see Match
	hasRejectedMatch bool           // see Match.SearchMissing
	exceedsSkew      bool           // of a sender: joinSkewedCopies has set choice
	peerHasTap       bool           // it is a wire message whose other host is captured
	isOptional       bool           // see deferSuccesses
	isDeferred       bool           // it is optional or the reply of an optional call, and has no lookup
	node             *node          // set while the trace is built
}

func newVertex(host deployment.HostIndex, match Match, site *Site) *vertex {
	v := &vertex{runKey: newRunKey(host, match.Run), match: match, ends: make([]end, len(match.Run.Steps))}
	for index := range v.ends {
		current := &v.ends[index]
		current.Step = &match.Run.Steps[index]
		current.vertex = v
		current.index = index
		current.peerHasTap = current.Event != nil && site.hasTap(current.Event.Peer)
		if current.Event == nil || current.Kind != wire.KindReply || current.Parent == infer.NoStep {
			continue
		}
		if call := &v.ends[current.Parent]; call.Event != nil && call.counterpart == nil {
			call.counterpart, current.counterpart = current, call
		}
	}
	return v
}

func isLostEvent(event *wire.Event) bool { return event != nil && event.Origin == wire.Lost }

func (e *end) isInbound() bool  { return e.Event != nil && !e.Event.Outbound }
func (e *end) isLost() bool     { return e != nil && isLostEvent(e.Event) }
func (e *end) isCaptured() bool { return e != nil && e.Event != nil && e.Event.Origin == wire.Captured }

// getJoined returns the opposite end if each of the two lookups yielded the other, or nil.
func (e *end) getJoined() *end {
	if e == nil || e.choice == nil || e.choice.choice != e ||
		e.choice.vertex.findRetransmitted() != nil || e.vertex.findRetransmitted() != nil {
		return nil
	}
	return e.choice
}

// findRetransmitted returns the sender's end if v only received, and at most reset, the retransmission of a TCP message
// that was first sent to another holder of a service address. Such a run is in no trace. Otherwise it returns nil.
func (v *vertex) findRetransmitted() *end {
	first := &v.ends[0]
	if !first.isInbound() || first.choice == nil || first.choice.Event.Peer == v.host || first.Event.ID.Flow.Transport != wire.TCP ||
		slices.ContainsFunc(v.ends[1:], func(e end) bool { return e.Event != nil && !e.Event.IsConnectionFailure() }) {
		return nil
	}
	return first.choice
}

// findOpposite returns the other host's view of the same message, or nil. The relation is symmetric.
// A lost call or reply has no reliable ID, so it is joined through its counterpart. So are two copies that a clock step has put
// over MaxSkew apart.
func (e *end) findOpposite() *end {
	if joined := e.getJoined(); joined != nil {
		return joined
	}
	if joined := e.counterpart.getJoined(); joined != nil {
		if other := joined.counterpart; other.getJoined() == nil && (e.isLost() || other.isLost() || e.isDistantCopy(other)) {
			return other
		}
	}
	return nil
}

// isDistantCopy reports whether e and other are one captured message, at raw times that are too far apart for a lookup.
func (e *end) isDistantCopy(other *end) bool {
	return e.isCaptured() && other.isCaptured() && e.Event.ID == other.Event.ID && skewedPair{e, other}.getDistance() > MaxSkew
}

// assignParent links v to the run that holds the opposite end of its first message.
// It forgets an earlier tree of v.
func (v *vertex) assignParent() {
	v.root, v.tree, v.entry, v.parent = nil, nil, nil, nil
	for index := range v.ends {
		v.ends[index].node = nil
	}
	first := &v.ends[0]
	// A reply whose call only the caller saw belongs to the caller's run.
	if opposite := first.findOpposite(); opposite != nil && (first.isInbound() || first.Kind == wire.KindReply && opposite.index > 0) {
		v.entry, v.parent = opposite, opposite.vertex
	}
}

// onPath is the root of the vertices that assignRoot is visiting.
var onPath = new(vertex)

// assignRoot sets the root of v and of its ancestors. A cycle, which only wrong estimates of time can
// cause, is cut at its least vertex.
func (v *vertex) assignRoot() {
	path, current := make([]*vertex, 0, 16), v
	for current.root == nil {
		path = append(path, current)
		current.root = onPath
		current = cmp.Or(current.parent, current)
	}
	root := current.root
	if root == onPath {
		root = slices.MinFunc(path[slices.Index(path, current):], compareVertices)
	}
	for _, member := range path {
		member.root = root
	}
}
