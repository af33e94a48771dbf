package observe_test

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/packet"
)

// The offsets of the fields of a RaSTA datagram.
const (
	safetyLengthOffset = 8
	pduTypeOffset      = 10
	pduReceiverOffset  = 12
	pduSenderOffset    = 16
	pduConfirmedOffset = 24
)

// newRaSTASite returns the site of rastaModel with a tap on both hosts.
func newRaSTASite(t *testing.T) *editableWorkload {
	s := &editableWorkload{T: t, model: &model.Model{}, frames: map[string][]packet.Frame{}}
	testutil.NoError(t, json.Unmarshal([]byte(strings.Replace(rastaModel, `, "captured": false`, "", 1)), s.model))
	return s
}

// addPDU gives the tap of host a datagram of sender, at elapsed after the start.
func (s *editableWorkload) addPDU(host, sender deployment.HostIndex, elapsed time.Duration, pdu []byte) {
	binary.LittleEndian.PutUint32(pdu[pduReceiverOffset:], uint32(2-sender))
	binary.LittleEndian.PutUint32(pdu[pduSenderOffset:], uint32(1+sender))
	network := &layers.IPv4{
		Version: 4, Protocol: layers.IPProtocolUDP, SrcIP: s.getAddress(sender).AsSlice(), DstIP: s.getAddress(1 - sender).AsSlice(),
	}
	frame := capturetest.BuildFrame(s.T, capturetest.NewEthernet(1, 2, layers.EthernetTypeIPv4), network,
		&layers.UDP{SrcPort: 8888, DstPort: 8888}, gopacket.Payload(pdu))
	frame.Time = capturetest.StartTime + int64(elapsed)
	s.addFrames(host, frame)
}

// appendTelegram turns heartbeat into a data PDU with an event from the point.
func appendTelegram(heartbeat []byte) []byte {
	const dataType, telegramSize = 6240, 43
	pdu, order := append(heartbeat, telegramSize, 0, 0x40, 0, 1), binary.LittleEndian
	pdu = append(pdu, strings.ReplaceAll(fmt.Sprintf("%-20s%-20s", "W1", "IXL"), " ", "_")...)
	order.PutUint16(pdu, uint16(len(pdu)))
	order.PutUint16(pdu[safetyLengthOffset:], uint16(len(pdu)-safetyLengthOffset))
	order.PutUint16(pdu[pduTypeOffset:], dataType)
	return pdu
}

func TestPDUThatATapMissesIsRecoveredDespiteASlowChannel(t *testing.T) {
	const interval, transit, missedSequence = 110 * time.Millisecond, 100 * time.Microsecond, 100
	for _, channelDelay := range []time.Duration{200 * time.Millisecond, 620 * time.Millisecond, 1500 * time.Millisecond} {
		for _, skew := range []time.Duration{0, 580 * time.Millisecond, -900 * time.Millisecond} {
			s := newRaSTASite(t)
			offsets := [2]time.Duration{0, skew}
			for sequence := range uint32(200) {
				for sender := range deployment.HostIndex(2) {
					pdu, sendTime := encodeHeartbeat(sequence), time.Duration(sequence)*interval+time.Duration(sender)*interval/2
					binary.LittleEndian.PutUint32(pdu[pduConfirmedOffset:], sequence+uint32(sender)-1)
					isMissed := sender == 1 && sequence == missedSequence
					if isMissed {
						pdu = appendTelegram(pdu)
					}
					s.addPDU(sender, sender, sendTime+offsets[sender], pdu)
					for _, delay := range []time.Duration{transit, transit + channelDelay} {
						if !isMissed {
							s.addPDU(1-sender, sender, sendTime+offsets[1-sender]+delay, pdu)
						}
					}
				}
			}
			expectedTime := capturetest.StartTime + int64(missedSequence*interval+interval/2+transit)
			var events []wire.Event
			for _, observation := range s.observeHosts(timeline.Range{Start: expectedTime, End: expectedTime}.Widen(int64(2 * time.Second)))[0] {
				events = append(events, observation.Events...)
			}
			if len(events) != 1 || events[0].Origin != wire.Recovered || time.Duration(events[0].Time-expectedTime).Abs() > time.Millisecond {
				t.Errorf("channel delay %v, skew %v: events are %+v, expected one that is recovered at %d", channelDelay, skew, events, expectedTime)
			}
		}
	}
}

func TestNewRaSTAConnectionWithANearbySequenceNumberIsNoSilence(t *testing.T) {
	const interval, connectionRequestType = 300 * time.Millisecond, 6200
	s := newRaSTASite(t)
	for index := range uint32(30) {
		pdu, elapsed := encodeHeartbeat(index+index/15*20), time.Duration(index+index/15*3)*interval
		if index == 15 {
			binary.LittleEndian.PutUint16(pdu[pduTypeOffset:], connectionRequestType)
		}
		s.addPDU(0, 0, elapsed, pdu)
		s.addPDU(1, 0, elapsed+100*time.Microsecond, pdu)
	}
	instant := capturetest.StartTime + int64(16*interval)
	if missing := s.observeHosts(timeline.Range{Start: instant, End: instant + 1})[0][0].TapMissing; len(missing) > 0 {
		t.Errorf("the tile between the connections lacks %+v", missing)
	}
}
