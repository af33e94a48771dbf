package query

import (
	"context"
	"errors"
	"slices"
	"sync"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/codec"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model/deployment"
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

// encodeExchange returns the packets that request selects, for an ExchangeTask. It starts no task.
func (s *Session) encodeExchange(ctx context.Context, request observe.ExchangeRequest) ([]byte, error) {
	computed, err := s.newLoader(ctx).computeResult(func(inner tileLoader) (sized, error) {
		return s.engine.observer.ReadExchange(inner, request)
	})
	if err != nil {
		return nil, err
	} else if computed.isUnversioned {
		return nil, errHistoryChanged
	}
	buffer := exchangeBuffers.Get().(*[]byte)
	defer exchangeBuffers.Put(buffer)
	*buffer, err = computed.value.(*flow.Packets).AppendBinary((*buffer)[:0])
	const usualInputsSize = 24
	encoded := encodedExchange{s.engine.tagInputs(computed.inputs, Deltas), *buffer}
	return codec.Append(make([]byte, 0, usualInputsSize+len(*buffer)), &encoded, newExchangeCoder(request.Tile)), err
}

var exchangeBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (l tileLoader) ReadExchanges(requests []observe.ExchangeRequest) ([]*flow.Packets, error) {
	for _, request := range slices.Backward(requests) { // the next attempt then awaits the latest tile
		if err := l.view.checkArrival(request.Host, request.Tile.Range()); err != nil {
			return nil, l.recorder.recordError(err)
		}
	}
	exchanges := make([]*flow.Packets, len(requests))
	if l.remote != nil {
		l.fetchExchanges(requests, exchanges)
	}
	return exchanges, l.recorder.recordError(l.computeExchanges(requests, exchanges))
}

// computeExchanges sets the elements of exchanges that are nil. It takes idle cores only for those whose tiles are not parsed, since
// the others cost less than the start of a goroutine.
func (l tileLoader) computeExchanges(requests []observe.ExchangeRequest, exchanges []*flow.Packets) (err error) {
	var remaining []int
	store := observe.Store(l)
	for index, request := range requests {
		if exchanges[index] != nil {
			continue
		}
		if !l.engine.isStageCached(request.GetPacketKey()) {
			remaining = append(remaining, index)
		} else if exchanges[index], err = l.engine.observer.ReadExchange(store, request); err != nil {
			return err
		}
	}
	return schedule.ForEach(l.ctx, len(remaining), func(ctx context.Context, position int) (err error) {
		index := remaining[position]
		exchanges[index], err = l.engine.observer.ReadExchange(l.withContext(ctx), requests[index])
		return err
	})
}

// isStageCached reports whether Memoize has a result for key, which may be invalid.
func (e *Engine) isStageCached(key observe.Key) bool {
	stageKey := resultKey{engineID: e.id, tile: key.Tile, host: key.Host, kind: stageResult, variant: int32(key.Stage), part: key.Part}
	_, found := e.resources.selectCache(stageKey).Get(stageKey)
	return found
}

// exchangeGroup holds the exchanges that one host has fetched for one tile. A host asks each of its neighbours in each tile, and
// an entry of the cache costs more than most answers.
type exchangeGroup []fetchedExchange // the latest first

type fetchedExchange struct {
	host deployment.HostIndex
	*result
}

func (g exchangeGroup) Size() (size int) {
	for _, fetched := range g {
		size += fetched.size
	}
	return size
}

func (g exchangeGroup) findResult(host deployment.HostIndex) *result {
	if index := slices.IndexFunc(g, func(fetched fetchedExchange) bool { return fetched.host == host }); index >= 0 {
		return g[index].result
	}
	return nil
}

// getGroupKey returns the key of the exchangeGroup of request.
func (e *Engine) getGroupKey(request observe.ExchangeRequest) resultKey {
	key := resultKey{engineID: e.id, tile: request.Tile, host: request.Peer, kind: exchangeResult}
	if request.SelectsRuns {
		key.part = 1
	}
	return key
}

func (e *Engine) readGroup(key resultKey) exchangeGroup {
	if cached, found := e.resources.selectCache(key).Get(key); found {
		return cached.value.(exchangeGroup)
	}
	return nil
}

// extendGroup caches added, in place of the earlier exchanges with their hosts.
func (e *Engine) extendGroup(key resultKey, added exchangeGroup) {
	if len(added) == 0 {
		return
	}
	e.exchangeMutex.Lock()
	defer e.exchangeMutex.Unlock()
	group := slices.Clip(added)
	for _, fetched := range e.readGroup(key) {
		if added.findResult(fetched.host) == nil {
			group = append(group, fetched)
		}
	}
	e.resources.selectCache(key).Add(key, newResult(group, inputs{}, 0))
}

// fetchExchanges sets the elements of exchanges that other collectors supply, or have supplied recently.
func (l tileLoader) fetchExchanges(requests []observe.ExchangeRequest, exchanges []*flow.Packets) {
	useExchange := func(index int, found *result) {
		l.recorder.addSpans(found.spans...)
		exchanges[index] = found.value.(*flow.Packets)
	}
	tasks, indexes := make([]Task, 0, len(requests)), make([]int, 0, len(requests))
	var key resultKey
	var group exchangeGroup
	for index, request := range requests {
		if l.view.overlapsPending(request.Host, request.Tile.Range()) {
			continue
		}
		if next := l.engine.getGroupKey(request); next != key {
			key, group = next, l.engine.readGroup(next)
		}
		if cached := group.findResult(request.Host); cached != nil && l.isValid(cached) {
			useExchange(index, cached)
		} else {
			task := Task{Kind: ExchangeTask, Host: request.Host, Tile: request.Tile, Peer: request.Peer, SelectsRuns: request.SelectsRuns}
			tasks, indexes = append(tasks, task), append(indexes, index)
		}
	}
	if len(tasks) == 0 {
		return
	}
	group = make(exchangeGroup, 0, len(tasks))
	for position, data := range l.remote.RunTasks(l.ctx, tasks) {
		request := requests[indexes[position]]
		accepted := l.decodeExchange(request, data)
		if accepted == nil {
			continue
		}
		if next := l.engine.getGroupKey(request); next != key {
			l.engine.extendGroup(key, group)
			key, group = next, group[len(group):]
		}
		useExchange(indexes[position], accepted)
		group = append(group, fetchedExchange{request.Host, accepted})
	}
	l.engine.extendGroup(key, group)
}

// decodeExchange returns the exchange in data, which it aliases, if that is a valid result of encodeExchange. Otherwise it returns nil.
func (l tileLoader) decodeExchange(request observe.ExchangeRequest, data []byte) *result {
	if data == nil {
		return nil
	}
	generation := l.engine.getGeneration()
	packets := &flow.Packets{}
	encoded, err := codec.Decode(data, newExchangeCoder(request.Tile))
	if err != nil || !l.acceptsTagged(&encoded.inputs, Deltas) || packets.DecodeBinary(encoded.packets) != nil {
		return nil
	}
	return newResult(packets, encoded.inputs, generation)
}
