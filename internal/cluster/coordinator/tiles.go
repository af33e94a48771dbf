package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/cluster/dispatch"
	"kilntrace/internal/cluster/rpc"
	"kilntrace/internal/engine/codec"
	"kilntrace/internal/engine/query"
)

// tileService changes with its encoding, so that collectors of two releases never misread each other.
const tileService = "tiles-v4"

// A tile of up to liveTileAge probably has no record yet, and only its owner has the inputs in memory. Asking another
// collector within liveTileTime would repeat that work.
const (
	liveTileAge  = 10 * time.Second
	liveTileTime = time.Second
)

// tileHeader is what the calls of one query.Session share.
type tileHeader struct {
	modelVersion string
	pending      []query.PendingRange
}

type tileRequest struct {
	query.TileKey
	priority schedule.Priority
}

// tileResponse holds a record, or else the data that its computation awaits.
type tileResponse struct {
	record []byte
	needed query.PendingError
}

// owners implements query.Owners.
type owners struct {
	*peers
	tiles *dispatch.Router
}

func (c *Coordinator) newOwners(ctx context.Context, engine *query.Engine, pending []query.PendingRange,
	exchanges *peers) *owners {
	return &owners{exchanges, c.tiles.NewRouter(ctx, newHeaderEncoder(engine, pending))}
}

// newHeaderEncoder returns a function that encodes the argument of openSession.
func newHeaderEncoder(engine *query.Engine, pending []query.PendingRange) func() []byte {
	return func() []byte { return codec.Encode(&tileHeader{engine.ModelVersion(), pending}, codeTileHeader) }
}

func (o *owners) ReadTile(ctx context.Context, session *query.Session, key query.TileKey) ([]byte, error) {
	targets := o.tiles.ListTargets(o.rankOwners(key.Host, key.Tile))
	var expectedTime time.Duration
	if time.Since(time.Unix(0, key.Tile.Range().End)) < liveTileAge {
		expectedTime = liveTileTime
	}
	data := o.tiles.RunTask(ctx, targets, codec.Encode(&tileRequest{key, session.Priority()}, codeTileRequest), expectedTime)
	response, err := codec.Decode(data, codeTileResponse)
	if err != nil {
		return nil, nil
	} else if response.record == nil {
		return nil, &response.needed
	}
	return response.record, nil
}

// openSession returns a Session with the view of another collector's.
func (c *Coordinator) openSession(encodedHeader []byte) (*query.Session, error) {
	header, err := codec.Decode(encodedHeader, codeTileHeader)
	if err != nil {
		return nil, err
	}
	engine, err := c.findExactEngine(header.modelVersion)
	if err != nil {
		return nil, err
	}
	for _, pending := range header.pending {
		if !isValidTile(engine, pending.Host, 0) {
			return nil, fmt.Errorf("pending range %+v has a host out of bounds", pending)
		}
	}
	return engine.NewSession(query.SessionOptions{Pending: header.pending, Peers: c.newPeers(engine)}), nil
}

// serveTiles is the rpc.Service of tileService. Its Session ends with the caller's.
func (c *Coordinator) serveTiles(ctx context.Context, encodedHeader []byte) (rpc.Handler, error) {
	session, err := c.openSession(encodedHeader)
	if err != nil {
		return nil, err
	}
	ctx = schedule.WithDueTime(ctx, time.Now())
	return func(data []byte) ([]byte, error) {
		request, err := codec.Decode(data, codeTileRequest)
		if err != nil {
			return nil, err
		} else if !isValidTile(session.Engine(), request.Host, request.Tile) || request.Column >= query.ColumnCount ||
			request.priority >= schedule.PriorityCount {
			return nil, fmt.Errorf("tile request %+v is out of bounds", request)
		}
		session.SetPriority(request.priority)
		var response tileResponse
		response.record, err = session.EncodeTile(ctx, request.TileKey)
		if needed, isPending := errors.AsType[*query.PendingError](err); isPending {
			response.needed = *needed
		} else if err != nil {
			return nil, err
		}
		return codec.Encode(&response, codeTileResponse), nil
	}, nil
}

func codeTileHeader(c *codec.Coder, header *tileHeader) {
	codec.CodeString(c, &header.modelVersion)
	var previousStart int64
	codec.CodeSlice(c, &header.pending, func(c *codec.Coder, pending *query.PendingRange) {
		codec.CodeInteger(c, &pending.Host)
		codec.CodeDifference(c, &pending.Start, previousStart)
		codec.CodeDifference(c, &pending.End, math.MaxInt64)
		codec.CodeDifference(c, &pending.AwaitEnd, pending.Start)
		c.CodeBool(&pending.IsSilent)
		c.CodeBool(&pending.IsUnavailable)
		previousStart = pending.Start
	})
}

func codeTileRequest(c *codec.Coder, request *tileRequest) {
	codec.CodeInteger(c, &request.Host)
	codec.CodeInteger(c, &request.Tile)
	codec.CodeInteger(c, &request.Column)
	codec.CodeInteger(c, &request.priority)
}

func codeTileResponse(c *codec.Coder, response *tileResponse) {
	codec.CodeBytes(c, &response.record)
	codec.CodeInteger(c, &response.needed.Host)
	codec.CodeInteger(c, &response.needed.End)
}
