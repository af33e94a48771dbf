package observe

import (
	"unsafe"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// outline is the part of a delta that is read without the packets: what the search for a reply needs to pass over a tile.
type outline struct {
	ledger.Losses
	blocks                   []wire.Block
	missing, optionalMissing []timeline.Missing // as in wire.Observation
	awaited                  []timeline.Missing // as in wire.Observation
	linkedCalls              []linkedCall       // of the replies that the tile alone does not pair
}

type linkedCall struct {
	time       int64
	isObserved bool // neither the call nor its reply is lost, and the reply is no connection failure
}

func (r *reader) outlineLosses(tile timeline.Tile) ledger.Losses {
	losses := ledger.Losses{IsUncovered: r.isUncovered(tile), Bursts: r.listBursts(tile.Range()), Drops: r.readPackets(tile).Drops}
	losses.Holes = r.convertHoles(r.listHoles(tile.Range()))
	losses.IdleHoles = r.outlineIdleHoles(r.readIdleHoles(tile))
	for i, hole := range r.listHoles(tile.Range()) {
		losses.Holes[i].IsExplained = r.readLosses(timeline.TileAt(hole.Span.End - 1)).isExplained[hole]
	}
	for _, signal := range r.readMessages(tile).Signals {
		if signal.Kind.ConcernsOneCall() {
			losses.Signals = append(losses.Signals, ledger.Signal{Flow: ledger.HashStream(signal.Flow, signal.Sequence), Time: signal.Time, Kind: signal.Kind})
		} else if signal.Kind != dissect.Heartbeat && signal.Kind != dissect.IdleReset {
			losses.Signals = append(losses.Signals, ledger.Signal{Flow: ledger.HashFlow(signal.Flow), Time: signal.Time, Kind: signal.Kind})
		}
	}
	events := r.readMessages(tile).Events
	isListed := map[ledger.Hash]bool{}
	for i := len(events) - 1; i >= 0; i-- {
		if event := &events[i]; isUndescribed(event) {
			if hash := ledger.HashCall(event.CallID, event.To, event.From); !isListed[hash] && event.ID.Flow.Transport != wire.RedundantUDP {
				losses.Signals, isListed[hash] = append(losses.Signals, ledger.Signal{Flow: hash, Time: event.Time, Kind: ledger.UndescribedMessage}), true
			}
		}
	}
	return losses
}

func (r *reader) convertHoles(holes []decode.Hole) (converted []ledger.Hole) {
	for _, hole := range holes {
		converted = append(converted, ledger.Hole{Flow: ledger.HashFlow(hole.Flow), Span: hole.Span, Length: hole.GetLength(), HasCapturedPeer: r.isCaptured(hole.Peer)})
	}
	return converted
}

// outlinePart is the Key.Part of observationStage that holds a storedOutline.
const outlinePart = 1

// storedOutline is the outline in the stored delta of a tile, or nil if there was none.
type storedOutline struct{ *outline }

func (s *storedOutline) Size() int {
	if s.outline == nil {
		return 0
	}
	return len(s.linkedCalls)*int(unsafe.Sizeof(linkedCall{})) + (len(s.Holes)+len(s.IdleHoles))*int(unsafe.Sizeof(ledger.Hole{})) +
		len(s.Signals)*int(unsafe.Sizeof(ledger.Signal{})) + (len(s.Bursts)+len(s.Drops))*int(unsafe.Sizeof(timeline.Range{}))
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

// ReadOutline returns the Blocks, Missing and OptionalMissing of the observation of host in tile. It reads no packets if a delta is stored.
func (o *Observer) ReadOutline(store Store, host deployment.HostIndex, tile timeline.Tile) (*wire.Observation, error) {
	r := o.acquireReader(store, host)
	defer r.returnToPool()
	if stored := r.readCachedOutline(tile); stored != nil {
		return checkResult(r, &wire.Observation{Blocks: stored.blocks, Missing: stored.missing, OptionalMissing: stored.optionalMissing})
	}
	return checkResult(r, &r.readObservation(tile).Observation)
}
