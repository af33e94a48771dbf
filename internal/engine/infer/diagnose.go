package infer

import (
	"math"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// ScoreRuns returns the solver's objective for hypothetical runs near a tile, in bits. Each run is given as
// its trigger, unless that is a timer, and its outbound calls and events. Sums are comparable between sets
// of runs that hold the same events. A run that no rule allows scores -Inf.
func (s *Solver) ScoreRuns(
	host deployment.HostIndex, tile timeline.Tile, observations Observations, runs [][]*wire.Event,
) ([]float64, error) {
	p := s.acquireProblem(1)
	defer s.problems.Put(p)
	if _, err := p.solveTile(host, tile, observations); err != nil {
		return nil, err
	}
	scores := make([]float64, len(runs))
	for index, run := range runs {
		scores[index] = p.scoreRun(run)
	}
	return scores, nil
}

func (p *problem) scoreRun(members []*wire.Event) float64 {
	const decisivePrice = 200 * logspace.Bit
	builder := &p.builders[0]
	p.roots, builder.Beam = p.roots[:0], wideBeams.full
	for index, event := range p.window.Events {
		p.assignment.Events[index].Price = -decisivePrice
		if slices.Contains(members, event.Source) {
			p.assignment.Events[index].Price = decisivePrice
			p.addRoots(int32(index), func(*program.Program) bool { return true })
		}
	}
	builder.Preference = func(event int32) logspace.Score {
		if p.assignment.Events[event].Price < 0 {
			return logspace.Impossible
		}
		return 0
	}
	best := math.Inf(-1)
	for _, root := range p.roots {
		built, labels := builder.Build(root, maxLatticeWork)
		p.assignment.Lattices = append(p.assignment.Lattices[:0], built)
		p.labels = append(p.labels[:0], labels)
		p.assignment.Decode()
		var score logspace.Score
		for _, index := range p.assignment.Lattices[0].Path {
			score += built.Edges[index].Score
		}
		missing := slices.Clone(members)
		for event := range p.iterateEvents(0) {
			missing = slices.DeleteFunc(missing, func(member *wire.Event) bool {
				return member == p.window.Events[event].Source || p.window.ToTicks(member.Time) >= p.window.Horizon
			})
		}
		if len(missing) == 0 {
			best = max(best, float64(score)/float64(logspace.Bit))
		}
	}
	return best
}
