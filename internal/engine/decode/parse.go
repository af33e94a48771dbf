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

// windowParser holds the state of one ParseWindow or VisitWindow call. Later calls reuse its buffers.
type windowParser struct {
	*Decoder
	host          deployment.HostIndex
	counters      Counters
	hasTCPOptions bool
	table         packet.Table
	flowRoutes    []route // parallel to table.Flows
	rowRoutes     []route // parallel to table.Rows
	connections   []Connection
	builders      []connectionBuilder // parallel to connections
	index         flowIndex           // of connections
	segments      []Segment           // the storage of VisitWindow
}

// connectionBuilder is what ParseWindow needs to fill a Connection.
type connectionBuilder struct {
	segmentCounts [2]int        // by Direction
	numberer      datagramCodec // nil for TCP
	// highestOffsets holds, by Direction, the largest distance of a datagram's Sequence from the first one's.
	highestOffsets [2]uint32
	mirrors        [][2]packet.Network // the pairs of networks that carried one datagram
}

var windowParsers = sync.Pool{New: func() any { return &windowParser{} }}

// ParseWindow groups the packets that host captured by connection. The result does not alias window.
// After an error it is empty.
func (d *Decoder) ParseWindow(host deployment.HostIndex, window capture.Window) (*Packets, error) {
	w := windowParsers.Get().(*windowParser)
	defer w.returnToPool()
	reused := w.segments
	defer func() { w.segments = reused }()
	w.segments = nil // the result keeps an allocation of the exact size
	if err := w.parseWindow(d, host, window); err != nil {
		return &Packets{}, err
	}
	packets := w.getPackets(window)
	packets.Connections, packets.index = slices.Clone(w.connections), slices.Clone(w.index)
	w.copyPayloads(packets.Connections)
	packets.Causes = d.diagnoseTable(host, &w.table, w.counters.UndecodedByteCount > 0)
	return packets, nil
}

// VisitWindow calls visit with the result of ParseWindow, without Causes, unless there is an error. It allocates
// nothing for a packet, so the packets are valid only during the call. Events that are decoded from them stay valid.
func (d *Decoder) VisitWindow(host deployment.HostIndex, window capture.Window, visit func(*Packets)) error {
	w := windowParsers.Get().(*windowParser)
	defer w.returnToPool()
	if err := w.parseWindow(d, host, window); err != nil {
		return err
	}
	visit(w.getPackets(window))
	return nil
}

// parseWindow fills w.connections, whose payloads are those of w.table.
func (w *windowParser) parseWindow(d *Decoder, host deployment.HostIndex, window capture.Window) error {
	if err := window.ParseInto(&w.table); err != nil {
		return err
	}
	if size := len(w.table.Payloads); size > maxWindowPayloadSize {
		return input.Errorf("one tile of a capture holds %d payload bytes, which exceeds the limit of %d", size, maxWindowPayloadSize)
	}
	w.Decoder, w.host, w.hasTCPOptions = d, host, false
	w.counters = Counters{PacketCount: w.table.FrameCount, UnrelatedPacketCount: w.table.FrameCount - len(w.table.Rows)}
	w.index = w.index.reindex(nil, len(w.table.Flows)/2)
	w.routeRows()
	w.allocateSegments()
	for i, target := range w.rowRoutes {
		switch target.connection {
		case unrelatedFlow:
			w.counters.UnrelatedPacketCount++
		case unknownPeerFlow:
			w.counters.UnknownPeerCount++
		default:
			w.addRow(&w.connections[target.connection], target, &w.table.Rows[i])
		}
	}
	for i := range w.connections {
		if connection := &w.connections[i]; connection.Flow.Transport == wire.TCP {
			connection.summary = connection.getSummary()
		} else {
			connection.mergeNetworks(w.builders[i].mirrors)
		}
	}
	return nil
}

// getPackets returns packets that alias the buffers of w.
func (w *windowParser) getPackets(window capture.Window) *Packets {
	packets := &Packets{Connections: w.connections, index: w.index, Counters: w.counters, HasTCPOptions: w.hasTCPOptions, Missing: slices.Clone(window.Missing)}
	for _, drop := range window.Drops {
		packets.Drops = append(packets.Drops, drop.Range)
	}
	return packets
}

// copyPayloads detaches connections from w.table. One copy of all payloads is the fastest, unless many bytes
// belong to no connection.
func (w *windowParser) copyPayloads(connections []Connection) {
	usedSize := 0
	for i := range connections {
		usedSize += connections[i].payloadSize
	}
	if usedSize < len(w.table.Payloads)*3/4 {
		for i := range connections {
			connections[i].compactPayloads()
		}
		return
	}
	payloads := slices.Clip(slices.Clone(w.table.Payloads))
	for i := range connections {
		connections[i].payloads = payloads
	}
}

func (w *windowParser) returnToPool() {
	w.table.Reset()
	clear(w.connections)
	w.Decoder = nil
	w.connections, w.builders = w.connections[:0], w.builders[:0]
	windowParsers.Put(w)
}

// routeRows finds the route of each row, and counts the segments of the connections.
func (w *windowParser) routeRows() {
	w.flowRoutes = append(w.flowRoutes[:0], make([]route, len(w.table.Flows))...)
	w.rowRoutes = slices.Grow(w.rowRoutes[:0], len(w.table.Rows))[:len(w.table.Rows)]
	for i := range w.table.Rows {
		row := &w.table.Rows[i]
		target := &w.flowRoutes[row.Flow]
		if !target.coversFlow {
			*target = w.findRoute(w.table.Flows[row.Flow], w.table.GetPayload(row))
		}
		w.rowRoutes[i] = *target
		if target.connection >= 0 {
			w.builders[target.connection].segmentCounts[target.direction]++
		}
	}
}

// allocateSegments gives each connection the capacity for its rows, within w.segments.
func (w *windowParser) allocateSegments() {
	segmentCount := 0
	for _, builder := range w.builders {
		segmentCount += builder.segmentCounts[Inbound] + builder.segmentCounts[Outbound]
	}
	if cap(w.segments) < segmentCount {
		w.segments = make([]Segment, segmentCount)
	}
	segments := w.segments[:segmentCount]
	for i, builder := range w.builders {
		for direction, count := range builder.segmentCounts {
			w.connections[i].Segments[direction], segments = segments[:0:count], segments[count:]
		}
		w.connections[i].payloads = w.table.Payloads
	}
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
	w.hasTCPOptions = w.hasTCPOptions || row.HasOptions
	segment := connection.addSegment(target.direction, row, row.PayloadOffset, int(row.PayloadLength))
	segment.Sequence, segment.Length = row.Sequence, row.PayloadLength+row.CutLength
	segment.Acknowledgement, segment.Flags = row.Acknowledgement, row.Flags
	if row.Flags&packet.SYN != 0 {
		segment.Sequence++
	}
}

// addSegment appends a segment with a part of the payload of row. The caller sets the other fields of the result.
func (c *Connection) addSegment(direction Direction, row *packet.Row, payloadOffset, payloadSize int) *Segment {
	segments := &c.Segments[direction%directionCount]
	*segments = append(*segments, Segment{})
	segment := &(*segments)[len(*segments)-1]
	segment.Time = row.Time
	segment.setPayload(payloadOffset, payloadSize, row.Network)
	c.payloadSize += payloadSize
	return segment
}

// addDatagrams adds the datagrams of row, except duplicates and those that are not of the connection's protocol.
func (w *windowParser) addDatagrams(connection *Connection, target route, row *packet.Row) {
	builder := &w.builders[target.connection]
	for offset, end := row.PayloadOffset, row.PayloadOffset+int(row.PayloadLength); offset < end; {
		payload := w.table.Payloads[offset:end]
		payload = payload[:builder.numberer.measureDatagram(payload)]
		first, count := builder.numberer.numberDatagram(payload)
		sequence := first * connection.SequenceUnit
		switch {
		case count == 0:
			w.counters.UndecodedByteCount += len(payload)
		case builder.isDuplicate(connection, target.direction, sequence, payload, row.Network):
			w.counters.DuplicateCount++
		default:
			segment := connection.addSegment(target.direction, row, offset, len(payload))
			segment.Sequence, segment.Length = sequence, count*connection.SequenceUnit
		}
		offset += len(payload)
	}
}

// isDuplicate reports whether a datagram on network repeats a recent one of connection. It updates b.highestOffsets
// and b.mirrors.
func (b *connectionBuilder) isDuplicate(connection *Connection, direction Direction, sequence uint32, payload []byte, network packet.Network) bool {
	earlier := connection.Segments[direction]
	if len(earlier) == 0 {
		return false
	}
	if offset := sequence - earlier[0].Sequence; offset > b.highestOffsets[direction] {
		b.highestOffsets[direction] = offset
		return false
	}
	original := connection.findRecentDatagram(direction, sequence, payload)
	if original == nil {
		return false
	}
	if pair := [2]packet.Network{original.getNetwork(), network}; pair[0] != pair[1] && !slices.Contains(b.mirrors, pair) {
		b.mirrors = append(b.mirrors, pair)
	}
	return true
}
