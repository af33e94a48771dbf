package stitch

import (
	"context"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/panics"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
)

// Stitcher collects the traces of one query.
type Stitcher struct {
	// LooksUpEveryEnd keeps the lookups that an earlier match has made unnecessary, so that the set of lookups
	// does not depend on their order. It must be set before the first call of Select.
	LooksUpEveryEnd bool

	ctx          context.Context
	site         *Site
	source       Source
	reserveSteps func(count int) error
	lookups      *errgroup.Group

	mutex         sync.Mutex // guards the fields below, and the choice of every end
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
	if err := runInParallel(len(s.vertices), func(index int) { s.vertices[index].assignParent() }); err != nil {
		return nil, nil, err
	}
	roots := s.listRoots()
	traces, missing := make([]trace.Trace, len(roots)), make([][]timeline.Missing, len(roots))
	if err := runInParallel(len(roots), func(index int) { traces[index], missing[index] = buildTrace(s.site, roots[index]) }); err != nil {
		return nil, nil, err
	}
	traces = slices.DeleteFunc(traces, func(built trace.Trace) bool { return built.ID == "" })
	return traces, timeline.NormalizeMissing(slices.Concat(append(missing, s.missing)...)), nil
}

// runInParallel calls process with each index below count. It returns a panic as an error.
func runInParallel(count int, process func(index int)) error {
	const chunksPerWorker = 8 // evens out the sizes of traces
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	chunkLength := count/(chunksPerWorker*runtime.GOMAXPROCS(0)) + 1
	for start := 0; start < count; start += chunkLength {
		workers.Go(func() (err error) {
			defer panics.Recover(&err)
			for index := start; index < min(start+chunkLength, count); index++ {
				process(index)
			}
			return nil
		})
	}
	return workers.Wait()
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
