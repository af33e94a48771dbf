package coordinator

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/coordinator/presolve"
	"kilntrace/internal/cluster/dispatch"
	"kilntrace/internal/engine/codec"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model/deployment"
)

// exchangeService changes with its encoding, so that collectors of two releases never misread each other.
const exchangeService = "exchanges-v5"

const (
	// maxExchangeBatch bounds the exchanges of one call, which one task serves.
	maxExchangeBatch = 32
	// exchangeBatchDelay is how long the exchanges of a live pass wait for those of others.
	exchangeBatchDelay = 10 * time.Millisecond
)

// backfillExchangeTime is how long an exchange of the backfill may wait for a core before it counts as slow.
const backfillExchangeTime = time.Second

// peers implements query.Peers.
type peers struct {
	*Coordinator
	engine *query.Engine
}

func (c *Coordinator) newPeers(engine *query.Engine) *peers { return &peers{c, engine} }

func (p *peers) rankOwners(host deployment.HostIndex, tile timeline.Tile) []api.Member {
	return p.node.RankOwners(p.engine.Model().Deployment.Hosts[host].Name, tile.Range().Start)
}

func (p *peers) ReadExchanges(ctx context.Context, requests []observe.ExchangeRequest) [][]byte {
	if len(requests) == 0 {
		return nil
	}
	header := exchangeHeader{modelVersion: p.engine.ModelVersion()}
	if schedule.GetPriority(ctx) == schedule.Backlog {
		header.backfillSender = p.node.Self().ID
		header.backfillPosition = p.presolver.GetPosition()
	}
	// A caller that can wait shares its calls with the others. If an owner fails, this collector reads the segments
	// itself: another would have to read most of them too.
	batcher := p.exchangeBatcher
	isShared := presolve.TakeBatchedRound(ctx)
	if !isShared {
		batcher = p.newExchangeBatcher(schedule.Detach(ctx), 0)
	}
	promises := make([]dispatch.Promise[[]byte], len(requests))
	for index, request := range requests {
		if targets := p.exchanges.ListTargets(p.rankOwners(request.Host, request.Tile)); len(targets) > 0 {
			promises[index] = batcher.Add(exchangeTarget{targets[0], header}, request)
		}
	}
	if !isShared {
		batcher.Flush()
	}
	return dispatch.WaitForAll(ctx, promises)
}

// exchangeTarget is what the requests of one call share.
type exchangeTarget struct {
	member api.Member
	header exchangeHeader
}

type exchangeBatcher = dispatch.Batcher[exchangeTarget, observe.ExchangeRequest, []byte]

// newExchangeBatcher returns a Batcher whose calls end with ctx.
func (c *Coordinator) newExchangeBatcher(ctx context.Context, delay time.Duration) *exchangeBatcher {
	return dispatch.NewBatcher(maxExchangeBatch, delay, func(target exchangeTarget,
		requests []observe.ExchangeRequest) [][]byte {
		var expectedTime time.Duration
		if target.header.backfillSender != "" {
			expectedTime = backfillExchangeTime
		}
		request := codec.Encode(&exchangeCall{target.header, requests}, codeExchangeCall)
		exchanges, err := codec.Decode(c.exchanges.RunTask(ctx, []api.Member{target.member}, request, expectedTime),
			codeByteSlices)
		if err != nil {
			return nil
		}
		return exchanges
	})
}

// exchangeCall is a request of exchangeService.
type exchangeCall struct {
	exchangeHeader
	requests []observe.ExchangeRequest
}

type exchangeHeader struct {
	modelVersion string
	// These are set only in a call of the backfill, which waits behind the other work of the receiver too.
	backfillSender   string
	backfillPosition timeline.Tile
}

func (c *Coordinator) serveExchanges(ctx context.Context, data []byte) ([]byte, error) {
	call, err := codec.Decode(data, codeExchangeCall)
	if err != nil {
		return nil, err
	} else if len(call.requests) > maxExchangeBatch {
		return nil, fmt.Errorf("%d exchanges exceed the limit of %d in one call", len(call.requests), maxExchangeBatch)
	}
	engine, err := c.findExactEngine(call.modelVersion)
	if err != nil {
		return nil, err
	}
	session := engine.NewSession(query.SessionOptions{})
	exchanges := make([][]byte, len(call.requests))
	priority := schedule.PeerRead
	if call.backfillSender != "" {
		priority = schedule.Backlog
		c.presolver.RecordPeerPosition(call.backfillSender, call.backfillPosition)
	}
	err = c.node.Scheduler().Run(ctx, priority, func(ctx context.Context) error {
		for index, request := range call.requests {
			if !isValidTile(engine, request.Host, request.Tile) || !isValidTile(engine, request.Peer, request.Tile) {
				return fmt.Errorf("exchange %+v has a host or a tile out of bounds", request)
			}
			exchanges[index], _ = session.EncodeExchange(ctx, request) // the caller computes what is absent
		}
		return nil
	})
	size := binary.MaxVarintLen32
	for _, exchange := range exchanges {
		size += binary.MaxVarintLen32 + len(exchange)
	}
	return codec.Append(make([]byte, 0, size), &exchanges, codeByteSlices), err
}

// findExactEngine returns the engine whose answers state modelVersion.
func (c *Coordinator) findExactEngine(modelVersion string) (*query.Engine, error) {
	engine, err := c.FindEngine(modelVersion, 0)
	if err == nil && engine.ModelVersion() != modelVersion {
		return nil, fmt.Errorf("this collector computes model version %s, not %q", engine.ModelVersion(), modelVersion)
	}
	return engine, err
}

func isValidTile(engine *query.Engine, host deployment.HostIndex, tile timeline.Tile) bool {
	lastTile := timeline.TileAt(timeline.MaxTime)
	return host >= 0 && int(host) < len(engine.Model().Deployment.Hosts) && tile >= -lastTile && tile <= lastTile
}

func codeExchangeCall(c *codec.Coder, call *exchangeCall) {
	codec.CodeString(c, &call.modelVersion)
	codec.CodeString(c, &call.backfillSender)
	codec.CodeInteger(c, &call.backfillPosition)
	codec.CodeSlice(c, &call.requests, func(c *codec.Coder, request *observe.ExchangeRequest) {
		codec.CodeInteger(c, &request.Host)
		codec.CodeInteger(c, &request.Peer)
		codec.CodeInteger(c, &request.Tile)
		c.CodeBool(&request.SelectsRuns)
	})
}

func codeByteSlices(c *codec.Coder, values *[][]byte) { codec.CodeSlice(c, values, codec.CodeBytes) }
