// Package incidents tests the incidents of simulated outages against their ground truth.
package incidents

import (
	"flag"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/search"
	"kilntrace/internal/search/incident"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/truth"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of -seed-count")
	seedCount = flag.Uint64("seed-count", 0, "measure every outage scenario of both applications on this many seeds, instead of checking a few")
)

// score counts the faults that have failed a request, and the incidents.
type score struct {
	faultCount int
	// namedCount faults have an incident of one of their hosts. That of exactCount has all their hosts and no other, and their onset
	// within a second.
	namedCount, exactCount int
	// falseCount incidents have no faulty host.
	incidentCount, falseCount int
}

func (s *score) add(other score) {
	*s = score{
		s.faultCount + other.faultCount, s.namedCount + other.namedCount, s.exactCount + other.exactCount,
		s.incidentCount + other.incidentCount, s.falseCount + other.falseCount,
	}
}

func isOf(found incident.Incident, fault truth.Fault) bool {
	listed, actual := timeline.Range{Start: int64(found.Start), End: math.MaxInt64}, timeline.Range{Start: fault.Start, End: math.MaxInt64}
	if found.End != nil {
		listed.End = int64(*found.End)
	}
	if fault.End != nil {
		actual.End = *fault.End + int64(time.Second)
	}
	return listed.Overlaps(actual) && slices.ContainsFunc(found.ListHosts(), func(host string) bool { return slices.Contains(fault.Hosts, host) })
}

// scoreIncidents takes the interruptions of a flapping link for one fault, and a field link for none.
func scoreIncidents(incidents []incident.Incident, faults []truth.Fault) score {
	result := score{incidentCount: len(incidents)}
	for _, found := range incidents {
		if !slices.ContainsFunc(faults, func(fault truth.Fault) bool { return isOf(found, fault) }) {
			result.falseCount++
		}
	}
	for index, fault := range faults {
		isRepeated := slices.ContainsFunc(faults[:index], func(earlier truth.Fault) bool {
			return fault.Kind == truth.LinkInterrupted && earlier.Kind == fault.Kind && earlier.FailedRequests > 0 && slices.Equal(earlier.Hosts, fault.Hosts)
		})
		if isRepeated || fault.Kind == truth.FieldLink || fault.FailedRequests == 0 {
			continue
		}
		result.faultCount++
		if slices.ContainsFunc(incidents, func(found incident.Incident) bool { return isOf(found, fault) }) {
			result.namedCount++
		}
		if slices.ContainsFunc(incidents, func(found incident.Incident) bool {
			return slices.Equal(found.ListHosts(), slices.Sorted(slices.Values(fault.Hosts))) &&
				time.Duration(int64(found.Start)-fault.Start).Abs() <= time.Second
		}) {
			result.exactCount++
		}
	}
	return result
}

func loadFaults(t *testing.T, w *workloadtest.Workload) []truth.Fault {
	file, err := truth.Load(filepath.Join(w.Directory, workload.TruthFile))
	testutil.NoError(t, err)
	return file.Header.Faults
}

func listIncidents(t *testing.T, options scenario.Options) ([]incident.Incident, []truth.Fault) {
	options.QueryCount = 1
	w := workloadtest.Simulate(t, options)
	node, err := search.NewFileNode(t.Context(), w.NewEngine(t, w.Captures, query.Options{}), w.Captures)
	testutil.NoError(t, err)
	service := search.NewService(t.Context(), node, search.Options{Directory: t.TempDir()})
	defer service.Close()
	result, err := service.ListIncidents(t.Context(), search.Request{}, nil)
	testutil.NoError(t, err)
	return result.Incidents, loadFaults(t, w)
}

func TestEachFaultIsOneIncident(t *testing.T) {
	for name, expectedKind := range map[string]incident.Kind{
		"no-fault": "", "host-death": incident.HostUnreachable, "link-interruption": incident.LinkInterrupted, "visible-hang": incident.Stalled,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			incidents, faults := listIncidents(t, scenario.Options{Scenario: name, HostCount: 12, HostRate: 500, Seed: 1, ProfileMessages: 30_000})
			if actual, count := scoreIncidents(incidents, faults), len(faults); actual != (score{count, count, count, count, 0}) {
				t.Errorf("score is %+v for the incidents %+v of the faults %+v", actual, incidents, faults)
			}
			for _, found := range incidents {
				if found.Kind != expectedKind || (found.End == nil) != (name == "host-death") {
					t.Errorf("incident %+v has the wrong kind or end, expected %s", found, expectedKind)
				}
			}
		})
	}
	if *seedCount > 0 {
		measureScenarios(t)
	}
}

// measureScenarios logs the score of each scenario.
func measureScenarios(t *testing.T) {
	var mutex sync.Mutex
	scores := map[string]*score{"all": {}}
	names := append(scenario.ListOutageNames(), "no-fault")
	for _, name := range names {
		scores[name] = &score{}
		for _, application := range []string{"signalling", "random"} {
			for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
				t.Run(fmt.Sprint(name, "-", application, "-", seed), func(t *testing.T) {
					t.Parallel()
					result := scoreIncidents(listIncidents(t, scenario.Options{Application: application, Scenario: name, HostCount: 12, HostRate: 1000, Seed: seed}))
					mutex.Lock()
					defer mutex.Unlock()
					scores[name].add(result)
					scores["all"].add(result)
				})
			}
		}
	}
	t.Cleanup(func() {
		for _, name := range append(names, "all") {
			t.Logf("%s: %+v", name, *scores[name])
		}
	})
}

func TestHostWhoseDatagramsAreLostIsTheIncident(t *testing.T) {
	t.Parallel()
	// One of the hosts that lose their link sends only datagrams meanwhile.
	incidents, faults := listIncidents(t, scenario.Options{Scenario: "switch-interruption", HostCount: 12, HostRate: 300, Seed: 71004, ProfileMessages: 30_000})
	if actual := scoreIncidents(incidents, faults); actual.falseCount > 0 || actual.incidentCount != len(faults) {
		t.Errorf("score is %+v for the incidents %+v of the faults %+v", actual, incidents, faults)
	}
}

func TestHealthyHostBesideAFaultIsNoIncident(t *testing.T) {
	for name, options := range map[string]scenario.Options{
		"the receiver of the datagrams of a host behind a failed switch": {Scenario: "switch-interruption", HostRate: 300, Seed: 110008},
		"a relay whose own caller has no timeout":                        {Application: "random", Scenario: "hidden-hang", HostRate: 500, Seed: 104008},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options.HostCount, options.ProfileMessages = 12, 30_000
			incidents, faults := listIncidents(t, options)
			if actual, count := scoreIncidents(incidents, faults), len(faults); actual != (score{count, count, count, count, 0}) {
				t.Errorf("score is %+v for the incidents %+v of the faults %+v", actual, incidents, faults)
			}
		})
	}
}
