package export

import (
	"encoding/binary"
	"net/netip"
	"testing"
	"time"

	"kilntrace/internal/base/interval"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/journeytest"
)

func TestDatagramsWithOneTimestampGetTheirOwnComments(t *testing.T) {
	site := journeytest.NewSite(t, journeytest.BinaryUDP, 2*time.Millisecond, 100*time.Second)
	connection := site.Connect(45*time.Second, journeytest.Gateway)
	for range 3 {
		connection.Send(50*time.Second, journeytest.Client, journeytest.Message{Type: "PlanJourney"}, journeytest.BothTaps)
	}
	host := journeytest.Gateway.String()
	annotations := listAnnotations(site.Explain(50*time.Second, 51*time.Second, trace.Query{}))[host]
	if len(annotations) != 3 {
		t.Fatalf("%d annotations, expected 3", len(annotations))
	}
	const sequenceOffset = 15
	for _, current := range annotations {
		packets, err := selectPackets(t.Context(), site, site.Model.Protocol, host, []annotation{current})
		testutil.NoError(t, err)
		for _, exported := range packets {
			if sequence := uint64(exported.header.Payload[sequenceOffset]); (len(exported.comments) > 0) != (sequence == current.wire.Sequence) {
				t.Errorf("datagram %d has the comments %q for message %d", sequence, exported.comments, current.wire.Sequence)
			}
		}
	}
}

func TestSequenceNumberSelectsAmongPacketsWithOneTimestamp(t *testing.T) {
	const rastaSequenceOffset, pduSize = 20, 36
	source, destination := netip.MustParseAddrPort("198.51.100.1:40000"), netip.MustParseAddrPort("198.51.100.2:8888")
	protocols := &protocol.Description{Protocols: []protocol.Protocol{
		{Codec: protocol.RaSTA, Transport: wire.UDP, PortRanges: interval.Ranges{{First: 8888, Last: 8888}}},
	}}
	for name, test := range map[string]struct {
		transport  packet.Protocol
		wireSource string
	}{
		"RaSTA":                     {packet.UDP, source.String()},
		"RaSTA on a second channel": {packet.UDP, "203.0.113.1:40000"},
		"translated TCP":            {packet.TCP, "203.0.113.1:40000"},
	} {
		packets := make([]exportedPacket, 3)
		for index := range packets {
			sequence, payload := uint32(1000+index*pduSize), make([]byte, pduSize)
			binary.LittleEndian.PutUint32(payload[rastaSequenceOffset:], sequence)
			header := &packets[index].header
			header.Protocol, header.Source, header.Destination = test.transport, source, destination
			header.Sequence, header.Payload = sequence, payload
		}
		for index := range packets {
			target := annotation{wire: &trace.Wire{
				Source: test.wireSource, Destination: destination.String(), Sequence: uint64(packets[index].header.Sequence),
			}}
			if findEvidencePacket(packets, target, protocols) != &packets[index] {
				t.Errorf("%s: packet %d does not get the comment of sequence number %d", name, index, target.wire.Sequence)
			}
		}
	}
}
