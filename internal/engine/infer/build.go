package infer

import (
	"sync/atomic"

	"kilntrace/internal/base/panics"
	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/logspace"
)

// beamPair is the beam of a round, and the one that takes over when its budget is spent.
type beamPair struct{ full, reduced lattice.Beam }

var (
	narrowBeams = beamPair{
		lattice.Beam{Width: 40, OuterWidth: 8, Margin: 13 * logspace.Bit},
		lattice.Beam{Width: 10, OuterWidth: 4, Margin: 11 * logspace.Bit},
	}
	repairBeam = lattice.Beam{Width: 16, OuterWidth: 8, Margin: 22 * logspace.Bit, Exhaustive: true}
	wideBeams  = beamPair{
		lattice.Beam{Width: 64, OuterWidth: 16, Margin: 22 * logspace.Bit, Exhaustive: true},
		lattice.Beam{Width: 10, OuterWidth: 4, Margin: 18 * logspace.Bit, Exhaustive: true},
	}
	probeBeams = beamPair{
		lattice.Beam{Width: 16, OuterWidth: 8, Margin: 16 * logspace.Bit, AssumesWaits: true},
		lattice.Beam{Width: 6, OuterWidth: 4, Margin: 13 * logspace.Bit, AssumesWaits: true},
	}
	waitBeams = beamPair{
		lattice.Beam{Width: 32, OuterWidth: 16, Margin: 22 * logspace.Bit, Exhaustive: true, AssumesWaits: true},
		lattice.Beam{Width: 10, OuterWidth: 4, Margin: 18 * logspace.Bit, Exhaustive: true, AssumesWaits: true},
	}
)

// job is the building of one lattice.
type job struct {
	run        int
	preference func(event int32) logspace.Score

	lattice assign.Lattice
	labels  []*lattice.Label
	// maxConfidence is the highest confidence that the search justifies.
	maxConfidence float32
	isCut         bool // the beam dropped states for its width
}

// round is jobs that share a budget.
type round struct {
	jobs    []job
	beams   beamPair
	budget  int
	batches [batchCount]batch
}

// batch is every batchCount-th job. It has its own share of the budget.
type batch struct {
	nextJob, work int
}

// buildLattices completes p.jobs, and returns their work. Except in widening, the leading runs that start before the focus have a smaller
// budget of their own: most only compete for earlier events, and in an outage they are many. Widening finds those that fail.
func (p *problem) buildLattices(beams beamPair, budget int) (work int) {
	earlyCount := 0
	for !beams.full.Exhaustive && earlyCount < len(p.jobs) && p.window.Events[p.roots[p.jobs[earlyCount].run].Event].Time < p.window.FocusStart {
		earlyCount++
	}
	early := round{jobs: p.jobs[:earlyCount], beams: beams, budget: budget / earlyBudgetDivisor}
	others := round{jobs: p.jobs[earlyCount:], beams: beams, budget: budget}
	work = p.buildRound(&early) + p.buildRound(&others)
	p.solver.StateCount.Add(uint64(work))
	return work
}

// buildRound completes the jobs of r, in parallel if they are much work, and returns that work.
func (p *problem) buildRound(r *round) (work int) {
	for index := range r.batches {
		r.batches[index].nextJob = index
	}
	// In the order of the jobs, each lattice finds the events of the previous one in the processor's cache.
	for index := range r.jobs {
		if p.parallelism > 1 && work >= minParallelWork {
			return p.buildInParallel(*r)
		}
		work += p.buildNext(&p.builders[0], r, &r.batches[index%batchCount])
		p.yieldCore()
	}
	return work
}

// buildInParallel completes the batches of r, and returns their work.
func (p *problem) buildInParallel(r round) (work int) {
	var startedCount atomic.Int64
	buildRemaining := func(builder *lattice.Builder) {
		for index := startedCount.Add(1) - 1; index < batchCount; index = startedCount.Add(1) - 1 {
			for r.batches[index].nextJob < len(r.jobs) {
				p.buildNext(builder, &r, &r.batches[index])
			}
		}
	}
	var group panics.WaitGroup
	for worker := 1; worker < min(p.parallelism, len(p.builders)); worker++ {
		group.Go(func() { buildRemaining(&p.builders[worker]) })
	}
	group.Run(func() { buildRemaining(&p.builders[0]) })
	group.Wait()
	for _, done := range r.batches {
		work += done.work
	}
	return work
}

// buildNext completes the next job of source, a batch of r, within its share of the budget, and returns the work.
func (p *problem) buildNext(builder *lattice.Builder, r *round, source *batch) int {
	next, share, beams := &r.jobs[source.nextJob], r.budget/min(batchCount, len(r.jobs)), &r.beams
	// Half of the share is available at once, and the rest in proportion to the progress.
	available := share * (len(r.jobs) + source.nextJob) / (2 * len(r.jobs))
	builder.Beam = beams.full
	builder.Preference, builder.Run = next.preference, int32(next.run)
	next.maxConfidence = 1
	if source.work > available {
		builder.Beam, next.maxConfidence = beams.reduced, approximateConfidence
	} else if p.isNearFailure(next.run) {
		builder.Beam.Width = failureBeamWidth
	}
	next.lattice, next.labels = builder.Build(p.roots[next.run], min(max(maxOverrun*available-source.work, budgetPerEvent), maxLatticeWork))
	work, isCut, isExhausted := builder.GetWork()
	next.isCut = isCut
	if isExhausted {
		next.maxConfidence = unknownConfidence
	} else if !isCut {
		next.maxConfidence = 1
	}
	source.nextJob, source.work = source.nextJob+batchCount, source.work+work
	return work
}

// isNearFailure reports whether a run has a failure reply or lies in a window with a high fault rate, and so is likely
// to be queried.
func (p *problem) isNearFailure(run int) bool {
	start := &p.window.Events[p.roots[run].Event]
	return p.window.HasHighFaultRate() || start.Partner != assign.None && p.window.Events[start.Partner].IsFailure
}

// resetBuilders invalidates every lattice, and prepares the builders for the window.
func (p *problem) resetBuilders() {
	for index := range p.builders {
		p.builders[index].Reset()
		p.builders[index].Window = &p.window
		p.builders[index].Assigned = p.assignment.Events
		p.builders[index].Trie = p.trie
		p.builders[index].Conditions = p.conditions
	}
}

// buildAll replaces every lattice.
func (p *problem) buildAll(beams beamPair) {
	p.resetBuilders()
	p.assignment.Lattices = p.assignment.Lattices[:0]
	p.labels = p.labels[:0]
	p.maxConfidences = p.maxConfidences[:0]
	p.isCut = p.isCut[:0]
	p.buildMissing(beams)
}

// buildMissing builds the lattices of the last roots, which have none yet.
func (p *problem) buildMissing(beams beamPair) {
	p.jobs = p.jobs[:0]
	for run := len(p.labels); run < len(p.roots); run++ {
		p.jobs = append(p.jobs, job{run: run})
	}
	p.buildLattices(beams, p.budget)
	for index := range p.jobs {
		done := &p.jobs[index]
		p.assignment.Lattices = append(p.assignment.Lattices, done.lattice)
		p.labels = append(p.labels, done.labels)
		p.maxConfidences = append(p.maxConfidences, done.maxConfidence)
		p.isCut = append(p.isCut, done.isCut)
	}
}
