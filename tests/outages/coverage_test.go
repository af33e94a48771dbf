package outages

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

var (
	variationSeed  = flag.Uint64("variation-seed", 72001, "seed of the workloads of forEachVariation")
	variationCount = flag.Int("variations", 4, "number of variations of each workload")
)

// variedSite is a workload whose captures a test changes at random.
type variedSite struct {
	*workloadtest.Workload
	queries []trace.Query
	extents map[string]timeline.Range
	host    string
	random  *rand.Rand
}

// forEachVariation calls check several times for each of a few small workloads, with a random host.
func forEachVariation(t *testing.T, check func(t *testing.T, site variedSite)) {
	for index, name := range []string{"host-death", "host-reboot", "link-interruption", "hidden-hang", "locks", "real-program"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := workloadtest.Simulate(t, scenario.Options{
				Scenario: name, Seed: *variationSeed, HostCount: 6, HostRate: 150, QueryCount: 40, ProfileMessages: 20_000,
			})
			hosts := w.Captures.Hosts()
			extents, err := w.Captures.ReadExtents(t.Context(), hosts)
			testutil.NoError(t, err)
			for round := range *variationCount {
				random := rand.New(rand.NewPCG(*variationSeed, uint64(index<<16+round)))
				site := variedSite{w, w.ReadQueries(t, workload.QueriesFile), extents, hosts[random.IntN(len(hosts))], random}
				t.Run(fmt.Sprint(round, site.host), func(t *testing.T) { check(t, site) })
			}
		})
	}
}

func (s variedSite) explainAll(t *testing.T, source capture.Source) (answers []*trace.Answer) {
	engine := s.NewEngine(t, source, query.Options{})
	for _, request := range s.queries {
		answers = append(answers, workloadtest.Explain(t, engine, request))
	}
	return answers
}

// drawInstant returns an instant in the middle half of the capture of s.host.
func (s variedSite) drawInstant() int64 {
	extent := s.extents[s.host]
	length := extent.End - extent.Start
	return extent.Start + length/4 + s.random.Int64N(length/2)
}

// drawQueries returns count queries for 20 ms of one host, which start in span.
func (s variedSite) drawQueries(span timeline.Range, count int) (queries []trace.Query) {
	for range count {
		start := trace.Time(span.Start + s.random.Int64N(span.End-span.Start))
		queries = append(queries, trace.Query{Host: s.Captures.Hosts()[s.random.IntN(len(s.extents))], Start: start, End: start + 2e7})
	}
	return queries
}

func encodeJSON(t *testing.T, value any) []byte {
	data, err := json.Marshal(value)
	testutil.NoError(t, err)
	return data
}

func TestCompleteAnswerBesideAHoleHasTheBytesOfTheWholeCapture(t *testing.T) {
	t.Parallel()
	forEachVariation(t, func(t *testing.T, site variedSite) {
		start := site.drawInstant()
		hole := timeline.Missing{Host: site.host, Range: timeline.Range{Start: start, End: start + 6e7 + site.random.Int64N(3e9)}, Reason: timeline.NotCaptured}
		hole = timeline.MarkHoles([]timeline.Missing{hole}, site.extents[site.host])[0]
		site.queries = append(site.queries, site.drawQueries(site.extents[site.host], 40)...)
		expected, completeCount := site.explainAll(t, site.Captures), 0
		for index, answer := range site.explainAll(t, workloadtest.MaskedSource{Source: site.Captures, Masked: hole}) {
			if answer.Status != trace.Complete {
				continue
			}
			if completeCount++; !bytes.Equal(encodeJSON(t, answer), encodeJSON(t, expected[index])) {
				t.Fatalf("without %v, the complete answer to %s differs from that of the whole capture", hole, encodeJSON(t, site.queries[index]))
			}
		}
		t.Logf("%d of %d answers are complete", completeCount, len(expected))
	})
}

// shiftClock returns the captures with the clock of s.host ahead by skew. It moves the queries of that host too.
func (s *variedSite) shiftClock(skew int64) capture.Source {
	s.queries = slices.Clone(s.queries)
	for index := range s.queries {
		if request := &s.queries[index]; s.getQueryHost(*request) == s.host {
			request.Start, request.End = request.Start+trace.Time(skew), request.End+trace.Time(skew)
		}
	}
	return workloadtest.ShiftClocks(s.Captures, []string{s.host}, skew)
}

func (s variedSite) getQueryHost(request trace.Query) string {
	site := s.Model.Deployment
	if component, found := site.FindComponent(request.Component); found {
		return site.Hosts[site.GetComponentHost(component)].Name
	}
	return request.Host
}

// drawSkew returns from 0.3 to 1.95 s, of either sign.
func (s variedSite) drawSkew() int64 {
	return (3e8 + s.random.Int64N(165e7)) * (2*s.random.Int64N(2) - 1)
}

// listObserved returns the wire identities of the steps of answer.
func listObserved(t *testing.T, answer *trace.Answer) (identities []string) {
	for _, found := range answer.Traces {
		for _, step := range found.Steps {
			if step.Wire != nil {
				identities = append(identities, string(encodeJSON(t, step.Wire)))
			}
		}
	}
	slices.Sort(identities)
	return identities
}

func TestCompleteAnswerHasTheStepsAfterTheEndOfASkewedCapture(t *testing.T) {
	t.Parallel()
	forEachVariation(t, func(t *testing.T, site variedSite) {
		skew := site.drawSkew()
		source := site.shiftClock(skew)
		cut := []string{site.host, site.Captures.Hosts()[site.random.IntN(len(site.extents))]}[site.random.IntN(2)]
		tail := timeline.Missing{Host: cut, Range: timeline.Range{Start: site.drawInstant(), End: math.MaxInt64}, Reason: timeline.NotCaptured}
		site.queries = site.drawQueries(timeline.Range{Start: tail.Start, End: tail.Start + 1}.Widen(wire.MaxSkew), 40)
		if site.random.IntN(2) == 0 {
			tail.Range = timeline.Range{End: tail.Start}
		}
		expected := site.explainAll(t, source)
		for index, answer := range site.explainAll(t, workloadtest.MaskedSource{Source: source, Masked: tail}) {
			if actual, whole := listObserved(t, answer), listObserved(t, expected[index]); answer.Status == trace.Complete && !slices.Equal(actual, whole) {
				t.Fatalf("with a skew of %v and without %v, the complete answer to %s has %d observed steps, expected %d",
					time.Duration(skew), tail, encodeJSON(t, site.queries[index]), len(actual), len(whole))
			}
		}
	})
}

// listBlocks returns the reason and the faulty host of each blocked step and gap, by trace and name.
func listBlocks(answers []*trace.Answer) map[string]string {
	blocks := map[string]string{}
	for _, answer := range answers {
		for _, found := range answer.Traces {
			for _, step := range found.Steps {
				if step.Blocked != nil && step.Wire != nil {
					blocks[fmt.Sprint(*step.Wire)] = step.Blocked.Reason + " " + step.Blocked.Host
				}
			}
			for _, gap := range found.Gaps {
				if gap.Blocked != nil {
					blocks[fmt.Sprint(gap.From, gap.To, gap.Type, gap.Fields, found.Steps[0].Wire)] = gap.Blocked.Reason + " " + gap.Blocked.Host
				}
			}
		}
	}
	return blocks
}

func TestClockSkewChangesNoFaultyHost(t *testing.T) {
	t.Parallel()
	forEachVariation(t, func(t *testing.T, site variedSite) {
		expected, skew := listBlocks(site.explainAll(t, site.Captures)), site.drawSkew()
		source := site.shiftClock(skew)
		for key, block := range listBlocks(site.explainAll(t, source)) {
			if expectedBlock, found := expected[key]; found && block != expectedBlock {
				t.Fatalf("with a skew of %v, %s is blocked by %q, expected %q", time.Duration(skew), key, block, expectedBlock)
			}
		}
	})
}
