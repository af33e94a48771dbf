package coordinator

import (
	"context"
	"fmt"
	"slices"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/dispatch"
	"kilntrace/internal/cluster/rpc"
	"kilntrace/internal/engine/codec"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model/deployment"
)

// exchangeService changes with its encoding, so that collectors of two releases never misread each other. The header of
// a session is a model version.
const exchangeService = "exchanges-v3"

// maxExchangeBatch bounds the exchanges of one call.
const maxExchangeBatch = 64

// peers implements query.Peers.
type peers struct {
	node      Node
	site      *deployment.Deployment
	exchanges *dispatch.Router
}

func (c *Coordinator) newPeers(ctx context.Context, engine *query.Engine) *peers {
	return &peers{c.node, engine.Model().Deployment, c.exchanges.NewRouter(ctx, func() []byte { return []byte(engine.ModelVersion()) })}
}

func (p *peers) rankOwners(host deployment.HostIndex, tile timeline.Tile) []api.Member {
	return p.node.RankOwners(p.site.Hosts[host].Name, tile.Range().Start)
}

// exchangeBatch is the requests that go to one collector, with their indexes among all.
type exchangeBatch struct {
	targets  []api.Member
	requests []observe.ExchangeRequest
	indexes  []int
}

func (p *peers) ReadExchanges(ctx context.Context, requests []observe.ExchangeRequest) [][]byte {
	results, batches := make([][]byte, len(requests)), p.groupExchanges(requests)
	if len(batches) == 0 {
		return results
	}
	defer schedule.Block(ctx)()
	ctx = schedule.Detach(ctx)
	_ = schedule.RunAll(ctx, len(batches), len(batches), func(ctx context.Context, index int) error { // no call fails
		batch := batches[index]
		response := p.exchanges.RunTask(ctx, batch.targets, codec.Encode(&batch.requests, codeExchangeRequests))
		if exchanges, err := codec.Decode(response, codeByteSlices); err == nil && len(exchanges) == len(batch.indexes) {
			for position, exchange := range exchanges {
				results[batch.indexes[position]] = exchange
			}
		}
		return nil
	})
	return results
}

// groupExchanges omits the requests that this collector should serve.
func (p *peers) groupExchanges(requests []observe.ExchangeRequest) (batches []*exchangeBatch) {
	for index, request := range requests {
		targets := p.exchanges.ListTargets(p.rankOwners(request.Host, request.Tile))
		if len(targets) == 0 {
			continue
		}
		position := slices.IndexFunc(batches, func(batch *exchangeBatch) bool {
			return batch.targets[0].ID == targets[0].ID && len(batch.requests) < maxExchangeBatch
		})
		if position < 0 {
			// If the owner fails, this collector reads the segments itself: another would have to read most of them too.
			position, batches = len(batches), append(batches, &exchangeBatch{targets: targets[:1]})
		}
		batch := batches[position]
		batch.requests, batch.indexes = append(batch.requests, request), append(batch.indexes, index)
	}
	return batches
}

// serveExchanges is the rpc.Service of exchangeService.
func (c *Coordinator) serveExchanges(ctx context.Context, modelVersion []byte) (rpc.Handler, error) {
	engine, err := c.findExactEngine(string(modelVersion))
	if err != nil {
		return nil, err
	}
	return func(data []byte) ([]byte, error) {
		requests, err := codec.Decode(data, codeExchangeRequests)
		if err != nil {
			return nil, err
		} else if len(requests) > maxExchangeBatch {
			return nil, fmt.Errorf("%d exchanges exceed the limit of %d in one call", len(requests), maxExchangeBatch)
		}
		session, exchanges := engine.NewSession(query.SessionOptions{}), make([][]byte, len(requests))
		err = c.node.Scheduler().Run(ctx, schedule.PeerRead, func(ctx context.Context) error {
			for index, request := range requests {
				if !isValidTile(engine, request.Host, request.Tile) || !isValidTile(engine, request.Peer, request.Tile) {
					return fmt.Errorf("exchange %+v has a host or a tile out of bounds", request)
				}
				exchanges[index], _ = session.EncodeExchange(ctx, request) // the caller computes what is absent
			}
			return nil
		})
		return codec.Encode(&exchanges, codeByteSlices), err
	}, nil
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
	lastTile := timeline.TileAt(stitch.MaxTime)
	return host >= 0 && int(host) < len(engine.Model().Deployment.Hosts) && tile >= -lastTile && tile <= lastTile
}

func codeExchangeRequests(c *codec.Coder, requests *[]observe.ExchangeRequest) {
	codec.CodeSlice(c, requests, func(c *codec.Coder, request *observe.ExchangeRequest) {
		codec.CodeInteger(c, &request.Host)
		codec.CodeInteger(c, &request.Peer)
		codec.CodeInteger(c, &request.Tile)
	})
}

func codeByteSlices(c *codec.Coder, values *[][]byte) { codec.CodeSlice(c, values, codec.CodeBytes) }
