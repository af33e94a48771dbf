package assign

import (
	"math"
	"math/rand/v2"
	"testing"

	"kilntrace/internal/engine/infer/logspace"
)

// solveMatching solves a square assignment problem in which lattice i takes event j with scores[i][j].
func solveMatching(scores [][]logspace.Score, budget int) *Problem {
	p := new(Problem)
	for _, row := range scores {
		edges := []Edge{{StartNode, EndNode, None, -15 * logspace.Bit}}
		for event, score := range row {
			edges = append(edges, Edge{From: StartNode, To: EndNode, Event: int32(event), Score: score})
		}
		p.Lattices = append(p.Lattices, Lattice{Edges: edges, NodeCount: 2})
		p.Events = append(p.Events, Event{Unexplained: -16 * logspace.Bit})
	}
	p.BalancePrices(16)
	p.Decode()
	p.Budget = budget
	p.Improve()
	return p
}

// enumerateMatchings returns the best score of the rows over the unused events, and the total weight.
func enumerateMatchings(rows [][]logspace.Score, used uint) (best logspace.Score, total float64) {
	if len(rows) == 0 {
		return 0, 1
	}
	best = logspace.Impossible
	for event, score := range rows[0] {
		if used>>event&1 == 0 {
			restBest, restTotal := enumerateMatchings(rows[1:], used|1<<event)
			best = max(best, score+restBest)
			total = total + score.Exp()*restTotal
		}
	}
	return best, total
}

func TestSolutionsAndOddsAgreeWithEnumeration(t *testing.T) {
	const problemCount, size = 300, 5
	random := rand.New(rand.NewPCG(1, 1))
	optimalCount, totalError := 0, 0.0
	for range problemCount {
		scores := make([][]logspace.Score, size)
		for row := range scores {
			for range size {
				scores[row] = append(scores[row], -logspace.Score(random.IntN(16*int(logspace.Bit))))
			}
		}
		p := solveMatching(scores, math.MaxInt)
		var actual logspace.Score
		for index, lattice := range p.Lattices {
			edge := lattice.Edges[lattice.Path[0]]
			if edge.Event == None || p.Events[edge.Event].Owner != int32(index) {
				t.Fatalf("lattice %d does not own its event %d", index, edge.Event)
			}
			actual += edge.Score
		}
		best, total := enumerateMatchings(scores, 0)
		if actual == best {
			optimalCount++
		}
		first := p.Lattices[0].Edges[p.Lattices[0].Path[0]]
		_, rest := enumerateMatchings(scores[1:], 1<<first.Event)
		odds := 1.0
		for _, alternative := range p.Lattices[0].Alternatives {
			odds += float64(alternative.Odds)
		}
		totalError += math.Abs(1/odds - first.Score.Exp()*rest/total)
	}
	// Exchange odds count one completion of each alternative, so in dense problems they are approximate.
	if optimalCount < problemCount*97/100 || totalError/problemCount > 0.06 {
		t.Fatalf("%d of %d solutions are optimal; mean error of confidence %.3f", optimalCount, problemCount, totalError/problemCount)
	}
}

func TestExhaustedBudgetLeavesLatticesUnexamined(t *testing.T) {
	p := solveMatching([][]logspace.Score{{0, 0}, {0, 0}}, 0)
	if p.Lattices[0].Examined || p.Events[0].Owner == p.Events[1].Owner {
		t.Fatalf("expected a valid but unexamined solution, got %+v", p.Lattices)
	}
}

func TestPathNeverUsesAnEventTwice(t *testing.T) {
	edges := []Edge{{0, 1, None, -5000}, {0, 2, 0, 0}, {2, 1, 0, 0}, {2, 1, 1, -2000}}
	p := &Problem{Lattices: []Lattice{{Edges: edges, NodeCount: 3}}, Events: make([]Event, 2)}
	p.Decode()
	if path := p.Lattices[0].Path; len(path) != 2 || path[1] != 3 {
		t.Fatalf("path %v, expected [1 3]", path)
	}
}
