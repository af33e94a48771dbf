package infer

import (
	"sync"
	"sync/atomic"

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

// buildLattices completes p.jobs, in parallel if they are much work, and returns that work.
func (p *problem) buildLattices(beams beamPair, budget int) int {
	var lastBatch, total atomic.Int64
	buildRemaining := func(builder *lattice.Builder) {
		for batch := lastBatch.Add(1); batch < batchCount; batch = lastBatch.Add(1) {
			total.Add(int64(p.buildBatch(builder, int(batch), beams, budget, func() {})))
		}
	}
	var group sync.WaitGroup
	startWorkers := sync.OnceFunc(func() {
		for worker := 1; worker < min(p.parallelism, len(p.builders), len(p.jobs)); worker++ {
			group.Go(func() { buildRemaining(&p.builders[worker]) })
		}
	})
	total.Add(int64(p.buildBatch(&p.builders[0], 0, beams, budget, startWorkers)))
	buildRemaining(&p.builders[0])
	group.Wait()
	return int(total.Load())
}

// buildBatch completes every batchCount-th job within its share of budget, and returns the work. It calls
// onBusy once that has reached minParallelWork.
func (p *problem) buildBatch(builder *lattice.Builder, batch int, beams beamPair, budget int, onBusy func()) (total int) {
	builder.Window, builder.Trie, builder.Conditions = &p.window, p.trie, p.conditions
	for index := batch; index < len(p.jobs); index += batchCount {
		next, share := &p.jobs[index], budget/min(batchCount, len(p.jobs))
		// Half of the share is available at once, and the rest in proportion to the progress.
		available := share * (len(p.jobs) + index) / (2 * len(p.jobs))
		builder.Beam, builder.Preference, next.maxConfidence = beams.full, next.preference, 1
		if total > available {
			builder.Beam, next.maxConfidence = beams.reduced, approximateConfidence
		}
		next.lattice, next.labels = builder.Build(p.roots[next.run], min(max(maxOverrun*available-total, budgetPerEvent), maxLatticeWork))
		work, isCut, isExhausted := builder.GetWork()
		next.isCut = isCut
		if total += work; isExhausted {
			next.maxConfidence = unknownConfidence
		} else if !isCut {
			next.maxConfidence = 1
		}
		if total >= minParallelWork {
			onBusy()
		}
	}
	return total
}

// buildAll replaces every lattice.
func (p *problem) buildAll(beams beamPair) {
	for index := range p.builders {
		p.builders[index].Reset()
	}
	p.assignment.Lattices, p.labels, p.maxConfidences = p.assignment.Lattices[:0], p.labels[:0], p.maxConfidences[:0]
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
		p.labels, p.maxConfidences = append(p.labels, done.labels), append(p.maxConfidences, done.maxConfidence)
		p.isCut = append(p.isCut, done.isCut)
	}
}
