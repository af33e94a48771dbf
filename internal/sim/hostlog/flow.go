package hostlog

import (
	"math"
	"sort"

	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/simulate"
)

// flowLog holds the messages of one directed flow, and the packets of it that the tap passed on.
type flowLog struct {
	packet.Flow
	firstSequence uint32 // the absolute TCP sequence number of position 0, if the tap saw the SYN
	messages      []Index
	packets       []tappedPacket
	maxPacketSize uint32
	offeredEnd    uint32 // follows the last position that was offered to the tap
}

type tappedPacket struct {
	rawTime        int64
	position, size uint32
}

// Sighting says what a tap holds of a message. It is zero if the tap holds none of its bytes.
type Sighting struct {
	First, Last int64 // raw times of the packets
	Whole       bool
}

func (s Sighting) convertSighting() simulate.Sighting {
	if s == (Sighting{}) {
		return simulate.Sighting{}
	}
	return simulate.NewSighting(s.First, s.Last, s.Whole)
}

// AddPacket logs a packet that was offered to the tap. For a datagram, offered.Sequence must be the
// sequence field of its one message.
func (l *Log) AddPacket(offered *packet.Packet, rawTime int64, dropped bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	flowIndex := l.internFlow(offered.Flow)
	flow, size := l.flows[flowIndex-1], uint32(len(offered.Payload))
	if offered.Protocol == packet.UDP {
		size = 1
	} else if offered.Flags&packet.SYN != 0 {
		flow.firstSequence = offered.Sequence + 1
	}
	if size > 0 {
		flow.offeredEnd = max(flow.offeredEnd, offered.Sequence-flow.firstSequence+size)
	}
	l.counters.TapPackets++
	if dropped {
		l.counters.TapDrops++
	} else if size > 0 {
		added := tappedPacket{rawTime, offered.Sequence - flow.firstSequence, size}
		flow.packets = insertSorted(flow.packets, added, func(p tappedPacket) uint32 { return p.position })
		flow.maxPacketSize = max(flow.maxPacketSize, size)
	}
}

// CountKernelDrops counts packets that the tap itself failed to read. They are tap loss like any other.
func (l *Log) CountKernelDrops(count int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.counters.TapPackets += count
	l.counters.TapDrops += count
}

// FindSighting returns what the tap holds of the message at key.
func (l *Log) FindSighting(key SizedKey) simulate.Sighting {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	flowIndex := l.internFlow(key.Flow)
	return l.flows[flowIndex-1].findSighting(&entry{position: key.Position, size: uint16(key.Size)}).convertSighting()
}

// FindTransmission returns the sequence number of the host's own message at key, and whether any of its bytes was offered to the tap.
func (l *Log) FindTransmission(key Key) (sequence uint32, hasLeft bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	flowIndex := l.internFlow(key.Flow)
	flow := l.flows[flowIndex-1]
	return flow.firstSequence + key.Position, key.Position < flow.offeredEnd
}

func (f *flowLog) findSighting(message *entry) Sighting {
	start, end := message.position, message.position+uint32(message.size)
	first := sort.Search(len(f.packets), func(i int) bool { return f.packets[i].position+f.maxPacketSize > start })
	sighting, coveredEnd := Sighting{First: math.MaxInt64}, start
	for _, tapped := range f.packets[first:] {
		if tapped.position >= end {
			break
		}
		if tapped.position+tapped.size > start {
			sighting.First = min(sighting.First, tapped.rawTime)
			sighting.Last = max(sighting.Last, tapped.rawTime)
		}
		if tapped.position <= coveredEnd {
			coveredEnd = max(coveredEnd, tapped.position+tapped.size)
		}
	}
	if sighting.Last == 0 {
		return Sighting{}
	}
	sighting.Whole = coveredEnd >= end
	return sighting
}

// findEntry returns the entry of the message at key. If it has none but the tap knows its flow, it returns 0
// and a record of the tap. If absolute is set, key.Position is a sequence number as on the wire.
func (l *Log) findEntry(key SizedKey, absolute bool) (Index, *Record) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	flowIndex := l.flowIndexes[key.Flow]
	if flowIndex == 0 {
		return 0, nil
	}
	flow := l.flows[flowIndex-1]
	if absolute {
		key.Position -= flow.firstSequence
	}
	i := sort.Search(len(flow.messages), func(i int) bool { return l.getEntry(flow.messages[i]).position >= key.Position })
	if i == len(flow.messages) || l.getEntry(flow.messages[i]).position != key.Position {
		sighting := flow.findSighting(&entry{position: key.Position, size: uint16(key.Size)})
		return 0, &Record{Key: &key.Key, Size: key.Size, Sequence: flow.firstSequence + key.Position, Sighting: sighting}
	}
	return flow.messages[i], nil
}
