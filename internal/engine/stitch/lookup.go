package stitch

import (
	"context"
	"slices"
	"time"

	"kilntrace/internal/model/wire"
)

const (
	// MaxSkew bounds the difference between the raw times of one message at its two taps.
	MaxSkew = wire.MaxCopyDistance
	// lostSkew is that bound for a lost message, beyond the uncertainty of its time.
	lostSkew = int64(100 * time.Millisecond)
	// Two ends need only one lookup if no wire.ID repeats within twice their distance, since the reverse lookup
	// then has no nearer candidate. Package decode takes TCP bytes that repeat within a second for a
	// retransmission. A datagram's sequence number repeats sooner if it wraps, or if its sender restarts.
	uniqueStreamSkew   = int64(250 * time.Millisecond)
	uniqueDatagramSkew = int64(20 * time.Millisecond)
)

// runBatch runs the lookups of key in one task, and queues those that follow from them.
func (s *Stitcher) runBatch(ctx context.Context, key batchKey, batch []lookup) error {
	if key.isRemote() {
		return s.runRemoteBatch(ctx, batch)
	}
	return s.executor.RunLookups(ctx, key.host, func(source Source) error {
		return s.recordBatch(batch, func(index int) (Match, error) { return source.FindRun(ctx, batch[index].probe) })
	})
}

// recordBatch adds the matches of batch to the graph, and queues the lookups that follow from them.
func (s *Stitcher) recordBatch(batch []lookup, findMatch func(index int) (Match, error)) error {
	var unresolved []*end
	for index, next := range batch {
		if s.isResolved(&batch[index]) {
			continue
		}
		match, err := findMatch(index)
		if err != nil {
			return err
		}
		var found *end
		if match.Run != nil && match.Run.Steps[match.Step].Event != nil {
			found = &newVertex(next.probe.Host, match, s.site).ends[match.Step]
			if s.CauseOnly {
				s.site.deferSuccesses(found.vertex)
			}
		}
		unresolved, err = s.recordMatch(unresolved, &match, found, next.origin)
		if err != nil {
			return err
		}
	}
	s.addOppositeLookups(unresolved)
	return nil
}

func (s *Stitcher) addOppositeLookups(unresolved []*end) {
	following := make([]lookup, len(unresolved))
	for index, origin := range unresolved {
		following[index] = lookup{origin.newOppositeProbe(), origin}
	}
	s.lookups.addLookups(following)
}

// isResolved reports whether another lookup has found the result of queued meanwhile.
func (s *Stitcher) isResolved(queued *lookup) bool {
	if s.LooksUpEveryEnd {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if queued.origin == nil {
		return s.sought.hasFound(&queued.probe)
	}
	return queued.origin.choice != nil && !queued.origin.counterpart.needsLookup()
}

// recordMatch adds a match to the graph, and appends the ends that now need a lookup to unresolved. found is the
// matched end in a new vertex, which the caller has built without the mutex, or nil.
func (s *Stitcher) recordMatch(unresolved []*end, match *Match, found, origin *end) ([]*end, error) {
	missing := slices.Concat(match.Missing, match.SearchMissing)
	if origin != nil {
		origin.missing, origin.peerHasLoss = missing, len(match.PossibleLoss) > 0
		origin.acknowledgedSize, origin.peerSYNTime = match.AcknowledgedSize, match.SYNTime
		origin.hasRejectedMatch, origin.peerOffset = match.Run == nil && len(match.SearchMissing) > 0, match.PeerOffset
	}
	pairs := s.listUniquePairs(origin, found)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lacksCoverage = s.lacksCoverage || len(missing) > 0
	if origin == nil {
		s.missing = append(s.missing, missing...)
	}
	if found == nil {
		return origin.appendReplyLookup(unresolved), nil
	}
	v := found.vertex
	v.previousVersion = s.versions[v.runKey]
	known := v.previousVersion.findEnd(found)
	if known != nil {
		found = known
		pairs = s.listUniquePairs(origin, known)
	} else if err := s.addVertex(v); err != nil {
		return nil, err
	}
	if origin == nil {
		s.selected = append(s.selected, found)
	} else {
		origin.choice = found
	}
	for _, pair := range pairs {
		if a, b := pair[0], pair[1]; a != nil {
			a.choice, b.choice = b, a
		}
	}
	if known == nil {
		unresolved = v.appendLookups(unresolved)
	}
	return origin.appendReplyLookup(unresolved), nil
}

func (s *Stitcher) addVertex(v *vertex) error {
	s.versions[v.runKey] = v
	s.vertices = append(s.vertices, v)
	if len(v.match.Missing) == 0 { // otherwise another event may yield another version
		s.selected = s.sought.appendFound(s.selected, v)
	}
	return s.reserveSteps(len(v.ends))
}

// findEnd returns the end with the index and the event of other, in v or in a previous version. It returns nil
// if none has one. v may be nil.
func (v *vertex) findEnd(other *end) *end {
	for ; v != nil; v = v.previousVersion {
		if other.index >= len(v.ends) {
			continue
		}
		if found := &v.ends[other.index]; found.Event != nil && found.Event.Ref() == other.Event.Ref() {
			return found
		}
	}
	return nil
}

// listUniquePairs returns origin with found, and their counterparts, each where the lookups of the pair could
// have no other result. The other elements are zero.
func (s *Stitcher) listUniquePairs(origin, found *end) (pairs [2][2]*end) {
	if origin == nil || found == nil || s.LooksUpEveryEnd {
		return pairs
	}
	for index, pair := range [...][2]*end{{origin, found}, {origin.counterpart, found.counterpart}} {
		if isUniquePair(pair[0], pair[1]) {
			pairs[index] = pair
		}
	}
	return pairs
}

func isUniquePair(a, b *end) bool {
	if a == nil || b == nil || a.isLost() || b.Event != nil && (a.Event.Peer != b.vertex.host || b.Event.Peer != a.vertex.host) {
		return false
	}
	probe := a.newOppositeProbe()
	if !probe.AcceptsOnly(b.Event) {
		return false
	}
	probe.MayBeOneWay = b.mayBeOneWay() // only its own lookup measures the clocks
	return !probe.NeedsOffset(b.Event)
}

// AcceptsOnly reports whether p accepts event, and event is so near that no other can be nearer.
func (p *Probe) AcceptsOnly(event *wire.Event) bool {
	limit := uniqueDatagramSkew
	if p.ID.Flow.Transport == wire.TCP {
		limit = uniqueStreamSkew
	}
	return p.Accepts(event) && p.getDistance(event) <= limit
}

// appendLookups appends the ends of a new vertex that need a lookup now. A reply waits for the lookup of its
// call, which nearly always joins it too.
func (v *vertex) appendLookups(unresolved []*end) []*end {
	for index := range v.ends {
		if current := &v.ends[index]; current.needsLookup() &&
			(current.Kind != wire.KindReply || !current.counterpart.needsLookup()) {
			unresolved = append(unresolved, current)
		}
	}
	return unresolved
}

// appendReplyLookup appends the reply that waited for the lookup of e, if that left it unresolved.
func (e *end) appendReplyLookup(unresolved []*end) []*end {
	if e == nil || e.Kind == wire.KindReply || !e.counterpart.needsLookup() {
		return unresolved
	}
	return append(unresolved, e.counterpart)
}

func (e *end) needsLookup() bool {
	if e == nil || !e.peerHasTap || e.choice != nil || e.isDeferred {
		return false
	}
	// A lost message is looked up by ID only if no counterpart can join it.
	return !e.isLost() || e.counterpart == nil || e.counterpart.isLost() && e.Kind != wire.KindReply
}

// mayBeOneWay returns the Probe.MayBeOneWay of the lookup of e.
func (e *end) mayBeOneWay() bool {
	return e.Event.Outbound && e.Kind != wire.KindReply && !e.isLost() && !e.counterpart.isCaptured()
}

func (e *end) newOppositeProbe() Probe {
	probe := NewProbe(e.Event.Peer, e.Event)
	probe.Outbound, probe.Radius = !probe.Outbound, MaxSkew
	probe.IsReply, probe.MayBeOneWay = e.Kind == wire.KindReply, e.mayBeOneWay()
	if probe.Lost {
		probe.Radius = min(e.Event.Uncertainty+lostSkew, MaxSkew)
	}
	return probe
}
