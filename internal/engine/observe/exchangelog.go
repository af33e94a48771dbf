package observe

import (
	"cmp"
	"slices"
	"sort"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// flowKey identifies a flow at both taps. It has no addresses, since they may be translated.
type flowKey struct {
	sourcePort, destinationPort uint16
	transport                   wire.Transport
}

func getFlowKey(flow wire.Flow) flowKey {
	return flowKey{flow.Source.Port(), flow.Destination.Port(), flow.Transport}
}

// flowSegments is the segments of one flow in one tile. They belong to an exchange, and must not be modified.
type flowSegments struct {
	flow     flowKey
	segments []flow.Segment
}

// sentPacket is a segment for which isIdentifiable holds.
type sentPacket struct {
	key  uint64 // see getPacketKey
	time int64
}

// sentFlow is what a tap holds of one outbound flow.
type sentFlow struct {
	tiles   [][]flow.Segment
	packets []sentPacket // those of tiles, sorted by key; nil until a search needs them
}

// exchangeLog is what one tap holds of the packets between two hosts.
type exchangeLog struct {
	sent       map[flowKey]*sentFlow
	received   []flowSegments
	missing    []timeline.Missing
	hasPayload bool
	hasReceipt bool
	// hasDelivery is set if a packet was received, or if a datagram was sent, whose delivery leaves no sign.
	hasDelivery bool
}

// newExchangeLogs returns empty logs for the two taps of a pair of hosts.
func newExchangeLogs() [2]*exchangeLog {
	return [2]*exchangeLog{{sent: map[flowKey]*sentFlow{}}, {sent: map[flowKey]*sentFlow{}}}
}

func hasPayload(segments []flow.Segment) bool {
	return slices.ContainsFunc(segments, func(segment flow.Segment) bool { return segment.Length > 0 })
}

// isIdentifiable reports whether segment has content, and a sequence number that another connection is unlikely to have.
func isIdentifiable(segment flow.Segment) bool {
	return segment.HasContent() && (segment.Flags&packet.RST == 0 || segment.Sequence != 0)
}

// getPacketKey returns what the transmissions of segment share at both taps.
func getPacketKey(segment *flow.Segment) uint64 {
	if segment.Length > 0 {
		return uint64(segment.Sequence) << 8
	}
	return uint64(segment.Sequence)<<8 | uint64(segment.Flags&(packet.SYN|packet.FIN|packet.RST))
}

func (l *exchangeLog) addPackets(packets *flow.Packets) {
	l.missing = append(l.missing, packets.Missing...)
	for i := range packets.Connections {
		connection := &packets.Connections[i]
		inbound, outbound := connection.Segments[flow.Inbound], connection.Segments[flow.Outbound]
		l.hasReceipt = l.hasReceipt || len(inbound) > 0
		l.hasDelivery = l.hasDelivery || len(inbound) > 0 || connection.Flow.Transport != wire.TCP
		l.hasPayload = l.hasPayload || connection.HasPayload()
		if slices.ContainsFunc(inbound, isIdentifiable) {
			l.received = append(l.received, flowSegments{getFlowKey(connection.Flow.Reverse()), inbound})
		}
		if slices.ContainsFunc(outbound, isIdentifiable) {
			l.addSent(getFlowKey(connection.Flow), outbound)
		}
	}
}

func (l *exchangeLog) addSent(key flowKey, segments []flow.Segment) {
	flow := l.sent[key]
	if flow == nil {
		flow = &sentFlow{}
		l.sent[key] = flow
	}
	flow.tiles, flow.packets = append(flow.tiles, segments), nil
}

// findCopies reports whether f holds a packet with the key of received, and whether one of those lies within
// maxAgreedDistance of it. f may be nil.
func (f *sentFlow) findCopies(received *flow.Segment) (hasCopy, isAgreed bool) {
	if f == nil {
		return false, false
	}
	if f.packets == nil {
		f.sortPackets()
	}
	key := getPacketKey(received)
	first := sort.Search(len(f.packets), func(i int) bool { return f.packets[i].key >= key })
	for _, sent := range f.packets[first:min(first+maxCopyCandidates, len(f.packets))] {
		if sent.key != key {
			break
		}
		if measureDistance(sent.time, received.Time) <= maxAgreedDistance {
			return true, true
		}
		hasCopy = true
	}
	return hasCopy, false
}

// sortPackets sets f.packets. They are nearly always in sequence order already.
func (f *sentFlow) sortPackets() {
	segmentCount := 0
	for _, segments := range f.tiles {
		segmentCount += len(segments)
	}
	f.packets = make([]sentPacket, 0, segmentCount)
	for _, segments := range f.tiles {
		for i := range segments {
			if isIdentifiable(segments[i]) {
				f.packets = append(f.packets, sentPacket{getPacketKey(&segments[i]), segments[i].Time})
			}
		}
	}
	compareSequences := func(a, b sentPacket) int { return cmp.Compare(a.key, b.key) }
	if !slices.IsSortedFunc(f.packets, compareSequences) {
		slices.SortStableFunc(f.packets, compareSequences)
	}
}

const maxCopyCandidates = 64
