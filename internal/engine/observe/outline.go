package observe

import (
	"math"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// outline is the part of a delta that is read without the packets: what the search for a reply needs to pass over a tile.
type outline struct {
	lossOutline
	blocks                   []wire.Block
	missing, optionalMissing []timeline.Missing // as in wire.Observation
	awaited                  []timeline.Missing // as in wire.Observation
	linkedCalls              []linkedCall       // of the replies that the tile alone does not pair
}

// lossOutline holds what can end the search for a reply in a tile, or explain its failure.
type lossOutline struct {
	isUncovered   bool
	holes         []outlineHole // those that overlap the tile
	bursts, drops []timeline.Range
	signals       []outlineSignal // other than heartbeats
}

type outlineHole struct {
	flow            flowHash
	span            timeline.Range
	hasCapturedPeer bool
	hasSpareReply   bool // it holds a reply that no nearby call accounts for
	occupancy       occupancy
}

type outlineSignal struct {
	flow flowHash
	time int64
	kind decode.SignalKind
}

type linkedCall struct {
	time       int64
	isObserved bool // neither the call nor its reply is lost, and the reply is no connection failure
}

// flowHash stands for a flow. It is the same in every process.
type flowHash uint32

func hashFlow(flow wire.Flow) flowHash {
	data := make([]byte, 0, 64)
	data, _ = flow.Source.AppendBinary(data) // never fails
	data, _ = flow.Destination.AppendBinary(data)
	return flowHash(xxhash.Sum64(append(data, byte(flow.Transport))) >> 36) // 28 bits take four bytes of a varint
}

func (r *reader) outlineLosses(tile timeline.Tile) lossOutline {
	losses := lossOutline{isUncovered: r.isUncovered(tile), bursts: r.listBursts(tile.Range()), drops: r.readPackets(tile).Drops}
	losses.holes = r.outlineHoles(tile.Range())
	for i, hole := range r.listHoles(tile.Range()) {
		losses.holes[i].hasSpareReply = r.hasSpareReply(hole)
		losses.holes[i].occupancy = r.readLosses(timeline.TileAt(hole.Span.End - 1)).occupancy[hole]
	}
	for _, signal := range r.readMessages(tile).Signals {
		if signal.Kind != decode.Heartbeat && signal.Kind != decode.IdleReset {
			losses.signals = append(losses.signals, outlineSignal{hashFlow(signal.Flow), signal.Time, signal.Kind})
		}
	}
	events := r.readMessages(tile).Events
	isListed := map[flowHash]bool{}
	for i := len(events) - 1; i >= 0; i-- {
		if event := &events[i]; isUndescribed(event) {
			if hash := hashCall(event.CallID, event.To, event.From); !isListed[hash] && event.ID.Flow.Transport != wire.RedundantUDP {
				losses.signals, isListed[hash] = append(losses.signals, outlineSignal{hash, event.Time, undescribedMessage}), true
			}
		}
	}
	return losses
}

// undescribedMessage is the kind of an outlineSignal for the last message of an unknown type that has one call id in its
// tile. Its flow is the hashCall of the call that it would answer.
const undescribedMessage = decode.SignalKind(math.MaxUint8)

func hashCall(id uint64, caller, callee deployment.ComponentIndex) flowHash {
	return flowHash(mixWords(id, uint64(caller)<<32|uint64(uint32(callee))) >> 36)
}

func (r *reader) outlineHoles(span timeline.Range) (holes []outlineHole) {
	for _, hole := range r.listHoles(span) {
		holes = append(holes, outlineHole{flow: hashFlow(hole.Flow), span: hole.Span, hasCapturedPeer: r.isCaptured(hole.Peer)})
	}
	return holes
}

// outlinePart is the Key.Part of observationStage that holds a storedOutline.
const outlinePart = 1

// storedOutline is the outline in the stored delta of a tile, or nil if there was none.
type storedOutline struct{ *outline }

func (s *storedOutline) Size() int {
	if s.outline == nil {
		return 0
	}
	return len(s.linkedCalls)*int(unsafe.Sizeof(linkedCall{})) + len(s.holes)*int(unsafe.Sizeof(outlineHole{})) +
		len(s.signals)*int(unsafe.Sizeof(outlineSignal{})) + (len(s.bursts)+len(s.drops))*int(unsafe.Sizeof(timeline.Range{}))
}

// readCachedOutline is readStoredOutline for the search for a reply, which reads an outline once for each call that is
// open at the end of an earlier tile. It may return nil although a delta has been stored since an earlier call.
func (r *reader) readCachedOutline(tile timeline.Tile) *outline {
	key := Key{Tile: tile, Host: r.host, Stage: observationStage, Part: outlinePart}
	return readPart(r, key, func(r *reader, tile timeline.Tile) *storedOutline {
		return &storedOutline{r.readStoredOutline(tile)}
	}).outline
}

// readStoredOutline returns the outline in the stored delta of tile, or nil.
func (r *reader) readStoredOutline(tile timeline.Tile) *outline {
	if stored := r.readDelta(tile); stored != nil {
		if decoded, isValid := decodePart(r.Observer, stored.outline, tile, (*deltaCoder).codeOutline); isValid {
			return &decoded
		}
	}
	return nil
}
