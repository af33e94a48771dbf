// Package outages tests invariants of the engine on whole simulated outages.
package outages

import (
	"flag"
	"fmt"
	"strings"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

var (
	scenarioNames = flag.String("scenarios", "flapping", "comma-separated scenarios")
	firstSeed     = flag.Uint64("first-seed", 70008, "seed of the first random application")
	seedCount     = flag.Uint64("seed-count", 2, "number of random applications")
)

// eventKey identifies an event of one host.
type eventKey struct {
	wire.Ref
	isOutbound bool
}

func describeRun(run *infer.Run) string {
	var text strings.Builder
	for _, step := range run.Steps {
		if event := step.Event; event != nil {
			fmt.Fprintf(&text, "\n\t%s %v %v at %d, queued for %d", step.Rule, event.Kind, event.ID, event.Time, event.MaxQueueDelay)
		} else if step.IsUnsent {
			fmt.Fprintf(&text, "\n\t%s unsent", step.Rule)
		}
	}
	return text.String()
}

// checkPartition verifies that all events of each run of host yield the same run.
func checkPartition(t *testing.T, session *query.Session, host deployment.HostIndex, extent timeline.Range) {
	descriptions := map[eventKey]string{}
	for tile := timeline.TileAt(extent.Start); tile <= timeline.TileAt(extent.End); tile++ {
		observation, err := session.ReadObservation(t.Context(), host, tile)
		testutil.NoError(t, err)
		for index := range observation.Events {
			match, err := session.FindRun(t.Context(), stitch.NewProbe(host, &observation.Events[index]))
			testutil.NoError(t, err)
			if match.Run == nil {
				continue
			}
			description := describeRun(match.Run)
			for _, step := range match.Run.Steps {
				if step.Event == nil {
					continue
				}
				key := eventKey{step.Event.Ref(), step.Event.Outbound}
				if earlier, found := descriptions[key]; found && earlier != description {
					t.Errorf("event %v of host %d is in two runs:%s\nand, from %v:%s", key, host, earlier, observation.Events[index].Ref(), description)
					break
				}
				descriptions[key] = description
			}
		}
	}
}

func TestEachEventOfAnOutageIsInOneRun(t *testing.T) {
	t.Parallel()
	for name := range strings.SplitSeq(*scenarioNames, ",") {
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			t.Run(fmt.Sprintf("%s,%d", name, seed), func(t *testing.T) {
				t.Parallel()
				site := workloadtest.Simulate(t, scenario.Options{
					Scenario: name, Application: "random", Seed: seed, HostCount: 6, HostRate: 150, QueryCount: 1, ProfileMessages: 20_000,
				})
				session := site.NewEngine(t, site.Captures, query.Options{}).NewSession(query.SessionOptions{})
				extents, err := site.Captures.ReadExtents(t.Context(), site.Captures.Hosts())
				testutil.NoError(t, err)
				for index, host := range site.Model.Deployment.Hosts {
					if extent, isCaptured := extents[host.Name]; isCaptured {
						checkPartition(t, session, deployment.HostIndex(index), extent)
					}
				}
			})
		}
	}
}
