package stitch

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/panics"
	"kilntrace/internal/timeline"
	"kilntrace/internal/trace"
	"kilntrace/internal/wire"
)

const (
	// MaxSkew bounds the difference between the raw times of one message at its two taps: a clock
	// difference of 2 s, and the transit.
	MaxSkew = int64(2*time.Second + 100*time.Millisecond)
	// lostSkew is that bound for a lost message, beyond the uncertainty of its time.
	lostSkew = int64(100 * time.Millisecond)
	// uniqueSkew is a distance within which no wire.ID repeats. Two ends this close need only one lookup.
	uniqueSkew = int64(20 * time.Millisecond)
)

// Stitcher collects the traces of one query.
type Stitcher struct {
	ctx          context.Context
	site         *Site
	source       Source
	reserveSteps func(count int) error
	lookups      *errgroup.Group

	mutex         sync.Mutex // guards the fields below, and the choice and missing of every end
	vertices      []*vertex
	versions      map[runKey]*vertex // the latest version of each run
	selected      []*end
	missing       []timeline.Missing
	lacksCoverage bool // some lookup did
}

// New returns a Stitcher. It calls reserveSteps with the size of each run that it keeps; an error from
// that function ends the query.
func New(ctx context.Context, site *Site, source Source, reserveSteps func(count int) error) *Stitcher {
	s := &Stitcher{site: site, source: source, reserveSteps: reserveSteps, versions: map[runKey]*vertex{}}
	s.lookups, s.ctx = errgroup.WithContext(ctx)
	return s
}

// Select starts to collect the trace of the message that probe finds. It is safe for concurrent use.
func (s *Stitcher) Select(probe Probe) { s.startLookup(probe, nil) }

// Finish waits for every lookup. It returns the traces in the order of their roots' raw times, and the
// absent coverage on which they depend. Every call of Select must have returned.
func (s *Stitcher) Finish() ([]trace.Trace, []timeline.Missing, error) {
	if err := s.lookups.Wait(); err != nil {
		return nil, nil, err
	}
	s.reconcileVersions()
	roots := s.listRoots()
	traces, missing := make([]trace.Trace, len(roots)), make([][]timeline.Missing, len(roots))
	workerCount := min(len(roots), runtime.GOMAXPROCS(0))
	var workers errgroup.Group
	for worker := range workerCount {
		workers.Go(func() (err error) {
			defer panics.Recover(&err)
			for index := worker; index < len(roots); index += workerCount {
				traces[index], missing[index] = buildTrace(s.site, roots[index])
			}
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		return nil, nil, err
	}
	traces = slices.DeleteFunc(traces, func(built trace.Trace) bool { return built.ID == "" })
	return traces, timeline.NormalizeMissing(slices.Concat(append(missing, s.missing)...)), nil
}

func (s *Stitcher) listRoots() []*vertex {
	for _, v := range s.vertices {
		v.assignRoot()
	}
	var roots []*vertex
	listed := map[*vertex]bool{}
	for _, selected := range s.selected {
		if sender := selected.findOpposite(); sender != nil && selected.isInbound() {
			selected = sender
		}
		if root := selected.vertex.root; !listed[root] {
			roots, listed[root] = append(roots, root), true
		}
	}
	slices.SortFunc(roots, compareVertices)
	return roots
}

// startLookup finds the opposite end of origin in the background. origin is nil for a selected message.
func (s *Stitcher) startLookup(probe Probe, origin *end) {
	s.lookups.Go(func() (err error) {
		defer panics.Recover(&err)
		if err := s.ctx.Err(); err != nil {
			return err
		}
		match, err := s.source.FindRun(s.ctx, probe)
		if err != nil {
			return err
		}
		unresolved, err := s.recordMatch(probe, match, origin)
		for _, next := range unresolved {
			s.startLookup(next.newOppositeProbe(), next)
		}
		return err
	})
}

// recordMatch adds a match to the graph. If its run is new, it returns the ends that need a lookup.
func (s *Stitcher) recordMatch(probe Probe, match Match, origin *end) ([]*end, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lacksCoverage = s.lacksCoverage || len(match.Missing) > 0
	if origin != nil {
		origin.missing, origin.peerHasLoss = match.Missing, len(match.PossibleLoss) > 0
	} else {
		s.missing = append(s.missing, match.Missing...)
	}
	if match.Run == nil || match.Run.Steps[match.Step].Event == nil {
		return s.listReplyLookup(origin), nil
	}
	key := newRunKey(probe.Host, match.Run)
	found := s.versions[key].findEnd(match)
	known := found != nil
	if !known {
		if err := s.reserveSteps(len(match.Run.Steps)); err != nil {
			return nil, err
		}
		v := newVertex(key, match)
		v.previousVersion, s.versions[key], s.vertices = s.versions[key], v, append(s.vertices, v)
		found = &v.ends[match.Step]
	}
	if origin == nil {
		s.selected = append(s.selected, found)
	} else {
		origin.choice = found
		joinIfUnique(origin, found)
		joinIfUnique(origin.counterpart, found.counterpart)
	}
	if known {
		return s.listReplyLookup(origin), nil
	}
	return append(s.listReplyLookup(origin), s.listLookups(found.vertex)...), nil
}

// findEnd returns the end of the event that match found, in v or in a previous version. It returns nil if none
// has it. v may be nil.
func (v *vertex) findEnd(match Match) *end {
	for ; v != nil; v = v.previousVersion {
		if match.Step >= len(v.ends) {
			continue
		}
		if found := &v.ends[match.Step]; found.Event != nil && found.Event.Ref() == match.Run.Steps[match.Step].Event.Ref() {
			return found
		}
	}
	return nil
}

// joinIfUnique sets the choices of two ends where their lookups could have no other result.
func joinIfUnique(a, b *end) {
	if a == nil || b == nil || a.isLost() {
		return
	}
	if probe := a.newOppositeProbe(); probe.Accepts(b.Event) && max(a.Event.Time-b.Event.Time, b.Event.Time-a.Event.Time) <= uniqueSkew {
		a.choice, b.choice = b, a
	}
}

// listLookups returns the ends of a new vertex that need a lookup now. A reply waits for the lookup of its
// call, which nearly always joins it too.
func (s *Stitcher) listLookups(v *vertex) []*end {
	var unresolved []*end
	for index := range v.ends {
		if current := &v.ends[index]; s.needsLookup(current) && (current.Kind != wire.KindReply || !s.needsLookup(current.counterpart)) {
			unresolved = append(unresolved, current)
		}
	}
	return unresolved
}

// listReplyLookup returns the reply that waited for the lookup of call, if that left it unresolved.
func (s *Stitcher) listReplyLookup(call *end) []*end {
	if call == nil || call.Kind == wire.KindReply || !s.needsLookup(call.counterpart) {
		return nil
	}
	return []*end{call.counterpart}
}

func (s *Stitcher) needsLookup(e *end) bool {
	if e == nil || e.Event == nil || e.choice != nil || !s.site.hasTap(e.Event.Peer) {
		return false
	}
	// A lost message is looked up by ID only if no counterpart can join it.
	return !e.isLost() || e.counterpart == nil || e.counterpart.isLost() && e.Kind != wire.KindReply
}

func (e *end) newOppositeProbe() Probe {
	probe := NewProbe(e.Event.Peer, e.Event)
	probe.Outbound, probe.Radius = !probe.Outbound, MaxSkew
	if probe.Lost {
		probe.Radius = min(e.Event.Uncertainty+lostSkew, MaxSkew)
	}
	return probe
}
