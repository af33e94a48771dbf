package observe

import (
	"cmp"
	"slices"
	"sync"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// reader reads the stages of one host for one computation, and collects what that depends on.
// After an error, every read returns an empty result.
type reader struct {
	*Observer
	store         Store
	host          deployment.HostIndex
	results       resultTable
	packetSize    int                            // of the packets in results, in bytes
	flowSummaries map[timeline.Tile]flow.Summary // the results of readFlowSummary
	missing       []timeline.Missing
	// unrecovered holds the ranges of suspected loss for which a peer's tap has no coverage. Unlike missing, each can
	// change only the messages at its own time.
	unrecovered []timeline.Missing
	// recoveryMissing holds the coverage of peers, and the clock skew, that can change what a repair recovers in any part of
	// its tile. It can change only the events that those packets form or bound.
	recoveryMissing []timeline.Missing
	err             error
}

func (o *Observer) newReader(store Store, host deployment.HostIndex) *reader {
	return &reader{Observer: o, store: store, host: host}
}

var readers = sync.Pool{New: func() any { return &reader{} }}

// acquireReader is newReader for a caller that calls returnToPool. A tile takes about twenty readers.
func (o *Observer) acquireReader(store Store, host deployment.HostIndex) *reader {
	r := readers.Get().(*reader)
	r.Observer = o
	r.store = store
	r.host = host
	return r
}

func (r *reader) returnToPool() {
	*r = reader{results: r.results.reset()}
	readers.Put(r)
}

// checkResult returns value, unless one of the reads of r failed.
func checkResult[T any](r *reader, value *T) (*T, error) {
	if r.err != nil {
		return nil, r.err
	}
	return value, nil
}

// stageResult is the Result of every stage.
type stageResult struct {
	value                                 any
	size                                  int
	missing, unrecovered, recoveryMissing []timeline.Missing
}

// resultOverhead is the approximate size of a cached result that holds nothing, in bytes.
const resultOverhead = 256

func (s *stageResult) Size() int { return s.size }

// sizedPointer is a pointer to a T that knows its memory use.
type sizedPointer[T any] interface {
	*T
	Size() int
}

// readStage returns the memoized result of compute.
func readStage[T any, P sizedPointer[T]](r *reader, stage Stage, tile timeline.Tile, compute func(*reader, timeline.Tile) P) P {
	return readPart(r, Key{Tile: tile, Host: r.host, Stage: stage}, compute)
}

// readPart is readStage for any key of the host.
func readPart[T any, P sizedPointer[T]](r *reader, key Key, compute func(*reader, timeline.Tile) P) P {
	if value := r.results.findValue(key); value != nil {
		return value.(P)
	}
	if r.err != nil {
		return new(T)
	}
	result, err := r.store.Memoize(key, func(store Store) (Result, error) {
		inner := r.acquireReader(store, r.host)
		defer inner.returnToPool()
		value := compute(inner, key.Tile)
		if inner.err != nil {
			return nil, inner.err
		}
		return &stageResult{
			value:           value,
			size:            resultOverhead + value.Size(),
			missing:         timeline.NormalizeMissing(inner.missing),
			unrecovered:     timeline.NormalizeMissing(inner.unrecovered),
			recoveryMissing: timeline.NormalizeMissing(inner.recoveryMissing),
		}, nil
	})
	r.err = err
	if err != nil {
		return new(T)
	}
	computed := result.(*stageResult)
	if r.reserveMemory(key.Stage, computed.size) {
		r.results.addValue(key, computed.value)
	}
	r.missing = append(r.missing, computed.missing...)
	r.unrecovered = append(r.unrecovered, computed.unrecovered...)
	r.recoveryMissing = append(r.recoveryMissing, computed.recoveryMissing...)
	return computed.value.(P)
}

// maxKeptPacketSize bounds reader.packetSize. A search reads further tiles from the Store each time, so that its cache can evict them.
const maxKeptPacketSize = 128 << 20

// reserveMemory reports whether r may keep a result of stage with size bytes.
func (r *reader) reserveMemory(stage Stage, size int) bool {
	if stage != packetStage && stage != resolutionStage && stage != repairStage || size == resultOverhead {
		return true
	}
	r.packetSize += size
	return r.packetSize-size < maxKeptPacketSize
}

// keepResult returns the result of compute, which only r keeps, since it is cheaper than an entry of the Store.
func keepResult[T any](r *reader, key Key, compute func() T) T {
	if known := r.results.findValue(key); known != nil {
		return known.(T)
	}
	value := compute()
	r.results.addValue(key, value)
	return value
}

// readCapturedPackets returns the packets of the host's own tap.
func (r *reader) readCapturedPackets(tile timeline.Tile) *flow.Packets {
	packets := readStage(r, packetStage, tile, func(r *reader, tile timeline.Tile) *flow.Packets {
		window, readErr := r.store.ReadWindow(r.host, tile)
		packets, parseErr := r.decoder.ParseWindow(r.host, window)
		r.err = cmp.Or(readErr, parseErr)
		r.missing = slices.Concat(packets.Missing, r.convertCauses(r.host, tile, packets.Causes...))
		return packets
	})
	if r.err != nil { // every search ends at a tile without coverage
		return flow.FailedRead
	}
	return packets
}

// noPackets is the immutable content of a tile that has not been read.
var noPackets = &flow.Packets{}

// readExchanges returns the result of each request, from one batch, or nil after an error. The caller adds the
// absent coverage on which it depends.
func (r *reader) readExchanges(requests []ExchangeRequest) []*flow.Packets {
	if len(requests) == 0 || r.err != nil {
		return nil
	}
	exchanges, err := r.store.ReadExchanges(requests)
	r.err = err
	if err != nil {
		return nil
	}
	return exchanges
}

// readTap returns the messages of the host's own tap.
func (r *reader) readTap(tile timeline.Tile) *decode.Tap {
	return readStage(r, tapStage, tile, func(r *reader, tile timeline.Tile) *decode.Tap {
		return r.decodeTile(tile, r.excludesPorts, r.readPackets)
	})
}

// decodeTile returns the messages of tile, and records what it does not understand of them.
func (r *reader) decodeTile(tile timeline.Tile, filter flow.TileFilter, read flow.PacketReader) *decode.Tap {
	tap := r.decoder.DecodeFilteredTile(r.host, tile, read, filter, r)
	r.missing = append(r.missing, r.convertCauses(r.host, tile, tap.Causes...)...)
	return tap
}

// isUncovered reports whether a search must end at tile: it has no coverage at all, or a read failed.
func (r *reader) isUncovered(tile timeline.Tile) bool {
	var uncovered int64
	for _, missing := range r.readPackets(tile).Missing {
		uncovered += missing.End - missing.Start
	}
	return uncovered >= timeline.TileLength || r.err != nil
}

// endsSignSearch reports whether a backward search for the sign of a wrong tap must end at tile. It passes over time that was
// never captured, as at a restart of the agent, since the sign is in the packets on both sides.
func (r *reader) endsSignSearch(tile timeline.Tile) bool {
	return r.isUncovered(tile) && hasUnreadable(r.readPackets(tile).Missing) || r.err != nil
}

func (o *Observer) isCaptured(host deployment.HostIndex) bool { return o.isHostCaptured[host] }

// findProtocol returns the protocol whose ports match flow, or an empty one.
func (o *Observer) findProtocol(flow wire.Flow) *protocol.Protocol {
	if index := o.model.Protocol.FindProtocol(flow); index >= 0 {
		return &o.model.Protocol.Protocols[index]
	}
	return &protocol.Protocol{}
}

// newRangeAround returns the range of the instants at most radius from time.
func newRangeAround(time, radius int64) timeline.Range {
	return timeline.Range{Start: time - radius, End: time + radius + 1}
}
