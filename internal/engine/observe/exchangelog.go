package observe

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/model/wire"
)

// packetKey identifies a packet with a payload at both taps. It has no addresses, since they may be translated.
type packetKey struct {
	sourcePort, destinationPort uint16
	sequence                    uint32
	transport                   wire.Transport
}

func getPacketKey(flow wire.Flow, segment *decode.Segment) packetKey {
	return packetKey{flow.Source.Port(), flow.Destination.Port(), segment.Sequence, flow.Transport}
}

type receivedPacket struct {
	packetKey
	time int64
}

// exchangeLog is what one tap holds of the payloads between two hosts.
type exchangeLog struct {
	sendTimes map[packetKey][]int64
	received  []receivedPacket
	missing   []timeline.Missing
	// hasDelivery is set if a packet was received, or if a datagram was sent, whose delivery leaves no sign.
	hasDelivery bool
}

// newExchangeLogs returns empty logs for the two taps of a pair of hosts.
func newExchangeLogs() [2]*exchangeLog {
	return [2]*exchangeLog{{sendTimes: map[packetKey][]int64{}}, {sendTimes: map[packetKey][]int64{}}}
}

func (l *exchangeLog) isEmpty() bool { return len(l.sendTimes)+len(l.received) == 0 }

func (l *exchangeLog) addPackets(packets *decode.Packets) {
	l.missing = append(l.missing, packets.Missing...)
	for _, connection := range packets.Connections {
		l.hasDelivery = l.hasDelivery || len(connection.Segments[decode.Inbound]) > 0 || connection.Flow.Transport != wire.TCP
		for _, segment := range connection.Segments[decode.Outbound] {
			if key := getPacketKey(connection.Flow, &segment); segment.Length > 0 && len(l.sendTimes[key]) < maxCopyCandidates {
				l.sendTimes[key] = append(l.sendTimes[key], segment.Time)
			}
		}
		for _, segment := range connection.Segments[decode.Inbound] {
			if segment.Length > 0 {
				l.received = append(l.received, receivedPacket{getPacketKey(connection.Flow.Reverse(), &segment), segment.Time})
			}
		}
	}
}
