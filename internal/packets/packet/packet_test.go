package packet_test

import (
	"bytes"
	"net"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/packet"
)

type stack = []gopacket.SerializableLayer

var expectedSegment = packet.Packet{
	Flow:     packet.Flow{Source: netip.MustParseAddrPort("198.51.100.1:40000"), Destination: netip.MustParseAddrPort("198.51.100.2:7000"), Protocol: packet.TCP},
	Sequence: 11, Acknowledgement: 22, Flags: packet.ACK | packet.FIN, Payload: []byte("abc"),
}

func buildHeaders(protocol layers.IPProtocol) stack {
	return stack{capturetest.NewEthernet(1, 2, layers.EthernetTypeIPv4), capturetest.NewIPv4(1, 2, protocol)}
}

func buildSegment(payload []byte) stack {
	return append(buildHeaders(layers.IPProtocolTCP), &layers.TCP{SrcPort: 40000, DstPort: 7000, Seq: 11, Ack: 22, ACK: true, FIN: true}, gopacket.Payload(payload))
}

// buildEncapsulations returns expectedSegment in each supported encapsulation.
func buildEncapsulations(t testing.TB) map[string]packet.Frame {
	inner := buildSegment(expectedSegment.Payload)
	wrap := func(protocol layers.IPProtocol, headers ...gopacket.SerializableLayer) stack {
		return append(buildHeaders(protocol), headers...)
	}
	frames := map[string]packet.Frame{}
	for name, layerStack := range map[string]stack{
		"padded Ethernet": inner,
		"QinQ": slices.Concat(stack{
			capturetest.NewEthernet(1, 2, layers.EthernetTypeQinQ), &layers.Dot1Q{Type: layers.EthernetTypeDot1Q}, &layers.Dot1Q{Type: layers.EthernetTypeIPv4},
		}, inner[1:]),
		"IPv4 after an IPv6 extension header": slices.Concat(stack{
			capturetest.NewEthernet(1, 2, layers.EthernetTypeIPv6),
			&layers.IPv6{Version: 6, NextHeader: layers.IPProtocolIPv6Destination, SrcIP: net.ParseIP("2001:db8::1"), DstIP: net.ParseIP("2001:db8::2")},
			gopacket.Payload{0: 4, 1: 1, 15: 0},
		}, inner[1:]),
		"GRE with key":              slices.Concat(wrap(layers.IPProtocolGRE, &layers.GRE{KeyPresent: true, Protocol: layers.EthernetTypeIPv4}), inner[1:]),
		"ERSPAN I":                  slices.Concat(wrap(layers.IPProtocolGRE, &layers.GRE{Protocol: 0x88be}), inner),
		"ERSPAN III with subheader": slices.Concat(wrap(layers.IPProtocolGRE, &layers.GRE{SeqPresent: true, Protocol: 0x22eb}, gopacket.Payload{11: 1, 19: 0}), inner),
		"VXLAN":                     slices.Concat(wrap(layers.IPProtocolUDP, &layers.UDP{DstPort: 4789}, &layers.VXLAN{ValidIDFlag: true, VNI: 5}), inner),
		"VXLAN-GPE":                 slices.Concat(wrap(layers.IPProtocolUDP, &layers.UDP{DstPort: 4790}, gopacket.Payload{0: 0x0c, 3: 1, 7: 0}), inner[1:]),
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
			requirePacket(t, &parser, frame, expectedSegment)
			var result packet.Packet
			if count := testing.AllocsPerRun(10, func() { parser.Parse(&frame, &result) }); count != 0 {
				t.Errorf("Parse allocates %v times", count)
			}
		})
	}
}

func TestParseReportsCutBytes(t *testing.T) {
	const headerSize = 54
	whole := capturetest.BuildFrame(t, buildSegment(expectedSegment.Payload)...)
	var parser packet.Parser
	for size := range len(whole.Data) {
		frame, expected := whole, expectedSegment
		if frame.Data = frame.Data[:size]; size < headerSize {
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
			&layers.ICMPv4{TypeCode: layers.CreateICMPv4TypeCode(layers.ICMPv4TypeDestinationUnreachable, code)}, gopacket.Payload(quoted))...)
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
		if ip.FragOffset = uint16(offset / 8); offset+40 < len(transport) {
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
}

func FuzzParse(f *testing.F) {
	for _, frame := range buildEncapsulations(f) {
		f.Add(frame.Data, frame.Data, uint16(frame.LinkType), uint16(0))
	}
	f.Fuzz(func(t *testing.T, first, second []byte, linkType, cutLength uint16) {
		var parser packet.Parser
		var result packet.Packet
		for _, data := range [][]byte{first, second} {
			frame := packet.Frame{Data: data, Length: uint32(len(data)) + uint32(cutLength), LinkType: packet.LinkType(linkType)}
			if parser.Parse(&frame, &result) && (result.CutLength < 0 || len(result.Payload) > len(first)+len(second) || !result.Source.IsValid()) {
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
