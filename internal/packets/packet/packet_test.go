package packet_test

import (
	"bytes"
	"net"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/packet"
)

type stack = []gopacket.SerializableLayer

var expectedSegment = packet.Packet{
	Flow: packet.Flow{
		Source:      netip.MustParseAddrPort("198.51.100.1:40000"),
		Destination: netip.MustParseAddrPort("198.51.100.2:7000"),
		Protocol:    packet.TCP,
	},
	Sequence:        11,
	Acknowledgement: 22,
	Flags:           packet.ACK | packet.FIN,
	Payload:         []byte("abc"),
}

func buildHeaders(protocol layers.IPProtocol) stack {
	return stack{capturetest.NewEthernet(1, 2, layers.EthernetTypeIPv4), capturetest.NewIPv4(1, 2, protocol)}
}

func buildSegment(payload []byte) stack {
	return append(buildHeaders(layers.IPProtocolTCP),
		&layers.TCP{SrcPort: 40000, DstPort: 7000, Seq: 11, Ack: 22, ACK: true, FIN: true}, gopacket.Payload(payload))
}

// buildEncapsulations returns expectedSegment in each supported encapsulation.
func buildEncapsulations(t testing.TB) map[string]packet.Frame {
	inner := buildSegment(expectedSegment.Payload)
	wrap := func(protocol layers.IPProtocol, headers ...gopacket.SerializableLayer) stack {
		return append(buildHeaders(protocol), headers...)
	}
	addTag := func(etherType layers.EthernetType, tag gopacket.Payload, rest stack) stack {
		return slices.Concat(stack{capturetest.NewEthernet(1, 2, etherType), tag}, rest)
	}
	addUDPTunnel := func(port layers.UDPPort, header gopacket.Payload, rest stack) stack {
		return slices.Concat(wrap(layers.IPProtocolUDP, &layers.UDP{DstPort: port}, header), rest)
	}
	frames := map[string]packet.Frame{}
	for name, layerStack := range map[string]stack{
		"padded Ethernet": inner,
		"QinQ": slices.Concat(stack{
			capturetest.NewEthernet(1, 2, layers.EthernetTypeQinQ),
			&layers.Dot1Q{Type: layers.EthernetTypeDot1Q},
			&layers.Dot1Q{Type: layers.EthernetTypeIPv4},
		}, inner[1:]),
		"IPv4 after an IPv6 extension header": slices.Concat(stack{
			capturetest.NewEthernet(1, 2, layers.EthernetTypeIPv6),
			&layers.IPv6{
				Version:    6,
				NextHeader: layers.IPProtocolIPv6Destination,
				SrcIP:      net.ParseIP("2001:db8::1"),
				DstIP:      net.ParseIP("2001:db8::2"),
			},
			gopacket.Payload{0: 4, 1: 1, 15: 0},
		}, inner[1:]),
		"GRE with key": slices.Concat(wrap(layers.IPProtocolGRE, &layers.GRE{
			KeyPresent: true,
			Protocol:   layers.EthernetTypeIPv4,
		}), inner[1:]),
		"ERSPAN I": slices.Concat(wrap(layers.IPProtocolGRE, &layers.GRE{Protocol: 0x88be}), inner),
		"ERSPAN III with subheader": slices.Concat(wrap(layers.IPProtocolGRE,
			&layers.GRE{SeqPresent: true, Protocol: 0x22eb}, gopacket.Payload{11: 1, 19: 0}),
			inner),
		"VXLAN with identifier": slices.Concat(wrap(layers.IPProtocolUDP, &layers.UDP{DstPort: 4789},
			&layers.VXLAN{ValidIDFlag: true, VNI: 5}),
			inner),
		"VXLAN-GPE": slices.Concat(wrap(layers.IPProtocolUDP, &layers.UDP{DstPort: 4790}, gopacket.Payload{0: 0x0c, 3: 1, 7: 0}),
			inner[1:]),

		"VLAN with identifier":              addTag(0x8100, gopacket.Payload{0, 7, 8, 0}, inner[1:]),
		"HSR":                               addTag(0x892f, gopacket.Payload{4: 8, 5: 0}, inner[1:]),
		"HSR in VLAN with identifier":       addTag(0x8100, gopacket.Payload{1: 7, 2: 0x89, 3: 0x2f, 8: 8, 9: 0}, inner[1:]),
		"R-TAG":                             addTag(0xf1c1, gopacket.Payload{4: 8, 5: 0}, inner[1:]),
		"VN-Tag":                            addTag(0x8926, gopacket.Payload{4: 8, 5: 0}, inner[1:]),
		"E-Tag":                             addTag(0x893f, gopacket.Payload{6: 8, 7: 0}, inner[1:]),
		"Cisco metadata":                    addTag(0x8909, gopacket.Payload{6: 8, 7: 0}, inner[1:]),
		"Arista 64-bit timestamp":           addTag(0xd28b, gopacket.Payload{1: 1, 3: 0x10, 12: 8, 13: 0}, inner[1:]),
		"Arista 48-bit timestamp":           addTag(0xd28b, gopacket.Payload{1: 1, 3: 0x20, 10: 8, 11: 0}, inner[1:]),
		"MACsec without encryption":         addTag(0x88e5, gopacket.Payload{0: 0x20, 14: 8, 15: 0}, inner[1:]),
		"two MPLS labels":                   addTag(0x8847, gopacket.Payload{6: 1, 7: 0}, inner[1:]),
		"MPLS pseudowire":                   addTag(0x8847, gopacket.Payload{2: 1, 3: 0}, inner),
		"MPLS pseudowire with control word": addTag(0x8847, gopacket.Payload{2: 1, 7: 0}, inner),
		"PPPoE":                             addTag(0x8864, gopacket.Payload{0: 0x11, 7: 0x21}, inner[1:]),
		"PBB":                               addTag(0x88e7, gopacket.Payload{3: 0}, inner),
		"FabricPath":                        addTag(0x8903, gopacket.Payload{1: 0}, inner),
		"TRILL with options":                addTag(0x22f3, gopacket.Payload{1: 0x40, 9: 0}, inner),
		"ERSPAN III with IP frame": slices.Concat(wrap(layers.IPProtocolGRE, &layers.GRE{Protocol: 0x22eb},
			gopacket.Payload{10: 2 << 2, 11: 0}),
			inner[1:]),
		"EtherIP":                           slices.Concat(wrap(layers.IPProtocolEtherIP, gopacket.Payload{0x30, 0}), inner),
		"MPLS in IP":                        slices.Concat(wrap(layers.IPProtocolMPLSInIP, gopacket.Payload{2: 1, 3: 0}), inner[1:]),
		"MPLS in UDP":                       addUDPTunnel(6635, gopacket.Payload{2: 1, 3: 0}, inner[1:]),
		"GRE in UDP":                        addUDPTunnel(4754, gopacket.Payload{2: 8, 3: 0}, inner[1:]),
		"Geneve with option and identifier": addUDPTunnel(6081, gopacket.Payload{0: 1, 2: 0x65, 3: 0x58, 6: 7, 11: 0}, inner),
		"GTP-U with extension":              addUDPTunnel(2152, gopacket.Payload{0: 0x34, 1: 0xff, 11: 0x85, 12: 1, 15: 0}, inner[1:]),
		"TZSP with tags":                    addUDPTunnel(37008, gopacket.Payload{1, 0, 0, 1, 0, 10, 1, 1, 1}, inner),
		"PRP trailer": append(buildHeaders(layers.IPProtocolTCP)[:1], gopacket.Payload(slices.Concat(
			capturetest.BuildFrame(t, inner...).Data[14:], []byte{0, 1, 0xa0, 52, 0x88, 0xfb}))),
	} {
		frames[name] = capturetest.BuildFrame(t, layerStack...)
	}
	return frames
}

func requirePacket(t *testing.T, parser *packet.Parser, frame packet.Frame, expected packet.Packet) {
	t.Helper()
	var actual packet.Packet
	if !parser.Parse(&frame, &actual) || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("parsed %+v with skip counts %v, expected %+v", actual, parser.Skipped, expected)
	}
}

func TestParseFindsInnermostTransportWithoutAllocating(t *testing.T) {
	for name, frame := range buildEncapsulations(t) {
		t.Run(name, func(t *testing.T) {
			var parser packet.Parser
			var result packet.Packet
			expected := expectedSegment
			parser.Parse(&frame, &result)
			expected.Network = result.Network
			if (result.Network != 0) != strings.HasSuffix(name, "identifier") {
				t.Errorf("network is %d", result.Network)
			}
			requirePacket(t, &parser, frame, expected)
			if count := testing.AllocsPerRun(10, func() { parser.Parse(&frame, &result) }); count != 0 {
				t.Errorf("Parse allocates %v times", count)
			}
		})
	}
}

func TestApplicationOnTunnelPortStaysReadable(t *testing.T) {
	for _, port := range packet.TunnelPorts {
		frame := capturetest.BuildFrame(t,
			append(buildHeaders(layers.IPProtocolUDP), &layers.UDP{DstPort: layers.UDPPort(port)},
				gopacket.Payload("KM application bytes"))...)
		var result packet.Packet
		if !new(packet.Parser).Parse(&frame, &result) || result.Destination.Port() != port {
			t.Errorf("a datagram to port %d is parsed as %+v", port, result)
		}
	}
}

func TestTableSamplesSkippedFrames(t *testing.T) {
	var table packet.Table
	for _, etherType := range []layers.EthernetType{layers.EthernetTypeARP, 0x88b5} {
		for range 20 {
			table.AddFrame(new(capturetest.BuildFrame(t, capturetest.NewEthernet(1, 2, etherType), gopacket.Payload{999: 0})))
		}
	}
	samples := table.SkippedFrames
	if len(samples) != 8 || samples[0].Reason != packet.NotIP || len(samples[0].Data) != 256 || samples[0].Data[12] != 0x88 {
		t.Errorf("%d samples, expected 256 bytes of each of 8 frames that are not ARP", len(samples))
	}
}

func TestParseReportsCutBytes(t *testing.T) {
	const headerSize = 54
	whole := capturetest.BuildFrame(t, buildSegment(expectedSegment.Payload)...)
	var parser packet.Parser
	for size := range len(whole.Data) {
		frame, expected := whole, expectedSegment
		frame.Data = frame.Data[:size]
		if size < headerSize {
			parser.Parse(&frame, new(packet.Packet))
			continue
		}
		expected.Payload = expected.Payload[:min(size-headerSize, 3)]
		expected.CutLength = 3 - len(expected.Payload)
		requirePacket(t, &parser, frame, expected)
	}
	if parser.Skipped != [packet.SkipReasonCount]uint64{packet.CutHeader: headerSize} {
		t.Errorf("skip counts are %v, expected %d of %q", parser.Skipped, headerSize, packet.CutHeader)
	}
}

func TestParseAcceptsZeroTotalLength(t *testing.T) {
	expected := expectedSegment
	expected.Payload = make([]byte, 9000)
	frame := capturetest.BuildFrame(t, buildSegment(expected.Payload)...)
	clear(frame.Data[16:18])
	requirePacket(t, new(packet.Parser), frame, expected)
}

func TestParseDescribesPacketQuotedByUnreachable(t *testing.T) {
	quoted := capturetest.BuildFrame(t, buildSegment(expectedSegment.Payload)...).Data[14:][:28]
	buildError := func(code uint8) packet.Frame {
		return capturetest.BuildFrame(t, append(buildHeaders(layers.IPProtocolICMPv4),
			&layers.ICMPv4{TypeCode: layers.CreateICMPv4TypeCode(layers.ICMPv4TypeDestinationUnreachable, code)},
			gopacket.Payload(quoted))...)
	}
	var parser packet.Parser
	requirePacket(t, &parser, buildError(layers.ICMPv4CodePort),
		packet.Packet{Flow: expectedSegment.Flow, Sequence: 11, Unreachable: true, Payload: []byte{}, CutLength: 3})
	if parser.Parse(new(buildError(layers.ICMPv4CodeFragmentationNeeded)), new(packet.Packet)) {
		t.Error("path MTU discovery was reported as an unreachable destination")
	}
}

func TestParseReassemblesFragments(t *testing.T) {
	expected := expectedSegment
	expected.Payload = bytes.Repeat([]byte("0123456789"), 10)
	transport := capturetest.BuildFrame(t, buildSegment(expected.Payload)...).Data[34:]
	var fragments []packet.Frame
	for offset := 0; offset < len(transport); offset += 40 {
		headers := buildHeaders(layers.IPProtocolTCP)
		ip := headers[1].(*layers.IPv4)
		ip.FragOffset = uint16(offset / 8)
		if offset+40 < len(transport) {
			ip.Flags = layers.IPv4MoreFragments
		}
		fragments = append(fragments, capturetest.BuildFrame(t, append(headers, gopacket.Payload(transport[offset:][:40]))...))
	}
	var parser packet.Parser
	addIncomplete := func(frames ...packet.Frame) {
		t.Helper()
		for _, frame := range frames {
			if parser.Parse(&frame, new(packet.Packet)) {
				t.Fatal("an incomplete datagram was parsed")
			}
		}
	}
	addIncomplete(fragments[2], fragments[0], fragments[0])
	requirePacket(t, &parser, fragments[1], expected)

	cut := fragments[1]
	cut.Data = cut.Data[:34+5]
	addIncomplete(fragments[0], cut)
	expected.Payload, expected.CutLength = expected.Payload[:25], 75
	requirePacket(t, &parser, fragments[2], expected)

	late := fragments[2]
	late.Time += int64(time.Minute)
	addIncomplete(fragments[0], fragments[1], late)

	// A datagram that has lost its first fragment does not absorb that of the next one with its id.
	parser = packet.Parser{}
	addIncomplete(fragments[1], fragments[2])
	for index := range fragments {
		fragments[index].Time += int64(time.Duration(index+1) * 5 * time.Second)
	}
	addIncomplete(fragments[0], fragments[1])
	if !parser.Parse(&fragments[2], new(packet.Packet)) {
		t.Error("fragments 5 s apart give no packet")
	}
}

func FuzzParse(f *testing.F) {
	for _, frame := range buildEncapsulations(f) {
		f.Add(frame.Data, frame.Data, uint16(frame.LinkType), uint16(0))
	}
	segment := capturetest.BuildFrame(f, buildSegment([]byte("12345678"))...).Data[14:]
	buildIPv4Fragment := func(offset uint16, flags layers.IPv4Flag, data []byte) []byte {
		ip := capturetest.NewIPv4(1, 2, layers.IPProtocolTCP)
		ip.FragOffset, ip.Flags = offset/8, flags
		return capturetest.BuildFrame(f, ip, gopacket.Payload(data)).Data
	}
	buildIPv6Fragment := func(offsetAndFlag byte, data []byte) []byte {
		ip := &layers.IPv6{Version: 6, NextHeader: layers.IPProtocolIPv6Fragment, SrcIP: net.IPv6loopback, DstIP: net.IPv6loopback}
		return capturetest.BuildFrame(f, ip, gopacket.Payload{0: 6, 3: offsetAndFlag, 7: 1}, gopacket.Payload(data)).Data
	}
	unreachable := capturetest.BuildFrame(f, capturetest.NewIPv4(2, 1, layers.IPProtocolICMPv4),
		gopacket.Payload{0: 3, 7: 0}, gopacket.Payload(segment)).Data
	for _, pair := range [][2][]byte{
		{buildIPv4Fragment(0, layers.IPv4MoreFragments, segment[20:44]), buildIPv4Fragment(24, 0, segment[44:])},
		{buildIPv6Fragment(1, segment[20:44]), buildIPv6Fragment(24, segment[44:])},
		{segment, unreachable},
	} {
		f.Add(pair[0], pair[1], uint16(packet.LinkRaw), uint16(0))
	}
	f.Fuzz(func(t *testing.T, first, second []byte, linkType, cutLength uint16) {
		var parser packet.Parser
		var result packet.Packet
		for _, data := range [][]byte{first, second} {
			frame := packet.Frame{Data: data, Length: uint32(len(data)) + uint32(cutLength), LinkType: packet.LinkType(linkType)}
			if parser.Parse(&frame, &result) &&
				(result.CutLength < 0 || len(result.Payload) > len(first)+len(second) || !result.Source.IsValid()) {
				t.Fatalf("inconsistent result %+v", result)
			}
		}
	})
}

func BenchmarkParse(b *testing.B) {
	frames := capturetest.GenerateTraffic(b, 1250, 5000)
	var parser packet.Parser
	var result packet.Packet
	for b.Loop() {
		for index := range frames {
			parser.Parse(&frames[index], &result)
		}
	}
	capturetest.ReportPacketRate(b, len(frames))
}
