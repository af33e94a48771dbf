package infer

import (
	"sync"
	"sync/atomic"

	"kilntrace/internal/infer/assign"
	"kilntrace/internal/infer/lattice"
	"kilntrace/internal/infer/logspace"
)

const (
	// baseBudget and budgetPerEvent bound the work of one round of building lattices, in executed states.
	baseBudget     = 500_000
	budgetPerEvent = 100
	// batchCount is the number of batches that share the budget. It is fixed, so that results do not depend
	// on the number of goroutines.
	batchCount = 8
	// minParallelWork is the work of the first batch from which the others get goroutines of their own.
	minParallelWork = 8000
)

// effort is the beam of a round, and the one that takes over when its budget is spent.
type effort struct{ full, reduced lattice.Beam }

var (
	narrowEffort = effort{
		lattice.Beam{Width: 40, OuterWidth: 8, Margin: 13 * logspace.Bit},
		lattice.Beam{Width: 10, OuterWidth: 4, Margin: 11 * logspace.Bit},
	}
	wideEffort = effort{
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
	// ceiling is the highest confidence that the search justifies.
	ceiling float32
}

// buildLattices completes jobs, in parallel if they are much work.
func (p *problem) buildLattices(jobs []job, beams effort) {
	buildBatch := func(builder *lattice.Builder, batch int) (total int) {
		builder.Window, builder.Trie, builder.Conditions = &p.window, p.trie, p.conditions
		for index := batch; index < len(jobs); index += batchCount {
			next := &jobs[index]
			builder.Beam, builder.Preference, next.ceiling = beams.full, next.preference, 1
			// Half of the budget is available at once, and the rest in proportion to the progress.
			if 2*total*batchCount*len(jobs) > p.budget*(len(jobs)+index) {
				builder.Beam, next.ceiling = beams.reduced, strainedConfidence
			}
			next.lattice, next.labels = builder.Build(p.roots[next.run])
			work, isCut, isExhausted := builder.Work()
			if total += work; isExhausted {
				next.ceiling = unknownConfidence
			} else if !isCut {
				next.ceiling = 1
			}
		}
		return total
	}
	var lastBatch atomic.Int32
	buildRemaining := func(builder *lattice.Builder) {
		for batch := lastBatch.Add(1); batch < batchCount; batch = lastBatch.Add(1) {
			buildBatch(builder, int(batch))
		}
	}
	var group sync.WaitGroup
	if buildBatch(&p.builders[0], 0) >= minParallelWork {
		for worker := 1; worker < min(p.parallelism, len(p.builders)); worker++ {
			group.Go(func() { buildRemaining(&p.builders[worker]) })
		}
	}
	buildRemaining(&p.builders[0])
	group.Wait()
}

// buildAll replaces every lattice.
func (p *problem) buildAll(beams effort) {
	for index := range p.builders {
		p.builders[index].Reset()
	}
	p.jobs = p.jobs[:0]
	for run := range p.roots {
		p.jobs = append(p.jobs, job{run: run})
	}
	p.buildLattices(p.jobs, beams)
	p.assignment.Lattices, p.labels, p.ceilings = p.assignment.Lattices[:0], p.labels[:0], p.ceilings[:0]
	for _, done := range p.jobs {
		p.assignment.Lattices = append(p.assignment.Lattices, done.lattice)
		p.labels, p.ceilings = append(p.labels, done.labels), append(p.ceilings, done.ceiling)
	}
	p.assignment.ResetPrices()
}
