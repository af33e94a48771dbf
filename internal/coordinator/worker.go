package coordinator

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"kilntrace/internal/deployment"
	"kilntrace/internal/dispatch"
	"kilntrace/internal/observe"
	"kilntrace/internal/placement"
	"kilntrace/internal/query"
	"kilntrace/internal/stitch"
)

// The kinds of task, one for each operation of a query.Executor.
const (
	selectTask uint8 = iota + 1
	probeTask
	exchangeTask
)

// task is a request to another collector. kind says which of the other fields is set.
type task struct {
	kind      uint8
	selection query.SelectRequest
	probe     stitch.Probe
	exchange  observe.ExchangeRequest
}

// isValid reports whether the task names hosts of the deployment and a bounded range.
func (t *task) isValid(site *deployment.Deployment) bool {
	for _, host := range [...]deployment.HostIndex{t.selection.Host, t.probe.Host, t.exchange.Host, t.exchange.Peer} {
		if host < 0 || int(host) >= len(site.Hosts) {
			return false
		}
	}
	for _, instant := range [...]int64{t.selection.Range.Start, t.selection.Range.End, t.probe.Time} {
		if instant < -stitch.MaxTime || instant > stitch.MaxTime {
			return false
		}
	}
	return t.probe.Radius <= stitch.MaxSkew && t.selection.Range.End-t.selection.Range.Start <= placement.SlotLength
}

// worker runs one batch of another collector's tasks.
type worker struct {
	*executor
	ctx     context.Context
	getPlan func() (*query.Plan, error)
}

func (c *Coordinator) newWorker(ctx context.Context, encodedHeader []byte) (dispatch.Worker, error) {
	var header batchHeader
	if err := json.Unmarshal(encodedHeader, &header); err != nil {
		return nil, fmt.Errorf("decode batch header: %w", err)
	}
	ctx = withFlushLimits(ctx, flushLimits{time.Now().Add(min(header.FlushWait, maxFlushWait)), header.FlushHorizon})
	if err := c.node.WaitForCatalog(ctx, header.CatalogIndex); err != nil {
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
	next, err := newDecoder((*codec).codeTask)(request)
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
		return encode(&selection, (*codec).codeSelection), err
	case probeTask:
		match, err := w.session.FindRun(w.ctx, next.probe)
		return encode(&match, (*codec).codeMatch), err
	case exchangeTask:
		packets, err := w.session.ReadExchange(w.ctx, next.exchange)
		if err != nil {
			return nil, err
		}
		return packets.MarshalBinary()
	}
	return nil, fmt.Errorf("unknown task kind %d", next.kind)
}
