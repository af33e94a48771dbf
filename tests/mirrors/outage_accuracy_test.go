package mirrors

import (
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/score"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

func TestFaultyHostOfALinkInterruptionIsNamedUnderAMirror(t *testing.T) {
	t.Parallel()
	scoreFaultyHosts := func(hostsPerTap int) float64 {
		site := workloadtest.Simulate(t, scenario.Options{
			Scenario: "link-interruption", Seed: 1, HostCount: 6, HostsPerTap: hostsPerTap, HostRate: 100, QueryCount: 40, ProfileMessages: 20_000,
		})
		named := site.ScoreQueries(t, site.NewEngine(t, site.Captures, query.Options{}), workload.QueriesFile).Metrics[score.FaultyHost]
		return float64(named.Count) / float64(max(1, named.Total))
	}
	checkShare := func(t testing.TB, share, minShare float64) {
		if share < minShare {
			t.Errorf("a share of %.2f of the answers names the faulty host, expected at least %v", share, minShare)
		}
	}
	checkShare(t, scoreFaultyHosts(0), 0.9) // a tap on each host
	mirroredShare := scoreFaultyHosts(3)
	checkShare(t, mirroredShare, 0.2)
	testutil.ExpectFailure(t, "mirror-outages", func(t testing.TB) { checkShare(t, mirroredShare, 0.9) })
}
