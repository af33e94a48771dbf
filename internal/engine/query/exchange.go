package query

import (
	"context"
	"errors"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/codec"
	"kilntrace/internal/engine/decode"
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
	packets, err := computed.value.(*decode.Packets).MarshalBinary()
	return codec.Encode(&encodedExchange{computed.inputs, packets}, newExchangeCoder(request.Tile)), err
}

func (l tileLoader) ReadExchanges(requests []observe.ExchangeRequest) ([]*decode.Packets, error) {
	for _, request := range requests {
		if err := l.view.checkArrival(request.Host, request.Tile.Range()); err != nil {
			return nil, err
		}
	}
	exchanges := make([]*decode.Packets, len(requests))
	if l.peers != nil {
		l.fetchExchanges(requests, exchanges)
	}
	var remaining []int
	for index, exchange := range exchanges {
		if exchange == nil {
			remaining = append(remaining, index)
		}
	}
	return exchanges, schedule.ForEach(l.ctx, len(remaining), func(ctx context.Context, position int) (err error) {
		index := remaining[position]
		exchanges[index], err = l.engine.observer.ReadExchange(l.withContext(ctx), requests[index])
		return err
	})
}

// fetchExchanges sets the elements of exchanges that other collectors supply.
func (l tileLoader) fetchExchanges(requests []observe.ExchangeRequest, exchanges []*decode.Packets) {
	delivered, indexes := make([]observe.ExchangeRequest, 0, len(requests)), make([]int, 0, len(requests))
	for index, request := range requests {
		if !l.view.overlapsPending(request.Host, request.Tile.Range()) {
			delivered, indexes = append(delivered, request), append(indexes, index)
		}
	}
	for position, data := range l.peers.ReadExchanges(l.ctx, delivered) {
		if data != nil {
			exchanges[indexes[position]] = l.decodeExchange(delivered[position], data)
		}
	}
}

// decodeExchange returns nil if data is not a valid result of EncodeExchange.
func (l tileLoader) decodeExchange(request observe.ExchangeRequest, data []byte) *decode.Packets {
	encoded, err := codec.Decode(data, newExchangeCoder(request.Tile))
	packets := &decode.Packets{}
	if err != nil || !l.acceptsInputs(&encoded.inputs) || packets.UnmarshalBinary(encoded.packets) != nil {
		return nil
	}
	l.recorder.addSpans(encoded.spans...)
	return packets
}

// exchangeCachingStore also caches exchanges. It serves the computations that are not cached themselves.
type exchangeCachingStore struct{ tileLoader }

func (s exchangeCachingStore) ReadExchanges(requests []observe.ExchangeRequest) ([]*decode.Packets, error) {
	exchanges := make([]*decode.Packets, len(requests))
	return exchanges, schedule.ForEach(s.ctx, len(requests), func(ctx context.Context, index int) error {
		request := requests[index]
		key := resultKey{engine: s.engine, Key: observe.Key{Host: request.Host, Tile: request.Tile}, kind: exchangeResult, peer: request.Peer}
		value, err := s.withContext(ctx).loadResult(key, func(inner tileLoader) (sized, error) {
			loaded, err := inner.ReadExchanges(requests[index : index+1])
			if err != nil {
				return nil, err
			}
			return loaded[0], nil
		})
		exchanges[index], _ = value.(*decode.Packets)
		return err
	})
}
