package main

import (
	"context"
	"net/http"
	"net/http/pprof"

	"github.com/spf13/cobra"

	"kilntrace/internal/collector"
	"kilntrace/internal/coordinator"
	"kilntrace/internal/credentials"
	"kilntrace/internal/userapi"
)

// coordinatorFlags configure how a collector answers queries.
type coordinatorFlags struct{ cacheSize string }

func (f *coordinatorFlags) register(command *cobra.Command) {
	command.Flags().StringVar(&f.cacheSize, "cache-size", "1GiB", "`SIZE` of the cache of decoded and solved tiles")
}

func (f *coordinatorFlags) buildOptions() (options coordinator.Options, err error) {
	options.CacheSize, err = parseSize("--cache-size", f.cacheSize)
	return options, err
}

// attachServices registers the services that run on top of the durable tier. They stop when ctx ends.
func attachServices(ctx context.Context, node *collector.Node, options coordinator.Options) error {
	userapi.Attach(ctx, node, coordinator.Attach(node, options).Explain)
	node.Handle("GET /debug/pprof/", credentials.Admin, http.HandlerFunc(pprof.Index))
	node.Handle("GET /debug/pprof/profile", credentials.Admin, http.HandlerFunc(pprof.Profile))
	return nil
}
