package capture

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"golang.org/x/net/bpf"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/packet"
)

func buildFlowFrame(t *testing.T, protocol layers.IPProtocol, source, destination netip.AddrPort) []byte {
	stack := []gopacket.SerializableLayer{
		capturetest.NewEthernet(1, 2, layers.EthernetTypeIPv6),
		&layers.IPv6{Version: 6, NextHeader: protocol, SrcIP: source.Addr().AsSlice(), DstIP: destination.Addr().AsSlice()},
		// TCP has its ports at the same offsets
		&layers.UDP{SrcPort: layers.UDPPort(source.Port()), DstPort: layers.UDPPort(destination.Port())},
	}
	if source.Addr().Is4() {
		stack[0] = capturetest.NewEthernet(1, 2, layers.EthernetTypeIPv4)
		stack[1] = &layers.IPv4{
			Version: 4, Protocol: protocol, SrcIP: source.Addr().AsSlice(), DstIP: destination.Addr().AsSlice(),
			Options: []layers.IPv4Option{{OptionType: 1, OptionLength: 1}},
		}
	}
	return capturetest.BuildFrame(t, stack...).Data
}

func TestFilterSelectsPortsAndExcludesEndpoints(t *testing.T) {
	ports, err := ParsePortRanges([]string{"7000-7400", "53"})
	testutil.NoError(t, err)
	excluded := []netip.AddrPort{netip.MustParseAddrPort("198.51.100.9:7400"), netip.MustParseAddrPort("[2001:db8::9]:7400")}
	const (
		tcp = layers.IPProtocolTCP
		udp = layers.IPProtocolUDP
		gre = layers.IPProtocolGRE
	)
	for _, test := range []struct {
		protocol                            layers.IPProtocol
		peer                                string
		passesWithoutPorts, passesWithPorts bool
	}{
		{tcp, "198.51.100.9:7400", false, false},
		{tcp, "[2001:db8::9]:7400", false, false},
		{udp, "198.51.100.9:7400", true, true},
		{tcp, "198.51.100.9:7000", true, true},
		{tcp, "198.51.100.8:7400", true, true},
		{tcp, "[2001:db8:1::9]:7400", true, true},
		{udp, "[2001:db8::9]:53", true, true},
		{tcp, "198.51.100.9:7401", true, false},
		{udp, "[2001:db8::9]:6999", true, false},
		{gre, "198.51.100.9:1", true, true},
	} {
		local, peer := netip.MustParseAddrPort("[2001:db8::1]:40000"), netip.MustParseAddrPort(test.peer)
		if peer.Addr().Is4() {
			local = netip.MustParseAddrPort("198.51.100.1:40000")
		}
		for _, frame := range [][]byte{buildFlowFrame(t, test.protocol, local, peer), buildFlowFrame(t, test.protocol, peer, local)} {
			for linkType, data := range map[LinkType][]byte{packet.LinkEthernet: frame, packet.LinkRaw: frame[14:]} {
				if runFilter(t, Filter{Excluded: excluded}, linkType, data) != test.passesWithoutPorts ||
					runFilter(t, Filter{Excluded: excluded, Ports: ports}, linkType, data) != test.passesWithPorts {
					t.Errorf("link type %d: wrong result for %+v", linkType, test)
				}
			}
		}
	}
}

func runFilter(t *testing.T, filter Filter, linkType LinkType, data []byte) bool {
	machine, err := bpf.NewVM(filter.compileProgram(linkType))
	testutil.NoError(t, err)
	size, err := machine.Run(data)
	testutil.NoError(t, err)
	return size > 0
}

func TestParsePortRangesNamesInvalidText(t *testing.T) {
	for _, text := range []string{"http", "70000", "9-8", "1-2-3", "-"} {
		_, err := ParsePortRanges([]string{text})
		requireInputError(t, err, `"`+text+`"`)
	}
}

func FuzzParsePortRanges(f *testing.F) {
	f.Add("7000-7063,7100")
	f.Fuzz(func(t *testing.T, text string) {
		ranges, err := ParsePortRanges(strings.Split(text, ","))
		if err != nil && !input.IsError(err) {
			t.Fatalf("%v is not an input error", err)
		}
		for _, ports := range ranges {
			if ports.First > ports.Last {
				t.Fatalf("%q gives the range %v", text, ports)
			}
		}
	})
}

func TestPortFilterAcceptsEncapsulations(t *testing.T) {
	filter := Filter{Ports: []PortRange{{First: 7000, Last: 7000}}}
	var frames [][]byte
	for _, port := range packet.TunnelPorts {
		source := netip.MustParseAddrPort("198.51.100.1:40000")
		frames = append(frames, buildFlowFrame(t, layers.IPProtocolUDP, source, netip.AddrPortFrom(source.Addr().Next(), port)))
	}
	for _, etherType := range packet.EncapsulationEtherTypes {
		frames = append(frames, capturetest.BuildFrame(t, capturetest.NewEthernet(1, 2, layers.EthernetType(etherType))).Data)
	}
	for _, frame := range frames {
		if !runFilter(t, filter, packet.LinkEthernet, frame) {
			t.Errorf("the filter rejects %x", frame)
		}
	}
}

func TestPortFilterAcceptsOnlyLLCFramesWithSNAP(t *testing.T) {
	filter := Filter{Ports: []PortRange{{First: 7000, Last: 7000}}}
	for header, expected := range map[string]bool{"\xaa\xaa\x03\x00\x00\x00\x08\x00": true, "\x42\x42\x03\x00\x00\x00\x00\x00": false} {
		frame := slices.Concat(make([]byte, 12), []byte{0, 46}, []byte(header), make([]byte, 38))
		if actual := runFilter(t, filter, packet.LinkEthernet, frame); actual != expected {
			t.Errorf("LLC header %x is accepted: %t, expected %t", header, actual, expected)
		}
	}
}
