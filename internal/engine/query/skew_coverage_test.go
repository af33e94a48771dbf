package query_test

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

var (
	coverageSeed  = flag.Uint64("coverage-seed", 70000, "first seed of forEachCoverage")
	coverageCount = flag.Int("coverages", 25, "number of seeds of forEachCoverage for each workload")
)

// idleSource covers exactly covered. It has no packets where Source has no coverage, like a live tap of an idle host.
type idleSource struct {
	capture.Source
	covered timeline.Range
}

func (s idleSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	window, err := s.Source.ReadWindow(ctx, host, span)
	window.Missing = nil
	for _, absent := range timeline.SubtractRanges([]timeline.Range{span}, []timeline.Range{s.covered}) {
		window.Missing = append(window.Missing, timeline.Missing{Host: host, Range: absent, Reason: timeline.NotCaptured})
	}
	return window, err
}

// forEachCoverage calls check with generated live sources of the workloads of the fault schedules. One host of each is ahead by one of skews.
func forEachCoverage(t *testing.T, skews []time.Duration, check func(t *testing.T, site generatedSite)) {
	for _, options := range []scenario.Options{
		{Scenario: "full", Seed: 1, HostRate: 300},
		{Scenario: "hot20", Seed: 2, HostRate: 100},
		{Scenario: "loss", Seed: 3, HostRate: 200, Application: "random"},
	} {
		t.Run(options.Scenario, func(t *testing.T) {
			t.Parallel()
			options.HostCount, options.ProfileMessages = 6, 20_000
			w := workloadtest.Simulate(t, options)
			span, hosts := getSpan(t, w), w.Captures.Hosts()
			for round := range *coverageCount {
				random := rand.New(rand.NewPCG(*coverageSeed+uint64(round), options.Seed))
				skewed, skew := hosts[random.IntN(len(hosts))], skews[random.IntN(len(skews))]
				covered := timeline.Range{Start: span.Start - 5e8, End: span.End + int64(skew)}
				t.Run(fmt.Sprint(*coverageSeed+uint64(round), skewed, skew), func(t *testing.T) {
					check(t, generatedSite{w, idleSource{workloadtest.ShiftClocks(w.Captures, []string{skewed}, int64(skew)), covered}, span, skewed, skew, random})
				})
			}
		})
	}
}

type generatedSite struct {
	*workloadtest.Workload
	source     capture.Source
	span       timeline.Range // of the traffic, without the skew
	skewedHost string
	skew       time.Duration
	random     *rand.Rand
}

// drawHole returns a range of up to 4 s of the skewed host or, as often, of any host.
func (s generatedSite) drawHole(reasons ...timeline.Reason) timeline.Missing {
	hosts, start := s.Captures.Hosts(), s.span.Start+s.random.Int64N(s.span.End-s.span.Start)
	return timeline.Missing{
		Host:  []string{s.skewedHost, hosts[s.random.IntN(len(hosts))]}[s.random.IntN(2)],
		Range: timeline.Range{Start: start, End: start + s.random.Int64N(4e9)}, Reason: reasons[s.random.IntN(len(reasons))],
	}
}

// observeAll returns the observation of each host in each tile of s.span, without masks.
func (s generatedSite) observeAll(t *testing.T, masks []timeline.Missing) (observations []*wire.Observation) {
	source := s.source
	for _, masked := range masks {
		source = workloadtest.MaskedSource{Source: source, Masked: masked}
	}
	session := s.NewEngine(t, source, query.Options{}).NewSession(query.SessionOptions{})
	for _, name := range s.Captures.Hosts() {
		host, _ := s.Model.Deployment.FindHost(name)
		for tile := timeline.TileAt(s.span.Start); tile < timeline.TileAt(s.span.End-1e9); tile++ {
			observation, err := session.ReadObservation(t.Context(), host, tile)
			testutil.NoError(t, err)
			observations = append(observations, observation)
		}
	}
	return observations
}

// Below the skew limit, the copy of a packet can lie in absent coverage. That must be named, and not the clock or the tap.
func TestAbsentCoverageIsNoClockSkew(t *testing.T) {
	t.Parallel()
	forEachCoverage(t, []time.Duration{300 * time.Millisecond, 1900 * time.Millisecond, 1900 * time.Millisecond}, func(t *testing.T, site generatedSite) {
		var masks []timeline.Missing
		for range 1 + site.random.IntN(6) {
			masks = append(masks, site.drawHole(timeline.NotFlushed, timeline.Unavailable, timeline.NotCaptured))
		}
		for _, observation := range site.observeAll(t, masks) {
			if timeline.HasReason(observation.Missing, timeline.ClockSkew) || timeline.HasReason(observation.Missing, timeline.NotUnderstood) {
				t.Fatalf("without %v an observation lacks %v", masks, observation.Missing)
			}
		}
	})
}

// In skewedHoleCases the peer's packets around the hole start searches for its clock, which name the hole. Nothing else may change.
var skewedHoleCases = []string{"full/70000ctl-0011.9s", "loss/70022ctl-0051.9s"}

// Each agent has a watermark, and one may have stopped. Later a hole remains, and at last nothing is absent.
func TestObservationWithoutTransientGapNeverChanges(t *testing.T) {
	t.Parallel()
	skews := []time.Duration{0, 0, 300 * time.Millisecond, 1900 * time.Millisecond, 2500 * time.Millisecond}
	forEachCoverage(t, skews, func(t *testing.T, site generatedSite) {
		hole, present := site.drawHole(timeline.NotFlushed), site.span.Start+site.random.Int64N(8e9)
		var tails []timeline.Missing
		for _, host := range site.Captures.Hosts() {
			tail := timeline.Missing{Host: host, Range: timeline.Range{Start: present - site.random.Int64N(3e8), End: math.MaxInt64}, Reason: timeline.NotFlushed}
			if host == hole.Host {
				tail.Start = min(tail.Start, hole.Start-max(0, site.random.Int64N(1e9)-5e8))
			}
			tails = append(tails, tail)
		}
		withTails, withHole, whole := site.observeAll(t, tails), site.observeAll(t, []timeline.Missing{hole}), site.observeAll(t, nil)
		compare := func(t testing.TB, earlier, later []*wire.Observation, ignored ...timeline.Missing) {
			t.Helper()
			for index, early := range earlier {
				late := later[index]
				lateMissing := slices.DeleteFunc(slices.Clone(late.Missing), func(missing timeline.Missing) bool { return slices.Contains(ignored, missing) })
				if !timeline.HasTransient(early.Missing) && !(slices.Equal(early.Missing, lateMissing) &&
					reflect.DeepEqual(early.Events, late.Events) && slices.Equal(early.PossibleLoss, late.PossibleLoss)) {
					tileCount := len(earlier) / len(tails)
					t.Fatalf("without %v and then %v, tile %d of %s has %d events, the possible loss %v and lacks %v; later %d, %v and %v",
						tails, hole, index%tileCount, tails[index/tileCount].Host, len(early.Events), early.PossibleLoss, early.Missing,
						len(late.Events), late.PossibleLoss, late.Missing)
				}
			}
		}
		compare(t, withTails, whole)
		compare(t, withHole, whole)
		if slices.Contains(skewedHoleCases, strings.TrimPrefix(t.Name(), "TestObservationWithoutTransientGapNeverChanges/")) {
			compare(t, withTails, withHole, hole)
			testutil.ExpectFailure(t, "skewed-hole", func(t testing.TB) { compare(t, withTails, withHole) })
		} else {
			compare(t, withTails, withHole)
		}
	})
}
