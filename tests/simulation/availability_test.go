package simulation_test

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/memnet"
	"kilntrace/internal/engine/trace"
)

// The first three of six collectors have a majority of the voters.
func TestMajorityOfASplitAnswersAtOnce(t *testing.T) {
	for name, splitAgentCount := range map[string]int{"with its agents": hostCount / 2, "between collectors": 0} {
		t.Run(name, func(t *testing.T) {
			collectortest.RunVirtual(t, func(t *testing.T) {
				const splitTime, healTime, duration = 5 * time.Second, 20 * time.Second, 28 * time.Second
				s := startSite(t, siteOptions{collectorCount: 6, duration: duration})
				waitForResponses := s.sendQueries([]int{0, 1, 2}, 3*time.Second, duration)
				sleepUntil(splitTime)
				s.Partition(slices.Concat(s.Machines[:3], s.agents[:splitAgentCount]), slices.Concat(s.Machines[3:], s.agents[hostCount-splitAgentCount:]))
				sleepUntil(healTime)
				t.Logf("%v peer reads", s.sumMetric("peer_reads_total"))
				s.Heal()
				waitForResponses()
				s.checkResponses(t, splitTime, splitTime+2*time.Second, 2*time.Second, trace.Complete, trace.Partial)
				s.checkResponses(t, splitTime+2*time.Second, healTime, time.Second, trace.Complete, trace.Partial)
				s.checkResponses(t, healTime, healTime+5*time.Second, 3*time.Second, trace.Complete, trace.Partial)
				s.checkResponses(t, healTime+5*time.Second, duration, time.Second, trace.Complete)
				time.Sleep(time.Second)
				s.checkPackets(3)
				s.checkAnswers()
			})
		})
	}
}

func TestCollectorThatDropsPacketsIsAvoided(t *testing.T) {
	for name, condition := range map[string]memnet.Condition{"large": {MaxPacketSize: 1400}, "a fifth": {LossShare: 0.2}} {
		t.Run(name, func(t *testing.T) {
			collectortest.RunVirtual(t, func(t *testing.T) {
				const faultTime, healTime, duration = 6 * time.Second, 26 * time.Second, 30 * time.Second
				s := startSite(t, siteOptions{collectorCount: 6, duration: duration})
				waitForResponses := s.sendQueries([]int{0, 2, 3, 4, 5}, 3*time.Second, duration)
				sleepUntil(faultTime)
				s.Impair(s.Machines[1:2], slices.Concat(s.Machines, s.agents), condition)
				sleepUntil(healTime)
				s.Heal()
				s.WaitUntilReady()
				waitForResponses()
				s.checkResponses(t, 3*time.Second, faultTime, 250*time.Millisecond, trace.Complete)
				s.checkResponses(t, faultTime, faultTime+3*time.Second, 5*time.Second, trace.Complete, trace.Partial)
				s.checkResponses(t, faultTime+3*time.Second, duration, 250*time.Millisecond, trace.Complete)
				s.checkAnswers()
			})
		})
	}
}
