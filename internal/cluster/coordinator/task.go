package coordinator

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/codec"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model/deployment"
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
	return t.probe.Radius <= stitch.MaxSkew && t.selection.Range.End-t.selection.Range.Start <= timeline.SlotLength
}

func codeTask(c *codec.Coder, value *task) {
	switch codec.CodeInteger(c, &value.kind); value.kind {
	case selectTask:
		codec.CodeInteger(c, &value.selection.Host)
		c.CodeRange(&value.selection.Range)
	case probeTask:
		c.CodeProbe(&value.probe)
	case exchangeTask:
		codec.CodeInteger(c, &value.exchange.Host)
		codec.CodeInteger(c, &value.exchange.Peer)
		codec.CodeInteger(c, &value.exchange.Tile)
	}
}

func codeSelection(c *codec.Coder, value *query.Selection) {
	codec.CodeSlice(c, &value.Probes, (*codec.Coder).CodeProbe)
	codec.CodeSlice(c, &value.Missing, (*codec.Coder).CodeMissing)
}
