package search

import (
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/search/index"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

var (
	stopSeed  = flag.Uint64("stop-seed", 70000, "seed of TestCompleteResultDoesNotChangeWhenAnAgentResumes")
	stopCount = flag.Int("stops", 6, "number of stopped agents for each workload of that test")
)

// An agent stops. Later it resumes, and a part of its unflushed time is still absent, as after the loss of its spool, or was never captured.
func TestCompleteResultDoesNotChangeWhenAnAgentResumes(t *testing.T) {
	t.Parallel()
	for _, options := range []scenario.Options{
		{Scenario: "full", Seed: 1, HostRate: 300},
		{Scenario: "hot20", Seed: 2, HostRate: 100},
	} {
		t.Run(options.Scenario, func(t *testing.T) {
			t.Parallel()
			options.HostCount, options.ProfileMessages = 6, 20_000
			w, files, _ := openWorkload(t, options)
			random, hosts, completeCount := rand.New(rand.NewPCG(*stopSeed, options.Seed)), w.Captures.Hosts(), 0
			for range *stopCount {
				host := hosts[random.IntN(len(hosts))]
				stop := files.Extents[host].Start + random.Int64N(4e9)
				hole := timeline.Range{Start: stop + max(0, random.Int64N(1e9)-5e8)}
				hole.End = hole.Start + random.Int64N(2e9)
				var nodes []*FileNode // in the order of time
				masks := []timeline.Missing{
					{Host: host, Range: timeline.Range{Start: stop, End: math.MaxInt64}, Reason: timeline.NotFlushed},
					{Host: host, Range: hole, Reason: timeline.NotFlushed},
					{},
				}
				for _, masked := range masks {
					source := workloadtest.MaskedSource{Source: w.Captures, Masked: masked}
					nodes = append(nodes, &FileNode{source, w.NewEngine(t, source, query.Options{}), files.Extents})
				}
				for round := range 120 {
					start := stop + random.Int64N(4e9) - 1e9
					request := trace.Query{Start: trace.Time(start), End: trace.Time(start + 50e6), Host: hosts[random.IntN(len(hosts))]}
					if components := w.Model.Deployment.Components; round%2 == 0 {
						request.Host, request.Component, request.End = "", components[random.IntN(len(components))].Name, request.End+2e8
					}
					earlier := ""
					for index, node := range nodes {
						status, encoded := encodeResult(t, node, request)
						if earlier != "" && encoded != earlier {
							t.Errorf("the result of %+v without %v is %s", request, masks[index-1:index+1], describeDifference(earlier, encoded))
							break
						} else if status == trace.Complete {
							if earlier = encoded; index == 0 && start > stop {
								completeCount++
							}
						}
					}
				}
			}
			if completeCount == 0 {
				t.Error("no result is complete while the agent is stopped")
			}
		})
	}
}

// encodeResult returns the status and the JSON of the timeline of request.Component or, without one, of the answer to request.
func encodeResult(t *testing.T, node *FileNode, request trace.Query) (trace.Status, string) {
	if request.Component == "" {
		answer := workloadtest.Explain(t, node.Engine, request)
		return answer.Status, string(answer.AppendJSON(nil))
	}
	result, err := buildModelTimeline(t.Context(), node.Engine.Model(), Request{Filter: index.Filter{Component: request.Component}}, request.Range(), node.Explain)
	testutil.NoError(t, err)
	encoded, err := json.Marshal(result)
	testutil.NoError(t, err)
	return result.Status, string(encoded)
}

func describeDifference(early, later string) string {
	offset := 0
	for offset < min(len(early), len(later)) && early[offset] == later[offset] {
		offset++
	}
	cutExcerpt := func(text string) string { return text[max(0, offset-100):min(len(text), offset+400)] }
	return fmt.Sprintf("`%s`, and later `%s`", cutExcerpt(early), cutExcerpt(later))
}
