package wiretest

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// Report summarizes a campaign.
type Report struct {
	CaseCount, FailedCount, PartialCount int
	VerdictCount, AmbiguousCount         int
	// Failures has the failed cases by class, the smallest first.
	Failures map[string][]Case
}

// RunCampaign checks the first count of cases on all cores, or fewer if ctx ends.
func RunCampaign(ctx context.Context, cases iter.Seq[Case], count int) *Report {
	report := &Report{Failures: map[string][]Case{}}
	var group errgroup.Group
	var mutex sync.Mutex
	group.SetLimit(runtime.GOMAXPROCS(0))
	for c := range cases {
		if count--; count < 0 || ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			result := c.CheckProperties(ctx)
			mutex.Lock()
			defer mutex.Unlock()
			if ctx.Err() == nil {
				report.addResult(c, result)
			}
			return nil
		})
	}
	group.Wait()
	for _, failed := range report.Failures {
		slices.SortFunc(failed, func(a, b Case) int { return cmp.Or(len(a.Packets)-len(b.Packets), cmp.Compare(a.Seed, b.Seed)) })
	}
	return report
}

func (r *Report) addResult(c Case, result Result) {
	if r.CaseCount++; len(result.Violations) > 0 {
		r.FailedCount++
	}
	if result.IsPartial {
		r.PartialCount++
	}
	if result.Review != nil {
		r.VerdictCount += result.Review.VerdictCount
		r.AmbiguousCount += result.Review.AmbiguousCount
	}
	for _, violation := range result.Violations {
		if failed := r.Failures[violation.Class]; len(failed) == 0 || failed[len(failed)-1].Seed != c.Seed {
			r.Failures[violation.Class] = append(failed, c)
		}
	}
}

// ListFailedSeeds returns the seeds of the failed cases, by class.
func (r *Report) ListFailedSeeds() map[string][]uint64 {
	seeds := map[string][]uint64{}
	for class, failed := range r.Failures {
		for _, c := range failed {
			seeds[class] = append(seeds[class], c.Seed)
		}
	}
	return seeds
}

// AmbiguousShare returns the share of the verdicts that state several outcomes.
func (r *Report) AmbiguousShare() float64 {
	return float64(r.AmbiguousCount) / float64(max(r.VerdictCount, 1))
}

// String lists the classes, the most frequent first, each with the seeds of its three smallest executions.
func (r *Report) String() string {
	const maxSeedCount = 3
	var text strings.Builder
	classes := slices.SortedFunc(maps.Keys(r.Failures), func(a, b string) int { return cmp.Or(len(r.Failures[b])-len(r.Failures[a]), cmp.Compare(a, b)) })
	for _, class := range classes {
		var seeds []uint64
		isListed := map[*Subject]bool{}
		for _, c := range r.Failures[class] {
			if !isListed[c.Subject] && len(seeds) < maxSeedCount {
				seeds = append(seeds, c.Seed)
			}
			isListed[c.Subject] = true
		}
		fmt.Fprintf(&text, "%6d  %s; %d executions, seeds %v\n", len(r.Failures[class]), class, len(isListed), seeds)
	}
	fmt.Fprintf(&text, "%d of %d variants failed; %d answers are partial; %d of %d verdicts (%.3f%%) are ambiguous\n",
		r.FailedCount, r.CaseCount, r.PartialCount, r.AmbiguousCount, r.VerdictCount, 100*r.AmbiguousShare())
	return text.String()
}
