package infer

import (
	"sync"
	"sync/atomic"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Options selects variants of the solver for benchmarks. Each only lowers accuracy, so the product uses none.
type Options struct {
	// Greedy lets each run take its likeliest free events in time order. journal/solver.md has the figures.
	Greedy bool
	// DisabledEvidence names the kinds of program.Evidence to ignore. journal/solver-evidence.md has the figures.
	DisabledEvidence []string
}

// Solver reconstructs runs under one model. It is safe for concurrent use.
type Solver struct {
	// StateCount and WindowEventCount sum the executed states and the events in the windows of all solutions, drafts included.
	StateCount, WindowEventCount atomic.Uint64

	library              *program.Library
	greedy               bool
	trie                 atomic.Pointer[delay.Trie]
	problems, assemblies sync.Pool
	// tileCaches holds, by host, the cache that its latest solve left. It is nil while a solve uses it.
	tileCaches []atomic.Pointer[tileCache]
}

// NewSolver compiles a model.
func NewSolver(source *model.Model) (*Solver, error) {
	return NewSolverWithOptions(source, Options{})
}

// NewSolverWithOptions is NewSolver for benchmarks.
func NewSolverWithOptions(source *model.Model, options Options) (*Solver, error) {
	library, err := program.Compile(source, options.DisabledEvidence...)
	if err != nil {
		return nil, err
	}
	solver := &Solver{library: library, greedy: options.Greedy}
	solver.tileCaches = make([]atomic.Pointer[tileCache], len(source.Deployment.Hosts))
	solver.trie.Store(delay.NewTrie())
	solver.problems.New = func() any {
		return &problem{solver: solver, widened: map[int32]bool{}, replayer: replayer{library: library}}
	}
	solver.assemblies.New = func() any { return &assembly{solver: solver, replayer: replayer{library: library}} }
	return solver, nil
}

// SolveTile decides which run sent each outbound message of a tile. It solves all runs that are active
// near the tile jointly; neighbouring tiles solve some of the same runs, and FindRun combines the results.
// parallelism bounds the goroutines that work on a busy tile, the caller's included. It does not affect the result.
func (s *Solver) SolveTile(host deployment.HostIndex, tile timeline.Tile, observations Observations, parallelism int) (*Solution, error) {
	return s.solveTile(host, tile, observations, parallelism, false)
}

// Yielder is an Observations whose solver shares its core. A tile can take most of a second.
type Yielder interface {
	// YieldCore may pause the caller. SolveTile calls it between its steps, on its own goroutine.
	YieldCore()
}

func (p *problem) yieldCore() {
	if p.yielder != nil {
		p.yielder.YieldCore()
	}
}

// solveTile is SolveTile, or with isDraft its draft (drafts.go).
func (s *Solver) solveTile(host deployment.HostIndex, tile timeline.Tile, observations Observations, parallelism int, isDraft bool) (*Solution, error) {
	p := s.acquireProblem(parallelism)
	p.isDraft = isDraft
	p.yielder, _ = observations.(Yielder)
	p.tiles = s.tileCaches[host].Swap(nil)
	solution, err := p.findSolution(host, tile, observations)
	// Not deferred: a panic leaves the problem and the cache in an unknown state.
	p.releaseTiles(host)
	p.yielder = nil
	s.problems.Put(p)
	return solution, err
}

func (p *problem) findSolution(host deployment.HostIndex, tile timeline.Tile, observations Observations) (*Solution, error) {
	s := p.solver
	extent, err := p.solveTile(host, tile, observations)
	if err != nil {
		return nil, err
	}
	events := extent.getCoreEvents()
	p.extractDecisions(tile, events)
	data, err := p.encoder.encodeDecisions(s.library, &p.decisions, &p.window, p.coreStart)
	if err != nil {
		return nil, err
	}
	solution := &Solution{library: s.library, host: host, tile: tile, events: events, data: data}
	solution.checkedCount, solution.unexplainedCount = p.countUnexplained()
	return solution, nil
}

// solveTile solves a tile, and adds earlier runs if messages stay unexplained that they may have sent.
func (p *problem) solveTile(host deployment.HostIndex, tile timeline.Tile, observations Observations) (*scope, error) {
	extent, err := p.solveWithOutage(host, tile, observations)
	if err != nil {
		return nil, err
	}
	unexplained := append(p.listUnexplained(), p.listMismatchedSends()...)
	if len(unexplained) == 0 {
		return extent, nil
	}
	p.eventRuns, extent.isExplained = p.eventRuns[:0], p.isExplained
	tileCount := len(extent.tiles)
	delayed, err := extent.listDelayedEvents(&p.window)
	if err != nil {
		return nil, err
	}
	starts, err := extent.addCauses(append(unexplained, delayed...), true)
	if err != nil {
		return nil, err
	}
	var waiting []*wire.Event
	if p.maySearchWaits() {
		waiting, err = extent.addWaitingRuns(&p.window, unexplained)
	}
	if starts = append(starts, waiting...); len(extent.tiles) == tileCount {
		p.addRuns(extent, starts)
	} else if len(starts) > 0 {
		p.fillWindow(extent)
		p.listRoots(extent)
		p.solveAssignment(extent)
		p.widenSearch()
	}
	p.addQuietRuns(p.listUnexplained())
	return extent, err
}

// isExplained reports whether a plausible run has event.
func (p *problem) isExplained(event *wire.Event) bool {
	index := p.window.FindEvent(event.Ref())
	if index == assign.None {
		return false
	}
	run := p.findOwner(index)
	return run != assign.None && !p.isImplausible(int(run)) && (index != p.roots[run].Event || len(p.assignment.Lattices[run].Path) > 1)
}

// acquireProblem takes a problem from s.problems, to which the caller returns it.
func (s *Solver) acquireProblem(parallelism int) *problem {
	p := s.problems.Get().(*problem)
	p.parallelism, p.calibration.baselines = parallelism, p.calibration.baselines[:0]
	return p
}

func (s *Solver) loadTrie() *delay.Trie {
	trie := s.trie.Load()
	if trie.Size() > maxTrieSize {
		s.trie.CompareAndSwap(trie, delay.NewTrie())
	}
	return trie
}
