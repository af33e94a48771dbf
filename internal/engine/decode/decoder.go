// Package decode turns the packets of one tap into application messages and evidence of loss.
//
// It works in two steps. ParseWindow groups the packets of one tile by connection. DecodeTile reassembles
// and decodes the messages that start in one tile, and reads other tiles only as far as a connection
// needs them. Both are pure functions, so a result does not depend on what was decoded before.
package decode

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// codec decodes one protocol.
type codec interface {
	// decodeConnection adds the messages of c that start in its tile to c's output.
	decodeConnection(c *connectionDecoder)
}

// redundantCodec is a datagram codec that sends each datagram over several flows, and retransmits.
type redundantCodec interface {
	// identifyEndpoints returns the numbers that stand for the ports of every one of those flows.
	identifyEndpoints(payload []byte) (source, destination uint16, valid bool)
	// isAwaited reports whether the host asked again for the datagrams of an inbound hole.
	isAwaited(c *connectionDecoder, hole Hole) bool
}

const defaultMaxReplyDelay = int64(40 * time.Second)

// Decoder decodes the protocols of one description. It is safe for concurrent use.
type Decoder struct {
	// MaxReplyDelay is how far back the call of a reply without a call id is searched, in nanoseconds. Set it
	// to the model's MaxActivation before the first use.
	MaxReplyDelay int64

	description        *protocol.Description
	site               *deployment.Deployment
	types              []wire.Type
	pairsByOrder       bool
	codecs             []codec // parallel to description.Protocols
	componentByID      idTable[deployment.ComponentIndex]
	addresses          addressTable // valid only with site
	connectionDecoders sync.Pool
}

// NewDecoder returns a decoder. If site is nil, it decodes the packets of any addresses and leaves every
// host and component unknown.
func NewDecoder(description *protocol.Description, site *deployment.Deployment) *Decoder {
	d := &Decoder{MaxReplyDelay: defaultMaxReplyDelay, description: description, site: site, types: description.Types()}
	d.connectionDecoders.New = func() any { return &connectionDecoder{Decoder: d} }
	for i := range description.Protocols {
		d.codecs = append(d.codecs, newCodec(&description.Protocols[i], d.types))
		d.pairsByOrder = d.pairsByOrder || description.Protocols[i].Codec != protocol.Binary
	}
	d.componentByID.absent = deployment.UnknownComponent
	if site != nil {
		d.addresses = newAddressTable(site)
		for _, component := range site.Components {
			first, _ := site.FindComponentByID(component.ID)
			d.componentByID.setValue(component.ID, first)
		}
	}
	return d
}

func newCodec(p *protocol.Protocol, types []wire.Type) codec {
	switch p.Codec {
	case protocol.HTTP1:
		return httpCodec{p}
	case protocol.RaSTA:
		return newRaSTACodec(p, types)
	}
	return newBinaryCodec(p, types)
}

// PairsByOrder reports whether a protocol has no call ids, so that a message's CallID depends on the
// packets of tiles that are not adjacent to its own.
func (d *Decoder) PairsByOrder() bool {
	return d.pairsByOrder
}

// workspace holds the buffers that successive calls of DecodeTile reuse.
type workspace struct {
	eventList
	history
	extents   [2][]extent // of the framed TCP messages of the current connection, by Direction
	streams   [2]stream
	exchanges httpExchanges
	matcher   protocol.RequestMatcher
	joined    []byte // see joinMessage
}

// connectionDecoder is the input and output of a codec for one connection in one tile.
type connectionDecoder struct {
	*Decoder
	workspace
	host  deployment.HostIndex
	span  timeline.Range // of the tile
	flows [2]wire.Flow   // of the current connection, by Direction
	tap   Tap
	// isIdle is set if the codec has found that the current connection has no open call, so that its close
	// ends none.
	isIdle bool
	// isSelfContained is set if the codec has found that other tiles do not affect the messages of the current
	// connection.
	isSelfContained     bool
	attemptedPortCounts map[scanKey]int
	discardedRanges     []discardedRange
	movedIDs            []wire.ID                      // of the messages that belong to the earlier tile of their SYN
	capturedEvents      map[timeline.Tile][]wire.Event // see decodeCapturedTile
}

// The Arena of a Tap has references for the replies whose calls lie in other tiles, unless those are unusually many.
const (
	eventsPerSpareReference = 6
	minSpareReferenceCount  = 16
)

// DecodeTile returns the messages of host whose first byte was first captured in tile.
func (d *Decoder) DecodeTile(host deployment.HostIndex, tile timeline.Tile, read flow.PacketReader) *Tap {
	return d.DecodeFilteredTile(host, tile, read, nil, nil)
}

// DecodeFilteredTile is DecodeTile, but it skips the earlier tiles that filter excludes. Only if PairsByOrder holds
// may read give recovered segments in a tile that is more than 1 s earlier. evidence may be nil.
func (d *Decoder) DecodeFilteredTile(
	host deployment.HostIndex, tile timeline.Tile, read flow.PacketReader, filter flow.TileFilter, evidence PeerEvidence,
) *Tap {
	read = (&fragmentJoiner{Decoder: d, host: host, read: read}).readJoined
	packets := read(tile)
	c := d.newConnectionDecoder(host, tile, read)
	defer c.returnToPool()
	c.tap.Counters, c.evidence = packets.Counters, evidence
	c.sparseReader = sparseReader{filter: filter, isFilterExact: !d.PairsByOrder()}
	c.prefetched = packets.PrefetchConnections() + packets.PrefetchSegments()
	if len(packets.Connections) > 0 {
		c.prefetched += c.readTile(-1).PrefetchConnections()
	}
	for i := range packets.Connections {
		c.visitIncarnations(&packets.Connections[i], c.decodeIncarnation)
	}
	c.tap.Arena = c.buildEvents(wire.ArenaSize{
		ReferenceCount: len(c.keys)/eventsPerSpareReference + min(len(c.keys), minSpareReferenceCount),
	})
	c.tap.Events = c.removeMovedMessages(c.tap.Events)
	c.markDiscardedReplies(c.tap.Events)
	slices.SortStableFunc(c.tap.Holes, func(a, b Hole) int { return cmp.Compare(a.Span.End, b.Span.End) })
	slices.SortStableFunc(c.tap.Signals, func(a, b Signal) int { return cmp.Compare(a.Time, b.Time) })
	d.diagnoseTap(&c.tap, packets)
	return new(c.tap)
}

// absentTile stands for a tile that was not captured.
var absentTile = &flow.Packets{Missing: []timeline.Missing{{Range: timeline.Range{End: math.MaxInt64}, Reason: timeline.NotCaptured}}}

// DecodeAlone returns the messages of packets, which host captured in tile, as if no other tile existed. It
// leaves out connection errors, so the messages of a connection do not depend on the other connections.
// Outside Tap.ContextFlows, the result equals that of DecodeTile.
func (d *Decoder) DecodeAlone(host deployment.HostIndex, tile timeline.Tile, packets *flow.Packets) []wire.Event {
	return d.DecodeIntoArena(host, tile, packets, wire.ArenaSize{}).Events
}

// DecodeIntoArena is DecodeAlone, and returns the Arena of the events, which has the spare capacity spare.
func (d *Decoder) DecodeIntoArena(host deployment.HostIndex, tile timeline.Tile, packets *flow.Packets, spare wire.ArenaSize) wire.Arena {
	c := d.locateAlone(host, tile, packets)
	defer c.returnToPool()
	return c.buildEvents(spare)
}

// ListReceivers returns, sorted, the components to which the calls and events of DecodeAlone are addressed.
func (d *Decoder) ListReceivers(host deployment.HostIndex, tile timeline.Tile, packets *flow.Packets) []deployment.ComponentIndex {
	c := d.locateAlone(host, tile, packets)
	defer c.returnToPool()
	return c.listReceivers()
}

// newSingleTileDecoder returns a decoder for which only tile exists. The caller must return it to its pool.
func (d *Decoder) newSingleTileDecoder(host deployment.HostIndex, tile timeline.Tile, packets *flow.Packets) *connectionDecoder {
	c := d.newConnectionDecoder(host, tile, func(other timeline.Tile) *flow.Packets {
		if other == tile {
			return packets
		}
		return absentTile
	})
	c.isAlone = true
	return c
}

// locateAlone collects the messages of DecodeAlone. The caller must return the result to its pool.
func (d *Decoder) locateAlone(host deployment.HostIndex, tile timeline.Tile, packets *flow.Packets) *connectionDecoder {
	c := d.newSingleTileDecoder(host, tile, packets)
	c.prefetched = packets.PrefetchSegments()
	for i := range packets.Connections {
		c.visitIncarnations(&packets.Connections[i], c.decodeMessages)
	}
	return c
}

func (d *Decoder) newConnectionDecoder(host deployment.HostIndex, tile timeline.Tile, read flow.PacketReader) *connectionDecoder {
	c := d.connectionDecoders.Get().(*connectionDecoder)
	c.host = host
	c.span = tile.Range()
	c.resetHistory(tile, read)
	return c
}

func (c *connectionDecoder) returnToPool() {
	c.eventList.reset()
	c.resetHistory(0, nil)
	c.evidence = nil
	c.tap, c.attemptedPortCounts, c.discardedRanges, c.movedIDs, c.capturedEvents = Tap{}, nil, nil, nil, nil
	c.connectionDecoders.Put(c)
}

// startIncarnation resets the state of the previous incarnation.
func (c *connectionDecoder) startIncarnation() {
	c.flows = [2]wire.Flow{c.current.GetFlow(flow.Inbound), c.current.GetFlow(flow.Outbound)}
	c.extents = [2][]extent{c.extents[flow.Inbound][:0], c.extents[flow.Outbound][:0]}
	c.isIdle, c.isSelfContained = false, false
}

// decodeMessages adds the messages of the current incarnation.
func (c *connectionDecoder) decodeMessages() {
	c.startIncarnation()
	c.codecs[c.current.Protocol].decodeConnection(c)
}

// decodeLaterTile returns the messages of the current flow that start in the tile at offset.
func (c *connectionDecoder) decodeLaterTile(offset int) []wire.Event {
	later := c.newConnectionDecoder(c.host, c.tile+timeline.Tile(offset), c.read)
	defer later.returnToPool()
	later.sparseReader = sparseReader{filter: c.filter, isFilterExact: c.isFilterExact}
	later.evidence = c.evidence
	later.visitIncarnations(later.readTile(0).FindConnection(c.current.Flow), later.decodeMessages)
	return later.buildEvents(wire.ArenaSize{}).Events
}

// decodeIncarnation adds the messages, holes, signals and connection errors of the current incarnation.
func (c *connectionDecoder) decodeIncarnation() {
	failed, hasFailed := c.findFailedAttempt()
	if hasFailed && failed.syn.Length > 0 && failed.outcome != wire.ConnectionAborted { // the callee never had the payload
		c.startIncarnation()
		c.addContextFlow()
		c.addSignals()
		c.addAttempt(failed)
		return
	}
	c.decodeMessages()
	if !c.isSelfContained || c.hasRemovedCopies || c.current.HasJoinedFragments {
		c.addContextFlow()
	}
	c.addDiscardedRanges()
	c.diagnoseNetworks()
	c.addHoles()
	if hasFailed {
		c.addAttempt(failed)
	}
	if binary, isBinary := c.codecs[c.current.Protocol].(*binaryCodec); isBinary && c.site != nil && binary.Transport == wire.TCP {
		binary.diagnoseEmbeddedMessages(c)
		binary.addAborts(c)
	}
	c.addSignals()
	c.moveDelayedMessage()
}

// addContextFlow records that DecodeAlone may give other events for the current connection.
func (c *connectionDecoder) addContextFlow() {
	if flows := c.tap.ContextFlows; len(flows) == 0 || flows[len(flows)-1] != c.current.Flow {
		c.tap.ContextFlows = append(flows, c.current.Flow)
	}
}

func (c *connectionDecoder) getProtocol() *protocol.Protocol {
	return &c.description.Protocols[c.current.Protocol]
}

func (c *connectionDecoder) addSignal(kind SignalKind, direction flow.Direction, time int64) {
	c.tap.Signals = append(c.tap.Signals, Signal{
		Kind: kind, Time: time, Flow: c.flows[direction], Peer: c.current.Peer, Outbound: direction == flow.Outbound,
	})
}

// addSignals adds the signals of the transport layer.
func (c *connectionDecoder) addSignals() {
	reset := Reset
	if c.isIdle {
		reset = IdleReset
	}
	for direction := flow.Inbound; direction < flow.DirectionCount && c.flags&(packet.FIN|packet.RST) != 0; direction++ {
		for i := range c.current.Segments[direction] {
			if segment := &c.current.Segments[direction][i]; c.isStaleReset(direction, 0, segment) {
				continue
			} else if segment.Flags&packet.RST != 0 {
				c.addSignal(reset, direction, segment.Time)
			} else if segment.Flags&packet.FIN != 0 && !c.isIdle {
				c.addSignal(Close, direction, segment.Time)
			}
		}
	}
	for _, rejection := range c.current.Rejections {
		if !c.isIdle {
			c.addSignal(Unreachable, rejection.Direction, rejection.Time)
			c.tap.Signals[len(c.tap.Signals)-1].Sequence = rejection.Sequence
		}
	}
}

// IsSeparable reports whether the recovered segments of connection leave its other messages as DecodeAlone gives them
// without those segments, provided that its flow is not in Tap.ContextFlows.
func (d *Decoder) IsSeparable(connection *flow.Connection) bool {
	_, isBinary := d.codecs[connection.Protocol].(*binaryCodec)
	return isBinary && !connection.IsMulticast && connection.GetSummary().IsPlain
}
