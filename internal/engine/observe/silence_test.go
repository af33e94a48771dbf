package observe_test

import (
	"encoding/binary"
	"encoding/json"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/packet"
)

const rastaModel = `{
	"protocol": {"protocols": [{"name": "sci", "codec": "rasta", "transport": "udp", "ports": ["8888"], "check_code": "A",
		"safety_code_size": 0, "type_byte_order": "big", "messages": [{"id": 1, "name": "MovePoint", "kind": "event"}]}]},
	"deployment": {
		"hosts": [{"name": "interlocking", "addresses": ["198.51.100.1"]},
			{"name": "point", "addresses": ["198.51.100.2"], "captured": false}],
		"components": [{"id": 1, "name": "IXL", "class": "Interlocking", "host": "interlocking"},
			{"id": 2, "name": "W1", "class": "Point", "host": "point"}]},
	"parameters": {"max_activation": 1000000000}}`

func encodeHeartbeat(sequence uint32) []byte {
	const (
		redundancyHeaderSize = 8
		safetyHeaderSize     = 28
		heartbeatType        = 6220
	)
	pdu, order := make([]byte, redundancyHeaderSize+safetyHeaderSize), binary.LittleEndian
	order.PutUint16(pdu, uint16(len(pdu)))
	header := pdu[redundancyHeaderSize:]
	order.PutUint16(header, safetyHeaderSize)
	order.PutUint16(header[2:], heartbeatType)
	order.PutUint32(header[4:], 2) // the receiver
	order.PutUint32(header[8:], 1) // the sender
	order.PutUint32(header[12:], sequence)
	return pdu
}

func TestAbsentRaSTAPDUsAreNamedUnlessOneHeartbeatIsLost(t *testing.T) {
	for absentCount, isNamed := range map[uint32]bool{0: false, 1: false, 6: true} {
		checkAbsentPDUs(t, absentCount, 0, isNamed)
	}
}

func TestShortBurstOfRaSTAPDUsIsNoMissingChannel(t *testing.T) {
	checkAbsentPDUs(t, 1, 3, false)
	checkAbsentPDUs(t, 3, 3, true)
}

// checkAbsentPDUs removes absentCount heartbeats, and burstCount other PDUs at the time of the first.
func checkAbsentPDUs(t *testing.T, absentCount, burstCount uint32, isNamed bool) {
	const interval, firstAbsent = int64(300 * time.Millisecond), 10
	s := &editableWorkload{T: t, model: &model.Model{}, frames: map[string][]packet.Frame{}}
	testutil.NoError(t, json.Unmarshal([]byte(rastaModel), s.model))
	network := &layers.IPv4{
		Version:  4,
		Protocol: layers.IPProtocolUDP,
		SrcIP:    s.getAddress(0).AsSlice(),
		DstIP:    s.getAddress(1).AsSlice(),
	}
	for sequence := range uint32(30) {
		number := sequence
		if sequence > firstAbsent {
			number += burstCount
		}
		frame := capturetest.BuildFrame(t, capturetest.NewEthernet(1, 2, layers.EthernetTypeIPv4), network,
			&layers.UDP{SrcPort: 8888, DstPort: 8888}, gopacket.Payload(encodeHeartbeat(number)))
		frame.Time = capturetest.StartTime + int64(sequence)*interval
		if sequence < firstAbsent || sequence >= firstAbsent+absentCount {
			s.addFrames(0, frame)
		}
	}
	instant := capturetest.StartTime + firstAbsent*interval
	missing := s.observeHosts(timeline.Range{Start: instant, End: instant + 1})[0][0].TapMissing
	if hasCause(missing, "both channels") != isNamed {
		t.Errorf("with %d absent PDUs the tile lacks %+v", absentCount, missing)
	}
}
