package coordinator

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"kilntrace/internal/cluster/rpc"
	"kilntrace/internal/engine/codec"
	"kilntrace/internal/engine/query"
)

// worker runs the tasks that another collector sends for one query.
type worker struct {
	*executor
	ctx     context.Context
	getPlan func() (*query.Plan, error)
}

// maxCatalogWait bounds the wait of a worker whose catalog is behind, so that its tasks move to another owner.
const maxCatalogWait = 250 * time.Millisecond

func (c *Coordinator) newWorker(ctx context.Context, encodedHeader []byte) (rpc.Handler, error) {
	var header taskHeader
	if err := json.Unmarshal(encodedHeader, &header); err != nil {
		return nil, fmt.Errorf("decode task header: %w", err)
	}
	ctx = withFlushLimits(ctx, flushLimits{time.Now().Add(min(header.FlushWait, maxFlushWait)), header.FlushHorizon})
	catalogCtx, cancel := context.WithTimeout(ctx, maxCatalogWait)
	defer cancel()
	if err := c.node.WaitForCatalog(catalogCtx, header.CatalogIndex); err != nil {
		return nil, err
	}
	engine, err := c.FindEngine(header.ModelVersion, 0)
	if err != nil {
		return nil, err
	}
	if engine.ModelVersion() != header.ModelVersion {
		return nil, fmt.Errorf("this collector computes model version %s, not %q", engine.ModelVersion(), header.ModelVersion)
	}
	getPlan := sync.OnceValues(func() (*query.Plan, error) { return engine.CompileQuery(header.Query) })
	return (&worker{c.newExecutor(ctx, engine, header.Query, header.Attempt), ctx, getPlan}).runTask, nil
}

func (w *worker) runTask(request []byte) ([]byte, error) {
	next, err := codec.NewDecoder(codeTask)(request)
	if err != nil {
		return nil, err
	} else if !next.isValid(w.site) {
		return nil, fmt.Errorf("task %+v has a host or a range out of bounds", next)
	}
	switch next.kind {
	case selectTask:
		if next.selection.Plan, err = w.getPlan(); err != nil {
			return nil, err
		}
		selection, err := w.session.SelectMessages(w.ctx, next.selection)
		return codec.Encode(&selection, codeSelection), err
	case probeTask:
		match, err := w.session.FindRun(w.ctx, next.probe)
		return codec.Encode(&match, (*codec.Coder).CodeMatch), err
	case exchangeTask:
		packets, err := w.session.ReadExchange(w.ctx, next.exchange)
		if err != nil {
			return nil, err
		}
		return packets.MarshalBinary()
	}
	return nil, fmt.Errorf("unknown task kind %d", next.kind)
}
