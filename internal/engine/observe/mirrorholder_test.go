package observe_test

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// A splitter that has never seen the Ethernet address of a dead primary gives it the packets between its tap's hosts and the standby.
func TestDeadPrimaryLosesThePacketsThatTheTapOfItsStandbyHolds(t *testing.T) {
	s := newSite(t, simulateWorkload(t, "full"))
	const primary, caller = deployment.HostIndex(1), deployment.HostIndex(2)
	moveTime, service := s.coverage.Start+int64(2*time.Second), s.getAddress(primary)
	standby := s.failOver(moveTime)
	s.changeModel(func(m *model.Model) {
		m.Deployment.Taps = []deployment.Tap{{Name: "switch", Hosts: []string{s.getName(primary), s.getName(caller)}}}
	})
	s.addFrames(primary, slices.DeleteFunc(slices.Clone(s.frames[s.getName(caller)]), func(frame packet.Frame) bool {
		return frame.Time < moveTime || readAddress(&frame, sourceOffset) != service && readAddress(&frame, destinationOffset) != service
	})...)
	span := s.coverage
	span.Start, span.End = moveTime+int64(time.Second), moveTime+int64(3*time.Second)
	observations := s.observeHosts(span)
	countEvents := func(host, peer deployment.HostIndex) (count int) {
		for _, observation := range observations[host] {
			count += len(slices.DeleteFunc(slices.Clone(observation.Events), func(event wire.Event) bool { return event.Peer != peer }))
		}
		return count
	}
	wrongCount, rightCount := countEvents(primary, caller)+countEvents(caller, primary), countEvents(caller, standby)
	if wrongCount > rightCount/100 || rightCount < 20 {
		t.Errorf("the caller has %d events with the standby, and %d are with the dead primary", rightCount, wrongCount)
	}
}
