package observe_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/journeytest"
)

// The gateway's tap holds each packet of the untapped client twice: with the host's address and port, and with the container's.
func TestRequestOnBothSidesOfAPortTranslationIsOneTrace(t *testing.T) {
	t.Parallel()
	const hostPort = 8081
	explainRequest := func(containerPort uint16) *trace.Answer {
		site := journeytest.NewEditedSite(t, journeytest.HTTP, 2*time.Millisecond, 100*time.Second,
			strings.NewReplacer(`["198.51.100.2"]`, `["198.51.100.2", "203.0.113.2"]`, "ports: [8081]", "ports: [8081, 8082]"))
		var copies []packet.Frame
		site.Alter = func(host journeytest.Host, at time.Duration, frame []byte) {
			if host != journeytest.Gateway || !bytes.Contains(frame[sourceOffset:portsOffset], []byte{198, 51, 100, 1}) {
				return
			}
			data := bytes.Replace(frame, []byte{198, 51, 100, 2}, []byte{203, 0, 113, 2}, 1)
			for _, offset := range []int{portsOffset, portsOffset + 2} {
				if binary.BigEndian.Uint16(data[offset:]) == hostPort {
					binary.BigEndian.PutUint16(data[offset:], containerPort)
				}
			}
			copies = append(copies, packet.Frame{Time: journeytest.StartTime + int64(at+2*time.Microsecond), Data: data, LinkType: packet.LinkEthernet})
		}
		outer, inner := site.Connect(45*time.Second, journeytest.Gateway), site.Connect(45*time.Second, journeytest.Timetable)
		journeytest.AddJourneys(outer, inner, journeytest.Journey{Time: 50_100 * time.Millisecond, ServiceTime: 2 * time.Millisecond, Train: 1})
		site.AddFrames(journeytest.Gateway, copies...)
		return site.Explain(50*time.Second, 51*time.Second, trace.Query{})
	}
	checkOneTrace := func(t testing.TB, answer *trace.Answer) {
		if len(answer.Traces) != 1 {
			t.Errorf("the answer is %s, expected one trace", journeytest.DescribeAnswer(answer))
		}
	}
	checkOneTrace(t, explainRequest(hostPort))
	answer := explainRequest(8082)
	testutil.ExpectFailure(t, "translated-port", func(t testing.TB) { checkOneTrace(t, answer) })
}

// The splitter has never seen the Ethernet address of the dead primary, and gives it the packets of the service address.
func TestDeadPrimaryLosesThePacketsOfAStandbyWithoutATap(t *testing.T) {
	s := newSite(t, simulateWorkload(t, "full"))
	const primary, caller = deployment.HostIndex(1), deployment.HostIndex(2)
	moveTime, service := s.coverage.Start+int64(2*time.Second), s.getAddress(primary)
	standby := s.failOver(moveTime)
	s.changeModel(func(m *model.Model) {
		m.Deployment.Taps = []deployment.Tap{{Name: "switch", Hosts: []string{s.getName(primary), s.getName(caller)}}}
		m.Deployment.Hosts[standby].Captured = new(false)
	})
	s.addFrames(primary, slices.DeleteFunc(slices.Clone(s.frames[s.getName(caller)]), func(frame packet.Frame) bool {
		return frame.Time < moveTime || readAddress(&frame, sourceOffset) != service && readAddress(&frame, destinationOffset) != service
	})...)
	observations := s.observeHosts(timeline.Range{Start: moveTime + int64(time.Second), End: moveTime + int64(2*time.Second)})
	testutil.ExpectFailure(t, "mirror-failover", func(t testing.TB) {
		for _, observation := range observations[primary] {
			if len(observation.Events) > 0 {
				t.Fatalf("the dead primary has %d events in a tile, expected none", len(observation.Events))
			}
		}
	})
}
