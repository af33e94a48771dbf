package decode

import (
	"math"
	"slices"
	"sync"

	"kilntrace/internal/base/input"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
)

// maxWindowPayloadSize keeps the payload offsets of a Segment, with those of recovered ones, in 32 bits.
const maxWindowPayloadSize = math.MaxInt32

// windowParser holds the state of one ParseWindow call. Later calls reuse its buffers.
type windowParser struct {
	*Decoder
	host        deployment.HostIndex
	counters    Counters
	table       packet.Table
	flowRoutes  []route // parallel to table.Flows
	rowRoutes   []route // parallel to table.Rows
	connections []Connection
	builders    []connectionBuilder // parallel to connections
	indexByFlow map[wire.Flow]int32 // into connections
}

// connectionBuilder is what ParseWindow needs to fill a Connection.
type connectionBuilder struct {
	segmentCounts [2]int // by Direction
	payloadSize   int
	numberer      datagramCodec // nil for TCP
	// highestOffsets holds, by Direction, the largest distance of a datagram's Sequence from the first one's.
	highestOffsets [2]uint32
}

var windowParsers = sync.Pool{New: func() any { return &windowParser{indexByFlow: map[wire.Flow]int32{}} }}

// ParseWindow groups the packets that host captured by connection. The result does not alias window.
// After an error it is empty.
func (d *Decoder) ParseWindow(host deployment.HostIndex, window capture.Window) (*Packets, error) {
	w := windowParsers.Get().(*windowParser)
	defer w.returnToPool()
	if err := window.ParseInto(&w.table); err != nil {
		return &Packets{}, err
	}
	if size := len(w.table.Payloads); size > maxWindowPayloadSize {
		return &Packets{}, input.Errorf("one tile of a capture holds %d payload bytes, which exceeds the limit of %d", size, maxWindowPayloadSize)
	}
	w.Decoder, w.host = d, host
	w.counters = Counters{PacketCount: w.table.FrameCount, UnrelatedPacketCount: w.table.FrameCount - len(w.table.Rows)}
	w.routeRows()
	packets := NewPackets(w.allocateConnections())
	for i, target := range w.rowRoutes {
		switch target.connection {
		case unrelatedFlow:
			w.counters.UnrelatedPacketCount++
		case unknownPeerFlow:
			w.counters.UnknownPeerCount++
		default:
			w.addRow(&packets.Connections[target.connection], target, &w.table.Rows[i])
		}
	}
	packets.Counters, packets.Missing = w.counters, slices.Clone(window.Missing)
	packets.Causes = d.diagnoseTable(host, &w.table, w.counters.UndecodedByteCount > 0)
	for _, drop := range window.Drops {
		packets.Drops = append(packets.Drops, drop.Range)
	}
	return packets, nil
}

func (w *windowParser) returnToPool() {
	w.table.Reset()
	clear(w.indexByFlow)
	w.Decoder, w.connections, w.builders = nil, w.connections[:0], w.builders[:0]
	windowParsers.Put(w)
}

// routeRows finds the route of each row, and measures the connections.
func (w *windowParser) routeRows() {
	w.flowRoutes = append(w.flowRoutes[:0], make([]route, len(w.table.Flows))...)
	w.rowRoutes = append(w.rowRoutes[:0], make([]route, len(w.table.Rows))...)
	for i := range w.table.Rows {
		row := &w.table.Rows[i]
		target := &w.flowRoutes[row.Flow]
		if !target.coversFlow {
			*target = w.findRoute(w.table.Flows[row.Flow], w.table.GetPayload(row))
		}
		w.rowRoutes[i] = *target
		if target.connection >= 0 {
			builder := &w.builders[target.connection]
			builder.segmentCounts[target.direction]++
			builder.payloadSize += int(row.PayloadLength)
		}
	}
}

// allocateConnections returns the connections, empty, with the capacity for their rows in two allocations.
func (w *windowParser) allocateConnections() []Connection {
	segmentCount, payloadSize := 0, 0
	for _, builder := range w.builders {
		segmentCount += builder.segmentCounts[Inbound] + builder.segmentCounts[Outbound]
		payloadSize += builder.payloadSize
	}
	connections, segments, payloads := slices.Clone(w.connections), make([]Segment, segmentCount), make([]byte, payloadSize)
	for i, builder := range w.builders {
		for direction, count := range builder.segmentCounts {
			connections[i].Segments[direction], segments = segments[:0:count], segments[count:]
		}
		connections[i].payloads, payloads = payloads[:0:builder.payloadSize], payloads[builder.payloadSize:]
	}
	return connections
}

func (w *windowParser) addRow(connection *Connection, target route, row *packet.Row) {
	if row.Unreachable {
		connection.Rejections = append(connection.Rejections, Rejection{row.Time, row.Sequence, target.direction})
		return
	}
	if row.CutLength > 0 {
		w.counters.CutPacketCount++
	}
	if connection.Flow.Transport != wire.TCP {
		w.addDatagrams(connection, target, row)
		return
	}
	segment := connection.addSegment(target.direction, row.Time, w.table.GetPayload(row))
	segment.Sequence, segment.Length = row.Sequence, row.PayloadLength+row.CutLength
	segment.Acknowledgement, segment.Flags = row.Acknowledgement, row.Flags
	segment.sizeAndNetwork |= uint32(row.Network)
	if row.Flags&packet.SYN != 0 {
		segment.Sequence++
	}
}

// addDatagrams adds the datagrams of row.
func (w *windowParser) addDatagrams(connection *Connection, target route, row *packet.Row) {
	builder := &w.builders[target.connection]
	for payload := w.table.GetPayload(row); len(payload) > 0; {
		size := builder.numberer.measureDatagram(payload)
		w.addDatagram(connection, target, row, payload[:size])
		payload = payload[size:]
	}
}

// addDatagram adds payload unless it is a duplicate, or not of the connection's protocol.
func (w *windowParser) addDatagram(connection *Connection, target route, row *packet.Row, payload []byte) {
	builder := &w.builders[target.connection]
	first, count := builder.numberer.numberDatagram(payload)
	if count == 0 {
		w.counters.UndecodedByteCount += len(payload)
		return
	}
	sequence := first * connection.SequenceUnit
	if earlier := connection.Segments[target.direction]; len(earlier) > 0 {
		if offset := sequence - earlier[0].Sequence; offset > builder.highestOffsets[target.direction] {
			builder.highestOffsets[target.direction] = offset
		} else if connection.hasRecentDatagram(target.direction, sequence, payload) {
			w.counters.DuplicateCount++
			return
		}
	}
	segment := connection.addSegment(target.direction, row.Time, payload)
	segment.Sequence, segment.Length = sequence, count*connection.SequenceUnit
}
