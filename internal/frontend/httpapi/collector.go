package httpapi

import (
	"context"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/search"
)

// Attach adds the routes to a collector, and indexes what it stores until ctx ends. Call it before node.Run.
func Attach(ctx context.Context, node *collector.Node, explain api.ExplainFunc) {
	service := search.NewService(ctx, node)
	service.RegisterPeerRoutes(func(pattern string, handler http.Handler) { node.Handle(pattern, credentials.Collector, handler) })
	RegisterRoutes(func(pattern string, handler http.Handler) { node.Handle(pattern, credentials.Reader, handler) }, node, service, explain)
	node.Metrics().MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kilntrace_search_queued_blocks", Help: "Blocks of the search index that await a background build.",
	}, func() float64 { return float64(service.CountQueuedBlocks()) }))
	node.OnStored(service.NotifyStored)
	go service.RunIndexer(node.Retention())
}
