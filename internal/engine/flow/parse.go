package flow

import (
	"math"
	"slices"
	"sync"

	"kilntrace/internal/base/input"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
)

// maxWindowPayloadSize keeps the payload offsets of a Segment, with those of recovered ones, in 32 bits.
const maxWindowPayloadSize = math.MaxInt32

// windowParser holds the state of one ParseWindow or VisitWindow call. Later calls reuse its buffers.
type windowParser struct {
	classifier    Classifier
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
	cursors       []streamCursor      // by route.getStream
	datagramRows  []Segment           // the buffer of numberDatagrams
	runs          []Run               // the buffer of newRunTable
}

// connectionBuilder is what ParseWindow needs to fill a Connection.
type connectionBuilder struct {
	numberer DatagramCodec // nil for TCP
	// highestOffsets holds, by Direction, the largest distance of a datagram's Sequence from the first one's.
	highestOffsets [2]uint32
	mirrors        [][2]packet.Network // the pairs of networks that carried one datagram
}

// streamCursor tracks one direction of a connection.
type streamCursor struct {
	rowCount    int32
	next        int32 // index into windowParser.segments
	window      receiveWindow
	payloadSize int
}

var windowParsers = sync.Pool{New: func() any { return &windowParser{} }}

// ParseWindow groups the packets that host captured by connection. The result does not alias window.
// After an error it is empty.
func ParseWindow(classifier Classifier, host deployment.HostIndex, window capture.Window) (*Packets, error) {
	w := windowParsers.Get().(*windowParser)
	defer w.returnToPool()
	reused := w.segments
	defer func() { w.segments = reused }()
	w.segments = nil // the result keeps an allocation of the exact size
	if err := w.parseWindow(classifier, host, window); err != nil {
		return &Packets{}, err
	}
	packets := w.getPackets(window)
	packets.Connections, packets.index = slices.Clone(w.connections), slices.Clone(w.index)
	packets.peers = listPeers(w.connections)
	packets.runTable, w.runs = newRunTable(w.connections, w.runs)
	packets.Fragments = w.table.ListIncompleteFragments()
	copyPayloads(packets.Connections)
	if c := w.counters; c.UnrelatedPacketCount+c.UnknownPeerCount+c.CutPacketCount+c.UndecodedByteCount > 0 {
		packets.Causes = classifier.DiagnoseTable(host, &w.table, w.counters, w.getKnownClassification)
	}
	return packets, nil
}

// VisitWindow calls visit with the result of ParseWindow, without Causes, unless there is an error. It allocates
// nothing for a packet, so the packets are valid only during the call. Events that are decoded from them stay valid.
func VisitWindow(classifier Classifier, host deployment.HostIndex, window capture.Window, visit func(*Packets)) error {
	w := windowParsers.Get().(*windowParser)
	defer w.returnToPool()
	if err := w.parseWindow(classifier, host, window); err != nil {
		return err
	}
	visit(w.getPackets(window))
	return nil
}

// parseWindow fills w.connections, whose payloads are those of w.table.
func (w *windowParser) parseWindow(classifier Classifier, host deployment.HostIndex, window capture.Window) error {
	if err := window.ParseInto(&w.table); err != nil {
		return err
	}
	if size := len(w.table.Payloads); size > maxWindowPayloadSize {
		return input.Errorf("one tile of a capture holds %d payload bytes, which exceeds the limit of %d", size, maxWindowPayloadSize)
	}
	w.classifier = classifier
	w.host = host
	w.hasTCPOptions = false
	w.counters = Counters{PacketCount: w.table.FrameCount, UnrelatedPacketCount: w.table.FrameCount - len(w.table.Rows)}
	w.index = w.index.rebuildIndex(nil, len(w.table.Flows)/2)
	w.routeRows()
	w.allocateSegments()
	w.distributeRows()
	for i := range w.connections {
		w.finishConnection(i)
	}
	return nil
}

// getPackets returns packets that alias the buffers of w.
func (w *windowParser) getPackets(window capture.Window) *Packets {
	packets := &Packets{
		Connections:   w.connections,
		index:         w.index,
		Counters:      w.counters,
		HasTCPOptions: w.hasTCPOptions,
		Missing:       slices.Clone(window.Missing),
	}
	for _, drop := range window.Drops {
		packets.Drops = append(packets.Drops, drop.Range)
	}
	return packets
}

// copyPayloads detaches connections from w.table. The copy is in the order of their segments, since each later step follows one
// connection, and finds the tile outside the processor's cache.
func copyPayloads(connections []Connection) {
	size := 0
	for i := range connections {
		size += connections[i].payloadSize
	}
	payloads := make([]byte, 0, size)
	for i := range connections {
		payloads = connections[i].movePayloads(payloads)
	}
	for i := range connections {
		connections[i].payloads = slices.Clip(payloads)
	}
}

func (w *windowParser) returnToPool() {
	w.table.Reset()
	clear(w.connections)
	w.classifier = nil
	w.connections = w.connections[:0]
	w.builders = w.builders[:0]
	w.cursors = w.cursors[:0]
	windowParsers.Put(w)
}

// routeRows finds the route of each row, and counts the rows of the connections.
func (w *windowParser) routeRows() {
	w.flowRoutes = append(w.flowRoutes[:0], make([]route, len(w.table.Flows))...)
	w.rowRoutes = slices.Grow(w.rowRoutes[:0], len(w.table.Rows))[:len(w.table.Rows)]
	rows := w.table.Rows
	flowRoutes := w.flowRoutes
	rowRoutes := w.rowRoutes
	for i := range rows {
		row := &rows[i]
		target := &flowRoutes[row.Flow]
		if !target.coversFlow {
			*target = w.findRoute(w.table.Flows[row.Flow], w.table.GetPayload(row))
		}
		rowRoutes[i] = *target
		if target.connection >= 0 && !row.Unreachable {
			w.cursors[target.getStream()].rowCount++
		}
	}
}

// allocateSegments gives each direction of each connection one element of w.segments for each of its rows.
func (w *windowParser) allocateSegments() {
	var segmentCount int32
	for i := range w.cursors {
		w.cursors[i].next = segmentCount
		segmentCount += w.cursors[i].rowCount
	}
	if cap(w.segments) < int(segmentCount) {
		w.segments = make([]Segment, segmentCount)
	}
	w.segments = w.segments[:segmentCount]
}

// distributeRows converts each row of a connection to a segment, as if it were one of TCP.
func (w *windowParser) distributeRows() {
	rows := w.table.Rows[:len(w.rowRoutes)]
	segments := w.segments
	cursors := w.cursors
	for i, target := range w.rowRoutes {
		row := &rows[i]
		if target.connection < 0 || row.Unreachable {
			w.addOtherRow(target, row)
			continue
		}
		if row.CutLength > 0 {
			w.counters.CutPacketCount++
		}
		if row.HasOptions {
			w.hasTCPOptions = true
		}
		cursor := &cursors[target.getStream()]
		segment := &segments[cursor.next]
		cursor.next++
		*segment = Segment{Time: row.Time, Acknowledgement: row.Acknowledgement, Flags: row.Flags}
		segment.Sequence = row.Sequence + uint32(row.Flags&packet.SYN/packet.SYN)
		if row.Flags&packet.RST != 0 { // its payload is a diagnostic text, and no part of the stream
			segment.setPayload(row.PayloadOffset, 0, row.Network)
			continue
		}
		if row.Flags&packet.SYN == 0 { // a SYN has no window scale
			segment.HasZeroWindow = row.Window == 0
			cursor.window = receiveWindow{Latest: row.Window, Greatest: max(cursor.window.Greatest, row.Window)}
		}
		cursor.payloadSize += int(row.PayloadLength)
		segment.Length = row.PayloadLength + row.CutLength
		segment.setPayload(row.PayloadOffset, int(row.PayloadLength), row.Network)
	}
}

// addOtherRow adds a row that is no segment of a connection.
func (w *windowParser) addOtherRow(target route, row *packet.Row) {
	switch target.connection {
	case unrelatedFlow:
		w.counters.UnrelatedPacketCount++
	case unknownPeerFlow:
		w.counters.UnknownPeerCount++
	default:
		connection := &w.connections[target.connection]
		connection.Rejections = append(connection.Rejections, Rejection{row.Time, row.Sequence, target.direction})
	}
}

// finishConnection gives the connection at index its segments and its summary.
func (w *windowParser) finishConnection(index int) {
	connection, builder := &w.connections[index], &w.builders[index]
	connection.payloads = w.table.Payloads
	for direction := range DirectionCount {
		cursor := &w.cursors[getStream(index, direction)]
		connection.Segments[direction] = w.segments[cursor.next-cursor.rowCount : cursor.next : cursor.next]
		if builder.numberer == nil {
			connection.payloadSize += cursor.payloadSize
			connection.Windows[direction] = cursor.window
		} else {
			w.numberDatagrams(connection, builder, direction)
		}
	}
	connection.mergeNetworks(builder.mirrors)
	connection.UpdateSummary()
}
