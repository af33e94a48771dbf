package mirrors

import (
	"testing"

	"kilntrace/internal/engine/query"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/score"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

func TestFaultyHostOfALinkInterruptionIsNamedUnderAMirror(t *testing.T) {
	t.Parallel()
	const minShare = 0.9
	for _, hostsPerTap := range []int{0, 3} {
		site := workloadtest.Simulate(t, scenario.Options{
			Scenario: "link-interruption", Seed: 1, HostCount: 6, HostsPerTap: hostsPerTap, HostRate: 100, QueryCount: 40, ProfileMessages: 20_000,
		})
		named := site.ScoreQueries(t, site.NewEngine(t, site.Captures, query.Options{}), workload.QueriesFile).Metrics[score.FaultyHost]
		if share := float64(named.Count) / float64(max(1, named.Total)); share < minShare {
			t.Errorf("with %d hosts a tap, a share of %.2f of the answers names the faulty host, expected at least %v", hostsPerTap, share, minShare)
		}
	}
}
