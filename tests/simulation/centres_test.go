package simulation_test

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/memnet"
	"kilntrace/internal/engine/trace"
)

// Zone 0 has the leader. The machines of the lost zone fall silent, and their disks never return.
func TestLossOfOneOfTwoCentresNeedsNoOperator(t *testing.T) {
	for lostZone := range 2 {
		t.Run(fmt.Sprint("zone ", lostZone), func(t *testing.T) {
			collectortest.RunVirtual(t, func(t *testing.T) {
				const faultTime, duration = 6100 * time.Millisecond, 20 * time.Second
				s := startSite(t, siteOptions{collectorCount: 6, zoneCount: 2, hasTiebreaker: true, duration: duration})
				lost, surviving := []int{lostZone, lostZone + 2, lostZone + 4}, []int{1 - lostZone, 3 - lostZone, 5 - lostZone}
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
				s.checkAnswers(surviving[1])
				if counts := s.countCopies(); counts[1] > 0 {
					t.Errorf("the segments by number of copies are %v, expected none with only one", counts)
				}
			})
		})
	}
}
