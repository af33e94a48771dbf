package simulation_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/memnet"
	"kilntrace/internal/engine/trace"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of TestPromisesHoldUnderSeededFaults")
	seedCount = flag.Uint64("seeds", 3, "the number of its seeds")
)

// settlingTime is how long a collector counts as impaired after its fault has ended.
const settlingTime = 3 * time.Second

// impairment is a fault of collectors, with times from captureStart.
type impairment struct {
	collectors []*memnet.Machine
	start, end time.Duration
}

// injectFault injects one random fault, and undoes it after duration. At most one fault of a schedule may lose a disk.
func (s *site) injectFault(random *rand.Rand, duration time.Duration, mayLoseDisk bool) impairment {
	index, all := random.IntN(s.collectorCount), slices.Concat(s.Machines, s.agents)
	one := s.Machines[index : index+1]
	faults := []func(){
		func() { s.Partition(one, all) },
		func() { s.Network.SetCondition(one, all, memnet.Condition{LossShare: 1}) },
		func() { s.Impair(one, all, memnet.Condition{LossShare: 0.2}) },
		func() { s.Impair(one, all, memnet.Condition{MaxPacketSize: 1400}) },
		func() { s.Impair(all, all, memnet.Condition{Delay: 75 * time.Millisecond, LossShare: 0.01}) },
		func() { s.Partition(s.agents[:1+random.IntN(hostCount)], all) },
		func() {
			random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
			s.Partition(all[:len(all)/2], all[len(all)/2:])
		},
		func() { s.Network.SetCondition(one, s.Machines, memnet.Condition{BlocksConnections: true}) },
		func() { s.Stop(index) },
		func() {
			if s.Stop(index); mayLoseDisk {
				testutil.NoError(s.t, os.RemoveAll(s.Directories[index]))
			}
		},
	}
	kind := random.IntN(len(faults))
	s.t.Logf("fault %d of collector %d at %v for %v", kind, index, time.Since(captureStart), duration)
	result := impairment{collectors: one, start: time.Since(captureStart)}
	switch kind {
	case 5: // only agents
		result.collectors = nil
	case 4, 6:
		result.collectors = s.Machines
	}
	faults[kind]()
	time.Sleep(duration)
	if s.Heal(); s.Nodes[index] == nil {
		s.Restart(index)
	}
	result.end = time.Since(captureStart) + settlingTime
	return result
}

// checkAvailability checks that a collector answers, and misses no acknowledged range, while at most one other is impaired.
func (s *site) checkAvailability(impairments []impairment) {
	checkedCount := 0
	for _, next := range s.responses {
		impaired := map[*memnet.Machine]bool{}
		for _, fault := range impairments {
			for _, machine := range fault.collectors {
				if fault.start <= next.sentAt+next.latency && next.sentAt < fault.end {
					impaired[machine] = true
				}
			}
		}
		if len(impaired) > 1 || impaired[s.Machines[next.collector]] {
			continue
		}
		if checkedCount++; next.answer == nil || next.answer.Status == trace.Refused ||
			slices.ContainsFunc(next.answer.Missing, func(missing trace.Missing) bool { return missing.Reason == string(timeline.Unavailable) }) {
			s.t.Errorf("the query of collector %d at %v got %.300s beside %d impaired collectors", next.collector, next.sentAt, fmt.Sprint(next.answer), len(impaired))
		}
	}
	s.t.Logf("%d of %d queries had to be answered", checkedCount, len(s.responses))
}

func TestPromisesHoldUnderSeededFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			collectortest.RunVirtual(t, func(t *testing.T) {
				const duration = 30 * time.Second
				random := rand.New(rand.NewPCG(seed, 0))
				options := siteOptions{collectorCount: 3 + random.IntN(4), zoneCount: random.IntN(4), duration: duration, seed: seed}
				options.hasTiebreaker = options.zoneCount == 2
				if options.collectorCount > 4 && seed%2 == 0 { // uneven disks
					options.maxStoredBytes = map[int]int64{0: 8 << 20, 1: 8 << 20, 2: 8 << 20, 3: 4 << 20, 4: 100_000, 5: 100_000}
				}
				s := startSite(t, options)
				waitForResponses := s.sendQueries([]int{0, 1, 2}, 3*time.Second, duration)
				var impairments []impairment
				for count := 0; time.Since(captureStart) < duration; count++ {
					time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond)
					impairments = append(impairments, s.injectFault(random, time.Duration(500+random.IntN(8000))*time.Millisecond, count == 0))
				}
				waitForResponses()
				sleepUntil(70 * time.Second)
				s.checkResponses(t, 0, duration, 10*time.Second, trace.Complete, trace.Partial, trace.Refused, "error")
				s.checkAvailability(impairments)
				s.checkPackets(random.IntN(s.collectorCount))
				s.checkAnswers()
				if counts := s.countCopies(); counts[1]+counts[2] > 0 {
					t.Errorf("the segments by number of copies are %v, expected none with fewer than 3", counts)
				}
			})
		})
	}
}
