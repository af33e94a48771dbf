package collector_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/memnet"
)

func TestCollectorWithPacketLossIsNotReadyUntilItsLinkRecovers(t *testing.T) {
	for _, count := range []int{3, 6} {
		for name, condition := range map[string]memnet.Condition{"large": {MaxPacketSize: 1400}, "a fifth": {LossShare: 0.2}} {
			t.Run(fmt.Sprint(name, " of ", count), func(t *testing.T) {
				collectortest.RunVirtual(t, func(t *testing.T) {
					f := startFixture(t, count, collectortest.Options{})
					var durations []time.Duration
					for range 9 {
						start := time.Now()
						f.Impair(f.Machines[1:2], f.Machines, condition)
						collectortest.WaitUntil(t, "the collector is avoided", func() bool { return len(f.Nodes[0].LiveMembers()) == count-1 })
						durations = append(durations, time.Since(start))
						collectortest.WaitUntil(t, "it is not ready", func() bool { return f.Client(1).CheckReady(t.Context()) != nil })
						f.Heal()
						time.Sleep(15 * time.Second)
						if state := f.getStatus(0).Collectors[1].State; state != api.CollectorReady {
							t.Errorf("the collector is %q after the recovery", state)
						}
					}
					t.Log(durations)
					if slices.Sort(durations); durations[len(durations)/2] > 3*time.Second {
						t.Errorf("the collector is avoided after %v", durations)
					}
				})
			})
		}
	}
}

func TestLossOnEveryLinkLeavesEachCollectorInUse(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		f.Impair(f.Machines, f.Machines, memnet.Condition{Delay: 20 * time.Millisecond, LossShare: 0.01})
		avoidedCount := 0
		for range 600 {
			if time.Sleep(time.Second); len(f.Nodes[0].LiveMembers()) < 3 {
				avoidedCount++
			}
		}
		if avoidedCount > 30 {
			t.Errorf("a collector is avoided for %d of 600 seconds, expected at most 30", avoidedCount)
		}
	})
}
