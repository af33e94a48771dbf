package observe_test

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// requireJoinedEnds fails unless nothing is missing, and nearly every message between two captured hosts is at both
// with one ID, each naming the other as its peer. The rest are those that the network lost.
func (s *editableWorkload) requireJoinedEnds() map[deployment.HostIndex][]*wire.Observation {
	type end struct {
		id         wire.ID
		host, peer deployment.HostIndex
	}
	observations := s.observeHosts(s.coverage)
	ends := map[end]*wire.Event{}
	for host, tiles := range observations {
		for _, observation := range tiles {
			if len(observation.Missing) > 0 {
				s.Fatalf("an observation lacks %+v", observation.Missing)
			}
			for i := range observation.Events {
				if event := &observation.Events[i]; event.Origin != wire.Lost && s.model.Deployment.Hosts[event.Peer].IsCaptured() {
					ends[end{event.ID, host, event.Peer}] = event
				}
			}
		}
	}
	var unjoinedCount, recoveredCount int
	for key, event := range ends {
		if ends[end{key.id, key.peer, key.host}] == nil {
			unjoinedCount++
		}
		if event.Origin == wire.Recovered {
			recoveredCount++
		}
	}
	if len(ends) < 1000 || unjoinedCount > len(ends)/500 || recoveredCount > len(ends)/50 {
		s.Errorf("of %d ends, %d have no opposite one and %d are recovered", len(ends), unjoinedCount, recoveredCount)
	}
	return observations
}

// failOver moves the address and the components of host 1 to a new host at instant, and returns that host.
func (s *editableWorkload) failOver(instant int64) deployment.HostIndex {
	s.changeModel(func(m *model.Model) {
		site := m.Deployment
		site.Hosts = append(site.Hosts, deployment.Host{Name: "standby", Addresses: []netip.Addr{unlistedAddress, s.getAddress(1)}})
		for _, component := range site.ListHostComponents(1) {
			site.Components[component].StandbyHosts = []string{"standby"}
		}
	})
	standby := deployment.HostIndex(len(s.model.Deployment.Hosts) - 1)
	s.frames["standby"] = s.frames[s.getName(1)]
	s.changeFrames(func(frame *packet.Frame) bool { return frame.Time < instant }, 1)
	s.changeFrames(func(frame *packet.Frame) bool { return frame.Time >= instant }, standby)
	return standby
}

func TestServiceAddressResolvesToTheHostThatHoldsIt(t *testing.T) {
	s := newSite(t, simulateWorkload(t, "full"))
	standby := s.failOver(s.coverage.Start + int64(3100*time.Millisecond))
	// The primary still retransmits one old segment, after the standby has taken over.
	frames := s.frames[s.getName(1)]
	late := frames[slices.IndexFunc(frames, func(frame packet.Frame) bool {
		return frame.Data[protocolOffset] == byte(packet.TCP) && readAddress(&frame, sourceOffset) == s.getAddress(1) &&
			len(frame.Data) <= 66
	})]
	late.Time = s.coverage.Start + int64(3240*time.Millisecond)
	s.addFrames(1, late)
	all := s.requireJoinedEnds()
	for _, observation := range all[1] {
		if slices.ContainsFunc(observation.Events, func(event wire.Event) bool {
			return event.Origin == wire.Recovered && event.Time > s.coverage.Start+int64(3120*time.Millisecond)
		}) {
			t.Error("the primary recovers messages of the standby")
		}
	}
	observations := all[standby]
	if _, differs := wire.FindPlacement(s.model.Deployment, standby, observations[4:7]...); differs {
		t.Error("the placement of the standby differs from the model before the failover")
	}
	placement, _ := wire.FindPlacement(s.model.Deployment, standby, observations[16:19]...)
	if expected := s.model.Deployment.ListHostComponents(1); !slices.Equal(placement.Local, expected) || len(placement.Departed) > 0 {
		t.Errorf("the placement after the failover is %+v, expected the components %v", placement, expected)
	}
}

func TestServiceAddressResolvesToAStandbyWithASkewedClock(t *testing.T) {
	for _, skew := range []time.Duration{700 * time.Millisecond, -700 * time.Millisecond} {
		s := newSite(t, simulateWorkload(t, "full"))
		moveTime := s.coverage.Start + int64(3100*time.Millisecond)
		standby := s.failOver(moveTime)
		s.shiftClock(standby, skew)
		tile := timeline.TileAt(moveTime)
		for host, observations := range s.observeHosts(tile.Range()) {
			for _, event := range observations[0].Events {
				if event.Peer == 1 && event.Origin == wire.Captured && event.Time > moveTime+int64(50*time.Millisecond) {
					t.Fatalf("with a skew of %s, host %d has the old holder as its peer %s after the move", skew, host, time.Duration(event.Time-moveTime))
				}
			}
		}
	}
}

func TestTranslatedAddressGivesOneIDAtBothTaps(t *testing.T) {
	for name, index := range map[string]int{"public address first": 0, "public address second": 1} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, simulateWorkload(t, "full"))
			private := s.getAddress(1)
			s.changeModel(func(m *model.Model) {
				m.Deployment.Hosts[1].Addresses = slices.Insert(m.Deployment.Hosts[1].Addresses, index, unlistedAddress)
			})
			s.changeFrames(func(frame *packet.Frame) bool {
				replaceAddress(frame, private, unlistedAddress)
				return true
			}, slices.Delete(s.listCapturedHosts(), 1, 2)...)
			s.requireJoinedEnds()
		})
	}
}

func TestTranslatedPortIsNamed(t *testing.T) {
	s := newSite(t, simulateWorkload(t, "full"))
	s.changeFrames(func(frame *packet.Frame) bool {
		for _, offset := range []int{portsOffset, portsOffset + 2} {
			if port := binary.BigEndian.Uint16(frame.Data[offset:]); port > 10000 {
				binary.BigEndian.PutUint16(frame.Data[offset:], port^0x400)
			}
		}
		return true
	}, 0)
	observer := observe.NewObserver(s.model)
	store := observe.NewMemoryStore(t.Context(), observer, s)
	events := requireValue(observer.ReadObservation(store, 1, timeline.TileAt(s.coverage.Start)+12))(t).Events
	event := events[slices.IndexFunc(events, func(event wire.Event) bool { return event.Peer == 0 && event.ID.Flow.Transport == wire.TCP })]
	missing := requireValue(observer.ExplainAbsence(store, 0, event.ID.Flow, !event.Outbound, event.Time))(t)
	if len(missing) != 1 || !strings.Contains(missing[0].Detail, "translated") {
		t.Errorf("the absence is explained by %+v, expected translation", missing)
	}
}

func TestMulticastMessageBelongsToTheReceiverInItsHeader(t *testing.T) {
	s := newSite(t, simulateWorkload(t, "full"))
	original := s.observeHosts(s.coverage)
	// Each datagram to host 1 goes to a group instead, which host 2 has joined too.
	var thirdPartyFrames []packet.Frame
	for _, host := range s.listCapturedHosts() {
		s.changeFrames(func(frame *packet.Frame) bool {
			if frame.Data[protocolOffset] == byte(packet.UDP) && readAddress(frame, destinationOffset) == s.getAddress(1) {
				copy(frame.Data[destinationOffset:], []byte{233, 252, 0, 1})
				if host == 1 && readAddress(frame, sourceOffset) != s.getAddress(2) {
					thirdPartyFrames = append(thirdPartyFrames, *frame)
				}
			}
			return true
		}, host)
	}
	s.addFrames(2, thirdPartyFrames...)
	countCaptured := func(observations []*wire.Observation) (count int) {
		for _, observation := range observations {
			count += len(slices.DeleteFunc(slices.Clone(observation.Events), func(event wire.Event) bool {
				return event.Origin != wire.Captured
			}))
		}
		return count
	}
	for host, observations := range s.requireJoinedEnds() {
		actual, expected := countCaptured(observations), countCaptured(original[host])
		if actual != expected || len(thirdPartyFrames) == 0 {
			t.Errorf("host %d has %d captured messages, expected %d", host, actual, expected)
		}
	}
}

func TestMulticastToAComponentOnItsStandbyIsNotUnderstood(t *testing.T) {
	s := newSite(t, simulateWorkload(t, "full"))
	instant := timeline.TileAt((s.coverage.Start + s.coverage.End) / 2).Range().Start
	s.changeFrames(func(frame *packet.Frame) bool {
		if frame.Data[protocolOffset] == byte(packet.UDP) && readAddress(frame, destinationOffset) == s.getAddress(1) {
			copy(frame.Data[destinationOffset:], []byte{233, 252, 0, 1})
		}
		return true
	}, s.listCapturedHosts()...)
	standby, namedHosts := s.failOver(instant), map[deployment.HostIndex]bool{}
	for host, observations := range s.observeHosts(s.coverage) {
		for _, observation := range observations {
			for _, absent := range observation.TapMissing {
				if !strings.Contains(absent.Detail, "multicast") {
					continue
				}
				if namedHosts[host] = true; absent.Start < instant-timeline.TileLength {
					t.Errorf("%+v precedes the failover at %d", absent, instant)
				}
			}
		}
	}
	if !namedHosts[standby] || len(namedHosts) < 2 {
		t.Errorf("the hosts %v name the multicast, expected the standby %d and a sender", namedHosts, standby)
	}
}
