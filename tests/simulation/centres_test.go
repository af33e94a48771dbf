package simulation_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/memnet"
	"kilntrace/internal/engine/trace"
)

// The lost zone has the leader. Its machines fall silent, and their disks never return.
func TestLossOfOneOfTwoCentresNeedsNoOperator(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		const faultTime, duration = 6100 * time.Millisecond, 20 * time.Second
		s := startSite(t, siteOptions{collectorCount: 6, zoneCount: 2, hasTiebreaker: true, duration: duration})
		lost, surviving := []int{0, 2, 4}, []int{1, 3, 5}
		s.Impair(s.listMachines(lost), s.listMachines(surviving), memnet.Condition{Delay: 10 * time.Millisecond})
		waitForResponses := s.sendQueries(surviving, 3*time.Second, duration)
		sleepUntil(faultTime)
		s.Partition(s.listMachines(lost), slices.Concat(s.Machines, s.agents))
		for _, index := range lost {
			s.Stop(index)
			testutil.NoError(t, os.RemoveAll(s.Directories[index]))
		}
		waitForResponses()
		s.checkAcknowledgements(2 * time.Second)
		s.checkResponses(t, faultTime, faultTime+3*time.Second, 5*time.Second, trace.Complete, trace.Partial)
		s.checkResponses(t, faultTime+3*time.Second, duration, time.Second, trace.Complete)
		time.Sleep(10 * time.Second)
		s.checkPackets(surviving[0])
		s.checkAnswers()
		if counts := s.countCopies(); counts[1] > 0 {
			t.Errorf("the segments by number of copies are %v, expected none with only one", counts)
		}
	})
}

func TestLossOfTheLargerCentreWithItsHostsLeavesQueriesPrompt(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		const faultTime, duration = 12100 * time.Millisecond, 24 * time.Second
		s := startSite(t, siteOptions{collectorCount: 5, zoneCount: 2, hasTiebreaker: true, duration: duration})
		waitForResponses := s.sendQueries([]int{1, 3}, 3*time.Second, duration)
		sleepUntil(faultTime)
		s.Partition(slices.Concat(s.listMachines([]int{0, 2, 4}), s.agents[:2]), slices.Concat(s.Machines, s.agents))
		s.Stop(0, 2, 4)
		sleepUntil(faultTime + 10*time.Second)
		s.checkSearch(1, 18*time.Second, time.Second)
		waitForResponses()
		s.checkResponses(t, faultTime, faultTime+5*time.Second, 5*time.Second, trace.Complete, trace.Partial)
		s.checkResponses(t, faultTime+5*time.Second, duration, time.Second, trace.Complete, trace.Partial)
		s.checkAnswers()
	})
}
