package query

import (
	"context"
	"errors"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/codec"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/observe"
)

// errHistoryChanged says that a result cannot leave its Session, since no version describes its inputs.
var errHistoryChanged = errors.New("the coverage changed during the computation")

// encodedExchange is an exchange on its way to another collector.
type encodedExchange struct {
	inputs
	packets []byte
}

func newExchangeCoder(tile timeline.Tile) func(*codec.Coder, *encodedExchange) {
	return func(c *codec.Coder, value *encodedExchange) {
		codeInputs(c, &value.inputs, tile)
		codec.CodeBytes(c, &value.packets)
	}
}

// EncodeExchange returns the packets that request selects, for Peers.ReadExchanges. It starts no task.
func (s *Session) EncodeExchange(ctx context.Context, request observe.ExchangeRequest) ([]byte, error) {
	computed, err := s.newLoader(ctx).computeResult(func(inner tileLoader) (sized, error) {
		return s.engine.observer.ReadExchange(inner, request)
	})
	if err != nil {
		return nil, err
	} else if computed.isUnversioned {
		return nil, errHistoryChanged
	}
	packets, err := computed.value.(*flow.Packets).MarshalBinary()
	encoded := encodedExchange{s.engine.tagInputs(computed.inputs, Deltas), packets}
	return codec.Encode(&encoded, newExchangeCoder(request.Tile)), err
}

func (l tileLoader) ReadExchanges(requests []observe.ExchangeRequest) ([]*flow.Packets, error) {
	for _, request := range requests {
		if err := l.view.checkArrival(request.Host, request.Tile.Range()); err != nil {
			return nil, l.recorder.recordError(err)
		}
	}
	exchanges := make([]*flow.Packets, len(requests))
	if l.peers != nil {
		l.fetchExchanges(requests, exchanges)
	}
	var remaining []int
	for index, exchange := range exchanges {
		if exchange == nil {
			remaining = append(remaining, index)
		}
	}
	err := schedule.ForEach(l.ctx, len(remaining), func(ctx context.Context, position int) (err error) {
		index := remaining[position]
		exchanges[index], err = l.engine.observer.ReadExchange(l.withContext(ctx), requests[index])
		return err
	})
	return exchanges, l.recorder.recordError(err)
}

func (e *Engine) getExchangeKey(request observe.ExchangeRequest) resultKey {
	key := resultKey{engineID: e.id, tile: request.Tile, host: request.Host, kind: exchangeResult, variant: int32(request.Peer)}
	if request.SelectsRuns {
		key.part = 1
	}
	return key
}

// fetchExchanges sets the elements of exchanges that other collectors supply, or have supplied recently.
func (l tileLoader) fetchExchanges(requests []observe.ExchangeRequest, exchanges []*flow.Packets) {
	useExchange := func(index int, found *result) {
		l.recorder.addSpans(found.spans...)
		exchanges[index] = found.value.(*flow.Packets)
	}
	absent, indexes := make([]observe.ExchangeRequest, 0, len(requests)), make([]int, 0, len(requests))
	for index, request := range requests {
		if l.view.overlapsPending(request.Host, request.Tile.Range()) {
			continue
		}
		if cached := l.findValid(l.engine.getExchangeKey(request)); cached != nil {
			useExchange(index, cached)
		} else {
			absent = append(absent, request)
			indexes = append(indexes, index)
		}
	}
	for position, data := range l.peers.ReadExchanges(l.ctx, absent) {
		if accepted := l.acceptExchange(absent[position], data); accepted != nil {
			useExchange(indexes[position], accepted)
		}
	}
}

// acceptExchange caches and returns the exchange in data, if that is a valid result of EncodeExchange. Otherwise it
// returns nil.
func (l tileLoader) acceptExchange(request observe.ExchangeRequest, data []byte) *result {
	if data == nil {
		return nil
	}
	generation := l.engine.getGeneration()
	packets := &flow.Packets{}
	encoded, err := codec.Decode(data, newExchangeCoder(request.Tile))
	if err != nil || !l.acceptsTagged(&encoded.inputs, Deltas) || packets.UnmarshalBinary(encoded.packets) != nil {
		return nil
	}
	accepted := newResult(packets, encoded.inputs, generation)
	key := l.engine.getExchangeKey(request)
	l.engine.resources.selectCache(key).Add(key, accepted)
	return accepted
}
