package stitch

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// sourceFunc is a Source.
type sourceFunc func(context.Context, Probe) (Match, error)

func (f sourceFunc) FindRun(ctx context.Context, probe Probe) (Match, error) { return f(ctx, probe) }

var unavailable = []timeline.Missing{{Host: "beta", Range: timeline.Range{End: 1}, Reason: timeline.Unavailable}}

func TestEndsJoinAlthoughTheirLookupsLackCoverage(t *testing.T) {
	for _, failedHosts := range [][]deployment.HostIndex{{alpha}, {beta}, {alpha, beta}} {
		f := newFixture()
		root, notice := f.newMessage(desk, alpha, noticeType), f.newMessage(alpha, beta, noticeType)
		sent := f.startRun(alpha, root).addStep(0, notice).Event
		notice.Time += 1e9
		received := f.startRun(beta, notice).Run.Steps[0].Event
		source := sourceFunc(func(ctx context.Context, probe Probe) (Match, error) {
			if probe.Radius > 0 && slices.Contains(failedHosts, probe.Host) {
				return Match{Missing: unavailable}, nil
			}
			return f.FindRun(ctx, probe)
		})
		const expected = "Notice>alpha(Notice>beta)"
		if actual := describeTraces(f.stitchFrom(t, source, NewProbe(alpha, sent), NewProbe(beta, received))); actual != expected {
			t.Errorf("lookups fail on hosts %v: traces %s, expected %s", failedHosts, actual, expected)
		}
	}
}

// TestRandomCoverage answers each lookup from complete runs, from other runs of the same messages, or not at all.
func TestRandomCoverage(t *testing.T) {
	for seed := range uint64(3000) {
		versions := []*fixture{newFixture(), newFixture()}
		random := rand.New(rand.NewPCG(seed, 0))
		for range 14 {
			hosts := random.Perm(int(hostCount) - 1)
			from, to := deployment.HostIndex(hosts[0]+1), deployment.HostIndex(hosts[1]+1)
			message := versions[0].newMessage(from, to, []wire.TypeIndex{requestType, doneType, noticeType}[random.IntN(3)])
			for _, version := range versions {
				addRandomStep(version, random, from, message)
				addRandomStep(version, random, to, message)
			}
		}
		var mutex sync.Mutex
		source := sourceFunc(func(ctx context.Context, probe Probe) (match Match, err error) {
			mutex.Lock()
			defer mutex.Unlock()
			index := random.IntN(len(versions) + 1)
			if index < len(versions) {
				match, err = versions[index].FindRun(ctx, probe)
			}
			if index > 0 {
				match.Missing = unavailable
			}
			return match, err
		})
		traces := versions[0].stitchFrom(t, source, versions[0].listProbes()...)
		seen := map[trace.Wire]bool{}
		for _, stitched := range traces {
			for _, step := range stitched.Steps {
				if seen[*step.Wire] || len(stitched.Gaps) > 0 {
					t.Fatalf("seed %d: message %+v occurs twice, or its trace has a gap: %s", seed, *step.Wire, describeTraces(traces))
				}
				seen[*step.Wire] = true
			}
		}
	}
}
