package observe_test

import (
	"encoding/binary"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/packet"
)

func TestEachEndOfARetransmittedPDUFindsTheOther(t *testing.T) {
	const interval, lastSequence, typeOffset, retransmittedDataType = int64(300 * time.Millisecond), 15, 10, 6241
	s := &editableWorkload{T: t, model: &model.Model{}, frames: map[string][]packet.Frame{}}
	description := strings.NewReplacer(`, "captured": false`, "", "1000000000", "40000000000").Replace(rastaModel)
	testutil.NoError(t, json.Unmarshal([]byte(description), s.model))
	network := &layers.IPv4{Version: 4, Protocol: layers.IPProtocolUDP, SrcIP: s.getAddress(0).AsSlice(), DstIP: s.getAddress(1).AsSlice()}
	for sequence := range uint32(lastSequence + 1) {
		pdu := encodeHeartbeat(sequence)
		if sequence == lastSequence {
			binary.LittleEndian.PutUint16(pdu[typeOffset:], retransmittedDataType)
		}
		frame := capturetest.BuildFrame(t, capturetest.NewEthernet(1, 2, layers.EthernetTypeIPv4), network,
			&layers.UDP{SrcPort: 8888, DstPort: 8888}, gopacket.Payload(pdu))
		frame.Time = capturetest.StartTime + int64(sequence)*interval
		s.addFrames(0, frame)
	}
	observer := observe.NewObserver(s.model)
	store := observe.NewMemoryStore(t.Context(), observer, s)
	exchange := requireValue(observer.ReadExchange(store, observe.ExchangeRequest{Peer: 1, Tile: timeline.TileAt(capturetest.StartTime)}))(t)
	id := wire.ID{Flow: exchange.Connections[0].Flow, Sequence: lastSequence}
	times := [2]int64{capturetest.StartTime, capturetest.StartTime + lastSequence*interval} // at the sender and the receiver
	for host := range deployment.HostIndex(2) {
		var visited []int64
		_, _, err := observer.VisitTransmissions(store, host, id, host == 0, times[1-host], func(time int64) bool {
			visited = append(visited, time)
			return false
		})
		if err != nil || !slices.Contains(visited, times[host]) {
			t.Errorf("host %d: visited %v (%v), expected %d among them", host, visited, err, times[host])
		}
	}
}
