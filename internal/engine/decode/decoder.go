// Package decode turns the packets of one tap into application messages and evidence of loss.
//
// It works in two steps. ParseWindow groups the packets of one tile by connection. DecodeTile replays each
// connection through the dissect.Machine of its protocol, and reads other tiles only as far as that
// demands. Both are pure functions, so a result does not depend on what was decoded before.
package decode

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/route"
	"kilntrace/internal/engine/tapcheck"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
)

const defaultMaxReplyDelay = int64(40 * time.Second)

// Decoder decodes the protocols of one description. It is safe for concurrent use.
type Decoder struct {
	tapcheck.Checker
	// MaxReplyDelay is how long a reply or its next bytes are awaited, in nanoseconds. Set it to the model's
	// MaxActivation before the first use.
	MaxReplyDelay int64

	pairsByOrder       bool
	connectionDecoders sync.Pool
}

// NewDecoder returns a decoder. If site is nil, it decodes the packets of any addresses and leaves every
// host and component unknown.
func NewDecoder(description *protocol.Description, site *deployment.Deployment) *Decoder {
	d := &Decoder{MaxReplyDelay: defaultMaxReplyDelay}
	environment := dissect.Environment{Site: site, Types: description.Types()}
	codecs := make([]dissect.Codec, len(description.Protocols))
	for i := range codecs {
		codecs[i] = newCodec(&description.Protocols[i], environment)
		d.pairsByOrder = d.pairsByOrder || codecs[i].GetTraits().CallIDBits == 0
	}
	d.Router = route.NewRouter(description, environment, codecs)
	d.connectionDecoders.New = func() any { return &connectionDecoder{Decoder: d, machines: make([]dissect.Machine, len(codecs))} }
	return d
}

// ParseWindow groups the packets that host captured by connection. The result does not alias window. After an error it is empty.
func (d *Decoder) ParseWindow(host deployment.HostIndex, window capture.Window) (*flow.Packets, error) {
	return flow.ParseWindow(d, host, window)
}

// VisitWindow is ParseWindow for packets that are valid only during the call of visit.
func (d *Decoder) VisitWindow(host deployment.HostIndex, window capture.Window, visit func(*flow.Packets)) error {
	return flow.VisitWindow(d, host, window, visit)
}

// connectionDecoder decodes the connections of one tile, one after another. Successive tiles reuse its buffers.
type connectionDecoder struct {
	*Decoder
	history
	session  dissect.Session
	machines []dissect.Machine // parallel to Codecs; each is created on its first use
	tap      Tap

	attemptedPortCounts map[scanKey]int
	unreadRanges        []unreadRange
	replyIndexes        map[poolKey]*replyIndex
	endpointCounts      map[wire.Endpoint]int // see countConnections
	exceedsBudget       bool                  // the last replay has ended without input that it required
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
	host deployment.HostIndex, tile timeline.Tile, read flow.PacketReader, filter flow.TileFilter, evidence CorruptionEvidence,
) *Tap {
	joiner := &fragmentJoiner{Decoder: d, host: host, read: read}
	packets := joiner.readJoined(tile)
	c := d.newConnectionDecoder(host, tile, joiner.readJoined)
	defer c.returnToPool()
	c.session.Counters, c.evidence = packets.Counters, evidence
	c.sparseReader = sparseReader{filter: filter, isFilterExact: !d.PairsByOrder()}
	c.prefetched = packets.PrefetchConnections() + packets.PrefetchSegments()
	if len(packets.Connections) > 0 {
		c.prefetched += c.readTile(-1).PrefetchConnections() + c.readTile(-1).PrefetchSegments()
	}
	for i := range packets.Connections {
		if c.visitIncarnations(&packets.Connections[i], c.decodeIncarnation); joiner.hasFailed {
			return &Tap{}
		}
	}
	count := c.session.CountEvents()
	c.tap.Arena = c.session.BuildEvents(wire.ArenaSize{ReferenceCount: count/eventsPerSpareReference + min(count, minSpareReferenceCount)})
	c.tap.Counters, c.tap.Signals, c.tap.UnitCounts = c.session.Counters, c.session.Signals, c.session.UnitCounts
	c.markDiscardedReplies(c.tap.Events)
	slices.SortStableFunc(c.tap.Holes, func(a, b Hole) int { return cmp.Compare(a.Span.End, b.Span.End) })
	slices.SortStableFunc(c.tap.Signals, func(a, b dissect.Signal) int { return cmp.Compare(a.Time, b.Time) })
	if cause := d.DiagnoseChannels(packets); cause != "" {
		c.session.Causes = append(c.session.Causes, cause)
	}
	c.tap.Causes = tapcheck.NormalizeCauses(append(c.session.Causes, d.DiagnoseMessages(packets, c.tap.Events, c.tap.Counters)...))
	return new(c.tap)
}

// DecodeAlone returns the messages of packets, which host captured in tile, as if no other tile existed. It
// leaves out attempts and the aborts of open calls, so the messages of a connection do not depend on the other connections.
// Outside Tap.ContextFlows, the result equals that of DecodeTile.
func (d *Decoder) DecodeAlone(host deployment.HostIndex, tile timeline.Tile, packets *flow.Packets) []wire.Event {
	return d.DecodeIntoArena(host, tile, packets, wire.ArenaSize{}).Events
}

// DecodeIntoArena is DecodeAlone, and returns the Arena of the events, which has the spare capacity spare.
func (d *Decoder) DecodeIntoArena(host deployment.HostIndex, tile timeline.Tile, packets *flow.Packets, spare wire.ArenaSize) wire.Arena {
	c := d.newConnectionDecoder(host, tile, func(other timeline.Tile) *flow.Packets {
		if other == tile {
			return packets
		}
		return flow.UncapturedPackets
	})
	defer c.returnToPool()
	c.isAlone, c.prefetched = true, packets.PrefetchSegments()
	for i := range packets.Connections {
		c.visitIncarnations(&packets.Connections[i], c.decodeMessages)
	}
	return c.session.BuildEvents(spare)
}

func (d *Decoder) newConnectionDecoder(host deployment.HostIndex, tile timeline.Tile, read flow.PacketReader) *connectionDecoder {
	c := d.connectionDecoders.Get().(*connectionDecoder)
	c.session.Host, c.session.Span = host, tile.Range()
	c.session.MaxReplyDelay, c.session.MaxPause, c.session.MaxDatagramDelay = d.MaxReplyDelay, d.getMaxPause(), MaxDatagramDelay
	c.resetHistory(tile, read)
	return c
}

func (c *connectionDecoder) returnToPool() {
	c.session.ReleasePackets()
	c.resetHistory(0, nil)
	c.tap, c.attemptedPortCounts, c.unreadRanges, c.replyIndexes, c.endpointCounts = Tap{}, nil, nil, nil, nil
	c.connectionDecoders.Put(c)
}

// decodeMessages adds the messages of the current incarnation.
func (c *connectionDecoder) decodeMessages() {
	if c.session.SelectConnection(c.current); !c.isOtherService() {
		c.replayConnection()
	}
}

// decodeIncarnation adds the messages, holes, signals and connection errors of the current incarnation.
func (c *connectionDecoder) decodeIncarnation() {
	session := &c.session
	if session.SelectConnection(c.current); c.isOtherService() {
		return
	}
	failed, hasFailed := c.findFailedAttempt()
	if hasFailed && failed.outcome != wire.ConnectionAborted { // the callee never had the payload of a SYN
		c.addTile(0)
	} else {
		c.decodeEstablished()
	}
	if hasFailed {
		c.addAttempt(failed)
	}
	c.addSignals()
}

// decodeEstablished adds the messages and the holes of the current incarnation, and the effects of its close.
func (c *connectionDecoder) decodeEstablished() {
	session := &c.session
	holes := append(c.findHoles(flow.Inbound, 1), c.findHoles(flow.Outbound, 1)...)
	if c.hasRemovedCopies || c.current.HasJoinedFragments {
		c.addContextFlow()
	}
	if c.current.Flow.Transport == wire.UDP && (c.hasRemovedCopies || len(c.current.Repetitions) > 0) {
		c.diagnoseRestart()
	}
	mayEndCall := c.flags&(packet.FIN|packet.RST) != 0 || c.current.Flow.Transport == wire.UDP && len(c.current.Rejections) > 0
	if session.HasHoles = len(holes) > 0; !session.HasHoles && !c.current.HasPayload() && !mayEndCall {
		return
	}
	c.replayConnection()
	if session.UsesHistoryStart || !session.IsSelfContained && (len(session.Parts) > 1 || session.Window.End > session.Span.End) {
		c.addContextFlow()
	}
	if session.IsUndecodable {
		session.Causes = append(session.Causes, c.DescribeUndecodable(c.current))
	}
	c.tap.LacksMessageEnd = c.tap.LacksMessageEnd || session.LacksMessageEnd
	c.diagnoseNetworks()
	c.addHoles(holes)
	if len(session.ListClosings()) > 0 {
		c.addUnreadRanges()
		c.addAborts()
	}
}

// addContextFlow records that DecodeAlone may give other events for the current connection.
func (c *connectionDecoder) addContextFlow() {
	if flows := c.tap.ContextFlows; len(flows) == 0 || flows[len(flows)-1] != c.current.Flow {
		c.tap.ContextFlows = append(flows, c.current.Flow)
	}
}

func (c *connectionDecoder) getProtocol() *protocol.Protocol {
	return &c.Description.Protocols[c.current.Protocol]
}
