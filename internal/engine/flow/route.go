package flow

import (
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// route says where a packet belongs.
type route struct {
	connection int32 // index into Packets.Connections, or one of the constants below
	direction  Direction
	// coversFlow is set if the route applies to every packet of the flow. On a redundant channel it does
	// not, since the payload selects the connection.
	coversFlow bool
}

// getStream numbers the directions of the connections.
func getStream(connectionIndex int, direction Direction) int {
	return connectionIndex*int(DirectionCount) + int(direction)
}

func (r route) getStream() int { return getStream(int(r.connection), r.direction) }

const (
	unrelatedFlow   = -1
	unknownPeerFlow = -2
)

// addConnection sets the SequenceUnit of connection, adds it and returns its index.
func (w *windowParser) addConnection(connection Connection, numberer DatagramCodec) int32 {
	builder := connectionBuilder{numberer: numberer}
	if connection.Flow.Transport == wire.TCP {
		connection.SequenceUnit = 1
	} else {
		connection.SequenceUnit = 1 << (32 - builder.numberer.GetSequenceBits())
	}
	index := int32(len(w.connections))
	w.connections = append(w.connections, connection)
	w.builders = append(w.builders, builder)
	w.cursors = append(w.cursors, streamCursor{}, streamCursor{})
	if 2*len(w.connections) > len(w.index) {
		w.index = w.index.rebuildIndex(w.connections, len(w.connections))
	}
	*w.index.findSlot(w.connections, connection.Flow) = index + 1
	return index
}

// Classifier holds what ParseWindow needs to know of the protocols and the deployment.
type Classifier interface {
	// ClassifyPacket returns the connection of a packet that host captured.
	ClassifyPacket(host deployment.HostIndex, tuple packet.Flow, payload []byte) Classification
	// DiagnoseTable returns Packets.Causes. getKnown gives the Classification of all packets of the flow at an index of
	// table.Flows if they belong to one connection, and otherwise the zero value.
	DiagnoseTable(host deployment.HostIndex, table *packet.Table, counters Counters, getKnown func(index int) Classification) []string
}

// Classification identifies the connection of a packet. The fields that Connection also has are valid if IsRelated is set.
type Classification struct {
	IsRelated      bool // the packet has a described protocol, and is between the host and another one
	HasUnknownPeer bool // it is not related only because no host lists its other address
	Direction      Direction
	IsMulticast    bool
	Flow           wire.Flow
	Peer           deployment.HostIndex
	Protocol       int32
	Numberer       DatagramCodec // nil for TCP
}

// findRoute classifies a packet, and adds its connection if that is new.
func (w *windowParser) findRoute(tuple packet.Flow, payload []byte) route {
	class := w.classifier.ClassifyPacket(w.host, tuple, payload)
	coversFlow := class.Flow.Transport != wire.RedundantUDP
	switch {
	case class.HasUnknownPeer:
		return route{connection: unknownPeerFlow, coversFlow: coversFlow}
	case !class.IsRelated:
		return route{connection: unrelatedFlow, coversFlow: coversFlow}
	}
	index := w.index.findIndex(w.connections, class.Flow)
	if index < 0 {
		index = w.addConnection(Connection{Flow: class.Flow, Peer: class.Peer, Protocol: class.Protocol, IsMulticast: class.IsMulticast}, class.Numberer)
	}
	return route{index, class.Direction, coversFlow}
}

// getKnownClassification is the parameter getKnown of Classifier.DiagnoseTable.
func (w *windowParser) getKnownClassification(index int) Classification {
	known := w.flowRoutes[index]
	if !known.coversFlow || known.connection < 0 {
		return Classification{}
	}
	c := &w.connections[known.connection]
	return Classification{IsRelated: true, Direction: known.direction, IsMulticast: c.IsMulticast, Flow: c.Flow, Peer: c.Peer, Protocol: c.Protocol}
}
