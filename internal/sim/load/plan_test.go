package load

import (
	"math/rand/v2"
	"testing"
	"time"

	"kilntrace/internal/engine/trace"
)

func TestReplayPlanAsksEachFailureOnceAtItsAge(t *testing.T) {
	start := time.Unix(1000, 0)
	var failures []*Sample
	for index := range 3000 {
		end := start.Add(time.Duration(index) * 20 * time.Millisecond)
		failures = append(failures, &Sample{Index: index, Query: trace.Query{End: trace.Time(end.UnixNano())}})
	}
	plan := planReplay(failures, nil, 20, len(failures), start, rand.New(rand.NewPCG(1, 1)))
	asked := map[int]bool{}
	for _, sample := range plan.scheduled {
		age := sample.Due.Sub(sample.getWindowEnd())
		if asked[sample.Index] || sample.Kind == Failure && age < minAge || sample.Kind == Freshness && age != 0 {
			t.Fatalf("%s query %d: age %v, asked before: %t", sample.Kind, sample.Index, age, asked[sample.Index])
		}
		asked[sample.Index] = true
	}
	if count := len(selectKind(plan.scheduled, Failure)); count < 1000 || count > 1200 {
		t.Errorf("got %d failure queries, expected about 20 in each of 55 s", count)
	}
}
