package observe_test

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

var unlistedAddress = netip.MustParseAddr("203.0.113.77")

func cutFrames(length int) func(*editableWorkload) {
	return func(s *editableWorkload) {
		s.changeFrames(func(frame *packet.Frame) bool {
			frame.Data = frame.Data[:min(length, len(frame.Data))]
			return true
		}, 0)
	}
}

func (s *editableWorkload) interruptCaptures(span timeline.Range, hosts ...deployment.HostIndex) {
	s.changeFrames(func(frame *packet.Frame) bool { return !span.Contains(frame.Time) }, hosts...)
}

func changeStreamProtocol(change func(p *protocol.Protocol)) func(*editableWorkload) {
	return func(s *editableWorkload) { s.changeModel(func(m *model.Model) { change(&m.Protocol.Protocols[0]) }) }
}

// misconfigurations lists changes after which every tile of host 0 must name a cause that contains the expected text.
var misconfigurations = []struct {
	name, expected string
	apply          func(s *editableWorkload)
}{
	{"snapshot length 68", "snapshot length", cutFrames(68)},
	{"snapshot length 54", "snapshot length", cutFrames(54)},
	{"snapshot length 30", "snapshot length", cutFrames(30)},
	{"byte order", "byte_order", changeStreamProtocol(func(p *protocol.Protocol) { p.ByteOrder = protocol.LittleEndian })},
	{"ports", "no protocol lists", changeStreamProtocol(func(p *protocol.Protocol) { p.Ports = []string{"8000-8063"} })},
	{"magic", "does not match its description", changeStreamProtocol(func(p *protocol.Protocol) { p.Magic.Hex = "abcd" })},
	{"component id", "which no component has", func(s *editableWorkload) {
		s.changeModel(func(m *model.Model) { m.Deployment.Components[0].ID = 60000 })
	}},
	{"own address", "which is not its address", func(s *editableWorkload) {
		s.changeModel(func(m *model.Model) { m.Deployment.Hosts[0].Addresses[0] = unlistedAddress })
	}},
	{"address of a peer", "which no host lists", func(s *editableWorkload) {
		s.changeModel(func(m *model.Model) { m.Deployment.Hosts[1].Addresses[0] = unlistedAddress })
	}},
	{"no UDP on any host", "no packet of protocol", func(s *editableWorkload) {
		s.changeFrames(func(frame *packet.Frame) bool { return frame.Data[protocolOffset] != byte(packet.UDP) }, s.listCapturedHosts()...)
	}},
	{"no UDP on one host", "udp", func(s *editableWorkload) {
		s.changeFrames(func(frame *packet.Frame) bool { return frame.Data[protocolOffset] != byte(packet.UDP) }, 0)
	}},
	{"one direction", "both directions", func(s *editableWorkload) {
		s.changeFrames(func(frame *packet.Frame) bool { return readAddress(frame, destinationOffset) == s.getAddress(0) }, 0)
	}},
	{"only requests on every host", "filter", func(s *editableWorkload) {
		s.changeFrames(func(frame *packet.Frame) bool {
			return frame.Data[protocolOffset] != byte(packet.TCP) || binary.BigEndian.Uint16(frame.Data[portsOffset+2:]) < 10000
		}, s.listCapturedHosts()...)
	}},
	{"a port absent on one host", "port 7001", func(s *editableWorkload) {
		s.changeFrames(func(frame *packet.Frame) bool { return !hasPort(frame, 7001) }, 0)
	}},
	{"every capture interrupted", "interrupted", func(s *editableWorkload) {
		s.interruptCaptures(s.coverage.Widen(-int64(900*time.Millisecond)), s.listCapturedHosts()...)
	}},
	{"wrong interface", "check the interface", func(s *editableWorkload) {
		s.changeFrames(func(frame *packet.Frame) bool { return hasPort(frame, 514) }, 0)
	}},
	{"swapped files", "(ctl-002), which is not its address", func(s *editableWorkload) {
		s.frames[s.getName(0)], s.frames[s.getName(1)] = s.frames[s.getName(1)], s.frames[s.getName(0)]
	}},
	{"merged taps", "merged", func(s *editableWorkload) {
		for _, host := range s.listCapturedHosts()[1:] {
			s.addFrames(0, s.frames[s.getName(host)]...)
		}
	}},
	{"link type", "link type 147", func(s *editableWorkload) {
		s.changeFrames(func(frame *packet.Frame) bool {
			frame.LinkType = 147
			return true
		}, 0)
	}},
	{"encapsulation", "encapsulation", func(s *editableWorkload) {
		s.changeFrames(func(frame *packet.Frame) bool {
			frame.Data = slices.Insert(frame.Data, etherTypeOffset, 0x88, 0xb5, 1, 2, 3, 4)
			frame.Length += 6
			return true
		}, 0)
	}},
}

func TestMisconfigurationsAreNamedInEveryTile(t *testing.T) {
	w := workloadtest.Simulate(t, scenario.Options{HostCount: 6, HostRate: 1500, Duration: 4 * time.Second, Seed: 2, ProfileMessages: 5000})
	for _, misconfiguration := range misconfigurations {
		t.Run(misconfiguration.name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, w)
			misconfiguration.apply(s)
			for index, observation := range s.observeHosts(s.coverage.Widen(-int64(time.Second)))[0] {
				if !hasCause(observation.TapMissing, misconfiguration.expected) {
					t.Fatalf("tile %d lacks %+v, expected a cause with %q", index, observation.TapMissing, misconfiguration.expected)
				}
			}
		})
	}
}

func TestPortThatEveryCaptureLacksIsNamed(t *testing.T) {
	s := newSite(t, workloadtest.Simulate(t, scenario.Options{HostCount: 12, Duration: 4 * time.Second, Seed: 2, ProfileMessages: 5000}))
	s.changeFrames(func(frame *packet.Frame) bool { return !hasPort(frame, 7001) }, s.listCapturedHosts()...)
	isNamed := map[int]bool{}
	for _, observations := range s.observeHosts(timeline.Range{Start: s.coverage.Start + 1e9, End: s.coverage.Start + 3e9}) {
		for index, observation := range observations {
			isNamed[index] = isNamed[index] || hasCause(observation.TapMissing, "admits every port")
		}
	}
	for index, found := range isNamed {
		if !found {
			t.Errorf("no host names the filter in tile %d", index)
		}
	}
}

// A busy host consults its peers only after a sign of loss, so the lookup of a peer's message has to name the cause.
func TestPortThatOneBusyCaptureLacksExplainsAnAbsence(t *testing.T) {
	s := newSite(t, workloadtest.Simulate(t, scenario.Options{HostCount: 6, Duration: 4 * time.Second, Seed: 2, ProfileMessages: 5000}))
	s.changeFrames(func(frame *packet.Frame) bool { return !hasPort(frame, 7001) }, 0)
	observer := observe.NewObserver(s.model)
	store := observe.NewMemoryStore(t.Context(), observer, s)
	events := requireValue(observer.ReadObservation(store, 1, timeline.TileAt(s.coverage.Start)+10))(t).Events
	event := events[slices.IndexFunc(events, func(event wire.Event) bool {
		return event.Peer == 0 && event.ID.Flow.Destination.Port() == 7001
	})]
	missing := requireValue(observer.ExplainAbsence(store, 0, event.ID.Flow, !event.Outbound, event.Time))(t)
	if !hasCause(missing, "port 7001") {
		t.Errorf("the absence is explained by %+v, expected the port", missing)
	}
}

func hasCause(missing []timeline.Missing, text string) bool {
	return slices.ContainsFunc(missing, func(m timeline.Missing) bool {
		return m.Reason == timeline.NotUnderstood && strings.Contains(m.Detail, text)
	})
}

// addUnrelatedFrames adds a packet to every tile of host 0.
func (s *editableWorkload) addUnrelatedFrames(source, destination netip.Addr, transport layers.IPProtocol, port uint16, payload string) {
	for time := s.coverage.Start; time < s.coverage.End; time += timeline.TileLength {
		network := &layers.IPv4{Version: 4, TTL: 64, Protocol: transport, SrcIP: source.AsSlice(), DstIP: destination.AsSlice()}
		sourcePort := 50000 + uint16(timeline.TileAt(time)%1000)
		var header gopacket.SerializableLayer = &layers.TCP{SrcPort: layers.TCPPort(sourcePort), DstPort: layers.TCPPort(port), ACK: true}
		if transport == layers.IPProtocolUDP {
			header = &layers.UDP{SrcPort: layers.UDPPort(sourcePort), DstPort: layers.UDPPort(port)}
		}
		frame := capturetest.BuildFrame(s, capturetest.NewEthernet(1, 2, layers.EthernetTypeIPv4), network, header,
			gopacket.Payload(payload))
		frame.Time = time
		s.addFrames(0, frame)
	}
}

// harmlessChanges lists changes after which no host may lack anything.
var harmlessChanges = map[string]func(s *editableWorkload){
	"scanner": func(s *editableWorkload) {
		for _, source := range []netip.Addr{unlistedAddress, s.getAddress(deployment.HostIndex(len(s.model.Deployment.Hosts) - 1))} {
			s.addUnrelatedFrames(source, s.getAddress(0), layers.IPProtocolTCP, 7000, "GET / HTTP/1.0\r\n\r\n")
			s.addUnrelatedFrames(source, s.getAddress(0), layers.IPProtocolTCP, 7001, "\x16\x03\x01\x00\x05hello, a TLS probe")
			s.addUnrelatedFrames(source, s.getAddress(0), layers.IPProtocolUDP, 7100, strings.Repeat("\x00", 48))
		}
	},
	"other services between hosts": func(s *editableWorkload) {
		s.addUnrelatedFrames(s.getAddress(0), s.getAddress(1), layers.IPProtocolTCP, 22, "SSH-2.0-OpenSSH_9.6\r\n")
		s.addUnrelatedFrames(s.getAddress(1), s.getAddress(0), layers.IPProtocolTCP, 9100, "GET /metrics HTTP/1.1\r\n\r\n")
		s.addUnrelatedFrames(s.getAddress(0), s.getAddress(2), layers.IPProtocolUDP, 514, "<30>daemon: Event E at host")
	},
	"a flooded frame": func(s *editableWorkload) {
		frames := s.frames[s.getName(1)]
		index := len(frames)/2 + slices.IndexFunc(frames[len(frames)/2:], func(frame packet.Frame) bool {
			return len(frame.Data) > 80 && readAddress(&frame, destinationOffset) == s.getAddress(2)
		})
		s.addFrames(0, frames[index])
	},
	"corrupt frames": func(s *editableWorkload) {
		index := 0
		s.changeFrames(func(frame *packet.Frame) bool {
			index++
			switch index {
			case 1000:
				frame.Data = frame.Data[:20]
			case 1500, 2001:
				clear(frame.Data[portsOffset+20:])
			case 2500:
				frame.Data[etherTypeOffset+2] = 0x41
			}
			return true
		}, 0)
	},
	"random loss": func(s *editableWorkload) {
		index := 0
		s.changeFrames(func(*packet.Frame) bool {
			index++
			return index%13 != 0
		}, s.listCapturedHosts()...)
	},
	"long bursts": func(s *editableWorkload) {
		s.changeFrames(func(frame *packet.Frame) bool {
			return frame.Time%int64(700*time.Millisecond) > int64(80*time.Millisecond)
		}, 0)
	},
	"a clock 1.9 s ahead":  func(s *editableWorkload) { s.shiftClock(0, 1900*time.Millisecond) },
	"a clock 1.9 s behind": func(s *editableWorkload) { s.shiftClock(0, -1900*time.Millisecond) },
	"a forward clock step after a burst": func(s *editableWorkload) {
		step := s.coverage.Start + int64(2*time.Second)
		s.changeFrames(func(frame *packet.Frame) bool {
			if frame.Time >= step {
				frame.Time += int64(600 * time.Millisecond)
			}
			return frame.Time < step-int64(8*time.Millisecond) || frame.Time >= step
		}, 0)
	},
	"an idle site": func(s *editableWorkload) {
		s.changeFrames(func(frame *packet.Frame) bool { return hasPort(frame, 514) }, s.listCapturedHosts()...)
	},
}

func TestUnrelatedTrafficAndTapLossAreUnderstood(t *testing.T) {
	for _, hostRate := range []float64{100, 1500} {
		w := workloadtest.Simulate(t, scenario.Options{
			HostCount:       6,
			HostRate:        hostRate,
			Duration:        4 * time.Second,
			Seed:            2,
			ProfileMessages: 5000,
		})
		for name, apply := range harmlessChanges {
			t.Run(fmt.Sprint(name, " at rate ", hostRate), func(t *testing.T) {
				t.Parallel()
				s := newSite(t, w)
				apply(s)
				s.checkUnderstood()
			})
		}
	}
}

// checkUnderstood verifies that no observation of any host has a missing range.
func (s *editableWorkload) checkUnderstood() {
	for host, observations := range s.observeHosts(s.coverage.Widen(-timeline.TileLength)) {
		for _, observation := range observations {
			if len(observation.Missing) > 0 {
				s.Fatalf("an observation of host %d lacks %+v", host, observation.Missing)
			}
		}
	}
}
