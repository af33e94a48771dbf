package stitch

import (
	"context"
	"slices"
	"sync"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// treesPerTask is the number of trees that one task builds or formats.
const treesPerTask = 8

// Stitcher collects the traces of one query.
type Stitcher struct {
	// LooksUpEveryEnd keeps the lookups that an earlier match has made unnecessary, so that the set of lookups
	// does not depend on their order. It must be set before the first call of Select.
	LooksUpEveryEnd bool
	// CauseOnly is trace.Query.CauseOnly. It must be set before the first call of Select.
	CauseOnly bool
	// Component, unless it is deployment.UnknownComponent, discards the selected messages that their traces attribute
	// to other components. It must be set before Finish.
	Component deployment.ComponentIndex
	// Type, unless it is wire.UnknownType, does the same for the connection attempts that stand for calls of other types.
	Type wire.TypeIndex

	ctx          context.Context
	site         *Site
	source       Source
	executor     Executor
	reserveSteps func(count int) error
	lookups      *lookupQueue
	scannedRuns  sync.Map // from host to *scannedRuns

	mutex         sync.Mutex // guards the fields below, and the choice of every end
	vertices      []*vertex
	versions      map[runKey]*vertex // the latest version of each run
	selected      []*end             // may repeat an end
	sought        selectedEvents
	missing       []timeline.Missing
	lacksCoverage bool // some lookup did
}

// New returns a Stitcher. source may be an Executor. The Stitcher calls reserveSteps with the size of each run that it
// keeps; an error from that function ends the query. The caller must call Finish.
func New(ctx context.Context, site *Site, source Source, reserveSteps func(count int) error) *Stitcher {
	executor, isExecutor := source.(Executor)
	if !isExecutor {
		executor = directExecutor{source}
	}
	s := &Stitcher{Component: deployment.UnknownComponent, Type: wire.UnknownType, ctx: ctx, site: site, source: source, executor: executor,
		reserveSteps: reserveSteps, versions: map[runKey]*vertex{}}
	s.lookups = newLookupQueue(ctx, s.runBatch)
	return s
}

// Select starts to collect the traces of the messages that probes find. It is safe for concurrent use.
func (s *Stitcher) Select(probes ...Probe) {
	selected := make([]lookup, len(probes))
	s.mutex.Lock()
	for index := range probes {
		selected[index].probe = probes[index]
		if !s.LooksUpEveryEnd {
			s.sought.addProbe(&probes[index])
		}
	}
	s.mutex.Unlock()
	s.lookups.addLookups(selected)
}

// Finish waits for every lookup. It returns the traces in the order of their roots' raw times, and the
// absent coverage on which they depend. Every call of Select must have returned.
func (s *Stitcher) Finish() ([]trace.Trace, []timeline.Missing, error) {
	if err := s.lookups.waitUntilEmpty(); err != nil {
		return nil, nil, err
	}
	if s.reconcileGraph(); s.CauseOnly {
		if err := s.expandCauses(); err != nil {
			return nil, nil, err
		}
	}
	trees, err := s.buildTrees()
	if err != nil {
		return nil, nil, err
	}
	traces := make([]trace.Trace, len(trees))
	if err := s.runInChunks(len(trees), treesPerTask, func(index int) {
		t := trees[index]
		traces[index] = t.formatTrace()
		if t.anchor != nil && !slices.ContainsFunc(traces[index].Steps, func(step trace.Step) bool { return step.Unexpanded }) {
			traces[index].Timing = t.profile.MeasureTiming(&traces[index])
		}
	}); err != nil {
		return nil, nil, err
	}
	for index, t := range trees {
		s.missing = append(s.missing, t.missing...)
		if err := s.addPossiblePlacements(t.root.tree, &traces[index]); err != nil {
			return nil, nil, err
		}
	}
	s.reportUntracedFailures()
	if s.Component != deployment.UnknownComponent || s.Type != wire.UnknownType {
		s.discardOtherComponents(trees, traces)
	}
	traces = slices.DeleteFunc(traces, func(built trace.Trace) bool { return built.ID == "" })
	return traces, timeline.NormalizeMissing(slices.Clone(s.missing)), nil
}

// reconcileGraph completes the joins once every lookup has run.
func (s *Stitcher) reconcileGraph() {
	s.reconcileVersions()
	s.joinSkewedCopies()
	s.reportDelayedDatagrams()
}

// buildTrees returns the trees of the selected messages, in the order of their roots' raw times.
func (s *Stitcher) buildTrees() ([]*tree, error) {
	if err := s.runInChunks(len(s.vertices), 4096, func(index int) { s.vertices[index].assignParent() }); err != nil {
		return nil, err
	}
	roots := s.listRoots()
	trees := make([]*tree, len(roots))
	return trees, s.runInChunks(len(roots), treesPerTask, func(index int) { trees[index] = buildTree(s.site, roots[index]) })
}

// reportUntracedFailures names the time of each selected lost failure whose trace has no observed message, and so is omitted.
func (s *Stitcher) reportUntracedFailures() {
	for _, selected := range s.selected {
		event, v := selected.Event, selected.vertex
		if event.LostFailure != 0 && getSendingEnd(selected).vertex.root.tree == nil && len(v.match.Missing) == 0 {
			s.missing = append(s.missing, s.site.DescribeLostFailure(v.host, event))
		}
	}
}

// DescribeLostFailure returns the missing range of an answer that needs the content of event, a lost failure of host.
func (s *Site) DescribeLostFailure(host deployment.HostIndex, event *wire.Event) timeline.Missing {
	return timeline.Missing{
		Host: s.deployment.Hosts[host].Name, Range: timeline.Range{Start: event.Time, End: event.Time + 1},
		Reason: timeline.NotCaptured, Detail: "every tap missed a part of the failure " + s.getTypeName(event.GetLostFailureType()),
	}
}

// runInChunks calls process with each index below count, in tasks of chunkLength calls.
func (s *Stitcher) runInChunks(count, chunkLength int, process func(index int)) error {
	return s.executor.RunAll(s.ctx, (count+chunkLength-1)/chunkLength, func(chunk int) {
		for index := chunk * chunkLength; index < min((chunk+1)*chunkLength, count); index++ {
			process(index)
		}
	})
}

// discardOtherComponents removes the selected messages that do not involve s.Component or lack s.Type, and empties the traces that
// have no other. traces is parallel to trees.
func (s *Stitcher) discardOtherComponents(trees []*tree, traces []trace.Trace) {
	s.selected = slices.DeleteFunc(s.selected, func(selected *end) bool {
		if s.Type != wire.UnknownType && selected.Event.IsConnectionAttempt() {
			if built := getSendingEnd(selected).node; built == nil || built.primary.Type != s.Type {
				return true
			}
		}
		if s.Component == deployment.UnknownComponent || selected.Event.From == s.Component || selected.Event.To == s.Component {
			return false
		}
		built := getSendingEnd(selected).node
		return built == nil || built.from.component != s.Component && built.to.component != s.Component
	})
	isSelected := map[*vertex]bool{}
	for _, selected := range s.selected {
		isSelected[getSendingEnd(selected).vertex.root] = true
	}
	for index, t := range trees {
		if !isSelected[t.root] {
			traces[index] = trace.Trace{}
		}
	}
}

// getSendingEnd returns the end of the message of selected whose run decides its trace.
func getSendingEnd(selected *end) *end {
	if sender := selected.vertex.findRetransmitted(); sender != nil {
		return sender
	}
	if sender := selected.findOpposite(); sender != nil && selected.isInbound() {
		return sender
	}
	return selected
}

func (s *Stitcher) listRoots() []*vertex {
	for _, v := range s.vertices {
		v.assignRoot()
	}
	var roots []*vertex
	listed := map[*vertex]bool{}
	for _, selected := range s.selected {
		if root := getSendingEnd(selected).vertex.root; !listed[root] {
			roots = append(roots, root)
			listed[root] = true
		}
	}
	slices.SortFunc(roots, compareVertices)
	return roots
}
