// Package observe derives the events of a host from its own tap and the taps of its peers.
//
// Each stage is a pure function of the model, a host and a tile, and reads only earlier stages:
//
//	packets      the host's own packets, grouped by connection
//	flow summary a list of their connections, by which a search skips the tile
//	resolution   the same, with the peers of service addresses and without address translation
//	tap holes    the sequence numbers that those lack
//	neighbours   the runs of sequence numbers that the taps of all its peers captured with it
//	agreement    whether those of one peer show that the host's tap has missed nothing
//	slot traffic, tile clock  when the host last had traffic with a peer, and the offset of their clocks then
//	offset, skew whether a peer's clock is too far from the host's to compare their taps
//	requirement  which messages that the model requires the host's tap holds
//	outage       whether a tile without frames lies in an interruption of the capture
//	blocks       the intervals in which an outbound flow could not transmit
//	repair       the own packets plus those that only a peer's tap holds, placed on the host's clock
//	boundary     the holes in those that cross the start of the tile
//	messages     decoded from the repaired packets, with the calls and replies of one tile paired
//	slot calls   the ranges of the ids of their calls in one slot
//	pairing      for every other reply, its call or the loss that explains its absence
//	losses       the lost calls and replies that each remaining hole holds
//	observation  the messages and the lost messages together
//	slot blocks  the blocks and the absent coverage of the tiles of one slot
//	recent blocks  those of the tiles in which a flow that is still blocked can have had its last packet
//	packet times, reception gap  for how long the host has sent without receiving anything
//
// A stored delta replaces every stage up to the observation, which it gives with the packets of its own tile. Traffic that a
// stage cannot read, or that the tap evidently lacks, makes its tile timeline.NotUnderstood.
package observe

import (
	"slices"
	"sync"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture"
)

// Stage identifies a step of the derivation.
type Stage uint8

const (
	packetStage Stage = iota
	flowSummaryStage
	resolutionStage
	tapStage
	tapHoleStage
	neighbourStage
	slotTrafficStage
	agreementStage
	tileClockStage
	offsetBoundStage
	offsetStage
	distantOffsetStage
	skewStage
	requirementStage
	outageStage
	blockStage
	repairStage
	messageStage
	slotCallStage
	pairingStage
	lossStage
	observationStage
	slotBlockStage
	recentBlockStage
	packetTimeStage
	receptionGapStage
	expectedClockStage
	// Only a reader keeps the results of the remaining stages; see keepResult.
	boundaryStage
	holeTrafficStage
	absentCallStage
	aloneStage
)

// Key identifies a result under one model.
type Key struct {
	Tile  timeline.Tile
	Host  deployment.HostIndex
	Stage Stage
	Part  int32 // tells apart the results of a stage that has several for one tile
}

// Result is the immutable result of a stage.
type Result interface {
	// Size returns the approximate memory use in bytes.
	Size() int
}

// ExchangeRequest selects the packets between Host and Peer that Host's tap captured in Tile.
// Those of a service address count for every host that lists it.
type ExchangeRequest struct {
	Host, Peer deployment.HostIndex
	Tile       timeline.Tile
	// SelectsRuns asks for flow.Packets.Runs instead of the connections.
	SelectsRuns bool
}

// Store supplies packets and caches results.
type Store interface {
	// ReadWindow returns what the tap of host captured in tile.
	ReadWindow(host deployment.HostIndex, tile timeline.Tile) (capture.Window, error)
	// ReadExchanges returns the result of Observer.ReadExchange for each request. It may compute them in
	// parallel, and on other nodes.
	ReadExchanges(requests []ExchangeRequest) ([]*flow.Packets, error)
	// ReadDelta returns a result of Observer.EncodeDelta that is valid for the present packets, or nil. The caller must
	// not modify it. The Store must detect damage to it, since a search reads parts of it without the packets.
	ReadDelta(host deployment.HostIndex, tile timeline.Tile) ([]byte, error)
	// PeekDelta is ReadDelta for a caller that uses only what depends on the host's own packets of tile. It computes
	// nothing, and may return nil although a delta exists.
	PeekDelta(host deployment.HostIndex, tile timeline.Tile) []byte
	// Memoize returns the result of compute, or that of an earlier call with key. compute calls Memoize
	// only for earlier stages.
	Memoize(key Key, compute func(Store) (Result, error)) (Result, error)
}

// Observer derives events under one model. It is safe for concurrent use.
type Observer struct {
	model                           *model.Model
	decoder                         *decode.Decoder
	primaryHosts                    []deployment.HostIndex // by component
	isHostCaptured                  []bool                 // by host
	hasSecondaryAddresses, hasRaSTA bool
	protocolsOfType                 map[wire.TypeIndex][]int32
	// getRequirements returns, by component, the messages without which it does not succeed.
	getRequirements     func() [][]requirement
	getCaseRequirements func() [][]caseRequirement // by host
	getLimits           func() *ledger.Limits
	// getNeighbours returns, by host, the captured hosts with which the model lets it exchange messages.
	getNeighbours func() [][]deployment.HostIndex
}

// NewObserver returns an observer for m.
func NewObserver(m *model.Model) *Observer {
	decoder := decode.NewDecoder(m.Protocol, m.Deployment)
	decoder.MaxReplyDelay = m.Parameters.MaxActivation
	primaryHosts := make([]deployment.HostIndex, len(m.Deployment.Components))
	for i := range primaryHosts {
		primaryHosts[i] = m.Deployment.GetComponentHost(deployment.ComponentIndex(i))
	}
	isHostCaptured := make([]bool, len(m.Deployment.Hosts))
	for i := range isHostCaptured {
		isHostCaptured[i] = m.Deployment.Hosts[i].IsCaptured()
	}
	return &Observer{
		isHostCaptured:        isHostCaptured,
		primaryHosts:          primaryHosts,
		model:                 m,
		decoder:               decoder,
		hasSecondaryAddresses: hasSecondaryAddresses(m.Deployment),
		hasRaSTA:              slices.ContainsFunc(m.Protocol.Protocols, func(p protocol.Protocol) bool { return p.Codec == protocol.RaSTA }),
		protocolsOfType:       listProtocolsOfTypes(m.Protocol),
		getRequirements:       sync.OnceValue(func() [][]requirement { return findRequirements(m) }),
		getCaseRequirements:   sync.OnceValue(func() [][]caseRequirement { return findCaseRequirements(m) }),
		getLimits:             sync.OnceValue(func() *ledger.Limits { return ledger.NewLimits(m) }),
		getNeighbours:         sync.OnceValue(func() [][]deployment.HostIndex { return findNeighbours(m) }),
	}
}

// ReadObservation returns the events of host in tile.
func (o *Observer) ReadObservation(store Store, host deployment.HostIndex, tile timeline.Tile) (*wire.Observation, error) {
	r := o.acquireReader(store, host)
	defer r.returnToPool()
	return checkResult(r, &r.readObservation(tile).Observation)
}

// ReadTap returns the messages that the tap of host alone captured in tile.
func (o *Observer) ReadTap(store Store, host deployment.HostIndex, tile timeline.Tile) (*decode.Tap, error) {
	r := o.newReader(store, host)
	return checkResult(r, r.readTap(tile))
}

var exchangeBuffers = sync.Pool{New: func() any { return &flow.Packets{} }}

// ReadExchange returns the packets that request selects.
func (o *Observer) ReadExchange(store Store, request ExchangeRequest) (*flow.Packets, error) {
	r := o.acquireReader(store, request.Host)
	defer r.returnToPool()
	own := r.readCapturedPackets(request.Tile)
	buffer := exchangeBuffers.Get().(*flow.Packets)
	connections, runs := buffer.Connections[:0], buffer.Runs[:0]
	defer func() {
		clear(connections)
		buffer.Connections, buffer.Runs = connections, runs
		exchangeBuffers.Put(buffer)
	}()
	addConnection := func(index int) {
		if request.SelectsRuns && !o.hasRaSTA {
			runs = own.AppendRuns(runs, index, request.Tile)
		} else if connection := r.removeSlowCopies(&own.Connections[index], request.Tile); request.SelectsRuns {
			runs = connection.AppendRuns(runs, request.Tile)
		} else {
			connections = append(connections, *connection)
		}
	}
	for index := range own.IterateExchange(request.Peer) {
		addConnection(index)
	}
	for i := 0; i < len(own.Connections) && o.hasSecondaryAddresses; i++ {
		if o.mayServeConnection(request.Peer, &own.Connections[i]) {
			addConnection(i)
		}
	}
	exchange := noPackets
	if missing := slices.Concat(own.Missing, o.convertCauses(request.Host, request.Tile, own.Causes...)); len(connections)+len(runs)+len(missing) > 0 {
		exchange = flow.NewPackets(append([]flow.Connection(nil), connections...))
		exchange.Runs, exchange.Missing = append([]flow.Run(nil), runs...), missing
	}
	return checkResult(r, exchange)
}
